"""Analysts' own programs, and Rucio's older clients, against a cluster with a real XRootD."""

import json
import os
import shutil
import subprocess
import zlib
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import requests

import kestrel
from kestrel.launcher.planning.certificates import Authority
from tests.support import field
from tests.support.xrootd import programs, running_xrootd, xrdcp

pytestmark = pytest.mark.slow

CLUSTER = {"grid": '[stores.HOME]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'}
GUARD = Path(field.__file__).with_name("loopback_only")
PROGRAMS = (
    *("uproot==5.7.10", "fsspec-xrootd==0.5.5", "xrootd==6.2.3", "rucio-clients==41.5.1"),
    *("snakemake", "click", "msgspec", "pycurl", "pyjwt", "peewee", "tornado", "aiohttp"),
)
ALONE = ("coffea==2026.9.0", "rucio-jupyterlab==41.0.0", "snakemake-storage-plugin-rucio==0.6.0")
# Takes one module of a package, whose __init__ needs much that is not under test.
PRELUDE = """
import importlib.util, json, sys, types
def bare(*names):
    for name in names:
        sys.modules[name] = package = types.ModuleType(name)
        package.__path__ = [f"{sys.argv[1]}/{name.replace('.', '/')}"]
"""


@pytest.fixture(scope="module")
def job(cluster, tmp_path_factory):
    """Runs Python's words with a folder of packages, and returns what it printed."""
    home = tmp_path_factory.mktemp("job")
    (home / "authorities").mkdir()
    shutil.copy(cluster.ca_file, home / "authorities/ca.pem")
    subprocess.run([field.python().with_name("openssl"), "rehash", home / "authorities"], check=True)

    def run(packages, *words):
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(home),
            "TMPDIR": str(home),
            "PYTHONWARNINGS": "ignore",
            "PYTHONPATH": f"{GUARD}:{packages}:{Path(kestrel.__file__).parents[1]}",
            "RUCIO_CONFIG": str(cluster.directory.client_config),
            "KESTREL_DIR": str(cluster.dir),
            "X509_CERT_DIR": str(home / "authorities"),
        }
        done = subprocess.run([field.python(), *words], env=environment, capture_output=True, text=True, cwd=home)
        assert not done.returncode, done.stderr
        return done.stdout

    return run


@pytest.fixture(scope="module")
def analyse(job):
    """Runs code that ends with an expression, and returns its value."""
    packages = field.packages(*PROGRAMS, alone=ALONE)

    def run(*lines):
        code = "\n".join([PRELUDE, *lines[:-1], f"print(json.dumps({lines[-1]}))"])
        return json.loads(job(packages, "-c", code, packages).splitlines()[-1])

    return run


@pytest.fixture(scope="module")
def site(cluster, analyse, tmp_path_factory):
    """XROOTD insists on TLS, as the manual asks. It alone has demo:run, with two files of 100 events."""
    folder = tmp_path_factory.mktemp("site")
    (up := folder / "up/sub").mkdir(parents=True)
    analyse(
        "import numpy, uproot",
        f"for path in '{up}/a.root', '{up.parent}/b.root':",
        "    with uproot.recreate(path) as file: file.mktree('Events', {'x': 'i8'}).extend({'x': numpy.arange(100)})",
        "None",
    )
    identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(folder / "tls")
    how = {"syncing": True, "more": "xrootd.tls all\n"}
    with running_xrootd(folder / "xrootd", cluster.url, identity, **how) as site, pytest.MonkeyPatch.context() as patch:
        patch.setenv("X509_CERT_FILE", str(identity.ca_file))
        door = f"root://{urlsplit(site.store.url).netloc}//data/"
        cluster.cli("store", "add", "XROOTD", "--url", site.store.url, "--kind", "xrootd", "--read-url", door)
        cluster.cli("store", "test", "XROOTD")
        cluster.cli("upload", up.parent, "--to", "XROOTD", "--dataset", "demo:run")
        yield site


def urls(cluster, scheme):
    return cluster.cli("replica", "urls", "demo:run", "--scheme", scheme).stdout.split()


def test_uproot_reads_signed_urls_over_https(cluster, site, analyse):
    signed = dict.fromkeys(urls(cluster, "https"), "Events")
    trust = f"import os; os.environ['SSL_CERT_FILE'] = '{cluster.ca_file}'"
    assert analyse(trust, "import uproot", f"int(sum(uproot.concatenate({signed})['x']))") == 9900


def test_only_the_operators_word_gives_uproot_a_plain_root_url(cluster, site, analyse):
    """What a door says of itself in the clear, anyone on the path can say."""
    assert [url[:8] for url in urls(cluster, "root")] == ["roots://"] * 2
    cluster.cli("store", "set", "XROOTD", "--attribute", "without_tls=true")
    signed = urls(cluster, "root")
    cluster.cli("store", "set", "XROOTD", "--attribute", "without_tls=false")
    assert [url[:7] for url in signed] == ["root://"] * 2
    assert analyse("import uproot", f"int(sum(uproot.concatenate({dict.fromkeys(signed, 'Events')})['x']))") == 9900
    assert all(url.startswith("roots://") and xrdcp(url).stdout.startswith(b"root") for url in urls(cluster, "roots"))


def test_uproot_reads_a_dataset_by_its_name(site, analyse):
    system = "kestrel.client.filesystem.KestrelFileSystem"  # Kestrel is not installed there, so it has no entry point.
    register = f"import fsspec, uproot; fsspec.register_implementation('kestrel', '{system}')"
    assert analyse(register, "int(sum(uproot.concatenate('kestrel://demo/run/*.root:Events')['x']))") == 9900
    assert analyse(register, "uproot.open('kestrel://demo/sub/a.root:Events').num_entries") == 100


