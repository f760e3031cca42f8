"""For tests of the continuous backup."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg

from kestrel.launcher.planning.plan import Plan
from tests.support.cluster import wait_until

# WAL is also kept until it is summarised, which a checkpoint only sets off.
AWAIT_SUMMARY = """DO $$ BEGIN WHILE current_setting('summarize_wal') = 'on'
    AND (pg_get_wal_summarizer_state()).summarized_lsn < (pg_control_checkpoint()).redo_lsn
    LOOP PERFORM pg_sleep(0.05); END LOOP; END $$"""


def now(cluster):
    """The time of day, as backups tell it. A release's catalogue answers this too."""
    return cluster.sql("SELECT now()")[0]["now"]


def backup_problems(cluster):
    """As text, which is empty if there are none."""
    problems = cluster.client.get("/v1/status")["problems"]
    return "".join(json.dumps(one) for one in problems if one["kind"].startswith("backup"))


def wait_until_backed_up(cluster):
    moment = now(cluster)
    wait_until(
        lambda: cluster.sql("SELECT FROM backups WHERE reached > %s AND error IS NULL", [moment]), 120, every=0.3
    )


def write_wal(cluster, segments):
    """Then the server drops whatever it need not keep."""
    writes = segments * ["SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()"]
    as_admin(cluster, *writes, "CHECKPOINT", AWAIT_SUMMARY, "CHECKPOINT")


def as_admin(cluster, *statements):
    url = Plan.load(cluster.directory).catalogue.admin_url(cluster.directory)
    with psycopg.connect(url, target_session_attrs="primary", autocommit=True) as admin:
        for statement in statements:
            admin.execute(statement)


class Ledger:
    """Commits numbered rows all the while, and remembers when each was acknowledged."""

    def __init__(self, cluster):
        self._cluster, self._stopping = cluster, False
        self.acknowledged = {}

    def __enter__(self):
        self._cluster.sql("CREATE TABLE ledger (number int)")
        self._thread = ThreadPoolExecutor(1)
        self._writing = self._thread.submit(self._write)
        self.wait_for_more()
        return self

    def __exit__(self, *_):
        self._stopping = True
        self._thread.shutdown()
        self._writing.result()

    def wait_for_more(self):
        goal = len(self.acknowledged) + 3
        wait_until(lambda: len(self.acknowledged) >= goal, 120)

    def held(self, cluster=None):
        return {row["number"] for row in (cluster or self._cluster).sql("SELECT number FROM ledger")}

    def missing(self, cluster=None):
        acknowledged = set(self.acknowledged)  # First, since more may be on their way.
        return sorted(acknowledged - self.held(cluster))

    def _write(self):
        for number in itertools.takewhile(lambda _: not self._stopping, itertools.count()):
            with suppress(psycopg.Error):
                self._cluster.sql("INSERT INTO ledger VALUES (%s)", [number])
                self.acknowledged[number] = time.time()
            time.sleep(0.05)
