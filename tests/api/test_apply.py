from datetime import timedelta

import pytest

from kestrel.model.errors import InvalidObject
from kestrel.model.grid_file import StoreEntry, parse_grid_file
from kestrel.model.stores import Store

GRID = """
[settings]
audit.grace = "5s"

[stores.GENEVA]
url = "https://127.0.0.1:1/data"
continent = "europe"
capacity = "1PB"
attributes = { tier = 0 }

[accounts.mei]
password = "mei's secret"
share = 0.1
scopes = ["user.mei"]
quotas = { "continent=europe" = "50TB" }

[accounts.higgs]
kind = "group"
members = ["mei"]
"""


def apply(root, text, **options):
    return [(one["kind"], one["detail"]) for one in root.ok("POST", "/v1/apply", {"grid": text, **options})]


def test_a_dry_run_shows_what_applying_does_and_a_repeat_does_nothing(root):
    preview = apply(root, GRID, dry_run=True)
    assert ("quota.set", "mei on continent=europe: 50 TB") in preview
    assert apply(root, GRID) == preview
    assert apply(root, GRID) == []
    assert apply(root, GRID.replace("share = 0.1", "share = 2")) == [("account.changed", "mei: share 0.1 -> 2.0")]
    assert root.log_in("mei", "mei's secret", "higgs").ok("GET", "/v1/settings")


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ('[stores.A]\ncapcity = "1TB"', "[stores.A] has the unknown key 'capcity'. Did you mean capacity?"),
        ("[acounts.a]", "Did you mean accounts?"),
        ('[settings]\naudit.grase = "1s"', "Did you mean audit.grace?"),
        ("[stores.A]", "has no url"),
        ('[stores.A]\nurl = "https://127.0.0.1:2/a/../b"', "needs a URL"),
        ('[stores.A]\nurl = "https://localhost/a"\n[stores.B]\nurl = "davs://LOCALHOST:443//a/b/"', "A and B overlap"),
        ('[accounts.a]\nquotas = { NOWHERE = "1TB" }', "NOWHERE"),
        ('[accounts.a]\nquotas = { "*" = "50" }', "Quota of a on *"),
        ('[accounts.a]\nscopes = ["s"]\n[accounts.b]\nscopes = ["s"]', "both a and b"),
        ("[accounts.root]\nadmin = false", "locked out"),
        ("[stores", "line"),
    ],
)
def test_a_bad_file_names_the_cause_and_changes_nothing(root, text, cause):
    reply = root("POST", "/v1/apply", {"grid": f"{text}\n[accounts.bystander]\n"})
    assert cause in reply.json()["ExceptionMessage"]
    assert apply(root, "[accounts.bystander]", dry_run=True) == [("account.added", "bystander")]


def test_a_key_that_is_left_out_stays_as_it_is(root):
    apply(root, GRID + '[stores.LYON]\nurl = "https://127.0.0.1:4/"\nsite = "lyon"\ncontinent = "europe"')
    assert apply(root, '[stores.LYON]\ncapacity = "1kB"') == [("store.changed", "LYON: capacity none -> 1000")]
    ((_, detail),) = apply(root, "[stores.LYON]\nattributes = { tier = 1 }")
    assert detail.endswith("-> {continent=europe, site=lyon, tier=1}")
    ((_, detail),) = apply(root, '[stores.LYON]\nsite = ""')
    assert detail.endswith("-> {continent=europe, tier=1}")
    assert apply(root, "[stores.LYON]\n[stores.GENEVA]\n[accounts.mei]\n[accounts.higgs]") == []


def test_a_list_or_a_table_that_is_given_is_whole(root):
    apply(root, GRID)
    apply(root, '[accounts.ana]\npassword = "x"\nmembers = ["mei"]\nscopes = ["a", "b", "c"]\nquotas."*" = "1TB"')
    less = '[accounts.ana]\nmembers = []\nscopes = ["a"]\nquotas = {}\n[accounts.higgs]\nscopes = ["c"]'
    preview = apply(root, less, dry_run=True)
    assert sorted(preview) == [
        ("member.removed", "mei from ana"),
        ("quota.removed", "ana on *"),
        ("scope.assigned", "b to root"),
        ("scope.assigned", "c to higgs"),
    ]
    assert apply(root, less) == preview and apply(root, less) == []
    assert root.log_in("ana", "x")("POST", "/dids/b/new", {"type": "DATASET"}).status_code == 403


def test_only_a_new_stand_in_needs_no_time_to_settle_and_none_replaces_a_real_store():
    entry = StoreEntry(url="https://127.0.0.1:1/data/", standin={})
    assert entry.changes(None)["settling"] == timedelta(0)
    assert "settling" not in entry.changes(Store(1, "A", entry.url))
    with pytest.raises(InvalidObject, match="would replace"):
        entry.changes(Store(1, "A", "https://store.example/data/"))


def test_a_file_saved_on_windows_reads_the_same():
    assert parse_grid_file(GRID.replace("\n", "\r\n").encode("utf-8-sig")) == parse_grid_file(GRID.encode())
    with pytest.raises(InvalidObject, match="UTF-8"):
        parse_grid_file(GRID.encode("utf-16"))


def test_thousands_of_accounts_and_stores_are_applied_at_once(root):
    stores = "".join(f'[stores.S{n}]\nurl = "https://127.0.0.1:3/{n}/"\n' for n in range(1000))
    account = '[accounts.u{0}]\npassword = "first"\nscopes = ["u{0}"]\nquotas = {{ "*" = "1TB" }}\n'
    assert len(apply(root, stores + "".join(map(account.format, range(4000))))) == 1000 + 5 * 4000
    assert root.log_in("u3999", "first").ok("GET", "/v1/settings")


def test_the_service_describes_itself_to_anyone(root):
    anyone = root.with_token(None)
    assert anyone.ok("GET", "/ready") == anyone.ok("GET", "/ping")
    assert "d" not in anyone.ok("GET", "/.well-known/jwks.json")["keys"][0]
    assert anyone.ok("GET", "/openapi.json")["paths"]["/v1/apply"]["post"]["x-access"] == "admin"


def test_only_the_changes_that_were_agreed_are_made(root):
    apply(root, '[stores.AGREED]\nurl = "https://127.0.0.1:5/"')  # For the quota.
    grid = '[accounts.agreeing]\nscopes = ["agreeing"]\nadmin = true\nemail = "{}@example.org"'
    root.ok("POST", "/v1/apply", {"grid": grid.format("old")})
    shown = root.ok("POST", "/v1/apply", {"grid": grid.format("new"), "dry_run": True})
    root.ok("DELETE", "/accounts/agreeing/attr/admin")
    assert "has changed since" in root("POST", "/v1/apply", {"grid": grid.format("new"), "agreed": shown}).text
    assert not root.ok("GET", "/accounts/agreeing")["admin"]
    wider = grid.format("new") + "\n[accounts.agreeable]\npassword = 'a'\nquotas = { '*' = '1GB' }"
    shown = root.ok("POST", "/v1/apply", {"grid": wider, "dry_run": True})
    assert root.ok("POST", "/v1/apply", {"grid": wider, "agreed": shown}) == shown


def test_a_token_life_of_nothing_is_refused(root):
    assert root("PUT", "/v1/settings", {"api.token_life": "0s"}).status_code == 400


def test_a_duration_whose_point_could_mark_thousands_is_refused(root):
    assert "thousands" in root("PUT", "/v1/settings", {"history.keep": "1.000d"}).text
