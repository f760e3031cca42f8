"""A real PostgreSQL that does one thing at a time, in the order that the seed gives, and by the virtual clock.

Each message is passed on and answered while the loop stands still. One that waits for a lock is parked until another
lets it go. The server's own timers would run in real time, so they are off. Those for locks are kept here.
"""

import itertools
import os
import random
import re
import select
import signal
import socket
import struct
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from zlib import crc32

from kestrel.launcher.database import postgres
from kestrel.launcher.database.postgres import ADMIN
from tests.simulation.loop import OUTSIDE
from tests.simulation.network import Transport

PORT = 5432
_SETTINGS = {
    "listen_addresses": "",
    "unix_socket_directories": ".",  # The data folder, which only its owner can enter.
    "search_path": "public,simulated,pg_catalog",
    "shared_preload_libraries": "",
    "fsync": "off",
    "full_page_writes": "off",
    "autovacuum": "off",
    "bgwriter_lru_maxpages": 0,
    "max_parallel_workers": 0,
    "checkpoint_timeout": "1d",
    "deadlock_timeout": "1d",
    "max_locks_per_transaction": 256,
}
_TIMERS = re.compile(
    rb"\b((?:idle_in_transaction_session|transaction|statement)_timeout|client_connection_check_interval)"
)
_CANCEL_REQUEST = struct.pack("!ii", 16, 80877102)
_CANCELLED, _LOCK_TIMEOUT, _DEADLOCK = b"C57014\0", b"C55P03\0", b"C40P01\0"
_DEADLOCK_TIMEOUT = 1.0
_SUSPECT_AFTER = 5  # Real milliseconds without an answer, after which the server is asked whether a lock is the cause.
_numbers = itertools.count()


def url(database):
    return f"postgresql://{ADMIN}@127.0.0.1:{PORT}/{database}?sslmode=disable"


def _message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


def _take_messages(buffer):
    """Removes the whole ones from its start."""
    at, found = 0, []
    while len(buffer) >= at + 5 and len(buffer) >= (end := at + 1 + struct.unpack_from("!i", buffer, at + 1)[0]):
        found.append((bytes(buffer[at : at + 1]), bytes(buffer[at + 5 : end])))
        at = end
    del buffer[:at]
    return found


def _without_timers(text):
    """A session's limit on waits for locks becomes its name, which is the one setting that another session can see."""
    return _TIMERS.sub(rb"simulated.\1", text).replace(b"lock_timeout", b"application_name")


class _Backend:
    """A blocking connection, which knows from the protocol whether the server still owes an answer."""

    def __init__(self, address, startup):
        self._socket, self._poll, self._unread = socket.socket(socket.AF_UNIX), select.poll(), bytearray()
        self._socket.connect(address)
        self._poll.register(self._socket, select.POLLIN)
        self._socket.sendall(struct.pack("!i", len(startup) + 4) + startup)
        self._owed, self._describing, self._copying, self.ended = 1, False, False, False
        self.answers = []
        self.wait()
        self.pid = next((struct.unpack_from("!i", body)[0] for kind, body in self.answers if kind == b"K"), None)

    def send(self, messages):
        for kind, _ in messages:
            self._owed += kind in b"QS"
            self._describing |= kind == b"H"
            self._copying &= kind not in b"cf"
        self._socket.sendall(b"".join(_message(*one) for one in messages))

    def wait(self, milliseconds=None):
        """Returns whether all has been answered."""
        while not self.ended and (self._describing or (self._owed and not self._copying)):
            if milliseconds is not None and not self._poll.poll(milliseconds):
                return False
            data = self._read()
            self._unread += data
            self.ended = not data
            for kind, body in _take_messages(self._unread):
                self.answers.append((kind, body))
                self._owed -= kind == b"Z"
                self._describing &= kind not in b"TnE"
                self._copying = kind == b"G"
        return True

    def _read(self):
        with suppress(ConnectionError):
            return self._socket.recv(1 << 16)
        return b""

    def ask(self, statement):
        """The first column, as text."""
        earlier, self.answers = self.answers, []
        self.send([(b"Q", statement.encode() + b"\0")])
        self.wait()
        answers, self.answers = self.answers, earlier
        assert not self.ended and all(kind != b"E" for kind, _ in answers), answers
        return [body[6:].decode() for kind, body in answers if kind == b"D"]

    def close(self):
        """Returns once the server's process has ended, and so holds no lock."""
        with suppress(OSError):
            self._socket.shutdown(socket.SHUT_WR)
        while self._read():
            pass
        self._socket.close()


