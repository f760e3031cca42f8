"""An issuer goes on renewing tokens and naming groups. Neither brings back access that was taken away."""

import json
import random
import secrets
import time

import psycopg
import pytest

from tests.support.bearers import bearer
from tests.support.cluster import wait_until
from tests.support.standins import Issuer

GROUPS = [f"g{number}" for number in range(40)]


@pytest.fixture(scope="module")
def groups(root, issuer):
    terms = [{"group": "/exp"}, *({"group": f"/{name}", "account": name} for name in GROUPS)]
    root.ok("PUT", "/v1/settings", {"oidc.groups": json.dumps(terms)})
    root.ok("GET", "/ready")
    return iter(GROUPS)


class Person:
    def __init__(self, root, issuer, group):
        self.root, self.issuer, self.group = root, issuer, group
        self.subject, self.name, self.shared = (f"{letter}{secrets.token_hex(4)}" for letter in "sno")
        self.identity = f"SUB={self.subject}, ISS={issuer.url}"
        self.claims = {"preferred_username": self.name, "groups": ["/exp", f"/{group}"]}
        self.sign_in()

    def sign_in(self):
        self.claims["auth_time"] = time.time() + 60  # By the clock of `bearer`.

    def renewed(self):
        return self.root.with_token(bearer(self.issuer, self.subject, **self.claims))

    def ask(self, account):
        return self.renewed()("GET", "/accounts/whoami", headers={"X-Rucio-Account": account})

    def accounts(self):
        """Those that a token which is renewed now may act as."""
        statuses = {one: self.ask(getattr(self, one)).status_code for one in ("name", "group", "shared")}
        assert set(statuses.values()) <= {200, 401}
        return {one for one, status in statuses.items() if status == 200}

    def member(self, method, account, **more):
        self.root.ok(method, f"/accounts/{account}/identities", {"identity": self.identity, "authtype": "OIDC"} | more)

    def set_status(self, account, *statuses):
        for status in statuses:
            self.root.ok("PUT", f"/accounts/{account}", {"status": status})

    def list_in(self, account, *others):
        self.root.ok("POST", "/v1/apply", {"grid": f"accounts.{account}.members = {[self.identity, *others]}"})


@pytest.fixture
def person(root, issuer, groups):
    return Person(root, issuer, next(groups))


# What is done, and the accounts that are left to the earlier sign-in.
REVOCATIONS = {
    "revoke": (lambda p: p.root.ok("DELETE", f"/v1/tokens/{p.name}"), set()),
    "revoke the group": (lambda p: p.root.ok("DELETE", f"/v1/tokens/{p.group}"), {"name"}),
    "suspend": (lambda p: p.set_status(p.name, "SUSPENDED", "ACTIVE"), set()),
    "suspend the group": (lambda p: p.set_status(p.group, "SUSPENDED", "ACTIVE"), {"name"}),
    "remove": (lambda p: [p.member(method, p.group) for method in ("DELETE", "POST")], {"name"}),
}


@pytest.mark.parametrize("how", REVOCATIONS)
def test_renewing_revives_no_sign_in_and_a_new_one_works(person, how):
    revoke, left = REVOCATIONS[how]
    assert person.accounts() == {"name", "group"}
    revoke(person)
    assert person.accounts() == left
    person.sign_in()
    assert person.accounts() == {"name", "group"}


@pytest.mark.parametrize("how", ["revoke the group", "suspend the group"])
def test_a_groups_revocation_reaches_someone_who_has_never_called(root, issuer, person, how):
    newcomer = Person(root, issuer, person.group)
    assert person.accounts() == {"name", "group"}
    REVOCATIONS[how][0](person)
    assert newcomer.accounts() == {"name"}


