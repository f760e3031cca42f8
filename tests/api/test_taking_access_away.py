"""Every way of holding access, crossed with every way of taking it away."""

import http.client
import json
import secrets
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

import psycopg
import pytest
import requests

from tests.support.api import WAITING, locked, running_api
from tests.support.bearers import bearer
from tests.support.cluster import wait_until
from tests.support.database import fresh_database
from tests.support.standins import Issuer

TAKES = 1.1  # The promise is one second.

# No listing in a small catalogue outlasts the sockets' buffers, so the API gets one that is as slow as a large one.
SLOW_LISTING = """
import asyncio
from collections.abc import AsyncIterator
from kestrel.api.call import Call
from kestrel.api.table import Who, route

@route("GET", "/slow", Who.USER)
async def slow(call: Call) -> AsyncIterator[list[int]]:
    for number in range(40):
        await asyncio.sleep(0.1)
        yield [number]
"""
# With several cells a change leaves a lock's queue after 200 ms and tries again. At `root` it keeps its place.
IN_ORDER = """
from contextlib import nullcontext
from kestrel.catalogue.db.transaction import Tx

Tx.impatient = lambda tx: nullcontext()
"""


@pytest.fixture(scope="module")
def root(catalogue_url, folder):
    with running_api(catalogue_url, folder, SLOW_LISTING + IN_ORDER) as http:
        yield http


@pytest.fixture(scope="module")
def idle(root, issuer, catalogue_url, folder, tmp_path_factory):
    """A second API process, which gets no call between learning the tokens and being asked about them again."""
    other = tmp_path_factory.mktemp("idle")
    (other / "authority").symlink_to(folder / "authority")
    with running_api(catalogue_url, other) as http:
        yield http


def status_of(http, **headers):
    return http("GET", "/accounts/whoami", headers=headers).status_code


class Person:
    """Has an account, a password and an OIDC identity, and belongs to a group of administrators."""

    def __init__(self, root, issuer):
        self.root, self.issuer = root, issuer
        self.name, self.group, self.deputy, self.robot = (f"{letter}{secrets.token_hex(4)}" for letter in "ugdr")
        self.subject = f"SUB={self.name}, ISS={issuer.url}"
        self.enrol()

    def enrol(self):
        self.apply(f"""
            [accounts.{self.name}]
            password = "secret"
            members = ["{self.subject}"]
            [accounts.{self.group}]
            kind = "group"
            admin = true
            members = ["{self.name}", "{self.subject}"]
            [accounts.{self.deputy}]
            admin = true
            [accounts.{self.robot}]
        """)

    def apply(self, text):
        self.root.ok("POST", "/v1/apply", {"grid": text})

    def set_status(self, account, status):
        self.root.ok("PUT", f"/accounts/{account}", {"status": status})

    def let_in_again(self, account):
        """Their issuer gives no `auth_time`."""
        self.set_status(account, "ACTIVE")
        self.root.ok("DELETE", f"/v1/revocations/{account}")

    def leave(self, account, identity):
        self.root.ok("DELETE", f"/accounts/{account}/identities", {"identity": identity})

    def tokens(self):
        """Each with the account that it is used for."""
        self.own, self.as_group = (self.root.log_in(self.name, "secret", one) for one in (self.name, self.group))
        oidc = bearer(self.issuer, self.name)
        minted_by_oidc = self.root.with_token(oidc).ok(
            "POST", "/v1/tokens", {"accounts": [self.robot]}, headers={"X-Rucio-Account": self.group}
        )
        return {
            "own": (self.own.token, self.name),
            "own link": (self.own.ok("POST", "/v1/login/copy")["token"], self.name),
            "own oidc": (oidc, self.name),
            "minted for": (self.root.acting_as(self.name).token, self.name),
            "group": (self.as_group.token, self.group),
            "group link": (self.as_group.ok("POST", "/v1/login/copy")["token"], self.group),
            "group oidc": (oidc, self.group),
            "minted by": (self.as_group.acting_as(self.robot).token, self.robot),
            "minted by oidc": (minted_by_oidc["tokens"][self.robot], self.robot),
            "minted in turn": (self.as_group.acting_as(self.deputy).acting_as(self.robot).token, self.robot),
        }

    def sign_ins(self):
        return {
            name
            for name, account in (("own", self.name), ("group", self.group))
            if self.root("POST", "/v1/login", {"username": self.name, "password": "secret", "account": account}).ok
        }


