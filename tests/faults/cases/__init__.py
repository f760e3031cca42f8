"""Staged faults, each with the stories that it must meet. They take the place of a run's drawn faults.

Chance would seldom bring these steps in their order. The usual load runs beside them, and all checks judge the record.
"""

from tests.faults.cases import busy_store, cell_outage, drains, old_disk, replacement, rot

CASES = {
    "part-away": cell_outage.of_cell(1),
    "cell-0-away": cell_outage.of_cell(0),
    "busy-store": busy_store.CASE,
    "rot": rot.CASE,
    "replacement-first": replacement.CASE,
    "old-disk-with-backup": old_disk.CASE,
    "drains": drains.CASE,
}
CHECKS = [*cell_outage.CHECKS, *busy_store.CHECKS, *rot.CHECKS, *drains.CHECKS]
SCRIPTS = {kind: script for case in CASES.values() for kind, script in case.scripts.items()}
