"""No setting shuts out the only administrators."""

from tests.support.bearers import bearer


def test_an_issuer_that_the_only_administrator_needs_stays_trusted(root, issuer):
    root.ok("POST", "/accounts/root/identities", {"identity": f"SUB=chief, ISS={issuer.url}", "authtype": "OIDC"})
    chief = root.with_token(bearer(issuer, "chief"))
    chief.ok("DELETE", "/accounts/root/identities", {"identity": "root", "authtype": "USERPASS"})
    elsewhere = "https://127.0.0.1:1"
    for change in {"oidc.issuer": ""}, {"oidc.issuer": elsewhere}, {"oidc.audience": "x"}, {"oidc.scope": "x"}:
        assert "nobody could sign in" in chief("PUT", "/v1/settings", change).text
        grid = "[settings]\n" + "".join(f'{key} = "{value}"' for key, value in change.items())
        assert "nobody could sign in" in chief("POST", "/v1/apply", {"grid": grid}).text
    chief.ok("PUT", "/v1/settings", {"oidc.issuer": f"{issuer.url} {elsewhere}"})
    chief.ok("POST", "/accounts/root/identities", {"identity": "deputy", "password": "a long secret"})
    chief.ok("PUT", "/v1/settings", {"oidc.issuer": elsewhere, "oidc.audience": "x"})
