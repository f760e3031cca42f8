"""Rucio answers 500 for one account's identities during the first import. It is repeated until it exits with 0.

The control has no fault. Rucio is the small one of the checkout's tests/support.
"""

import os
import sys
import threading

from lab import CONTROL, require, run
from pki import Door

sys.path.append(os.getcwd())
from tests.support.small_rucio import SmallRucio

SUBJECT = "/DC=org/DC=example/CN=Mei Chen"


class Rucio(SmallRucio):
    def values(self, path, query=None, body=None):
        if path.rstrip("/").endswith("/identities"):
            return [{"type": "X509", "identity": SUBJECT}]
        return super().values(path, query, body)


def scenario(lab):
    door, rucio = Door(lab).open(), Rucio(None, lab.folder)
    threading.Thread(target=rucio.serve_forever, daemon=True).start()
    for failing in None if CONTROL else f"/accounts/{rucio.name}/identities", None:
        rucio.failing = failing
        done = lab.attempt("import", "rucio", "--config", str(rucio.config))
        print(f"--- the import exits with {done.returncode}\n{done.stdout}{done.stderr}")
        require(done.returncode or not failing, "the fault was not met")
    holder = door.sign_in(door.authority.issue(SUBJECT))
    print("its members:", lab.root("GET", f"/accounts/{rucio.name}/identities"), "; signs in:", bool(holder))
    require(holder or not CONTROL, "the import brings no certificate")
    return not done.returncode and not holder


run(scenario, grid='[stores.A]\nsite = "a"\n[stores.B]\nsite = "b"\n')
