"""The routes of names, uploads and look-ups, with each name in a chosen cell."""

from itertools import count
from uuid import uuid4

import pytest

from kestrel.model.directory import key_of
from kestrel.model.names import Did
from tests.cells.test_api_frame import numbered, sql
from tests.support.api import cell_urls, running_api
from tests.support.cluster import Cluster, wait_until
from tests.support.database import fresh_database

PROBES = """
import asyncio
from collections import Counter
from copy import copy
from kestrel.api.cells import name_cells
from kestrel.api.call import Call
from kestrel.api.routes.copies import rucio_uploads
from kestrel.api.table import Who, route
from kestrel.catalogue.db.across import Crossing
from kestrel.catalogue.db.directory import Directory
from kestrel.decisions.files.births import Birth
from kestrel.model.names import Did

COUNTS, OVERLOOKED = Counter(), set()

def count(owner, name):
    original = getattr(owner, name)
    setattr(owner, name, lambda *given: COUNTS.update([name]) or original(*given))

count(Crossing, "prepare")
count(Directory, "_ask_one")

async def locate(call, names, locate=name_cells.locate):
    found = await locate(call, names)
    for did in OVERLOOKED & found.keys():
        del found[did]
        OVERLOOKED.remove(did)
    return found

name_cells.locate = locate

async def new_upload(call, store, file, new_upload=rucio_uploads._new_upload):
    if file.name == "ending":
        ending = "UPDATE dids SET state = 'abandoned' WHERE id = $1"
        await call.context.db.cell(file.id >> 48).run(lambda tx: tx.execute(ending, file.id))
    return await new_upload(call, store, file)

rucio_uploads._new_upload = new_upload

def act_as(call, sign_in, act_as=Call.act_as):
    if b"x-stale" in call.request.headers:
        grid = call.context.db.grid = copy(call.grid)
        grid.cells, grid.version = {}, -1
    act_as(call, sign_in)

Call.act_as = act_as

@route("GET", "/overlook/{scope}/{name}", Who.USER)
async def overlook(call: Call, scope: str, name: str) -> None:
    OVERLOOKED.add(Did(scope, name))

@route("GET", "/counts", Who.USER)
async def counts(call: Call) -> dict[str, int]:
    return {name: COUNTS.pop(name) for name in list(COUNTS)}

@route("GET", "/crowd/{scope}", Who.USER)
async def crowd(call: Call, scope: str) -> list[list[int]]:
    names = [Did(scope, f"crowd{n}") for n in range(50)]
    claimed = await asyncio.gather(*(name_cells.claim(call, [Birth(name)]) for name in names))
    located = await asyncio.gather(*(name_cells.locate(call, [name]) for name in names))
    return [[one[name] for one, name in zip(answers, names)] for answers in (claimed, located)]
"""
GRID = '[stores.A]\nurl = "https://127.0.0.1:1/A"\n[accounts.root]\nquotas = { "*" = "1TB" }'
SCOPES = (f"s{n}" for n in count())


@pytest.fixture(scope="module")
def urls(postgres_server):
    with pytest.MonkeyPatch.context() as patch, fresh_database(postgres_server) as url:
        patch.setattr(Cluster, "cells", 3)
        yield cell_urls(url)


@pytest.fixture(scope="module")
def root(urls, tmp_path_factory):
    with running_api(urls[0], tmp_path_factory.mktemp("api"), PROBES) as http:
        http.ok("POST", "/v1/apply", {"grid": GRID})
        yield http


