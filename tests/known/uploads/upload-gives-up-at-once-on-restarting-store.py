"""`kestrel upload` waits 15 s for a store that does not answer, but not at S3 or EOS.

Each store is away for 6 s, from just before the command starts. The control does that to one XRootD and to dCache.
"""

import os
import threading
import time

import lab

from tests.support.seaweed import Seaweed

STANDINS = 'stores.EOS.standin.dialect = "eos-tls"\nstores.DCACHE.standin.dialect = "dcache"\n'


def main(folder, stack):
    cluster = stack.enter_context(lab.cluster_in(folder, STANDINS))
    identity = lab.identity_of(cluster, folder)
    name = "DCACHE" if lab.CONTROL else "EOS"
    stores = {name: (lambda: cluster.fault(name, "down"), lambda: cluster.fault(name, "ok"))}
    if lab.CONTROL:
        one = stack.enter_context(lab.Server(cluster, folder / "one", identity))
        lab.add_xrootd(cluster, "XROOTD", one)
        stores["XROOTD"] = one.stop, one.start
    else:
        s3 = stack.enter_context(Seaweed(folder / "s3", identity))
        cluster.cli("store", "add", "S3", "--kind", "s3", "--url", s3.bucket().store.url, "--keys", s3.keys_file)
        stores["S3"] = s3.kill, s3.start
    lab.add_accounts(cluster)
    early = []
    for store, (stop, start) in stores.items():
        cluster.client.upload(
            [lab.local_file(folder / f"first-{store}", b"It works.")], to=store, dataset=f"demo:{store}"
        )
        scope = f"new{store.lower()}"  # At EOS, only a folder that was not used in the last 10 minutes is made ready.
        cluster.cli("scope", "add", scope)
        path = lab.local_file(folder / f"file-{store}", os.urandom(1000))
        stop()
        (returning := threading.Timer(6, start)).start()
        began = time.monotonic()
        done = cluster.cli("upload", path, "--to", store, "--dataset", f"{scope}:set", check=False)
        lab.say(f"{store}, after {(took := time.monotonic() - began):.1f} s", done)
        returning.join()
        early += [store] * bool(done.returncode and took < 15)
    print("It gave up early at:", early or "no store")
    return bool(early)


lab.run(main)
