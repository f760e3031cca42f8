"""Groups a rule's unfinished copies by cause and store."""

from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct

from kestrel.decisions.traffic.closures import closures
from kestrel.model.counts import LockStatus
from kestrel.model.grid import Grid
from kestrel.model.rules import Progress, Rule, RuleState
from kestrel.model.settings import PAUSED_ACTIVITIES
from kestrel.model.transfers import Waiting
from kestrel.model.units import format_size

OWNER, OPERATOR, NOBODY = "the rule's owner", "Kestrel's operators", "nobody needs to"
GOING = "queued or being copied"
FOR_RECALL, RECALLED = "queued for recall from tape", "being recalled from tape"
FOR_ROOM = "waiting for room, to be recalled as whole datasets"
_RATE = attrgetter("rate")
UPLOADER = "nobody needs to, unless an upload failed: then repeat it"


class Queued(NamedTuple):
    """A rule's tasks that are alike."""

    store: int
    sources: list[int]
    blamed: int | None
    stuck: bool
    failed: bool
    recalled: bool
    files: int
    bytes: int
    since: datetime
    due: datetime
    attempts: int
    error: str | None


class Group(Struct, kw_only=True):
    cause: str
    store: str | None = None  # Where the copies are wanted.
    at_fault: str | None = None
    stuck: bool = False
    files: int
    bytes: int
    since: datetime | None = None
    attempts: int = 0
    error: str | None = None
    next_attempt: datetime | None = None
    who_can_act: str = NOBODY
    rate: float | None = None  # Bytes a second, of late, if they are moving and that is known.
    limit: str | None = None  # What keeps it from being higher.
    expected_start: datetime | None = None  # Of a recall that waits for room, if there is anything to go by.


class Pace(NamedTuple):
    """Of a rule's copies to one store."""

    seconds: float | None  # Until they are done.
    share: float  # Of the work that the store does meanwhile.


class Explanation(Struct):
    id: str
    state: RuleState
    ok: int
    unfinished: int
    pending: bool  # More copies are still to be worked out.
    stuck_since: datetime | None
    seconds_left: float | None  # For the copies that can be made. None if there is nothing to go by.
    groups: list[Group]
    paused: bool = False


def pause_of(grid: Grid, activity: str, *, paused: bool) -> str | None:
    if paused:
        return "The rule is paused. To let it go on: kestrel rule resume"
    return f"An operator has paused the activity {activity!r}." if activity in grid[PAUSED_ACTIVITIES] else None


