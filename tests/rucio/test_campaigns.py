"""A lifetime campaign on a running cluster: its list, its notice, its exceptions and its undo."""

from datetime import UTC, datetime, timedelta
from email.utils import format_datetime
from uuid import uuid4

import pytest

from kestrel.model.errors import AccessDenied, InvalidObject, LifetimeExceptionNotFound, UnsupportedOperation
from tests.support.rucio import Rucio

CLUSTER = {
    "grid": """
    [stores.A]
    [accounts.mei]
    password = "mei-secret"
    scopes = ["mei"]
    quotas = { A = "1GB" }
    [accounts.omar]
    password = "omar-secret"
    quotas = { A = "1GB" }
    [accounts.one_admin]
    password = "giver-secret"
    admin = true
    [accounts.other_admin]
    password = "giver-secret"
    admin = true
    """
}


@pytest.fixture(scope="module")
def mei(cluster):
    return cluster.client_as("mei", "mei-secret")


@pytest.fixture(scope="module")
def omar(cluster):
    return cluster.client_as("omar", "omar-secret")


class Campaign:
    def __init__(self, cluster, owner, folder):
        self.cluster, self.owner, self.folder, self.name = cluster, owner, folder, uuid4().hex

    def dataset(self, word, files=1):
        paths = [self.folder / uuid4().hex for _ in range(files)]
        for path in paths:
            path.write_bytes(b"physics")
        did = f"mei:{self.name}.{word}"
        assert not self.owner.upload(paths, to="A", dataset=did).failed
        return did

    def add(self, *dids, notice="30d", name=None):
        body = {"dids": dids, "notice": notice, "reason": "cold"}
        return self.cluster.client.put(f"/v1/campaigns/{name or self.name}", body)

    def members(self, name=None):
        return {one["did"]: one for one in self.cluster.client.stream("GET", f"/v1/campaigns/{name or self.name}")}

    def stages(self):
        return {did: one["stage"] for did, one in self.members().items()}

    def days_left(self, did, name=None):
        return round((datetime.fromisoformat(self.members(name)[did]["due"]) - datetime.now(UTC)) / timedelta(days=1))

    def keep(self, client, did, span):
        scope, name = did.split(":")
        body = {"dids": [{"scope": scope, "name": name}], "expires_at": (datetime.now(UTC) + span).isoformat()}
        [id_] = client.post("/lifetime_exceptions", body | {"comments": "my thesis"})["exceptions"]
        return id_

    def decide(self, id_, state):
        self.cluster.client.put(f"/lifetime_exceptions/{id_}", {"state": state})


@pytest.fixture
def campaign(cluster, mei, tmp_path):
    return Campaign(cluster, mei, tmp_path)


def test_a_search_becomes_a_list_of_which_owners_and_readers_are_told(cluster, campaign, mei, omar, tmp_path):
    read, unread, own = map(campaign.dataset, ("read", "unread", "own"))
    mei.post(f"/dids/{own.replace(':', '/')}/meta/lifetime", {"value": 400 * 86400})
    assert not omar.download(read, to=tmp_path / "out").failed
    cluster.wait_until(lambda: cluster.client.get(f"/v1/collections/{read.replace(':', '/')}/reads")["reads"])
    words = "campaign", "add", campaign.name, f"mei:{campaign.name}*", "--notice", "30d", "--reason", "cold"
    assert len(cluster.json(*words, "--dry-run")) == 3
    assert cluster.cli(*words, check=False).returncode == 2  # It needs --yes.
    assert cluster.json(*words, "--yes") == {read: "added", unread: "added", own: "has its own lifetime or erasure"}
    assert campaign.days_left(read) == 30
    concerning = {
        account: {one["did"] for one in cluster.json("campaign", "show", campaign.name, "--account", account)}
        for account in ("mei", "omar")
    }
    assert concerning == {"mei": {read, unread}, "omar": {read}}
    assert "Its owner is mei. It was read by omar." in cluster.cli("history", read).stdout
    soon = f"expired_at<{datetime.now(UTC) + timedelta(days=31):%F}T23:59"
    assert {one["did"] for one in cluster.json("search", f"mei:{campaign.name}*", soon)} == {read, unread}
    mei.delete(f"/v1/erasures/{unread.replace(':', '/')}")
    assert campaign.add(unread, "mei:none") == {unread: "in it already", "mei:none": "not found"}
    assert campaign.stages() == {read: "scheduled", unread: "spared"}
    [listed] = [one for one in cluster.json("campaign", "list") if one["name"] == campaign.name]
    assert (listed["datasets"], listed["to_be_erased"]) == (2, 1)


def test_one_undo_brings_back_the_rules_and_leaves_other_orders(cluster, campaign, mei, omar):
    plain, wanted, also = dids = [campaign.dataset(word, 3) for word in ("plain", "wanted", "also")]
    [rule], kept = mei.rules(plain), omar.add_rule(wanted, where="A")
    campaign.add(*dids, notice="1s")
    cluster.wait_until(lambda: campaign.stages() == {plain: "window", wanted: "waiting", also: "window"})
    assert kept.id[:8] in campaign.members()[wanted]["waits_for"][0] and not list(mei.rules(plain))
    mei.post(f"/v1/erasures/{also.replace(':', '/')}")
    with pytest.raises(AccessDenied):
        list(mei.stream("DELETE", f"/v1/campaigns/{campaign.name}"))
    assert cluster.json("campaign", "undo", campaign.name)["erased"] == 0
    assert set(campaign.stages().values()) == {"spared"}
    assert [one.id for one in mei.rules(plain)] == [rule.id]
    assert [one["did"] for one in mei.stream("GET", "/v1/erasures") if one["did"] in dids] == [also]
    with pytest.raises(UnsupportedOperation, match="was undone"):
        campaign.add(plain)
    cluster.check()


