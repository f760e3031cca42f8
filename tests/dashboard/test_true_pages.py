"""Pages say truly what is lost, what will be erased, and how old their figures are."""

import shlex

import pytest
from playwright.sync_api import expect

from tests.dashboard.browser import chromium, dry_run, signed_in

pytestmark = pytest.mark.slow
STORES = "[stores.A]\n[stores.B]\n[stores.C]\n[stores.SICK]\n"
CLUSTER = {"grid": STORES + '[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }'}
PATIENCE = {"timeout": 30_000}


@pytest.fixture(scope="module")
def browser():
    with chromium() as running:
        yield running


@pytest.fixture
def page(browser, cluster):
    page = signed_in(browser, cluster)
    yield page
    page.context.close()


def shown(page, address):
    page.goto(f"/ui/#/{address}")
    return expect(page.locator("main"))


def at_two_stores(cluster, folder, dataset, where="A|B"):
    for number in range(2):
        (folder / f"{dataset}-{number}").write_bytes(b"physics")
    cluster.client.upload(sorted(folder.iterdir()), to="A", dataset=f"demo:{dataset}")
    cluster.client.wait(cluster.client.add_rule(f"demo:{dataset}", where=where, copies=2).id, timeout=60)


def lose(cluster, name, store):
    cluster.client.post("/replicas/bad/dids", {"rse": store, "dids": [{"scope": "demo", "name": name}], "reason": "x"})


def destroy(cluster, name, stores):
    for store in stores:
        for path in cluster.store_root(store).rglob(f"*{name}*"):
            path.unlink()


def test_a_dataset_at_several_stores_and_its_container_say_that_a_file_is_lost(page, cluster, tmp_path):
    at_two_stores(cluster, tmp_path, "spread")
    cluster.cli("dataset", "create", "demo:all", "--container")
    cluster.client.attach("demo:all", ["demo:spread"])
    destroy(cluster, "spread-0", "AB")
    for store in "AB":
        lose(cluster, "spread-0", store)
    for did in ("demo:spread", "demo:all"):
        shown(page, f"dataset?did={did}").to_contain_text(did, **PATIENCE)
        expect(page.locator("main .banner.bad")).to_contain_text("1 of its files cannot be read", **PATIENCE)


def test_a_file_whose_good_copy_is_in_a_downtime_is_not_called_lost(page, cluster, tmp_path):
    at_two_stores(cluster, tmp_path, "safe", "A|C")
    cluster.cli("store", "downtime", "C", "--for", "1h")
    with cluster.held("mover"):
        destroy(cluster, "safe-0", "A")
        lose(cluster, "safe-0", "A")
        shown(page, "dataset?did=demo:safe-0").to_contain_text("No copy can be read now.", **PATIENCE)


def test_a_dataset_under_delete_after_says_when_it_is_to_be_erased(page, cluster, tmp_path):
    at_two_stores(cluster, tmp_path, "dated")
    cluster.cli("rule", "add", "demo:dated", "one copy at B, delete after 3 days")
    shown(page, "dataset?did=demo:dated").to_contain_text("demo:dated is to be erased in 3 d", **PATIENCE)
    cluster.cli(*shlex.split(page.locator("main .banner code").text_content())[1:])
    expect(page.locator("main .banner")).to_have_count(0, **PATIENCE)


def test_a_file_that_another_dataset_keeps_is_not_shown_as_being_erased(page, cluster, tmp_path):
    at_two_stores(cluster, tmp_path, "going")
    cluster.client.create_dataset("demo:keeping")
    cluster.client.attach("demo:keeping", ["demo:going-0"])
    cluster.cli("erase", "demo:going", "--yes")
    shown(page, "dataset?did=demo:going-0").to_contain_text("demo:going-0", **PATIENCE)
    expect(page.locator("main .banner")).to_have_count(0)
    shown(page, "dataset?did=demo:going-1").to_contain_text("demo:going is being erased", **PATIENCE)


def test_figures_that_are_not_renewed_while_text_is_selected_are_marked_as_old(page):
    shown(page, "stores").to_contain_text("Fill", **PATIENCE)
    page.locator("main h1").select_text()
    expect(page.get_by_role("alert")).to_contain_text("The figures below are old", timeout=60_000)
    page.evaluate("getSelection().removeAllRanges()")
    expect(page.get_by_role("alert")).to_be_hidden(timeout=60_000)


