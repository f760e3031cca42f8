"""A catalogue and stand-in stores, with the daemons' code in the test's own process, so that a test can step it."""

import asyncio
import ssl
import time
import zlib
from contextlib import asynccontextmanager
from datetime import timedelta
from functools import partial
from pathlib import Path
from unittest.mock import patch

from msgspec import structs

from kestrel.api.batching.merging import without_refusals
from kestrel.catalogue.audit import check
from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.copies import files
from kestrel.catalogue.grid import settings
from kestrel.catalogue.lifecycle import collections, upload_steps, uploads, write_offs
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.policy import evaluation, limits, progress, rules
from kestrel.daemons import auditor, evaluator, expirer, mover, reaper, verifier
from kestrel.decisions.uploads import attempts
from kestrel.model.files import DidKind, ReplicaState
from kestrel.model.names import Did
from kestrel.model.node import NodeConfig
from kestrel.model.rules import Clause, RuleRequest, Terms
from kestrel.model.stores import Seal
from kestrel.runner.context import Context
from kestrel.runner.process import attend
from kestrel.verification.checks import fault_of
from kestrel.verification.markers import mark_new_stores
from kestrel.verification.uploads import UploadChecker
from tests.support import clocks
from tests.support.database import migrate_quickly
from tests.support.standins import Issuer, Standins
from tests.support.stored import rglob_at

DAEMONS = [evaluator, mover, verifier, expirer, reaper, auditor]
STORES = {"A": {}, "B": {}, "C": {}}


@asynccontextmanager
async def running_rig(database_url, folder, stores=STORES):
    await migrate_quickly(database_url)
    await clocks.fall_behind(database_url)
    with (
        # No public authority signs for a rig's stores, and each daemon would take 25 ms to load them all.
        patch.object(ssl.SSLContext, "set_default_verify_paths", lambda _: None),
        Issuer(folder) as issuer,
        Standins(folder, issuer, stores) as sites,
    ):
        rig = Rig(NodeConfig(database_url, ca_file=str(issuer.identity.ca_file)), sites)
        try:
            await rig.db.run(partial(_populate, issuer, sites))
            await rig.set_quota("*", None)
            await mark_new_stores(rig.context)
            await rig.db.refresh_grid()
            yield rig
        finally:
            await rig.context.close()


async def _populate(issuer, sites, tx):
    await tx.connection.execute(Path(__file__).with_name("editable.sql").read_text())
    await tx.execute("INSERT INTO accounts (name) VALUES ('ada')")
    await tx.execute("INSERT INTO scopes VALUES ('t', 1)")
    await tx.execute("INSERT INTO signing_keys VALUES ($1, $2)", issuer.keys[0].id, issuer.keys[0].private_pem)
    await settings.change(tx, {"tokens.issuer": issuer.url})
    for name, site in sites.sites.items():
        statement = "INSERT INTO stores (name, url, tape, settling, kind, exclusive) VALUES ($1, $2, $3, '0', $4, true)"
        await tx.execute(statement, name, site.store.url, site.store.tape, site.store.kind or "standin")


def did(name):
    return Did("t", name)


async def add_together(tx, requests):
    return without_refusals(await rules.add(tx, requests))


def only(outcomes):
    [outcome] = outcomes
    if isinstance(outcome, Exception):
        raise outcome
    return outcome


async def eventually(condition, timeout=60):
    deadline = time.monotonic() + timeout
    while not (result := await condition()):
        assert time.monotonic() < deadline, "the condition never held"
        await asyncio.sleep(0.05)
    return result


