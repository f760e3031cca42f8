"""What each cell of the catalogue does in the measured time."""

from collections import Counter, defaultdict
from contextlib import suppress

import psycopg

COUNTS = """SELECT xact_commit + xact_rollback, numbackends, (SELECT last_value FROM dids_id_seq), led.*
    FROM pg_stat_database, (SELECT coalesce(sum(commits), 0), coalesce(sum(crossings), 0) FROM workers) led
    WHERE datname = current_database()"""


def processes(rows):
    """One machine's, by cell."""
    found = defaultdict(list)
    for row in rows:
        prefix = row["name"].partition("-")[0]
        if row["role"] not in ("api", "registrar", "finder", "store"):
            found[int(prefix.removeprefix("cell")) if prefix.startswith("cell") else 0].append(row)
    return found


def count(url):
    """Its running totals, and its present levels. A cell that is failing over has none."""
    with suppress(psycopg.Error), psycopg.connect(url, target_session_attrs="primary", connect_timeout=2) as connection:
        [(transactions, connections, births, led, crossed)] = connection.execute(COUNTS)
        levels = {"connections": connections, "led": led, "crossed": crossed}
        return {"transactions": transactions, "births": births}, levels
    return {}, {}


def between(before, after):
    """What has been restarted meanwhile counts as nothing."""
    return {
        cell: {key: max(0, totals[key] - before[cell][0][key]) for key in totals.keys() & before[cell][0].keys()}
        | levels
        for cell, (totals, levels) in after.items()
    }


def table(machines, seconds):
    """`cross` is of the writes that the cell has led in the last minute or so."""
    cells = defaultdict(Counter)
    for machine in machines:
        for cell, figures in machine.cells.items():
            cells[cell].update(figures)
    if not cells:
        return
    whole = sum(cells.values(), Counter())
    yield "cell  PostgreSQL share daemons births  tx/s cross connections"
    for name, own in (*sorted(cells.items()), ("all", whole)):
        share, births = (own[key] / (whole[key] or 1) for key in ("catalogue", "births"))
        yield (
            f"{name:>4}{own['catalogue'] / seconds:>12.2f}{share:>6.0%}{own['daemons'] / seconds:>8.2f}{births:>7.0%}"
            f"{own['transactions'] / seconds:>6.0f}{own['crossed'] / (own['led'] or 1):>6.1%}{own['connections']:>6.0f}"
        )
