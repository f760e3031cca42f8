"""A call whose answer was lost is sent again, by its client or by a proxy. It acts once, and gets its first answer."""

import secrets
from functools import partial
from uuid import uuid4

import msgspec
import pytest

from kestrel.api.table import Who, all_routes, nothing, route
from kestrel.net.server import Response
from tests.api.access_table import OWNER_CALLS, named
from tests.api.test_access import CLUSTER, things_of  # noqa: F401
from tests.support.api import Http

SUMS = {"bytes": 1, "adler32": "00620062"}
# Their answers tell of the present, with fresh URLs or figures.
AFRESH = {"POST /v1/uploads", "POST /v1/uploads/finish", "POST /v1/registrations", "POST /v1/rules"}


def by_client():
    call = secrets.token_hex(16)
    return [{"X-Kestrel-Try": f"{call}/{number}"} for number in (0, 1)]


def by_proxy():
    return [{"X-Kestrel-Call": str(uuid4()), "X-Rucio-Script": "python"}] * 2


@pytest.fixture(scope="module")
def root(cluster):
    return Http(cluster.url, cluster.ca_file, cluster.client.token())


@pytest.fixture
def mei(root):
    return root.acting_as("mei")


def twice(tries, http, method, path, body=None, *, between=lambda first: None, **options):
    first, second = tries()
    answer = http.ok(method, path, body, headers=first, **options)
    between(answer)
    return answer, http.ok(method, path, body, headers=second, **options)


def test_a_route_whose_answer_cannot_be_kept_must_say_why_its_repeats_are_harmless():
    async def handler(call) -> Response: ...

    with pytest.raises(ValueError, match="cannot be kept"):
        route("POST", "/new", Who.OWNER, adds=nothing)(handler)
    for one in all_routes():
        if one.whole and one.who in (Who.OWNER, Who.ADMIN):
            msgspec.json.Decoder(one.reply)


def test_each_call_of_an_owner_gets_its_first_answer_again(cluster, root):
    for label, make in OWNER_CALLS.items():
        method, path = label.split()
        if method != "GET" and label not in AFRESH:
            world = things_of(mei := root.log_in("mei", "mei-secret"))
            world.update(cluster=cluster)
            body, query = call if isinstance(call := make(world), tuple) else (call, None)
            http = root if label == "PUT /v1/password" else mei  # It ends her tokens.
            first, again = twice(by_client, http, method, path.format_map(world), body, params=query)
            assert first == again, label


@pytest.mark.parametrize("tries", [by_client, by_proxy])
def test_a_repeat_brings_back_nothing_of_an_owners_that_was_taken_back(cluster, mei, tries):
    w = things_of(mei)
    repeat, members = partial(twice, tries, mei), f"/dids/mei/{w.name}/dids"

    def stores():
        return [one["rse_expression"] for one in mei.ok("GET", f"/dids/mei/{w.name}/rules")]

    path = f"/v1/erasures/mei/{w.name}"
    first, again = repeat("POST", path, between=lambda _: mei.ok("DELETE", path))
    assert first == again and not mei.ok("GET", "/v1/erasures", params={"did": f"mei:{w.name}"})

    body = {"rules": [{"did": f"mei:{w.name}", "where": "B"}]}
    first, again = repeat("POST", "/v1/rules", body, between=lambda got: mei.ok("DELETE", f"/rules/{got[0]['id']}"))
    assert first[0]["id"] == again[0]["id"] and stores() == ["A"]
    body = {"dids": [named(w.name)], "copies": 1, "rse_expression": "B"}
    first, again = repeat("POST", "/rules", body, between=lambda ids: mei.ok("DELETE", f"/rules/{ids[0]}"))
    assert first == again and stores() == ["A"]

    lfn = f"/mei/mei/{w.name}/{w.file}"
    taken_out = partial(mei.ok, "DELETE", body={"dids": [named(lfn)]})
    repeat("POST", members, {"rse": "A", "dids": [named(lfn) | SUMS]}, between=lambda _: taken_out(members))
    assert [one["name"] for one in mei.ok("GET", members)] == [w.file]
    repeat("POST", f"/dids/mei/{w.unused}", {"type": "DATASET", "rse": "A", "dids": [named(lfn) | SUMS]})

    folder = "/dids/mei/" + lfn.rpartition("/")[0].replace("/", "%2F") + "/dids"
    repeat("POST", "/dirac/addfiles", {"lfns": [{"lfn": lfn, "rse": "A", **SUMS}]}, between=lambda _: taken_out(folder))
    assert mei.ok("GET", folder) == []


@pytest.mark.parametrize("tries", [by_client, by_proxy])
def test_a_repeat_does_not_ask_again_for_a_rule_that_was_denied_or_withdrawn(root, mei, tries):
    mei.ok("POST", f"/dids/mei/{(name := secrets.token_hex(6))}", {"type": "DATASET"})
    body = {"dids": [named(name)], "copies": 1, "rse_expression": "B", "ask_approval": True}
    for end in partial(root.ok, "PUT", body={"options": {"approve": False}}), partial(mei.ok, "DELETE"):
        first, again = twice(tries, mei, "POST", "/rules", body, between=lambda ids, end=end: end(f"/rules/{ids[0]}"))
        assert first == again and mei("GET", f"/rules/{first[0]}").status_code == 404


@pytest.mark.parametrize("tries", [by_client, by_proxy])
def test_a_repeat_brings_back_nothing_of_an_operators_that_was_taken_back(root, tries):
    repeat = partial(twice, tries, root)
    grant = {"scope": "raj", "account": "mei", "store": "B"}
    before = root.ok("GET", "/v1/grants")
    revoke = partial(root.ok, "DELETE", "/v1/grants", params=grant)
    repeat("PUT", "/v1/grants", grant | {"under": ["/"]}, between=lambda _: revoke())
    assert root.ok("GET", "/v1/grants") == before

    hook = {"url": "https://127.0.0.1:1/hook", "kinds": ["rule"], "secret": secrets.token_hex(16)}
    first, again = repeat(
        "POST", "/v1/webhooks", hook, between=lambda it: root.ok("DELETE", f"/v1/webhooks/{it['id']}")
    )
    assert first == again and root.ok("GET", "/v1/webhooks") == []

    pause = {"name": "Tests", "paused": True}
    repeat(
        "PUT", "/v1/activities", pause, between=lambda _: root.ok("PUT", "/v1/activities", pause | {"paused": False})
    )
    assert "Tests" not in next(one for one in root.ok("GET", "/v1/settings") if "paused_act" in one["key"])["value"]

    first, again = repeat("POST", "/v1/dumps", {"store": "B", "name": "one", "taken_at": "2020-01-01T00:00:00Z"})
    assert first == again


def test_an_id_that_another_route_has_used_is_refused(root):
    first, second = by_client()
    root.ok("POST", "/dids/mei/reused", {"type": "DATASET"}, headers=first)
    assert root("POST", "/v1/erasures/mei/reused", headers=second).status_code == 409
