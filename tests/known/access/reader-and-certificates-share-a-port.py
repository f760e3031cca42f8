"""A machine runs the API and a reader. `x509.port` is set to the reader's port: both are 8444 by the manual.

The control gives the certificates another port.
"""

import re
import time

from lab import CONTROL, GRID, require, run
from pki import Door

SUBJECT = "/DC=org/DC=example/CN=Mei Chen"


def scenario(lab):
    [port] = set(
        re.findall(r"https://[\w.]+:(\d+)", re.search(r"(?im)^.*reader.*$", lab.cli("store", "show", "A_DISK"))[0])
    )
    door = Door(lab, None if CONTROL else int(port))
    done = lab.attempt("settings", "set", f"x509.authorities={door.trusted}", f"x509.port={door.port}")
    print("settings set:", done.returncode, done.stdout.strip(), done.stderr.strip())
    if done.returncode:
        return False
    lab.cli("account", "member", "mei", SUBJECT, "--x509")
    cert = door.authority.issue(SUBJECT)
    time.sleep(12)
    good = sum(bool(door.sign_in(cert)) for _ in range(40))
    status = lab.attempt("status").stdout
    logged = [
        line for log in lab.dir.glob("**/api*.log") for line in log.read_text().splitlines() if "certificate" in line
    ]
    print(f"{good} of 40 sign-ins worked\nthe API's log: {logged}\n{status}")
    require(good or logged or "x509" in status, "no sign-in worked, and nothing says why")
    return 0 < good < 40


run(scenario, grid=GRID.replace('site = "a"', 'site = "a"\nreaders = ["local"]'))
