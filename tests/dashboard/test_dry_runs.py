"""The figures of a dry run, and of its refusal, are those of what then happens."""

import re

import pytest
from playwright.sync_api import expect

from tests.dashboard.browser import chromium, dry_run, signed_in

pytestmark = pytest.mark.slow
CLUSTER = {
    "grid": """
[stores.HOME]
[stores.TOKYO]
attributes = { continent = "asia", site = "tokyo" }
[stores.MUMBAI]
attributes = { continent = "asia", site = "mumbai" }
[accounts.root]
scopes = ["demo"]
quotas = { "HOME" = "1TB" }
"""
}
PATIENCE = {"timeout": 30_000}


@pytest.fixture(scope="module")
def page(cluster, tmp_path_factory):
    """There is a container of two datasets, which share three of four files of 100 kB."""
    folder = tmp_path_factory.mktemp("files")
    for number in range(4):
        (folder / f"f{number}").write_bytes(bytes([number]) * 100_000)
    cluster.client.upload(sorted(folder.iterdir()), to="HOME", dataset="demo:all")
    cluster.client.create_dataset("demo:some")
    cluster.client.attach("demo:some", [f"demo:f{number}" for number in range(3)])
    cluster.cli("dataset", "create", "demo:box", "--container")
    cluster.client.attach("demo:box", ["demo:all", "demo:some"])
    with chromium() as browser:
        yield signed_in(browser, cluster)


def limit(cluster, asia="1TB", tokyo="1TB", mumbai="1TB"):
    for where, size in {"continent=asia": asia, "TOKYO": tokyo, "MUMBAI": mumbai}.items():
        cluster.cli("quota", "set", "root", where, size)


def test_a_file_in_two_datasets_counts_once(page, cluster):
    page.goto("/ui/#/dataset?did=demo:box")
    expect(page.get_by_text("4 files, 400 kB", exact=True)).to_be_visible(**PATIENCE)
    limit(cluster, asia="700kB")
    dry_run(page, "demo:box", "continent=asia", 2).to_contain_text("needs 800 kB", **PATIENCE)
    limit(cluster, asia="800kB")
    outcome = dry_run(page, "demo:box", "continent=asia", 2)
    for text in ("would be accepted", "Data4 files, 400 kB", "To move800 kB"):
        outcome.to_contain_text(text, **PATIENCE)


def test_a_mistyped_value_is_refused_wherever_it_stands(page, cluster):
    limit(cluster)
    for where in (r"continent=asia\site=tokio", "site=mumbai|site=tokio"):
        dry_run(page, "demo:all", where).to_contain_text("Did you mean tokyo", **PATIENCE)
    dry_run(page, "demo:all", r"continent=asia\site=osaka")
    expect(page.locator(".banner.warn")).to_have_text("No store has site=osaka at present.", **PATIENCE)


def test_a_refusal_gives_the_shortfall_at_each_store(page, cluster):
    limit(cluster, tokyo="399900B", mumbai="100kB")
    dry_run(page, "demo:all", "continent=asia", 2).to_contain_text("short of", **PATIENCE)
    said = page.locator(".banner.bad").text_content()
    wanted = re.findall(r"limit on (\w+)\.\s+That limit is (.*?) short of the (.*?) that would do", said)
    assert wanted == [("MUMBAI", "300 kB", "400 kB"), ("TOKYO", "100 B", "400 kB")]
    limit(cluster, tokyo="400kB", mumbai="400kB")
    dry_run(page, "demo:all", "continent=asia", 2).to_contain_text("would be accepted", **PATIENCE)
