"""Users whose jobs come on schedule, however slow the answers are. A job's delay counts from when it was due."""

import asyncio
import itertools
import json
import os
import random
import ssl
import time
import zlib
from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import NamedTuple

import httptools

from kestrel.net.loop import run_loop

RATES = {"look-up": 100, "upload": 23, "rule": 1}  # Jobs a second at K = 1.
PATHS = {"look-up": "/replicas/list", "upload": "/v1/uploads", "rule": "/v1/rules"}
OLD_SCOPE, OLD_DATASETS, OLD_FILES = "old", 2000, 10
GIVES_UP_AFTER = 20  # Seconds, for a job that has not begun. One that has is seen through.
REPEATERS = 1000  # Of each kind in one process. A job that is refused while so many are repeating gives up at once.
# Of one process for each route or store. As many tries may wait for one, and a job beyond those is never sent.
CONNECTIONS = 500
OPEN_AT_FIRST = {"/replicas/list": CONNECTIONS, "/v1/uploads": CONNECTIONS, "/v1/uploads/finish": 200, "/v1/rules": 50}
IMPATIENT_TRY = 4  # Seconds, with the wait for a connection.
NO_ANSWER = "no answer"


@dataclass
class Terms:
    api: str
    ca_file: str
    tokens: dict[str, str]
    stores: list[str]
    impatient: bool  # They hang up, repeat within half a second, and ignore Retry-After.


class Row(NamedTuple):
    """A job, or a try that failed."""

    kind: str
    began: float
    ended: float
    outcome: str
    name: str = ""


