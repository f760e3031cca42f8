"""Work on wide containers, and on very many rules, is done in bounded parts. The bounds are lowered here."""

import re
from functools import partial

import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.db import questions, transaction
from kestrel.catalogue.names import metadata, search
from kestrel.catalogue.policy import evaluation, matching, moves, pending, planning, progress, rules, subscriptions
from kestrel.catalogue.policy.stating import reading
from kestrel.catalogue.queues import steps
from kestrel.daemons import evaluator
from kestrel.model.errors import RequestTooLarge
from kestrel.model.files import DidKind
from kestrel.model.metadata import Condition
from kestrel.model.rules import Grouping
from kestrel.model.subscriptions import Template
from tests.catalogue.test_subscriptions import describe, ruled
from tests.support.rule_steps import add_as, change_store, locked_at, new_account, settle, sql

FILES = [f"f{n}" for n in range(6)]


@pytest.fixture
async def wide(rig):
    """`all` holds two containers. Those hold a dataset for each file, one of them twice, and an empty one."""
    for name in ("all", "left", "right"):
        await rig.create(name, DidKind.CONTAINER)
    for name in FILES:
        await rig.create(f"set-{name}")
        await rig.upload(name, "A", dataset=f"set-{name}")
    await rig.create("empty")
    await rig.attach("left", *(f"set-{name}" for name in FILES[:4]))
    await rig.attach("right", "empty", *(f"set-{name}" for name in FILES[3:]))
    await rig.attach("all", "left", "right")
    await rig.evaluate()


async def locks(rig):
    return {await locked_at(rig, name) for name in FILES}


async def rows_read(tx, relation):
    """Of an index, by this transaction so far."""
    return await tx.value("SELECT pg_stat_get_xact_tuples_returned($1::text::regclass)", relation)


async def test_a_wide_container_is_walked_in_pages(rig, wide, monkeypatch):
    monkeypatch.setattr(pending, "EXPANDED_AT_ONCE", 2)
    rule = await rig.add_rule("all", "A")
    await rig.db.run(partial(evaluation.evaluate, bulk=False))
    while queued := (await sql(rig, "SELECT count(*) FROM pending"))[0][0]:
        assert (await rig.progress(rule)).state == "REPLICATING"
        await rig.db.run(partial(evaluation.evaluate, bulk=True))
        assert (await sql(rig, "SELECT count(*) FROM pending"))[0][0] <= queued + 2
    assert await locks(rig) == {"A"}
    await rig.remove_rule(rule)
    await rig.evaluate()
    assert await locks(rig) == {""}


@pytest.mark.parametrize("bound", [(planning, "MOST_REPLACED"), (moves, "MOST_PAIRS")], ids=lambda bound: bound[1])
@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.ALL])
async def test_a_large_rule_leaves_a_store_in_parts_and_keeps_apart_from_others(
    rig, wide, monkeypatch, bound, grouping
):
    await rig.add_rule("all", "A|B|C", grouping=grouping)
    await rig.add_rule("all", "B")
    await rig.evaluate()
    await sql(rig, "UPDATE placements SET stores = $1 WHERE rule = 1", [rig.store("A").id])  # The empty one too.
    assert await locks(rig) == {"AB"}
    monkeypatch.setattr(*bound, 2)
    monkeypatch.delattr(planning, "plan")
    await change_store(rig, "A", draining=True)
    await settle(rig)
    assert await locks(rig) == {"BC"}
    assert await sql(rig, "SELECT FROM placements WHERE $1 = ANY(stores)", rig.store("A").id) == []


async def test_a_large_rule_with_nowhere_to_go_is_stuck_and_moves_once_it_can(rig, wide, monkeypatch):
    monkeypatch.setattr(planning, "MOST_REPLACED", 2)
    ben = await new_account(rig, "ben", {"A": None, "B": 14})
    rule = await add_as(rig, ben, "all", "A|B")
    await rig.evaluate()
    await change_store(rig, "A", draining=True)
    await settle(rig)
    stuck = await rig.progress(rule)
    assert (stuck.state, stuck.stuck, stuck.replicating) == ("STUCK", 4, 2) and "quota" in stuck.error
    assert {await locked_at(rig, name, leaving=True) for name in FILES} == {"A"}
    await sql(rig, "UPDATE limits SET bytes = 42 WHERE bytes = 14")
    await evaluator.replace_all(rig.db, [1])
    await rig.evaluate()
    assert await locks(rig) == {"B"}


