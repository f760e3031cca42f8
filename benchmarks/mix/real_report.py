"""The conditions on the model of a real grid. Each limit grows with T, the time of a file in one stream."""

from collections import defaultdict

from benchmarks.background import Dataset
from benchmarks.mix import real, report
from benchmarks.mix.ledger import CLOCKS
from benchmarks.mix.records import NEVER, name_in
from benchmarks.mix.report import Condition
from benchmarks.mix.scenario import OLDEST
from kestrel.standin import synthetic

UPLOAD_LIMIT, RULE_LIMIT = 5, 10  # Seconds, before 2T.
LINK_SHARE = 4  # A rule is expected to get a quarter of its store's link.
TIMELY = 0.99


def conditions(ledger):
    shape, window = ledger.scenario.shape, ledger.scenario.shape.window
    if shape.mishaps:  # Calls to a store without power fail, so only the promises are judged.
        yield from report.of_promises(ledger)
        yield nothing_lost(ledger)
        return
    yield report.of_load(ledger.seen)
    if "rules" not in shape.without:
        delays = report.small_rules(ledger, window).items()
        rules = [(rule.at, delay, RULE_LIMIT + _time_for_rule(ledger, rule)) for rule, delay in delays]
        yield timely("small rules OK in 10 s + 2T", rules, shape)
    if "uploads" not in shape.without:
        yield timely("uploads confirmed in 5 s + 2T", uploads(ledger), shape)
    yield from report.of_calls(ledger)
    if not {"uploads", "rules"} <= set(shape.without):
        yield report.keeping_up("copies", ledger.copies, window)
        yield report.keeping_up("deletions", ledger.deletions, window)
        yield timely("deletions end in 30 s + 2T", _with_limits(ledger.deletions, window), shape)
        yield witnessed(ledger)
    if "losses" not in shape.without and (repairs := _with_limits(ledger.repairs, window)):
        yield timely("repairs end in 30 s + 2T", repairs, shape)
    yield from report.of_promises(ledger)


def nothing_lost(ledger):
    figure = f"{len(lost := ledger.lost()):,} lost, of {len(ledger.harmed):,} files that had a copy harmed"
    return Condition(
        "no confirmed file is lost", bool(ledger.harmed) and not lost, "\n  ".join([figure, *lost]), figure
    )


def late_uploads(ledger):
    """By the system that took them. A guard copy of a large file takes longer than this model's settling."""
    by_system, stores = defaultdict(list), ledger.scenario.stores
    for upload, work in _timed_uploads(ledger):
        large = UPLOAD_LIMIT + _twice(_size(upload.name)) > real.SETTLING
        by_system[real.system_of(1 + stores.index(ledger.rules[upload.rule].source)), large].append(work)
    for (system, large), works in sorted(by_system.items()):
        yield f"Uploads to {system}{', large' * large}: {timely('', works, ledger.scenario.shape).figure}"
    unended = (
        one for one in ledger.seen.uploads if one.due < ledger.scenario.shape.window.start and one.available == NEVER
    )
    for one in [one for one in unended if ledger.rules[one.rule].source != ledger.scenario.hung][: 2 * report.EXAMPLES]:
        sent = f"sent at {one.sent:.1f} s" if one.sent < NEVER else "never sent"
        store = ledger.rules[one.rule].source
        yield f"Never confirmed: {_size(one.name):,} B to {store}, due at {one.due:.1f} s and {sent}."


def bytes_written(ledger):
    """Placed are the uploads, and the copies that rules asked for. Seals, guards and witnesses' copies are not."""
    window, big = ledger.scenario.shape.window, ledger.scenario.big_rule
    names = [upload.name for upload in ledger.seen.uploads if upload.sent < NEVER and int(upload.sent) in window]
    names += [work.name for work in ledger.copies if work.done < NEVER and int(work.done) in window]
    changes = ledger.stores[big.store].changes
    names += [
        name_in(one.path) for one in changes if one.op == "copy" and int(one.time) in window and big.dataset in one.path
    ]
    placed, written = sum(map(_size, names)), sum(evidence.written for evidence in ledger.stores.values())
    return f"The stores wrote {written / max(1, placed):.2f} bytes for each byte placed."


def _size(name):
    return synthetic.facts(name)[0]


def _twice(size):
    return 2 * size / real.STREAM


def _time_for_rule(ledger, rule):
    sizes = list(map(_size, map(Dataset(rule.dataset, rule.files, ()).file, range(rule.files))))
    link = real.link_of(ledger.scenario.shape, 1 + ledger.scenario.stores.index(rule.store))
    return _twice(max(sizes)) + sum(sizes) / (link / LINK_SHARE)


def uploads(ledger):
    return [work for _, work in _timed_uploads(ledger)]


def _timed_uploads(ledger):
    """From the last byte. One that has waited out the settling does not count, since that is ten minutes in truth."""
    for upload in ledger.seen.uploads:
        if int(upload.due) in ledger.scenario.shape.window and ledger.rules[upload.rule].source != ledger.scenario.hung:
            size = _size(upload.name)
            limit = min(UPLOAD_LIMIT + _twice(size), real.SETTLING)
            if upload.sent < NEVER:
                yield upload, (upload.sent, upload.available - upload.sent, limit)
            else:
                yield upload, (upload.due + _twice(size), NEVER, limit)


def _with_limits(works, window):
    due = (work for work in works if int(work.due) in window)
    return [(work.due, work.done - work.due, OLDEST + _twice(_size(work.name))) for work in due]


def timely(what, works, shape):
    """Each is its beginning, its delay and its limit. One that is unfinished but still has time is left out."""
    judged = [(delay, limit) for began, delay, limit in works if delay < NEVER or began + limit <= shape.end]
    share = sum(delay <= limit for delay, limit in judged) / max(1, len(judged))
    gist = f"{share:.1%} of {len(judged):,}"
    figure = f"{gist}; {report.spread(sorted(delay for delay, _ in judged))}"
    return Condition(f"99% of {what}", share >= TIMELY, figure, figure)


def witnessed(ledger):
    """By the stores' own logs, another copy was read whole between each deletion's falling due and its end.

    Only the copies of rules that turned OK are known to have been listed.
    """
    readings = defaultdict(list)
    for store, evidence in ledger.stores.items():
        for began, ended, name in evidence.readings:
            readings[name].append((store, began, ended))
    done = [work for work in ledger.deletions if work.done < NEVER and work.rule.id in ledger.seen.ok_at]
    unread = [
        work
        for work in done
        if not any(
            store != work.stores[0] and work.due - CLOCKS <= began and ended <= work.done + CLOCKS
            for store, began, ended in readings[work.name]
        )
    ]
    figure = f"{len(unread):,} of {len(done):,} were not"
    examples = "".join(
        f"\n  {work.name} was due at {work.stores[0]} at {work.due:.2f} s and left at {work.done:.2f} s. Read at "
        + ", ".join(f"{store} from {began:.2f} to {ended:.2f}" for store, began, ended in readings[work.name])
        for work in unread[: report.EXAMPLES]
    )
    return Condition("each witness was read after it fell due", bool(done) and not unread, figure + examples, figure)
