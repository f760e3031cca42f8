import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import jwt
import psycopg
import pytest

from kestrel.api.access.origins import nearest_stranger
from kestrel.model.units import parse_networks
from kestrel.storage.tokens import new_signing_key
from tests.support.api import cell_urls
from tests.support.bearers import bearer
from tests.support.cluster import wait_until
from tests.support.rucio import Rucio


@pytest.fixture
def person(root, request):
    """The name of a new account, whose password is "secret"."""
    name = f"u{abs(hash(request.node.name)) % 10**9}"
    root.ok("POST", "/v1/apply", {"grid": f'[accounts.{name}]\npassword = "secret"\nscopes = ["{name}"]'})
    return name


def works(http):
    return http("GET", "/accounts/whoami").status_code == 200


def sql(url, statement):
    with psycopg.connect(url) as connection:
        return connection.execute(statement).fetchall()


def test_a_wrong_password_and_an_unknown_user_look_the_same(root, person):
    wrong, unknown = (root("POST", "/v1/login", {"username": name, "password": "guess"}) for name in (person, "nobody"))
    assert wrong.status_code == 401 and wrong.text == unknown.text and "guess" not in wrong.text
    assert root("POST", "/v1/login", {"username": person, "password": "secret", "account": "root"}).status_code == 401


def test_wrong_passwords_are_slowed_down_for_that_name_only(root, person):
    statuses = [root("POST", "/v1/login", {"username": "target", "password": "x"}).status_code for _ in range(40)]
    assert statuses[:20] == [401] * 20 and 429 in statuses
    assert works(root.log_in(person, "secret"))


def statuses_at_once(root, username, passwords, headers=None):
    headers = {"Prefer": "wait"} | (headers or {})  # Or a second without a commit would turn them all away.
    with ThreadPoolExecutor(100) as pool:
        replies = pool.map(
            lambda password: root("POST", "/v1/login", {"username": username, "password": password}, headers=headers),
            passwords,
        )
        return Counter(reply.status_code for reply in replies)


def test_wrong_passwords_sent_at_once_count_in_full_and_right_ones_not_at_all(root, person):
    assert statuses_at_once(root, person, ["secret"] * 100) == {200: 100}
    began = time.monotonic()
    statuses = statuses_at_once(root, person, map(str, range(200)))
    assert statuses.keys() == {401, 429} and statuses[401] <= 21 + (time.monotonic() - began) / 3


def test_a_local_user_cannot_escape_the_lock_out_by_claiming_other_addresses(root, person):
    guess = {"username": person, "password": "x"}
    replies = [root("POST", "/v1/login", guess, headers={"X-Forwarded-For": f"192.0.2.{n}"}) for n in range(40)]
    assert 429 in {reply.status_code for reply in replies}


def test_behind_a_proxy_a_strangers_mistakes_lock_nobody_else_out(root, person, request):
    root.ok("PUT", "/v1/settings", {"api.proxies": "127.0.0.1"})
    request.addfinalizer(lambda: root.ok("PUT", "/v1/settings", {"api.proxies": ""}))
    root.ok("GET", "/ready")
    assert statuses_at_once(root, person, map(str, range(40)), headers={"X-Forwarded-For": "192.0.2.1"})[429]
    assert statuses_at_once(root, person, ["secret"], headers={"X-Forwarded-For": "192.0.2.2"}) == {200: 1}


@pytest.mark.parametrize(
    ("peer", "forwarded_for", "origin"),
    [
        ("192.0.2.1", "192.0.2.2", "192.0.2.1"),
        ("10.0.0.1", "192.0.2.2, 192.0.2.3, 10.0.0.2", "192.0.2.3"),
        ("::ffff:10.0.0.1", "2001:db8::7", "2001:db8::/64"),
        ("10.0.0.1", "unknown", "10.0.0.1"),
        ("10.0.0.1", "", "10.0.0.1"),
    ],
)
def test_only_our_own_proxies_are_believed_about_an_address(peer, forwarded_for, origin):
    assert nearest_stranger(peer, forwarded_for, parse_networks("10.0.0.0/8, ::1")) == origin


def test_the_catalogue_holds_no_password_and_no_usable_token(root, person, catalogue_url):
    token = root.log_in(person, "secret").token
    kept = str(sql(catalogue_url, "SELECT i::text, t::text FROM identities i, tokens t"))
    assert "$argon2id$" in kept and "secret" not in kept and token.removeprefix("kestrel_") not in kept


