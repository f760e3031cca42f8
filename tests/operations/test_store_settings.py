"""A store's kind, its downtimes and its URLs, as an operator meets them."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from kestrel.model.errors import InvalidObject
from tests.support.api import WAITING
from tests.support.released import ReleasedCluster


def state(site, store):
    return site.json("store", "show", store)["state"]


def test_a_second_downtime_leaves_the_running_one_and_each_is_cancelled_alone(site):
    site.cli("store", "downtime", "NEAR", "--for", "1h")
    for year in (2998, 2999):
        site.cli("store", "downtime", "NEAR", "--from", f"{year}-01-01T00:00+01:00", "--for", "2h")
    assert state(site, "NEAR") == "downtime"
    site.cli("store", "downtime", "NEAR", "--cancel", "--from", "2998-01-01T00:00+01:00")
    assert state(site, "NEAR") == "downtime"
    shown = site.cli("store", "downtime", "NEAR", "--cancel").stdout
    assert state(site, "NEAR") == "ok" and "until 2999-01-01 01:00:00 UTC." in shown and "2997" not in shown
    site.client.delete("/v1/stores/NEAR/downtime")
    assert site.json("store", "downtime", "NEAR")["start"] is None


def test_a_kind_is_stated_once_and_a_slip_is_refused(site):
    assert site.json("store", "show", "OLD")["kind"] == "standin"
    site.cli("store", "set", "OLD", "--kind", "dcache")
    site.cli("store", "set", "OLD", "--max-inbound", 10)
    assert site.json("store", "show", "OLD")["kind"] == "dcache"
    with pytest.raises(InvalidObject, match="one of xrootd, xrootd-cluster"):
        site.client.post("/v1/apply", {"grid": '[stores.OLD]\nkind = "dcash"'})


def test_the_status_names_a_store_that_keeps_adopted_bytes_for_lack_of_the_mark(site):
    site.cli("store", "set", "OLD", "--no-exclusive")
    site.cli("store", "set", "OLD", "--max-inbound", 11)
    site.sql("UPDATE stores SET adopts = true WHERE name = 'OLD'")
    site.wait_until(lambda: "kestrel store set OLD --exclusive" in site.cli("status").stdout)
    site.cli("store", "set", "OLD", "--exclusive")
    site.wait_until(lambda: "exclusive" not in site.cli("status").stdout)


@pytest.mark.parametrize("doubled", ["/data/", "/demo/"])
@pytest.mark.parametrize("route", ["bad", "lost"])
def test_a_url_with_a_doubled_slash_names_its_replica(site, upload, doubled, route):
    data = upload("HOME", count=1)
    [url] = site.client.get("/rses/HOME/lfns2pfns", lfn=data.files[0], operation="read").values()
    url = url.replace(doubled, f"/{doubled}/") + "?authz=x"
    if route == "bad":
        assert site.client.post("/replicas/bad", {"replicas": [url]}) == {}
    else:
        assert site.client.post("/v1/audit/HOME/declare-lost", {"reason": "-", "names": [url]})["unknown"] == []
    assert data.files[0] in [loss["did"] for loss in site.json("audit", "losses", "HOME")]


@pytest.mark.slow
def test_an_upgrade_keeps_downtimes_and_states_only_the_kinds_of_its_own_standins(tmp_path):
    with ReleasedCluster(tmp_path / "cluster", grid="[stores.OURS]\n[stores.RESTING]\n[stores.MOVED]\n") as cluster:
        cluster.cli("store", "downtime", "RESTING", "--from", "2001-01-01T00:00Z")
        cluster.cli("store", "downtime", "OURS", "--from", "2999-01-01T00:00Z", "--for", "2h")
        url = cluster.client.store("MOVED")["url"]
        cluster.client.post("/v1/apply", {"grid": f'[stores.MOVED]\nurl = "{url}elsewhere/"'})
        cluster.upgrade()
        assert [cluster.json("store", "show", name)["kind"] for name in ("OURS", "MOVED")] == ["standin", None]
        assert [cluster.json("store", "show", name)["exclusive"] for name in ("OURS", "MOVED")] == [True, False]
        assert "kestrel store set MOVED --exclusive" in cluster.cli("up", "--detach").stderr
        assert state(cluster, "RESTING") == "downtime"
        assert "until 2999-01-01 02:00:00 UTC" in cluster.cli("store", "downtime", "OURS").stdout


def test_attributes_that_are_set_at_once_all_stay(site):
    with ThreadPoolExecutor(4) as threads, psycopg.connect(site.database_url) as holder:
        holder.execute("LOCK stores IN EXCLUSIVE MODE")  # Each has read the store before any may write.
        commands = [threads.submit(site.cli, "store", "set", "NEAR", "--attribute", f"k{n}=v") for n in range(2)]
        site.wait_until(lambda: holder.execute(WAITING).fetchone()[0] >= 2)
    assert all(command.result() for command in commands)
    assert {"k0", "k1"} <= site.json("store", "show", "NEAR")["attributes"].keys()
