"""An auditor is stopped while a thread of its comparison is at work."""

import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from kestrel.daemons.auditor.comparing import PAGE, Comparison


def comparison_of(folder, rows, key, replicas):
    both = f"{key} AS key, 1 AS bytes, 1 AS adler32, range AS file, range::text AS path, true AS expected"
    with duckdb.connect() as db:
        for side, count in (("dump", rows), ("replicas", replicas)):
            db.sql(f"SELECT {both} FROM range({count})").write_parquet(str(folder / f"{side}-0.parquet"))
    return Comparison(folder)


@pytest.mark.parametrize("after", [0, 0.3])
def test_closing_ends_a_comparison_that_is_under_way(tmp_path, after):
    comparison = comparison_of(tmp_path, 100_000, key="1", replicas=100_000)  # Every row joins every other.
    with ThreadPoolExecutor(1) as thread:
        comparing = thread.submit(comparison.compare)
        time.sleep(after)
        comparison.close()
        assert isinstance(comparing.exception(), duckdb.InterruptException | duckdb.ConnectionException)


def test_closing_does_not_wait_for_pages_that_nobody_asks_for(tmp_path):
    comparison = comparison_of(tmp_path, 3 * PAGE, key="range", replicas=1)
    comparison.compare()
    pages = comparison.unlisted()
    assert len(next(pages)) == PAGE
    comparison.close()
    pages.close()