def working(http, tokens):
    statuses = {
        name: status_of(http.with_token(token), **{"X-Rucio-Account": account})
        for name, (token, account) in tokens.items()
    }
    assert set(statuses.values()) <= {200, 401}
    return {name for name, status in statuses.items() if status == 200}


OWN = {"own", "own link", "own oidc", "minted for"}
MINTED = {"minted by", "minted by oidc", "minted in turn"}
GROUP = {"group", "group link", "group oidc"} | MINTED
GROUP_BY_PASSWORD = {"group", "group link", "minted by", "minted in turn"}

# What is done, the tokens that must end, and the accounts at which the old password must still sign in.
TAKINGS = {
    "suspend": (lambda p: p.set_status(p.name, "SUSPENDED"), OWN | GROUP, set()),
    "suspend the group": (lambda p: p.set_status(p.group, "SUSPENDED"), GROUP, {"own"}),
    "delete": (lambda p: p.root.ok("DELETE", f"/accounts/{p.name}"), OWN | GROUP, set()),
    "delete the group": (lambda p: p.root.ok("DELETE", f"/accounts/{p.group}"), GROUP, {"own"}),
    "retire": (lambda p: p.root.ok("POST", f"/v1/accounts/{p.name}/retire", {"heir": "root"}), OWN | GROUP, set()),
    "revoke": (lambda p: p.root.ok("DELETE", f"/v1/tokens/{p.name}"), OWN | GROUP, {"own", "group"}),
    "revoke the group": (lambda p: p.root.ok("DELETE", f"/v1/tokens/{p.group}"), GROUP, {"own", "group"}),
    "revoke the robot": (lambda p: p.root.ok("DELETE", f"/v1/tokens/{p.robot}"), MINTED, {"own", "group"}),
    "sign out": (lambda p: p.own.ok("POST", "/v1/logout"), {"own", "own link"}, {"own", "group"}),
    "reset the password": (
        lambda p: p.root.ok("PUT", "/v1/password", {"username": p.name, "password": "new"}),
        {"own", "own link"} | GROUP_BY_PASSWORD,
        set(),
    ),
    "leave the group": (lambda p: p.leave(p.group, p.name), GROUP_BY_PASSWORD, {"own"}),
    "remove the oidc identity": (
        lambda p: p.leave(p.group, p.subject),
        {"group oidc", "minted by oidc"},
        {"own", "group"},
    ),
    "unlist in the grid file": (lambda p: p.apply(f"[accounts.{p.group}]\nmembers = []"), GROUP, {"own"}),
    "demote": (lambda p: p.root.ok("DELETE", f"/accounts/{p.group}/attr/admin"), MINTED, {"own", "group"}),
    "demote in the grid file": (lambda p: p.apply(f"[accounts.{p.group}]\nadmin = false"), MINTED, {"own", "group"}),
    "demote the deputy": (
        lambda p: p.apply(f"[accounts.{p.deputy}]\nadmin = false"),
        {"minted in turn"},
        {"own", "group"},
    ),
}


@pytest.mark.parametrize("taking", TAKINGS)
def test_exactly_the_access_that_was_taken_away_ends_at_every_process(root, idle, issuer, taking):
    take, ended, sign_ins = TAKINGS[taking]
    person = Person(root, issuer)
    tokens = person.tokens()
    assert working(root, tokens) == working(idle, tokens) == tokens.keys()
    take(person)
    time.sleep(TAKES)
    assert working(idle, tokens) == working(root, tokens) == tokens.keys() - ended
    assert person.sign_ins() == sign_ins
    if taking in ("demote", "demote in the grid file"):
        assert idle.with_token(person.as_group.token)("PUT", "/v1/settings", {}).status_code == 403


@pytest.mark.parametrize("taking", ["suspend", "suspend the group", "retire", "demote", "leave the group"])
def test_giving_a_right_back_revives_no_token(root, issuer, taking):
    take, ended, _ = TAKINGS[taking]
    person = Person(root, issuer)
    tokens = person.tokens()
    take(person)
    for account in (person.name, person.group):
        person.let_in_again(account)
    person.enrol()
    time.sleep(TAKES)
    assert working(root, tokens) & ended == set()
    for account in (person.name, person.group):  # A retirement has removed them, and they are members only now.
        person.let_in_again(account)
    assert working(root, tokens) & ended == set()
    fresh = person.tokens()
    assert working(root, fresh) == fresh.keys()


