"""Rules, erasures and the pause of deletion, through the API of three cells."""

from datetime import UTC, datetime, timedelta
from email.utils import parsedate_to_datetime
from uuid import UUID, uuid4

import pytest

from kestrel.catalogue.cells import grid_changes, lending
from kestrel.catalogue.erasure import pausing
from kestrel.model.directory import mark_of
from kestrel.model.settings import DELETE_TOKEN_LIFE
from tests.cells.spread import FILES, half_committed, locks
from tests.support.cells import away
from tests.support.crossings import left
from tests.support.rig import eventually
from tests.support.rule_steps import sql

PROGRESS = "POST", "/v1/rules/progress"


def rucio_rules(where, *names):
    dids = [{"scope": "t", "name": name} for name in names]
    return "POST", "/rules/", {"dids": dids, "copies": 1, "rse_expression": where, "account": "ada"}


async def test_a_spread_rule_is_stated_shown_changed_and_removed_as_one(api, spread):
    placed = await api.state("c", "A", lifetime="1d")
    id_ = placed["id"]
    assert (placed["files"], placed["bytes"], mark_of(UUID(id_))) == (3, 21, 2)
    await spread.evaluate()
    shown = await api.get(f"/rules/{id_}")
    assert (shown["state"], shown["locks_ok_cnt"]) == ("OK", 3)
    assert timedelta(hours=23.5) < parsedate_to_datetime(shown["expires_at"]) - datetime.now(UTC) < timedelta(days=1.01)
    later = (await api.state("f0", "A"))["id"]
    for path in "/rules/", "/accounts/ada/rules", "/dids/t/f0/associated_rules":
        assert [(one["id"], one["locks_ok_cnt"]) for one in await api.get(path)] == [(id_, 3), (later, 0)]
    assert sorted(one["name"] for one in await api.get(f"/rules/{id_}/locks")) == list(FILES)
    assert [(one["rse"], one["state"]) for one in await api.get("/locks/t/d")] == [("A", "OK")]
    assert await api.get("/v1/rule-id", prefix=id_[:12]) == {"id": id_}
    await api("DELETE", f"/rules/{later}", {})

    assert (await api("PUT", f"/v1/rules/{id_}", {"where": "C", "dry_run": True}))["bytes_to_move"] == 21
    await api("PUT", f"/v1/rules/{id_}", {"where": "B"})
    assert await locks(spread) == [{"B"}] * 3
    explained = await api.get(f"/v1/rules/{id_}/explanation")
    assert (explained["unfinished"], [(one["store"], one["files"]) for one in explained["groups"]]) == (3, [("B", 3)])
    assert sorted(one["name"] for one in await api.get("/requests/list", src_rse="A", dst_rse="B")) == list(FILES)
    assert (await api.get("/requests/t/f1/B"))["rule_id"] == id_
    await api("DELETE", f"/rules/{id_}", {})
    assert (await locks(spread), await api.progress(id_)) == ([set()] * 3, None)
    assert [one["rule_id"] for one in await api.get("/rules/t/c/history")] == [id_, id_]


async def test_the_history_has_a_rules_expression_as_it_began_and_as_it_ended(api, spread):
    id_ = (await spread.add_rule("d", "A|B", copies=2)).hex
    await api("PUT", f"/v1/rules/{id_}", {"sentence": "one copy at B and one at C", "comment": "x, 1 of A -> y"})
    last = (await api.get(f"/rules/{id_}"))["rse_expression"]
    await api("DELETE", f"/rules/{id_}", {})
    assert [one["rse_expression"] for one in await api.get("/rules/t/d/history")] == ["A|B", last]


async def test_a_clients_id_is_one_rules_in_all_cells(api, spread):
    id_ = uuid4().hex
    first, repeat = [await api.state("d", "B", id=id_) for _ in range(2)]
    assert [(one["id"], one["files"], one["bytes_to_move"]) for one in (first, repeat)] == [(id_, 3, 21)] * 2
    [other] = await api("POST", "/v1/rules", {"rules": [{"did": "t:f2", "where": "B", "account": "ada", "id": id_}]})
    assert "other data" in str(other["error"])
    assert (await api.get(f"/rules/{id_}"))["name"] == "d"


async def test_rules_in_several_cells_are_stated_all_or_none(api, spread):
    await api.state("f2", "B")
    for last, status in ("f2", 409), ("nothing", 404):
        assert (await api.refusal(*rucio_rules("B", "f0", "d", last))).status_code == status
        assert len(await api.get("/rules/")) == 1
    ids = await api(*rucio_rules("C", "f2", "d", "f0"))
    assert [(await api.get(f"/rules/{id_}"))["name"] for id_ in ids] == ["f2", "d", "f0"]


