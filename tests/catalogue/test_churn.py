"""Rules, attaches and reapers meet on a few files, while daemon processes are killed and paused at random."""

import asyncio
import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from datetime import timedelta

import pytest

from kestrel.catalogue.policy import rules
from kestrel.model.errors import Conflict, NotFound
from kestrel.model.files import DidKind
from kestrel.model.names import incarnation_of
from kestrel.model.rules import Grouping
from kestrel.standin.log import read_log

FILES = {f"f{n}": bytes([n]) * 100 for n in range(6)}
DATASETS = ["one", "two", "three"]
ROLES = ["evaluator", "evaluator", "mover", "mover", "verifier", "expirer", "reaper", "reaper", "reaper"]
LIMIT = 2500
DAEMON = """
import importlib, os, sys
from kestrel.catalogue.copies import files
from kestrel.model.node import NodeConfig
from kestrel.runner.process import run
if os.environ.get("WITHOUT_HOLD"):
    files.SQL.hold = "SELECT NULL, catalogue_clock(), * FROM look_at($1::bigint[] || $2::bigint[])"
role = sys.argv[1]
run(role, importlib.import_module("kestrel.daemons." + role).main, NodeConfig.from_environment(os.environ))
"""
# Judges each decision to delete as it commits, with none of the product's code.
WATCH = [
    "CREATE TABLE breaches (what text)",
    """CREATE FUNCTION watch() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE doomed integer; BEGIN
        FOR doomed IN SELECT was.store FROM unpacked_replicas(OLD.replicas) was
            JOIN unpacked_replicas(NEW.replicas) became USING (incarnation)
            WHERE was.state = 'available' AND became.state = 'deleting'
        LOOP
            INSERT INTO breaches SELECT 'locked replica doomed' FROM locks WHERE file = NEW.file AND store = doomed;
            INSERT INTO breaches SELECT 'last copy doomed'
                WHERE NOT EXISTS (SELECT FROM replicas WHERE file = NEW.file AND state = 'available');
        END LOOP;
        INSERT INTO breaches SELECT 'doomed replica revived' FROM unpacked_replicas(OLD.replicas) was
            JOIN unpacked_replicas(NEW.replicas) became USING (incarnation)
            WHERE was.state = 'deleting' AND became.state <> 'deleting';
        RETURN NULL; END $$""",
    """CREATE CONSTRAINT TRIGGER watch AFTER UPDATE ON file_states INITIALLY DEFERRED FOR EACH ROW
        EXECUTE FUNCTION watch()""",
]
CHARGED = """SELECT (SELECT coalesce(sum(bytes), 0) FROM locks JOIN dids ON id = file WHERE store > 0)
    + (SELECT coalesce(sum(bytes), 0) FROM reservations)"""


class Daemons:
    def __init__(self, config, log):
        self._env = os.environ | {"KESTREL_DATABASE_URL": config.database_url, "KESTREL_CA_FILE": config.ca_file}
        self._log = log
        self.processes = [self._start(role) for role in ROLES]

    def _start(self, role):
        return subprocess.Popen([sys.executable, "-c", DAEMON, role], env=self._env, stderr=self._log)

    async def torment(self, chance, until):
        while time.monotonic() < until:
            await asyncio.sleep(chance.uniform(0.2, 1.5))
            process = self.processes[index := chance.randrange(len(ROLES))]
            if chance.random() < 0.5:
                process.kill()
                process.wait()
                self.processes[index] = self._start(ROLES[index])
            else:
                process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(chance.choice([0.1, 0.5, 4]))
                process.send_signal(signal.SIGCONT)

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()


async def meddle(rig, chance, until, stated):
    while time.monotonic() < until:
        await asyncio.sleep(chance.uniform(0, 0.1))
        dataset, file = chance.choice(DATASETS), chance.choice(list(FILES))
        lifetime, draw = chance.uniform(0.05, 1), chance.random()
        with contextlib.suppress(Conflict, NotFound):
            if draw < 0.25:
                target, where = chance.choice([dataset, file, file, "top"]), chance.choice(["A", "B", "C", "A|B", "*"])
                copies, grouping = chance.choice([1, 1, 2]), chance.choice(list(Grouping))
                stated.append(await rig.add_rule(target, where, copies, lifetime, grouping=grouping))
            elif draw < 0.35 and stated:
                rule, longer = chance.choice(stated[-5:]), timedelta(seconds=lifetime)
                await rig.db.run(lambda tx: rules.set_lifetime(tx, rule, longer, rig.author))  # noqa: B023
            else:
                parent, child = chance.choice([(dataset, file), (dataset, file), ("top", dataset)])
                await chance.choice([rig.attach, rig.detach])(parent, child)


async def inspect(rig, until):
    while time.monotonic() < until:
        assert await rig.breaches() == []
        assert await rig.db.read(lambda tx: tx.value(CHARGED)) <= LIMIT


def deletions_that_left_a_copy(rig, uploaded):
    """Replays the stores' own logs, and counts the deletions. Each must leave a whole copy of its file somewhere."""
    log = sorted((event.time, name, event) for name, site in rig.sites.sites.items() for event in read_log(site.state))
    whole = {file.id: {("A", file.path(file.replicas[0]))} for file in uploaded}
    deletions = 0
    for _, store, event in log:
        if event.outcome == "ok" and (found := incarnation_of(event.path)):
            copies, copy = whole[found[0]], (store, event.path)
            if event.op != "delete":
                copies.add(copy)
            elif copy in copies:
                copies.remove(copy)
                deletions += 1
                assert copies, f"{event.path} was the last copy"
    return deletions


@pytest.mark.parametrize(
    ("seed", "seconds"), [(1, 20), *(pytest.param(seed, 60, marks=pytest.mark.slow) for seed in (2, 3, 4))]
)
async def test_churn_breaks_no_promise(rig, tmp_path, seed, seconds):
    await rig.set("upload.keep", "0s")
    await rig.set_quota("*", LIMIT)
    await rig.create("top", DidKind.CONTAINER)
    for name in DATASETS:
        await rig.create(name)
    uploaded = [await rig.upload(name, "A", data) for name, data in FILES.items()]
    for statement in WATCH:
        await rig.db.run(lambda tx: tx.execute(statement))  # noqa: B023

    async def rules_left():
        return await rig.db.read(lambda tx: tx.value("SELECT count(*) FROM rules"))

    with (tmp_path / "daemons.log").open("w") as log, contextlib.closing(Daemons(rig.config, log)) as daemons:
        await rig.until_state(await rig.add_rule("f0", "*", 3, lifetime=None))
        await rig.db.run(lambda tx: tx.execute("UPDATE rules SET expires_at = catalogue_now()"))
        until, stated = time.monotonic() + seconds, []
        await asyncio.gather(
            daemons.torment(random.Random(seed), until),
            inspect(rig, until),
            *(meddle(rig, random.Random(f"{seed}/{client}"), until, stated) for client in range(3)),
        )
        while await rules_left():
            await asyncio.sleep(0.1)
        await rig.until_idle()

    assert await rig.db.read(lambda tx: tx.column("SELECT what FROM breaches")) == []
    assert deletions_that_left_a_copy(rig, uploaded) >= 2
    assert '"level": "error"' not in (tmp_path / "daemons.log").read_text()
    for name, data in FILES.items():
        file = await rig.file(name)
        [last] = file.available
        assert (rig.sites[rig.db.grid.stores[last.store].name].root / file.path(last)).read_bytes() == data
    print(f"{len(stated)} rules, {deletions_that_left_a_copy(rig, uploaded)} deletions")
