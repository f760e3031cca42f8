"""The primary's part in look-ups from a standby: it writes and removes the mark of `decisions/nodes/marks.py`."""

from concurrent.futures import Future, ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import Any
from uuid import uuid4

import msgspec

from kestrel.decisions.nodes import marks
from kestrel.decisions.nodes.marks import Mark

_AT_ONCE = "SELECT set_config('synchronous_commit', 'local', true)"
REMOVE = f"{_AT_ONCE}; COMMENT ON DATABASE postgres IS NULL; SELECT"
_STANDING = f"SELECT {marks.READ}, {marks.RUN}, coalesce(current_setting('kestrel.era', true), '0')::bigint"
# Whether all that a standby has yet to replay before that position is the beginning of a record. Only a superuser may
# read the WAL. The record's end is reckoned with short page headers, so it errs towards saying no.
_ENDS_INSIDE_RECORD = """CREATE OR REPLACE FUNCTION public.ends_inside_record(goal bigint) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
DECLARE
    start bigint := pg_last_wal_replay_lsn() - '0/0';
    head bytea;
    size bigint;
BEGIN
    start := start + CASE 0 WHEN mod(start, 16777216) THEN 40 WHEN mod(start, 8192) THEN 24 ELSE 0 END;
    IF start >= goal THEN
        RETURN true;
    END IF;
    SELECT pg_read_binary_file('pg_wal/' || max(name), mod(start, 16777216), 4) INTO head FROM pg_ls_waldir()
    WHERE name ~ '^[0-9A-F]{24}$' AND lower(right(name, 16))
        = lpad(to_hex(start >> 32), 8, '0') || lpad(to_hex(start >> 24 & 255), 8, '0')
        AND left(name, 8) = (SELECT max(left(name, 8)) FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$');
    size := (SELECT sum(get_byte(head, n)::bigint << 8 * n) FROM generate_series(0, 3) n);
    RETURN (size > 0 AND start + size + 24 * ((mod(start, 8192) + size - 1) / 8192) > goal) IS TRUE;
END $$"""
_EPOCH = datetime.fromtimestamp(0, UTC)


class Marking:
    """It runs in Patroni's main thread, which must not wait for the standbys' Patronis."""

    def __init__(self, ha: Any) -> None:
        self._ha, self._server, self._thread = ha, ha.state_handler, ThreadPoolExecutor(1)
        self._marked: object = None
        self._asking: tuple[object, Future[list[int]]] | None = None

    def remove(self, *, unless_own: bool = False) -> None:
        """A standby that has been promoted goes on under its own mark, for as long as nothing is confirmed."""
        self._marked = None
        [(comment, run, _)] = self._server.query(_STANDING, retry=False)
        if (mark := marks.parse(comment)) and not (unless_own and mark.holder == run):
            self._server.query(REMOVE, retry=False)

    def keep(self, holder: str, senders: dict[str, int]) -> None:
        """While `holder` alone confirms commits. A standby that starts again gets a new sender."""
        if (wanted := (holder, senders)) == self._marked or len(senders) < 2:
            return
        if not self._asking:
            self._asking = wanted, self._thread.submit(self._runs, sorted(senders, key=lambda name: name != holder))
        elif self._asking[1].done():
            (asked, runs), self._asking = self._asking, None
            if asked == wanted and not runs.exception():
                self._marked = wanted
                self._write(*runs.result())

    def _write(self, holder: int, witness: int) -> None:
        [(*_, era)] = self._server.query(_STANDING, retry=False)
        text = msgspec.json.encode(Mark(uuid4().hex, era, holder, witness)).decode()
        comment = f"COMMENT ON DATABASE postgres IS '{text}'"
        self._server.query(f"{_AT_ONCE}; {_ENDS_INSIDE_RECORD}; {comment}; SELECT", retry=False)

    def _runs(self, names: list[str]) -> list[int]:
        members = (self._ha.cluster.get_member(name, fallback_to_leader=False) for name in names)
        starts = (self._ha.fetch_node_status(member).data["postmaster_start_time"] for member in members)
        return [(datetime.fromisoformat(start) - _EPOCH) // timedelta(microseconds=1) for start in starts]
