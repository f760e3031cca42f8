"""A file was registered at A, B and C. While C is down, its spare copy at A is not deleted, though B has vouched.

With --control the stores name different sites.
"""

import os
import time

from sitelab import CONTROL, SetupFailed, run, until

GRID = "".join(f"[stores.{name}]\n" + (f'site = "{name.lower()}"\n' if CONTROL else "") for name in "ABC")
GRID += '[accounts.root]\nscopes = ["demo"]\nquotas = { "*" = "1GB" }\n'


def scenario(lab):
    content = os.urandom(5000)
    for days, store in enumerate("ABC", 1):
        (path := lab.root_of(store) / f"legacy/{store}").parent.mkdir()
        path.write_bytes(content)
        os.utime(path, (time.time() - days * 86400,) * 2)
        if lab.register("demo:f", store, f"legacy/{store}", f"demo:at{store}").returncode:
            raise SetupFailed("not registered")
        lab.expect(next(iter(lab.root.rules(f"demo:at{store}"))).id, "OK")
    lab.cli("fault", "C", "down")
    lab.root.remove_rule(next(iter(lab.root.rules("demo:atA"))).id)
    gone = until(lambda: not (lab.root_of("A") / "legacy/A").exists(), 40)
    print(lab.cli("history", "demo:f"), lab.attempt("status").stdout, "the spare copy is gone:", gone)
    return not gone


run(GRID, scenario)
