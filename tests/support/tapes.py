"""A rig with tape stores, and the steps that the tests of undoing share."""

from contextlib import asynccontextmanager

from kestrel.catalogue.erasure import erasures
from kestrel.daemons import reaper
from kestrel.model.files import DidKind
from kestrel.standin.spec import TapeSpec
from tests.support.rig import did, running_rig

DATA = b"physics"


@asynccontextmanager
async def rig_with_tapes(database_url, folder):
    tapes = {"T": {"tape": TapeSpec(archive_delay=0.1)}, "U": {"tape": TapeSpec(archive_delay=0.1)}}
    async with running_rig(
        database_url, folder, {"A": {}, "B": {}, **tapes, "SLOW": {"tape": TapeSpec(archive_delay=3600)}}
    ) as rig:
        await rig.set("upload.keep", "0s")
        yield rig
        assert await rig.breaches() == []


async def on_two_tapes(rig, target="set", where="T|U", **terms):
    await rig.create("box", DidKind.CONTAINER)
    await rig.create("set")
    await rig.attach("box", "set")
    await rig.upload("f", "A", DATA, "set")
    rule = await rig.add_rule(target, where, 2, **terms)
    async with rig.running():
        await rig.until_state(rule)
        await rig.until_on_disk("f", "TU")
    return rule


async def erase(rig, name):
    await rig.db.run(lambda tx: erasures.erase(tx, did(name), rig.author))


async def undo(rig, name):
    return await rig.db.run(lambda tx: erasures.undo(tx, did(name), rig.author))


async def reap(rig):
    async with rig.running(reaper):
        await rig.until_idle()
