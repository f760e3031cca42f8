"""A limit excludes a store that is then drained and removed. The control only drains it."""

import sys

sys.dont_write_bytecode = True
from lab import CONTROL, Lab, SetupFailed, run, store

LIMIT = "type=disk\\LYON_DISK"
GRID = (
    f'[accounts.root]\nscopes = ["demo"]\nquotas = {{ \'{LIMIT}\' = "15kB" }}\n'
    + store("GENEVA_DISK", "geneva", "europe")
    + store("TOKYO_DISK", "tokyo", "asia")
    + store("LYON_DISK", "lyon", "europe")
)


def scenario(lab: Lab) -> bool:
    lab.upload("demo:run7", "GENEVA_DISK", 10, 1000)
    lab.cli("store", "drain", "LYON_DISK", "--move-rules", "--wait")
    if not CONTROL:
        lab.cli("store", "remove", "LYON_DISK")
    if lab.attempt("rule", "add", "demo:run7", "--where", "TOKYO_DISK").returncode == 0:
        raise SetupFailed("the limit does not bind")
    # The runbook "A rule is stuck": "with the expression of the limit that the rule's error names".
    (limit,) = (line.split()[1] for line in lab.cli("quota", "list").splitlines()[1:])
    raised = lab.attempt("quota", "set", "root", limit, "50TB")
    return bool(raised.returncode or lab.attempt("rule", "add", "demo:run7", "--where", "TOKYO_DISK").returncode)


run(GRID, scenario)
