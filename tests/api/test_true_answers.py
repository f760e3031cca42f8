"""What a caller sends is used or refused, and a listing is whole."""

import json

import psycopg
import pytest

from kestrel.api import replies
from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import erasures
from kestrel.catalogue.views import history
from kestrel.model.counts import LockStatus
from kestrel.model.names import Did
from tests.support.api import in_each_cell

GRID = '[stores.A]\nurl = "https://127.0.0.1:1/"\n[accounts.root]\nscopes = ["s"]\nquotas = { A = "1TB" }\n'
FILE = {"scope": "s", "name": "f0"}


@pytest.fixture(scope="module", autouse=True)
def grid(root):
    root.ok("POST", "/v1/apply", {"grid": GRID})
    root.ok("POST", "/dids/s/d", {"type": "DATASET"})
    files = [{"did": f"s:f{n}", "bytes": 10, "adler32": "0000000a"} for n in range(3)]
    root.ok("POST", "/v1/uploads", {"store": "A", "dataset": "s:d", "files": files})


@pytest.fixture
async def db(catalogue_url):
    await (db := Database(catalogue_url)).refresh_grid()
    yield db
    db.close()


def search(root, **conditions):
    return root("GET", "/dids/s/dids/search", params={"filters": repr([conditions])})


def test_a_long_pattern_is_refused(root):
    assert root("GET", "/v1/held/files", params={"account": "root", "pattern": "[" * 5000}).status_code == 400


def test_a_long_text_is_not_worked_on_once_for_each_item(root):
    reply = root("POST", "/replicas/bad/dids", {"rse": "x" * 20_000, "dids": [FILE] * 200})
    assert reply.status_code == 400 and len(reply.content) < 1000
    assert root("POST", "/v1/downloads", {"dids": ["s:d"], "where": "|".join("A" * 2000)}).ok


@pytest.mark.parametrize("condition", [{"charge.gt": "0"}, {"charge.gte": "+1"}, {"field.lt": "2"}])
def test_a_number_may_have_been_set_with_a_sign_or_a_bare_point(root, condition):
    root.ok("POST", "/dids/s/d/meta", {"meta": {"charge": "+1", "field": ".5"}})
    assert search(root, **condition).json() == "d"


def test_a_search_by_a_column_that_only_rucio_keeps_is_refused_unless_data_has_that_key(root):
    assert "closed_at" in search(root, **{"closed_at.gte": "2020-01-01"}).json()["ExceptionMessage"]
    assert "complete" in search(root, complete=True).json()["ExceptionMessage"]
    root.ok("POST", "/dids/s/d/meta", {"meta": {"complete": True}})
    assert search(root, complete=True).json() == "d"
    root.ok("POST", "/dids/s/d/meta", {"meta": {"hidden": "yes"}})
    assert search(root, hidden="yes", name="d%").json() == "d"


@pytest.mark.parametrize("key", ["hidden", "transient"])
def test_a_flag_of_rucios_is_false_until_it_is_set(root, key):
    def found(**conditions):
        reply = search(root, name=f"{key}.*", **conditions)
        assert reply.ok
        return [json.loads(line).partition(".")[2] for line in reply.text.splitlines()]

    root.ok("POST", f"/dids/s/{key}.unset", {"type": "DATASET"})
    assert found(**{key: False}) == ["unset"] and not found(**{key: True})
    for name, value in {"on1": True, "on2": "True", "on3": 1, "off1": False, "off2": "false", "off3": "0"}.items():
        root.ok("POST", f"/dids/s/{key}.{name}", {"type": "DATASET", "meta": {key: value}})
    on, off = ["on1", "on2", "on3"], ["off1", "off2", "off3", "unset"]
    for same, other, spellings in (on, off, (True, "true", "True", 1)), (off, on, (False, "false", "False", "0")):
        for value in spellings:
            assert found(**{key: value}) == same and found(**{f"{key}.ne": value}) == other


@pytest.mark.parametrize("key", ["closed_at", "deleted_at", "accessed_at", "access_cnt"])
def test_one_did_with_a_key_that_rucio_works_out_does_not_make_the_others_look_as_if_they_lacked_it(root, key):
    root.ok("POST", "/dids/s/d/meta", {"meta": {key: "2021"}})
    assert "does not keep" in search(root, type="container", **{f"{key}.gte": "2020"}).json()["ExceptionMessage"]


def test_rules_are_listed_by_a_scope_with_a_wildcard(root):
    [rule] = root.ok("POST", "/v1/rules", {"rules": [{"did": "s:d", "where": "A"}]})
    assert rule["id"] in [one["id"] for one in root.ok("GET", "/rules/?scope=s*")]