def without_finished(queued: Sequence[Queued], files: int, size: int) -> list[Queued]:
    """A task keeps its finished files until all are done, while the locks say that only `files` are unfinished.

    Those that have failed are counted anew at each try, so it is the others that shrink.
    """
    going = [one for one in queued if not one.failed]
    files -= sum(one.files for one in queued if one.failed)
    size -= sum(one.bytes for one in queued if one.failed)
    listed, listed_size = sum(one.files for one in going), sum(one.bytes for one in going)
    shrunk = [one for one in queued if one.failed]
    for one in going:
        own = min(one.files, max(0, -(-one.files * files // listed)))
        own_size = min(one.bytes, max(0, one.bytes * size // (listed_size or 1)))
        files, size, listed, listed_size = files - own, size - own_size, listed - one.files, listed_size - one.bytes
        shrunk += [one._replace(files=own, bytes=own_size)] if own else []
    return shrunk


def explain(
    grid: Grid,
    now: datetime,
    rule: Rule,
    progress: Progress,
    locks: Mapping[LockStatus, tuple[int, int]],
    queued: Sequence[Queued],
    paces: Mapping[int, Pace],
) -> Explanation:
    merged: dict[tuple[object, ...], Group] = {}
    pause = pause_of(grid, rule.terms.activity, paused=rule.paused)
    for group in (_group(grid, now, each) for each in queued if each.store in grid.stores):
        if pause:
            group.cause, group.error, group.next_attempt, group.at_fault = "paused", pause, None, None
            group.who_can_act = OWNER if rule.paused else OPERATOR
        if (first := merged.setdefault((group.cause, group.store, group.at_fault, group.stuck), group)) is not group:
            first.files += group.files
            first.bytes += group.bytes
            first.attempts = max(first.attempts, group.attempts)
            first.since = min(filter(None, (first.since, group.since)))
    groups = [*merged.values(), *_unqueued(rule, locks, queued)] if progress.state is not RuleState.OK else []
    groups.sort(key=lambda group: (not group.stuck, -group.files))
    for id_, pace in paces.items():
        if id_ in grid.stores and (going := merged.get((GOING, grid.stores[id_].name, None, False))):
            _describe_pace(going, grid, [one for one in queued if one.store == id_], pace)
    known = [pace.seconds for pace in paces.values() if pace.seconds is not None and not pause]
    foreseeable = known and len(known) == len(paces) and not any(one.stuck for one in merged.values())
    left = 0.0 if progress.state is RuleState.OK else max(known) if foreseeable else None
    unfinished = progress.replicating + progress.stuck
    return Explanation(
        rule.uuid.hex,
        progress.state,
        progress.ok,
        unfinished,
        progress.pending,
        rule.stuck_since,
        left,
        groups,
        rule.paused,
    )


def with_waits(told: Explanation, grid: Grid, now: datetime, waits: Sequence[Waiting]) -> Explanation:
    """Takes the files whose datasets wait for room out of those that are to be recalled."""
    for one in waits:
        if told.paused or not (store := grid.stores.get(one.store)):
            continue
        group = Group(cause=FOR_ROOM, store=store.name, files=0, bytes=0)
        for other in (g for cause in (FOR_RECALL, RECALLED) for g in told.groups if g.cause == cause):
            if other.store == store.name:
                files, size = min(other.files, one.files - group.files), min(other.bytes, one.bytes - group.bytes)
                other.files, other.bytes, group.since = other.files - files, other.bytes - size, other.since
                group.files, group.bytes = group.files + files, group.bytes + size
        group.limit = (
            f"Datasets that wait: {one.datasets:,} of this rule, and {one.ahead:,} ahead of its first. "
            f"That begins once {format_size(one.short)} more are free."
        )
        group.expected_start = None if one.seconds is None else now + timedelta(seconds=min(one.seconds, 1e9))
        group.who_can_act = f"whoever can end a rule at {store.name}"
        told.groups, told.seconds_left = [each for each in (*told.groups, group) if each.files], None
    return told


def _describe_pace(group: Group, grid: Grid, queued: Sequence[Queued], pace: Pace) -> None:
    """A cap is named as the limit if every source has one, unless the rate is known to be far below it."""
    store = grid.stores[queued[0].store]
    sources = sorted({id_ for one in queued for id_ in one.sources} & grid.stores.keys())
    group.rate = sum(one.bytes for one in queued) / pace.seconds if pace.seconds else None
    caps = [min(link.caps, key=_RATE, default=None) for link in (grid.network[id_, store.id] for id_ in sources)]
    cap = max(filter(None, caps), key=_RATE) if caps and all(caps) else None
    if cap and cap.rate and (group.rate is None or group.rate / pace.share > cap.rate / 2):
        links = f"the links from {cap.source} to {cap.destination}"
        group.limit = f"An operator has capped {links} at {format_size(cap.rate)}/s."
        group.who_can_act = OPERATOR
    elif group.rate is not None:
        names = ", ".join(grid.stores[id_].name for id_ in sources[:3]) + ", ..." * (len(sources) > 3)
        whole = format_size(round(group.rate / pace.share))
        group.limit = f"{store.name} has lately taken about {whole}/s. These come from {names}."
    if group.limit and pace.share < 0.9:
        group.limit += f" Other rules' copies to {store.name} take {1 - pace.share:.0%} of that."


def _group(grid: Grid, now: datetime, queued: Queued) -> Group:
    closed = closures(grid, now)
    name = grid.stores[queued.store].name
    group = Group(cause=GOING, store=name, files=queued.files, bytes=queued.bytes, since=queued.since)
    if obstacle := closed.cause(queued.store, queued.sources):
        at_destination = queued.store in closed.unwritable
        store = grid.stores[queued.store if at_destination else queued.sources[0]]
        group.cause = "the destination is out of service" if at_destination else "no source is in service"
        group.stuck, group.at_fault, group.error = True, store.name, obstacle
        open_to_us = store.writable(now) if at_destination else store.readable(now)
        group.who_can_act = f"the operators of {store.name}" if open_to_us else OPERATOR
        group.next_attempt = store.down_until(now)
    elif queued.sources and all(
        id_ in grid.stores and grid.network.is_cut(id_, queued.store) for id_ in queued.sources
    ):
        source, broken = grid.stores[queued.sources[0]].name, grid.network.broken.get((queued.sources[0], queued.store))
        group.cause = f"the link from {source} {'fails' if broken else 'is switched off'}"
        group.stuck, group.attempts, group.error = (
            queued.stuck,
            queued.attempts,
            broken.error if broken else queued.error,
        )
        if queued.stuck:
            group.who_can_act = f"the operators of {source} and {name}" if broken else OPERATOR
    elif queued.failed:
        culprit = grid.stores.get(queued.blamed or 0)
        group.cause, group.stuck, group.error = "copies fail", queued.stuck, queued.error
        group.attempts, group.next_attempt = queued.attempts, max(now, queued.due)
        group.at_fault = culprit.name if culprit else None
        if queued.stuck:
            group.who_can_act = f"the operators of {culprit.name}" if culprit else OWNER
    elif queued.sources and all(grid.stores[id_].tape for id_ in queued.sources if id_ in grid.stores):
        group.cause = RECALLED if queued.recalled else FOR_RECALL
    elif grid.network.is_idle(queued.sources, queued.store):
        group.error = f"Copies to {name} have been sent, and move no bytes. It may be busy, or have them in its queue."
    elif queued.sources and all(grid.network.stall(id_, queued.store) for id_ in queued.sources):
        group.error = "Every source answers that it is too busy."
    return group


def _unqueued(rule: Rule, locks: Mapping[LockStatus, tuple[int, int]], queued: Sequence[Queued]) -> list[Group]:
    def group(status: LockStatus, cause: str, error: str | None, who: str) -> Group:
        files, size = locks.get(status, (0, 0))
        return Group(
            cause=cause, stuck=True, files=files, bytes=size, since=rule.stuck_since, error=error, who_can_act=who
        )

    files, size = locks.get(LockStatus.REPLICATING, (0, 0))
    files, size = files - sum(each.files for each in queued), max(0, size - sum(each.bytes for each in queued))
    groups = [
        group(LockStatus.STUCK, "the files are lost", "No good copy of them is left.", "the files' owner"),
        group(LockStatus.UNPLACED, "no store can take them", rule.shortfall, f"{OWNER}, or {OPERATOR}"),
        Group(cause="not yet on tape, or still being uploaded", files=files, bytes=size, who_can_act=UPLOADER),
    ]
    return [each for each in groups if each.files > 0]
