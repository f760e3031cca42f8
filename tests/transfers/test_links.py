"""Costs, caps and cuts of links, and the sharing of tape, on real processes. Each test has stores of its own."""

import asyncio
import os
import ssl
import time
from collections import Counter
from urllib.request import Request, urlopen

import pytest

from kestrel.standin.library import work_done
from kestrel.standin.spec import TapeSpec
from tests.support.cluster import Cluster, wait_until
from tests.support.stored import rglob_at

TRIOS = ["FOUR", "COST", "NEAR", "CAP", "CUT", "OFF", "LAG", "LOCK", "DUMB", "MUTE"]
TAPES = {
    "ONCE": 'drives = 1, drive_rate = "200kB", buffer = "100kB"',
    "LEFT": 'drives = 1, mount_delay = "0.1s"',
    "RIGHT": 'drives = 1, mount_delay = "0.1s"',
    "JAMMED": 'mount_delay = "1h"',
    "SOUND": "",
    "TWIN1": "",
    "TWIN2": "",
    "SMALL": 'drives = 1, buffer = "1MB"',
}
GRID = (
    "".join(f"[stores.{name}{n}]\n" for name in TRIOS for n in (1, 2, 3))
    + "".join(f'[stores.{name}]\ntype = "tape"\nstandin = {{ {table} }}\n' for name, table in TAPES.items())
    + "".join(f"[stores.{name}]\n" for name in ("FOUR4", "FOUR5", "FOUR6", "OFF4", "A", "B", "ABROAD", "BESIDE"))
    + '[stores.DUMB]\nstandin = { dialect = "dcache" }\n'
    + '[stores.MUTE]\ntype = "tape"\nstandin = { dialect = "dcache" }\n'
    + '[stores.SLOW]\nstandin = { rate = "5kB" }\n'
    + "".join(f'[accounts.{name}]\nscopes = ["{name}"]\nquotas = {{ "*" = "1TB" }}\n' for name in ("root", "ada"))
)


class Site(Cluster):
    def put(self, name, store, files, size=10_000):
        (folder := self.dir / name).mkdir()
        for n in range(files):
            (folder / f"{name}.{n}").write_bytes(os.urandom(size))
        assert not self.client.upload(sorted(folder.iterdir()), to=store, dataset=f"root:{name}").failed
        wait_until(lambda: not self.sql("SELECT FROM replicas WHERE state = 'archiving'"))

    def ask(self, name, where, **options):
        return self.client.add_rule(f"root:{name}", where=where, **options).id

    def meet(self, *rules):
        for rule in rules:
            wait_until(lambda rule=rule: self.client.progress(rule).state == "OK", 120)

    def sources(self, *stores):
        copies = "SELECT detail FROM events e JOIN stores s ON s.id = store WHERE e.kind = 'replica.copied'"
        return Counter(row["detail"][5:] for row in self.sql(f"{copies} AND s.name = ANY(%s)", [list(stores)]))

    def metrics(self):
        request = Request(f"{self.url}/metrics", headers={"X-Rucio-Auth-Token": self.client.token()})
        with urlopen(request, context=ssl.create_default_context(cafile=self.ca_file)) as answer:
            return answer.read().decode()

    def failing(self):
        problems = self.json("status", check=False)["problems"]
        return [case["subject"] for one in problems if one["kind"] == "link_failing" for case in one["cases"]]


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with Site(tmp_path_factory.mktemp("links"), {"upload.keep": "0s", "standin.sync": "false"}, grid=GRID) as site:
        yield site
        site.check()
        assert '"level": "error"' not in "".join(site.log(one["name"]) for one in site.processes("mover"))


def test_files_cross_a_costly_link_once_however_quick_it_is(site):
    site.put("cost", "COST1", 40)
    with site.held("mover"):  # A running one may go by the old costs for a moment.
        site.cli("link", "set", "COST1", "COST2|COST3", "--cost", 5)
    site.meet(site.ask("cost", "COST2|COST3", copies=2))
    assert site.sources("COST2", "COST3")["COST1"] == 40


def test_a_copy_does_not_wait_for_one_to_a_slow_store(site):
    site.put("lag", "LAG1", 5, 10**7)
    with site.faulty("LAG2", "slow"):
        slow = site.ask("lag", "LAG2")
        wait_until(lambda: len(site.store_files("LAG2")) == 5)
        site.meet(site.ask("lag", "LAG3"))
        assert site.sources("LAG3") == {"LAG1": 5}
    site.meet(slow)


def test_rucios_distances_steer_copies(site):
    site.put("near", "NEAR1", 30)
    site.meet(site.ask("near", "NEAR2"))
    with site.held("mover"):
        for source, distance in ("NEAR1", 100), ("NEAR2", 1):
            site.client.post(f"/rses/{source}/distances/NEAR3", {"distance": distance})
    site.meet(site.ask("near", "NEAR3"))
    assert site.sources("NEAR3") == {"NEAR2": 30}