class Scope:
    """A name's last character is its cell. Its first says whether it is a file, a dataset or a container."""

    def __init__(self, root, urls):
        self.root, self.urls, self.name = root, urls, next(SCOPES)
        root.ok("POST", f"/accounts/root/scopes/{self.name}")

    def named(self, *names):
        for name in (name for name in names if name[-1].isdigit()):
            claim = "INSERT INTO directory VALUES (%s, %s) ON CONFLICT DO NOTHING"
            sql(self.urls[0], claim, key_of(Did(self.name, name)), int(name[-1]))
        return [{"scope": self.name, "name": name} for name in names]

    def path(self, name, tail=""):
        return f"/dids/{self.name}/{name}{tail}"

    def new(self, name, *members):
        return self.named(name)[0] | {
            "type": "DATASET" if name[0] == "d" else "CONTAINER",
            "dids": self.named(*members),
        }

    def create(self, *names):
        self.root.ok("POST", "/dids", list(map(self.new, names)))

    def start(self, *names, dataset=None, **options):
        files = [{"did": f"{self.name}:{one['name']}", "bytes": 5, "adler32": "0000000a"} for one in self.named(*names)]
        body = {"store": "A", "files": files, "dataset": dataset and f"{self.name}:{dataset}"}
        return self.root("POST", "/v1/uploads", body, **options)

    def upload(self, *names, **options):
        assert [ticket["error"] for ticket in self.start(*names, **options).json()] == [None] * len(names)

    def attach(self, parent, *members, method="POST", **options):
        return self.root(method, self.path(parent, "/dids"), {"dids": self.named(*members)}, **options)

    def detach(self, *names, **options):
        return self.attach(*names, method="DELETE", **options)

    def members(self, name):
        return sorted(one["name"] for one in self.root.ok("GET", self.path(name, "/dids")))

    def look_up(self, *names):
        lines = self.root.ok("POST", "/replicas/list", {"dids": self.named(*names), "resolve_parents": True})
        return [(line["name"], len(line["parents"])) for line in lines]


@pytest.fixture
def scope(root, urls):
    return Scope(root, urls)


def test_uploads_give_their_dataset_parts_and_are_found_in_the_order_asked(root, scope):
    scope.create("d1")
    scope.upload("f2", "f0", "f1", dataset="d1")
    assert scope.look_up("f2", "nothing", "f0", "f1") == [("f2", 0), ("f0", 0), ("f1", 0)]
    assert scope.look_up("d1", "f2") == [("f2", 1), ("f0", 1), ("f1", 1)]
    shown = root.ok("GET", scope.path("d1"))
    assert (shown["length"], shown["bytes"]) == (3, 15)
    assert [one["name"] for one in root.ok("GET", scope.path("d1", "/files"))] == ["f0", "f1", "f2"]
    assert [one["name"] for one in root.ok("GET", scope.path("f2", "/parents"))] == ["d1"]


def test_usual_calls_do_not_cross_and_share_their_questions_to_the_directory(root, scope):
    scope.create("d1")
    scope.upload("fa2", dataset="d1")
    scope.upload("fb2")
    root.ok("GET", "/counts")
    assert scope.look_up("fa2") and not root.ok("GET", "/counts")
    scope.upload("fc2", dataset="d1")
    assert scope.attach("d1", "fb2").ok
    scope.create("d2")
    assert root.ok("GET", "/counts") == {"_ask_one": 3}
    claimed, located = root.ok("GET", f"/crowd/{scope.name}")
    assert claimed == located and root.ok("GET", "/counts") == {"_ask_one": 2}


def test_a_refusal_in_one_cell_undoes_the_call_in_all(root, scope):
    scope.create("d1", "dtaken2")
    scope.upload("f0", "f1")
    scope.upload("f2", dataset="d1")
    assert root("POST", "/dids", [scope.new("dnew0", "f1"), scope.new("dtaken2")]).status_code == 409
    assert root("GET", scope.path("dnew0")).status_code == 404
    assert scope.attach("d1", "f0", "f1", "f2").status_code == 409
    refusal = scope.detach("d1", "f0", "f2")
    assert refusal.status_code == 404 and '"members":1' in refusal.text
    assert scope.members("d1") == ["f2"]
    values = [one | {"meta": {"colour": "red"}} for one in scope.named("d1", "f2", "nothing")]
    assert root("POST", "/dids/bulkdidsmeta", {"dids": values}).status_code == 404
    assert "colour" not in root.ok("GET", scope.path("f2", "/meta"))


def test_one_call_cannot_close_a_cycle_through_two_cells(root, scope):
    scope.create("c1", "c2")
    links = [scope.named(parent)[0] | {"dids": scope.named(child)} for parent, child in [("c1", "c2"), ("c2", "c1")]]
    assert "inside itself" in root("POST", "/dids/attachments", {"attachments": links}).text
    assert scope.members("c1") == scope.members("c2") == []


