"""Real XRootD from conda-forge, over https with tokens."""

import hashlib
import os
import shutil
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from urllib.parse import urlsplit
from uuid import uuid4

from kestrel.launcher.processes import binaries, unprivileged
from kestrel.model.stores import Store, StoreKind
from tests.support.cluster import wait_until
from tests.support.ports import held_ports
from tests.support.standins import Site, store_ids, wait_for_port

# XRootD cannot be told which address to listen on, so `xrd.allow` turns away every peer but this machine.
_SERVER = """
xrd.port {port}
if exec xrootd
xrd.protocol http:{port} libXrdHttp.so
fi
xrd.allow host localhost
all.export /data
oss.localroot {folder}/root
all.adminpath /proc/self/cwd/run
all.pidpath {folder}/run
xrootd.chksum max 256 adler32
ofs.persist auto hold 0 logdir {memory}
http.exthandler xrdtpc libXrdHttpTPC.so
xrd.tls {identity.cert_file} {identity.key_file}
xrd.tlsca certfile {identity.ca_file}
ofs.authorize
acc.authdb {folder}/authdb
ofs.authlib ++ libXrdAccSciTokens.so config={folder}/tokens.cfg
http.header2cgi Authorization authz
"""
# A server that is away is dropped after 10 minutes by default, and here after a second.
_MEMBER = """
all.role {role}
all.manager localhost:{manager_port}
cms.allow host localhost
cms.delay startup 1 servers 1 drop 1 lookup {lookup} suspend 1 full 1
cms.fxhold 60
cms.space min 1m 2m
http.desthttps yes
"""
_TOKENS = """
[Global]
audience = {url}, https://127.0.0.1:{port}/data/

[Issuer kestrel]
issuer = {issuer}
base_path = /data
"""


def programs():
    """The folder with the servers, and with the clients xrdcp and xrdfs."""
    return binaries.install("xrootd 5.9.2.*")


def xrdcp(url):
    """Reads it with XRootD's own client, and returns the CompletedProcess."""
    return subprocess.run([programs() / "xrdcp", "--silent", url, "-"], capture_output=True, timeout=120)


def _in_memory(folder):
    """For the server's list of open files, as docs/storage.md asks."""
    return f"/dev/shm/kestrel-xrootd-{hashlib.sha256(bytes(folder)).hexdigest()[:16]}"


def _configure(folder, port, url, issuer_url, identity, more="", *, persist=True, syncing=False, mounted=True):
    for made in ("root/data", "run"):
        (folder / made).mkdir(parents=True)
    if mounted:
        (folder / "root/data/.kestrel-mounted").mkdir()
    (folder / "authdb").touch()
    (folder / "tokens.cfg").write_text(
        _TOKENS.format(url=url, port=port, issuer=issuer_url) + "default_user = kestrel\n" * syncing
    )
    text = _SERVER.format(port=port, folder=folder, identity=identity, memory=_in_memory(folder)) + more
    if syncing:
        program = shutil.copy(Path(__file__).parents[2] / "deploy/kestrel-checksum", folder)
        text = text.replace("adler32", f"adler32 cksum {program} {folder}/root {_in_memory(folder)}/.ofs/posc.log")
    (folder / "xrootd.cfg").write_text(text if persist else text.replace("ofs.persist", "#"))
    unprivileged.hand_over(folder)


@contextmanager
def _running(program, folder, port=None):
    with (folder / f"{program}.log").open("a") as log:
        process = subprocess.Popen(
            unprivileged.command(programs() / program, "-c", folder / "xrootd.cfg"),
            cwd=folder,
            # It keeps issuers' keys in its cache, and is redirected to under its own name.
            env=os.environ | {"XDG_CACHE_HOME": str(folder / "cache"), "XRDNET_IDENTITY": "localhost"},
            stdout=log,
            stderr=log,
        )
    try:
        if port:
            wait_for_port(port, process)
        yield
    finally:
        process.kill()
        process.wait()
        if program == "xrootd":
            shutil.rmtree(_in_memory(folder), ignore_errors=True)


