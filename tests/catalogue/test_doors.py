"""A token goes into a root:// URL only while that door is known to insist on TLS."""

import asyncio
import struct
from contextlib import AsyncExitStack, closing
from dataclasses import replace
from functools import partial

import pytest

from kestrel.catalogue.cells import grid_changes
from kestrel.catalogue.grid import stores
from kestrel.model import read_urls
from kestrel.verification import doors

SERVER, MANAGER, HAS_TLS, FOR_DATA, FOR_LOGIN = 1, 2, 0x80000000, 0x01000000, 0x04000000
STRICT = SERVER | HAS_TLS | FOR_LOGIN


@pytest.fixture
async def door():
    """Starts one that gives each of these flags in turn, and then hangs up on its callers."""

    async def start(*flags):
        async def answer(reader, writer):
            with closing(writer):
                await reader.readexactly(44)
                writer.write(struct.pack(">HHI8xHHIII", 0, 0, 8, 1, 0, 8, 0x520, left.pop(0)) if left else b"")

        left = list(flags)
        server = await stack.enter_async_context(await asyncio.start_server(answer, "127.0.0.1", 0))
        return f"root://127.0.0.1:{server.sockets[0].getsockname()[1]}//data/"

    async with AsyncExitStack() as stack:
        yield start


@pytest.mark.parametrize(
    ("own", "servers", "insists"),
    [
        ([STRICT], [], True),
        ([SERVER | HAS_TLS | FOR_DATA], [], False),
        ([], [], False),
        ([STRICT | MANAGER], [], False),
        ([STRICT | MANAGER], [[STRICT], [STRICT]], True),
        ([STRICT | MANAGER], [[STRICT], [SERVER | HAS_TLS]], False),
        ([STRICT | MANAGER], [[STRICT], []], False),
    ],
)
async def test_the_door_and_all_behind_it_must_say_so(rig, door, own, servers, insists):
    store = replace(rig.store("A"), marked_at=[await door(*flags) for flags in servers])
    assert (await doors.problem_of(store, await door(*own)) is None) == insists


async def test_a_door_loses_its_standing_once_it_stops_insisting(rig, door):
    async def scheme_after(change):
        await change
        await rig.db.refresh_grid()
        return read_urls.scheme_of(read_urls.for_tokens(rig.store("A"), url))

    url = await door(STRICT, SERVER, STRICT)
    assert await scheme_after(grid_changes.make(rig.db, partial(stores.change, name="A", read_urls=[url]))) == "roots"
    proven = partial(stores.note_doors, tried=rig.store("A"), insisting={url: True})
    assert await scheme_after(grid_changes.make(rig.db, proven)) == "root"
    assert [await scheme_after(doors.watch(rig.context)) for _ in range(3)] == ["root", "roots", "roots"]
