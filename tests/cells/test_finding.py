"""The look-ups of a list are found in rounds, and wait for no cell but their own."""

import asyncio
from collections import Counter

from kestrel.api.reads.finding import Finder
from kestrel.catalogue.copies import lookups
from tests.cells.spread import uncommitted


def names_in(news):
    return {file.name: cell for cell, _, files in news.found for file in files}


async def whole(finder, *names):
    found, missed, question = {}, [], [("t", name) for name in names]
    while question:
        news = await finder(question)
        found, missed, question = found | names_in(news), missed + [name for _, name in news.missed], news.ticket
    return found, sorted(missed)


async def test_lists_that_come_together_share_each_cells_statement(spread, monkeypatch):
    monkeypatch.setattr("kestrel.api.reads.finding.PATIENCE", 60)
    finder, statements, by_name = Finder(spread.rig(0).context), Counter(), lookups.by_name
    right = {"f0": 0, "f1": 1, "f2": 2}, ["d", "none"]
    assert await whole(finder, "f0", "f1", "f2", "d", "none") == right
    assert await whole(finder, "f0", "f1", "f2", "d", "none") == right  # On guesses, of which some are wrong.

    async def counted(tx, calls):
        statements[tx.grid.cell] += 1
        return await by_name(tx, calls)

    monkeypatch.setattr(lookups, "by_name", counted)
    spread.db.directory.note({("t", f"f{cell}"): cell for cell in range(3)})
    assert await asyncio.gather(*(whole(finder, "f0", "f1", "f2") for _ in range(5))) == [(right[0], [])] * 5
    assert statements == {0: 1, 1: 1, 2: 1}


async def test_a_slow_cell_holds_up_only_its_own_names(spread, monkeypatch):
    monkeypatch.setattr("kestrel.api.reads.finding.PATIENCE", 60)
    finder = Finder(spread.rig(0).context)
    async with uncommitted(spread.rig(2).db, lambda tx: tx.execute("LOCK outages")):
        news = await finder([("t", "f1"), ("t", "f2")])
        while not news.found:
            news = await finder(news.ticket)
        assert names_in(news) == {"f1": 1} and news.late == {("t", "f2"): 2}
    news = await finder(news.ticket)
    assert names_in(news) == {"f2": 2} and not news.ticket


async def test_a_look_up_commits_nothing_at_servers_without_standbys(spread):
    db = spread.db.cell(1)

    async def drawn(read):
        return await read(lambda tx: tx.last_rows("SELECT pg_current_xact_id_if_assigned() IS NOT NULL"))

    assert [(await drawn(read))[0][0] for read in (db.look_up, db.read)] == [False, True]