def test_a_token_given_out_during_a_suspension_ends_with_it(root, issuer):
    person = Person(root, issuer)

    def token(number):
        if number == 20:
            return person.set_status(person.name, "SUSPENDED")
        if number % 2:
            return root("POST", "/v1/tokens", {"accounts": [person.name]}).json().get("tokens", {}).get(person.name)
        credentials = {"username": person.name, "password": "secret", "account": person.group}
        return root("POST", "/v1/login", credentials).json().get("token")

    with ThreadPoolExecutor(12) as pool:
        tokens = [found for found in pool.map(token, range(50)) if found]
    person.set_status(person.name, "ACTIVE")
    assert {status_of(root.with_token(found)) for found in tokens} == {401}


def test_leaving_a_suspended_account_is_no_way_back_into_a_group(root, issuer):
    person = Person(root, issuer)
    person.set_status(person.name, "SUSPENDED")
    refusal = root("DELETE", f"/accounts/{person.name}/identities", {"identity": person.subject})
    assert f"out of {person.group} first" in refusal.text
    person.leave(person.name, person.name)
    assert person.sign_ins() == set() and status_of(root.with_token(bearer(issuer, person.name))) == 401


def test_a_member_of_a_deleted_group_can_be_retired(root, issuer):
    person = Person(root, issuer)
    TAKINGS["delete the group"][0](person)
    TAKINGS["retire"][0](person)
    assert person.sign_ins() == set()


def test_root_is_not_shut_out_with_an_account_that_it_belongs_to(root):
    root.ok("POST", "/v1/apply", {"grid": '[accounts.guest]\nmembers = ["root"]'})
    root.ok("PUT", "/accounts/guest", {"status": "SUSPENDED"})
    time.sleep(TAKES)
    assert status_of(root) == 200


def test_signing_out_of_a_link_leaves_the_sign_in_that_made_it(root):
    link = root.with_token(root.ok("POST", "/v1/login/copy")["token"])
    link.ok("POST", "/v1/logout")
    wait_until(lambda: status_of(link) == 401)
    assert status_of(root) == 200


def test_signing_out_does_not_claim_to_revoke_an_issuers_token(root, issuer):
    reply = root.with_token(bearer(issuer, Person(root, issuer).name))("POST", "/v1/logout")
    assert not reply.ok and "Only its issuer" in reply.text


@pytest.mark.parametrize("expired", [False, True])
def test_a_listing_in_progress_is_cut_by_a_suspension_and_not_by_expiry(root, issuer, expired):
    people = Person(root, issuer), Person(root, issuer)
    minting = {"accounts": [person.name for person in people], "lifetime": "1s" if expired else "1h"}
    tokens = root.ok("POST", "/v1/tokens", minting)["tokens"].values()
    with ThreadPoolExecutor(2) as pool:
        suspended, other = (pool.submit(root.with_token(token).ok, "GET", "/slow") for token in tokens)
        time.sleep(1.5)
        people[0].set_status(people[0].name, "SUSPENDED")
        with pytest.raises(requests.exceptions.ChunkedEncodingError):
            suspended.result()
        assert other.result() == list(range(40))


@pytest.mark.parametrize("taking", ["suspend", "demote"])
def test_a_call_whose_body_comes_after_the_right_was_taken_changes_nothing(root, issuer, taking):
    person = Person(root, issuer)
    person.tokens()
    body = json.dumps({"email": "late@example.org"}).encode()
    tls = ssl.create_default_context(cafile=root.ca_file)
    with closing(http.client.HTTPSConnection(root.url.removeprefix("https://"), context=tls)) as connection:
        headers = {"X-Rucio-Auth-Token": person.as_group.token, "Content-Length": str(len(body))}
        connection.request("PUT", f"/accounts/{person.robot}", headers=headers)
        time.sleep(0.3)
        TAKINGS[taking][0](person)
        time.sleep(TAKES)
        connection.send(body)
        assert connection.getresponse().status == 401
    assert root.ok("GET", f"/accounts/{person.robot}")["email"] is None


def test_a_read_whose_turn_comes_after_the_right_was_taken_is_not_answered(root, issuer, catalogue_url):
    person = Person(root, issuer)
    person.tokens()
    with ThreadPoolExecutor(4) as threads, psycopg.connect(catalogue_url) as watcher:
        with locked(catalogue_url, "scopes"):
            for _ in range(3):  # As many connections as one account gets.
                threads.submit(person.as_group, "GET", "/scopes")
            wait_until(lambda: watcher.execute(WAITING).fetchone()[0] == 3)
            late = threads.submit(person.as_group, "GET", "/scopes")
            time.sleep(0.5)
            TAKINGS["revoke"][0](person)
            time.sleep(TAKES)
        assert late.result().status_code == 401