def test_a_rule_that_is_made_with_its_container_counts_the_files_of_all_cells(root, scope, urls):
    scope.upload("f0", "f2")
    rule = {"rules": [{"copies": 1, "rse_expression": "A"}]}
    root.ok("POST", "/dids", [scope.new("c2", "d1") | rule, scope.new("d1", "f0", "f2")])
    assert [sql(url, "SELECT count(*) FROM rules") for url in urls] == [[(1,)]] * 3
    assert root.ok("GET", scope.path("c2"))["bytes"] == 10


@pytest.mark.parametrize("members", [["f2"], ["f2", "f0"]])
def test_repeats_and_late_tries_of_an_attachment_act_once(scope, members):
    scope.create("d1")
    scope.upload(*members)
    call = uuid4()
    assert scope.attach("d1", *members, headers=numbered(call, 1)).ok
    assert scope.detach("d1", *members).ok
    assert scope.attach("d1", *members, headers=numbered(call, 2)).ok
    scope.attach("d1", *members, headers=numbered(call, 0))
    assert scope.members("d1") == []


def test_a_late_try_is_shut_out_of_a_cell_that_its_name_did_not_have_yet(scope):
    scope.create("d1")
    body = {"dids": [{"scope": scope.name, "name": "f2"}]}
    refusal = scope.root("POST", scope.path("d1", "/dids"), body, numbered(call := uuid4(), 1))
    assert refusal.status_code == 404
    scope.upload("f2")
    assert scope.attach("d1", "f2", headers=numbered(call, 0)).status_code == 409
    assert scope.members("d1") == []


def test_tries_meet_although_the_leading_name_was_made_during_the_first(root, scope):
    scope.create("d1")
    scope.upload("f2")
    root.ok("GET", f"/overlook/{scope.name}/f2")
    call = uuid4()
    assert scope.attach("d1", "f2", headers=numbered(call, 0)).ok
    assert scope.detach("d1", "f2").ok
    assert scope.attach("d1", "f2", headers=numbered(call, 1)).ok
    assert scope.members("d1") == []


def test_a_late_try_of_an_upload_does_not_attach_its_files_again(scope):
    scope.create("d1")
    scope.upload("f0", "f2", dataset="d1", headers=numbered(call := uuid4(), 1))
    assert scope.detach("d1", "f0", "f2").ok
    scope.start("f0", "f2", dataset="d1", headers=numbered(call, 0))
    assert scope.members("d1") == []


def test_a_process_that_has_not_heard_of_the_cells_finds_them_within_the_call(root, scope):
    stale, call = {"X-Stale": "yes"}, uuid4()
    root.ok("POST", "/dids", [scope.new("d1")], headers=stale)
    scope.upload("f2", headers=stale)
    assert scope.attach("d1", "f2", headers=stale).ok
    assert root.ok("GET", scope.path("d1"), headers=stale)["length"] == 1
    assert root.ok("POST", "/replicas/list", {"dids": scope.named("f2")}, headers=stale)
    assert root.ok("GET", f"/dids/{scope.name}/dids/search?type=all", headers=stale) == ["d1", "f2"]
    assert scope.detach("d1", "f2", headers=stale | numbered(call, 0)).ok
    assert scope.attach("d1", "f2").ok
    assert scope.detach("d1", "f2", headers=numbered(call, 1)).ok
    assert scope.members("d1") == ["f2"]


def test_a_silent_cell_is_named_and_stops_only_what_it_has_a_share_in(root, scope, urls):
    scope.create("dspread1", "d1")
    scope.upload("f1", "f2", dataset="dspread1")
    database, search = urls[2].rpartition("/")[2].partition("?")[0], f"/dids/{scope.name}/dids/search"
    sql(urls[0], f"ALTER DATABASE {database} ALLOW_CONNECTIONS false")
    sql(urls[0], "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE datname = %s", database)
    try:
        spread = [scope.path("dspread1", tail) for tail in ("", "/dids", "/files", "/meta")]
        for path in ["/replicas/rse/A", scope.path("f2"), search, f"/replicas/{scope.name}/dspread1/datasets", *spread]:
            reply = root("GET", path)
            assert reply.status_code == 503 and "Cell 2" in reply.text, path
        scope.upload("fmore1", dataset="dspread1")
        assert scope.attach("d1", "f1").ok and scope.look_up("d1") == [("f1", 1)]
        assert root.ok("GET", search, params={"filters": "[{'name': 'd1'}]"}) == ["d1"]
    finally:
        sql(urls[0], f"ALTER DATABASE {database} ALLOW_CONNECTIONS true")
        wait_until(lambda: root("GET", scope.path("f2")).ok)


