"""Jobs read from a real XRootD server over root://, with XRootD's own client and with Rucio's."""

import os
import zlib
from functools import partial
from urllib.parse import urlsplit

import pytest
import requests

from kestrel.launcher.planning.certificates import Authority
from tests.support.cluster import wait_until
from tests.support.rucio import Rucio, RucioError
from tests.support.xrootd import programs, running_xrootd, xrdcp

pytestmark = pytest.mark.slow

CLUSTER = {
    "grid": '[stores.HOME]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'
    '[accounts.mei]\npassword = "mei-secret"\n'
}
FILES = {name: os.urandom(100_000) for name in ("one", "two")}
ONE = [{"scope": "demo", "name": "one"}]


def secured(url):
    return url.replace("root:", "roots:", 1)


@pytest.fixture(scope="module")
def door(cluster, tmp_path_factory):
    """The read address of a store that has the dataset, as HOME has."""
    folder = tmp_path_factory.mktemp("streaming")
    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(folder / "tls")
    (folder / "up").mkdir()
    for name, data in FILES.items():
        (folder / "up" / name).write_bytes(data)
    with running_xrootd(folder / "xrootd", cluster.url, identity) as site, pytest.MonkeyPatch.context() as patch:
        patch.setenv("X509_CERT_FILE", str(identity.ca_file))
        door = f"root://{urlsplit(site.store.url).netloc}//data/"
        cluster.cli("store", "add", "XROOTD", "--url", site.store.url, "--kind", "xrootd", "--read-url", door)
        cluster.cli("upload", folder / "up", "--to", "HOME", "--dataset", "demo:run")
        cluster.cli("rule", "add", "demo:run", "--where", "XROOTD", "--wait")
        site.plant("old runs/1%20.root", FILES["one"])
        yield door


@pytest.fixture(scope="module")
def rucio(cluster, door, tmp_path_factory):
    path = f"{programs()}:{os.environ['PATH']}"
    folder = tmp_path_factory.mktemp("mei")
    job = {"PATH": path, "X509_CERT_FILE": os.environ["X509_CERT_FILE"]}
    with Rucio(folder, cluster.url, cluster.ca_file, "mei", password="mei-secret", **job) as client:
        yield client


def test_a_signed_url_streams_its_own_file_and_no_other(cluster, door):
    one, two = (cluster.cli("replica", "urls", f"demo:{name}", "--scheme", "root").stdout.strip() for name in FILES)
    assert one.startswith(secured(door)) and [xrdcp(url).stdout for url in (one, two)] == list(FILES.values())
    plain, _, _ = one.partition("?")
    for url in (plain, f"{plain}?{two.partition('?')[2]}"):
        assert b"permission denied" in xrdcp(url).stderr


def test_a_path_that_no_token_can_name_is_read_through_the_api(cluster, door, tmp_path):
    data = FILES["one"]
    file = {"did": "demo:odd", "path": "old runs/1%20.root", "bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}
    cluster.client.post("/v1/registrations", {"store": "XROOTD", "files": [file]})
    cluster.cli("download", "demo:odd", "--to", tmp_path)
    assert [path.read_bytes() for path in tmp_path.rglob("odd")] == [data]
    url = cluster.cli("replica", "urls", "demo:odd", "--scheme", "root").stdout.strip()
    ask = partial(requests.request, verify=cluster.ca_file, timeout=60)
    assert ask("GET", url, headers={"Range": "bytes=5-9"}).content == data[5:10]
    assert ask("HEAD", url).headers["Content-Length"] == str(len(data))
    assert ask("GET", url[:-9] + "A" * 9).status_code in (401, 403)
    refused = cluster.client.post("/replicas/suspicious", {"pfns": [url, url[:-9] + "A" * 9], "reason": "404"})
    assert refused == {"unknown": [f"{url[:-9]}{'A' * 9} This URL is at none of the stores."]}


def test_no_token_is_signed_into_a_url_without_tls(cluster, door):
    cluster.cli("store", "test", "XROOTD")
    url = cluster.cli("replica", "urls", "demo:one", "--scheme", "root").stdout
    assert not (url.startswith("root:") and "authz=" in url)


def test_files_that_cannot_be_streamed_are_named(cluster, door):
    done = cluster.cli("replica", "urls", "demo:run", "--scheme", "root", "--where", "HOME", check=False)
    assert done.returncode and not done.stdout.strip() and "2 files" in done.stderr


def test_a_look_up_gives_read_addresses_only_on_request(rucio, door):
    def schemes(**options):
        [file] = rucio.list_replicas(ONE, **options)
        assert sorted(pfn["priority"] for pfn in file["pfns"].values()) == list(range(1, len(file["pfns"]) + 1))
        return {store: [url.partition(":")[0] for url in urls] for store, urls in file["rses"].items()}

    assert schemes() == schemes(schemes=["davs", "https"]) == {"HOME": ["https"], "XROOTD": ["https"]}
    assert schemes(schemes=["root"]) == schemes(schemes=["srm", "root"], all_states=True) == {"XROOTD": ["root"]}
    assert schemes(schemes=["root", "davs"]) == {"HOME": ["https"], "XROOTD": ["root", "https"]}
    assert schemes(schemes=["gsiftp"]) == {}
    with pytest.raises(RucioError, match="srm"):
        schemes(schemes=["srm"])


def test_the_stock_client_lists_signs_and_downloads_by_root(rucio, door, tmp_path):
    [plain] = rucio.cli("replica", "list", "file", "demo:one", "--protocols", "root", "--pfns").split()
    [file] = rucio.list_replicas(ONE, schemes=["root"], signature_lifetime=600)
    for url in (*file["pfns"], rucio.get_signed_url("XROOTD", "kestrel", "read", plain)):
        assert url.startswith(f"{secured(plain)}?") and xrdcp(url).stdout == FILES["one"]
    rucio.cli("download", "demo:run", "--protocol", "root", "--dir", tmp_path)
    assert {path.name: path.read_bytes() for path in (tmp_path / "run").iterdir()} == FILES


def test_a_job_reports_a_replica_by_the_url_that_it_read(cluster, rucio, door):
    [file] = rucio.list_replicas(ONE, schemes=["root"], signature_lifetime=600)
    assert not any(rucio.declare_suspicious_file_replicas(list(file["pfns"]), "a job could not read it").values())
    wait_until(lambda: "a job could not read it" in cluster.cli("history", "demo:one").stdout, every=0.5)


def test_a_store_gives_up_its_read_addresses(cluster, door):
    cluster.cli("store", "set", "HOME", "--read-url", "file:///mnt/home", "--read-url", "dcap://localhost/home")
    cluster.cli("store", "set", "HOME", "--max-inbound", "100")
    assert cluster.json("store", "show", "HOME")["read_urls"] == ["file:///mnt/home/", "dcap://localhost/home/"]
    url = cluster.cli("replica", "urls", "demo:one", "--scheme", "file").stdout.strip()
    assert url.startswith("file:///mnt/home/demo/") and "?" not in url
    cluster.cli("store", "set", "HOME", "--read-url", "")
    assert cluster.json("store", "show", "HOME")["read_urls"] == []


def test_a_token_goes_without_tls_only_on_the_operators_word(cluster, door):
    cluster.cli("store", "set", "XROOTD", "--attribute", "without_tls=true")
    url = cluster.cli("replica", "urls", "demo:two", "--scheme", "root").stdout.strip()
    cluster.cli("store", "set", "XROOTD", "--attribute", "without_tls=false")
    assert url.startswith(door) and xrdcp(url).stdout == FILES["two"]