@contextmanager
def running_xrootd(folder, issuer_url, identity, name="XROOTD", export="", more="", **how):
    """Yields a Site. `identity` is from `Authority.issue`, by the authority that the issuer and the peers use.

    `syncing` gives it Kestrel's checksum program, and `persist=False` leaves out a line that the docs ask for.
    With `mounted=False` its site has not said that the disk is there.
    """
    [port] = held_ports(1)
    url = f"https://127.0.0.1:{port}/data/"
    _configure(folder, port, url, issuer_url, identity, more + (export and f"all.export /data{export}\n"), **how)
    with _running("xrootd", folder, port):
        yield Site(Store(next(store_ids), name, url), folder / "root/data", folder)


def restart(site):
    """Starts and stops a server that has ended. It then deletes what it takes for unfinished."""
    (log := site.state / "xrootd.log").unlink(missing_ok=True)
    with _running("xrootd", site.state, port := urlsplit(site.store.url).port):
        wait_until(lambda: f":{port} initialization completed" in log.read_text())


class Member:
    """The redirector or a data server: an xrootd, and the cmsd that joins it to the others."""

    def __init__(self, folder, port, store):
        self.site, self._port, self._processes = Site(store, folder / "root/data", folder), port, ExitStack()

    def start(self):
        self._processes.enter_context(_running("cmsd", self.site.state))
        self._processes.enter_context(_running("xrootd", self.site.state, self._port))

    def rejoin(self, authority):
        """Starts it, and waits until the redirector sends writers there. `authority` has the `ca_file`."""
        self.start()
        _wait_for_servers(urlsplit(self.site.store.url).port, {self._port}, authority)

    def stop(self):
        self._processes.close()


def _redirected_to(port, identity):
    """The port of the data server to which the redirector sends a writer now, if it does."""
    tls = ssl.create_default_context(cafile=identity.ca_file)
    with suppress(OSError, HTTPException), closing(HTTPSConnection("127.0.0.1", port, timeout=20, context=tls)) as door:
        door.request("PUT", f"/data/{uuid4().hex}", b"")
        return urlsplit(door.getresponse().getheader("Location", "")).port


def _wait_for_servers(port, awaited, identity):
    def all_were_chosen():
        awaited.difference_update(threads.map(lambda _: _redirected_to(port, identity), range(16)))
        return not awaited

    with ThreadPoolExecutor(16) as threads:
        wait_until(all_were_chosen, 120)


@contextmanager
def running_xrootd_cluster(folder, issuer_url, identity, servers=2, lookup=5, full=""):
    """Yields the data servers behind a redirector, whose URL is their store's.

    `lookup` is how many seconds the redirector waits for a server to claim a name. XRootD's default is 5.
    `full` is configuration that leaves the servers no room. They may then not have joined yet.
    """
    manager_port, *ports = held_ports(2 + servers)
    store = Store(next(store_ids), "CLUSTER", f"https://127.0.0.1:{ports[0]}/data/", kind=StoreKind.XROOTD_CLUSTER)
    members = [Member(folder / str(number), port, store) for number, port in enumerate(ports)]
    with ExitStack() as stack:
        for member, port in zip(members, ports, strict=True):
            role = "manager" if member is members[0] else "server"
            more = _MEMBER.format(role=role, manager_port=manager_port, lookup=lookup)
            more = more.replace(" full 1", "") + full if full else more
            more += f"if exec cmsd\nxrd.port {manager_port if role == 'manager' else 'any'}\nfi\n"
            _configure(member.site.state, port, store.url, issuer_url, identity, more, mounted=False)
            stack.callback(member.stop)
            member.start()
        if not full:
            _wait_for_servers(ports[0], set(ports[1:]), identity)
        yield members[1:]


def make_marker(site, marker):
    """As the site does, on a server that has its mount."""
    (folder := site.root / marker).mkdir()
    unprivileged.hand_over(folder)


def wait_for_marker(cluster, servers, store="CLUSTER"):
    """Makes the store's marker on these data servers, and waits until Kestrel has seen it on them."""
    [row] = cluster.sql("SELECT coalesce(marker, next_marker) AS name FROM stores WHERE name = %s", [store])
    for server in servers:
        make_marker(server.site, row["name"])
    seen = "SELECT FROM stores WHERE name = %s AND marker IS NOT NULL"
    wait_until(lambda: cluster.sql(seen, [store]), 120, every=0.2)