@pytest.mark.parametrize(
    ("how", "account"),
    [("revoke", "name"), ("revoke the group", "group"), ("suspend", "name"), ("suspend the group", "group")],
)
def test_if_the_issuer_does_not_date_sign_ins_a_revocation_stands_until_it_is_lifted(person, how, account):
    del person.claims["auth_time"]
    revoke, left = REVOCATIONS[how]
    assert person.accounts() == {"name", "group"}
    earlier, name = person.renewed(), getattr(person, account)
    revoke(person)
    assert person.accounts() == left
    assert "--lift" in person.ask(name).text
    person.set_status(name, "ACTIVE")
    assert person.accounts() == left
    person.root.ok("DELETE", f"/v1/revocations/{name}")
    assert person.accounts() == {"name", "group"}
    assert earlier("GET", "/accounts/whoami", headers={"X-Rucio-Account": name}).status_code == 401


def test_entering_a_member_again_revives_no_undated_sign_in(person):
    del person.claims["auth_time"]
    assert person.accounts() == {"name", "group"}
    REVOCATIONS["remove"][0](person)
    if "group" in person.accounts():
        pytest.fail("The earlier sign-in works again.")
    person.root.ok("DELETE", f"/v1/revocations/{person.group}")
    assert person.accounts() == {"name", "group"}


def test_a_lift_clears_no_way_for_someone_who_is_entered_later(person):
    del person.claims["auth_time"]
    assert person.accounts() == {"name", "group"}
    person.member("DELETE", person.group)
    person.root.ok("DELETE", f"/v1/revocations/{person.group}")
    person.member("POST", person.group)
    assert person.accounts() == {"name"}


@pytest.mark.parametrize("seed", range(3))
def test_no_undated_sign_in_that_was_refused_works_again_without_a_lift(root, issuer, groups, folder, seed):
    """Random revocations, each undone in all but the lift. The right lifts then always let the person in."""

    def trust(*issuers):
        root.ok("PUT", "/v1/settings", {"oidc.issuer": " ".join(one.url for one in issuers)})
        root.ok("GET", "/ready")

    with Issuer(folder) as other:
        trust(other, issuer)  # The groups are those of the first.
        rng, person = random.Random(seed), Person(root, other, next(groups))
        del person.claims["auth_time"]
        everywhere = person.accounts()
        assert everywhere == {"name", "group"}
        steps = [*REVOCATIONS.values(), (lambda _: [trust(issuer), trust(other, issuer)], set())]
        for some in (steps[-1:], rng.sample(steps, 2), rng.sample(steps, 3)):
            left = everywhere
            for revoke, spared in some:
                revoke(person)
                assert person.accounts() == (left := left & spared)
            for account in person.name, person.group:
                root.ok("DELETE", f"/v1/revocations/{account}")
            assert person.accounts() == (set() if steps[-1] in some else everywhere)
            root.ok("DELETE", "/v1/revocations", {"issuer": other.url})
            assert person.accounts() == everywhere
        trust(issuer)
        assert "not among the issuers" in root("DELETE", "/v1/revocations", {"issuer": other.url}).text


def test_a_removal_from_a_groups_account_stands_until_it_is_lifted(person):
    assert person.accounts() == {"name", "group"}
    person.member("DELETE", person.group)
    person.sign_in()
    assert person.accounts() == {"name"}
    person.member("POST", person.group, by_group=True)
    assert person.accounts() == {"name", "group"}
    person.claims["groups"] = ["/exp"]
    assert person.accounts() == {"name"}


@pytest.mark.parametrize("how", ["suspend", "retire"])
@pytest.mark.parametrize("entered", ["by group", "by hand", "in the shared account first"])
def test_a_shared_account_is_no_refuge_for_someone_whose_own_is_closed(root, person, entered, how):
    if entered == "in the shared account first":
        person.list_in(person.shared)
    if entered != "by group":
        person.list_in(person.name)
    assert person.ask(person.name).ok
    person.list_in(person.shared)
    assert person.accounts() == {"name", "group", "shared"}
    if how == "suspend":
        person.set_status(person.name, "SUSPENDED")
    else:
        root.ok("POST", f"/v1/accounts/{person.name}/retire", {"heir": "root"})
        assert not root("GET", f"/accounts/{person.shared}/identities").text
    person.sign_in()
    assert person.accounts() == set()


