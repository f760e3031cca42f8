"""Behind a proxy that keeps no connection, repeating a killed `rucio -v upload` leaves the file with no rule."""

import os
import subprocess

from harness import CONTROL, Proxy, main


def scenario(cluster):
    proxy = Proxy(cluster)
    (cluster.home / "c.root").write_bytes(os.urandom(1000))
    words = [*([] if CONTROL else ["-v"]), "upload", "--rse", "A", "--scope", "demo", "c.root"]
    first = subprocess.Popen(
        ["rucio", *words], env=cluster.env | proxy.env, cwd=cluster.home, stderr=subprocess.DEVNULL
    )
    proxy.before = lambda method, path: f"{method} {path}".endswith("POST /rules/") and not first.kill()
    assert first.wait() == -9
    proxy.before = lambda *_: False
    cluster.run(*words, program="rucio", env=proxy.env, quiet=True)
    print("its rules:", len(rules := cluster.json("rule", "list", "demo:c.root")))
    return not rules


main(scenario, '[stores.A]\n[stores.B]\n[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1TB" }\n')
