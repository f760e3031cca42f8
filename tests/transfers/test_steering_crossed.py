"""Rebalances, pauses and stops, where they meet each other, drains and erasure. Each test has stores of its own."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from kestrel.model.cells import home_of
from kestrel.model.errors import KestrelError
from tests.support.cluster import wait_until
from tests.support.stored import rglob_at
from tests.transfers.test_steering import Steered

TRIOS = "PAIR", "RACE", "BOTH", "LATER", "STOP", "UNDO", "AWAY", "REST"
GRID = (
    "".join(f"[stores.{name}{n}]\n" for name in TRIOS for n in (1, 2, 3))
    + '[stores.HOME]\n[accounts.root]\nscopes = ["root"]\nquotas = { "*" = "1TB" }\n'
)
LOCKS = "SELECT FROM locks l JOIN stores s ON s.id = store WHERE s.name = %s"
AWAITING_RULES = "SELECT FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query ~ 'FROM rules'"
COPIES = "SELECT FROM replicas r JOIN stores s ON s.id = store WHERE r.state = 'available' AND s.name = %s"


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with Steered(tmp_path_factory.mktemp("cross"), {"upload.keep": "0s", "standin.sync": "false"}, grid=GRID) as site:
        yield site
        site.check()


def stranded_at_stop(site, name):
    """A rule whose three files have reached the second store, and find the third full."""
    first, stop, last = (f"{name.upper()}{n}" for n in (1, 2, 3))
    site.put(name, first, 3)
    with site.held("mover"):
        site.client.put("/v1/links", {"source": stop, "destination": last, "cost": 0})
        site.client.put("/v1/links", {"source": first, "destination": last, "off": True})
        rule = site.ask(name, last)
        site.cli("store", "set", last, "--capacity", "1B")
    wait_until(lambda: len(site.sql(COPIES, [stop])) == 3, 120)
    return rule


def drained(site, store):
    wait_until(lambda: site.client.get(f"/v1/stores/{store}/drain")["done"], 120, every=0.3)


@pytest.mark.parametrize("kind", ["dataset", "container"])
def test_two_rebalances_in_a_row_do_not_merge_two_copies(site, kind):
    site.put(name := f"pair-{kind}", "HOME", 3)
    if kind == "container":
        site.gather(name := "pairs", "CONTAINER", "pair-container")
    rules = [site.keep(name, store, "PAIR3") for store in ("PAIR1", "PAIR2")]
    with site.held("evaluator"):
        site.rebalance("PAIR1", bytes=1, again=True)
        with pytest.raises(KestrelError, match="that lacks a copy"):
            site.rebalance("PAIR2", bytes=1)
    site.rebalanced("PAIR1")
    site.meet(*rules)


def test_two_rebalances_at_once_do_not_merge_two_copies(site):
    site.put("race", "HOME", 3)
    rules = [site.keep("race", store, "RACE3") for store in ("RACE1", "RACE2")]
    home = home_of(site.sql("SELECT id FROM rules WHERE uuid = %s", rules[:1])[0]["id"])
    with ThreadPoolExecutor() as pool, psycopg.connect(site.url_of(home)) as blocker:
        blocker.execute("SELECT FROM rules WHERE uuid = ANY(%s::uuid[]) FOR UPDATE", [rules])
        calls = [pool.submit(site.rebalance, store, bytes=1) for store in ("RACE1", "RACE2")]
        wait_until(lambda: len(site.sql(AWAITING_RULES, cell=home)) >= 2)  # Both have been planned.
    assert sorted(call.exception() is None for call in calls) == [False, True]


def test_a_finished_rebalance_is_not_revived_by_later_uploads(site):
    site.put("later", "HOME", 2)
    rule = site.keep("later", "LATER1", "LATER2")
    site.rebalance("LATER1", bytes=1)
    site.rebalanced("LATER1")
    site.put("next", "HOME", 2)
    site.keep("next", "LATER1", "LATER2")
    with site.held("reaper"):
        site.put("fresh", "LATER1", 1)
        site.client.post("/dids/root/later/dids", {"dids": [{"scope": "root", "name": "fresh.0"}]})
        site.meet(rule)
        site.client.remove_rule(next(iter(site.client.rules("root:fresh"))).id)
        wait_until(lambda: len(site.sql(LOCKS, ["LATER1"])) == 2)
        assert [move["dids"] for move in site.rebalance("LATER1", bytes=20_000, dry_run=True)["moves"]] == [
            ["root:next"]
        ]
        assert site.client.get("/v1/stores/LATER1/rebalance")["done"]


def test_a_stop_is_drained_though_the_rule_still_waits(site):
    rule = stranded_at_stop(site, "stop")
    site.client.put("/v1/links", {"source": "STOP1", "destination": "STOP3", "off": False})
    site.cli("store", "drain", "STOP2")
    drained(site, "STOP2")
    site.cli("store", "set", "STOP3", "--capacity", "1GB")
    site.meet(rule)


def test_an_erasure_clears_a_stop_and_its_undo_goes_round_again(site):
    rule = stranded_at_stop(site, "undo")
    site.cli("erase", "root:undo", "--yes")
    wait_until(lambda: not site.sql(LOCKS, ["UNDO2"]))
    site.cli("erase", "root:undo", "--undo")
    site.cli("store", "set", "UNDO3", "--capacity", "1GB")
    site.meet(rule)
    wait_until(lambda: not site.store_files("UNDO2"), 120)


def test_a_rebalance_whose_destination_is_drained_still_ends(site):
    site.put("away", "HOME", 4)
    rule = site.keep("away", "AWAY1", "AWAY2|AWAY3")
    with site.held("mover"):
        site.rebalance("AWAY1", bytes=1, to="AWAY2")
        site.cli("store", "drain", "AWAY2")
        drained(site, "AWAY2")
    site.rebalanced("AWAY1")
    site.meet(rule)
    kept = site.client.get("/v1/stores/AWAY1/rebalance")["bytes_kept"] // 10_000
    assert [len(site.store_files(f"AWAY{n}")) for n in (1, 2, 3)] == [kept, 0, 4 - kept]


def test_a_paused_rule_holds_a_drain_up_and_stays_paused_through_an_undo(site):
    site.put("rest", "HOME", 4)
    rule = site.keep("rest", "REST1", "REST2")
    site.client.put(f"/v1/rules/{rule}", {"paused": True})
    site.cli("store", "drain", "REST1")
    wait_until(lambda: "is paused" in str(site.client.get("/v1/stores/REST1/drain")), every=0.3)
    site.cli("erase", "root:rest", "--yes")
    site.cli("erase", "root:rest", "--undo")
    assert site.client.rule(rule).paused and not site.store_files("REST2")
    site.client.put(f"/v1/rules/{rule}", {"lifetime": "1s"})
    drained(site, "REST1")
    assert not site.store_files("REST2") and len(rglob_at(site.store_root("HOME"), "rest.*")) == 4


def test_a_rebalance_leaves_a_drain_its_way_out(site):
    site.put("both", "HOME", 3)
    for store in "BOTH1", "BOTH2":
        site.keep("both", store, "BOTH3")
    with site.held("evaluator"):
        site.cli("store", "drain", "BOTH1")
        with pytest.raises(KestrelError, match="a drain is moving"):
            site.rebalance("BOTH2", bytes=1)
