import pytest

from kestrel.model import read_urls
from kestrel.model.errors import InvalidObject
from kestrel.model.stores import Store


@pytest.mark.parametrize(
    ("given", "kept"),
    [
        ("root://se:1094/data", "root://se:1094//data/"),
        ("roots://se//data/", "roots://se//data/"),
        ("root://[::1]:1094", "root://[::1]:1094//"),
        ("root://cache//root://origin:1094//data", "root://cache//root://origin:1094//data/"),
        ("file:///mnt/data", "file:///mnt/data/"),
        ("dcap://se:22125/pnfs/x", "dcap://se:22125/pnfs/x/"),
    ],
)
def test_an_address_has_one_spelling(given, kept):
    assert read_urls.checked("A", [given]) == read_urls.checked("A", [kept]) == (kept,)


@pytest.mark.parametrize(
    "urls",
    [
        ["se:1094/data"],
        ["https://se/data/"],
        ["root:///data/"],
        ["file://se/data/"],
        ["root://se:99999//data/"],
        ["root://se//data/../etc/"],
        ["root://se//data/?authz=x"],
        ["root://se//two words/"],
        ["root://one//data/", "root://two//data/"],
    ],
)
def test_what_is_no_address_is_refused(urls):
    with pytest.raises(InvalidObject, match="Store A"):
        read_urls.checked("A", urls)


def test_addresses_come_in_the_order_asked_and_each_once():
    store = Store(1, "A", "https://se/data/", read_urls=("root://se//data/", "http://se/data/"))
    roots = read_urls.roots_in(store, ["gsiftp", "root", "davs", "https", "http"])
    assert [read_urls.url_under(root, "a b") for root in roots] == [
        "root://se//data/a b",
        "https://se/data/a%20b",
        "http://se/data/a%20b",
    ]


def test_a_path_that_xrootd_would_cut_short_has_no_root_address():
    store = Store(1, "A", "https://se/data/", read_urls=("root://se//data/",))
    assert read_urls.roots_in(store, ["root", "https"], "run/a?b") == ["https://se/data/"]
    assert read_urls.roots_in(store, ["root"], "run/ab") == ["root://se//data/"]


@pytest.mark.parametrize(
    ("schemes", "attributes", "found"),
    [
        (["roots"], {}, ["roots://se//data/"]),
        (["roots", "root"], {}, ["root://se//data/"]),
        (["roots"], {"without_tls": "true"}, []),
    ],
)
def test_a_door_is_found_once_by_the_scheme_of_its_signed_urls(schemes, attributes, found):
    store = Store(id=1, name="A", url="https://se/data/", read_urls=("root://se//data/",), attributes=attributes)
    assert read_urls.roots_in(store, schemes) == found
