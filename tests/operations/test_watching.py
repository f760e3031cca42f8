"""History, events, metrics and the deletion switch, as an operator uses them."""

import json
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest
import urllib3
import yaml
from prometheus_client.parser import text_string_to_metric_families

from kestrel.model.errors import AccessDenied

ROOT = Path(__file__).parents[2]


def scrape(site):
    """With no token, and on a new connection, so that either API process may answer."""
    with urllib3.PoolManager(ca_certs=site.ca_file) as http:
        return list(text_string_to_metric_families(http.request("GET", f"{site.url}/metrics").data.decode()))


def metric(site, name, **labels):
    samples = (one for family in scrape(site) for one in family.samples)
    return next((one.value for one in samples if (one.name, one.labels) == (f"kestrel_{name}", labels)), None)


def move(site, data, store):
    rule = site.client.add_rule(data.did, where=store).id
    assert site.client.wait(rule, timeout=60).state == "OK"
    site.client.remove_rule(data.rule)
    return rule


def test_history_says_who_copied_and_deleted_a_file_and_why(site, upload):
    data = upload("HOME")
    rule = move(site, data, "NEAR")
    site.wait_until(lambda: sum(one["kind"] == "replica.deleted" for one in site.json("history", data.did)) == 3)

    story = {(one["kind"], one["store"] or one["rule"]): one for one in site.json("history", data.files[0])}
    assert story["replica.uploaded", "HOME"]["actor"] == story["rule.added", rule]["actor"] == "root"
    assert story["replica.copied", "NEAR"]["detail"] == "from HOME"
    assert story["rule.removed", data.rule]["did"] == data.did
    deleted = story["replica.deleted", "HOME"]
    assert (deleted["actor"], deleted["detail"]) == ("reaper", "no rule wants it; checked at NEAR")
    assert {one["did"] for one in site.json("history", data.did)} == {data.did, *data.files}
    assert {one["did"] for one in site.json("history", data.did, "--no-files")} == {data.did}
    site.cli("dataset", "create", "demo:all", "--container")
    site.client.attach("demo:all", [data.did])
    assert {one["did"] for one in site.json("history", "demo:all")} == {"demo:all", data.did, *data.files}
    cut = site.cli("history", data.did, "--limit", 2)
    assert len(cut.stdout.splitlines()) == 3
    assert "There is more" in cut.stderr
    assert "There is no file" in site.cli("history", "demo:nothing", check=False).stderr


def test_an_erased_file_keeps_its_history(site, upload):
    site.client.put("/v1/settings", {"erasure.window": "0s"})
    data = upload("HOME", 1)
    site.cli("erase", data.did, "--yes")
    site.wait_until(
        lambda: {"file.erased", "replica.deleted"} <= {e["kind"] for e in site.json("history", *data.files)}
    )
    assert "dataset.erased" in site.cli("history", data.did).stdout


def test_a_follower_goes_on_from_its_cursor_file(site, upload, tmp_path):
    options = ["events", "--kind", "replica.uploaded", "--cursor-file", str(cursor := tmp_path / "cursor")]
    command = [sys.executable, "-m", "kestrel", *options, "--follow", "--json"]
    with subprocess.Popen(command, env=site.environment, stdout=subprocess.PIPE) as follower:
        try:
            site.wait_until(cursor.exists)
            first = upload("HOME")
            assert {json.loads(follower.stdout.readline())["did"] for _ in first.files} == set(first.files)
        finally:
            follower.kill()
    missed, seen = upload("HOME"), set()
    site.wait_until(lambda: seen.update(one["did"] for one in site.json(*options)) or seen >= set(missed.files))
    assert site.json(*options) == []
    assert "is not a cursor" in site.cli("events", "--after", "17", check=False).stderr


def test_users_see_events_about_data_but_not_about_accounts(site):
    mei = site.client_as("mei", "a long enough password")
    kinds = {one["kind"] for one in mei.get("/v1/events")["events"]}
    assert "store.added" in kinds
    assert "password.set" in {one["kind"] for one in site.client.get("/v1/events")["events"]} - kinds
    with pytest.raises(AccessDenied):
        mei.post("/v1/deletion/pause")


