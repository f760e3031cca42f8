"""PostgreSQL's settings for a catalogue, and a single server that uses them."""

import asyncio
import shutil
import subprocess
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import quote, urlsplit

import asyncpg

from kestrel.catalogue.db.connections import CONNECTION_ERRORS, SERVER_KEEPALIVE
from kestrel.catalogue.db.primary import connect_to_primary
from kestrel.client.private_files import move_durably, write_private
from kestrel.launcher.database import data_folder
from kestrel.launcher.directory import Identity
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import binaries, unprivileged
from kestrel.launcher.processes.roster import clear_remains, find_postmaster, postmaster_pid

# Each of these users has a database of the same name.
ADMIN = "postgres"
OWNER = "kestrel"
CONNECTIONS_PER_PROCESS = 13  # A pool of ten, wake-ups, the lookout, and one to see whether commits succeed.
CONNECTIONS_PER_VISITOR = 4  # Of another cell's daemon, on average. Most of them seldom cross.
# In one of several cells. A load that begins at once takes 4.5, and connections are not kept if over 60% are taken.
CONNECTIONS_PER_API_PROCESS = 6
# For all of a cell's visitors. Each connection takes over 1 MB of the table of locks, even while it is unused.
FEWEST_VISITORS, MOST_VISITORS = 200, 1000
MORE_AT_A_HUB = 500  # Every call needs a hub: cell 0, or one that has the directory.
CONNECTIONS_AT_CELL_0 = 3  # For each daemon of the other cells, if that is more.
ONLY_TLS = [f"hostssl {database} all all scram-sha-256" for database in ("all", "replication")]
_MB = 2**20