def test_a_call_whose_turn_comes_after_the_right_was_taken_changes_nothing(root, issuer, catalogue_url):
    person = Person(root, issuer)
    person.tokens()
    send = person.as_group
    with ThreadPoolExecutor(4) as threads, psycopg.connect(catalogue_url) as watcher:
        with locked(catalogue_url, "scopes"):
            for number in range(3):  # As many connections as one account gets.
                threads.submit(send, "POST", f"/accounts/{person.robot}/scopes/{person.robot}{number}")
            wait_until(lambda: watcher.execute(WAITING).fetchone()[0] == 3)
            late = threads.submit(send, "POST", f"/accounts/{person.robot}/scopes/late")
            time.sleep(0.5)
            TAKINGS["revoke"][0](person)
            time.sleep(TAKES)
        assert late.result().status_code == 401
    assert "late" not in root.ok("GET", "/scopes")


@pytest.mark.parametrize("setting", ["oidc.issuer", "oidc.audience", "oidc.scope"])
def test_a_remembered_bearer_token_is_judged_by_new_settings(root, issuer, setting):
    user = root.with_token(bearer(issuer, Person(root, issuer).name))
    before = {one["key"]: one["value"] for one in root.ok("GET", "/v1/settings") if one["key"] == setting}
    assert status_of(user) == 200
    root.ok("PUT", "/v1/settings", {setting: "other"})
    time.sleep(TAKES)
    status = status_of(user)
    root.ok("PUT", "/v1/settings", before)
    root.ok("GET", "/ready")
    root.ok("DELETE", "/v1/revocations", {"issuer": issuer.url})
    assert status == 401


@pytest.mark.parametrize("issuer_answers", [True, False])
def test_an_idle_process_refuses_a_withdrawn_key(postgres_server, tmp_path, issuer_answers):
    brief_keys = "import kestrel.api.access.oidc\nkestrel.api.access.oidc.KEYS_LIFE = 1\n"
    with (
        fresh_database(postgres_server) as url,
        running_api(url, tmp_path, brief_keys) as root,
        Issuer(tmp_path) as issuer,
    ):
        root.ok("PUT", "/v1/settings", {"oidc.issuer": issuer.url})
        name = Person(root, issuer).name
        seen, unseen = (root.with_token(bearer(issuer, name)) for _ in range(2))
        wait_until(lambda: status_of(seen) == 200)
        issuer.rotate()
        del issuer.keys[0]
        issuer.available = issuer_answers
        time.sleep(1.1)
        assert {status_of(unseen), status_of(seen)} == {401 if issuer_answers else 503}


@pytest.mark.parametrize("taking", ["revoke", "suspend"])
def test_joining_another_account_revives_no_issuers_token(root, issuer, taking):
    person = Person(root, issuer)
    old = root.with_token(bearer(issuer, person.name))
    TAKINGS[taking][0](person)
    person.let_in_again(person.name)
    root.ok("POST", f"/accounts/{person.deputy}/identities", {"identity": person.subject, "authtype": "OIDC"})
    as_deputy = {"X-Rucio-Account": person.deputy}
    assert status_of(old, **as_deputy) == 401
    assert status_of(root.with_token(bearer(issuer, person.name)), **as_deputy) == 200


@pytest.mark.parametrize("taking", ["revoke", "delete"])
def test_the_identity_with_an_accounts_name_is_its_own_even_if_it_is_no_member(root, issuer, taking):
    person = Person(root, issuer)
    person.tokens()
    person.leave(person.name, person.name)
    TAKINGS[taking][0](person)
    time.sleep(TAKES)
    assert status_of(person.as_group) == 401
    assert person.sign_ins() == TAKINGS[taking][2] - {"own"}


@pytest.mark.parametrize("taking", ["suspend", None])
def test_a_revoked_token_stays_so_for_a_call_that_outlasts_it(root, issuer, taking):
    person = Person(root, issuer)
    person.tokens()
    token = person.as_group.ok("POST", "/v1/tokens", {"accounts": ["root"], "lifetime": "2s"})["tokens"]["root"]
    body = json.dumps({"status": "ACTIVE"}).encode()
    tls = ssl.create_default_context(cafile=root.ca_file)
    with closing(http.client.HTTPSConnection(root.url.removeprefix("https://"), context=tls)) as connection:
        headers = {"X-Rucio-Auth-Token": token, "Content-Length": str(len(body))}
        connection.request("PUT", f"/accounts/{person.name}", headers=headers)
        time.sleep(0.5)
        if taking:
            TAKINGS[taking][0](person)
        time.sleep(2)
        Person(root, issuer).tokens()  # Signing in clears expired tokens away.
        connection.send(body)
        assert connection.getresponse().status == (401 if taking else 200)
    assert root.ok("GET", f"/accounts/{person.name}")["status"] == ("SUSPENDED" if taking else "ACTIVE")


