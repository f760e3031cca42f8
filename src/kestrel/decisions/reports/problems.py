"""What is wrong with the cluster. `kestrel status`, the metrics and the dashboard all show this one list.

To add a kind of problem, write a function with `@_kind` that yields its cases from the `Measures`, and give it a row in
docs/monitoring.md. Its metric, its alert, its lines in `kestrel status` and its card follow.
"""

from collections.abc import Callable, Iterable, Iterator
from datetime import timedelta
from functools import wraps
from typing import Literal, NamedTuple

import msgspec

from kestrel.decisions.quota.throttle import WORTH_SLOWING
from kestrel.decisions.reports.upload_waits import upload_waits
from kestrel.model.audit import DarkState
from kestrel.model.findings import NO_COPY_LEFT
from kestrel.model.markers import what_to_make, what_to_replace
from kestrel.model.measures import Backup, Cause, Measures
from kestrel.model.node import ALL_ROLES, ROLES
from kestrel.model.settings import AUDIT_EVERY, DELETION_DOUBT, DELETION_PAUSED
from kestrel.model.stores import StoreKind, how_to_mark
from kestrel.model.units import format_duration, format_size

Severity = Literal["urgent", "warning", "notice"]

NEARLY_FULL = 0.9
PROMPT_WAIT = 30.0  # Seconds, for work that is normally done at once. No transaction may last so long.
BULK_WAIT = 600.0
QUEUE_WAIT = 86400.0
LONGEST_TRANSACTION = 7200.0
OLDEST_XID = 10**9  # Half of what stops PostgreSQL.
AUDITS_MISSED = 3
CERTIFICATE_NOTICE = timedelta(days=60)
DISK_NOTICE = 14  # Days.
BACKUP_LAG = timedelta(minutes=1)
_STILL_DARK = (DarkState.SUSPECTED, DarkState.CONFIRMED, DarkState.HELD, DarkState.CONDEMNED, DarkState.DELETING)


class Case(msgspec.Struct):
    subject: str
    detail: str = ""
    count: int = 1  # Of whatever its kind's summary counts.
    store: str | None = None
    account: str | None = None
    cause: Cause | None = None


class Problem(msgspec.Struct):
    kind: str
    severity: Severity
    summary: str
    count: int
    command: str  # Shows more.
    runbook: str  # A heading of docs/runbooks.md.
    cases: list[Case]  # The worst first.


Check = Callable[[Measures], Iterable[Case]]


class Kind(NamedTuple):
    name: str
    severity: Severity
    summary: str  # {n} is the count, and {s} a plural's ending.
    command: str
    runbook: str
    check: Check
    total: Callable[[Measures], int] | None  # If its cases overlap.


KINDS: list[Kind] = []


def problems(now: Measures) -> list[Problem]:
    """The most severe first. All is well only if there are none."""
    found = []
    for kind in KINDS:
        if cases := sorted(kind.check(now), key=lambda case: -case.count):
            count = kind.total(now) if kind.total else sum(case.count for case in cases)
            summary = kind.summary.format(n=f"{count:,}", s="" if count == 1 else "s")
            if now.silent and "{n}" in kind.summary and kind.check is not cell_silent:
                summary += ", as far as is known"
            found.append(Problem(kind.name, kind.severity, summary, count, kind.command, kind.runbook, cases))
    return sorted(found, key=lambda problem: ("urgent", "warning", "notice").index(problem.severity))


def _kind(
    severity: Severity, summary: str, command: str, runbook: str, total: Callable[[Measures], int] | None = None
) -> Callable[[Check], Check]:
    def register(check: Check) -> Check:
        KINDS.append(Kind(check.__name__, severity, summary, command, runbook, check, total))
        return check

    return register


def _in_each_cell(check: Check) -> Check:
    """For what every cell has of its own: daemons, servers and backups."""

    @wraps(check)
    def cases(now: Measures) -> Iterator[Case]:
        if not now.cells:
            yield from check(now)
        for cell, own in now.answering.items():
            yield from (msgspec.structs.replace(one, subject=f"{one.subject} (cell {cell})") for one in check(own))

    return cases


def _span(seconds: float) -> str:
    return format_duration(timedelta(seconds=round(seconds)))


