"""Erasing and writing off, as an operator meets them."""

import os
import pty
from datetime import timedelta
from subprocess import DEVNULL

import pytest

from kestrel.client import route


def at_a_terminal(site, typed, *arguments):
    ours, theirs = pty.openpty()
    try:
        os.write(ours, typed)
        return site.cli(*arguments, stdin=theirs, check=False)
    finally:
        os.close(ours)
        os.close(theirs)


def test_a_dry_run_says_what_would_go_and_changes_nothing(site, upload):
    data = upload("HOME")
    told = site.cli("erase", data.did, "--dry-run").stdout
    assert "3 files" in told and f"would end rule {data.rule}" in told
    assert site.client.get("/v1/erasures", did=data.did) == []
    assert [rule.id for rule in site.client.rules(data.did)] == [data.rule]


def test_at_a_terminal_it_asks_first(site, upload):
    data = upload("HOME")
    declined = at_a_terminal(site, b"n\n", "erase", data.did)
    assert declined.returncode and "3 files" in declined.stderr
    assert site.client.get("/v1/erasures", did=data.did) == []
    assert at_a_terminal(site, b"y\n", "erase", data.did).returncode == 0
    assert [one["stage"] for one in site.client.get("/v1/erasures", did=data.did)] == ["window"]


def test_a_script_erases_only_with_yes(site, upload):
    data = upload("HOME")
    refused = site.cli("erase", data.did, stdin=DEVNULL, check=False)
    assert refused.returncode and "--yes" in refused.stderr
    assert [rule.id for rule in site.client.rules(data.did)] == [data.rule]


@pytest.mark.parametrize("command", ["rule add", "rule update", "dataset lifetime"])
def test_at_a_terminal_an_erasure_for_later_asks_too(site, upload, command):
    data = upload("HOME")
    subject = data.rule if command == "rule update" else data.did
    words = *command.split(), subject, "30d" if "lifetime" in command else "one copy on disk, delete after 30 days"
    assert at_a_terminal(site, b"n\n", *words).returncode
    assert site.client.get("/v1/erasures", did=data.did) == []
    assert "ERASE" in at_a_terminal(site, b"y\n", *words).stderr
    assert len(site.client.get("/v1/erasures", did=data.did)) == 1


def test_a_new_lifetime_brings_an_erasure_forward_only_with_yes(site, upload):
    rule = site.client.add_rule(upload("HOME").did, sentence="one copy on disk, delete after 180 days").id
    site.cli("rule", "update", rule, "--lifetime", "200d", stdin=DEVNULL)
    end = site.client.rule(rule).expires_at
    assert "ERASED" in site.cli("rule", "update", rule, "--lifetime", "30d", stdin=DEVNULL, check=False).stderr
    assert site.client.rule(rule).expires_at > end - timedelta(days=1)
    site.cli("rule", "update", rule, "--lifetime", "30d", "--yes")
    assert site.client.rule(rule).expires_at < end - timedelta(days=169)
    assert "ERASED" not in site.cli("rule", "update", rule, "--lifetime", "0d", stdin=DEVNULL).stdout


def test_a_lifetime_of_0_is_refused_at_the_command_line(site, upload):
    data = upload("HOME")
    assert "now or never" in site.cli("dataset", "lifetime", data.did, "0d", check=False).stderr
    assert site.client.get("/v1/erasures", did=data.did) == []


def test_a_grid_file_needs_yes_in_a_script_and_lifts_no_pause(site, tmp_path):
    (grid := tmp_path / "grid.toml").write_text("[settings]\ndeletion.paused = false\n[accounts.unasked]")
    site.cli("deletion", "pause")
    try:
        assert "--yes" in site.cli("apply", grid, stdin=DEVNULL, check=False).stderr
        assert "unasked" not in site.cli("account", "list").stdout
        assert "kestrel deletion resume" in site.cli("apply", grid, "--yes").stdout
        assert site.client.get("/v1/deletion")["paused"]
    finally:
        site.cli("deletion", "resume")


@pytest.mark.parametrize(("lifetime", "erasures"), [(0, 0), (3600, 1)])
def test_a_lifetime_of_0_at_creation_means_never_as_in_rucio(site, lifetime, erasures):
    site.client.post(route("dids", "demo", f"for{lifetime}"), {"type": "DATASET", "lifetime": lifetime})
    assert len(site.client.get("/v1/erasures", did=f"demo:for{lifetime}")) == erasures


@pytest.mark.parametrize("fault", ["down", "unmounted"])
def test_a_file_that_is_written_off_while_its_store_is_away_comes_back(site, upload, fault):
    data = upload("HOME", 1)
    [name] = data.files

    def listed(*options):
        return name in {one["did"] for one in site.json("audit", "lost", *options)}

    with site.faulty("HOME", fault):
        site.client.post(route("v1", "audit", "HOME", "declare-lost"), {"names": [name], "reason": "it is away"})
        assert listed() and not listed("--written-off")
        site.cli("audit", "write-off", name, "--yes")
        assert listed("--written-off") and not listed() and not list(site.client.files(data.did))
    site.wait_until(lambda: list(site.client.files(data.did)))
    assert not listed("--written-off") and "has a good copy again" in site.cli("history", name).stdout


def test_the_list_of_all_erasures_has_those_that_a_rule_will_begin(site, upload):
    data = upload("HOME")
    site.cli("rule", "add", data.did, "one copy at NEAR, delete after 180 days")
    for account in ([], ["--account", "root"]):
        listed = [one for one in site.json("erase", "--list", *account) if one["did"] == data.did]
        assert [(one["cause"], one["stage"]) for one in listed] == [("delete after", "scheduled")]
    assert "SOONER" in site.cli("dataset", "lifetime", data.did, "365d", "--yes").stdout
    assert "will still be ERASED" in site.cli("dataset", "lifetime", data.did, "forever").stdout