async def test_a_dry_run_in_several_cells_has_one_quota(api, spread):
    await spread.rig(0).set_quota("B", 15)
    asked = [{"did": f"t:{name}", "where": "B", "account": "ada"} for name in FILES]
    answers = await api("POST", "/v1/rules", {"rules": asked, "dry_run": True})
    assert [one["quota_left"].get("B") for one in answers] == [8, 1, None]
    assert answers[2]["error"] and not await api.get("/rules/")
    assert [(await api.state(name, "B"))["quota_left"]["B"] for name in ("f1", "f2")] == [8, 1]


async def test_a_file_in_two_datasets_counts_once_beside_other_cells_files(api, spread):
    await spread.create("e", cell=0)
    await spread.attach("c", "e")
    await spread.attach("e", "f0")
    assert (await api.state("c", "B"))["files"] == 3


async def test_a_duplicate_is_refused_only_once_every_part_has_the_rule(api, spread):
    async def repeat():
        return (await api.refusal(*rucio_rules("B", "d"))).status_code, await left([rig.db for rig in spread.rigs])

    assert await half_committed(spread.add_rule("d", "B"), repeat) == (409, (0, 0))


async def test_a_poll_misses_no_part_whose_spreading_is_only_prepared_at_the_home(api, world):
    await world.create("d")
    id_ = (await world.add_rule("d", "B")).hex
    await world.evaluate()
    assert (await api.progress(id_))["state"] == "OK"

    async def upload_and_poll():
        await world.rig(2).upload("f", "A", dataset="d")
        return await api.refusal(*PROGRESS, {"ids": [id_]})

    refusal = await half_committed(world.rig(2).db.run(world.spreading("d", 2)), upload_and_poll)
    assert refusal.status_code == 503
    assert (await api.progress(id_))["state"] == "REPLICATING"


@pytest.mark.parametrize("change", ["revised", "linked"])
async def test_a_poll_finds_no_rule_ok_between_two_parts_commits(api, world, change):
    await world.create("d")
    await world.container("c")
    await world.spread("c", 1)
    await world.upload("f", "A", dataset="d", cell=1)
    rule = await (world.add_rule("d", "A") if change == "revised" else world.add_rule("c", "B"))
    other = await world.add_rule("f", "A")
    await world.evaluate()
    assert (await api.progress(rule.hex))["state"] == "OK"

    async def poll():
        await world.db.peek(lambda tx: tx.execute("DELETE FROM pending"))  # The home has no files to walk.
        assert (await api.progress(other.hex))["state"] == "OK"
        return await api.refusal(*PROGRESS, {"ids": [rule.hex]})

    refusal = await half_committed(world.revise(rule, "B") if change == "revised" else world.attach("c", "d"), poll)
    assert (refusal.status_code, "cell 1" in refusal.text) == (503, True)
    assert (await api.progress(rule.hex))["state"] == "REPLICATING"


async def test_a_part_that_has_met_other_terms_does_not_make_a_rule_ok(api, spread):
    id_ = (await api.state("d", "A"))["id"]
    await spread.evaluate()
    change = "UPDATE rules SET stores = $1 WHERE set_config('kestrel.following', 'on', true) = 'on'"
    for store, state in ("B", "REPLICATING"), ("A", "OK"):
        await sql(spread.rig(2), change, [spread.rig(2).store(store).id])
        assert (await api.progress(id_))["state"] == state


async def test_a_silent_cell_stops_only_the_rules_that_it_has_a_share_in(api, spread, postgres_server):
    wide = (await api.state("d", "A"))["id"]
    await spread.evaluate()

    async def noticed():
        return "cell_silent" in await api.problems()

    async with away(postgres_server, spread.rig(2)):
        await eventually(noticed)
        own = (await api.state("f1", "A", id=uuid4().hex))["id"]
        assert (await api.progress(own))["pending"]
        await api("DELETE", f"/rules/{own}", {})
        for call in (*PROGRESS, {"ids": [wide]}), ("GET", "/rules/"), ("GET", "/v1/held"), ("GET", "/v1/deletion"):
            refusal = await api.refusal(*call, headers={})
            assert (refusal.status_code, "Cell 2" in refusal.text) == (503, True), call


async def test_an_erasure_is_listed_once_and_undone_in_every_part(api, spread):
    rule = await spread.add_rule("d", "A")
    assert (await api("POST", "/v1/erasures/t/d", dry_run=True))["files"] == 3
    assert not await api.get("/v1/erasures")
    assert (await api("POST", "/v1/erasures/t/d"))["ended_rules"] == [rule.hex]
    for query in {}, {"account": "ada"}, {"did": "t:d"}, {"did": "t:f2"}:
        assert [one["did"] for one in await api.get("/v1/erasures", **query)] == ["t:d"]
    assert (await api("DELETE", "/v1/erasures/t/d"))["restored_rules"] == [rule.hex]
    assert await locks(spread) == [{"A"}] * 3
    await spread.set_lifetime(rule, 0, erases=True)
    assert [one["rule"] for one in await api.get("/v1/erasures")] == [rule.hex]
    assert (await api.get("/v1/deletion"))["expired_rules"] == 1


