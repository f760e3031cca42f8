"""Rebalancing, pauses and activities, on real processes. Each test has stores of its own."""

from uuid import uuid4

import pytest

from kestrel.model.errors import KestrelError
from tests.support.api import Http
from tests.support.cluster import wait_until
from tests.support.stored import name_first
from tests.transfers.test_links import Site

TRIOS = "FILL", "BOX", "SHARED", "STAY", "PAUSE", "ACT", "AGAIN", "LOST", "SAVE", "LESS"
GRID = (
    "".join(f'[stores.{name}{n}]\ncapacity = "100kB"\n' for name in TRIOS for n in (1, 2, 3))
    + '[stores.HOME]\n[stores.TAPE]\ntype = "tape"\n[stores.TINY]\ncapacity = "1kB"\n'
    + '[stores.UNSYNCED]\nsettling = "1h"\n[settings]\nupload.guard_stores = "HOME"\n'
    + '[accounts.root]\nscopes = ["root"]\nquotas = { "*" = "1TB" }\n'
    + '[accounts.ada]\npassword = "ada-secret"\nquotas = { "STAY1|STAY2" = "3kB", "BOX1|BOX2" = "12kB" }\n'
)


class Steered(Site):
    def keep(self, name, first, allowed, **options):
        """A rule that has chosen the first store, and allows others."""
        self.meet(rule := self.ask(name, first, **options))
        self.client.put(f"/v1/rules/{rule}", {"where": f"{first}|{allowed}"})
        self.meet(rule)
        return rule

    def gather(self, name, kind, *members):
        self.client.post(f"/dids/root/{name}", {"type": kind})
        self.client.post(f"/dids/root/{name}/dids", {"dids": [{"scope": "root", "name": one} for one in members]})

    def rebalance(self, store, **body):
        return self.client.put(f"/v1/stores/{store}/rebalance", body)

    def rebalanced(self, store):
        wait_until(lambda: self.client.get(f"/v1/stores/{store}/rebalance")["done"], 120, every=0.3)

    def datasets_at(self, store):
        return [name_first(path).partition(".")[0] for path in sorted(self.store_files(store), key=name_first)]

    def choices(self):
        return self.sql("SELECT id, stores, moves FROM rules ORDER BY id"), self.sql("SELECT * FROM rebalanced")


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with Steered(tmp_path_factory.mktemp("steer"), {"upload.keep": "0s", "standin.sync": "false"}, grid=GRID) as site:
        yield site
        site.check()


def test_whole_datasets_are_copied_and_only_then_deleted_until_the_store_is_empty_enough(site):
    rules = {}
    for name, files in ("large", 5), ("middling", 3), ("small", 1):
        site.put(name, "HOME", files)
        rules[name] = site.keep(name, "FILL1", "FILL2")
    before, words = site.choices(), ("store", "rebalance", "FILL1", "--to-fill", "60%")
    assert "Would move 30 kB in 3 files" in site.cli(*words, "--dry-run").stdout and site.choices() == before
    with site.held("mover"):
        [move] = site.json(*words)["moves"]
        assert (move["dids"], move["destination"]) == (["root:middling"], "FILL2")
        assert site.client.rule(rules["middling"]).rebalancing == ["FILL1"]
        assert site.rebalance("FILL1", to_fill=0.6)["moves"] == []
        wait_until(lambda: not site.client.progress(rules["middling"]).pending)
        assert site.rebalance("FILL1", bytes=30_000)["moves"] == []
        assert "To be copied" in site.cli(*words[:3], "--status").stdout and len(site.store_files("FILL1")) == 9
    assert "30 kB of 30 kB have left" in site.cli(*words, "--wait").stdout
    assert site.datasets_at("FILL1") == ["large"] * 5 + ["small"] and site.datasets_at("FILL2") == ["middling"] * 3
    assert "rebalanced from FILL1 to FILL2" in site.cli("history", "root:middling").stdout
    wait_until(lambda: not site.client.rule(rules["middling"]).rebalancing)


def test_a_containers_datasets_move_one_by_one_within_the_quota(site):
    for n in range(4):
        site.put(f"box{n}", "HOME", 4, 500)
    site.gather("box", "CONTAINER", *(f"box{n}" for n in range(4)))
    rule = site.keep("box", "BOX1", "BOX2", account="ada")
    with pytest.raises(KestrelError, match="lacks the quota"):
        site.rebalance("BOX1", bytes=5000)
    assert site.rebalance("BOX1", bytes=3000)["bytes"] == 4000
    site.rebalanced("BOX1")
    site.meet(rule)
    assert [(len(here), len(set(here))) for here in map(site.datasets_at, ("BOX1", "BOX2"))] == [(8, 2)] * 2


