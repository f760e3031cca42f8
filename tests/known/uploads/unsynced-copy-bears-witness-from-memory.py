"""A rule moves a file to stock XRootD, whose thin pool is full for a moment. Nobody syncs that copy, so its write-back
fails unseen. It bears witness from memory, and the good copy is deleted.

It needs root, for loop devices. `settling` is 20 s, only to be quick. The control has no disk fault.
"""

import os
import sys
import time

import lab


def main(folder, stack):
    cluster = stack.enter_context(lab.cluster_in(folder, settings={"upload.keep": "5s"}))
    identity = lab.identity_of(cluster, folder)
    disk = stack.enter_context(lab.Disk(folder / "disk", system="xfs" if "--xfs" in sys.argv else "ext4", pool=True))
    home = stack.enter_context(lab.Server(cluster, folder / "home", identity, disk))
    other = stack.enter_context(lab.Server(cluster, folder / "other", identity))
    for name, server in (("HOME", home), ("OTHER", other)):
        lab.add_xrootd(cluster, name, server)
        cluster.cli("store", "set", name, "--settling", "20s")
    lab.add_accounts(cluster)
    lab.wait_for_trial(cluster, "HOME", "OTHER")
    cluster.cli(
        "upload", lab.local_file(folder / "first", b"It makes the folders."), "--to", "HOME", "--dataset", "demo:set"
    )
    disk.flush()

    path = lab.local_file(folder / "run7", content := os.urandom(20_000_000))
    cluster.cli("upload", path, "--to", "OTHER", "--dataset", "demo:moved", "--no-rule")
    disk.leave_room(10**9 if lab.CONTROL else 8_000_000)
    cluster.client.add_rule("demo:moved", where="HOME")
    lab.wait_until(lambda: lab.states(cluster, "demo:run7").get("HOME") == "AVAILABLE", 60, every=0.5)
    disk.flush()  # As the kernel does within 30 s.
    disk.leave_room(10**9)
    print("XRootD's write errors:", home.write_errors(), "Replicas:", lab.states(cluster, "demo:run7"))
    began = time.monotonic()
    lab.within(100, lambda: not lab.holders({"OTHER": other.root}, "run7", content), every=1)
    print(f"{time.monotonic() - began:.0f} s later it has", lab.states(cluster, "demo:run7"))

    disk.flush()
    home.stop()  # A clean restart of its machine: all that can be written is.
    disk.unmount()
    disk.mount()
    home.start()
    left = lab.holders({"HOME": home.root, "OTHER": other.root}, "run7", content)
    print("After a clean restart of HOME, its bytes are at:", sorted(left) or "no store")
    lab.say("download", cluster.cli("download", "demo:run7", "--to", folder / "back", check=False))
    return not left


lab.run(main, mounts=True)
