"""Accounts, scopes, RSEs and limits through the stock client."""

import math

import pytest

from tests.support.api import ROOT_PASSWORD, running_api
from tests.support.database import fresh_database
from tests.support.rucio import Rucio, RucioError

ROOT_DOOR = {"scheme": "root", "hostname": "localhost", "port": 1094, "prefix": "//data"}


@pytest.fixture(scope="module")
def api(postgres_server, tmp_path_factory):
    with fresh_database(postgres_server) as url, running_api(url, tmp_path_factory.mktemp("api")) as http:
        http.ok("POST", "/v1/apply", {"grid": "".join(f'[stores.{s}]\nurl="https://127.0.0.1:1/{s}"\n' for s in "AB")})
        yield http


@pytest.fixture(scope="module")
def root(api, tmp_path_factory):
    with Rucio(tmp_path_factory.mktemp("root"), api.url, api.ca_file, "root", password=ROOT_PASSWORD) as rucio:
        yield rucio


def test_an_accounts_whole_life(api, root, tmp_path):
    root.cli("account", "add", "mei", "USER", "--email", "mei@example.org")
    identity = ["--type", "USERPASS", "--id", "mei", "--email", "m@example.org", "--password", "sésame"]
    root.cli("account", "identity", "add", "mei", *identity)
    with pytest.raises(RucioError, match=r"^Duplicate"):
        root.add_account("mei", "USER", None)
    assert root.list_identities("mei") == [{"identity": "mei", "type": "USERPASS"}]
    assert root.cli("account", "list", "--id", "mei").split() == ["mei"]

    mei = Rucio(tmp_path, api.url, api.ca_file, "mei", password="sésame")
    assert "mei@example.org" in mei.cli("whoami")
    assert root.ping()["version"] in mei.cli("ping")
    assert "administrator" in mei.cli("account", "add", "eve", "USER", succeeds=False)

    root.add_account_attribute("mei", "admin", True)
    root.cli("account", "attribute", "set", "mei", "--key", "country", "--value", "jp")
    assert root.list_account_attributes("mei") == [[{"key": "admin", "value": True}, {"key": "country", "value": "jp"}]]
    root.delete_account_attribute("mei", "admin")
    root.update_account("mei", "email", "new@example.org")
    root.cli("account", "update", "mei", "--ban")
    shown = root.get_account("mei")
    assert (shown["status"], shown["email"], shown["admin"]) == ("SUSPENDED", "new@example.org", False)

    root.del_identity("mei", "mei", "USERPASS")
    assert root.list_identities("mei") == []
    root.delete_account("mei")
    with pytest.raises(RucioError, match=r"^AccountNotFound"):
        root.get_account("mei")


def test_scopes(root):
    root.add_account("higgs", "GROUP", None)
    root.cli("scope", "add", "data26", "--account", "root")
    assert "data26" in root.list_scopes()
    root.update_scope("higgs", "data26")
    assert root.list_scopes_for_account("higgs") == ["data26"]
    assert {"scope": "data26", "account": "higgs"} in root.list_scope_owners()
    assert "data26" in root.cli("scope", "list")


def test_account_limits(root):
    root.add_account("limited", "USER", None)
    root.cli("account", "limit", "set", "limited", "--rse", "A", "--bytes", "5GB")
    root.set_global_account_limit("limited", "A|B", -1)
    assert root.get_local_account_limits("limited") == root.get_local_account_limit("limited", "A") == {"A": 5 * 10**9}
    assert root.get_global_account_limits("limited") == {"A|B": {"resolved_rses": ["A", "B"], "limit": math.inf}}
    assert root.get_local_account_usage("limited", "B")[0]["bytes_remaining"] == math.inf
    assert root.get_global_account_usage("limited", "A|B")[0]["bytes"] == 0
    listed = root.cli("account", "limit", "list", "limited")
    assert "5.000 GB" in listed and "A|B" in listed
    root.delete_local_account_limit("limited", "A")
    root.delete_global_account_limit("limited", "A|B")
    assert root.get_local_account_usage("limited") == root.get_global_account_usage("limited") == []