async def test_held_files_of_all_cells_are_counted_erased_and_kept(api, spread):
    assert await api.get("/v1/held") == [{"account": "ada", "store": "A", "files": 3, "bytes": 21}]
    for step, erasing in ("erase", True), ("undo", False):
        expected = [(f"t:{name}", erasing) for name in FILES]
        changed = await api("POST", f"/v1/held/{step}", {"account": "ada"})
        for found in changed, await api.get("/v1/held/files", account="ada"):
            assert [(one["did"], one["erasing"]) for one in found] == expected


async def test_a_pause_holds_only_once_every_cell_has_it(api, world):
    await world.db.run(lambda tx: pausing.pause(tx, None))  # No steward brings it to the others.
    assert not (await api.get("/v1/deletion"))["paused"]
    assert not (await api.get("/v1/status"))["deletion_paused"]
    assert (await api.problems()).keys() & {"pause_incomplete", "deletion_paused"} == {"pause_incomplete"}
    await grid_changes.spread(world.db)
    assert (await api.get("/v1/deletion"))["paused"] and (await api.get("/v1/status"))["deletion_paused"]


async def test_a_pause_names_the_time_at_which_the_last_cell_is_quiet(api, world):
    life = world.db.grid[DELETE_TOKEN_LIFE] + timedelta(minutes=30)  # As if it had heard late of a shorter one.
    await sql(world.rig(2), "INSERT INTO former_token_lives VALUES ($1, catalogue_now() + '1 hour')", life)
    asked = datetime.now(UTC)
    quiet_at = datetime.fromisoformat((await api("POST", "/v1/deletion/pause", {}))["quiet_at"])
    assert asked + life < quiet_at < datetime.now(UTC) + life + timedelta(minutes=30)
    assert await world.sql("SELECT value FROM settings WHERE key = 'deletion.paused'") == [["true"]] * 3


async def test_a_subscription_speaks_for_all_cells(api, world):
    for cell, key in (0, "colour"), (2, "colours"):
        await world.create(key, cell=cell)
        await api("POST", f"/dids/t/{key}/meta/{key}", {"value": "red"})
    rules = [{"copies": 1, "rse_expression": "A"}]
    options = {"filter": {"colours": "red"}, "replication_rules": rules, "retroactive": True}
    await api.text("POST", "/subscriptions/ada/red", {"options": options})
    await sql(world.rig(0), "UPDATE subscriptions SET next_did = NULL")
    [shown] = await api.get("/subscriptions/")
    assert (shown["catching_up"], shown["unused_keys"]) == (True, [])
    await api("DELETE", "/subscriptions/ada/red")
    assert await world.sql("SELECT name FROM subscriptions") == [[]] * 3


async def test_a_dry_run_needs_a_silent_cell_only_beyond_its_own_allowance(api, spread, postgres_server):
    """`kestrel upload` makes one for every dataset that exists."""

    def tried(where):
        return "POST", "/v1/rules", {"rules": [{"did": "t:f0", "where": where, "account": "ada"}], "dry_run": True}

    await spread.rig(0).set_quota("B", 1000)
    await spread.rig(0).set_quota("C", 10)
    await api.state("f0", "A")
    await api.state("f2", "C")
    await lending.anew(spread.db)
    async with away(postgres_server, spread.rig(2)):
        assert (await api(*tried("A")))[0]["error"]["ExceptionClass"] == "DuplicateRule"
        [fits] = await api(*tried("B"))
        assert (fits["stores"], fits["quota_left"].get("B")) == (["B"], None)
        assert (await api.refusal(*tried("C"))).status_code == 503


async def test_deleting_the_data_is_refused_on_a_container_whose_erasure_would_leave_it(api, spread):
    async def state(name, what):
        rule = {"did": f"t:{name}", "account": "ada", "sentence": f"one copy at A, delete the {what} after 30 days"}
        return (await api("POST", "/v1/rules", {"rules": [rule]}))[0]

    assert "would leave all its data" in str((await state("c", "data"))["error"])
    assert not (await state("d", "data"))["error"]
    id_ = (await state("c", "container"))["id"]
    change = {"sentence": "one copy at B, delete the files after 3 days"}
    assert "would leave all its data" in (await api.refusal("PUT", f"/v1/rules/{id_}", change)).text
    assert (await api.get(f"/rules/{id_}"))["rse_expression"] == "A"
