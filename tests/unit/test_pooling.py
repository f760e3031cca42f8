"""What a process makes of its sibling's answer to a read."""

import asyncio
from types import SimpleNamespace

import pytest

from kestrel.api.batching import pooling
from kestrel.catalogue.db.transaction import Away
from kestrel.model.errors import Overran, ServiceUnavailable

READ = pooling.pooled("for tests", None)
WIDE = pooling.pooled("wide, for tests", None, wide=True)


def context_with(version):
    db = SimpleNamespace(
        grid=SimpleNamespace(version=version, same_since=None, cells={0: None, 1: None}), cell=lambda _: db
    )
    return SimpleNamespace(db=db, ending=False)


def done(outcome):
    future = asyncio.get_running_loop().create_future()
    (future.set_exception if isinstance(outcome, Exception) else future.set_result)(outcome)
    return future


async def read(outcome, *, version=5, how=READ):
    async def ask(question):
        future, finish = pooling.begin(context_with(version), {(None, 1): lambda item: done(outcome)}, question)
        return finish(future)

    own, helper = context_with(5), SimpleNamespace(errands=SimpleNamespace(ask=ask))
    siblings = SimpleNamespace(front=lambda cell: helper, at=lambda *_: None)
    call = SimpleNamespace(context=own, grid=own.db.grid, siblings=siblings, shared=lambda *_: lambda item: done("own"))
    call.read_at = 0
    return await how(call, 1, "item")


async def test_an_answer_that_may_name_a_store_which_we_do_not_know_is_read_again():
    assert [await read("sibling's", version=version) for version in (4, 5, 6)] == ["sibling's", "sibling's", "own"]


async def test_a_registrar_makes_a_read_of_every_cell_itself():
    assert await read("the front's", how=WIDE) == "own"


async def test_an_outage_is_passed_on_and_what_may_be_another_items_fault_is_not():
    with pytest.raises(ServiceUnavailable, match="Cell 1"):
        await read(ServiceUnavailable("Cell 1 is not answering."))
    (elsewhere := ServiceUnavailable("Cell 2 is not answering.")).__cause__ = Away(2)
    assert [await read(elsewhere), await read(Overran())] == ["own", "own"]