def test_repeating_a_rebalance_that_is_half_done_adds_nothing(site):
    rules = {}
    for name in "again0", "again1", "again2":
        site.put(name, "HOME", 1)
        rules[f"root:{name}"] = site.keep(name, "AGAIN1", "AGAIN2")
    with site.held("mover"):
        first, _ = site.rebalance("AGAIN1", bytes=20_000)["moves"]
        site.client.put(f"/v1/rules/{rules[first['dids'][0]]}", {"paused": True})
    wait_until(lambda: site.client.get("/v1/stores/AGAIN1/rebalance")["bytes_left"] == 10_000, 120, every=0.3)
    assert "is paused" in site.client.get("/v1/stores/AGAIN1/rebalance")["why"]
    assert site.rebalance("AGAIN1", bytes=20_000)["moves"] == []
    # Only what can always be repeated says so.
    for how, code in (("--bytes", "20kB", "--again"), 1), (("--bytes", "20kB"), 75), (("--status",), 75):
        waited = site.cli("store", "rebalance", "AGAIN1", *how, "--wait", "--timeout", "0.1s", check=False)
        assert waited.returncode == code and "10 kB of 20 kB have left" in waited.stdout


def test_a_later_try_of_a_rebalance_that_has_ended_moves_nothing_more(site):
    for name in "lost0", "lost1":
        site.put(name, "HOME", 1)
        site.keep(name, "LOST1", "LOST2")
    http, call, answers = Http(site.url, site.ca_file, site.client.token()), uuid4().hex, []
    for number in range(3):
        header = {"X-Kestrel-Try": f"{call}/{number}"}
        answers.append(http.ok("PUT", "/v1/stores/LOST1/rebalance", {"bytes": 10_000}, headers=header))
        site.rebalanced("LOST1")
        assert len(site.datasets_at("LOST1")) == 1
    assert answers == answers[:1] * 3
    assert "--again" in site.cli("store", "rebalance", "LOST1", "--bytes", "10kB", "--wait").stdout
    assert len(site.datasets_at("LOST1")) == 1
    site.cli("store", "rebalance", "LOST1", "--bytes", "10kB", "--again", "--wait")
    assert site.datasets_at("LOST1") == []


def test_an_amount_that_an_unfinished_rebalance_covered_moves_nothing_when_it_is_repeated(site):
    for name in "less0", "less1", "less2":
        site.put(name, "HOME", 1)
        site.keep(name, "LESS1", "LESS2")
    words = "store", "rebalance", "LESS1", "--bytes", "10kB", "--wait"
    with site.held("mover"):
        assert site.rebalance("LESS1", bytes=20_000)["bytes"] == 20_000
        assert site.cli(*words, "--timeout", "0.1s", check=False).returncode == 75
    site.rebalanced("LESS1")
    assert site.rebalance("LESS1", bytes=20_000, dry_run=True)["moves"] == []
    site.cli(*words)
    assert site.rebalance("LESS1", bytes=20_000)["moves"] == []
    assert len(site.datasets_at("LESS1")) == 1


def test_rules_that_share_files_move_together_to_a_store_that_has_no_copy_yet(site):
    site.put("whole", "HOME", 4)
    site.gather("half", "DATASET", "whole.0", "whole.1")
    site.gather("above", "CONTAINER", "half")
    rules = [site.keep(name, "SHARED1", "SHARED2|SHARED3", grouping="ALL") for name in ("whole", "above")]
    site.meet(site.ask("whole.3", "SHARED2"))
    with pytest.raises(KestrelError, match="that lacks a copy"):
        site.rebalance("SHARED1", bytes=1, to="SHARED2")
    [move] = site.rebalance("SHARED1", bytes=1)["moves"]
    assert (move["rules"], move["bytes"], move["destination"]) == (sorted(rules), 40_000, "SHARED3")
    site.rebalanced("SHARED1")
    assert [len(site.store_files(f"SHARED{n}")) for n in (1, 2, 3)] == [0, 1, 4]


