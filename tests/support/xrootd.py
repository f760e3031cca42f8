"""Real XRootD from conda-forge, over https with tokens."""

import os
import subprocess
from contextlib import contextmanager

from kestrel.launcher import binaries, unprivileged
from kestrel.launcher.ports import free_ports
from kestrel.model.stores import Store
from tests.support.standins import Site, store_ids, wait_for_port

# XRootD cannot be told which address to listen on, so `xrd.allow` turns away every peer but this machine.
_SERVER = """
xrd.port {port}
xrd.protocol http:{port} libXrdHttp.so
xrd.allow host localhost
all.export /data
oss.localroot {folder}/root
all.adminpath /proc/self/cwd/run
all.pidpath {folder}/run
xrootd.chksum max 256 adler32
http.exthandler xrdtpc libXrdHttpTPC.so
xrd.tls {identity.cert_file} {identity.key_file}
xrd.tlsca certfile {identity.ca_file}
ofs.authorize
acc.authdb {folder}/authdb
ofs.authlib ++ libXrdAccSciTokens.so config={folder}/tokens.cfg
http.header2cgi Authorization authz
"""
_TOKENS = """
[Global]
audience = {url}

[Issuer kestrel]
issuer = {issuer}
base_path = /data
"""


@contextmanager
def running_xrootd(folder, issuer_url, identity, name="XROOTD"):
    """Yields a Site. `identity` is from `Authority.issue`, by the authority that the issuer and the peers use."""
    [port] = free_ports(1)
    url = f"https://127.0.0.1:{port}/data/"
    for made in ("root/data", "run"):
        (folder / made).mkdir(parents=True)
    (folder / "authdb").touch()
    (folder / "tokens.cfg").write_text(_TOKENS.format(url=url, issuer=issuer_url))
    (folder / "xrootd.cfg").write_text(_SERVER.format(port=port, folder=folder, identity=identity))
    unprivileged.hand_over(folder)
    with (folder / "xrootd.log").open("w") as log:
        process = subprocess.Popen(
            unprivileged.command(binaries.install("xrootd 5.9.2.*") / "xrootd", "-c", folder / "xrootd.cfg"),
            cwd=folder,
            env=os.environ | {"XDG_CACHE_HOME": str(folder / "cache")},  # It keeps issuers' keys there.
            stdout=log,
            stderr=log,
        )
    try:
        wait_for_port(port, process)
        yield Site(Store(next(store_ids), name, url), folder / "root/data", folder)
    finally:
        process.kill()
        process.wait()
