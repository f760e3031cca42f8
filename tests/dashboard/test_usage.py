"""The plots of usage and traffic by day."""

import pytest
from playwright.sync_api import expect

from tests.dashboard.browser import chromium, signed_in

pytestmark = pytest.mark.slow
MARKUP = "<img src=x> > &"
PAST = """
    WITH known AS (UPDATE usage_counts SET first_at = first_at - interval '40 days'),
    held AS (
        INSERT INTO usage_spans SELECT catalogue_now() - interval '20 days', catalogue_now() - interval '10 days',
            1, 4000, 'store', '', name FROM unnest('{"", GONE_DISK}'::text[]) name)
    INSERT INTO traffic_days SELECT 1, 500, 3, (now() AT TIME ZONE 'UTC')::date - 5, source, 'LYON_DISK', %s
    FROM unnest('{"", GENEVA_DISK}'::text[]) source"""


def test_each_day_has_its_column_and_names_stay_text(cluster, tmp_path):
    (tmp_path / "a").write_bytes(b"a" * 1000)
    cluster.client.upload([tmp_path / "a"], to="LYON_DISK", dataset="demo:run")
    cluster.cli("download", "demo:run", "--to", tmp_path / "back")
    cluster.wait_until(lambda: cluster.client.get("/v1/usage/reads"))
    for by in "store", "account", "scope":
        cluster.wait_until(lambda: cluster.client.get("/v1/usage", by=by, store="LYON_DISK")["series"])  # noqa: B023
    cluster.sql(PAST, [MARKUP], cell=0)
    with chromium() as browser:
        page = signed_in(browser, cluster)
        errors, main = [], page.locator("main")
        page.on("pageerror", errors.append)

        def shows(text):
            expect(main).to_contain_text(text, timeout=60_000)

        def follow(name, within=main):
            within.get_by_role("link", name=name, exact=True).click()

        follow("Usage", page)
        shows("GONE_DISK")
        assert main.locator("svg g").count() == 30
        assert sum("GONE_DISK: 4 kB" in tip for tip in main.locator("svg title").all_text_contents()) == 10
        assert main.locator("rect.layer").first.bounding_box()["height"] > 50
        follow("scope", main.get_by_role("row").filter(has_text="LYON_DISK"))
        shows("Held at LYON_DISK: 1 kB")
        assert "demo" in cluster.cli(*page.locator("#command").inner_text().split()[1:]).stdout
        page.get_by_label("One scope").fill("dmeo")
        page.get_by_role("button", name="Find").click()
        shows("There is no scope 'dmeo'")
        expect(page.get_by_label("One scope")).to_have_value("dmeo")
        page.goto("/ui/#/usage?by=activity&measure=failed")
        follow(MARKUP)
        shows("GENEVA_DISK > LYON_DISK")
        shows("Copied: 500 B. Failed attempts: 3")
        follow("Reads")
        follow("demo:run")
        shows("1, the last")
    assert not errors
