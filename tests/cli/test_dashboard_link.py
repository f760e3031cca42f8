from tests.support.api import Http

CLUSTER = {"grid": "[accounts.root]"}


def test_signing_out_of_the_dashboard_leaves_the_command_signed_in(cluster):
    first, second = (
        Http(cluster.url, cluster.ca_file, cluster.json("dashboard", "--link")["url"].partition("token=")[2])
        for _ in range(2)
    )
    first.ok("POST", "/v1/logout")
    cluster.wait_until(lambda: not first("GET", "/accounts/whoami").ok)
    assert second("GET", "/accounts/whoami").ok  # It would have ended with the command's token.