def test_an_rse_is_set_up_as_in_rucio(root):
    root.cli("rse", "add", "NEW")
    assert not root.get_rse("NEW")["availability_write"]
    root.cli(
        *[
            "rse",
            "protocol",
            "add",
            "NEW",
            "--hostname",
            "localhost",
            "--port",
            "2",
            "--scheme",
            "davs",
            "--prefix",
            "/new",
        ]
    )
    root.cli("rse", "attribute", "set", "NEW", "--key", "tier", "--value", "2")
    root.cli("rse", "update", "NEW", "--key", "availability_delete", "--value", "False")
    root.update_rse("NEW", {"rse_type": "TAPE"})
    root.set_rse_limits("NEW", "MaxSpaceAvailable", 1000)
    root.add_qos_policy("NEW", "fast")
    assert root.cli("rse", "list", "--rses", "tier>1&rse_type=TAPE&qos.fast").split() == ["NEW"]
    shown = root.cli("rse", "show", "NEW")
    for line in ("availability_write: True", "availability_delete: False", "prefix: /new/", "free: 1000", "tier: 2"):
        assert line in shown
    assert root.list_qos_policies("NEW") == ["fast"]

    root.delete_qos_policy("NEW", "fast")
    root.delete_rse_limits("NEW", "MaxSpaceAvailable")
    root.delete_rse_attribute("NEW", "tier")
    root.delete_protocols("NEW", "https", "localhost", 2)
    assert root.get_rse_limits("NEW") == {} and root.get_protocols("NEW") == []
    assert {"tier", "qos.fast"}.isdisjoint(root.list_rse_attributes("NEW"))


def test_an_rse_is_removed_only_when_nothing_uses_it(root):
    root.add_scope("root", "removal")
    for name in ("UNUSED", "CHOSEN", "WRITTEN"):
        root.add_rse(name)
        root.add_protocol(name, {"scheme": "https", "hostname": "localhost", "port": 2, "prefix": f"/{name}"})
        root.set_local_account_limit("root", name, 100)
    root.add_dataset("removal", "empty", rules=[{"copies": 1, "rse_expression": "CHOSEN"}])
    root.add_replicas("WRITTEN", [{"scope": "removal", "name": "f", "bytes": 1, "adler32": "1", "state": "C"}])
    for name, cause in (("CHOSEN", "rules 1"), ("WRITTEN", "replicas 1")):
        with pytest.raises(RucioError, match=cause):
            root.delete_rse(name)
        assert root.get_rse(name)["availability_write"]
    root.cli("rse", "remove", "UNUSED")
    with pytest.raises(RucioError, match=r"^RSENotFound"):
        root.get_rse("UNUSED")
    assert "UNUSED" not in root.get_local_account_limits("root")


def test_a_protocol_for_reading_comes_and_goes_and_leaves_the_store_on(root):
    root.add_protocol("B", ROOT_DOOR)
    with pytest.raises(RucioError, match="Duplicate"):
        root.add_protocol("B", ROOT_DOOR | {"port": 1095})
    https, door, secured = root.get_protocols("B")
    assert (door["scheme"], secured["scheme"], secured["port"]) == ("root", "roots", door["port"])
    assert (https["scheme"], door["prefix"]) == ("https", "//data/")
    assert door["domains"]["wan"] == {"read": 2, "write": None, "delete": None}
    assert root.get_protocols("B", operation="write") == [https]
    root.delete_protocols("B", "root", "localhost", 1094)
    assert root.get_protocols("B") == [https] and root.get_rse("B")["availability_write"]


def test_distances(root):
    root.cli("rse", "distance", "set", "A", "B", "--distance", "3", "--bidirectional")
    root.update_distance("A", "B", {"distance": 7})
    assert (root.get_distance("A", "B"), root.get_distance("B", "A")) == ([{"distance": 7}], [{"distance": 3}])
    root.delete_distance("A", "B", bidirectional=True)
    assert root.get_distance("A", "B") == root.get_distance("B", "A") == []


@pytest.mark.parametrize(
    ("method", "arguments", "named"),
    [
        ("update_rse", ["A", {"deterministic": False}], "deterministic"),
        ("update_rse", ["A", {"city": "Geneva"}], "city"),
        ("set_rse_limits", ["A", "MinFreeSpace", 1], "MinFreeSpace"),
        ("add_protocol", ["A", {"scheme": "srm", "hostname": "localhost", "prefix": "/"}], "srm"),
        ("add_protocol", ["A", ROOT_DOOR | {"domains": {"wan": {"read": 1, "write": 1}}}], "only be for reading"),
        ("add_protocol", ["A", ROOT_DOOR | {"prefix": "/a/../b"}], "must have the form"),
        ("add_identity", ["root", "x@EXAMPLE.ORG", "GSS", "x@example.org"], "GSS"),
        ("list_rses", ["teir=1"], "teir"),
        ("list_archive_content", ["s", "n"], "/archives/"),
    ],
)
def test_what_kestrel_lacks_is_refused_by_name(root, method, arguments, named):
    with pytest.raises(RucioError, match=named):
        getattr(root, method)(*arguments)
