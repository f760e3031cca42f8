"""SQL goes by the catalogue's clock. Here is every place in which it may read the time of day."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
CATALOGUE = ROOT / "src/kestrel/catalogue"
BUILT_IN = re.compile(
    r"(?<![\w.])(?<!def )(now|(clock|statement|transaction)_timestamp)\(\)|\b(current_timestamp|localtimestamp)\b", re.I
)
MAY_READ_IT = {
    "db/timekeeping.py": "the catalogue's clock runs with it",
    "migrations/1343_fast_clocks.sql": "likewise",
    "db/acknowledged.py": "catalogues that have parted share no other clock",
    "migrations/6200_acknowledged_commits.expand.sql": "likewise",
    "db/transaction.py": "Tx.wall",
    "grid/hearing.sql": "a cell's outage shows in how far its clock has fallen behind it",
    "grid/signing_keys.py": "stores judge tokens by it",
    "lifecycle/recall_lines.sql": "the rules of all cells wait in one line",
    "migrations/1360_revocations.sql": "issuers date their sign-ins by it",
    "migrations/1362_last_changes.sql": "catalogues that have parted share no other clock",
    "migrations/2600_lifted_revocations.sql": "issuers date their sign-ins by it",
    "people/access.sql": "tokens expire, and issuers date theirs, by it",
    "policy/counting.sql": "how long this transaction has run",
    "policy/revision.sql": "a date that was typed needs both clocks",
    "policy/rules.sql": "likewise",
    "queues/workers.sql": "the machines vote on it",
    "restoring/mending.sql": "it orders the cells by how far they have come",
    "restoring/newer.sql": "an upload's URL expires by it",
    "views/feed.sql": "event ids are drawn from it after a restore",
    "cells/bulletins.sql": "A bulletin's age is added to the time of day that it gives.",
    "views/measures.sql": "PostgreSQL's own statistics are by it",
    "db/stalls.py": "likewise",
}
ONE_CLOCK = "0420_one_clock.sql"


def sources():
    """But for the migrations up to the one that made the clock."""
    for path in CATALOGUE.rglob("*"):
        if path.suffix in (".py", ".sql") and not (path.parent.name == "migrations" and path.name <= ONE_CLOCK):
            yield path.relative_to(CATALOGUE).as_posix(), path.read_text()


def test_no_statement_uses_postgresqls_own_clock():
    """Use catalogue_now() for now(), and catalogue_clock() for clock_timestamp()."""
    assert [name for name, text in sources() if BUILT_IN.search(text) and not name.startswith("schema/")] == [
        "db/migrate.py"  # It may have no clock yet.
    ]


def test_the_time_of_day_is_read_only_where_it_is_meant():
    reading = {name for name, text in sources() if re.search(r"\bwall_(now|clock)\(\)", text)}
    assert {name for name in reading if not name.startswith("schema/")} == MAY_READ_IT.keys()
