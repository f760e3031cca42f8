"""Repeating a killed `rucio upload` leaves the file out of its dataset, or with no rule, and exits 0."""

import os
import subprocess
import time

from harness import CONTROL, Proxy, main


def upload_twice(cluster, proxy, name, options, killed_at):
    """The first upload is killed as it is about to make a call. The proxy only gives the moment."""
    words = ["upload", "--rse", "A", "--scope", "demo", *options, name]
    first = subprocess.Popen(
        ["rucio", *words], env=cluster.env | proxy.env, cwd=cluster.home, stderr=subprocess.DEVNULL
    )
    proxy.before = lambda method, path: not CONTROL and f"{method} {path}".endswith(killed_at) and not first.kill()
    assert first.wait() == (0 if CONTROL else -9)
    proxy.before = lambda *_: False
    time.sleep(5)
    for _ in range(2):
        done = cluster.run(*words, program="rucio", env=proxy.env, quiet=True)
    print(f"$ rucio {' '.join(words)}\n    [exit {done.returncode}] {done.stderr.strip().splitlines()[-1][-110:]}")


def scenario(cluster):
    proxy = Proxy(cluster)
    for name in ("a.root", "b.root", "c.root"):
        (cluster.home / name).write_bytes(os.urandom(1000))
    cluster.ok("upload", "a.root", "b.root", "--to", "B", "--dataset", "demo:earlier")

    upload_twice(cluster, proxy, "a.root", ["--register-after-upload", "demo:second"], "POST /replicas")
    upload_twice(cluster, proxy, "b.root", ["demo:third"], "POST /dids/demo/third/dids")
    upload_twice(cluster, proxy, "c.root", [], "POST /rules/")
    found = {
        "files in demo:second": len(cluster.json("dataset", "files", "demo:second")),
        "files in demo:third": len(cluster.json("dataset", "files", "demo:third")),
        "rules on demo:c.root": len(cluster.json("rule", "list", "demo:c.root")),
    }
    print(found)
    return not all(found.values())


main(scenario, '[stores.A]\n[stores.B]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n')
