"""Brings a continuous backup to a chosen moment in a private server, and dumps the catalogue from there."""

import asyncio
import fcntl
import re
import shlex
import shutil
import sys
import tempfile
from collections.abc import Callable
from contextlib import ExitStack, suppress
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

import asyncpg

from kestrel.catalogue.db.connections import CONNECTION_ERRORS
from kestrel.decisions.nodes import backups
from kestrel.decisions.nodes.backups import Cut, Span
from kestrel.launcher import tether
from kestrel.launcher.archive import bases, fetching
from kestrel.launcher.archive.folder import Series, contenders, series_in, unarchived, zstd
from kestrel.launcher.database import postgres
from kestrel.launcher.database.postgres import ADMIN, OWNER, Sizing
from kestrel.launcher.database.tools import ToolFailed
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes import binaries, roster, unprivileged
from kestrel.launcher.restoring import backup

_GREATEST_LOSS = timedelta(minutes=1)  # A moment this soon after a span is given that span's end.
_NEXT_CUT = timedelta(seconds=8)  # A backup that is running stores one sooner.
_CUT_SHORT = re.compile(r"last completed transaction was at log time (.+)\n(?:.*\n)*.*recovery ended before configured")


class _EndsEarly(Exception):
    """As in a folder that was copied while in use, where a cut can be newer than the WAL beside it."""

    def __init__(self, last_commit: datetime) -> None:
        self.moment = last_commit - timedelta(microseconds=1)  # A replay stops at the first commit after its goal.


class Choice(NamedTuple):
    series: Series
    span: Span
    to: datetime | None  # None for the span's cut.

    @property
    def moment(self) -> datetime:
        return self.to or self.span.cut.at


async def catch_up(folder: Path, to: datetime | None) -> None:
    """If the backup is still being written, waits until it has the moment, or the present."""
    goal = to or datetime.now(UTC)
    if goal > datetime.now(UTC) + _GREATEST_LOSS:
        raise LaunchError(f"{stamp(goal)} is in the future. Leave --to out to restore the latest moment.")
    for _ in range(5 * _NEXT_CUT.seconds):
        last = max((cut.at for series in series_in(folder)[-1:] for cut in series.cuts()), default=None)
        if not last or last > goal or datetime.now(UTC) - last > _NEXT_CUT:
            return
        await asyncio.sleep(0.2)


def choices(folder: Path, to: datetime | None) -> list[Choice]:
    """The ways to reach the moment, the quickest first. Without one, the ways to the last cut."""
    every, last, rivals = _survey(folder)
    if to and (exact := [one._replace(to=to) for one in every if one.span.base.at <= to < one.span.cut.at]):
        _require_one(folder, exact)
        return exact
    if at_end := [one for one in every if one.span.cut.at == to]:
        return at_end
    _require_one(folder, [one for one in every if one.series in rivals])
    goal = to or last.at
    ends = {one.series: one.span.cut for one in reversed(every)}  # A moment in a gap is not after the end.
    last_spans = [one for one in every if one.span.cut == ends[one.series]]
    if near := [one for one in last_spans if timedelta() <= goal - one.span.cut.at <= _GREATEST_LOSS]:
        return [one for one in near if one.span.cut == near[0].span.cut]
    starts = {one.span.cut.at: one.span.base.at for one in every}  # The oldest base comes last.
    spans = ", and ".join(f"{stamp(start)} to {stamp(end)}" for end, start in sorted(starts.items()))
    lack = f"does not hold {stamp(to)}" if to else f"lacks WAL or a base for its latest moment, {stamp(goal)}"
    raise LaunchError(f"{folder} {lack}, so nothing was changed. It holds {spans}. Choose a moment there with --to.")


def last_moment(folder: Path) -> datetime:
    """That can be restored."""
    return _survey(folder)[0][0].moment


