"""People sign in at their experiment's issuer, and get what their groups entitle them to."""

import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from html import unescape

import msgspec
import pytest
import requests
from click.testing import CliRunner

from kestrel.cli import cli
from kestrel.cli.commands import logout
from kestrel.client import Client, Profile, browser_login
from kestrel.model.errors import AccessDenied, CannotAuthenticate, InvalidObject
from tests.support.providers import providing
from tests.support.rucio import Rucio


def set_groups(cluster, personal="1GB"):
    groups = [
        {"group": "/exp", "quotas": {"type=disk": personal}},
        {"group": "/exp/higgs", "account": "higgs", "quotas": {"*": "5GB"}},
    ]
    cluster.client.put("/v1/settings", {"oidc.groups": msgspec.json.encode(groups).decode()})


@pytest.fixture(scope="module")
def providers(cluster, tmp_path_factory):
    one, other = (providing(tmp_path_factory.mktemp("provider"), cluster.directory.identity) for _ in range(2))
    with one as first, other as second:
        cluster.client.put("/v1/settings", {"oidc.issuer": f"{first.url} {second.url}", "oidc.client": "kestrel-cli"})
        set_groups(cluster)
        yield first, second


@pytest.fixture
def provider(providers):
    return providers[0]


def sign_in(cluster, provider, person, *groups, account=None):
    provider.put_in(person, *groups)
    with Client(Profile((cluster.url,), account=account, ca_file=cluster.ca_file)) as api:
        return Client(browser_login.sign_in(api, provider.url, lambda url, _: provider.approve(url, person)))


def quotas(cluster, account):
    statement = "SELECT expression, bytes FROM limits JOIN accounts a ON a.id = account WHERE name = %s"
    return {row["expression"]: row["bytes"] for row in cluster.sql(statement, [account], cell=0)}


def test_a_newcomer_signs_in_uploads_is_renewed_and_signs_out(cluster, provider, tmp_path):
    environment = {key: value for key, value in os.environ.items() if key != "KESTREL_DIR"}

    def start(*arguments):
        command, pipe = [sys.executable, "-m", "kestrel", *arguments], subprocess.PIPE
        return subprocess.Popen(
            command, env=environment | {"XDG_CONFIG_HOME": str(tmp_path)}, stdout=pipe, stderr=pipe, text=True
        )

    def finish(process):
        out, errors = process.communicate()
        assert not process.returncode, errors
        return out

    provider.put_in("mei", "/exp", "/exp/higgs")
    login = start("login", cluster.url, "--ca-file", cluster.ca_file)
    provider.approve(re.search(r"https://\S+", login.stderr.readline())[0], "mei")
    assert finish(login).endswith("as mei.\n")
    (tmp_path / "f").write_text("physics")
    finish(start("upload", tmp_path / "f", "--to", "LYON_DISK", "--dataset", "user.mei:run"))
    assert (quotas(cluster, "mei"), quotas(cluster, "higgs")) == ({"type=disk": 10**9}, {"*": 5 * 10**9})

    saved = tmp_path / "kestrel" / "login.json"
    profile = msgspec.structs.replace(msgspec.json.decode(saved.read_bytes(), type=Profile), token="ex.pir.ed")
    saved.write_bytes(msgspec.json.encode(profile))
    *rivals, late = (Client(profile, session_file=saved.with_name("session.json")) for _ in range(5))
    with ThreadPoolExecutor() as pool:
        assert set(pool.map(Client.whoami, rivals)) == {"mei"}
    renewal = late.renewal()
    finish(start("logout"))
    with pytest.raises(CannotAuthenticate, match="issuer refused"):
        late.anonymously("POST", "/v1/login/renew", renewal)
    assert not list(saved.parent.glob("*.json"))


def test_a_command_that_still_runs_with_an_earlier_login_does_not_end_the_saved_one(cluster, provider, tmp_path):
    earlier, saved = (sign_in(cluster, provider, "lea", "/exp").profile for _ in range(2))
    for profile in saved, earlier, saved:
        with Client(profile, session_file=tmp_path / "session.json") as command:
            command.token(refused=command.token())
            assert command.whoami() == "lea"


@pytest.mark.parametrize("polling", [False, True])
def test_the_stock_client_signs_in_by_browser(cluster, provider, tmp_path, polling):
    provider.put_in("raj", "/exp/higgs")
    rucio = Rucio(tmp_path, cluster.url, cluster.ca_file, "higgs")
    with (tmp_path / "rucio.cfg").open("a") as config:
        config.write(f"oidc_polling = {polling}\nauth_token_file_path = {tmp_path / 'token'}\n")
    with rucio.start("whoami") as command:
        url = next(line.strip() for line in command.stdout if "https://" in line)
        assert requests.get(url[:-9], verify=cluster.ca_file).status_code == 401
        page = requests.get(url, verify=cluster.ca_file).text
        provider.approve(unescape(re.search(r'href="(.*?)"', page)[1]), "raj")
        out, _ = command.communicate("" if polling else re.search(r">(\S+)</textarea", page)[1] + "\n")
    assert "higgs" in out and not command.returncode
    assert (tmp_path / "token").read_text().startswith("kestrel_")
    held = "SELECT FROM tokens JOIN accounts a ON a.id = account WHERE name = 'higgs'"
    assert cluster.sql(held) and not cluster.sql(f"{held} AND expires_at > now() + '1h'")  # The issuer's token's end.
    set_groups(cluster, "1000MB")
    assert not cluster.sql(held)
    set_groups(cluster)