class Rig:
    """Everything is done as the account `ada`, in the scope `t`."""

    author = Author(1)

    def __init__(self, config, sites):
        self.config, self.sites = config, sites
        self.context = Context("test", config)
        self.db = self.context.db
        self.checker = UploadChecker(self.context)

    def store(self, name):
        return self.db.grid.store_named(name)

    async def set_quota(self, expression, size):
        await grid_changes.make(self.db, lambda tx: limits.set_limits(tx, {("ada", expression): size}))

    async def set(self, key, value):
        await grid_changes.make(self.db, lambda tx: settings.change(tx, {key: value}))
        await self.db.refresh_grid()

    async def advance(self, by):
        """That much time passes in the catalogue."""
        await self.db.run(lambda tx: tx.connection.execute(clocks.advancing(by)))
        await self.db.refresh_grid()

    async def leap(self, by):
        """The time of day jumps, or the cluster has been stopped for that long."""
        await self.db.run(lambda tx: tx.connection.execute(clocks.leaping(by)))
        await self.db.refresh_grid()

    async def create(self, name, kind=DidKind.DATASET):
        return await self.db.run(lambda tx: collections.create(tx, did(name), kind, self.author))

    async def start_upload(self, name, store, data, dataset=None):
        upload = uploads.Upload(did(name), len(data), zlib.adler32(data), store, self.author, dataset and did(dataset))
        return only(await self.db.run(lambda tx: uploads.start(tx, [upload])))

    async def upload(self, name, store, data=b"physics", dataset=None):
        file, replica = await self.start_upload(name, store, data, dataset)
        return await self.arrive(file, replica, data)

    async def arrive(self, file, upload, data):
        """Writes and claims it. Leaves what that leaves in the end, with no write or deletion in the store's log."""
        if upload.state is not ReplicaState.UPLOADING:
            return file
        site, final = self.sites[self.db.grid.stores[upload.store].name], file.sealed(upload)
        if file.verified(upload.store) or (len(data), zlib.adler32(data)) != (file.bytes, file.adler32):
            own = site.plant(file.path(upload), data)
            after = await self.checker.claimed(file, upload, None)
            own.unlink(missing_ok=True)
            return after
        site.plant(file.path(final), data)
        assert not await fault_of(self.context, file, final)
        return await self.admit(file, upload)

    async def admit(self, file, upload):
        """As if the upload had been moved and verified."""

        async def as_moved(tx):
            async with files.hold(tx, [file.id]) as held:
                if now := held[file.id].still(upload):
                    held[file.id].change(now, attempt=structs.replace(now.attempt, seal=Seal.MOVE))

        await self.db.run(as_moved)
        return await self.step(file, upload, attempts.Verified(upload.attempt.final))

    async def step(self, file, upload, event):
        return only(await self.db.run(lambda tx: upload_steps.advance(tx, [upload_steps.Step(file.id, upload, event)])))

    async def fail_upload(self, file, upload, why="it is missing", **how):
        return await self.step(file, upload, attempts.Faulty(why, upload.pending, **how))

    def attaching(self, parent, *children):
        request = collections.Attachment(did(parent), [did(child) for child in children], self.author)
        return lambda tx: collections.attach(tx, [request])

    async def attach(self, parent, *children):
        only(await self.db.run(self.attaching(parent, *children)))

    async def detach(self, parent, *children):
        await self.db.run(lambda tx: collections.detach(tx, did(parent), [did(c) for c in children], self.author))

    def request(self, name, expression, copies=1, lifetime=None, **terms):
        lifetime = None if lifetime is None else timedelta(seconds=lifetime)
        return RuleRequest(did(name), 1, Terms((Clause(copies, expression),), **terms), lifetime)

    async def add_rule(self, *arguments, **options):
        request = self.request(*arguments, **options)
        return only(await self.db.run(lambda tx: rules.add(tx, [request]))).uuid

    async def remove_rule(self, uuid):
        await self.db.run(lambda tx: rules.remove(tx, uuid, self.author))

    async def write_off(self, *names, author=author):
        """Returns each file's refusal, or None."""
        wanted = [did(name) if isinstance(name, str) else name for name in names]
        return await self.db.run(lambda tx: write_offs.write_off(tx, wanted, author))

    async def progress(self, uuid):
        async def read(tx):
            rule = (await rules.get(tx, [uuid]))[uuid]
            return (await progress.of(tx, [rule.id]))[rule.id]

        return await self.db.read(read)

    async def until_state(self, uuid, state="OK"):
        async def reached():
            return (await self.progress(uuid)).state == state

        await eventually(reached)

    async def file(self, name):
        async def read(tx):
            id_ = (await dids.find(tx, [did(name)]))[did(name)].id
            return (await files.look(tx, [id_]))[id_]

        return await self.db.read(read)

    def on_disk(self, name):
        """The file's copies, as {store: path}, judged from the stores' folders."""
        return {store: path for store, site in self.sites.sites.items() for path in rglob_at(site.root, f"{name}.*")}

    async def until_on_disk(self, name, stores):
        async def there():
            return set(self.on_disk(name)) == set(stores)

        await eventually(there)

    async def evaluate(self):
        for bulk in (False, True, False):
            while await self.db.run(partial(evaluation.evaluate, bulk=bulk)):
                pass
        while await self.db.run(partial(progress.announce, limit=10_000)):
            pass

    async def until_idle(self):
        """Until nothing is pending, claimed or due."""

        async def idle():
            return await self.db.read(
                lambda tx: tx.value(
                    "SELECT NOT EXISTS (SELECT FROM pending UNION ALL SELECT FROM stirred UNION ALL "
                    "SELECT FROM tasks WHERE job IN ('copy', 'reap', 'probe', 'archive') "
                    "AND due < catalogue_now() + '20s')"
                )
            )

        await eventually(idle)

    async def breaches(self):
        return [outcome for outcome in await check.check(self.db) if outcome.breaches]

    @asynccontextmanager
    async def running(self, *daemons):
        """Runs these daemon modules, or all, each with connections of its own."""
        running = [
            asyncio.create_task(attend(Context(daemon.__name__.rpartition(".")[2], self.config), daemon.main))
            for daemon in daemons or DAEMONS
        ]
        try:
            yield
        finally:
            for task in running:
                task.cancel()
            for outcome in await asyncio.gather(*running, return_exceptions=True):
                assert isinstance(outcome, asyncio.CancelledError), outcome