@pytest.mark.parametrize("more", [{}, {"dataset": "spender:missing"}, {"store": "NOWHERE"}], ids=str)
def test_refused_uploads_leave_a_bounded_number_of_claims(root, urls, more):
    root("POST", "/accounts/spender", {})
    root("POST", "/accounts/spender/scopes/spender")
    root.ok("POST", "/accounts/spender/limits/local/A", {"bytes": 10})
    spender = root.acting_as("spender")

    def claims():
        return sum(sql(url, "SELECT count(*) FROM directory")[0][0] for url in urls)

    def upload(sizes, **options):
        files = [{"did": f"spender:{uuid4().hex}", "bytes": size, "adler32": "00000001"} for size in sizes]
        return spender("POST", "/v1/uploads", {"store": "A", "files": files} | options)

    before = claims()
    for _ in range(6):
        upload([100] * 500, **more)
    assert (wasted := claims() - before) <= 1000
    assert [bool(ticket["url"]) for ticket in upload([1, *[100] * 1000]).json()] == [True, *[False] * 1000]
    assert claims() == before + wasted + 1


def test_refused_early_paths_leave_a_bounded_number_of_claims(root, urls):
    root.ok("POST", "/accounts/pauper", {})
    root.ok("POST", "/accounts/pauper/scopes/pauper")
    pauper = root.acting_as("pauper")

    def claims():
        return sum(sql(url, "SELECT count(*) FROM directory")[0][0] for url in urls)

    before = claims()
    for number in range(1100):
        reply = pauper("GET", "/rses/A/lfns2pfns", params={"lfn": f"pauper:{number}", "operation": "write"})
        assert "InsufficientAccountLimit" in reply.text
    if (wasted := claims() - before) > 1000:
        pytest.fail(f"{wasted} claims are left.")


def test_a_path_to_write_does_not_bring_back_a_file_that_has_just_ended(root, urls):
    """It would have the figures that failed, and no MD5."""
    root.ok("POST", "/accounts/root/scopes/ends")
    file = {"did": "ends:ending", "bytes": 1, "adler32": "00000001", "md5": "0" * 32}
    root.ok("POST", "/v1/uploads", {"store": "A", "files": [file]})
    root.ok("GET", "/rses/A/lfns2pfns", params={"lfn": "ends:ending", "operation": "write"})
    states = [row for url in urls for row in sql(url, "SELECT state::text FROM dids WHERE name = 'ending'")]
    assert states == [("abandoned",)]


def test_calls_that_are_refused_for_want_of_a_right_claim_nothing(root, urls):
    root.ok("POST", "/accounts/stranger", {})
    root.ok("POST", "/accounts/root/scopes/guarded")
    root.ok("POST", "/dids/guarded/set", {"type": "DATASET"})
    stranger, store = root.acting_as("stranger"), "A"
    facts = {"bytes": 1, "adler32": "00000001"}
    sample = {"input_scope": "guarded", "input_name": "set", "output_name": "d", "nbfiles": 1}

    def claims():
        return [sql(url, "SELECT count(*) FROM directory") for url in urls]

    before = claims()
    for scope, refusal in ("guarded", "AccessDenied"), ("nowhere", "ScopeNotFound"):
        for path, body in {
            f"/dids/{scope}/a": {"type": "DATASET"},
            "/v1/uploads": {"store": store, "files": [{"did": f"{scope}:b"} | facts]},
            "/replicas": {"rse": store, "files": [{"scope": scope, "name": "c", "state": "C"} | facts]},
            "/dids/sample": sample | {"output_scope": scope},
        }.items():
            assert refusal in stranger("POST", path, body).text
    rule = {"did": "guarded:set", "where": "NOWHERE", "id": uuid4().hex}
    assert stranger.ok("POST", "/v1/rules", {"rules": [rule]})[0]["error"]
    assert claims() == before
    root.ok("POST", "/accounts/stranger/scopes/nowhere")
    stranger.ok("POST", "/dids/nowhere/a", {"type": "DATASET"})
    assert claims() != before