@pytest.mark.parametrize("how", ["suspend", "retire"])
def test_closing_a_shared_account_leaves_its_members_their_own(root, issuer, person, how):
    colleague = Person(root, issuer, person.group)
    colleague.list_in(colleague.name)
    assert person.accounts() == colleague.accounts() == {"name", "group"}
    person.list_in(person.shared, colleague.identity)
    if how == "suspend":
        person.set_status(person.shared, "SUSPENDED")
    else:
        root.ok("POST", f"/v1/accounts/{person.shared}/retire", {"heir": "root"})
    assert person.accounts() == colleague.accounts() == {"name", "group"}


@pytest.mark.parametrize("alike", ["name", "email"])
def test_someone_who_may_have_an_account_gets_no_second_one(root, person, alike):
    grid = f'[accounts.{person.name}]\npassword = "secret"\nemail = "{person.name}@example.org"'
    root.ok("POST", "/v1/apply", {"grid": grid})
    if alike == "email":
        person.claims |= {"preferred_username": person.subject, "email": f"{person.name}@Example.org"}
    assert person.accounts() == set()
    assert f"kestrel account member {person.name}" in person.ask(person.group).text
    person.member("POST", person.name)
    assert person.accounts() == {"name", "group"}


def test_another_subject_of_the_issuer_is_not_shut_out_with_a_namesake(root, issuer, person):
    assert person.ask(person.name).ok
    person.set_status(person.name, "SUSPENDED")
    namesake = Person(root, issuer, person.group)
    namesake.claims["preferred_username"] = person.name
    assert namesake.renewed().ok("GET", "/accounts/whoami")["account"].startswith(f"{person.name}-")


def test_a_grid_file_shares_no_account_with_whoever_chose_its_name(root, person):
    assert person.accounts() == {"name", "group"}
    grid = f'[accounts.{person.name}]\npassword = "secret"\n'
    refusal = root("POST", "/v1/apply", {"grid": grid})
    assert refusal.status_code == 400 and person.identity in refusal.text
    root.ok("POST", "/v1/apply", {"grid": grid + "members = []"})
    person.sign_in()
    assert person.accounts() == set()


def test_a_minted_token_ends_with_its_minters_issuer_and_no_other(root, issuer, groups, folder):
    def trust(*issuers):
        root.ok("PUT", "/v1/settings", {"oidc.issuer": " ".join(one.url for one in issuers)})
        root.ok("GET", "/ready")

    with Issuer(folder) as other:
        trust(issuer, other)
        people = [Person(root, one, next(groups)) for one in (issuer, other)]
        for one in people:
            one.list_in(one.name)
            root.ok("POST", f"/accounts/{one.name}/attr/admin", {"value": True})
        kept, ended = (one.renewed().acting_as("root") for one in people)
        trust(issuer)
        trust(issuer, other)
        wait_until(lambda: ended("GET", "/accounts/whoami").status_code == 401, timeout=10)
        assert kept("GET", "/accounts/whoami").ok
        assert [one.ask(one.name).status_code for one in people] == [200, 401]


@pytest.mark.parametrize("how", ["suspend", "revoke", "sign out"])
def test_an_account_with_very_many_tokens_loses_them_all(root, person, catalogue_url, how):
    root.ok("POST", "/v1/apply", {"grid": f'accounts.{person.name}.password = "secret"'})
    user = root.log_in(person.name, "secret")
    theirs = f"WHERE account = (SELECT id FROM accounts WHERE name = '{person.name}')"
    with psycopg.connect(catalogue_url, autocommit=True) as catalogue:
        catalogue.execute(
            "INSERT INTO tokens (digest, parent, account, identity, expires_at) "
            "SELECT digest || int4send(n), digest, account, identity, expires_at "
            f"FROM tokens, generate_series(1, 80000) n {theirs}"
        )
        catalogue.execute("ANALYZE tokens")  # As autovacuum may. Every token then seems to have the same parent.
        if how == "sign out":
            user.ok("POST", "/v1/logout")
        else:
            REVOCATIONS[how][0](person)
        assert catalogue.execute(f"SELECT count(*) FROM tokens {theirs}").fetchone() == (0,)
