"""`kestrel status` and the metrics show the same problems, from when they arise until they are mended."""

from contextlib import ExitStack

import psycopg
import pytest

from tests.operations.test_watching import scrape


def listed(site):
    return {problem["kind"]: problem for problem in site.client.get("/v1/status")["problems"]}


def expect_only(site, *kinds):
    """Returns what `kestrel status` prints."""

    def measured():
        [family] = (one for one in scrape(site) if one.name == "kestrel_problems")
        return {sample.labels["kind"] for sample in family.samples if sample.value}

    site.wait_until(lambda: listed(site).keys() == set(kinds) == measured(), timeout=90, every=0.3)
    text = site.cli("status").stdout
    assert ("All is well" in text) == (not kinds)
    assert "makes no backup" in text
    return text


def test_a_store_that_is_nearly_full(site, upload):
    upload("PINNED")
    expect_only(site)
    site.cli("store", "set", "PINNED", "--capacity", "3030B")
    assert "PINNED: 99% of" in expect_only(site, "store_full")
    site.cli("store", "set", "PINNED", "--capacity", "unlimited")
    expect_only(site)


def test_a_subscription_that_is_refused(site, upload):
    mei = site.client_as("mei", "a long enough password")
    site.cli("subscription", "add", "archive", "one copy on tape", "--match", "scope=mei", "--account", "mei")
    upload("HOME", client=mei, scope="mei")
    assert "archive of mei" in expect_only(site, "subscription_refused")
    site.cli("subscription", "remove", "archive", "--account", "mei")
    expect_only(site)


def test_copies_that_never_arrived_are_not_counted_as_held(site, upload):
    data = upload("HOME")
    with site.faulty("OLD", "down"):
        rule = site.client.add_rule(data.did, where="OLD").id
        site.wait_until(lambda: site.client.store("OLD")["used_bytes"])
        assert [(one["files"], one["bytes"]) for one in site.json("store", "list", "--where", "OLD")] == [(0, 0)]
        assert site.client.get("/rses/OLD/usage")[0]["files"] == 0
    assert site.client.wait(rule, timeout=90).state == "OK"
    assert (site.client.store("OLD")["files"], site.client.store("OLD")["bytes"]) == (3, 3000)
    expect_only(site)


@pytest.mark.slow
def test_an_evaluator_that_runs_and_gets_nowhere(site, upload):
    data = upload("HOME")
    with ExitStack() as jams:
        for cell in site.cell_numbers:
            jams.enter_context(psycopg.connect(site.url_of(cell))).execute("LOCK TABLE file_states IN SHARE MODE")
        site.client.add_rule(data.did, where="NEAR")
        assert "Rules are not being evaluated" in expect_only(site, "evaluation_stalled")
    expect_only(site)


def test_a_lost_file_that_no_rule_covers(site, upload, tmp_path):
    data = upload("BURNT", 1, rule=False)
    for path in site.store_files("BURNT"):
        path.unlink()
    site.client.download(data.did, to=tmp_path / "out")
    assert "Urgent: 1 lost file." in expect_only(site, "files_lost")
