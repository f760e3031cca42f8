"""What a restore does to the catalogue, for a rig."""

from contextlib import asynccontextmanager
from dataclasses import replace

from kestrel.catalogue.grid import ledger
from kestrel.catalogue.people import revocations
from kestrel.catalogue.restoring import replaced, reprieves, witnesses
from kestrel.launcher.restoring import backup
from tests.support.database import fresh_database
from tests.support.rig import Rig
from tests.support.rule_steps import pass_time


@asynccontextmanager
async def restored_beside(rig, server, folder, minutes=0):
    """A second rig, on a backup of that age which has been compared with the first. The first is left to go on."""
    with fresh_database(server) as url:
        await backup.load(folder, url)
        restored = Rig(replace(rig.config, database_url=url), rig.sites)
        try:
            await pass_time(restored, minutes)
            await restored.db.run(lambda tx: ledger.begin(tx, "replaced", []))
            restores = await restored.db.read(ledger.uncompared)
            async with replaced.opened(rig.config.database_url) as old:
                rights = await old.read(revocations.read)
                await restored.db.run(lambda tx: revocations.repeat(tx, rights))
            async with witnesses.called(lambda _: rig.config.database_url, restores) as called:
                print(*await reprieves.repeat({restored.db: called}, print), sep="\n")
            yield restored
            assert await restored.breaches() == []
        finally:
            await restored.context.close()
