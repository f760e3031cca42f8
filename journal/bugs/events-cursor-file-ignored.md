# `events --after now --cursor-file` skipped events at each restart

**Found by:** an independent test of the clients, by a model

**How it showed:** The file was ignored and overwritten.

**Cause:** It was read only without `--after`.

**Fix:** A file that exists wins over `start` and `now`, and is refused beside a cursor. The word `now` is never saved, and
`--kind` takes a list with commas.

**Cost:** None.

**Test:** `tests/operations/test_feed.py`, `test_a_follower_that_is_started_again_goes_on_from_its_file`. It failed without the
fix. The reproducing script now exits with 0.