def test_one_token_reads_a_whole_dataset_and_nothing_else(cluster, site, tmp_path):
    (tmp_path / "other").write_bytes(b"other")
    cluster.cli("upload", tmp_path / "other", "--to", "XROOTD", "--dataset", "demo:others")
    token = cluster.cli("replica", "token", "demo:run", "--at", "XROOTD").stdout.strip()

    def statuses(method, name):
        plain = [file["rses"]["XROOTD"][0] for file in cluster.client.get(f"/replicas/demo/{name}")]
        how = {"headers": {"Authorization": f"Bearer {token}"}, "verify": cluster.ca_file, "timeout": 60}
        return [requests.request(method, url, **how).ok for url in plain]

    assert (statuses("GET", "run"), statuses("GET", "others")) == ([True, True], [False])
    assert statuses("DELETE", "run") == [False, False]
    assert all(xrdcp(f"{url.partition('?')[0]}?authz=Bearer%20{token}").stdout for url in urls(cluster, "root"))


def test_coffea_finds_datasets_and_their_sites(site, analyse):
    found, (_, sites, counts) = analyse(
        "bare('coffea', 'coffea.dataset_tools')",
        "from coffea.dataset_tools import rucio_utils as utils; from rucio.client import Client",
        "utils.get_xrootd_sites_map = lambda: {'XROOTD': 'root://localhost/'}",  # CMS keeps it in CVMFS.
        "how = {'client': Client(), 'scope': 'demo'}",
        "[utils.query_dataset('ru*', datatype='dataset', **how), utils.get_dataset_files_replicas('run', **how)]",
    )
    assert (found, counts) == (["run"], {"XROOTD": 2}) and sites == [["XROOTD"]] * 2


def test_snakemakes_plugin_dates_fetches_and_stores(cluster, site, analyse, tmp_path):
    exists, age, size, start, stored = analyse(
        "import logging, pathlib, time, snakemake_storage_plugin_rucio as plugin",
        "settings = plugin.StorageProviderSettings(upload_rse='HOME', upload_dataset='made')",
        f"provider = plugin.StorageProvider(pathlib.Path('{tmp_path}'), logging.getLogger(), settings=settings)",
        "old, new = provider.object('rucio://demo/b.root'), provider.object('rucio://demo/out.txt')",
        "for one in old, new: one.local_path().parent.mkdir(parents=True, exist_ok=True)",
        "old.retrieve_object(); new.local_path().write_text('made'); new.store_object()",
        "[old.exists(), time.time() - old.mtime(), old.size(), old.local_path().read_bytes()[:4].decode(), new.size()]",
    )
    assert exists and 0 <= age < 3600 and size > 800 and (start, stored) == ("root", 4)


def test_jupyterlabs_extension_searches_lists_and_asks_for_a_copy(cluster, site, analyse):
    hits, files, states, parents, rules = analyse(
        "bare('rucio_jupyterlab')",
        "from rucio_jupyterlab.rucio.rucio import RucioAPI; from rucio.common.config import config_get",
        f"instance = {{'name': 'k', 'rucio_base_url': '{cluster.url}', 'rucio_ca_cert': '{cluster.ca_file}'}}",
        "login = {key: config_get('client', key) for key in ('username', 'password', 'account')}",
        "api = RucioAPI(instance, 'userpass', login)",
        "api.add_replication_rule([{'scope': 'demo', 'name': 'b.root'}], 1, 'XROOTD')",
        "found = api.search_did('demo', 'ru*'), api.get_files('demo', 'run'), api.get_replicas('demo', 'sub/a.root')",
        "[*found, api.get_parents('demo', 'sub/a.root'), api.get_rules('demo', 'b.root')]",
    )
    assert [one["name"] for one in hits] == [one["name"] for one in parents] == ["run"] and len(files) == 2
    assert states[0]["states"]["XROOTD"] == "AVAILABLE" and [one["rse_expression"] for one in rules] == ["XROOTD"]


@pytest.mark.parametrize("version", ["32.8.6", "35.9.2", "37.7.1"])
def test_an_older_client_of_rucios_uploads_and_downloads(cluster, site, job, tmp_path, version):
    packages = field.packages(f"rucio-clients=={version}", "setuptools")
    for store in "HOME", "XROOTD":
        (path := tmp_path / f"{store}-{version}").write_bytes(data := os.urandom(3000))
        job(packages, packages / "bin/rucio", "upload", "--rse", store, "--scope", "demo", path, f"demo:d{path.name}")
        assert [one.states[store] for one in cluster.client.replicas(f"demo:d{path.name}")] == ["AVAILABLE"]
        job(packages, packages / "bin/rucio", "download", "--dir", tmp_path / "got", f"demo:d{path.name}")
        assert (tmp_path / f"got/d{path.name}" / path.name).read_bytes() == data


def test_a_token_counts_only_its_own_stores_files(cluster, site):
    cluster.cli("store", "set", "XROOTD", "--attribute", "HOME=true")
    assert "HOME has none" in cluster.cli("replica", "token", "demo:run", "--at", "HOME", check=False).stderr


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="token-sums-other-paths")
def test_a_token_has_no_other_file_summed(cluster, site):
    site.plant("private", secret := b"The site's own.")
    url = urlsplit(urls(cluster, "root")[0])
    steps = f"stat {url.path[1:]}?{url.query}\nquery checksum /data/private?cks.type=cksum\nexit\n"
    how = {"input": steps, "capture_output": True, "text": True, "timeout": 300}
    done = subprocess.run([programs() / "xrdfs", f"roots://{url.netloc}"], **how)
    assert f"{zlib.adler32(secret):08x}" not in done.stdout
