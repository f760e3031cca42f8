"""The real API, daemons and stand-in stores, each as a simulated process."""

import asyncio
import json
import os
import ssl
import time
from dataclasses import astuple
from datetime import datetime
from functools import partial
from types import SimpleNamespace
from typing import NamedTuple

import jwt

from kestrel.api import server as api
from kestrel.catalogue.admin.bootstrap import bootstrap
from kestrel.catalogue.cells import joining
from kestrel.catalogue.db.database import Database
from kestrel.daemons import auditor, evaluator, expirer, mover, reaper, steward, verifier
from kestrel.daemons.auditor import comparing
from kestrel.model.cells import Cell
from kestrel.model.node import NodeConfig
from kestrel.net import server
from kestrel.net.client import Http
from kestrel.net.clock import Clock, clock
from kestrel.net.siblings import Siblings
from kestrel.net.wire import HttpError
from kestrel.runner import process
from kestrel.runner.calm import DOZE
from kestrel.runner.context import Context
from kestrel.runner.process import attend
from kestrel.standin import listings, syncs
from kestrel.standin.access import Access
from kestrel.standin.disk import Disk
from kestrel.standin.front import PATIENCE, Front
from kestrel.standin.pacing import READINGS
from kestrel.standin.spec import PREFIX, StoreSpec, TapeSpec
from kestrel.standin.writing import Write
from kestrel.storage.issuer_keys import IssuerKeys
from kestrel.storage.tokens import jwks, new_signing_key
from tests.simulation import network, postgres
from tests.simulation.loop import PROCESS, Process
from tests.simulation.terms import (
    ARCHIVE_DELAY,
    BUFFER,
    BUFFER_SIZE,
    DISKS,
    READ_DIRECTLY,
    SEALS_BY_COPY,
    SETTINGS,
    SETTLING,
    TAPES,
)

API = "https://127.0.0.1:8443"
DAEMONS = [evaluator, mover, verifier, expirer, reaper, auditor]
_PASSWORD = "root's secret"


class Answer(NamedTuple):
    status: int
    lines: list
    repeated: bool  # An earlier try may have taken effect.

    @property
    def ok(self):
        return self.status < 300

    @property
    def body(self):
        assert self.ok, self
        return self.lines[0]


class _OwnClock(Clock):
    """Kestrel has one for each process."""

    def __getattr__(self, name):
        try:
            return PROCESS.get().state.setdefault(Clock, _NEW_CLOCK | {"others": {}})[name]
        except KeyError:
            raise AttributeError(name) from None

    def __setattr__(self, name, value):
        PROCESS.get().state.setdefault(Clock, _NEW_CLOCK | {"others": {}})[name] = value


_NEW_CLOCK = vars(Clock())


class _Dates(datetime):
    @classmethod
    def now(cls, tz=None):
        return datetime.fromtimestamp(time.time(), tz)


def _stamp(file):
    """A date that the kernel has given becomes the virtual time."""
    if os.stat(file).st_mtime > time.time() + 1:
        os.utime(file, (time.time(), time.time()))


def _fit_in(key):
    """Replaces all that would reach past the loop: sockets, the kernel's dates, and syncs."""
    find, finish, repeat = Disk.find, Write.finish, Context.repeat

    def repeat_seldom(context, step, *, every, dozes=False, **options):
        """Idle polls are most of a run's cost. A loop that dozes is allowed to be twice as late as this."""
        return repeat(context, step, every=max(every, DOZE / 2) if dozes else every, dozes=dozes, **options)

    def find_stamped(disk, path):
        if os.path.exists(disk.locate(path)):
            _stamp(disk.locate(path))
        return find(disk, path)

    def finish_stamped(write):
        _stamp(write._file.fileno())
        return finish(write)

    Disk.find, Write.finish, listings.datetime, syncs._sync = find_stamped, finish_stamped, _Dates, lambda paths: None
    server.Listener, server.unconfirmed = network.Listener, lambda connection: 0
    ssl.SSLContext.set_default_verify_paths = lambda self: None
    Context.repeat = repeat_seldom
    comparing.THREADS = 1  # With more, DuckDB gives rows in any order.
    Siblings.run = lambda self: asyncio.Event().wait()
    IssuerKeys._fetch = lambda self: jwt.PyJWKSet.from_dict(jwks([key])).keys
    vars(clock).clear()
    clock.__class__ = _OwnClock
    process.os = SimpleNamespace(getpid=lambda: 1)