def test_a_rule_is_listed_as_stuck_as_soon_as_it_shows_so(root, catalogue_url):
    """No evaluator runs, so nothing is announced."""
    [rule] = root.ok("POST", "/v1/rules", {"rules": [{"did": "s:f0", "where": "A"}]})
    its = f"FROM rules WHERE uuid = '{rule['id']}'"
    in_each_cell(catalogue_url, f"DELETE FROM pending WHERE rule = (SELECT id {its})")
    lost = f"'rule', id, {LockStatus.STUCK:d}, 0, 1, 10"
    in_each_cell(catalogue_url, f"INSERT INTO counters (kind, subject, part, shard, files, bytes) SELECT {lost} {its}")
    assert root.ok("GET", f"/rules/{rule['id']}")["state"] == "STUCK"
    for others in ("&account=root", "&scope=s", ""):
        assert [one["id"] for one in root.ok("GET", f"/rules/?state=STUCK{others}") or ()] == [rule["id"]]


@pytest.mark.parametrize(
    ("path", "hint"),
    [
        ("/v1/events?kind=rule.added&kind=file.lots", "Did you mean file.lost?"),
        ("/v1/events?kind=rules&after=now", "Did you mean rule?"),
        ("/v1/events?kind=rule.replicating", "no kind of event"),
        ("/rules/?did_type=datset", "DATASET"),
        ("/rules/?subscription_id=raw", "subscription_id"),
    ],
)
def test_a_filter_that_nothing_could_meet_is_refused(root, path, hint):
    reply = root("GET", path)
    assert reply.status_code == 400 and hint in reply.json()["ExceptionMessage"]


def test_a_file_is_not_attached_as_one_of_another_size_or_checksum(root):
    root.ok("POST", "/dids/s/merged", {"type": "DATASET"})
    for wrong in ({"bytes": 7}, {"bytes": 10, "adler32": "1"}):
        assert "FileConsistencyMismatch" in root("POST", "/dids/s/merged/dids", {"dids": [FILE | wrong]}).text
    root.ok("POST", "/dids/s/merged/dids", {"dids": [FILE | {"bytes": 10, "adler32": "0000000A", "md5": None}]})


def test_false_as_text_does_not_offer_a_dataset_to_the_subscriptions_anew(root, catalogue_url):
    order = {"filter": {"scope": ["s"]}, "replication_rules": [{"copies": 1, "rse_expression": "A"}]}
    assert root("POST", "/subscriptions/root/all", {"options": order}).ok

    def offered(value):
        status = root("POST", "/dids/s/d/meta/is_new", {"value": value}).status_code
        return status, len(in_each_cell(catalogue_url, "SELECT did FROM unmatched WHERE anew"))

    assert [offered("false"), offered("perhaps"), offered("true")] == [(201, 0), (400, 0), (201, 1)]


def test_a_subscription_is_listed_as_inactive_while_it_has_expired(root, catalogue_url):
    path = "/subscriptions/root/brief"
    order = {"filter": {"scope": ["none"]}, "replication_rules": [{"copies": 1, "rse_expression": "A"}]}
    assert root("POST", path, {"options": order}).ok
    with psycopg.connect(catalogue_url) as connection:
        connection.execute(
            "UPDATE subscriptions SET expires_at = catalogue_now() - interval '1 day' WHERE name = 'brief'"
        )
    assert json.loads(root("GET", path).text)["state"] == "INACTIVE"
    assert root("PUT", path, {"options": {"lifetime": 1}}).ok
    assert json.loads(root("GET", path).text)["state"] == "ACTIVE"


@pytest.mark.one_cell
async def test_a_page_of_erasures_is_full_although_one_ends_while_it_is_read(root, db, monkeypatch):
    for number in range(3):
        root.ok("POST", f"/dids/s/dated{number}", {"type": "DATASET", "lifetime": 3600})
    rows = Tx.rows

    async def with_an_undo(tx, statement, *arguments):
        if statement == erasures.SQL.of_dids:
            root("DELETE", "/v1/erasures/s/dated0")
        return await rows(tx, statement, *arguments)

    monkeypatch.setattr(Tx, "rows", with_an_undo)
    page = await db.read(lambda tx: erasures.page(tx, account=None, after=0, size=2))
    assert [row["did"] for row in page] == ["s:dated1", "s:dated2"]


async def test_the_history_of_a_datasets_files_comes_in_pages_of_bounded_size(root, db, monkeypatch):
    for number in range(12):
        root.ok("POST", f"/dids/s/f{number % 3}/meta/step", {"value": number})
    whole = [
        one.id for page in [page async for page in history.pages(db, Did("s", "d"), with_files=True)] for one in page
    ]
    monkeypatch.setattr(history, "PAGE", 2)
    monkeypatch.setattr(history, "EVENTS_A_PAGE", 3, raising=False)
    pages = [page async for page in history.pages(db, Did("s", "d"), with_files=True)]
    assert len(whole) >= 12 and [one.id for page in pages for one in page] == whole
    assert max(map(len, pages)) == 3


async def test_a_listing_that_has_long_had_nothing_to_say_shows_that_it_is_alive(monkeypatch):
    async def pages():
        for page in ([1], [2], [], [], [3]):
            yield page

    monkeypatch.setattr(replies, "LONGEST_SILENCE", -1, raising=False)
    chunks = [chunk async for chunk in (await replies.stream_lines(pages())).body]
    assert all(chunks) and [json.loads(line) for line in b"".join(chunks).splitlines() if line] == [1, 2, 3]
