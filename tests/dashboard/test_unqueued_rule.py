"""A rule that is not met, though it has no copy queued."""

import pytest
from playwright.sync_api import expect

from tests.dashboard.browser import chromium, new_page

pytestmark = pytest.mark.slow
GRID = """
[stores.TAPE]
type = "tape"
standin = { archive_delay = "1h" }
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
"""
CLUSTER = {"grid": GRID}


def test_a_rule_that_waits_for_tape_is_not_called_satisfied(cluster, tmp_path):
    (tmp_path / "a").write_bytes(b"a")
    assert cluster.client.upload([tmp_path / "a"], to="TAPE", dataset="demo:run", patience=0).pending
    cluster.wait_until(lambda: not cluster.client.get("/v1/overview/rules", state="active")["rules"])
    assert [rule.state for rule in cluster.client.rules("demo:run")] == ["REPLICATING"]
    with chromium() as browser:
        page = new_page(browser, cluster)
        page.goto(cluster.json("dashboard", "--link")["url"])
        expect(page.locator("main")).to_contain_text("No rule has copies queued.")
        expect(page.locator("main")).not_to_contain_text("satisfied")
