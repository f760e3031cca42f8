"""Filters and paths at the edge of what can be read get an answer or a refusal, and never a 500."""

import pytest


@pytest.fixture(scope="module", autouse=True)
def grid(root):
    grid = '[stores.A]\nurl = "https://127.0.0.1:1/"\n[accounts.root]\nscopes = ["s"]\nquotas = { A = "1TB" }\n'
    root.ok("POST", "/v1/apply", {"grid": grid})
    root.ok("POST", "/dids/s/d", {"type": "DATASET", "meta": {"n": 5}})
    for name in ("one", "two"):
        assert root("POST", f"/subscriptions/root/{name}", {"options": order({"scope": "none"})}).status_code == 201


def order(wanted):
    return {"filter": wanted, "replication_rules": [{"sentence": "one copy at A"}]}


def search(root, key, literal):
    return root("GET", "/dids/s/dids/search", params={"filters": f"[{{{key!r}: {literal}}}]"})


@pytest.mark.parametrize("key", ["n", "n.gt", "bytes.gt", "length", "created_at.gt"])
@pytest.mark.parametrize(
    "literal", ["9" * 5000, "0x" + "f" * 5000, repr("9" * 5000), repr("0." + "1" * 5000), "1e999"], ids=lambda x: x[:5]
)
def test_a_search_for_an_enormous_number_is_refused(root, key, literal):
    assert search(root, key, literal).status_code == 400


@pytest.mark.parametrize("key", ["n.lt", "bytes.lt"])
@pytest.mark.parametrize("text", ["9" * 1990, "9" * 1990 + "e999", "6." + "1" * 1990], ids=len)
def test_a_number_as_long_as_a_value_may_be_is_compared(root, key, text):
    assert search(root, key, repr(text)).text.strip() == '"d"'


def test_a_subscription_to_an_enormous_number_is_refused(root):
    body = b'{"options": {"filter": {"n": %s}, "replication_rules": [{"sentence": "one at A"}]}}' % (b"9" * 5000)
    assert root("POST", "/subscriptions/root/big", data=body).status_code == 400


@pytest.mark.parametrize("path", ["/subscriptions/root//rules", "/subscriptions//one/rules", "/subscriptions///rules"])
def test_an_empty_segment_names_nothing(root, path):
    assert root("GET", path).status_code == 404


def test_a_deeply_nested_value_is_refused_or_can_be_read_again(root):
    for depth in range(930, 1000, 3):
        value = b"[" * depth + b"]" * depth
        assert root("POST", "/dids/s/d/meta/deep", data=b'{"value": %b}' % value).status_code in (201, 400)
        assert root("GET", "/dids/s/d/meta").status_code == 200
        change = b'{"options": {"filter": {"n": %b}}}' % value
        assert root("PUT", "/subscriptions/root/one", data=change).status_code in (201, 400)
        assert root("GET", "/subscriptions").status_code == 200
