"""With default settings and a store that syncs in reach, both clients upload a file in seconds, whatever is killed."""

import os
import secrets
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
import requests

from kestrel.launcher.planning.certificates import Authority
from kestrel.standin.power import LOSSES, cut_power
from tests.support.cluster import wait_until
from tests.support.rucio import Rucio
from tests.support.stopwatch import Stopwatch
from tests.support.stored import glob_at, name_first
from tests.support.xrootd import running_xrootd, running_xrootd_cluster, wait_for_marker

STANDINS = '[stores.HOME]\nsettling = "10min"\n[stores.NEAR]\n[stores.FAR]\n'
ACCOUNT = '[accounts.mei]\npassword = "secret"\nscopes = ["mei"]\nquotas = { "*" = "1TB" }\n'
CLUSTER = {"grid": STANDINS + ACCOUNT}
SIZE, LIMIT = 4_000_000, 5.0


@pytest.fixture(scope="module")
def rucio(cluster, tmp_path_factory):
    with Rucio(tmp_path_factory.mktemp("mei"), cluster.url, cluster.ca_file, "mei", password="secret") as rucio:
        rucio.whoami()
        yield rucio
    cluster.check()


@pytest.fixture(scope="module")
def xrootd(cluster, tmp_path_factory):
    """As a site adds them: nothing is set but the kind."""
    folder = tmp_path_factory.mktemp("xrootd")
    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(folder / "tls")
    with ExitStack() as stack:
        one = stack.enter_context(running_xrootd(folder / "one", cluster.url, identity))
        servers = stack.enter_context(running_xrootd_cluster(folder / "nodes", cluster.url, identity, servers=3))
        cluster.cli("settings", "set", "upload.guard_stores=NEAR|FAR")
        cluster.cli("store", "add", "XROOTD", "--url", one.store.url, "--kind", "xrootd")
        cluster.cli("store", "add", "CLUSTER", "--url", servers[0].site.store.url, "--kind", "xrootd-cluster")
        wait_for_marker(cluster, servers)
        wait_until(lambda: len(cluster.sql("SELECT FROM stores WHERE moves_safely")) == 5, 180, every=0.5)
        yield {"XROOTD": [one.root], "CLUSTER": [server.site.root for server in servers]}


@pytest.fixture(params=["others sync", "two sites are trusted"])
def saved_either_way(request, cluster):
    def trust(setting, settling):
        stores = "".join(f'stores.{name}.settling = "{settling}"\n' for name in ("NEAR", "FAR"))
        cluster.client.post("/v1/apply", {"grid": f'{stores}[settings]\nupload.trust_two_sites = "{setting}"'})

    with ExitStack() as stack:
        if "trusted" in request.param:
            trust("true", "10min")
            stack.callback(trust, "false", "0s")
        yield


def new_file(folder, size=SIZE):
    (path := folder / f"f{secrets.token_hex(6)}").write_bytes(os.urandom(size))
    return path


def upload(cluster, rucio, client, path, store, dataset):
    """In the client's own process, so that the time of its start does not count, which a busy machine stretches."""
    if client == "kestrel":
        with cluster.client_as("mei", "secret") as ours:
            done = ours.upload([path], to=store, dataset=f"mei:{dataset}")
        assert len(done.sent) == 1, done
    else:
        item = {"path": str(path), "rse": store, "did_scope": "mei", "dataset_scope": "mei", "dataset_name": dataset}
        rucio.upload([item | {"register_after_upload": client == "rucio, registering afterwards"}])


def listed(rucio, path):
    [row] = rucio.list_replicas([{"scope": "mei", "name": path.name}])
    return set(row["rses"])


def timed_upload(cluster, rucio, client, path, store, second_rule):
    rucio.add_dataset("mei", dataset := f"set-{path.name}")
    for where in [store, "FAR"][: 1 + second_rule]:
        rucio.add_replication_rule([{"scope": "mei", "name": dataset}], 1, where)
    stopwatch = Stopwatch(cluster)
    upload(cluster, rucio, client, path, store, dataset)
    took, unhindered = stopwatch.read()
    print(f"{client} to {store}, {'with' if second_rule else 'without'} a rule for a second copy: {took:.2f} s")
    assert unhindered < LIMIT
    if store in ("XROOTD", "CLUSTER"):  # They sync, and so need no second copy.
        assert listed(rucio, path) == {store}
    else:
        assert store in listed(rucio, path) and len(listed(rucio, path)) > 1
    assert [one["name"] for one in rucio.list_files("mei", dataset)] == [path.name]


CLIENTS = ["kestrel", "rucio", "rucio, registering afterwards"]


@pytest.mark.usefixtures("saved_either_way")
@pytest.mark.parametrize("second_rule", [False, True])
@pytest.mark.parametrize("client", CLIENTS)
def test_an_upload_to_a_store_that_settles_takes_seconds(cluster, rucio, tmp_path, client, second_rule):
    timed_upload(cluster, rucio, client, path := new_file(tmp_path), "HOME", second_rule)

    def done():
        return [event.op for event in cluster.store_log("HOME") if path.name in event.path]

    if "afterwards" in client:  # Its write is only a source, and goes once its copy is saved.
        assert cluster.wait_until(lambda: "delete" in done() and done()) == ["put", "copy", "delete"]
    else:
        assert done() == ["put", "move"]