def test_nothing_expires_or_is_deleted_while_deletion_is_paused(site, upload):
    spare, expiring = upload("HOME"), upload("HOME")
    site.cli("deletion", "pause", "--reason", "a drill")
    move(site, spare, "NEAR")
    site.cli("rule", "update", expiring.rule, "--lifetime", "0s")
    site.wait_until(lambda: site.client.get("/v1/deletion")["replicas"] >= 3)
    site.wait_until(lambda: metric(site, "deletion_paused") == 1)
    time.sleep(2)  # Far longer than a reaper that was not paused would need.
    assert spare.stores() == {"HOME", "NEAR"}
    assert site.json("deletion", "status")["expired_rules"] == 1
    assert [one["detail"] for one in site.json("events", "--kind", "deletion")] == ["a drill"]

    site.cli("deletion", "resume")
    site.wait_until(lambda: spare.stores() == {"NEAR"} and not list(site.client.rules(expiring.did)))


def test_metrics_follow_the_cluster(site, upload):
    data = upload("NEW", 4, rule=False)

    def shown(wanted):
        """In one answer: each API process reuses its own for a while, so two answers can differ in age."""
        samples = {(one.name, *one.labels.values()): one.value for family in scrape(site) for one in family.samples}
        return all(test(samples.get((f"kestrel_{name}", *labels), 0)) for (name, *labels), test in wanted.items())

    uploaded = {
        ("store_used_bytes", "NEW"): lambda value: value == 4000,
        ("store_available_files", "NEW"): lambda value: value == 4,
        ("held_files",): lambda value: value >= 4,
        ("processes", "api"): lambda value: value == 2,
        ("catalogue_up",): lambda value: value == 1,
    }
    site.wait_until(lambda: all(shown(uploaded) for _ in range(6)))
    with site.faulty("OLD", "down"):
        rule = site.client.add_rule(data.did, where="OLD").id
        stuck = {("store_sick", "OLD"): bool, ("rules_stuck",): bool, ("queue_files", "copy"): lambda value: value == 4}
        site.wait_until(lambda: shown(stuck))
    assert site.client.wait(rule, timeout=90).state == "OK"
    site.wait_until(lambda: metric(site, "store_copies_per_second", store="OLD") == pytest.approx(4 / 60), every=0.5)


def test_alerts_and_the_manual_name_real_metrics_and_runbooks(site):
    endings = {"counter": ["_total"], "histogram": ["_bucket", "_count", "_sum"]}
    served = {family.name + ending for family in scrape(site) for ending in endings.get(family.type, [""])}
    assert all(name.startswith("kestrel_") for name in served)
    assert set(re.findall(r"kestrel_\w+", (ROOT / "docs/monitoring.md").read_text())) == served
    headings = re.findall(r"^## (.+)", (ROOT / "docs/runbooks.md").read_text(), re.MULTILINE)
    [group] = yaml.safe_load((ROOT / "deploy/alerts.yml").read_text())["groups"]
    runbooks = {one.labels["runbook"] for family in scrape(site) for one in family.samples if "runbook" in one.labels}
    for alert in group["rules"]:
        assert set() < set(re.findall(r"kestrel_\w+", alert["expr"])) <= served
        runbooks.add(alert["annotations"]["runbook"])
    assert runbooks - {"{{ $labels.runbook }}"} <= {heading.lower().replace(" ", "-") for heading in headings}


def test_metrics_say_so_when_the_catalogue_is_away(site):
    with site.held("catalogue"):
        site.wait_until(lambda: metric(site, "catalogue_up") == 0)
    site.wait_until(lambda: metric(site, "catalogue_up") == 1)


def test_a_cursor_from_before_a_restore_or_a_trim_is_an_error(site, upload, tmp_path):
    def cursor_at_end():
        return site.client.get("/v1/events", limit=10_000)["cursor"]

    site.cli("backup", tmp_path / "backup")
    upload("HOME")
    undone = cursor_at_end()
    site.cli("restore", tmp_path / "backup", "--yes")
    assert "was restored" in site.cli("events", "--after", undone, check=False).stderr
    site.wait_until(lambda: site.json("events", "--kind", "catalogue.restored"))
    assert "may still land" in site.cli("deletion", "resume", check=False).stderr

    stale = cursor_at_end()
    site.cli("settings", "set", "history.keep=1s")
    site.wait_until(lambda: "trimmed" in site.cli("events", "--after", stale, check=False).stderr)