def test_an_exception_counts_once_approved_never_hastens_and_binds_later_campaigns(cluster, campaign, omar, tmp_path):
    long, short, denied, other = map(campaign.dataset, ("long", "short", "denied", "other"))
    campaign.add(long, short, denied)
    with Rucio(tmp_path, cluster.url, cluster.ca_file, "omar", password="omar-secret") as rucio:
        named = [dict(zip(("scope", "name"), did.split(":"), strict=True)) for did in (long, other, "mei:none")]
        until = format_datetime(datetime.now(UTC) + timedelta(days=365)).replace("+0000", "UTC")
        filed = rucio.add_exception(named, "omar", "", "my thesis", until)
        [(id_, subjects)] = filed["exceptions"].items()
        assert [[one["name"]] for one in named] == [
            [one["name"] for one in some] for some in (subjects, filed["not_affected"], filed["unknown"])
        ]
        [listed] = rucio.list_exceptions(exception_id=id_)
    assert (listed["state"], listed["account"], campaign.days_left(long)) == ("WAITING", "omar", 30)
    with pytest.raises(AccessDenied):
        omar.put(f"/lifetime_exceptions/{id_}", {"state": "A"})
    assert [one["dids"] for one in cluster.json("campaign", "exceptions", "--waiting") if one["id"] == id_] == [[long]]
    cluster.cli("campaign", "approve", id_)
    campaign.decide(campaign.keep(omar, short, timedelta(days=2)), "A")
    replaced, latest = (campaign.keep(omar, denied, timedelta(days=days)) for days in (90, 900))
    with pytest.raises(LifetimeExceptionNotFound):
        campaign.decide(replaced, "A")
    campaign.decide(latest, "R")
    with pytest.raises(UnsupportedOperation):
        campaign.decide(latest, "A")
    assert [campaign.days_left(did) for did in (long, short, denied)] == [365, 30, 30]
    with pytest.raises(InvalidObject):
        campaign.keep(omar, long, timedelta(days=-1))
    assert cluster.json("campaign", "undo", campaign.name)["spared"] == 3
    campaign.add(long, denied, name=(later := uuid4().hex))
    assert [campaign.days_left(did, later) for did in (long, denied)] == [365, 30]


@pytest.mark.parametrize(("giver", "first"), [("one_admin", "suspension"), ("other_admin", "approval")])
def test_an_order_that_an_exception_moves_still_lapses_with_its_giver(cluster, campaign, mei, omar, giver, first):
    did = campaign.dataset("orphaned")
    with cluster.client_as(giver, "giver-secret") as client:
        client.put(f"/v1/campaigns/{campaign.name}", {"dids": [did], "notice": "30d", "reason": "cold"})
    id_ = campaign.keep(omar, did, timedelta(days=90))
    steps = [lambda: cluster.cli("account", "suspend", giver), lambda: campaign.decide(id_, "A")]
    with cluster.held("expirer"):
        for step in steps if first == "suspension" else reversed(steps):
            step()
    cluster.wait_until(lambda: campaign.stages() == {did: "spared"}, 30)
    assert len(list(mei.rules(did))) == 1


def test_an_exception_saves_a_dataset_from_its_window_and_the_erasure_follows_its_end(cluster, campaign, mei, omar):
    did = campaign.dataset("late", 3)
    campaign.add(did, notice="1s")
    cluster.wait_until(lambda: campaign.stages() == {did: "window"})
    campaign.decide(campaign.keep(omar, did, timedelta(days=9)), "A")
    assert campaign.stages() == {did: "scheduled"} and len(list(mei.rules(did))) == 1
    cluster.cli("settings", "set", "erasure.window=1s")
    try:
        brief = campaign.dataset("brief")
        with cluster.held("expirer"):  # Or the notice could end before the exception is approved.
            campaign.add(brief, notice="3s")
            end = datetime.now(UTC) + timedelta(seconds=6)
            campaign.decide(campaign.keep(omar, brief, timedelta(seconds=6)), "A")
            unheard = campaign.keep(omar, brief, timedelta(days=9))
        cluster.wait_until(lambda: campaign.stages()[brief] == "erased")
        assert datetime.now(UTC) > end
        with pytest.raises(UnsupportedOperation, match="too late for 1 "):
            campaign.decide(unheard, "A")
    finally:
        cluster.cli("settings", "set", "erasure.window=3d")
    late = cluster.cli("campaign", "undo", campaign.name, check=False)
    assert late.returncode == 1 and "Spared 1 dataset. It is too late for 1" in late.stdout
    cluster.check()


def test_an_exception_for_a_file_is_refused_and_not_called_needless(campaign, omar):
    campaign.add(dataset := campaign.dataset("run"))
    [file] = omar.files(dataset)
    with pytest.raises(InvalidObject, match="exceptions are for datasets"):
        campaign.keep(omar, str(file.did), timedelta(days=365))
