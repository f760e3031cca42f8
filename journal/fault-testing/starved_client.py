"""Starves the fault test's client beside a sound cluster. A second client connects anew for each of its writes.

Run it from the repository's root: KESTREL_CORES=1 PYTHONPATH=. python journal/fault-testing/starved_client.py
"""

import asyncio
import multiprocessing
import os
import secrets
import signal
import tempfile
import time
from pathlib import Path
from statistics import median

from tests.faults.record import NEVER, Recorder, read_record
from tests.faults.session import Session
from tests.support.cluster import Cluster

CALLS = 1300  # In hand at once, as in the runs that stalled.
BEFORE, STARVED, AFTER = 15, 90, 30  # Seconds.
SHARE = 0.05  # Of the time, in which the starved client may run.


async def write(session):
    await session.call("create", "POST", f"/dids/run/{secrets.token_hex(8)}", {"type": "DATASET"})


async def crowd(profile, record):
    async def keep_writing(session):
        while True:
            await write(session)

    async with Session(profile, Recorder(record, "crowd")) as session:
        await session.sign_in(["root"])
        await asyncio.gather(*(keep_writing(session) for _ in range(CALLS)))


async def other(profile, record):
    async with Session(profile, Recorder(record, "other")) as session:
        await session.sign_in(["root"])
    while True:
        async with session:
            await write(session)
        await asyncio.sleep(0.5)


def starve(pid):
    end = time.time() + STARVED
    while time.time() < end:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.2 * (1 - SHARE))
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.2 * SHARE)


with tempfile.TemporaryDirectory() as folder:
    os.chmod(folder, 0o755)
    with Cluster(f"{folder}/home") as cluster:
        cluster.cli("scope", "add", "run")
        record, forked = f"{folder}/record", multiprocessing.get_context("fork").Process
        profile = Path(folder, "client.cfg")  # The last server that it names gets no writes.
        text = cluster.directory.client_config.read_text()
        profile.write_text(text.replace("kestrel_hosts =", f"kestrel_hosts = {cluster.url}"))
        clients = [forked(target=lambda f=f: asyncio.run(f(profile, record))) for f in (crowd, other)]
        for client in clients:
            client.start()
        began = time.time()
        try:
            time.sleep(BEFORE)
            starve(clients[0].pid)
            time.sleep(AFTER)
        finally:
            for client in clients:
                client.kill()
    many, few = read_record(record, "crowd"), read_record(record, "other")
    print("second, writes, seconds a try, the other's writes, its slowest")
    for second in range(0, BEFORE + STARVED + AFTER, 15):
        start = began + second
        done, others = ([c for c in calls if c.done and 0 <= c.answered - start < 15] for calls in (many, few))
        lost = [c for c in many if c.given_up < NEVER and 0 <= c.given_up - start < 15]
        a_try = median([(c.given_up - c.sent) / len(c.failed_tries) for c in lost] or [0])
        slowest = max((c.answered - c.sent for c in others), default=0)
        print(f"{second:4} {len(done):6} {a_try:5.1f} {len(others):4} {slowest:5.2f}")
