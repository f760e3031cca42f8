"""The dashboard in a real browser, on a cluster that has work and problems."""

import re

import pytest
from playwright.sync_api import expect

from tests.dashboard import busy
from tests.dashboard.browser import chromium, new_page

pytestmark = pytest.mark.slow
CLUSTER = {"settings": busy.SETTINGS, "grid": busy.GRID}
MARKUP = '<img src=x onerror="window.owned = true"><b>bold</b>'
expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser(cluster, tmp_path_factory):
    busy.start_work(cluster, unit=10)
    cluster.wait_until(lambda: not list(cluster.client.rules(state="REPLICATING")))
    busy.break_things(cluster, tmp_path_factory.mktemp("files"))
    cluster.client.add_rule("mei:skim.4mu.v12", where=busy.SICK, account="prod")
    cluster.wait_until(lambda: any(store["state"] == "sick" for store in cluster.client.get("/v1/stores")))
    cluster.wait_until(lambda: cluster.client.get("/v1/audit/VANCOUVER_DISK/dark"))
    with chromium() as running:
        yield running


@pytest.fixture
def visitor(browser, cluster):
    """Fails the test if a script throws, or if anything is asked of another server."""
    page, wrong = new_page(browser, cluster), []
    page.on("pageerror", wrong.append)
    page.on("request", lambda request: request.url.startswith(cluster.url) or wrong.append(request.url))
    page.on("console", lambda message: "Content Security Policy" in message.text and wrong.append(message.text))
    yield page
    page.context.close()
    assert wrong == []


@pytest.fixture
def page(visitor, cluster):
    visitor.goto(cluster.json("dashboard", "--link")["url"])
    expect(visitor.get_by_role("heading", name="Throughput")).to_be_visible()
    assert "token" not in visitor.url
    return visitor


def heading(page):
    return expect(page.get_by_role("heading", level=1))


def test_signing_in_and_out(visitor, cluster):
    visitor.goto("/")
    for password in ("wrong", cluster.profile.password):
        visitor.get_by_label("User name").fill("root")
        visitor.get_by_label("Password").fill(password)
        visitor.get_by_role("button", name="Sign in").click()
        expect(visitor.get_by_text("password is wrong" if password == "wrong" else "Throughput")).to_be_visible()
    visitor.get_by_role("button", name="Sign out").click()
    heading(visitor).to_have_text("Sign in")


def test_problems_come_first(page):
    problems = page.locator("main > :first-child")
    for text in (
        "1 sick store",
        busy.SICK,
        "stuck rules",
        "Files are lost",
        "1 lost file",
        "1 dark file",
        "1 quota near",
    ):
        expect(problems).to_contain_text(text)


def test_a_cause_leads_to_its_rules_and_on_to_the_store(page):
    page.get_by_role("link", name=f"Held up by {busy.SICK}").click()
    expect(page.locator("tbody tr")).to_have_count(1)
    page.locator("tbody a").first.click()
    expect(page.locator(".banner")).to_contain_text(busy.SICK)
    expect(page.locator("#command")).to_contain_text("kestrel rule explain")
    page.get_by_role("link", name=busy.SICK).first.click()
    expect(page.locator(".badge").first).to_have_text("sick")


def test_the_grid_counts_the_copies_and_zooms(page):
    expect(page.locator(".matrix th.bad")).to_have_text(["SAOPAULO DISK"])
    page.get_by_role("link", name=re.compile("GENEVA_DISK → CHICAGO_DISK: 100 copied")).click()
    heading(page).to_have_text("From GENEVA_DISK to CHICAGO_DISK")
    expect(page.locator(".matrix td")).to_have_text(["100"])


def test_lost_and_dark_files_show_their_evidence(page):
    page.get_by_role("link", name="Lost and dark").click()
    expect(page.get_by_role("link", name="amara:fit-results.root")).to_be_visible()
    page.get_by_role("link", name="VANCOUVER_DISK").click()
    expect(page.get_by_role("row", name="core.31337")).to_contain_text("suspected")
    expect(page.get_by_role("row", name="core.31337")).to_contain_text(re.compile(r"1 dump \(no\. \d+\)"))