def _files(count: int) -> str:
    return "1 file" if count == 1 else f"{count:,} files"


def _share(used: int, limit: int) -> str:
    return f"{100 * used // limit if limit else 100}% of {format_size(limit)} is used."


@_kind("urgent", "{n} silent cell{s}", "kestrel ps", "a-cell-is-away")
def cell_silent(now: Measures) -> Iterator[Case]:
    for cell in now.silent:
        why = f" It has gone back or is empty, and is closed until this has ended: kestrel restore FOLDER --cell {cell}"
        yield Case(f"Cell {cell}", "Calls that need it fail, and totals are unknown." + why * (cell in now.closed))


@_kind("urgent", "The pause of deletion may not hold everywhere", "kestrel deletion status", "a-cell-is-away")
def pause_incomplete(now: Measures) -> Iterator[Case]:
    for cell in now.may_be_deleting if now.grid[DELETION_PAUSED] else ():
        yield Case(f"Cell {cell}", "It cannot be asked." if cell in now.silent else "It has yet to hear of it.")


@_kind("urgent", "The catalogue may have gone back", "kestrel deletion status", "the-catalogue-has-gone-back")
def catalogue_in_doubt(now: Measures) -> Iterator[Case]:
    if doubt := now.grid[DELETION_DOUBT]:
        yield Case("Deletion is paused", doubt.advice)


@_kind("urgent", "Changes to several cells are unfinished", "kestrel ps", "a-cell-is-away")
def crossing_stalled(now: Measures) -> Iterator[Case]:
    for cell, own in now.answering.items():
        if (waited := own.crossings.oldest_prepared) > PROMPT_WAIT:
            detail = f"One has waited {_span(waited)} for cell {own.crossings.leader}, with its locks. So has the feed."
            yield Case(f"Cell {cell}", detail)


@_kind("urgent", "{n} cell{s} with old stores, settings or accounts", "kestrel ps", "a-cell-is-away")
def cell_behind(now: Measures) -> Iterator[Case]:
    for cell, own in now.answering.items():
        if own.grid.revision < now.due_revision:
            yield Case(f"Cell {cell}", f"It has revision {own.grid.revision}, and cell 0 has {now.grid.revision}.")


@_kind("urgent", "{n} lost file{s}", "kestrel audit lost", "files-are-lost")
def files_lost(now: Measures) -> Iterator[Case]:
    for one in now.lost:
        detail = f"No good copy is left of {_files(one.files)}, {format_size(one.bytes)}."
        yield Case(f"Owned by {one.account}", detail, one.files, account=one.account)


@_kind("urgent", "{n} role{s} not running", "kestrel ps", "a-queue-grows")
@_in_each_cell
def part_missing(now: Measures) -> Iterator[Case]:
    running = {worker.role for worker in now.workers}
    needed = ALL_ROLES if now.grid.cells else ROLES
    running |= {"api"} if now.grid.cell else set()  # All are cell 0's.
    return (Case(role, f"No {role} is running.") for role in needed if role not in running)


@_kind("urgent", "Rules are not being evaluated", "kestrel ps", "a-queue-grows")
@_in_each_cell
def evaluation_stalled(now: Measures) -> Iterator[Case]:
    """An evaluator that tries the same work for ever has a heartbeat, so only the work's age shows it."""
    for subject, waited, patience in (
        ("Small rules and new files", now.waits.small_locks, PROMPT_WAIT),
        ("Large rules", now.waits.bulk_locks, BULK_WAIT),
        ("Changes of rules' states", now.waits.rule_states, PROMPT_WAIT),
        ("New datasets that subscriptions may match", now.waits.new_collections, PROMPT_WAIT),
        ("Subscriptions' rules", now.waits.subscribed_rules, BULK_WAIT),
    ):
        if waited > patience:
            yield Case(subject, f"They have waited {_span(waited)} for the evaluator.")
    for one in now.unevaluated:
        yield Case(one.did, f"Its evaluation failed, and is being tried again. {one.error}")


