"""Chromium, on a cluster's dashboard."""

import shutil
from contextlib import contextmanager

from playwright.sync_api import sync_playwright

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
