"""A real cluster for tests and benchmarks, driven from outside as a user would."""

import asyncio
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import cached_property
from pathlib import Path
from types import MappingProxyType
from urllib.parse import urlsplit

import msgspec
import psutil
import psycopg
from psycopg.rows import dict_row

from kestrel import catalogue
from kestrel.catalogue.cells.sides import COPIED, DECLARED
from kestrel.client import Client
from kestrel.client.private_files import write_private
from kestrel.client.profile import read_rucio_config
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import roster
from kestrel.launcher.processes.listing import list_processes
from kestrel.standin.faults import set_fault
from kestrel.standin.log import read_log
from tests.support import clocks, ports
from tests.support.stored import glob_at, name_first

# Dozens of clusters run at once. One that needs more than a process of each kind says so in its settings.
os.environ["KESTREL_CORES"] = "1"

_SCHEMA = "".join(path.read_text() for path in Path(catalogue.__file__).with_name("schema").glob("*.sql"))
_VIEWS_OF_THE_GRID = {"own_accounts", "usable_memberships", "live_subscriptions"}
_VIEWS = set(re.findall(r"CREATE VIEW (\w+)", _SCHEMA)) - _VIEWS_OF_THE_GRID
_CLIENTS_PATHS = """
    SELECT FROM replicas r JOIN replicas copy USING (file, store) JOIN stores s ON s.id = store
    WHERE file = ANY(%s::bigint[]) AND s.name = %s AND r.incarnation & 1048575 = 1048575
        AND r.state IN ('leftover', 'deleting') AND r.read_at IS NOT NULL AND copy.state = 'available'
        AND (r.keep_until IS NULL OR r.keep_until < catalogue_now() + '30s')
"""
# The test has done nothing to stop their deletion.
_UNHINDERED = """
    AND s.can_delete AND s.settling = '0' AND s.sick_reading_since IS NULL AND cardinality(s.downtimes) = 0
    AND NOT EXISTS (SELECT FROM settings WHERE key = 'deletion.paused' AND value <> 'false')
    AND EXISTS (SELECT FROM workers WHERE role = 'reaper' AND seen_at > catalogue_now() - interval '3s')
    AND NOT EXISTS (SELECT FROM tasks WHERE job = 'reap' AND r.file = ANY(files) AND blamed IS NOT NULL)
"""