def test_an_account_is_open_only_to_a_token_that_has_its_group(cluster, providers):
    first, second = providers
    assert sign_in(cluster, first, "ada", "/exp/higgs").whoami() == "higgs"
    for client in sign_in(cluster, first, "ada", "/other"), sign_in(cluster, second, "eve", "/exp", "/exp/higgs"):
        with pytest.raises(CannotAuthenticate, match="may not act"):
            client.whoami()
    cluster.client.post("/v1/apply", {"grid": f'[accounts.higgs]\nmembers = ["SUB=eve, ISS={second.url}"]'})
    assert client.whoami() == sign_in(cluster, first, "ada", "/exp/higgs").whoami() == "higgs"


def test_a_chosen_name_gives_no_account_that_exists_and_no_administrators_right(cluster, provider):
    client = sign_in(cluster, provider, "root", "/exp")
    name = client.whoami()
    assert name.startswith("root-")
    cluster.client.post("/v1/apply", {"grid": f"[accounts.{name}]\nadmin = true"})
    with pytest.raises(AccessDenied):
        sign_in(cluster, provider, "root", "/exp").get("/v1/webhooks")


@pytest.mark.parametrize("how", ["suspend", "retire"])
def test_no_group_brings_back_someone_who_was_put_out(cluster, provider, how):
    assert sign_in(cluster, provider, how, "/exp").whoami() == how
    cluster.cli("account", how, how, *["--heir", "root"] * (how == "retire"))
    with pytest.raises(CannotAuthenticate, match="may not act"):
        sign_in(cluster, provider, how, "/exp", "/exp/higgs").whoami()


def test_a_quota_that_was_set_by_hand_lasts_until_the_groups_is_changed(cluster, provider):
    sign_in(cluster, provider, "kim", "/exp").whoami()
    cluster.cli("quota", "set", "kim", "type=disk", "7GB")
    for personal, expected in ("1GB", 7), ("2GB", 2), ("1GB", 1):
        set_groups(cluster, personal)
        sign_in(cluster, provider, "kim", "/exp").whoami()
        assert quotas(cluster, "kim") == {"type=disk": expected * 10**9}


def test_bad_input_is_refused(cluster, provider):
    for groups in "{", '[{"group": "g", "account": "root"}]', '[{"group": "g", "quotas": {"*": "much"}}]':
        with pytest.raises(InvalidObject):
            cluster.client.put("/v1/settings", {"oidc.groups": groups})
    with pytest.raises(InvalidObject, match="Name one"):
        cluster.client.anonymously("POST", "/v1/login/device", {"issuer": "127"})
    with pytest.raises(CannotAuthenticate, match="no sign-in through"):
        cluster.client.anonymously("POST", "/v1/login/renew", {"issuer": f"{provider.url}/x", "refresh_token": "x"})


@pytest.mark.skipif("KESTREL_TEST_PROVIDER" in os.environ, reason="only the stand-in can be made to refuse")
def test_a_logout_says_that_the_issuer_refused_to_revoke(cluster, provider, tmp_path, monkeypatch):
    profile = sign_in(cluster, provider, "ida", "/exp").profile
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    monkeypatch.setattr(logout, "saved_login", lambda: profile)
    monkeypatch.setattr(provider, "revokes", False)
    assert "was not revoked" in CliRunner().invoke(cli, ["logout"]).stderr


def test_a_lift_asks_first_and_takes_an_account_or_an_issuer(cluster, provider):
    def lifts():
        return len(cluster.sql("SELECT FROM revocations WHERE lifted", cell=0))

    cluster.client.post("/v1/apply", {"grid": "[accounts.kept-out]"})
    cluster.cli("account", "revoke", "kept-out")
    cluster.sql("SELECT revoke_sign_ins(%s, '')", [f"ISS={provider.url}"], cell=0)  # As when it is dropped.
    for name in "kept-out", provider.url:
        before = lifts()
        refused = cluster.cli("account", "revoke", name, "--lift", check=False, stdin=subprocess.DEVNULL)
        assert "ended at the issuer?" in refused.stderr and lifts() == before
        cluster.cli("account", "revoke", name, "--lift", "--yes")
        assert lifts() == before + 1
    cluster.sql("DELETE FROM revocations WHERE identity ^@ 'ISS='", cell=0)