@_kind("urgent", "{n} piece{s} of work set aside", "kestrel ps", "work-is-set-aside")
@_in_each_cell
def work_set_aside(now: Measures) -> Iterator[Case]:
    for one in now.set_aside:
        named = ", ".join(one.examples) + ", and more" * (one.items > len(one.examples))
        yield Case(one.step, f"It failed, and is being tried again: {named}. {one.error}", one.items)


@_kind("urgent", "The catalogue has no spare standby", "kestrel ps", "nothing-answers")
@_in_each_cell
def standby_missing(now: Measures) -> Iterator[Case]:
    if now.server.synchronous and now.server.standbys < 2:
        yield Case("Catalogue", "If one more of its servers fails, nothing can be written.")


@_kind("urgent", "The catalogue's vacuum is held back", "kestrel status", "the-event-feed-stops")
@_in_each_cell
def vacuum_held_back(now: Measures) -> Iterator[Case]:
    if now.server.oldest_transaction > LONGEST_TRANSACTION:
        yield Case("Catalogue", f"A transaction has been open for {_span(now.server.oldest_transaction)}.")
    if now.server.xid_age > OLDEST_XID:
        yield Case("Catalogue", f"Its oldest unfrozen row is {now.server.xid_age:,} transactions old.")


def _backup_is_late(one: Backup, now: Measures) -> bool:
    return now.grid.timeline.to_wall(now.time) - (one.reached or one.since) > BACKUP_LAG


def _backup_case(one: Backup, now: Measures) -> Case:
    state = "Nothing can be restored from it yet."
    if one.reached and one.base_at:
        lag, age = (
            _span(max(0, (now.grid.timeline.to_wall(now.time) - moment).total_seconds()))
            for moment in (one.reached, one.base_at)
        )
        state = f"It is {lag} behind, and its last base is {age} old."
    return Case(f"{one.folder} on {one.writer}", f"{state} {one.error or ''}".strip())


@_kind("urgent", "The backup is over a minute behind", "kestrel ps", "the-backup-falls-behind")
@_in_each_cell
def backup_behind(now: Measures) -> Iterator[Case]:
    if all(_backup_is_late(one, now) for one in now.backups):
        yield from (_backup_case(one, now) for one in now.backups)


@_kind("warning", "The backup is failing on {n} machine{s}", "kestrel ps", "the-backup-falls-behind")
@_in_each_cell
def backup_failing(now: Measures) -> Iterator[Case]:
    """Little is at risk yet: the failure is new, or only of the bases, or another machine keeps up."""
    if not any(backup_behind(now)):
        for one in now.backups:
            overdue = one.base_at and now.grid.timeline.to_wall(now.time) - one.base_at > 2 * one.every + BACKUP_LAG
            if one.error or overdue or _backup_is_late(one, now):
                yield _backup_case(one, now)


@_kind("warning", "The disk of {n} catalogue node{s} is filling", "kestrel status", "a-catalogue-disk-is-filling")
def catalogue_disk_filling(now: Measures) -> Iterator[Case]:
    for machine in now.machines:
        for disk in machine.disks:
            if disk.free < disk.wal + DISK_NOTICE * disk.daily_loss:
                lost = f", {format_size(disk.daily_loss)} less than a day ago" if disk.daily_loss else ""
                yield Case(f"{disk.node} on {machine.host}", f"{format_size(disk.free)} is free{lost}.")


@_kind("warning", "An upgrade is not finalised", "kestrel upgrade", "an-upgrade-is-not-finalised")
def upgrade_unfinished(now: Measures) -> Iterator[Case]:
    if now.grid.mixed:
        yield Case("the catalogue", "Until it is, nothing is stored that the release before cannot read.")


@_kind("warning", "A certificate ends soon on {n} machine{s}", "kestrel status", "a-certificate-ends-soon")
def certificate_ending(now: Measures) -> Iterator[Case]:
    for machine in now.machines:
        if machine.certificates_end < now.grid.timeline.to_wall(now.time) + CERTIFICATE_NOTICE:
            yield Case(machine.host, f"Nothing can connect to it after {machine.certificates_end:%F %H:%M} UTC.")


@_kind("warning", "{n} sick store{s}", "kestrel store list", "a-store-is-sick")
def store_sick(now: Measures) -> Iterator[Case]:
    for store in now.grid.stores.values():
        if store.sick and not store.in_downtime(now.time):
            yield Case(store.name, store.sickness or "", store=store.name)