class Cluster:
    def __init__(self, catalogue, folder, cells, unsynced, packs=False, large=False):
        self.large = large
        self.catalogue, self.cells, self.unsynced, self.packs = catalogue, cells, unsynced, packs
        self.stores = {
            name: StoreSpec(
                name=name,
                port=9000 + number,
                root=str(folder / name / "root"),
                state=str(folder / name / "state"),
                tape=TapeSpec(archive_delay=ARCHIVE_DELAY) if name in TAPES else None,
                linger=0,
            )
            for number, name in enumerate((*DISKS, *TAPES, BUFFER))
        }
        self.watchers = []  # Each is told of each change at a store: its name, the operation and the paths.
        self.reading_watchers = []  # Each is told the store and the path when a store has read a whole file.
        self.processes, self.crashes = {}, []
        self._mains = {"api": ("api", 0, api.main)}
        for cell in range(cells):
            for daemon in DAEMONS + [steward] * (cells > 1):
                role = daemon.__name__.rpartition(".")[2]
                self._mains[f"{role}-{cell}"] = role, cell, daemon.main
        self._http, self._token = Http(None), ""

    async def open(self):
        asyncio.get_running_loop().set_exception_handler(self._note_error)
        _fit_in(key := new_signing_key())
        await self._found(key)
        for spec in self.stores.values():
            await Process(spec.name).start(self._serve(spec))
        for name in self._mains:
            self.start(name)
        credentials = {"username": "root", "password": _PASSWORD}
        self._token = (await self.call("POST", "/v1/login", credentials)).body["token"]
        settings = SETTINGS | {"tokens.issuer": API} | ({"cells.births": "random"} if self.cells > 1 else {})
        settings |= {"files.pack_after": "0s"} if self.packs else {}
        settings |= {"verify.read_directly": f"{READ_DIRECTLY}B"} if self.large else {}
        grid = ["[accounts.root]", 'scopes = ["t"]', 'quotas = { "*" = "1TB" }', "[settings]"]
        grid += [f'{name} = "{value}"' for name, value in settings.items()]
        for name, spec in self.stores.items():
            grid += [f"[stores.{name}]", f'url = "{_url(spec)}"', f'type = "{"tape" if spec.tape else "disk"}"']
            grid += ['kind = "standin"', "exclusive = true", f'settling = "{SETTLING * (name in self.unsynced)}s"']
            grid += ['seal = "copy"'] * (name == SEALS_BY_COPY and name in self.unsynced)
            grid += [f'capacity = "{BUFFER_SIZE}B"'] * (name == BUFFER)
        assert (answer := await self.call("POST", "/v1/apply", {"grid": "\n".join(grid)})).ok, answer

    async def _found(self, key):
        for cell in range(1, self.cells):
            self.catalogue.create(f"cell{cell}", like="cell0")
        db = Database(postgres.url("cell0"))
        await db.run(lambda tx: bootstrap(tx, _PASSWORD, *astuple(key)))
        first, *others = (Cell(n, f"127.0.0.1:{postgres.PORT}", f"cell{n}", births=True) for n in range(self.cells))
        for cell in others:
            await joining.join(db, first, cell)
        db.close()

    async def _serve(self, spec):
        http = Http(None)
        front = Front(spec, _url(spec), Access(API, http), http)
        front._disk.log.record = partial(self._note_change, spec.name)
        front._disk.pacing.note = partial(self._note_stage, spec.name)
        await server.Server(front.handle, PATIENCE).listen("127.0.0.1", spec.port, None, shared=False)

    def _note_change(self, store, op, path, outcome, size=None, adler32=None, source=None):
        """A store logs a deletion just before it makes it."""
        (loop := asyncio.get_running_loop()).note(store, f"{op} {path} {outcome}")
        for watcher in self.watchers:
            loop.call_soon(watcher, store, op, [path, source] if source else [path])

    def _note_stage(self, store, stage, began, path):
        for watcher in self.reading_watchers if stage in READINGS else ():
            watcher(store, path)

    def start(self, name):
        async def run(role, cell, main):
            await attend(Context(role, NodeConfig(postgres.url(f"cell{cell}"))), main)

        self.processes[name] = new = Process(name)
        new.start(run(*self._mains[name])).add_done_callback(partial(self._note_end, new))

    def _note_end(self, ended, task):
        if not task.cancelled() and (error := task.exception()) and ended.alive:
            self.crashes.append(f"{ended.name} ended with {error!r}")

    def _note_error(self, loop, context):
        loop.default_exception_handler(context)
        if "handle" in context and PROCESS.get().alive:
            self.crashes.append(f"{context['message']}: {context['exception']!r}")

    async def send(self, method, url, body=None, headers=None):
        """One try. Returns the status, which is 0 if no answer came, and the body."""
        try:
            with await self._http.send(method, url, headers or {}, 40, body) as reply:
                return reply.status, await reply.read(1 << 26)
        except HttpError:
            return 0, b""

    async def call(self, method, path, body=None):
        """As root, and again while the API is away."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"X-Rucio-Auth-Token": self._token, "Content-Type": "application/json"}
        for tries in range(200):
            status, text = await self.send(method, API + path, data, headers)
            assert b"Cannot accept the" not in text, text  # The story no longer speaks the API.
            if status not in (0, 429, 503):
                lines = [json.loads(one) if one[:1] in b'[{"' else one.decode() for one in text.splitlines() if one]
                return Answer(status, lines, tries > 0)
            await asyncio.sleep(0.5)
        raise TimeoutError(f"{method} {path} was never answered: {status} {text!r}")


def _url(spec):
    return f"https://127.0.0.1:{spec.port}{PREFIX}"
