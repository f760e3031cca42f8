"""A proxy before a real SeaweedFS throttles as AWS and Ceph do: 503 with the code SlowDown, which a HEAD cannot show."""

import itertools
import os
import time

from lab import CONTROL, add_bucket, gateway, run, with_seaweed

REFUSAL = (429 if CONTROL else 503, "SlowDown")


def main(folder):
    throttled, requests = [], itertools.count()

    def decide(*_):
        return REFUSAL if throttled and next(requests) % 3 == 0 else None

    with with_seaweed(folder) as (cluster, server):
        bucket = server.bucket("S3")
        with gateway(cluster, bucket, decide) as url:
            add_bucket(cluster, bucket, url)
            (files := folder / "files").mkdir()
            for number in range(200):
                (files / f"f{number}").write_bytes(os.urandom(1000))
            cluster.cli("upload", files / "f0", "--to", "S3", "--dataset", "demo:first")
            cluster.cli("upload", files, "--to", "HOME", "--dataset", "demo:set")
            throttled.append(True)
            cluster.cli("rule", "add", "demo:set", "--where", "S3")
            end, bad = (
                time.monotonic() + 40,
                "SELECT DISTINCT kind FROM events WHERE kind IN ('store.sick', 'rule.stuck')",
            )
            while len(seen := cluster.sql(bad)) < 2 and time.monotonic() < end:
                time.sleep(1)
            print(seen, cluster.cli("status", check=False).stdout, sep="\n")
            return bool(seen)


run(main)