@_kind("warning", "{n} store{s} with a failed test", "kestrel store test STORE", "a-store-is-sick")
def store_failed_test(now: Measures) -> Iterator[Case]:
    for store in now.grid.stores.values():
        if store.failed_test and store.can_write:
            yield Case(store.name, f"It gets no new rules until it passes. {store.failed_test}", store=store.name)


@_kind("warning", "Uploads wait for the settling at {n} store{s}", "kestrel store show STORE", "uploads-wait")
def uploads_wait(now: Measures) -> Iterator[Case]:
    for id_, why in upload_waits(now.grid, now.time).items():
        yield Case(name := now.grid.stores[id_].name, why, store=name)


@_kind("warning", "{n} store{s} to be marked", "kestrel status", "a-store-awaits-its-marker")
def store_unmarked(now: Measures) -> Iterator[Case]:
    for store in (store for store in now.grid.stores.values() if store.in_use):
        unsigned = store.may_be_bare and store.rooted_at and now.time - store.rooted_at > timedelta(seconds=30)
        if store.awaits_marker and (store.marked_by_site or unsigned):
            yield Case(store.name, what_to_make(store), store=store.name)
        elif store.marker and store.contested and not now.grid[DELETION_PAUSED]:
            yield Case(store.name, what_to_replace(store), store=store.name)


@_kind("warning", "{n} store{s} showing another's marker", "kestrel status", "two-stores-overlap")
def store_overlapping(now: Measures) -> Iterator[Case]:
    for store in (store for store in now.grid.stores.values() if store.in_use):
        for path, id_ in store.shows.items():
            if (other := now.grid.stores.get(id_)) and other.in_use:
                detail = (
                    f"It may be the same storage as {other.name}, so the two count as one place for a rule's copies. "
                    f"If {store.url}{path} is only a copy, remove that folder."
                )
                yield Case(store.name, detail, store=store.name)
                break


@_kind("notice", "{n} new store{s} not yet told apart", "kestrel status", "a-new-store-is-searched-for")
def store_unsearched(now: Measures) -> Iterator[Case]:
    in_use = {store.id: store for store in now.grid.stores.values() if store.in_use}
    for store in in_use.values():
        others = [one for one in map(in_use.get, store.unsearched) if one and not store.overlaps(one)]
        if others:
            named = others[0].name + f" and {len(others) - 1:,} more" * (len(others) > 1)
            detail = (
                f"It counts as one place with {named}, until their folders have been searched. "
                "One that Kestrel may not list prevents that. "
                "The doubt ends at once if both are marked exclusive, or name different sites: "
                "`kestrel store set STORE --attribute site=NAME`."
            )
            yield Case(store.name, detail, store=store.name)


@_kind("warning", "{n} reader{s} out of use", "kestrel store show STORE", "a-reader-is-out-of-use")
def reader_unused(now: Measures) -> Iterator[Case]:
    for store in now.grid.stores.values():
        for url, problem in store.reader_tests.items() if store.in_use else ():
            if problem:
                detail = f"The reader {url} is not used: {problem.rstrip('.')}."
                yield Case(f"{store.name} {url}", detail, store=store.name)


@_kind("warning", "{n} store{s} redirecting to plain http", "kestrel store test STORE", "a-store-is-sick")
def store_without_tls(now: Measures) -> Iterator[Case]:
    for store in now.grid.stores.values():
        if store.redirects_plain and store.in_use:
            detail = "Nothing is written there, and its readers go through the API. Its site must switch TLS on."
            yield Case(store.name, detail, store=store.name)


@_kind("warning", "{n} data server{s} without a marker", "kestrel status", "a-data-server-lacks-its-marker")
def server_unmarked(now: Measures) -> Iterator[Case]:
    for store in now.grid.stores.values():
        if store.marker and store.unmarked and store.kind is StoreKind.XROOTD_CLUSTER:
            detail = f"They get no files. Where the mount is there, make the folder: {', '.join(store.unmarked)}"
            yield Case(store.name, detail, count=len(store.unmarked), store=store.name)


