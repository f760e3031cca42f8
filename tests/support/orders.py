"""Steps on a rig that the tests of orders to erase and of their windows share."""

import zlib
from contextlib import asynccontextmanager
from datetime import timedelta
from unittest.mock import patch

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.grid import receipts
from kestrel.catalogue.lifecycle import collections, uploads
from kestrel.catalogue.names import dids
from kestrel.catalogue.names.dids import Author
from kestrel.catalogue.people import scopes
from kestrel.daemons import reaper
from tests.support.rig import did, only
from tests.support.rule_steps import expire, new_account, pass_time, sql

DAY = 24 * 60


async def second_account(rig):
    """Bob, with a scope of that name. The undo window is the default, three days."""
    await rig.set("upload.keep", "0s")
    author = Author(await new_account(rig, "bob", {"*": None}))
    await grid_changes.make(rig.db, lambda tx: scopes.add(tx, "bob", "bob"))
    return author


async def wait_months(rig):
    for _ in range(4):
        await pass_time(rig, 40 * DAY)
        await expire(rig)
        await rig.evaluate()
    async with rig.running(reaper):
        await rig.until_idle()


async def give_lifetime(rig, name, author):
    async def work(tx):
        await erasures.set_lifetime(tx, (await dids.find(tx, [did(name)]))[did(name)], timedelta(days=30), author)

    await rig.db.run(work)


async def erase(rig, name, author):
    return await rig.db.run(lambda tx: erasures.erase(tx, did(name), author))


async def under_way(rig):
    async def read(tx):
        return await erasures.describe(tx, await erasures.page(tx, account=None, after=0, size=100))

    return await rig.db.read(read)


async def upload_as(rig, author, name):
    upload = uploads.Upload(name, 7, zlib.adler32(b"results"), "A", author)
    file, replica = only(await rig.db.run(lambda tx: uploads.start(tx, [upload])))
    await rig.arrive(file, replica, b"results")


async def attach_as(rig, author, parent, child):
    only(await rig.db.run(lambda tx: collections.attach(tx, [collections.Attachment(parent, [child], author)])))


@asynccontextmanager
async def without_an_api(rig):
    """An API process dies, and another starts afterwards and stays. Time that the rig advances passes without one."""

    async def beat():
        await sql(rig, receipts.SQL.note)

    async def advance(by, with_one=rig.advance):
        await with_one(by)
        await sql(rig, "UPDATE clock SET reached_until = reached_until - $1::interval", by)

    await beat()
    with patch.object(rig, "advance", advance):
        yield
    await beat()
    await sql(rig, "UPDATE clock SET reached_until = reached_until + interval '1 hour'")