@dataclass(frozen=True, slots=True)
class Sizing:
    memory: int = 512 * _MB  # What the server may use. Half goes to its buffers.
    connections: int = 200
    kept_wal: int | None = None
    backed_up: bool = False
    crossings: bool = False  # Whether it is one of several cells.
    wal: int = 0  # Between checkpoints, within limits.
    standby_patience: float = 0.3  # Seconds for which a synchronous standby may be silent, at least.
    joined: Callable[[], str] = str  # For cell 0: the further cells that its machine has seen to join by now.

    @property
    def limits(self) -> dict[str, int]:
        """The parameters that grow with the cluster. Raising one takes a restart."""
        return {"max_connections": self.connections, "max_prepared_transactions": self.connections * self.crossings}

    @property
    def wal_megabytes(self) -> int:
        return min(max(self.wal // _MB, 1024), 16384)

    @property
    def kept_wal_size(self) -> str:
        """How far a standby or the backup may fall behind, and still go on from where it was."""
        return f"{self.kept_wal // _MB if self.kept_wal else 4 * self.wal_megabytes}MB"


def parameters(sizing: Sizing) -> dict[str, str | int]:
    megabytes = sizing.memory // _MB
    return {
        **sizing.limits,
        **SERVER_KEEPALIVE,
        "max_locks_per_transaction": 2048,  # Files are held by advisory locks, up to 2,000 in a transaction.
        "unix_socket_directories": "",
        "shared_buffers": f"{megabytes // 2}MB",
        "effective_cache_size": f"{megabytes}MB",
        "work_mem": f"{min(max(megabytes // 128, 16), 128)}MB",
        "maintenance_work_mem": f"{min(max(megabytes // 16, 64), 2048)}MB",
        "wal_buffers": f"{min(max(megabytes // 64, 4), 128)}MB",
        "max_wal_size": f"{sizing.wal_megabytes}MB",
        "checkpoint_timeout": "5min",
        "wal_compression": "lz4",
        "summarize_wal": "on" if sizing.backed_up else "off",  # It tells an incremental base which pages have changed.
        "wal_init_zero": "off",  # Every commit, and so every look-up, would wait while a new segment is filled.
        "random_page_cost": "1.1",
        "jit": "off",  # Our statements are short; compiling one takes longer than running it.
        # Queue tables turn over completely in seconds, and their dead rows slow every claim.
        # But each vacuum or analysis makes every backend plan its statements on that table again.
        "autovacuum_naptime": "15s",
        "autovacuum_analyze_threshold": 20_000,
        # A large table would wait for a fifth of its rows to die. A vacuum reads only the pages that changed, and
        # leaves the indexes alone until 2% of the pages have dead rows, so frequent ones cost little.
        "autovacuum_vacuum_max_threshold": 250_000,
        "autovacuum_max_workers": 6,
        "shared_preload_libraries": "pg_stat_statements",
        "log_lock_waits": "on",
        "log_checkpoints": "off",
        "log_line_prefix": "%m [%p] %a ",
        "kestrel.cells": sizing.joined(),  # Written at each start, so it does not go back with the disk.
        "timezone": "UTC",
        "log_timezone": "UTC",
    }


@dataclass(frozen=True, slots=True)
class Server:
    """One server with no standby. With an `identity`, other machines may connect, and only over TLS."""

    data: Path
    port: int
    password: str = field(repr=False)
    bind: str = "127.0.0.1"
    identity: Identity | None = None

    def url(self, database: str = ADMIN) -> str:
        return f"postgresql://{ADMIN}:{self.password}@127.0.0.1:{self.port}/{database}?sslmode=disable"

    def prepare(self, sizing: Sizing) -> list[str]:
        """Makes the data folder if there is none, and returns the command that runs the server in the foreground."""
        if not self.data.exists():
            self._initialise()
        settings = parameters(sizing) | {"listen_addresses": self.bind, "port": self.port}
        if tls := self.identity:
            settings |= {"ssl": "on", "ssl_cert_file": str(tls.cert_file), "ssl_key_file": str(tls.key_file)}
            write_private(self.data / "pg_hba.conf", "\n".join([*ONLY_TLS, ""]))
        settings["wal_keep_size"] = sizing.kept_wal_size if sizing.backed_up else 0
        lines = (f"{name} = {_literal(str(value))}\n" for name, value in settings.items())
        write_private(self.data / "postgresql.conf", "# Rewritten at each start: use ALTER SYSTEM.\n" + "".join(lines))
        unprivileged.hand_over(self.data)
        clear_remains(self.data)
        # A dead server's process id may be a zombie's, or another program's by now. This has PostgreSQL overlook it.
        stale = [] if find_postmaster(self.data) else [f"PG_GRANDPARENT_PID={postmaster_pid(self.data) or 0}"]
        return ["env", *stale, *unprivileged.command(binaries.program("postgres"), "-D", self.data)]

    def _initialise(self) -> None:
        draft = data_folder.namesake(self.data, "new")  # So that an interrupted start leaves no half-made folder.
        shutil.rmtree(draft, ignore_errors=True)
        password_file = data_folder.beside(self.data, "initial-password")
        write_private(password_file, self.password, durable=False)
        options = ["--encoding=UTF8", "--locale=C", "--auth=scram-sha-256", f"--username={ADMIN}"]
        argv = unprivileged.command(binaries.program("initdb"), *options, f"--pwfile={password_file}", draft)
        result = subprocess.run(argv, capture_output=True, text=True)
        password_file.unlink()
        if result.returncode:
            raise LaunchError(f"PostgreSQL could not create {self.data}:\n{result.stderr.strip()}")
        move_durably(draft, self.data)


def _literal(text: str) -> str:
    return "'" + text.replace("\\", "\\\\").replace("'", "''") + "'"


async def connect_when_accepting(url: str) -> asyncpg.Connection:
    """Waits without limit while no server in `url` is up as a primary."""
    while True:
        try:
            return await connect_to_primary(url)
        except CONNECTION_ERRORS:
            await asyncio.sleep(0.05)


@asynccontextmanager
async def connected(url: str) -> AsyncIterator[asyncpg.Connection]:
    """A connection to the primary, for work that is not the catalogue's own."""
    connection = await connect_to_primary(url)
    try:
        yield connection
    finally:
        connection.terminate()


def with_database(url: str, name: str) -> str:
    return urlsplit(url)._replace(path=f"/{quote(name)}").geturl()


def quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'
