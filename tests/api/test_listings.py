"""Look-ups and listings that span many pages, on bulk-loaded files."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

import psycopg
import pytest
import requests

from benchmarks import background
from kestrel.catalogue.copies.lookups import PAGE
from tests.support.api import cell_urls, running_api
from tests.support.cluster import Cluster

PLACES = {"NEAR": "bern", "FAR": "lima", "NEIGHBOUR": "lyon", "TAPE": "bern", "SICK": "bern", "DOWN": "bern"}
BIG, EXACT = background.Dataset("big", 2 * PAGE + 7, ("FAR",)), background.Dataset("exact", PAGE, ("NEAR",))
SMALL = [background.Dataset(f"small{n}", n % 3, ("NEAR",)) for n in range(450)]
EVERYWHERE = background.Dataset("everywhere", 1, tuple(PLACES))
LOADED = [BIG, EXACT, *SMALL, EVERYWHERE]


def named(*names):
    return [{"scope": "s", "name": name} for name in names]


def files_of(*datasets):
    return [dataset.file(n) for dataset in datasets for n in range(dataset.files)]


@pytest.fixture(scope="module", autouse=True)
def loaded(root, catalogue_url):
    stores = "".join(
        f'[stores.{name}]\nurl = "https://127.0.0.1:1/{name}"\nsite = "{site}"\n'
        f'continent = "{"america" if site == "lima" else "europe"}"\ntype = "{"tape" if name == "TAPE" else "disk"}"\n'
        for name, site in PLACES.items()
    )
    root.ok("POST", "/v1/apply", {"grid": stores + '[accounts.root]\nscopes = ["s"]\nquotas = { "*" = "1TB" }'})
    background.load(catalogue_url, "s", LOADED, container="all", jobs=1)
    for url in cell_urls(catalogue_url):
        with psycopg.connect(url) as connection:
            connection.execute("UPDATE stores SET sick_reading_since = catalogue_now() WHERE name = 'SICK'")
    with psycopg.connect(catalogue_url) as connection:
        connection.execute("UPDATE stores SET downtimes = ARRAY[[wall_now(), NULL]] WHERE name = 'DOWN'")
    root.ok("PUT", "/v1/settings", {})  # It returns once all cells have the grid.


def test_every_file_beneath_a_container_is_listed_once_though_datasets_share_them(root):
    for name in ("again", "once-more"):
        root.ok("POST", f"/dids/s/{name}", {"type": "DATASET", "dids": named(*files_of(BIG)[5:], *files_of(*SMALL))})
    root.ok("POST", "/dids/s/top", {"type": "CONTAINER", "dids": named("all", "again", "once-more", "big")})
    wanted = Counter(files_of(*LOADED))
    assert Counter(file["name"] for file in root.ok("GET", "/dids/s/top/files")) == wanted
    listed = root.ok("POST", "/replicas/list", {"dids": named("top", "exact", BIG.file(0), BIG.file(9))})
    assert Counter(file["name"] for file in listed) == wanted and all(file["rses"] for file in listed)


@pytest.mark.parametrize("dataset", [BIG, EXACT, SMALL[0]], ids=["big", "exact", "empty"])
def test_a_datasets_members_are_listed_in_full(root, dataset):
    for listing in ("dids", "files"):
        assert [one["name"] for one in root.ok("GET", f"/dids/s/{dataset.name}/{listing}")] == files_of(dataset)


@pytest.mark.parametrize("query", ["pattern=exa*", "pattern=*xac*&scope=s"])
def test_the_dashboard_finds_a_dataset_by_part_of_its_name(root, query):
    assert [(one["did"], one["files"]) for one in root.ok("GET", f"/v1/overview/datasets?{query}")] == [
        ("s:exact", PAGE)
    ]


def test_metalink_names_each_collection_that_was_asked_for(root):
    accept = {"Accept": "application/metalink4+xml"}
    reply = root("POST", "/replicas/list", {"dids": named("all", "exact", EXACT.file(1))}, accept)
    files = {file.get("name"): file for file in ElementTree.fromstring(reply.text)}
    assert set(files) == set(files_of(*LOADED))
    for name, parents in (
        (EXACT.file(0), {"s:all", "s:exact"}),
        (EXACT.file(1), {"s:all", "s:exact"}),
        (BIG.file(0), {"s:all"}),
    ):
        assert {did.text for did in files[name].find("{*}parents")} == parents
        assert "?authz=" in files[name].find("{*}url").text


def test_stores_are_offered_healthy_first_then_disk_then_nearest(root):
    def order(**options):
        body = {"dids": named(EVERYWHERE.file(0)), "client_location": {"site": "bern"}, **options}
        (file,) = root.ok("POST", "/replicas/list", body)
        assert "?" not in "".join(file["pfns"])
        return [pfn["rse"] for pfn in file["pfns"].values()]

    assert order() == ["NEAR", "NEIGHBOUR", "FAR", "TAPE", "SICK"]
    assert order(rse_expression="site=bern") == ["NEAR", "TAPE", "SICK"]
    assert {order(client_location=None)[0] for _ in range(60)} == {"NEAR", "NEIGHBOUR", "FAR"}
    root.ok("POST", "/rses/FAR/distances/NEAR", {"distance": 1})
    assert order()[:3] == ["NEAR", "FAR", "NEIGHBOUR"]


def test_merged_look_ups_each_get_their_own_answer(root):
    names = files_of(EXACT)[:100]
    with ThreadPoolExecutor(16) as pool:
        answers = pool.map(lambda name: root.ok("POST", "/replicas/list", {"dids": named("absent", name)}), names)
        assert [[file["name"] for file in answer] for answer in answers] == [[name] for name in names]


def test_rules_are_listed_in_full_and_filtered(root):
    rules = root.ok("GET", "/accounts/root/rules")
    ordered = (
        list if Cluster.cells == 1 else sorted
    )  # Several cells' are merged by their dates, which are made up here.
    assert ordered(rule["name"] for rule in rules) == ordered(dataset.name for dataset in LOADED)
    (unmet,) = root.ok("POST", "/v1/rules", {"rules": [{"did": "s:exact", "where": "FAR"}]})
    rules = root.ok("GET", "/accounts/root/rules")
    # No evaluator runs here, so the dataset that an earlier test linked into a container may still be pending.
    assert {rule["id"] for rule in rules if rule["state"] != "OK" and rule["name"] != "big"} == {unmet["id"]}
    for state in ("OK", "REPLICATING", "STUCK"):
        assert root.ok("GET", f"/rules/?state={state[0]}") == [rule for rule in rules if rule["state"] == state]
    (rule,) = root.ok("GET", "/dids/s/big/rules")
    assert len(root.ok("GET", f"/rules/{rule['id']}/locks")) == rule["locks_ok_cnt"] == BIG.files


@pytest.mark.parametrize("name", ["big", pytest.param("all", marks=pytest.mark.one_cell)])
def test_a_listing_that_fails_part_way_is_not_mistaken_for_a_whole_one(catalogue_url, tmp_path, name):
    failing = """
from kestrel.catalogue.copies import lookups
read, pages = lookups._read_page, iter([True, True, False])
lookups._read_page = lambda tx, **page: read(tx if next(pages) else None, **page)
"""
    with running_api(catalogue_url, tmp_path, failing) as root, pytest.raises(requests.RequestException):
        root("GET", f"/dids/s/{name}/files")
    assert "an answer was cut short" in (tmp_path / "api.log").read_text()
