"""An API with no daemons, 1,000 stores, and made-up traffic between them."""

import psycopg
import pytest
from playwright.sync_api import expect

from tests.dashboard.browser import chromium, new_page
from tests.support.api import running_api

pytestmark = pytest.mark.slow
expect.set_options(timeout=60_000)

# Each store receives from ten others. Only the link from S7 to S0 fails.
TRAFFIC = """
    INSERT INTO link_totals
    SELECT bucket, s.id, d.id, 1 + 50 / step, 1000, CASE WHEN (n, step) = (0, 1) THEN 90 ELSE 0 END,
        CASE WHEN (n, step) = (0, 1) THEN 'the door is <b>shut</b>' END
    FROM generate_series(date_bin('10s', catalogue_now() - %s::interval, 'epoch'), catalogue_now(), '10s') bucket
    CROSS JOIN generate_series(0, 999) n CROSS JOIN generate_series(1, 10) step
    JOIN stores d ON d.name = 'S' || n JOIN stores s ON s.name = 'S' || (n + 7 * step * step) %% 1000"""


def fill(root, database_url, span):
    grid = "".join(
        f'[stores.S{n}]\nurl = "{root.url}/S{n}/"\nsite = "site{n // 2}"\ncontinent = "c{n // 200}"\n'
        for n in range(1000)
    )
    root.ok("POST", "/v1/apply", {"grid": grid})
    with psycopg.connect(database_url) as connection:
        connection.execute(TRAFFIC, [span])


def test_the_grid_stays_small_and_leads_to_the_failing_link(database_url, tmp_path):
    with running_api(database_url, tmp_path) as root, chromium() as browser:
        fill(root, database_url, "1min")
        page = new_page(browser, root)
        page.goto(f"/ui/#/?token={root.token}")
        expect(page.locator(".matrix td")).to_have_count(25)
        page.get_by_role("link", name="c0 → c0").click()
        expect(page.locator(".matrix td")).to_have_count(900)
        expect(page.get_by_text("the door is <b>shut</b>")).to_be_visible()
        assert page.evaluate("document.documentElement.scrollWidth") == page.viewport_size["width"]
        page.locator(".matrix td.bad a").click()
        expect(page.get_by_role("heading", level=1)).to_have_text("From site3 to site0")
        page.locator(".matrix td.bad a").click()
        expect(page.get_by_role("heading", level=1)).to_have_text("From S7 to S0")
