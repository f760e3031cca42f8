"""At S3, the URLs of all parts end with `upload.window`, though the upload has a second more for each MB.

The window is 4 s here, only to be quick. The control leaves it at an hour. The file is 5 GiB of zeros, and sparse.
"""

import time

import lab

from tests.support.seaweed import Seaweed

SIZE = (5 << 30) + 1000


def main(folder, stack):
    cluster = stack.enter_context(lab.cluster_in(folder))
    server = stack.enter_context(Seaweed(folder / "s3", lab.identity_of(cluster, folder)))
    bucket = server.bucket("CLOUD")
    cluster.cli("store", "add", "CLOUD", "--kind", "s3", "--url", bucket.store.url, "--keys", server.keys_file)
    cluster.cli("store", "set", "CLOUD", "--settling", "0s")
    lab.add_accounts(cluster)
    cluster.cli("upload", lab.local_file(folder / "first", b"It works."), "--to", "CLOUD", "--dataset", "demo:set")
    if not lab.CONTROL:
        cluster.cli("settings", "set", "upload.window=4s")
    with (path := folder / "large").open("wb") as file:
        file.truncate(SIZE)
    began = time.monotonic()
    done = cluster.cli("upload", path, "--to", "CLOUD", "--dataset", "demo:set", check=False, timeout=600)
    print(f"Exit {done.returncode} after {time.monotonic() - began:.0f} s, of the {SIZE // 10**6} s that it has.")
    print(*(line for line in (done.stdout + done.stderr).splitlines() if not line.startswith("Uploading")), sep="\n")
    assert not done.returncode or "403" in done.stdout + done.stderr, "It failed for another reason."
    return bool(done.returncode)


lab.run(main)