def wait_until(condition, timeout=60, *, every=0.05, what=None):
    """Returns the condition's first true value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        if time.monotonic() > deadline:
            code = condition.__code__
            raise AssertionError(
                f"{what or f'{code.co_filename}:{code.co_firstlineno}'} was not true after {timeout} s"
            )
        time.sleep(every)
    return value


def is_for_every_cell(statement):
    tables = set(re.findall(r"\b(?:FROM|JOIN|UPDATE|INTO|TABLE|ON|USING|LOCK|TRUNCATE)\s+(\w+)", statement))
    columns = {column for table in tables & COPIED.keys() for column in COPIED[table].local}
    own = {*DECLARED["own"], *DECLARED["shared"], *_VIEWS}
    return bool(tables & own or columns.intersection(re.findall(r"\w+", statement)))


def share_roots_password(machine, home):
    """As an operator does: from a machine's rucio.cfg to that of the deployment's folder, and of its other machines."""
    new = read_rucio_config(machine.client_config).password
    for config in (one.client_config for one in (home, *home.machines()) if one.client_config.exists()):
        write_private(config, config.read_text().replace(read_rucio_config(config).password, new))


class Administrator(Client):
    """It reads the password anew for each sign-in, as a command does, since a restore gives root another."""

    def __init__(self, config):
        super().__init__(read_rucio_config(config))
        self._config = config

    def _log_in(self):
        self.profile = msgspec.structs.replace(self.profile, password=read_rucio_config(self._config).password)
        return super()._log_in()


class Cluster:
    """Use it as a context manager: it starts on entry, and on exit stops and deletes all but its logs.

    `settings` are those of `--set`; `grid` is a grid file's path or text. Stand-in stores share one process, which
    saves most of the start-up, unless `standin.stores_per_process` says otherwise.
    """

    wait_until = staticmethod(wait_until)
    ahead = None  # By how much its catalogue's clock is advanced at the start. Each further cell's is by as much more.
    cells = 1  # Unless it is told otherwise.

    usual = MappingProxyType({})  # Settings that every cluster of this run gets.

    def __init__(self, folder, settings=None, *, grid=None, ha=False, database_url=None, cells=None):
        self.dir = Path(folder).resolve()
        self.directory = Directory(self.dir)
        self.home = Directory(self.dir.parents[1]) if self.dir.parent.name == "machines" else None  # Its deployment's.
        self._settings = {"standin.stores_per_process": 8} | self.usual | (settings or {})
        self._options, self._variables = ["--ha"] if ha else [], {}
        self.cells = cells or (1 if database_url else self.cells)
        if self.cells > 1:
            self._options.append(f"--cells={self.cells}")
            self._settings = {"cells.births": "random"} | self._settings
        if database_url:
            self._variables["PGPASSWORD"] = password = urlsplit(database_url).password
            self._options += ["--database-url", database_url.replace(f":{password}@", "@")]
        self._grid = grid

    def __enter__(self):
        self.dir.mkdir(parents=True, exist_ok=True)
        if isinstance(self._grid, str):
            (self.dir / "grid.toml").write_text(self._grid)
            self._grid = self.dir / "grid.toml"
        options = [*self._options, *(["--grid", self._grid] if self._grid else [])]
        self.start(*options, settings=self._settings, env=self.environment | self._variables)
        if self.ahead and self.sql("SELECT FROM pg_class WHERE relname = 'clock_gaps'"):  # Not an earlier release's.
            for cell in self.cell_numbers:
                self.advance(self.ahead * (1 + cell), cell=cell)
        return self

    def __exit__(self, *_):
        if "client" in vars(self):
            self.client.close()
        self.stop()
        self.directory.catalogue_id.unlink(missing_ok=True)
        for path in self.dir.iterdir():
            if path.is_dir() and path.name != "logs":
                shutil.rmtree(path)

    def start(self, *options, settings=None, **running):
        """After `stop`, this resumes. The cluster never outlives this process."""
        pairs = [f"--set={key}={value}" for key, value in (settings or {}).items()]
        said = self.cli("up", "--detach", f"--until-exit-of={os.getpid()}", *pairs, *options, timeout=280, **running)
        self._hold_ports()
        return said

    def stop(self):
        self._hold_ports()  # It may have gained some.
        self.cli("down", timeout=280)

    def _hold_ports(self):
        with suppress(LaunchError):  # The test may have left it no plan.
            ports.hold(Plan.load(self.directory).ports())

    # Talking to it.

    @property
    def profile(self):
        return read_rucio_config(self.directory.client_config)

    @property
    def url(self):
        return self.profile.urls[0]

    @property
    def ca_file(self):
        return str(self.directory.identity.ca_file)

    @property
    def environment(self):
        """Points our command and the stock client at this cluster."""
        own = {"KESTREL_DIR": str(self.dir), "RUCIO_CONFIG": str(self.directory.client_config)}
        return os.environ | own

    @cached_property
    def client(self):
        """As root."""
        return Administrator(self.directory.client_config)

    def client_as(self, username, password, account=None):
        return Client.at(self.url, username=username, password=password, account=account, ca_file=self.ca_file)

    def cli(self, *arguments, check=True, timeout=120, **options):
        """Runs `kestrel ARGUMENTS` and returns the CompletedProcess. Unless `check` is off, it must succeed."""
        argv = [sys.executable, "-m", "kestrel", *map(str, arguments)]
        result = subprocess.run(
            argv, capture_output=True, text=True, timeout=timeout, **{"env": self.environment} | options
        )
        if "root has a new password" in result.stdout + result.stderr and self.home:
            share_roots_password(self.directory, self.home)
        if check and result.returncode:
            raise AssertionError(
                f"kestrel {' '.join(argv[3:])}: exit {result.returncode}\n{result.stdout}{result.stderr}"
            )
        return result

    def json(self, *arguments, **options):
        return json.loads(self.cli(*arguments, "--json", **options).stdout)

    def check(self):
        """Fails if `kestrel check` finds a breach."""
        self.cli("check", timeout=None)

    @property
    def database_url(self):
        return self.url_of(0)

    def url_of(self, cell):
        return Plan.load(self.directory).database_url(self.directory.at(cell))

    @property
    def cell_numbers(self):
        return Plan.load(self.directory).cell_numbers

    def sql(self, statement, parameters=None, *, cell=None):
        """Runs one statement behind Kestrel's back, and returns its rows as dicts.

        One that names what each cell has for itself runs in all, so a spread collection comes once for each part.
        Any other runs in cell 0, and returns when the others have what it did to the grid.
        """
        if cell is not None or len(cells := self.cell_numbers) == 1:
            return self._sql(cell or 0, statement, parameters)
        if is_for_every_cell(statement):
            return [row for each in cells for row in self._sql(each, statement, parameters)]
        before, rows = self._revision(0), self._sql(0, statement, parameters)
        if not statement.lstrip().startswith("SELECT") and (wanted := self._revision(0)) != before:
            wait_until(lambda: min(map(self._revision, cells)) >= wanted)
        return rows

    def _revision(self, cell):
        return self._sql(cell, "SELECT revision FROM this_cell")[0]["revision"]

    def _sql(self, cell, statement, parameters=None):
        options = {"target_session_attrs": "primary", "connect_timeout": 5, "autocommit": True, "row_factory": dict_row}
        with psycopg.connect(self.url_of(cell), **options) as connection:
            cursor = connection.execute(statement, parameters)
            return cursor.fetchall() if cursor.description is not None else []

    def advance(self, by, *, cell=None):
        """That much time passes in the catalogue."""
        self.sql(clocks.advancing(by), cell=cell)
        # A heartbeat that was on its way has the time from before.
        silent = "SELECT FROM workers WHERE seen_at < catalogue_now() - interval '3 s'"
        wait_until(lambda: not self.sql(silent, cell=cell))

    # Its stores.

    @property
    def stores(self):
        return list(Plan.load(self.directory).standins)

    def store_root(self, store):
        """It first lets the reaper delete what clients wrote there, which stays for a moment beside Kestrel's copy."""
        root = self.directory.store_root(store)
        if written := set(glob_at(root, "*/*/*fffff")) - self._lingering:
            ids = [int(name_first(path).rpartition(".")[2].partition("-")[0], 16) for path in written]
            try:
                wait_until(lambda: not self.sql(_CLIENTS_PATHS, [ids, store]), 40)
            except psycopg.OperationalError:  # The test has stopped the catalogue.
                self._lingering |= written
            except AssertionError:
                assert not self.sql(_CLIENTS_PATHS + _UNHINDERED, [ids, store]), f"{store} keeps {written}"
                self._lingering |= written
        return root

    @cached_property
    def _lingering(self):
        return set()

    def store_files(self, store):
        return sorted(path for path in self.store_root(store).rglob("*") if path.is_file())

    def store_log(self, store):
        """Every write and delete that the store has seen."""
        return read_log(self.directory.store_state(store))

    def fault(self, store, mode):
        set_fault(self.directory.store_state(store), mode)

    @contextmanager
    def faulty(self, store, mode):
        self.fault(store, mode)
        try:
            yield
        finally:
            self.fault(store, "ok")

    # Its processes. `which` is a role, such as "mover", or a name, such as "mover-2" or "catalogue-1-etcd".

    def processes(self, which=None):
        """The rows of `kestrel ps --json`."""
        with ThreadPoolExecutor(1) as thread:  # The caller may have an event loop.
            rows = thread.submit(asyncio.run, list_processes(self.directory)).result()
        return [row for row in rows if row["pid"] and which in (None, row["role"], row["name"])]

    def primary(self):
        """The name of the catalogue's primary node."""
        return wait_until(lambda: [row["name"] for row in self.processes("catalogue") if row["primary"]])[0]

    def kill(self, *which):
        """The supervisor starts them again at once, unless they are `held`."""
        self._signal(self._find(which), signal.SIGKILL)

    def pause(self, *which):
        self._signal(self._find(which), signal.SIGSTOP)

    def resume(self, *which):
        self._signal(self._find(which), signal.SIGCONT)

    @contextmanager
    def paused(self, *which):
        self._signal(processes := self._find(which), signal.SIGSTOP)
        try:
            yield
        finally:
            self._signal(processes, signal.SIGCONT)

    @contextmanager
    def held(self, *which):
        """Kills them, and keeps them down. A replicated catalogue node's Patroni goes with its PostgreSQL."""
        rows = self.processes()
        programs = {row["program"] for row in rows if row["role"] in which or row["name"] in which}
        self.directory.holds.mkdir(exist_ok=True)
        for program in programs:
            (self.directory.holds / program).touch()
        self._signal(processes := self._find([*programs, *which], rows), signal.SIGKILL)
        roster.wait_until_gone(processes)
        try:
            yield
        finally:
            for program in programs:
                (self.directory.holds / program).unlink()

    @staticmethod
    def node(name):
        """All that runs on a replicated catalogue node's machine, as in `cluster.held(*cluster.node(name))`."""
        return [f"{name}-patroni", name, f"{name}-etcd", f"{name}-watchdog"]

    def log(self, program):
        return self.directory.log(program).read_text(errors="replace")

    def _find(self, which, rows=None):
        rows = rows or self.processes()
        pids = [row["pid"] for each in which for row in rows if each in (row["role"], row["name"])]
        found = [running.find() for pid in dict.fromkeys(pids) if (running := roster.Running.of(pid))]
        return [member for process in found if process for member in roster.family(process)]

    @staticmethod
    def _signal(processes, number):
        for process in processes:
            with suppress(psutil.Error):
                process.send_signal(number)