def _survey(folder: Path) -> tuple[list[Choice], Cut, list[Series]]:
    """Every span, the latest first, the last cut that was made, and the series that may be the present."""
    found = {series: series.contents(thorough=True) for series in series_in(folder)}
    every = [Choice(series, span, None) for series, held in found.items() for span in held.spans]
    if not every:
        raise LaunchError(f"{folder} has no whole base backup with its WAL, so nothing was changed.")
    rivals = contenders(list(found))
    every.sort(key=lambda one: (one.series.number, one.span.cut.number, one.span.base.start), reverse=True)
    lasts = {series: max(held.cuts) for series, held in found.items() if held.cuts}
    last = max([*lasts.values()][-1:] + [lasts[one] for one in rivals if one in lasts], key=lambda cut: cut.at)
    return every, last, rivals


def _require_one(folder: Path, ways: list[Choice]) -> None:
    if len(rivals := {one.series for one in ways}) > 1:
        ends = {series: max(one.span.cut.at for one in ways if one.series == series) for series in rivals}
        held = sorted(f"{series.root}, to {stamp(end)}" for series, end in ends.items())
        raise LaunchError(
            "\n  ".join([f"{folder} holds the backups of several clusters, so nothing was changed. Name one:", *held])
        )


def stamp(moment: datetime) -> str:
    """To the microsecond, so that it can be given to --to."""
    return moment.astimezone(UTC).isoformat(timespec="microseconds").replace("+00:00", "Z")


async def dump(folder: Path, to: datetime | None, target: Path, sizing: Sizing, say: Callable[[str], None]) -> datetime:
    """Writes what `kestrel backup` would have written at that moment. Works beside `target`."""
    with ExitStack() as stack:
        for series in series_in(folder):
            with suppress(OSError):  # Nothing is removed from a folder that cannot be written.
                stack.enter_context(series.lock("reading", fcntl.LOCK_SH))
        goal, ways = to or _survey(folder)[1].at, choices(folder, to)
        try:
            return await _replay(ways, target, sizing, say)
        except _EndsEarly as end:
            reached = end.moment
        refusal = LaunchError(
            f"The WAL in {folder} breaks off after {stamp(reached)}, so nothing was changed. Give that to --to."
        )
        if not timedelta() < goal - reached <= _GREATEST_LOSS:
            raise refusal
        say(f"Its WAL ends sooner than it says, so the restore begins again, to go to {stamp(reached)}.")
        try:
            return await _replay(choices(folder, reached), target, sizing, say)
        except _EndsEarly:
            raise refusal from None


async def _replay(ways: list[Choice], target: Path, sizing: Sizing, say: Callable[[str], None]) -> datetime:
    data = target.with_name("postgres")
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, data, ignore_errors=True)
        choice = await _unpack_first_whole(ways, data, say)
        say(f"Replaying its WAL to {stamp(choice.moment)} ...")
        # Only this user can reach the socket, so it asks for no password. Its path must be short.
        sockets = stack.enter_context(tempfile.TemporaryDirectory(prefix="kestrel-", dir="/tmp"))
        _prepare(data, choice, sizing, sockets)
        log = target.with_name("postgres.log")
        argv = unprivileged.command(*tether.command(binaries.program("postgres"), "-D", data))
        output = stack.enter_context(log.open("wb"))
        start = partial(asyncio.create_subprocess_exec, *argv, stdout=output, stderr=output)
        try:
            while not await _opens(await start(), url := f"postgresql://{ADMIN}@/{OWNER}?host={quote(sockets)}"):
                if not (data / fetching.TABLESPACE_MET).exists():
                    raise _why_not(data, log)
                (data / fetching.TABLESPACE_MET).unlink()
            say("Reading the catalogue out ...")
            await backup.back_up(url, target, live=False)
        finally:
            if postmaster := roster.find_postmaster(data):
                family = roster.family(postmaster)
                roster.kill(postmaster)
                roster.wait_until_gone(family)
        return choice.moment


