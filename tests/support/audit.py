"""Dumps and registrations for the rig. Hours pass by dating dumps and replicas back."""

import io
import zlib
from datetime import UTC, datetime, timedelta

from kestrel.catalogue.audit import dumps, findings
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.daemons.auditor.cleaning import clean
from kestrel.daemons.auditor.inspecting import inspect
from kestrel.daemons.auditor.judging import judge
from kestrel.verification.adoption import adopt
from tests.support.rig import did, eventually, only

_ARRIVED = "UPDATE dumps SET received_at = received_at - $2::interval WHERE id = $1"


class Audit:
    def __init__(self, rig):
        self.rig, self.db = rig, rig.db
        self._start = datetime.now(UTC)

    async def sql(self, statement, *arguments):
        return [tuple(row) for row in await self.db.run(lambda tx: tx.rows(statement, *arguments), long=True)]

    async def age_replicas(self):
        await self.sql("UPDATE replicas SET verified_at = verified_at - '30d'::interval")

    def paths(self, store):
        root = self.rig.sites[store].root
        return sorted(str(path.relative_to(root)) for path in root.rglob("*") if path.is_file())

    def listing(self, store):
        return "".join(f"{path}\n" for path in self.paths(store)).encode()

    async def submit(self, store, data=None, hours_ago=2, name="dump", prefix=None, *, quiet=False, waited=None):
        """Returns the dump once it has been inspected. Unless `quiet`, it counts as showing a replica of just now.

        It arrived as soon as it was taken, or else it has `waited` that many hours.
        """
        stream = io.BytesIO(self.listing(store) if data is None else data)
        taken_at = None if hours_ago is None else self._start - timedelta(hours=hours_ago)

        async def send(tx):
            id_ = await dumps.begin(tx, self.rig.store(store).id, name, taken_at, prefix)
            parts = list(iter(lambda: stream.read(100_000), b""))
            for number, part in enumerate(parts):
                await dumps.add_part(tx, id_, number, part)
            if not quiet:
                await tx.execute("UPDATE dumps SET shows_until = wall_now() WHERE id = $1", id_)
            await dumps.finish(tx, id_, len(parts))
            await tx.execute(_ARRIVED, id_, timedelta(hours=max(0, (hours_ago or 0) if waited is None else waited)))
            return id_

        id_ = await self.db.run(send)
        await inspect(self.rig.context, self.rig.store(store))
        return await self.db.read(lambda tx: dumps.get(tx, id_))

    async def judge(self, store, *arguments, **options):
        """Submits a dump and has it judged, if its time has come."""
        id_ = (await self.submit(store, *arguments, **options)).id
        await judge(self.rig.context, self.rig.store(store))
        return await self.db.read(lambda tx: dumps.get(tx, id_))

    async def clean(self, store):
        await clean(self.rig.context, self.rig.store(store))

    async def twice(self, store):
        """Two dumps, far enough apart, and the clean-up that follows."""
        for hours_ago in (4, 2):
            await self.judge(store, hours_ago=hours_ago)
            await self.clean(store)

    async def dark(self):
        return dict(await self.sql("SELECT path, state FROM dark_files"))

    async def overview(self, store):
        return only(await findings.of_all(self.db, [self.rig.store(store)]))

    async def until_probed(self):
        async def probed():
            return not await self.sql("SELECT FROM probes")

        await eventually(probed)

    async def until_losses(self, store, **outcomes):
        async def reached():
            return (await self.overview(store)).losses == outcomes

        await eventually(reached)

    def existing(self, name, store, path, data, dataset=None):
        upload = Upload(did(name), len(data), zlib.adler32(data), store, self.rig.author, dataset and did(dataset))
        return Existing(upload, path)

    async def register(self, name, store, path, data, dataset=None):
        wanted = [self.existing(name, store, path, data, dataset)]
        return only(await adopt(self.rig.context, self.rig.store(store), wanted))