@pytest.mark.slow
@pytest.mark.parametrize("client", CLIENTS)
@pytest.mark.parametrize("store", ["XROOTD", "CLUSTER"])
def test_an_upload_to_xrootd_takes_seconds(cluster, rucio, xrootd, tmp_path, store, client):
    timed_upload(cluster, rucio, client, path := new_file(tmp_path), store, second_rule=False)

    def found():
        return [one for root in xrootd[store] for one in glob_at(root, f"mei/*/{path.name}.*")]

    if "afterwards" in client:
        cluster.wait_until(lambda: len(found()) < 2)
    [lying] = found()
    assert lying.read_bytes() == path.read_bytes() and not name_first(lying).endswith("fffff")


def stage_of(cluster, path):
    query = "SELECT attempt::jsonb ->> 'stage' AS stage FROM replica_notes JOIN dids ON id = file WHERE name = %s"
    return [row["stage"] for row in cluster.sql(query, [path.name])]


@pytest.mark.slow
@pytest.mark.usefixtures("saved_either_way")
@pytest.mark.parametrize("victim", ["api", "verifier", "mover"])
@pytest.mark.parametrize(("stage", "stalled"), [("open", "store"), ("pending", "store"), ("settling", "mover")])
def test_a_kill_at_any_stage_costs_only_time(cluster, rucio, tmp_path, stage, stalled, victim):
    path = new_file(tmp_path)
    with ThreadPoolExecutor() as pool:
        if stage == "pending":
            with cluster.client_as("mei", "secret") as mei:
                wanted = {"did": f"mei:{path.name}", "bytes": SIZE, "adler32": adler32_of(path)}
                [ticket] = mei.post("/v1/uploads", {"store": "HOME", "files": [wanted]})
                assert requests.put(ticket["url"], path.read_bytes(), verify=cluster.ca_file)
        with cluster.paused(stalled):
            if stage == "pending":
                work = pool.submit(follow, cluster, ticket["attempt"])
            else:
                work = pool.submit(upload, cluster, rucio, "kestrel", path, "HOME", f"set-{path.name}")
            wait_until(lambda: stage_of(cluster, path) == [stage])
            cluster.kill(victim)
        work.result()
    for store in ("HOME", *listed(rucio, path)):
        [lying] = glob_at(cluster.directory.store_root(store), f"mei/*/{path.name}.*")
        assert lying.read_bytes() == path.read_bytes()
    assert len(listed(rucio, path)) > 1


def adler32_of(path):
    return f"{zlib.adler32(path.read_bytes()):08x}"


def follow(cluster, attempt):
    with cluster.client_as("mei", "secret") as mei:
        wait_until(
            lambda: mei.post("/v1/uploads/finish", {"attempts": [attempt]})[0]["state"] == "available", every=0.3
        )


@pytest.mark.slow
@pytest.mark.parametrize(("others_settle", "settings"), [("0s", {}), ("6s", {"upload.trust_two_sites": "true"})])
def test_power_cuts_amid_uploads_lose_nothing_that_was_confirmed(start_cluster, tmp_path, others_settle, settings):
    others = "".join(f'[stores.{name}]\nsettling = "{others_settle}"\n' for name in ("NEAR", "FAR"))
    cluster = start_cluster(settings, grid='[stores.HOME]\nsettling = "6s"\n' + others + ACCOUNT)
    root, state = cluster.directory.store_root("HOME"), cluster.directory.store_state("HOME")

    def send(number):
        time.sleep(number / 4)
        path = new_file(tmp_path, 50_000)
        with cluster.client_as("mei", "secret") as mei:
            return path if mei.upload([path], to="HOME", dataset="mei:set", patience=60).sent else None

    with ThreadPoolExecutor(32) as pool:
        sending, damaged = [pool.submit(send, number) for number in range(32)], []
        for loss in LOSSES * 2:
            time.sleep(1)
            damaged += cut_power(root, state, loss, within=1)
        confirmed = [path for one in sending if (path := one.result())]
    assert len(confirmed) >= 8 and {one.name for one in confirmed} & {name_first(one).split(".")[0] for one in damaged}

    def is_whole(path):
        return path.read_bytes() in (one.read_bytes() for one in glob_at(root, f"mei/*/{path.name}.*"))

    wait_until(lambda: all(map(is_whole, confirmed)), 120, every=1)
    cluster.check()


def test_the_command_says_what_it_waits_for(start_cluster, tmp_path):
    cluster = start_cluster(
        grid='[stores.HOME]\nsettling = "5s"\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'
    )
    done = cluster.cli("upload", new_file(tmp_path, 100), "--to", "HOME", "--dataset", "demo:set")
    assert "no store that syncs has a copy, and HOME will have settled in" in done.stderr


@pytest.mark.parametrize(("agent", "status"), [("0.1.0", 409), ("0.2.0", 409), ("0.3.0", 200), ("0.10.0", 200)])
def test_kestrels_own_clients_from_before_0_3_are_refused(cluster, agent, status):
    answer = requests.get(f"{cluster.url}/ping", headers={"User-Agent": f"kestrel/{agent}"}, verify=cluster.ca_file)
    assert answer.status_code == status and ("needs 0.3.0 or later" in answer.text) == (status != 200)