def test_a_cap_holds_for_all_its_links_together(site):
    for store in "CAP2", "CAP3":
        site.put(store, "CAP1", 30)
    site.cli("link", "set", "CAP1", "CAP2|CAP3", "--rate", "100kB/s")
    assert "100 kB/s" in site.cli("link", "list").stdout
    began = time.monotonic()
    site.meet(*[site.ask(store, store) for store in ("CAP2", "CAP3")])
    assert time.monotonic() - began > 4.5  # Six seconds' worth, of which one may begin at once.
    site.cli("link", "set", "CAP1", "CAP2|CAP3", "--rate", "unlimited")
    assert "CAP1" not in site.cli("link", "list").stdout


@pytest.mark.slow
def test_a_cut_link_is_named_and_gone_round_until_it_is_mended(site):
    site.put("cut", "CUT1", 10)
    site.cli("fault", "CUT3", "cut", "--from", "CUT1")
    site.cli("link", "set", "CUT2", "CUT3", "--cost", 0)
    site.meet(site.ask("cut", "CUT3"))
    assert site.sources("CUT3") == {"CUT2": 10} and "CUT1 to CUT3" in site.failing()
    assert not site.sql("SELECT FROM events WHERE kind = 'store.sick'")
    wait_until(lambda: not site.store_files("CUT2"), 120)
    site.cli("fault", "CUT3", "ok")
    wait_until(lambda: site.sql("SELECT FROM broken_links WHERE on_trial"))
    site.put("mended", "CUT1", 10)
    site.meet(site.ask("mended", "CUT3"))
    wait_until(lambda: site.sql("SELECT FROM events WHERE kind = 'link.reset'"))


@pytest.mark.slow
@pytest.mark.parametrize(("source", "fault"), [("DUMB", "dead-disks"), ("MUTE", "tape-api-down")])
def test_files_go_round_although_a_source_that_serves_nothing_has_a_link(site, source, fault):
    """There are too few files for that source to be called sick."""
    sound, stop, goal = (f"{source}{n}" for n in (1, 2, 3))
    site.put(source, sound, 3)
    site.meet(site.ask(source, source))
    site.cli("link", "set", sound, goal, "--off")
    with site.faulty(source, fault):
        site.meet(site.ask(source, goal, source=f"{source}|{sound}|{stop}"))
    assert site.sources(goal) == {stop: 3}


@pytest.mark.slow
def test_files_go_round_however_many_of_their_stores_are_cut_off(site):
    site.put("four", "FOUR1", 5)
    site.meet(site.ask("four", "FOUR1|FOUR2|FOUR3|FOUR4", copies=4))
    site.cli("link", "set", "FOUR1|FOUR2|FOUR3|FOUR4|FOUR6", "FOUR5", "--cost", 0)  # So the stop is no other test's.
    for n in 1, 2, 3, 4:
        site.cli("fault", "FOUR5", "cut", "--from", f"FOUR{n}")
    site.meet(site.ask("four", "FOUR5"))
    assert site.sources("FOUR5") == {"FOUR6": 5}


def test_files_go_round_links_that_are_off_by_as_many_stops_as_it_takes(site):
    site.put("off", "OFF1", 5)
    for source, store in ("OFF1", "*"), ("OFF2", "*"), ("*", "OFF4"):
        site.cli("link", "set", source, store, "--off")
    rule = site.ask("off", "OFF4")
    wait_until(lambda: "no way round" in (site.client.progress(rule).error or ""))
    for n in 1, 2, 3:
        site.cli("link", "set", f"OFF{n}", f"OFF{n + 1}", "--on")
    site.meet(rule)
    assert site.sources("OFF2", "OFF3", "OFF4") == {"OFF1": 5, "OFF2": 5, "OFF3": 5}
    wait_until(lambda: not site.store_files("OFF2") + site.store_files("OFF3"), 120)


@pytest.mark.parametrize("end", ["met", "removed"])
def test_a_stops_copy_is_locked_until_its_rule_needs_it_no_more(site, end):
    site.put(end, "LOCK1", 3)
    wait_until(lambda: not site.sql("SELECT FROM pending"))  # The upload's own rule has yet to be charged.
    stops, used = "SELECT FROM locks WHERE account = 0", "SELECT bytes FROM counters WHERE kind = 'usage'"
    before = sum(row["bytes"] for row in site.sql(used))
    with site.held("mover"):
        site.client.put("/v1/links", {"source": "LOCK2", "destination": "LOCK3", "cost": 0})
        site.client.put("/v1/links", {"source": "LOCK1", "destination": "LOCK3", "off": True})
        rule = site.ask(end, "LOCK3")
        site.cli("store", "set", "LOCK3", "--capacity", "1B")
    wait_until(lambda: len(site.store_files("LOCK2")) == 3)
    site.client.put("/v1/links", {"source": "LOCK1", "destination": "LOCK3", "off": False})
    site.check()
    assert len(site.sql(stops)) == len(site.store_files("LOCK2")) == 3 and site.client.progress(rule).ok == 0
    assert sum(row["bytes"] for row in site.sql(used)) == before + 30_000
    if end == "removed":
        site.client.remove_rule(rule)
    site.cli("store", "set", "LOCK3", "--capacity", "1GB")
    wait_until(lambda: not site.store_files("LOCK2"), 120)
    assert not site.sql(stops) and len(rglob_at(site.store_root("LOCK1"), f"{end}.*")) == 3