@_kind("warning", "{n} store{s} nearly full", "kestrel store list", "a-store-is-full")
def store_full(now: Measures) -> Iterator[Case]:
    """A cache is meant to be full."""
    for store in now.grid.stores.values():
        used = now.stored[store.id].used_bytes
        if store.limit is not None and not store.cache and used and used >= NEARLY_FULL * store.limit:
            yield Case(store.name, _share(used, store.limit), store=store.name)


@_kind(
    "warning",
    "{n} stuck rule{s}",
    "kestrel rule list --all --state stuck",
    "a-rule-is-stuck",
    total=lambda now: now.stuck_rules,
)
def rules_stuck(now: Measures) -> Iterator[Case]:
    if not now.stuck_rules:
        return
    for one in now.survey.stuck:
        subjects = {"failing": f"Held up by {one.store}", "unplaced": "No quota or no store", "lost": "Files are lost"}
        detail = f"For {_span(max(0, (now.time - one.since).total_seconds()))}. {one.example or ''}".strip()
        yield Case(subjects[one.cause], detail, one.rules, store=one.store, cause=one.cause)
    if not now.survey.stuck:  # The survey may be older than the count.
        yield Case("Stuck rules", count=now.stuck_rules)


@_kind("warning", "{n} subscription{s} with refused rules", "kestrel subscription list", "a-subscription-is-refused")
def subscription_refused(now: Measures) -> Iterator[Case]:
    for one in now.refused:
        detail = f"{one.matches:,} of its matches lack their rules. {one.error}" if one.matches else one.error
        yield Case(f"{one.name} of {one.account}", detail, account=one.account)


@_kind("warning", "{n} role{s} falling behind", "kestrel ps", "a-queue-grows")
@_in_each_cell
def part_behind(now: Measures) -> Iterator[Case]:
    for role in sorted({worker.role for worker in now.workers if worker.arrears > WORTH_SLOWING}):
        yield Case(role, f"The {role} cannot keep up. If that gets worse, those who add the work are slowed.")
    if now.waits.expiry > BULK_WAIT and not now.grid[DELETION_PAUSED]:
        yield Case("expirer", f"A rule expired {_span(now.waits.expiry)} ago, and has not been ended.")


@_kind("warning", "{n} queue{s} with work over a day old", "kestrel status", "a-queue-grows")
def queue_old(now: Measures) -> Iterator[Case]:
    for queue in now.queues:
        if queue.oldest_seconds > QUEUE_WAIT:
            yield Case(queue.job, f"The oldest of {_files(queue.files)} has waited {_span(queue.oldest_seconds)}.")


@_kind("warning", "Work on {n} file{s} keeps failing", "kestrel store test STORE", "a-queue-grows")
def work_failing(now: Measures) -> Iterator[Case]:
    """A store can refuse every deletion, or put nothing on tape, and still pass for healthy."""
    stores = now.grid.stores
    for one in now.failing:
        involved = [stores[id_] for id_ in (one.store, one.blamed) if id_ in stores]
        if involved and not any(store.sick or store.in_downtime(now.time) for store in involved):
            yield Case(f"{one.job} at {involved[0].name}", one.error or "", one.files, store=involved[0].name)


@_kind("warning", "All deletion is paused", "kestrel deletion status", "data-is-being-deleted-by-mistake")
def deletion_paused(now: Measures) -> Iterator[Case]:
    if now.deletion_paused and not now.grid[DELETION_DOUBT]:
        unclaimed = any(one.contested and one.marker in one.former_markers for one in now.grid.stores.values())
        claim = " That also takes the stores from the cluster that the backup came from." if unclaimed else ""
        yield Case("Deletion", f"Stores fill up until it is resumed.{claim}")


@_kind("warning", "{n} file{s} that a drain cannot move", "kestrel store drain STORE --status", "a-store-is-closing")
def drain_blocked(now: Measures) -> Iterator[Case]:
    return (Case(one.store, one.why, one.files, store=one.store) for one in now.survey.blockages)