async def test_a_drain_moves_a_large_rule_to_its_heirs_in_parts(rig, wide, monkeypatch):
    await rig.add_rule("all", "A")
    await rig.evaluate()
    monkeypatch.setattr(planning, "MOST_REPLACED", 2)
    monkeypatch.delattr(planning, "plan")
    await rig.db.run(lambda tx: draining.start(tx, "A", "C", move_rules=True, dead=False))
    await settle(rig)
    for _ in range(2):
        await draining.advance(rig.db)
    await rig.evaluate()
    assert await locks(rig) == {"C"}


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.ALL])
@pytest.mark.parametrize(("quota", "fits"), [({}, False), ({"C": 41}, False), ({"C": 42}, True)])
async def test_a_large_rule_goes_to_heirs_only_as_far_as_its_quota_allows(
    rig, wide, monkeypatch, grouping, quota, fits
):
    rule = await add_as(rig, await new_account(rig, "ben", {"A": None} | quota), "all", "A", grouping=grouping)
    await rig.evaluate()
    monkeypatch.setattr(planning, "MOST_REPLACED", 2)
    await rig.db.run(lambda tx: draining.start(tx, "A", "C", move_rules=True, dead=False))
    await settle(rig)
    for _ in range(2):
        await draining.advance(rig.db)
    await rig.evaluate()
    assert (await rig.progress(rule)).state == ("REPLICATING" if fits else "STUCK")
    assert len("".join([await locked_at(rig, name) for name in FILES])) * 7 <= quota.get("C", 0)
    assert (await locks(rig) == {"C"}) is fits
    assert {await locked_at(rig, name, leaving=True) for name in FILES} == {"A"}


async def test_the_units_of_containers_are_read_by_themselves_and_only_so_many(rig, wide, monkeypatch):
    together, as_columns = [], questions._as_columns
    monkeypatch.setattr(questions, "_as_columns", lambda queries: together.extend(queries) or as_columns(queries))
    monkeypatch.setattr(reading, "MOST_IN_ALL", 10)
    requests = [rig.request(name, "A") for name in ("left", "right", "all")]
    outcomes = await rig.db.run(lambda tx: rules.add(tx, requests))
    assert planning.SQL.units not in together
    assert {type(one) for one in outcomes} == {rules.Accepted, RequestTooLarge}


async def test_the_only_container_is_not_walked_by_the_index_of_children(rig):
    """Even with no other index to use, that one is of no use for it."""

    async def plan(tx):
        await tx.execute("SAVEPOINT trial")
        await tx.execute("ALTER TABLE links DROP CONSTRAINT links_pkey")
        lines = await tx.column("EXPLAIN SELECT * FROM beneath(1)")
        await tx.execute("ROLLBACK TO trial")
        return "\n".join(lines)

    assert "links_child" not in await rig.db.run(plan)


@pytest.mark.parametrize(("few", "walks"), [(100, 0), (0, 1)])
async def test_the_rules_of_a_container_do_not_each_walk_it(rig, wide, monkeypatch, few, walks):
    monkeypatch.setattr(progress, "FEW_PENDING", few)
    for n in range(10):
        await add_as(rig, await new_account(rig, f"u{n}", {"*": None}), "all", "A")
    await rig.create("elsewhere")
    await rig.evaluate()

    async def read(tx):
        before = await rows_read(tx, "links_pkey")
        found = await progress.of(tx, range(1, 11))
        return {one.pending for one in found.values()}, await rows_read(tx, "links_pkey") - before

    await rig.attach("elsewhere", "f0")
    waiting, links = await rig.db.run(read)
    assert waiting == {False} and links <= 20 + 10 * walks
    await rig.attach("empty", "f0")
    assert (await rig.db.run(read))[0] == {True}


async def test_rules_that_are_stirred_at_once_are_announced_in_bounded_batches(rig, wide, monkeypatch):
    for name in FILES:
        await rig.add_rule(name, "A")
    await rig.evaluate()
    await sql(rig, "UPDATE rules SET announced = 'STUCK'")
    monkeypatch.setattr(transaction, "STIRRED_A_ROW", 2)
    monkeypatch.setattr(progress, "ANNOUNCED_AT_ONCE", 2)

    async def stir(tx):
        tx.stirred.update(range(1, 7))

    await rig.db.run(stir)
    for announced in (2, 4, 6):
        assert await rig.db.run(partial(progress.announce, limit=200))
        assert await sql(rig, "SELECT count(*) FROM rules WHERE announced = 'OK'") == [(announced,)]


