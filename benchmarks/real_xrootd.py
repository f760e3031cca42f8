"""Uploads files of real size to two stock XRootD servers, and to a store that cannot sync. All keep their defaults."""

import os
import statistics
import tempfile
import time
import zlib
from contextlib import ExitStack
from pathlib import Path

import click
import requests

from kestrel.launcher.planning.certificates import Authority
from tests.support.cluster import Cluster, wait_until
from tests.support.xrootd import running_xrootd

GRID = '[stores.UNSYNCED]\nsettling = "10min"\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n'


def timed(work, *arguments):
    began = time.monotonic()
    work(*arguments)
    return time.monotonic() - began


def floor(folder, data):
    """Seconds in which this machine syncs so many new bytes, and sums them."""
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        file.write(data)
        return timed(os.fsync, file.fileno()) + timed(zlib.adler32, data)


def upload(cluster, store, name, data):
    """Seconds to send it, and from then until it is confirmed."""
    wanted = {"did": f"demo:{name}", "bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}
    [ticket] = cluster.client.post("/v1/uploads", {"store": store, "files": [wanted]})
    sending = timed(lambda: requests.put(ticket["url"], data, verify=cluster.ca_file, timeout=600).raise_for_status())

    def is_confirmed():
        [outcome] = cluster.client.post("/v1/uploads/finish", {"attempts": [ticket["attempt"]], "written": True})
        assert outcome["state"] != "failed", outcome
        return outcome["state"] == "available"

    return sending, timed(lambda: wait_until(is_confirmed, 900, every=0.05))


def spread(seconds):
    return f"{statistics.median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f})"


@click.command(help=__doc__)
@click.option("--megabytes", type=click.IntRange(1), default=300, show_default=True)
@click.option("--files", type=click.IntRange(1), default=3, show_default=True, help="For each store.")
def main(megabytes, files):
    with ExitStack() as stack:
        (folder := Path(stack.enter_context(tempfile.TemporaryDirectory()))).chmod(0o755)
        cluster = stack.enter_context(Cluster(folder / "cluster", grid=GRID))
        identity = Authority(cluster.directory.authority(cluster.directory.identity)).issue(folder / "tls")
        roots = [cluster.store_root("UNSYNCED")]
        for name in "XY":
            site = stack.enter_context(running_xrootd(folder / name, cluster.url, identity))
            cluster.cli("store", "add", name, "--url", site.store.url, "--kind", "xrootd", "--site", name)
            print(f"{name}: {cluster.cli('store', 'test', name).stderr.strip()}")
            roots.append(site.root)
        for store in ("X", "UNSYNCED"):
            rows = []
            for number in range(files):
                data = os.urandom(megabytes * 10**6)
                rows.append((floor(folder, data), *upload(cluster, store, f"{store}-{number}", data)))
                lying = [path for root in roots for path in root.glob(f"demo/*/*{store}-{number}*") if path.is_file()]
                assert all(path.read_bytes() == data for path in lying)
            least, sending, waiting = map(spread, zip(*rows, strict=True))
            print(
                f"{store}: sent in {sending}, and confirmed {waiting} later, with {len(lying)} on disk. "
                f"A sync and a sum alone take {least}."
            )
        cluster.check()


if __name__ == "__main__":
    main()
