"""HAProxy before a cluster's API, as deploy/haproxy.cfg has it."""

import os
import re
import resource
import shutil
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

from kestrel.launcher import tether
from kestrel.launcher.processes import binaries
from kestrel.launcher.processes.locks import locked
from kestrel.launcher.processes.ports import free_ports
from tests.support.cluster import wait_until

CONFIGURATION = Path(__file__).parents[2] / "deploy" / "haproxy.cfg"


def command():
    """Conda-forge has no HAProxy. Debian's is unpacked into the cache, which needs no root."""
    if found := shutil.which("haproxy"):
        return [found]
    (home := binaries._cache() / "haproxy").mkdir(parents=True, exist_ok=True)
    with locked(home / "lock"):
        if not (home / "complete").exists():
            for folder in "lists", "archives":
                (home / folder / "partial").mkdir(parents=True, exist_ok=True)
            places = f"Dir::State::Lists={home}/lists", f"Dir::Cache={home}", "Debug::NoLocking=1"
            apt = ["apt-get", "-qq", *(word for place in places for word in ("-o", place))]
            for step in ["update"], ["install", "--download-only", "--no-install-recommends", "haproxy"]:
                subprocess.run([*apt, *step], check=True, capture_output=True)
            for package in home.glob("archives/*.deb"):
                subprocess.run(["dpkg", "-x", package, home / "root"], check=True)
            shutil.rmtree(home / "lists")
            (home / "complete").touch()
    libraries = os.pathsep.join(map(str, [home / "root/usr/lib", *home.glob("root/usr/lib/*-linux-*")]))
    return ["env", f"LD_LIBRARY_PATH={libraries}", str(home / "root/usr/sbin/haproxy")]


@contextmanager
def proxy_before(directory, urls):
    """Yields its URL."""
    identity, [port] = directory.identity, free_ports(1)
    (pem := directory.root / "haproxy.pem").touch(0o600)
    pem.write_bytes(identity.cert_file.read_bytes() + identity.key_file.read_bytes())
    text = re.sub(r" +server (api|busy).*\n", "", CONFIGURATION.read_text())
    for example, own in (
        ("bind :443", f"bind 127.0.0.1:{port}"),
        ("/etc/haproxy/kestrel.pem", pem),
        ("/etc/haproxy/kestrel-ca.pem", identity.ca_file),
        ("abns@kestrel-machines", f"abns@kestrel-{port}"),
        ("maxconn 40000", f"maxconn {min(40000, resource.getrlimit(resource.RLIMIT_NOFILE)[1] // 2 - 200)}"),
    ):
        assert example in text
        text = text.replace(example, str(own))
    kinds = {"api": "check", "busy": "backup"} if len(urls) > 1 else {}
    if not kinds:
        machine = f"{urlsplit(urls[0]).netloc} ssl verify required ca-file {identity.ca_file}"
        text = text.partition("listen machines")[0].replace(f"abns@kestrel-{port}", machine)
    hosts = list(enumerate((urlsplit(url).netloc for url in urls), 1))
    servers = (f"    server {name}{number} {host} {kind}\n" for name, kind in kinds.items() for number, host in hosts)
    (path := directory.root / "haproxy.cfg").write_text(text + "".join(servers))

    def listens():
        assert running.poll() is None, directory.log("haproxy").read_text()
        with socket.socket() as probe:
            return not probe.connect_ex(("127.0.0.1", port))

    argv = tether.command(*command(), "-db", "-f", path)
    with directory.log("haproxy").open("a") as log, subprocess.Popen(argv, stdout=log, stderr=log) as running:
        try:
            wait_until(listens)
            yield f"https://127.0.0.1:{port}"
        finally:
            running.kill()