async def test_each_subscribed_rule_on_a_large_container_has_a_transaction_of_its_own(rig, wide, monkeypatch):
    monkeypatch.setattr(planning, "MANY_UNITS", 2)
    fields = {"filter": {"pattern": "all|left|empty"}, "rules": [Template("one copy at A"), Template("one copy at B")]}
    await rig.db.run(lambda tx: subscriptions.add(tx, 1, "some", retroactive=True, **fields))
    assert list(await ruled(rig)) == ["empty"]
    await steps.retry(rig.db, evaluator.MATCHING[-1])
    by_name = "SELECT name, count(DISTINCT r.created_at) FROM rules r JOIN dids d ON d.id = did GROUP BY 1 ORDER BY 1"
    assert await sql(rig, by_name) == [("all", 2), ("empty", 1), ("left", 2)]
    assert await sql(rig, "SELECT FROM matches WHERE due IS NOT NULL UNION ALL SELECT FROM set_aside") == []


@pytest.mark.parametrize("existing", [False, True])
async def test_matching_reads_only_the_keys_that_filters_name_and_stops_in_time(rig, monkeypatch, existing):
    read, of = [], metadata.of

    async def noting(tx, *arguments):
        found = await of(tx, *arguments)
        read.extend(key for values in found.values() for key in values)
        return found

    fields = {"filter": {"project": "x"}, "rules": [Template("one copy at A")]}
    subscribe = partial(rig.db.run, lambda tx: subscriptions.add(tx, 1, "x", retroactive=existing, **fields))
    if not existing:
        await subscribe()
    for name in "abc":
        await rig.create(name)
        await describe(rig, name, project="x", swollen=[1e308] * 200)
    if existing:
        await sql(rig, "DELETE FROM unmatched")
        await subscribe()
    monkeypatch.setattr(metadata, "of", noting)
    monkeypatch.setattr(matching, "VALUES_AT_ONCE", 1)
    monkeypatch.setattr(matching, "MATCHING_TIME", 0)
    assert await rig.db.run(matching.match_existing if existing else matching.match_new)
    assert read == ["project"]
    assert sorted(await ruled(rig)) == list("abc")


async def container_of_a_thousand(rig):
    await rig.create("all", DidKind.CONTAINER)
    members = """WITH made AS (
            INSERT INTO dids (scope, name, kind, owner, state)
            SELECT 't', 'set' || n, 'dataset', 1, 'registered' FROM generate_series(1, 1000) n RETURNING id),
        listed AS (INSERT INTO collections (id) SELECT id FROM made)
        INSERT INTO links (parent, child) SELECT (SELECT id FROM dids WHERE name = 'all'), id FROM made"""
    await sql(rig, members)
    await sql(rig, "ANALYZE links, dids")


@pytest.mark.parametrize("recursive", [False, True])
async def test_a_search_does_not_go_through_a_whole_container_for_each_member(rig, monkeypatch, recursive):
    """The statistics say that every link has the parent that is asked for, and that no name is left after a page."""
    await container_of_a_thousand(rig)
    rows, passed_over = transaction.Tx.rows, []

    async def counting(tx, statement, *arguments):
        explained = await rows(tx, f"EXPLAIN ANALYZE {statement}", *arguments) if "beneath" in statement else ()
        plan = "".join(row[0] for row in explained)
        for loops, node in re.findall(r"loops=(\d+)\)(.*?)(?=->|$)", plan):
            passed_over.extend(int(loops) * int(count) for count in re.findall(r"Rows Removed by \D*(\d+)", node))
        if explained:  # The plan does not show what a function reads.
            passed_over.append(await rows_read(tx, "links"))
        return await rows(tx, statement, *arguments)

    monkeypatch.setattr(search, "PAGE", 600)
    monkeypatch.setattr(transaction.Tx, "rows", counting)
    conditions = [Condition("name", "=", "al*"), *([] if recursive else [Condition("length", "=", "0")])]
    pages = search.names(rig.db, search.Search("t", "collection", [conditions], recursive))
    assert sum([len(page) async for page in pages]) == (1001 if recursive else 1)
    assert sum(passed_over) < 10_000


@pytest.mark.parametrize("grouping", [Grouping.DATASET, Grouping.NONE])
async def test_counting_at_leisure_does_not_read_all_links_for_each_member(rig, grouping):
    await container_of_a_thousand(rig)
    await rig.upload("f", "A", b"data", "set1")
    [(top,)] = await sql(rig, "SELECT id FROM dids WHERE name = 'all'")

    async def links_read(tx):
        before = await rows_read(tx, "links")
        assert len(await planning.count(tx, planning.Subject(top, grouping, []), at_leisure=True)) == 1
        return await rows_read(tx, "links") - before

    assert await rig.db.run(links_read, long=True) < 10_000
