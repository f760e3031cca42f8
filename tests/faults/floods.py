"""A fault: far more calls than the API can do, from clients that repeat at once. Every third hangs up after 4 s.

They come from the users' own account and on their busiest routes, so that the calls which the checker judges wait
and are refused among them. They name what does not exist, and so change nothing.
"""

import asyncio
import configparser
import json
import multiprocessing
import os
import random
import time
from collections import Counter
from functools import partial
from itertools import cycle

from benchmarks.overload.users import Terms, Users, reason_in
from kestrel.net.loop import run_loop
from tests.faults.record import Fault, Recorder
from tests.faults.schedule import FLOOD
from tests.faults.session import Session
from tests.faults.user import OWNER, SCOPE

SECONDS, GAPS = 15, (10, 60)
AT_ONCE = 120  # On each route of each API server.
NAMES = 500  # In a call.


def start(store, config_file, record, *, seed, began, seconds):
    """Returns its process."""
    process = multiprocessing.get_context("fork").Process(
        target=lambda: run_loop(_now_and_then(store, config_file, record, seed, began, seconds))
    )
    process.start()
    return process


async def _now_and_then(store, config_file, record, seed, began, seconds):
    rng, recorder, config = random.Random(f"{seed}/floods"), Recorder(record, "floods"), configparser.RawConfigParser()
    config.read(config_file)
    servers = [url.removeprefix("https://") for url in config["client"]["kestrel_hosts"].split()]
    async with Session(config_file, recorder) as session:
        await session.sign_in([OWNER])
    at = began + GAPS[0]
    while at + SECONDS <= began + seconds:
        await asyncio.sleep(at - time.time())
        answers = Counter()
        async with asyncio.TaskGroup() as tasks:
            for server in servers:
                terms = partial(Terms, server, config["client"]["ca_cert"], session._tokens, [store])
                kinds = cycle([Users(terms(impatient)) for impatient in (False, False, True)])
                for path, body in [*_calls(store).items()] * AT_ONCE:
                    tasks.create_task(_keep_calling(next(kinds), path, body, at + SECONDS, answers))
        recorder.write(Fault(FLOOD, "api", "", at, time.time() - at, dict(answers)))
        at += SECONDS + rng.uniform(*GAPS)


def _calls(store):
    names = [f"flood-{os.urandom(8).hex()}" for _ in range(NAMES)]
    files = [{"did": f"{SCOPE}:{name}", "bytes": 1, "adler32": "00010001"} for name in names]
    bodies = {
        "/v1/uploads": {"store": store, "dataset": f"{SCOPE}:no-such-dataset", "files": files},
        "/replicas/list": {"dids": [{"scope": SCOPE, "name": name} for name in names]},
    }
    return {path: json.dumps(body).encode() for path, body in bodies.items()}


async def _keep_calling(users, path, body, until, answers):
    await asyncio.sleep(random.uniform(0, 3))
    while time.time() < until:
        status, answer, _ = await users.post(OWNER, path, body)
        answers[reason_in(status, answer) if status in (0, 429, 503) else str(status)] += 1
        await asyncio.sleep(random.uniform(0, 0.1))
    users.hang_up()