async def _unpack_first_whole(ways: list[Choice], data: Path, say: Callable[[str], None]) -> Choice:
    for choice in ways:
        base = choice.series.bases / choice.span.base.name
        say(f"Unpacking {base} ...")
        try:
            await bases.unpack(choice.series, choice.span.base, data)
        except ToolFailed as error:
            say(f"{base} cannot be used: {error.message.splitlines()[0]}")
        else:
            return choice
    raise LaunchError("No base backup that leads to that moment could be unpacked whole, so nothing was changed.")


def _prepare(data: Path, choice: Choice, sizing: Sizing, sockets: str) -> None:
    """The server must not take itself for a node of the cluster that it was copied from."""
    cut = choice.span.cut
    _gather_tail(data / fetching.TAIL, choice)
    programs = sys.executable, "-I", "-S", fetching.__file__, choice.series.wal, zstd(), binaries.program("pg_waldump")
    (data / "fetch").write_text(f'exec {shlex.join(map(str, programs))} "$@"\n')
    settings = postgres.parameters(sizing) | {
        "listen_addresses": "",
        "port": 5432,
        "unix_socket_directories": sockets,
        "fsync": "off",
        "autovacuum": "off",
        "summarize_wal": "off",
        "hot_standby": "off",
        "max_prepared_transactions": max(2000, sizing.connections),  # The backup's cluster may have had more cells.
        "restart_after_crash": "off",
        "allow_in_place_tablespaces": "on",
        "lc_messages": "C",
        "restore_command": "sh fetch %f %p",
        "recovery_target_timeline": cut.history[-1][0],
        "recovery_target_action": "promote",
    }
    # PostgreSQL refuses to open if the WAL ends before the target.
    if choice.to:
        settings["recovery_target_time"] = choice.to.astimezone(UTC).isoformat(" ")
    else:
        settings["recovery_target_name"] = cut.name
    (data / "postgresql.conf").write_text("".join(f"{name} = '{value}'\n" for name, value in settings.items()))
    (data / "pg_hba.conf").write_text("local all all trust\n")
    for name in ("postgresql.auto.conf", "standby.signal"):
        (data / name).unlink(missing_ok=True)
    (data / "recovery.signal").touch()
    unprivileged.hand_over(data)


def _gather_tail(tail: Path, choice: Choice) -> None:
    """The cut has its whole history, so no history's file is needed. Each machine received the same last segment."""
    tail.mkdir()
    cut = choice.span.cut
    for name, text in backups.history_files(cut.history).items():
        (tail / name).write_text(text)
    last, longest = backups.segment_name(cut.history, cut.segment), b""
    for stream in choice.series.streams.glob("*"):
        for path in unarchived(stream, last):
            with suppress(FileNotFoundError, NotADirectoryError):
                longest = max(longest, path.read_bytes().rstrip(b"\0"), key=len)
    if longest:
        (tail / last).write_bytes(longest.ljust(backups.SEGMENT, b"\0"))


async def _opens(server: asyncio.subprocess.Process, url: str) -> bool:
    while server.returncode is None:
        try:
            async with postgres.connected(url):
                return True
        except asyncpg.InvalidCatalogNameError:
            raise LaunchError(
                "There was no catalogue at that moment, so nothing was changed. Choose an earlier one."
            ) from None
        except CONNECTION_ERRORS:
            await asyncio.sleep(0.2)
    return False


def _why_not(data: Path, log: Path) -> Exception:
    lines = (text := log.read_text(errors="replace")).splitlines()
    if found := _CUT_SHORT.search(text):
        return _EndsEarly(datetime.fromisoformat(found[1]))
    said = [
        line for line in lines if "LOG:" not in line and "not yet accepting" not in line and "starting up" not in line
    ]
    return LaunchError(
        "\n  ".join(
            [
                "The WAL could not be replayed to that moment, so nothing was changed. An earlier --to may work.",
                *said[-8:],
            ]
        )
    )
