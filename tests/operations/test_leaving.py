"""Stores that rest or leave, and people who leave."""

import time

import pytest

from kestrel.model.errors import CannotAuthenticate, InvalidObject


def readable_at(site, data):
    return {store for file in site.client.replicas(data.did) for store in file.states}


def satisfied(site, data, where, **options):
    rule = site.client.add_rule(data.did, where=where, **options).id
    assert site.client.wait(rule, timeout=60).state == "OK"
    return rule


def groups(site, store):
    return site.client.get(f"/v1/stores/{store}/drain")["groups"]


def test_a_downtime_hides_replicas_and_moves_nothing(site, upload, tmp_path):
    data = upload("HOME")
    rule = satisfied(site, data, "HOME|NEAR", copies=2)
    site.cli("store", "downtime", "HOME", "--from", "2999-01-01T00:00Z", "--for", "2h")
    assert "2999-01-01 02:00:00 UTC" in site.cli("store", "downtime", "HOME").stdout
    assert readable_at(site, data) == {"HOME", "NEAR"}

    site.cli("store", "downtime", "HOME", "--for", "1h")
    with site.faulty("HOME", "down"):
        assert readable_at(site, data) == {"NEAR"}
        site.cli("download", data.did, "--to", tmp_path / "out")
        assert site.json("store", "show", "HOME")["state"] == "downtime"
        assert site.client.progress(rule).state == "OK"
    site.cli("store", "downtime", "HOME", "--cancel")
    assert readable_at(site, data) == data.stores() == {"HOME", "NEAR"}
    assert "in the future" in site.cli("store", "downtime", "HOME", "--until", "2001-01-01T00:00Z", check=False).stderr


def test_a_drain_survives_a_crash_empties_the_store_and_lets_it_be_removed(site, upload):
    ruled, held, fresh = upload("OLD", rule=False), upload("OLD"), upload("OLD", rule=False)
    rule = satisfied(site, ruled, "pool=wide")
    site.client.remove_rule(held.rule)
    satisfied(site, fresh, "HOME")
    assert "still in use" in site.cli("store", "remove", "OLD", check=False).stderr

    with site.faulty("NEAR", "down"):
        site.cli("store", "drain", "OLD", "--to", "NEAR")
        site.wait_until(lambda: any(g["cause"] == "last copy" and g["blocked"] for g in groups(site, "OLD")))
        assert held.stores() == {"OLD"}
        site.kill("expirer")
    site.wait_until(lambda: not site.client.get("/v1/stores/OLD/drain")["files"], timeout=120)

    assert "is empty" in site.cli("store", "drain", "OLD", "--status", "--wait").stdout
    assert (ruled.stores(), held.stores(), fresh.stores()) == ({"NEW"}, {"NEAR"}, {"HOME"})
    assert site.store_files("OLD") == []
    assert site.client.wait(rule, timeout=60).state == "OK"
    site.wait_until(lambda: not list(site.client.rules(account="kestrel-drain")))
    site.wait_until(lambda: [one["store"] for one in site.json("events", "--kind", "store.drained")] == ["OLD"])
    site.cli("store", "remove", "OLD")
    assert held.stores() == {"NEAR"}
    assert "removed store" in site.cli("history", held.files[0]).stdout


def test_a_rule_that_names_only_the_store_is_listed_and_can_be_taken_along(site, upload):
    data = upload("PINNED")
    refused = site.cli("store", "drain", "PINNED", "--wait", check=False)
    assert refused.returncode == 1
    assert data.rule[:8] in refused.stdout
    assert "PINNED is draining" in refused.stdout
    assert data.stores() == {"PINNED"}

    site.cli("store", "drain", "PINNED", "--cancel")
    assert site.client.wait(data.rule, timeout=60).state == "OK"
    assert "not being drained" in site.cli("store", "drain", "PINNED", "--status", check=False).stderr
    assert "No other store" in site.cli("store", "drain", "PINNED", "--to", "PINNED", check=False).stderr

    site.cli("store", "drain", "PINNED", "--to", "HOME", "--move-rules", "--wait")
    assert data.stores() == {"HOME"}
    moved = site.client.rule(data.rule)
    assert (moved.where, moved.heirs, moved.state) == ("PINNED", ["HOME"], "OK")
    assert "HOME, for drained stores" in site.cli("rule", "show", data.rule).stdout


def test_a_cache_is_drained_but_not_while_deletion_is_paused(site, upload):
    data = upload("HOME")
    site.client.remove_rule(satisfied(site, data, "CACHE"))
    site.cli("deletion", "pause")
    site.cli("store", "drain", "CACHE")
    site.wait_until(lambda: [one["why"] for one in groups(site, "CACHE")] == ["All deletion is paused."])
    assert data.stores() == {"HOME", "CACHE"}
    site.cli("deletion", "resume")
    site.cli("store", "drain", "CACHE", "--wait")
    assert data.stores() == {"HOME"}