def test_search_works_from_the_keyboard(page, cluster):
    rule = next(cluster.client.rules("prod:raw.2027.run4411"))
    for text, found in (("lyon_disk", "LYON_DISK"), (rule.id[:8], f"Rule {rule.id}"), ("TTBAR", "Datasets")):
        page.keyboard.press("/")
        page.keyboard.type(text)
        page.keyboard.press("Enter")
        heading(page).to_have_text(found)
    expect(page.locator("tbody a")).to_have_text(["higgs:mc.ttbar.v3"])
    page.get_by_label("Part of a name").fill("higgs:mc.*")
    page.keyboard.press("Enter")
    expect(page.locator("tbody a")).to_have_text(["higgs:mc.zjets.v7", "higgs:mc.ttbar.v3"])
    page.get_by_role("link", name="higgs:mc.ttbar.v3").click()
    expect(page.get_by_text("40 files")).to_be_visible()


def test_a_rule_is_made_after_its_dry_run_and_text_stays_text(page, cluster):
    did = "amara:calib.ecal.jan"
    page.goto(f"/ui/#/new-rule?did={did}")
    page.get_by_label("Where").fill("continent=atlantis")
    page.get_by_role("button", name="Dry run").click()
    expect(page.locator(".banner.bad")).to_contain_text("atlantis")
    page.get_by_label("Where").fill("")
    page.get_by_label("In words").fill("one copy on disk at Lyon")
    page.get_by_role("button", name="Dry run").click()
    expect(page.get_by_text("would be accepted")).to_be_visible()
    page.get_by_label("Comment").fill(MARKUP)
    expect(page.get_by_role("button", name="Make this rule")).to_have_count(0)
    assert not list(cluster.client.rules(did, account="root"))
    page.get_by_role("button", name="Dry run").click()
    page.get_by_role("button", name="Make this rule").click()
    expect(page.locator(".title .badge")).to_have_text("ok")
    expect(page.get_by_text(MARKUP)).to_be_visible()
    assert [rule.comment for rule in cluster.client.rules(did, account="root")] == [MARKUP]
    assert page.locator("main img, main b").count() == 0


def test_text_in_the_address_stays_text(page):
    page.goto(f"/ui/#/store?name={MARKUP}")
    expect(page.locator(".banner")).to_have_text(f"There is no store {MARKUP}.")


@pytest.mark.parametrize(("tab", "row"), [("Stores", "MUMBAI_DISK"), ("Quotas", "mei"), ("Rules", "skim.4mu")])
def test_lists_fit_a_phone(page, tab, row):
    page.set_viewport_size({"width": 390, "height": 800})
    page.get_by_role("navigation").get_by_role("link", name=tab).click()
    heading(page).to_have_text(tab)
    expect(page.get_by_role("row", name=row).first).to_be_visible()
    assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_old_figures_are_marked_while_the_api_is_away(page, cluster):
    with cluster.held("api"):
        expect(page.get_by_role("alert")).to_contain_text("The figures below are old")
    expect(page.get_by_role("alert")).to_be_hidden()


def test_a_page_of_remembered_figures_shows_their_age_and_notices_that_the_api_is_away(page, cluster):
    page.goto("/ui/#/quotas")
    heading(page).to_have_text("Quotas")
    expect(page.locator("#age")).to_have_text(re.compile(r"Updated 1\d s ago"))
    with cluster.held("api"):
        expect(page.get_by_role("alert")).to_contain_text("The figures below are old")


def test_a_lost_file_and_its_dataset_say_so(page):
    page.goto("/ui/#/dataset?did=amara:fit-results.root")
    expect(page.locator("main .banner.bad")).to_contain_text("It is lost")
    page.goto("/ui/#/dataset?did=amara:thesis.fits")
    expect(page.locator("main .banner.bad")).to_contain_text("1 of its files cannot be read")


def test_a_dataset_that_is_being_erased_and_its_files_say_so(page, cluster, tmp_path):
    (tmp_path / "draft").write_text("a draft")
    cluster.client.upload([tmp_path / "draft"], to="LYON_DISK", dataset="root:drafts")
    page.goto("/ui/#/dataset?did=root:draft")
    heading(page).to_have_text("root:draft")
    expect(page.get_by_role("row", name="LYON_DISK")).to_contain_text("available")
    expect(page.locator("main .banner")).to_have_count(0)
    cluster.client.post("/v1/erasures/root/drafts")
    for name in ("draft", "drafts"):
        page.goto(f"/ui/#/dataset?did=root:{name}")
        heading(page).to_have_text(f"root:{name}")
        expect(page.locator("main .banner.bad")).to_contain_text("root:drafts is being erased")
