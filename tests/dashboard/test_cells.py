"""The overview and `kestrel status` of a catalogue with several cells."""

import re

import pytest
from playwright.sync_api import expect

from tests.dashboard.browser import chromium, new_page

pytestmark = pytest.mark.slow
GRID = """
[stores.DISK]
capacity = "1GB"
[accounts.root]
scopes = ["demo"]
quotas = { "*" = "1TB" }
"""
CLUSTER = {"grid": GRID, "cells": 2}


def test_a_silent_cell_is_named_in_place_of_the_totals(cluster, tmp_path):
    (tmp_path / "a").write_bytes(b"a")
    cluster.client.upload([tmp_path / "a"], to="DISK", dataset="demo:run")
    assert "replica.uploaded" in cluster.cli("history", "demo:a").stdout
    with chromium() as browser:
        page = new_page(browser, cluster)
        page.goto(cluster.json("dashboard", "--link")["url"])
        for text in "1 replica", "Transactions that cross":
            expect(page.locator("main")).to_contain_text(text, timeout=60_000)
        with cluster.held("cell1-catalogue"):
            said = cluster.cli("status").stdout
            page.reload()
            expect(page.locator("main")).to_contain_text("1 silent cell", timeout=60_000)
            expect(page.locator("main")).not_to_contain_text("Stored")
    assert "1 silent cell" in said and "totals are unknown" in said
    assert re.search(r"^DISK +disk +\S+ +- +- +- ", said, re.MULTILINE)