def test_a_rebalance_that_cannot_be_met_says_why_and_changes_nothing(site):
    for name in "free", "locked", "pinned", "taped", "crowded", "poor", "scattered":
        site.put(name, "HOME", 2, 1000)
        options = {"account": "ada"} if name == "poor" else {}
        rule = site.keep(name, "STAY1", {"taped": "TAPE", "crowded": "TINY"}.get(name, "STAY2"), **options)
        site.client.put(f"/v1/rules/{rule}", {"locked": name == "locked"})
    site.meet(site.ask("pinned", "STAY1"), site.ask("scattered", "STAY1", grouping="NONE"))
    before = site.choices()
    refusal = site.cli("store", "rebalance", "STAY1", "--bytes", "2001B", check=False)
    assert refusal.returncode == 1 and "For 2 of its datasets, the rules allow no other" in refusal.stderr
    assert all(why in refusal.stderr for why in ("is locked", "are full", "lacks the quota", "single files"))
    for store, body in [
        *(("STAY1", {"bytes": 1, "to": to}) for to in ("STAY2&(", "NOWHERE", "STAY1", "STAY3", "")),
        *(("STAY1", body) for body in ({}, {"bytes": 0}, {"to_fill": 2}, {"bytes": 1, "to_fill": 0.5})),
        *(("HOME", {"to_fill": 0.5}), ("NOWHERE", {"bytes": 1})),
    ]:
        with pytest.raises(KestrelError) as refused:
            site.rebalance(store, **body)
        assert refused.value.status < 500
    with site.client_as("ada", "ada-secret") as ada, pytest.raises(KestrelError, match="administrator"):
        ada.put("/v1/stores/STAY1/rebalance", {"bytes": 1})
    assert site.choices() == before
    assert [one["dids"] for one in site.rebalance("STAY1", bytes=2000, dry_run=True)["moves"]] == [["root:free"]]


def test_a_paused_rule_copies_nothing_until_it_is_resumed(site):
    site.put("pause", "HOME", 6)
    with site.held("mover"):
        site.cli("rule", "pause", rule := site.ask("pause", "PAUSE1"))
    site.meet(site.ask("pause", "PAUSE2"))
    assert not site.store_files("PAUSE1") and site.client.rule(rule).state == "SUSPENDED"
    assert "The rule is paused" in site.cli("rule", "explain", rule).stdout
    site.cli("rule", "resume", rule)
    site.meet(rule)


def test_a_paused_rule_makes_only_the_copy_that_saves_an_upload(site, tmp_path):
    site.client.post("/dids/root/fresh", {"type": "DATASET"})
    with site.held("mover"):
        site.cli("rule", "pause", rule := site.ask("fresh", "SAVE1|SAVE2|SAVE3", copies=3))
    (path := tmp_path / "fresh.0").write_text("Some bytes.")
    assert not site.client.upload(path, to="UNSYNCED", dataset="root:fresh").failed
    wait_until(lambda: not site.sql("SELECT FROM tasks WHERE job = 'copy' AND urgency = 0"), 120)
    assert sum(len(site.store_files(f"SAVE{n}")) for n in (1, 2, 3)) <= 1  # A guard copy may have been quicker.
    site.cli("rule", "resume", rule)
    site.meet(rule)
    with site.held("mover"):
        site.cli("rule", "pause", rule)
    bad = {"scope": "root", "name": "fresh.0", "rse": "SAVE1"}
    site.client.post("/replicas/bad", {"replicas": [bad], "reason": "A repair goes on."})
    wait_until(lambda: site.sources("SAVE1").total() == 2, 120)


def test_activities_show_their_weights_pauses_and_shares(site):
    site.put("act", "HOME", 4)
    site.cli("activity", "set", "T0 Export", "--weight", 4, "--account", "root")
    assert (
        "nobody" in site.cli("activity", "set", "T0 Export", "--weight", 9, "--account", "nobody", check=False).stderr
    )
    assert [one["accounts"] for one in site.client.get("/v1/activities") if one["weight"] == 4] == [["root"]]
    with site.held("mover"):
        site.cli("activity", "pause", "Tidying")
    rule = site.ask("act", "ACT3", activity="Tidying")
    site.meet(site.ask("act", "ACT1|ACT2", copies=2, activity="T0 Export"))
    assert not site.store_files("ACT3")
    wait_until(lambda: "paused the activity" in (site.client.progress(rule).error or ""))
    site.cli("activity", "resume", "Tidying")
    wait_until(lambda: [one["files"] for one in site.client.get("/v1/activities", to="ACT1|ACT2|ACT3")] == [8, 4])
    assert "T0 Export 4 67%" in " ".join(site.cli("activity", "list", "--to", "ACT1|ACT2|ACT3").stdout.split())
    for body in {"name": "x"}, {"name": "x", "weight": 0}, {"name": "", "weight": 2}, {"name": "\0", "paused": True}:
        with pytest.raises(KestrelError) as refused:
            site.client.put("/v1/activities", body)
        assert refused.value.status == 400