@pytest.fixture(params=["root", "idle"])
def either(request):
    """The process whose changes keep their place in a lock's queue, and one that is as shipped."""
    return request.getfixturevalue(request.param)


def just_after(catalogue_url, taking, call, *, may_overtake=False):
    """Both wait for one lock, and a taking at `root` gets it first. Returns the call's reply."""
    with ThreadPoolExecutor(2) as threads, psycopg.connect(catalogue_url) as holder:
        holder.execute("SELECT FROM access_version FOR UPDATE")
        started = []

        def ended():
            return may_overtake and len(started) == 2 and started[1].done()

        for step in (taking, call):
            started.append(threads.submit(step))
            wait_until(lambda: holder.execute(WAITING).fetchone()[0] + ended() >= len(started))
        time.sleep(0.3)  # For whoever leaves the queue to do so.
        holder.commit()
        started[0].result()
        return started[1].result()


def test_an_issuers_token_mints_nothing_just_after_its_revocation(root, either, issuer, catalogue_url):
    person = Person(root, issuer)
    send = partial(either.with_token(bearer(issuer, person.name)), headers={"X-Rucio-Account": person.group})
    mint = partial(send, "POST", "/v1/tokens", {"accounts": ["root"]})
    assert mint().ok
    assert just_after(catalogue_url, lambda: TAKINGS["revoke"][0](person), mint).status_code == 401


def test_an_administrator_cannot_lift_a_suspension_that_she_waited_behind(root, either, issuer, catalogue_url):
    person = Person(root, issuer)
    person.tokens()
    lift = partial(either.with_token(person.as_group.token), "PUT", f"/accounts/{person.name}", {"status": "ACTIVE"})
    assert just_after(catalogue_url, lambda: TAKINGS["suspend"][0](person), lift).status_code == 401
    assert root.ok("GET", f"/accounts/{person.name}")["status"] == "SUSPENDED"


@pytest.mark.parametrize("token", ["own", "minted for"])
def test_a_reset_is_not_overwritten_by_a_change_that_proved_the_old_password(
    root, either, issuer, catalogue_url, token
):
    person = Person(root, issuer)
    intruder = either.with_token(person.tokens()[token][0])
    change = partial(intruder, "PUT", "/v1/password", {"old_password": "secret", "password": "intruder's"})
    assert just_after(catalogue_url, lambda: TAKINGS["reset the password"][0](person), change).status_code == 401
    assert status_of(root.log_in(person.name, "new")) == 200


@pytest.mark.parametrize("taking", ["revoke", "suspend", "reset the password"])
def test_a_call_gains_nothing_by_overtaking_the_loss_of_its_right(root, idle, issuer, catalogue_url, taking):
    """It is taken at the process that is as shipped, so with several cells the call comes first."""
    person = Person(root, issuer)
    person.tokens()
    person.root = idle
    call = {
        "revoke": partial(person.as_group, "POST", "/v1/tokens", {"accounts": ["root"]}),
        "suspend": partial(person.as_group, "PUT", f"/accounts/{person.name}", {"status": "ACTIVE"}),
        "reset the password": partial(person.own, "PUT", "/v1/password", {"old_password": "secret", "password": "own"}),
    }[taking]
    reply = just_after(catalogue_url, lambda: TAKINGS[taking][0](person), call, may_overtake=True)
    assert reply.ok or reply.status_code == 401
    if taking == "revoke":
        time.sleep(TAKES)
        assert not reply.ok or status_of(idle.with_token(reply.json()["tokens"]["root"])) == 401
    elif taking == "suspend":
        assert idle.ok("GET", f"/accounts/{person.name}")["status"] == "SUSPENDED"
    else:
        assert status_of(idle.log_in(person.name, "new")) == 200


def test_a_token_of_an_issuer_whose_clock_is_ahead_is_revoked_too(root, issuer):
    person = Person(root, issuer)
    user = root.with_token(bearer(issuer, person.name, iat=time.time() + 50))
    assert status_of(user) == 200
    root.ok("DELETE", f"/v1/tokens/{person.name}")
    time.sleep(TAKES)
    assert status_of(user) == 401