def test_two_distant_tape_stores_share_one_crossing_through_a_disk_beside_them(site):
    site.put("twins", "ABROAD", 12)
    with site.held("mover"):
        for source, cost in ("*", 10), ("BESIDE", 1):
            site.client.put("/v1/links", {"source": source, "destination": "TWIN1|TWIN2|BESIDE", "cost": cost})
        rules = site.ask("twins", "TWIN1"), site.ask("twins", "TWIN2", account="ada")
        wait_until(lambda: not any(site.client.progress(rule).pending for rule in rules))
    site.meet(*rules)
    assert site.sources("TWIN1", "TWIN2", "BESIDE") == {"ABROAD": 12, "BESIDE": 24}
    wait_until(lambda: not site.store_files("BESIDE"), 120)


@pytest.mark.parametrize(
    "words",
    [
        *("set A B", "set A A --off", "set A NOWHERE --off", "set A B&( --cost 2", "set A B --off --on"),
        *("set A B --rate 10Gb/s", "set A B --rate 0MB/s", "set A B --cost -1", "remove A B"),
    ],
)
def test_a_bad_command_changes_nothing(site, words):
    before, result = site.client.get("/v1/links")["links"], site.cli("link", *words.split(), check=False)
    assert result.returncode in (1, 2) and "Traceback" not in result.stderr
    assert site.client.get("/v1/links")["links"] == before


def test_a_file_is_recalled_once_for_the_rules_of_two_accounts(site):
    site.put("once", "ONCE", 40)
    _, before = work_done(site.directory.store_state("ONCE"))
    with site.held("mover"):
        rules = site.ask("once", "A"), site.ask("once", "B", account="ada")
        wait_until(lambda: not any(site.client.progress(rule).pending for rule in rules))
    site.meet(*rules)
    assert site.sources("A", "B")["ONCE"] <= 44 and work_done(site.directory.store_state("ONCE"))[1] - before <= 44
    wait_until(lambda: not site.sql("SELECT FROM recalls"))


def test_libraries_share_the_datasets_of_one_rule(site):
    site.cli("dataset", "create", "root:both", "--container")
    for n in range(6):
        site.put(f"both{n}", "LEFT", 3)
    site.cli("dataset", "attach", "root:both", *(f"root:both{n}" for n in range(6)))
    site.meet(site.ask("both", "RIGHT"))
    site.meet(site.ask("both", "A"))
    came = site.sql(
        "SELECT DISTINCT left(d.name, 5), detail FROM events e JOIN dids d ON d.id = e.did "
        "JOIN stores s ON s.id = store WHERE e.kind = 'replica.copied' AND s.name = 'A' AND d.name ~ '^both'"
    )
    assert min(site.sources("A")[tape] for tape in ("LEFT", "RIGHT")) >= 3
    assert len(came) <= 6 * len(site.cell_numbers)


def test_a_library_that_brings_nothing_is_named_and_left(site):
    site.put("jam", "SOUND", 4)
    site.meet(site.ask("jam", "JAMMED"))
    with site.held("mover"):
        site.cli("link", "set", "SOUND", "B", "--cost", 2)
    rule = site.ask("jam", "B")
    wait_until(lambda: 'kestrel_recall_awaited_files{store="JAMMED"} 4' in site.metrics())
    site.client.put("/v1/settings", {"transfer.relocate_after": "3s"})
    wait_until(lambda: "JAMMED to B" in site.failing())
    site.meet(rule)  # Each cell finds it out for itself.
    site.client.put("/v1/settings", {"transfer.relocate_after": "12h"})


def test_a_slow_destination_does_not_hold_the_buffer_against_others(site):
    site.put("hog", "SMALL", 30, 100_000)
    site.put("other", "SMALL", 10, 100_000)
    slow = site.ask("hog", "SLOW")
    wait_until(lambda: site.store_files("SLOW"))
    site.meet(site.ask("other", "A", account="ada"))
    assert site.client.progress(slow).ok < 5
    site.cli("rule", "remove", slow)


async def test_files_go_round_although_a_tape_that_brings_nothing_has_a_link(start):
    rig = await start(T={"tape": TapeSpec(archive_delay=0, mount_delay=3600)})
    await rig.fill("set", "A", 3)
    await rig.link(("A", "C", {"off": True}))
    await rig.set("transfer.relocate_after", "2s")
    async with rig.running():
        await rig.place("set", "A", "T")
        rule = await rig.add_rule("set", "C")
        await rig.until("SELECT count(*) FROM broken_links")
        await asyncio.wait_for(rig.until_state(rule), 40)
    assert len(rig.events("B")) == 3
