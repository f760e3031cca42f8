"""One whom a revocation may keep out does not do as the last administrator."""

import time

from tests.support.bearers import bearer

PASSWORD = {"identity": "root", "authtype": "USERPASS"}


def test_somebody_stays_who_can_lift_a_revocation(root, issuer):
    root.ok("POST", "/v1/apply", {"grid": "[accounts.ops]\nadmin = true"})
    root.ok("POST", "/accounts/ops/identities", {"identity": f"SUB=ann, ISS={issuer.url}", "authtype": "OIDC"})
    for status in "SUSPENDED", "ACTIVE":
        root.ok("PUT", "/accounts/ops", {"status": status})
    assert "--lift" in root("DELETE", "/accounts/root/identities", PASSWORD).text
    root.ok("DELETE", "/v1/revocations/ops")
    root.ok("DELETE", "/accounts/root/identities", PASSWORD)

    def ann(**claims):
        return root.with_token(bearer(issuer, "ann", **claims))

    assert "nobody could sign in" in ann()("DELETE", "/v1/tokens/ops").text
    ann().ok("DELETE", "/v1/tokens/root")
    ann(auth_time=time.time() + 60).ok("DELETE", "/v1/tokens/ops")  # By the clock of `bearer`.
    again = ann(auth_time=time.time() + 60)
    assert "nobody could sign in" in again("PUT", "/accounts/ops", {"status": "SUSPENDED"}).text
    again.ok("DELETE", "/v1/revocations/ops")
