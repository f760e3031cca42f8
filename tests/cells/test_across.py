"""One transaction in several cells."""

from uuid import uuid4

import pytest

from kestrel.model.errors import InvalidObject


def writing(*numbers, then=None):
    async def work(tx):
        for number in numbers:
            await (await tx.at(number)).execute("INSERT INTO erasure_requests VALUES ($1)", uuid4())
        if then:
            await then(tx)

    return work


async def written(cells):
    return [await rig.db.read(lambda tx: tx.value("SELECT count(*) FROM erasure_requests")) for rig in cells]


async def left(cells):
    """How many branches are prepared, and how many verdicts are kept."""
    counts = """SELECT (SELECT count(*) FROM pg_prepared_xacts WHERE database = current_database()),
        (SELECT count(*) FROM verdicts)"""
    return tuple(map(sum, zip(*[await rig.db.read(lambda tx: tx.row(counts)) for rig in cells], strict=True)))


async def test_all_cells_commit(cells):
    await cells[1].db.run(writing(0, 1, 2))
    assert await written(cells) == [1, 1, 1] and await left(cells) == (0, 0)


async def test_a_refusal_leaves_nothing_anywhere(cells):
    async def refuse(tx):
        raise InvalidObject("no")

    with pytest.raises(InvalidObject):
        await cells[0].db.run(writing(0, 1, 2, then=refuse))
    assert await written(cells) == [0, 0, 0] and await left(cells) == (0, 0)


async def test_a_file_in_any_cell_is_locked_there(cells):
    file = await cells[2].upload("far", "A")
    await cells[2].add_rule("far", "B")
    await cells[2].evaluate()
    assert file.id >> 48 == 2 and (await cells[2].file("far")).locks
