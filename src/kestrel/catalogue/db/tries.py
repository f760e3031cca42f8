"""Keeps a call from acting twice, and a try that its client gave up on from acting after the try that replaced it.

Such a try can lie for any time in a paused API process, and would then undo whatever was acknowledged meanwhile.
So would a repeat of a call whose first answer was lost.
"""

from collections.abc import AsyncIterator, Collection, Iterable
from contextlib import asynccontextmanager
from datetime import timedelta
from typing import NamedTuple, cast
from uuid import UUID

import msgspec

from kestrel.catalogue.db import last_commits
from kestrel.catalogue.db.database import T, Work
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.errors import Conflict, KestrelError

ENTER = """
    INSERT INTO tries AS t (call, number) SELECT * FROM unnest($1::uuid[], $2::int[])
    ON CONFLICT (call) DO UPDATE SET number = greatest(t.number, excluded.number)
    RETURNING call, number, done, answer"""
FINISH = "UPDATE tries SET done = true WHERE call = ANY($1::uuid[])"
PART = "SELECT answer FROM try_parts WHERE call = $1 AND part = $2"
PARTS = "SELECT answer FROM try_parts WHERE call = $1 AND part >= 0 ORDER BY part"
KEEP_PART = """
    INSERT INTO try_parts SELECT $1, coalesce($3, max(part) + 1, 0), $2 FROM try_parts WHERE call = $1 AND part >= 0"""
KEEP_ANSWER = """
    UPDATE tries SET answer = kept.answer FROM unnest($1::uuid[], $2::bytea[]) kept (call, answer)
    WHERE tries.call = kept.call"""
ANY_REPEATED = "SELECT EXISTS (SELECT FROM tries WHERE call = ANY($1::uuid[]) AND number > 0)"
FILES = "SELECT call, unnest(files) FROM try_files WHERE call = ANY($1::uuid[])"
KEEP_FILES = """
    INSERT INTO try_files (call, files)
    SELECT call, array_agg(file) FROM unnest($1::uuid[], $2::bigint[]) new (call, file) GROUP BY call"""
_OLDEST = """DELETE FROM {0} WHERE ctid = ANY(ARRAY(
    SELECT ctid FROM {0} WHERE at < catalogue_now() - $1::interval ORDER BY at LIMIT $2
    FOR UPDATE SKIP LOCKED)) RETURNING 1"""
FORGET = f"""WITH files AS ({_OLDEST.format("try_files")}), calls AS ({_OLDEST.format("tries")})
    SELECT $2 IN ((SELECT count(*) FROM files), (SELECT count(*) FROM calls))"""
KEPT_FOR, FORGOTTEN_AT_ONCE = timedelta(days=7), 10_000
REPLACED = "A later try of this call has been answered. Nothing was changed."


class Try(NamedTuple):
    call: UUID
    number: int
    whole: bool = False  # Its transaction does all that is left of the call, which is then done.

    @property
    def subject(self) -> int:
        """What the call's crossings are known by. No collection has such an id."""
        return -1 - (self.call.int & (2**62 - 1))


class DoneBefore(KestrelError):
    """It is no refusal. An earlier try has done the work, so this one has only to say so."""

    def __init__(self, answer: bytes | None, cell: int) -> None:
        super().__init__("An earlier try of this call has been carried out.")
        self.answer, self.cell = answer, cell


async def enter(tx: Tx, *these: Try) -> None:
    """Call it first in a transaction. Tries of one call then take turns, on its row."""
    latest = dict(sorted((this.call, this.number) for this in these))
    rows = {call: rest for call, *rest in await tx.for_all(ENTER, latest.items())}
    for this in these:
        number, done, answer = rows[this.call]
        if number > this.number:
            raise Conflict(REPLACED)
        if done or (answer and this.whole):
            raise DoneBefore(answer, tx.grid.cell)


def finish(tx: Tx, these: Collection[Try], answer: bytes | None = None) -> None:
    """For tries that have been entered, and whose work has succeeded. The `answer` must have no secret."""
    if tx.crossing:
        tx.crossing.subjects.update(this.subject for this in these)
    if answer:
        tx.defer(KEEP_ANSWER, ((this.call, answer) for this in these if this.whole))
    else:
        tx.defer(FINISH, ((this.call,) for this in these if this.whole))


def step(this: Try | None, part: int, answer_type: object, work: Work[T]) -> Work[T]:
    """One `part` of an entered try, whose repeats only give its answer again. That must have no secret."""

    async def unless_done(tx: Tx) -> T:
        assert this
        if (kept := await tx.value(PART, this.call, part)) is not None:
            return cast("T", msgspec.json.decode(kept, type=answer_type))
        answer = await work(tx)
        await tx.execute(KEEP_PART, this.call, msgspec.json.encode(answer), part)
        return answer

    return unless_done if this else work


async def note_part(tx: Tx, this: Try | None, answer: object) -> None:
    """For an entered try whose repeat does only what is left, and has to tell of the rest."""
    if this:
        await tx.execute(KEEP_PART, this.call, msgspec.json.encode(answer), None)


async def parts(tx: Tx, this: Try | None, answer_type: type[T]) -> list[T]:
    """All that the call's tries have noted, but for steps with negative numbers.

    Enter this try first, so that no earlier one adds to them.
    """
    return [msgspec.json.decode(kept, type=answer_type) for kept in await tx.column(PARTS, this.call)] if this else []


class FilesDone:
    """For calls that act on each file by itself, and whose answer has secrets: the files that each has dealt with."""

    def __init__(self, tx: Tx, earlier: set[tuple[UUID, int]]) -> None:
        self._tx, self._earlier = tx, earlier

    @classmethod
    async def read(cls, tx: Tx, these: Iterable[Try | None]) -> "FilesDone":
        """Hold the files first. An earlier try has then committed, or will be refused."""
        repeated = list({this.call for this in these if this and this.number})
        return cls(tx, {(call, file) for call, file in await tx.rows(FILES, repeated)} if repeated else set())

    def has(self, this: Try | None, file: int) -> bool:
        return this is not None and (this.call, file) in self._earlier

    def add(self, this: Try | None, file: int) -> bool:
        """False if an earlier try has dealt with it."""
        if self.has(this, file):
            return False
        self._tx.defer(KEEP_FILES, [(this.call, file)] if this else [])
        return True


@asynccontextmanager
async def merged(tx: Tx, these: set[Try]) -> AsyncIterator[None]:
    """Surrounds the work of many calls. A first try replaces no other, so it needs a row only to `finish` in.

    Without one, it is looked up after the work: whatever it would undo has then committed, or waits for its holds.
    """
    rowless = {this for this in these if not (this.number or this.whole)}
    await enter(tx, *these - rowless)
    yield
    if rowless and await tx.value(ANY_REPEATED, [this.call for this in rowless]):
        raise Conflict(REPLACED)


async def forget(tx: Tx) -> bool:
    """Returns whether there may be more to forget."""
    await tx.execute(last_commits.FORGET)
    indexed = tx.grid.filling.isdisjoint(["tries_at", "try_files_at"])
    return indexed and bool(await tx.value(FORGET, KEPT_FOR, FORGOTTEN_AT_ONCE))
