"""No page shows a partial, failed or outdated answer as a whole one."""

import pytest
from playwright.sync_api import expect

from tests.dashboard.browser import chromium, dry_run, signed_in

pytestmark = pytest.mark.slow
GRID = """
[stores.HOME]
[stores.OTHER]
[stores.SMALL]
capacity = "50kB"
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
"""
CLUSTER = {"grid": GRID, "cells": 2}
PATIENCE = {"timeout": 60_000}


@pytest.fixture(scope="module")
def page(cluster, tmp_path_factory):
    (file := tmp_path_factory.mktemp("files") / "a").write_bytes(bytes(100_000))
    cluster.client.upload([file], to="HOME", dataset="demo:run")
    with chromium() as browser:
        yield signed_in(browser, cluster)


def says(page, text, address=None):
    if address:
        page.goto(f"/ui/#/{address}")
    expect(page.locator("main")).to_contain_text(text, **PATIENCE)


def test_a_silent_cell_is_named_and_holds_up_only_what_needs_it(page, cluster):
    rule = next(cluster.client.rules("demo:run")).id
    says(page, "Held bytes", "quotas")
    with cluster.held("cell1-catalogue"):
        expect(page.locator("#trouble")).to_contain_text("Cell 1", **PATIENCE)
        says(page, "Cell 1 is not answering, so the stores' totals are unknown", "stores")
        assert "Cell 1" in cluster.cli("store", "list").stderr
        says(page, "The quota is unknown. Cell 1", "new-rule")
        expect(page.get_by_role("button", name="Dry run")).to_be_visible()
        page.locator("#search input").fill(rule[:8])
        page.keyboard.press("Enter")
        expect(page).to_have_title("Error · Kestrel", **PATIENCE)
    says(page, f"Rule {rule}")


def test_a_repeated_search_is_sent(page, cluster):
    says(page, "Nothing matches", "datasets?q=later")
    cluster.client.create_dataset("demo:later")
    page.locator("main").get_by_role("button", name="Find").click()
    says(page, "demo:later")


def test_a_paused_rule_is_suspended_everywhere(page, cluster):
    [made] = cluster.client.post("/v1/rules", {"rules": [{"did": "demo:a", "where": "SMALL"}]})
    cluster.cli("rule", "pause", made["id"])
    assert "is SUSPENDED" in cluster.cli("rule", "explain", made["id"]).stdout
    says(page, f"{made['id']}suspended", f"rule?id={made['id']}")
    says(page, "SMALLsuspended", "rules?state=all")
    cluster.client.remove_rule(made["id"])


def test_a_limit_of_nothing_is_shown_as_passed(page, cluster):
    cluster.cli("quota", "set", "root", "HOME", "0B")
    try:
        says(page, "HOMEover", "quotas?account=root")
    finally:
        cluster.client.delete("/accounts/root/limits/local/HOME")


def test_a_store_without_a_dump_is_not_called_clean(page):
    says(page, "no dump of this store has been judged", "findings?store=OTHER")


def test_a_dry_run_warns_of_too_little_room_and_of_a_source_that_cannot_be_read(page, cluster):
    dry_run(page, "demo:run", "SMALL").to_contain_text("SMALL has no room at present for the 100 kB", **PATIENCE)
    outcome = dry_run(page, "demo:run", "OTHER")
    outcome.to_contain_text("would be accepted", **PATIENCE)
    outcome.not_to_contain_text("at present")
    cluster.client.put("/rses/HOME", {"availability_read": False})
    try:
        dry_run(page, "demo:run", "OTHER").to_contain_text("HOME has data to be copied, and cannot be read", **PATIENCE)
        says(page, "The store is off", "dataset?did=demo:a")
    finally:
        cluster.client.put("/rses/HOME", {"availability_read": True})


def test_a_dry_run_warns_of_a_source_that_is_sick(page, cluster):
    cluster.fault("HOME", "down")
    try:
        # The status says "sick" as soon as either breaker has tripped in any cell.
        unreadable = "SELECT FROM stores WHERE name = 'HOME' AND sick_reading_since IS NOT NULL"
        cluster.wait_until(lambda: all(cluster.sql(unreadable, cell=cell) for cell in range(2)), timeout=120)
        dry_run(page, "demo:run", "OTHER").to_contain_text("HOME has data to be copied, and cannot be read", **PATIENCE)
        said = cluster.cli("rule", "add", "demo:run", "--where", "OTHER", "--dry-run")
        assert "HOME has data to be copied" in said.stdout + said.stderr
    finally:
        cluster.fault("HOME", "ok")
    cluster.wait_until(lambda: all(one["state"] == "ok" for one in cluster.client.get("/v1/stores")), timeout=120)


def test_a_silent_cell_0_is_named(page, cluster):
    says(page, "Held bytes", "quotas")
    with cluster.held("catalogue"):
        expect(page.locator("#trouble")).to_contain_text("Cell 0", **PATIENCE)
    expect(page.locator("#trouble")).not_to_contain_text("Cell 0", **PATIENCE)


def test_a_dataset_with_more_rules_than_a_page_leads_to_the_others(page, cluster):
    cluster.cli("dataset", "create", "demo:popular")
    made = [cluster.client.add_rule("demo:popular", where="|".join(["OTHER"] * n)).id for n in range(1, 53)]
    says(page, "These are the newest 50", "dataset?did=demo:popular")
    page.get_by_role("link", name="Older rules").click()
    says(page, "Rules on demo:popular")
    expect(page.locator("main tbody tr")).to_have_count(2, **PATIENCE)
    says(page, made[0][:8])


def test_a_rule_whose_answer_is_lost_can_be_made_again_and_is_made_once(page, cluster):
    def drop(route):
        route.fetch()
        route.abort()

    cluster.cli("dataset", "create", "demo:unanswered")
    dry_run(page, "demo:unanswered", "OTHER").to_contain_text("would be accepted", **PATIENCE)
    page.route("**/v1/rules", drop, times=1)
    page.get_by_role("button", name="Make this rule").click()
    says(page, "The rule may have been made")
    page.get_by_role("button", name="Make this rule").click()
    says(page, "What it wants")
    [rule] = cluster.client.rules("demo:unanswered")
    says(page, f"Rule {rule.id}")


@pytest.mark.usefixtures("page")
def test_a_refusal_names_no_limit_that_need_not_be_raised(cluster):
    cluster.client.post("/accounts/mei", {"type": "USER"})
    for where, size in ("*", "10kB"), ("HOME", "1kB"):
        cluster.cli("quota", "set", "mei", where, size)
    asked = "rule", "add", "demo:run", "two copies on disk", "--account", "mei", "--dry-run"
    said = cluster.cli(*asked, check=False).stderr
    assert "limit on *" in said and "also" not in said
    cluster.cli("quota", "set", "mei", "*", "200kB")
    cluster.cli(*asked)