def test_a_searchs_command_finds_what_the_page_did_and_an_empty_rule_is_complete(page, cluster):
    cluster.client.create_dataset("demo:MixedCase")
    cluster.client.wait(cluster.client.add_rule("demo:MixedCase", where="A").id, timeout=60)
    shown(page, "datasets?q=mixedc").to_contain_text("demo:MixedCase", **PATIENCE)
    assert "demo:MixedCase" in cluster.cli(*shlex.split(page.locator("#command").text_content())[1:]).stdout
    shown(page, "dataset?did=demo:MixedCase").to_contain_text("100%", **PATIENCE)


def test_one_slow_answer_does_not_freeze_a_page(page, cluster):
    shown(page, "stores").to_contain_text("Fill", **PATIENCE)
    with cluster.paused("api"):
        page.wait_for_timeout(18_000)
        expect(page.get_by_role("alert")).to_contain_text("The figures below are old")
    expect(page.get_by_role("alert")).to_be_hidden(**PATIENCE)
    cluster.cli("store", "downtime", "B", "--for", "1h")
    try:
        expect(page.get_by_role("row", name="B disk")).to_contain_text("downtime", timeout=15_000)
    finally:
        cluster.cli("store", "downtime", "B", "--cancel")


def test_a_form_stays_fresh_and_keeps_what_was_typed(page, cluster):
    cluster.client.create_dataset("demo:formed")
    dry_run(page, "demo:formed", "A|B").to_contain_text("would be accepted", **PATIENCE)
    page.wait_for_timeout(32_000)
    assert page.locator("main.stale").count() == 0 and page.get_by_role("button", name="Make this rule").is_visible()
    page.locator("[aria-live] dd a").first.click()
    expect(page.get_by_role("heading", name="Copies arriving")).to_be_visible(**PATIENCE)
    page.go_back()
    expect(page.get_by_label("Where")).to_have_value("A|B", **PATIENCE)
    page.get_by_label("In words").fill("one copy at A")
    page.get_by_role("button", name="Dry run").click()
    expect(page.locator(".banner.bad")).to_contain_text("Fill in either “In words”, or “Where”")


def test_a_dry_run_warns_of_lost_files_and_of_a_sick_store(page, cluster, tmp_path):
    at_two_stores(cluster, tmp_path, "holed")
    destroy(cluster, "holed-0", "AB")
    for store in "AB":
        lose(cluster, "holed-0", store)
    shown(page, "dataset?did=demo:holed").to_contain_text("cannot be read", **PATIENCE)
    with cluster.faulty("SICK", "down"):
        cluster.client.add_rule("demo:holed-1", where="SICK")
        cluster.wait_until(lambda: cluster.client.store("SICK")["state"] == "sick", timeout=120)
        outcome = dry_run(page, "demo:holed", "SICK")
        for text in ("would be accepted", "1 of its files cannot be read", "SICK sick"):
            outcome.to_contain_text(text, **PATIENCE)
    dry_run(page, "demo:holed-0", "A").to_contain_text("It is lost", **PATIENCE)


@pytest.mark.parametrize(("view", "right"), [("stores", "A"), ("quotas", "root"), ("rules", "root")])
def test_a_mistyped_filter_can_be_mended_where_it_was_typed(page, view, right):
    page.goto(f"/ui/#/{view}")
    expect(page.get_by_role("heading", level=1)).to_have_text(view.title(), **PATIENCE)
    for text, banners in (("nobody", 1), (right, 0)):
        page.locator("main input").fill(text)
        page.keyboard.press("Enter")
        expect(page.locator("main .banner.bad")).to_have_count(banners, **PATIENCE)
        expect(page.locator("main input")).to_have_value(text)


def test_a_search_finds_a_file_by_its_whole_name_and_the_datasets_of_a_scope(page, cluster, tmp_path):
    at_two_stores(cluster, tmp_path, "sought")
    for text, found in (("demo:sought-1", "demo:sought-1"), ("sought-0", "demo:sought-0"), ("demo", "demo:sought")):
        page.get_by_role("searchbox").fill(text)
        page.keyboard.press("Enter")
        expect(page.get_by_role("link", name=found, exact=True)).to_be_visible(**PATIENCE)
        assert found in cluster.cli(*shlex.split(page.locator("#command").text_content())[1:]).stdout
