"""An issuer's token names no account, so the link must."""

import msgspec
import pytest
from click.testing import CliRunner

from kestrel.cli.commands import dashboard
from kestrel.client import Client, Profile, browser_login
from tests.dashboard.browser import chromium, new_page
from tests.support.providers import providing

pytestmark = pytest.mark.slow
CLUSTER = {"grid": "[accounts.root]"}
WHOAMI = "async () => (await (await import('./api.js')).get('/accounts/whoami')).account"


def test_the_dashboard_acts_as_the_account_that_the_command_does(cluster, tmp_path, monkeypatch):
    groups = msgspec.json.encode([{"group": "/exp"}, {"group": "/exp", "account": "higgs"}]).decode()
    with providing(tmp_path, cluster.directory.identity) as issuer, chromium() as browser:
        settings = {"oidc.issuer": issuer.url, "oidc.client": "kestrel-cli", "oidc.groups": groups}
        cluster.client.put("/v1/settings", settings)
        issuer.put_in("mei", "/exp")
        page = new_page(browser, cluster)
        for account in "higgs", None:
            with Client(Profile((cluster.url,), account=account, ca_file=cluster.ca_file)) as api:
                profile = browser_login.sign_in(api, None, lambda url, _: issuer.approve(url, "mei"))
            monkeypatch.setattr(dashboard, "connect", lambda profile=profile: Client(profile))
            page.goto(CliRunner().invoke(dashboard.dashboard, ["--link"], catch_exceptions=False).stdout.split()[0])
            cluster.wait_until(lambda: "token" not in page.evaluate("location.hash"))
            assert page.evaluate(WHOAMI) == (account or "mei")