class _Session(Transport):
    def __init__(self, server, protocol):
        super().__init__(protocol)
        self._server, self._unsent, self._sending = server, bytearray(), False
        self._number = next(_numbers)
        self.backend, self.database, self.channels, self.timers = None, None, set(), []

    def write(self, data):
        self._unsent += data
        self._send_soon()

    def _send_soon(self):
        if self._unsent and not self._sending:
            self._sending = True
            self.loop.call_later(self.loop.delay(), self._send)

    def _send(self):
        self._sending = False
        if self.is_closing() or self in self._server.parked or self not in self._server.sessions:
            return
        self._server.set_time()
        if not self.backend:
            return self._begin()
        messages = [(k, _without_timers(body) if k in b"QP" else body) for k, body in _take_messages(self._unsent)]
        for kind, body in messages:
            if kind in b"QPB" and self.process is not OUTSIDE:  # That founds the cluster, with a key that is truly new.
                self.loop.note(
                    self.process.name, f"{self.database}.{self._number} {kind.decode()} {body[:80]!r} {crc32(body):08x}"
                )
            if kind == b"Q" and body.startswith(b"LISTEN "):
                self.channels.add(body.split(b'"')[1])
        self.backend.send(messages)
        self._server.run(self)

    def _begin(self):
        startup, self._unsent = bytes(self._unsent), bytearray()
        if startup.startswith(_CANCEL_REQUEST):  # Kestrel drops the connection too, which has the same effect.
            return self.receive(None)
        self.database = startup.split(b"database\0")[1].split(b"\0")[0].decode()
        if self.database in self._server.away:
            return self.receive(None)
        self.loop.note(self.process.name, f"{self.database}.{self._number} begins")
        self.backend = _Backend(self._server.address, _without_timers(startup[4:]))
        if not self.backend.ended:
            self.backend.ask(f"SELECT setseed({random.random()})")
        self.answer()

    def answer(self):
        answers, self.backend.answers, passed = self.backend.answers, [], []
        for kind, body in answers:
            if kind == b"N" and (channel := re.search(rb"\0Mnotify ([^\0]*)", body)):
                self._server.notify(self.database, channel[1])
            else:
                passed.append(_message(kind, body))
        self.loop.note(self.process.name, f"gets {b''.join(kind for kind, _ in answers).decode()}")
        if passed:
            self.receive(b"".join(passed))
        if self.backend.ended:
            self.receive(None)
        self._send_soon()

    def hang_up(self):
        self.loop.call_later(self.loop.delay(), self._server.end, self)