def test_a_token_expires_even_though_it_is_remembered(root, person):
    minted = root.ok("POST", "/v1/tokens", {"accounts": [person], "lifetime": "3s"})
    brief = root.with_token(minted["tokens"][person])
    assert works(brief)
    wait_until(lambda: not works(brief))


@pytest.mark.parametrize(
    ("by_root", "method", "path", "body"),
    [
        (False, "POST", "/v1/logout", None),
        (False, "PUT", "/v1/password", {"old_password": "secret", "password": "better"}),
        (True, "PUT", "/accounts/{}", {"status": "SUSPENDED"}),
        (True, "DELETE", "/accounts/{}", None),
    ],
)
def test_a_remembered_token_is_revoked(root, person, by_root, method, path, body):
    user = root.log_in(person, "secret")
    assert works(user)
    (root if by_root else user).ok(method, path.format(person), body)
    wait_until(lambda: not works(user))


def test_a_remembered_token_is_not_trusted_while_no_poll_comes_through(root, person, catalogue_url):
    user = root.log_in(person, "secret")
    assert works(user)
    with psycopg.connect(catalogue_url) as connection, ThreadPoolExecutor(1) as thread:
        connection.execute("LOCK TABLE access_version")
        connection.execute("UPDATE accounts SET status = 'suspended' WHERE name = %s", [person])
        time.sleep(1)
        asking = thread.submit(works, user)
        time.sleep(0.3)
        connection.commit()
        assert not asking.result()


def test_changing_ones_password_needs_the_old_one(root, person):
    assert root.log_in(person, "secret")("PUT", "/v1/password", {"password": "stolen"}).status_code == 401
    root.ok("PUT", "/v1/password", {"username": person, "password": "reset"})
    assert works(root.log_in(person, "reset"))


def test_a_groups_changes_are_recorded_under_the_person(root, person, catalogue_url):
    root.ok("POST", "/v1/apply", {"grid": f'[accounts.top]\nkind = "group"\nmembers = ["{person}"]\nscopes = ["top"]'})
    group, own = root.log_in(person, "secret", "top"), root.log_in(person, "secret")
    group.ok("POST", "/dids/top/run1", {"type": "DATASET"})
    assert group.ok("GET", "/dids/top/run1")["account"] == "top"
    created = "SELECT actor FROM events WHERE kind = 'dataset.created'"
    assert [row for url in cell_urls(catalogue_url) for row in sql(url, created)] == [(person,)]
    root.ok("DELETE", "/accounts/top/identities", {"identity": person})
    wait_until(lambda: not works(group))
    assert works(own)


def enrol(root, issuer, person):
    identity = {"identity": f"SUB={person}, ISS={issuer.url}", "authtype": "OIDC"}
    root.ok("POST", f"/accounts/{person}/identities", identity)


def test_the_stock_client_signs_in_with_a_bearer_token_also_after_a_change_of_keys(root, issuer, person, tmp_path):
    enrol(root, issuer, person)
    with Rucio(tmp_path, root.url, root.ca_file, person, BEARER_TOKEN=bearer(issuer, person)) as rucio:
        assert rucio.whoami()["account"] == person
    issuer.rotate()
    assert works(root.with_token(bearer(issuer, person)))
    assert works(root.with_token(bearer(issuer, person, iat=time.time())))


def test_a_bad_bearer_token_is_refused(root, issuer, person):
    enrol(root, issuer, person)
    claims = jwt.decode(bearer(issuer, person), options={"verify_signature": False})
    for token in (
        bearer(issuer, "stranger"),
        bearer(issuer, person, aud="another service"),
        bearer(issuer, person, iss="https://localhost:1"),
        bearer(issuer, person, aud=["kestrel", "https://wlcg.cern.ch/jwt/v1/any"]),
        bearer(issuer, person, scope="storage.read:/ openid"),
        bearer(issuer, person, scope=None),
        bearer(issuer, person, exp=time.time() - 1),
        bearer(issuer, person, key=new_signing_key()),
        jwt.encode(claims, None, "none", {"kid": issuer.keys[-1].id}),
        jwt.encode(claims, jwt.PyJWK({"kty": "oct", "k": "x" * 44}), "HS256", {"kid": issuer.keys[-1].id}),
        "not.a.token",
    ):
        reply = root.with_token(token)("GET", "/accounts/whoami")
        assert reply.status_code == 401 and token not in reply.text
    as_root = root.with_token(bearer(issuer, person))("GET", "/accounts/whoami", headers={"X-Rucio-Account": "root"})
    assert as_root.status_code == 401
