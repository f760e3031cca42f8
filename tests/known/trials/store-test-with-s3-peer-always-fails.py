"""`kestrel store test HOME --with S3`, for a sound disk and a sound bucket.

The control is the same test the other way round.
"""

from lab import CONTROL, GRID, Cluster, identity_for, run, say

from tests.support.seaweed import Seaweed


def main(folder):
    with Cluster(folder / "cluster", grid=GRID) as cluster:  # noqa: SIM117
        with Seaweed(folder / "s3", identity_for(cluster, folder / "tls")) as server:
            url = server.bucket("S3").store.url
            cluster.cli("store", "add", "S3", "--kind", "s3", "--url", url, "--keys", server.keys_file)
            cluster.cli("store", "test", "S3")
            store, peer = ("S3", "HOME") if CONTROL else ("HOME", "S3")
            failed = say(cluster, "store", "test", store, "--with", peer).returncode
            print("Left at HOME:", left := [one.name for one in cluster.store_files("HOME")])
            return bool(failed or left)


run(main)
