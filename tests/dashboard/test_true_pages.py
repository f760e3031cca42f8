"""Pages say truly what is lost, what will be erased, and how old their figures are."""

import shlex

import pytest
from playwright.sync_api import expect

from tests.dashboard.browser import chromium, new_page

pytestmark = pytest.mark.slow
CLUSTER = {"grid": '[stores.A]\n[stores.B]\n[stores.C]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }'}
PATIENCE = {"timeout": 30_000}


@pytest.fixture(scope="module")
def browser():
    with chromium() as running:
        yield running


@pytest.fixture
def page(browser, cluster):
    page = new_page(browser, cluster)
    page.goto(cluster.json("dashboard", "--link")["url"])
    expect(page.get_by_role("heading", name="Throughput")).to_be_visible(**PATIENCE)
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


def test_a_file_that_another_dataset_keeps_is_not_shown_as_being_erased(page, cluster, tmp_path):
    at_two_stores(cluster, tmp_path, "going")
    cluster.client.create_dataset("demo:keeping")
    cluster.client.attach("demo:keeping", ["demo:going-0"])
    cluster.cli("erase", "demo:going")
    shown(page, "dataset?did=demo:going-0").to_contain_text("demo:going-0", **PATIENCE)
    expect(page.locator("main .banner")).to_have_count(0)
    shown(page, "dataset?did=demo:going-1").to_contain_text("demo:going is being erased", **PATIENCE)


def test_figures_that_are_not_renewed_while_someone_types_are_marked_as_old(page):
    shown(page, "stores").to_contain_text("Fill", **PATIENCE)
    page.locator("main input").first.focus()
    expect(page.get_by_role("alert")).to_contain_text("The figures below are old", timeout=60_000)
    page.locator("main input").first.blur()
    expect(page.get_by_role("alert")).to_be_hidden(timeout=60_000)


def test_a_searchs_command_finds_what_the_page_did_and_an_empty_rule_is_complete(page, cluster):
    cluster.client.create_dataset("demo:MixedCase")
    cluster.client.wait(cluster.client.add_rule("demo:MixedCase", where="A").id, timeout=60)
    shown(page, "datasets?q=mixedc").to_contain_text("demo:MixedCase", **PATIENCE)
    assert "demo:MixedCase" in cluster.cli(*shlex.split(page.locator("#command").text_content())[1:]).stdout
    shown(page, "dataset?did=demo:MixedCase").to_contain_text("100%", **PATIENCE)