def test_last_copies_are_recalled_from_tape_unless_they_are_being_erased(site, upload):
    kept, erased = upload("TAPE", rule=False), upload("TAPE", rule=False)
    site.wait_until(lambda: all("TAPE" in f.states for d in (kept, erased) for f in site.client.replicas(d.did)))
    site.cli("erase", erased.did, "--yes")
    site.cli("store", "drain", "TAPE", "--to", "NEAR")
    site.wait_until(lambda: kept.stores() == {"NEAR"})
    site.wait_until(lambda: [(one["cause"], one["files"]) for one in groups(site, "TAPE")] == [("erasing", 3)])
    assert erased.stores() == {"TAPE"}
    site.cli("erase", erased.did, "--undo")
    site.wait_until(lambda: erased.stores() == {"NEAR"})


def test_a_drain_that_is_held_up_does_not_save_files_from_an_erasure(site, upload):
    data = upload("NEW", rule=False)
    site.cli("store", "downtime", "NEAR", "--for", "1h")
    site.cli("store", "drain", "NEW", "--to", "NEAR")
    site.wait_until(lambda: all(list(site.client.rules(file)) for file in data.files))
    site.cli("erase", data.did, "--yes")
    site.wait_until(lambda: not any(list(site.client.rules(file)) for file in data.files))
    site.cli("store", "drain", "NEW", "--cancel")
    site.cli("store", "downtime", "NEAR", "--cancel")
    assert data.stores() == {"NEW"}


def test_a_dead_store_can_be_removed_once_its_sole_copies_are_written_off(site, upload):
    copied, sole = upload("BURNT"), upload("BURNT", 1, rule=False)
    satisfied(site, copied, "HOME")
    site.fault("BURNT", "down")
    site.cli("audit", "declare-lost", "BURNT", "--all", "--reason", "a fire")
    site.cli("store", "drain", "BURNT", "--dead", "--move-rules", "--to", "NEAR")
    site.wait_until(
        lambda: [(one["cause"], one["example"]) for one in groups(site, "BURNT")] == [("lost", *sole.files)]
    )
    site.cli("audit", "write-off", *sole.files, "--yes")
    site.cli("store", "drain", "BURNT", "--status", "--wait")
    assert site.client.wait(copied.rule, timeout=60).state == "OK"
    site.cli("store", "remove", "BURNT")
    assert readable_at(site, copied) == {"HOME", "NEAR"}


def test_an_heir_gets_everything_and_the_leaver_nothing(site, upload):
    mei, as_group = (site.client_as("mei", "a long enough password", account) for account in ("mei", "higgs"))
    omar = site.client_as("omar", "another long password")
    ruled, held = upload("HOME", client=mei, scope="mei"), upload("NEAR", client=mei, scope="mei")
    mei.remove_rule(held.rule)
    shared = upload("HOME", 1, client=mei, scope="mei")
    twin = omar.add_rule(shared.did, where="HOME").id
    assert as_group.whoami() == "higgs"
    for account in ("mei", "omar"):
        site.cli("subscription", "add", "raw", "one copy on tape", "--match", "scope=none$", "--account", account)
    mei.post("/v1/erasures/" + held.did.replace(":", "/"))
    writes = len(site.store_log("HOME"))

    preview = site.json("account", "retire", "mei", "--heir", "omar", "--dry-run")
    assert (preview["rules"], preview["files"], preview["scope"]) == (2, 7, ["mei"])
    assert preview["membership"] == ["mei in higgs", "mei in mei"]
    assert mei.whoami() == "mei"

    first = site.cli("account", "retire", "mei", "--heir", "omar", check=False)
    assert first.returncode == 1
    assert f"Rule {shared.rule}: The account already has such a rule" in first.stdout
    for client in (mei, as_group):
        with pytest.raises(CannotAuthenticate):
            client.whoami()
    omar.remove_rule(twin)
    assert site.json("account", "retire", "mei", "--heir", "omar")["rules"] == 1

    assert {rule.id for rule in site.client.rules(account="omar")} == {ruled.rule, shared.rule}
    site.wait_until(lambda: site.client.get("/v1/quotas", account="mei") == [])
    expected = {"*": (16_000, 4000), "HOME": (11_000, 4000), "NEAR": (6000, 0)}
    site.wait_until(
        lambda: {q["expression"]: (q["limit"], q["used"]) for q in omar.get("/v1/quotas", account="omar")} == expected
    )
    assert [(one["store"], one["files"]) for one in omar.get("/v1/held", account="omar")] == [("NEAR", 3)]
    assert [one["account"] for one in site.json("subscription", "list")] == ["omar", "omar"]
    assert preview["erasures"] == 1 and omar.get("/v1/erasures", did=held.did) == []
    time.sleep(1)  # Long enough for a copy or deletion to have begun.
    assert len(site.store_log("HOME")) == writes
    upload("HOME", client=omar, scope="mei")

    for stale in ('[accounts.mei]\nscopes = ["mei"]', '[accounts.higgs]\nmembers = ["mei"]'):
        with pytest.raises(InvalidObject, match="mei has been retired"):
            site.client.post("/v1/apply", {"grid": stale})


@pytest.mark.parametrize(
    ("leaver", "heir", "cause"),
    [("root", "omar", "cannot be"), ("omar", "omar", "itself"), ("omar", "x", "no account")],
)
def test_a_handover_that_makes_no_sense_is_refused(site, leaver, heir, cause):
    assert cause in site.cli("account", "retire", leaver, "--heir", heir, check=False).stderr
    assert site.json("account", "show", leaver)["status"] == "ACTIVE"
