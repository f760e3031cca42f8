"""Chromium, on a cluster's dashboard."""

import shutil
from contextlib import contextmanager

from playwright.sync_api import expect, sync_playwright

QUIET = ["--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic"]


@contextmanager
def chromium():
    program = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
    assert program, "These tests need Chromium. On Debian: apt-get install chromium"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=program, args=QUIET)


def new_page(browser, cluster, **options):
    """The browser does not know the cluster's private authority."""
    size = {"width": 1440, "height": 1000}
    context = browser.new_context(base_url=cluster.url, ignore_https_errors=True, **{"viewport": size} | options)
    return context.new_page()


def signed_in(browser, cluster):
    page = new_page(browser, cluster)
    page.goto(cluster.json("dashboard", "--link")["url"])
    expect(page.get_by_role("heading", name="Throughput")).to_be_visible(timeout=30_000)
    return page


def dry_run(page, did, where, copies=1):
    """From a fresh form. Returns what is expected of its outcome."""
    for address, heading in (("stores", "Stores"), (f"new-rule?did={did}", "New rule")):
        page.goto(f"/ui/#/{address}")
        expect(page.get_by_role("heading", level=1)).to_have_text(heading, timeout=30_000)
    page.get_by_label("Where").fill(where)
    page.get_by_role("spinbutton").fill(str(copies))
    page.get_by_role("button", name="Dry run").click()
    return expect(page.locator("[aria-live]"))