class Postgres:
    def __init__(self, loop, data):
        self._loop, self.sessions, self.parked = loop, {}, {}  # Ordered sets.
        self.address = f"/proc/self/fd/{os.open(data, os.O_RDONLY)}/.s.PGSQL.{PORT}"  # The real path may be too long.
        self._time = os.open(data / "simulated-time", os.O_CREAT | os.O_WRONLY)
        os.fchmod(self._time, 0o644)
        self.set_time()
        loop.servers[PORT] = self._connect
        self._own, self.away = None, set()

    def is_up(self):
        with suppress(OSError):
            self._own = self._enter(ADMIN)
        return self._own and not self._own.ended

    def _enter(self, database):
        return _Backend(self.address, b"\0\3\0\0" + f"user\0{ADMIN}\0database\0{database}\0\0".encode())

    def create(self, database, like=None):
        self._own.ask(f"CREATE DATABASE {database} STRATEGY file_copy TEMPLATE {like or 'template0'}")
        if not like:
            backend = self._enter(database)
            backend.ask(Path(__file__).with_suffix(".sql").read_text())
            backend.close()

    def _connect(self, protocol):
        self.sessions[session := _Session(self, protocol)] = None
        return session

    def shut(self, database):
        """Until it is taken out of `away`."""
        self.away.add(database)
        for session in [one for one in self.sessions if one.database == database]:
            self.end(session)

    def set_time(self):
        os.pwrite(self._time, b"%016d" % (time.time() * 1e6), 0)

    def notify(self, database, channel):
        for session in self.sessions:
            if session.database == database and channel in session.channels:
                session.receive(_message(b"A", bytes(4) + channel + b"\0\0"))

    def run(self, session):
        """Until it has its answer or waits for a lock, and the same holds for all whom it has let go."""
        if self._finishes(session):
            session.answer()
        else:
            self._park(session)
        self._look_at_parked()

    def _finishes(self, session):
        """Otherwise its process is stopped, or all who wait for one row would race for it when it comes free."""
        while not session.backend.wait(_SUSPECT_AFTER):
            if self._blockers(session.backend.pid):
                os.kill(session.backend.pid, signal.SIGSTOP)
                return False
        return True

    def _blockers(self, pid):
        return [*map(int, self._own.ask(f"SELECT unnest(pg_blocking_pids({pid}))"))]

    def _park(self, session):
        self.parked[session] = None
        self._loop.note(session.process.name, "waits for a lock")
        [limit] = self._own.ask(f"SELECT application_name FROM pg_stat_get_activity({session.backend.pid})")
        session.timers = [self._loop.call_later(_DEADLOCK_TIMEOUT, self._look_for_deadlock, session)]
        if found := re.fullmatch(r"([\d.]+)(m?)s", limit):
            seconds = float(found[1]) / (1000 if found[2] else 1)
            session.timers.append(self._loop.call_later(seconds, self._fail, session, _LOCK_TIMEOUT))

    def _unpark(self, session):
        os.kill(session.backend.pid, signal.SIGCONT)
        del self.parked[session]
        for timer in session.timers:
            timer.cancel()

    def _look_at_parked(self):
        """Those whose lock has come go on one at a time, in the order in which they came."""
        while session := next((one for one in self.parked if not self._blockers(one.backend.pid)), None):
            os.kill(session.backend.pid, signal.SIGCONT)
            if self._finishes(session):
                self._unpark(session)
                session.answer()

    def _look_for_deadlock(self, session):
        awaited, fresh = set(), {session.backend.pid}
        while fresh := {pid for one in fresh for pid in self._blockers(one)} - awaited:
            awaited |= fresh
        if session.backend.pid in awaited:
            return self._fail(session, _DEADLOCK)
        session.timers.append(self._loop.call_later(_DEADLOCK_TIMEOUT, self._look_for_deadlock, session))

    def _fail(self, session, code):
        self.set_time()
        self._own.ask(f"SELECT pg_cancel_backend({session.backend.pid})")
        self._unpark(session)
        (backend := session.backend).wait()
        backend.answers = [(k, body.replace(_CANCELLED, code) if k == b"E" else body) for k, body in backend.answers]
        self.run(session)

    def end(self, session):
        """The connection breaks, at both ends."""
        if self.sessions.pop(session, False) is False:
            return
        self.set_time()
        if session in self.parked:
            self._own.ask(f"SELECT pg_terminate_backend({session.backend.pid})")
            self._unpark(session)
        if session.backend:
            session.backend.close()
        session.receive(None)
        self._look_at_parked()


@contextmanager
def running(loop, data):
    """The folder is made if it is not there. It is left fit to be copied."""
    command = postgres.Server(data, PORT, "unused").prepare(postgres.Sizing(128 << 20, 600, crossings=True))
    (data / "pg_hba.conf").write_text("local all all trust\n")
    server = Postgres(loop, data)
    with data.with_suffix(".log").open("w") as log:
        options = (f"--{name}={value}" for name, value in _SETTINGS.items())
        process = subprocess.Popen([*command, *options], stdout=log, stderr=log)
    try:
        while not server.is_up():
            assert process.poll() is None, data.with_suffix(".log").read_text()
            time.sleep(0.02)
        yield server
    finally:
        for session in server.parked:
            os.kill(session.backend.pid, signal.SIGCONT)
        process.send_signal(signal.SIGINT)
        process.wait()