class Connection(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport, self._parser, self._answer = transport, httptools.HttpResponseParser(self), None

    def ask(self, text):
        self._answer, self._body, self._after = asyncio.get_running_loop().create_future(), b"", 0
        self.transport.write(text)
        return self._answer

    def data_received(self, data):
        self._parser.feed_data(data)

    def on_header(self, name, value):
        if name == b"Retry-After":
            self._after = int(value)

    def on_body(self, piece):
        self._body += piece

    def on_message_complete(self):
        if not self._answer.done():
            self._answer.set_result((self._parser.get_status_code(), self._body, self._after))

    def connection_lost(self, _):
        self._parser = None
        if self._answer and not self._answer.done():
            self._answer.set_exception(ConnectionError())


class GaveUpError(Exception):
    pass


def reason_in(status, body):
    if not status:
        return NO_ANSWER
    return "not answering" if b"not answering" in body else "busy" if b" is busy" in body else body[:160].decode()


class Users:
    def __init__(self, terms):
        self._terms, self._tls = terms, ssl.create_default_context(cafile=terms.ca_file)
        self._idle, self._places = defaultdict(list), defaultdict(lambda: asyncio.Semaphore(CONNECTIONS))
        self._accounts = list(terms.tokens)
        self._weights = list(itertools.accumulate(1 / rank for rank in range(1, len(self._accounts) + 1)))
        self._trying, self._repeating, self._jobs, self._rules = Counter(), Counter(), set(), {}
        self.rows = []

    async def _connect(self, server):
        host, port = server.rsplit(":", 1)
        return (await asyncio.get_running_loop().create_connection(Connection, host, int(port), ssl=self._tls))[1]

    async def warm_up(self):
        for path, count in OPEN_AT_FIRST.items():
            self._idle[path] = [await self._connect(self._terms.api) for _ in range(count)]

    async def _try(self, server, pool, line, headers, data):
        text = f"{line} HTTP/1.1\r\nHost: {server}\r\n{headers}Content-Length: {len(data)}\r\n\r\n".encode() + data
        idle, connection = self._idle[pool], None
        self._trying[pool] += 1
        try:
            async with asyncio.timeout(IMPATIENT_TRY if self._terms.impatient else 60), self._places[pool]:
                while idle and idle[-1].transport.is_closing():
                    idle.pop()
                connection = idle.pop() if idle else await self._connect(server)
                answer = await connection.ask(text)
                idle.append(connection)
                return answer
        except OSError:
            if connection:
                connection.transport.abort()
            return 0, b"", 0
        finally:
            self._trying[pool] -= 1

    def post(self, account, path, data, headers=""):
        headers += f"X-Rucio-Auth-Token: {self._terms.tokens[account]}\r\n"
        return self._try(self._terms.api, path, f"POST {path}", headers, data)

    def hang_up(self):
        for idle in self._idle.values():
            while idle:
                idle.pop().transport.abort()

    async def _call(self, account, path, body, until):
        new = until < time.time() + 2 * GIVES_UP_AFTER
        data, call = json.dumps(body).encode(), os.urandom(16).hex()
        for number in itertools.count():
            if new and self._trying[path] >= 2 * CONNECTIONS:
                raise GaveUpError("not sent")
            began = time.time()
            status, answer, after = await self.post(account, path, data, f"X-Kestrel-Try: {call}/{number}\r\n")
            if status == 200:
                return answer
            self.rows.append(Row(path, began, time.time(), reason := reason_in(status, answer)))
            if self._terms.impatient:
                pause = min(0.05 * (number + 1), 0.5)
            else:
                pause = max(after, min(0.2 * 2**number, 5)) * random.uniform(1, 1.5)
            crowded = new and self._repeating[path] >= REPEATERS
            if status not in (0, 429, 503) or crowded or time.time() + pause > until:
                raise GaveUpError(reason)
            self._repeating[path] += 1
            await asyncio.sleep(pause)
            self._repeating[path] -= 1

    async def _look_up(self, account, due):
        name = f"d{int(OLD_DATASETS ** random.random())}.{random.randrange(OLD_FILES):08d}"
        body = {"dids": [{"scope": OLD_SCOPE, "name": name}]}
        found = json.loads(await self._call(account, "/replicas/list", body, due + GIVES_UP_AFTER))
        if found["name"] != name or not found["pfns"]:
            raise GaveUpError("no replica was offered")

    async def _upload(self, account, due):
        data, did, stores = os.urandom(4000), f"{account}:{os.urandom(12).hex()}", self._terms.stores
        file = {"did": did, "bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}
        store = stores[self._accounts.index(account) % len(stores)]
        body = {"store": store, "dataset": f"{account}:out", "files": [file]}
        [ticket] = json.loads(await self._call(account, "/v1/uploads", body, due + GIVES_UP_AFTER))
        if ticket["error"]:
            raise GaveUpError(ticket["error"]["ExceptionClass"])
        server, _, path = ticket["url"].removeprefix("https://").partition("/")
        if (await self._try(server, server, f"PUT /{path}", "", data))[0] // 100 != 2:
            raise GaveUpError("the store did not take it")
        body, until = {"attempts": [ticket["attempt"]], "written": True}, due + 600
        while True:
            [finished] = json.loads(await self._call(account, "/v1/uploads/finish", body, until))
            if finished["state"] == "available":
                return did
            if finished["state"] == "failed":
                raise GaveUpError("it failed its check")
            await asyncio.sleep(1)

    async def _rule(self, account, due):
        number, id_, stores = random.randrange(OLD_DATASETS), os.urandom(16).hex(), self._terms.stores
        where = stores[(number + random.randrange(1, len(stores))) % len(stores)]
        body = {"rules": [{"did": f"{OLD_SCOPE}:d{number}", "where": where, "id": id_}]}
        [stated] = json.loads(await self._call(account, "/v1/rules", body, due + GIVES_UP_AFTER))
        if not stated["error"]:
            await self._rules.setdefault(id_, asyncio.Event()).wait()
        elif stated["error"]["ExceptionClass"] != "DuplicateRule":
            raise GaveUpError(stated["error"]["ExceptionClass"])

    async def _follow_rules(self):
        while True:
            await asyncio.sleep(0.5)
            if ids := list(self._rules)[:500]:
                found = await self._call(self._accounts[0], "/v1/rules/progress", {"ids": ids}, time.time() + 600)
                for id_, rule in json.loads(found).items():
                    if rule["state"] == "OK":
                        self._rules.pop(id_).set()

    async def _job(self, kind, due):
        [account] = random.choices(self._accounts, cum_weights=self._weights)
        work = {"look-up": self._look_up, "upload": self._upload, "rule": self._rule}[kind]
        try:
            outcome = "ok", await work(account, due) or ""
        except GaveUpError as error:
            outcome = (str(error),)
        self.rows.append(Row(kind, due, time.time(), *outcome))

    async def _send(self, kind, k):
        due = time.time()
        while True:
            due += random.expovariate(rate) if (rate := k.value * RATES[kind]) else 0.1
            if (wait := due - time.time()) > 0.002:
                await asyncio.sleep(wait)
            if self._trying[PATHS[kind]] >= 2 * CONNECTIONS:
                self.rows.append(Row(kind, due, due, "not sent"))
            elif rate:
                self._jobs.add(job := asyncio.create_task(self._job(kind, due)))
                job.add_done_callback(self._jobs.discard)

    async def run(self, ks, results):
        await self.warm_up()
        async with asyncio.TaskGroup() as tasks:
            for loop in (self._follow_rules(), *(self._send(kind, k) for kind, k in ks.items())):
                tasks.create_task(loop)
            while True:
                rows, self.rows = self.rows, []
                results.put((os.getpid(), list(map(tuple, rows))))
                await asyncio.sleep(0.2)


def play(terms, ks, results):
    """Until it is killed. `ks` has a shared value for each kind of job."""
    run_loop(Users(terms).run(ks, results))
