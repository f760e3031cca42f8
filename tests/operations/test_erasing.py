"""Erasing and writing off, as an operator meets them."""

import os
import pty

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


@pytest.mark.parametrize(("lifetime", "erasures"), [(0, 0), (3600, 1)])
def test_a_lifetime_of_0_at_creation_means_never_as_in_rucio(site, lifetime, erasures):
    site.client.post(route("dids", "demo", f"for{lifetime}"), {"type": "DATASET", "lifetime": lifetime})
    assert len(site.client.get("/v1/erasures", did=f"demo:for{lifetime}")) == erasures


@pytest.mark.parametrize(("bytes_are", "refusal"), [("sound", "is not lost"), ("rotten", None), ("missing", None)])
def test_not_even_an_administrator_writes_off_a_file_whose_bytes_are_sound(site, upload, bytes_are, refusal):
    [name] = upload("HOME", 1).files
    [path] = site.store_root("HOME").rglob(f"{name.partition(':')[2]}*")
    if bytes_are == "rotten":
        with path.open("r+b") as file:
            file.write(b"rot" * 10)
    elif bytes_are == "missing":
        path.unlink()
    site.client.post(route("v1", "audit", "HOME", "declare-lost"), {"names": [name], "reason": "a slip"})
    [answer] = site.client.post("/v1/lost/write-off", {"dids": [name]})
    assert refusal in answer["error"]["ExceptionMessage"] if refusal else answer["error"] is None
    site.wait_until(lambda: path.exists() == bool(refusal))


@pytest.mark.parametrize("fault", ["down", "unmounted"])
def test_a_file_is_not_written_off_while_its_store_cannot_be_asked(site, upload, fault):
    [name] = upload("HOME", 1).files
    with site.faulty("HOME", fault):
        site.client.post(route("v1", "audit", "HOME", "declare-lost"), {"names": [name], "reason": "it is away"})
        [answer] = site.client.post("/v1/lost/write-off", {"dids": [name]})
    assert answer["error"] and "does not answer" in answer["error"]["ExceptionMessage"]


def test_a_large_file_that_its_store_still_shows_is_not_written_off_unread(site, upload):
    [name] = upload("HOME", 1).files
    site.cli("settings", "set", "verify.read_directly=1B")
    try:
        site.client.post(route("v1", "audit", "HOME", "declare-lost"), {"names": [name], "reason": "a slip"})
        [answer] = site.client.post("/v1/lost/write-off", {"dids": [name]})
    finally:
        site.cli("settings", "set", "verify.read_directly=1MB")
    assert "cannot be written off" in answer["error"]["ExceptionMessage"]


def test_the_list_of_all_erasures_has_those_that_a_rule_will_begin(site, upload):
    data = upload("HOME")
    site.cli("rule", "add", data.did, "one copy at NEAR, delete after 180 days")
    for account in ([], ["--account", "root"]):
        listed = [one for one in site.json("erase", "--list", *account) if one["did"] == data.did]
        assert [(one["cause"], one["stage"]) for one in listed] == [("delete after", "scheduled")]
    assert "will still be ERASED" in site.cli("dataset", "lifetime", data.did, "forever").stdout