@_kind("warning", "{n} file{s} with every copy hidden", "kestrel store test STORE", "a-store-is-sick")
def files_hidden(now: Measures) -> Iterator[Case]:
    """Their rules are OK, and nothing copies them, but no reader is given a replica."""
    for one in now.survey.hidden:
        yield Case(one.store, f"No copy of {_files(one.files)} is offered to readers.", one.files, store=one.store)


@_kind("warning", "The audit waits for an operator", "kestrel audit show", "dark-files-wait")
def audit_waiting(now: Measures) -> Iterator[Case]:
    for audit in now.survey.audits:
        for text in audit.waiting:
            if not text.startswith(NO_COPY_LEFT):  # Those are `files_lost`.
                yield Case(audit.store, text, store=audit.store)


@_kind("warning", "{n} store{s} overdue for an audit", "kestrel audit show", "dark-files-wait")
def audit_overdue(now: Measures) -> Iterator[Case]:
    """Only of stores that have been audited. Where dumps are handed in by hand, nobody has said how often."""
    if (every := now.grid[AUDIT_EVERY]) is None:
        return
    patience = AUDITS_MISSED * max(every, timedelta(days=7))
    for audit in now.survey.audits:
        if (judged := audit.last_judged and audit.last_judged.judged_at) and now.time - judged > patience:
            detail = f"Its last dump was judged {format_duration(now.time - judged)} ago."
            yield Case(audit.store, detail, store=audit.store)


@_kind("notice", "{n} store{s} closed to readers", "kestrel store list", "a-store-is-sick")
def store_closed(now: Measures) -> Iterator[Case]:
    for store in now.grid.stores.values():
        if not store.readable(now.time) and (files := now.stored[store.id].files):
            why = "It is in downtime" if store.in_downtime(now.time) else "Its reading is switched off"
            yield Case(store.name, f"{why}, with {_files(files)}.", store=store.name)


@_kind("notice", "{n} store{s} not marked exclusive", "kestrel status", "a-store-is-not-exclusive")
def store_not_exclusive(now: Measures) -> Iterator[Case]:
    """Only where that keeps bytes: it has adopted files, or dark ones that are held."""
    holding = {audit.store for audit in now.survey.audits if audit.dark.get(DarkState.HELD)}
    for store in now.grid.stores.values():
        if store.can_delete and not store.exclusive and (store.adopts is not False or store.name in holding):
            yield Case(store.name, how_to_mark([store.name]), store=store.name)


@_kind("notice", "{n} dark file{s}", "kestrel audit show", "dark-files-wait")
def dark_files(now: Measures) -> Iterator[Case]:
    for audit in now.survey.audits:
        if count := sum(audit.dark.get(state, 0) for state in _STILL_DARK):
            detail = f"The catalogue does not know {_files(count)} there, {format_size(audit.dark_bytes)}."
            yield Case(audit.store, detail, count, store=audit.store)


@_kind("notice", "{n} quota{s} near or over the limit", "kestrel quota list --all", "a-rule-is-stuck")
def quota_tight(now: Measures) -> Iterator[Case]:
    tight = [one for one in now.survey.quotas if one.used and one.used >= NEARLY_FULL * one.limit]
    for one in sorted(tight, key=lambda one: one.limit / one.used):
        where = "all stores" if one.expression == "*" else one.expression
        over = f"It is over its limit: {format_size(one.used)} of {format_size(one.limit)}."
        detail = over if one.used > one.limit else _share(one.used, one.limit)
        yield Case(f"{one.account} at {where}", detail, account=one.account)


@_kind("warning", "{n} failing link{s}", "kestrel link list", "a-link-fails")
def link_failing(now: Measures) -> Iterator[Case]:
    for link in now.broken_links:
        source, store = now.grid.stores.get(link.source), now.grid.stores.get(link.destination)
        if source and store and not (source.sick or store.sick):
            yield Case(f"{source.name} to {store.name}", link.error, store=(source if link.of_recall else store).name)


@_kind("warning", "{n} failing webhook{s}", "kestrel webhook list", "a-webhook-fails")
def webhook_failing(now: Measures) -> Iterator[Case]:
    for one in now.webhooks:
        if one.error or one.behind_seconds > BULK_WAIT:
            yield Case(f"{one.id} to {one.url}", f"{one.error or ''} It is {_span(one.behind_seconds)} behind.".strip())
