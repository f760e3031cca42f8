"""The conditions on the model of a real grid. Each limit grows with T, the time of a file in one stream."""

from collections import Counter, defaultdict

from benchmarks.background import Dataset
from benchmarks.mix import real, report
from benchmarks.mix.ledger import CLOCKS
from benchmarks.mix.records import NEVER, name_in
from benchmarks.mix.report import Condition
from benchmarks.mix.scenario import OLDEST
from kestrel.standin import synthetic
from kestrel.standin.pacing import Stage

UPLOAD_LIMIT, RULE_LIMIT = 5, 10  # Seconds, before 2T.
SYNC_TRIPS = 2  # Seconds that are allowed for the requests and commits of a sync and its check.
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
        yield timely("small rules OK in 10 s + 2T", [work for _, work in _timed_rules(ledger)], shape)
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
    settled = [work for _, work in _timed_uploads(ledger, by_guards=False)]
    yield f"Uploads, if all that outlast the settling are late: {timely('', settled, ledger.scenario.shape).figure}"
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
    parts = ", ".join(f"{size / max(1, placed):.2f} in {what}" for what, size in sorted(_besides(ledger).items()))
    return f"The stores wrote {written / max(1, placed):.2f} bytes for each byte placed: {parts or 'nothing else'}."


def _besides(ledger):
    """The bytes that no rule asked for. An upload's first copy within EOS seals it."""
    rules, found = {upload.name: ledger.rules[upload.rule] for upload in ledger.seen.uploads}, Counter()
    systems = {store: real.system_of(rank) for rank, store in enumerate(ledger.scenario.stores, 1)}
    expiries = {(work.stores[0], work.name): work.due for work in ledger.deletions}
    unsealed = {(rule.source, name) for name, rule in rules.items() if systems[rule.source].startswith("eos")}
    for store, evidence in ledger.stores.items():
        for stage, began, ended, name in evidence.spans:
            if stage == Stage.WITHIN:
                what = "seals" if (store, name) in unsealed else "witnesses' copies"
                unsealed.discard((store, name))
            elif stage == Stage.PULLING and name in rules and store != rules[name].store:
                what = f"guards for {systems[rules[name].source]}"
            elif stage == Stage.PULLING and expiries.get((store, name), NEVER) < began:
                what = "witnesses' copies"
            else:
                continue
            if int(ended) in ledger.scenario.shape.window:
                found[what] += _size(name)
    return found


def _size(name):
    return synthetic.facts(name)[0]


def _twice(size):
    return 2 * size / real.STREAM


def _time_for_rule(ledger, rule):
    sizes = list(map(_size, map(Dataset(rule.dataset, rule.files, ()).file, range(rule.files))))
    link = real.link_of(ledger.scenario.shape, 1 + ledger.scenario.stores.index(rule.store))
    return _twice(max(sizes)) + sum(sizes) / (link / LINK_SHARE)


def _timed_rules(ledger):
    for rule, delay in report.small_rules(ledger, ledger.scenario.shape.window).items():
        yield rule, (rule.at, delay, RULE_LIMIT + _time_for_rule(ledger, rule))


def late_files(ledger):
    """By the kind of work: each late one's file, its beginning and its end. A rule's file is the last that came."""
    shape, last = ledger.scenario.shape, {}
    for work in sorted(ledger.copies, key=lambda work: (work.came, _size(work.name))):
        last[work.rule.id] = work.name
    kinds = {
        "small rules": [(last.get(rule.id), work) for rule, work in _timed_rules(ledger)],
        "uploads": [(upload.name, work) for upload, work in _timed_uploads(ledger)],
    }
    for kind, works in ("deletions", ledger.deletions), ("repairs", ledger.repairs):
        kinds[kind] = [(work.name, timed) for work in works for timed in _with_limits([work], shape.window)]
    arrivals = (work._replace(done=work.came) for work in ledger.copies)  # They have no limit, so they borrow one.
    kinds["copies"] = [(work.name, timed) for work in arrivals for timed in _with_limits([work], shape.window)]
    for kind, works in kinds.items():
        late = ((name, began, delay) for name, (began, delay, limit) in works if limit < min(delay, shape.end - began))
        yield kind, [(name, began, min(began + delay, shape.end)) for name, began, delay in late if name]


def uploads(ledger):
    return [work for _, work in _timed_uploads(ledger)]


def _timed_uploads(ledger, *, by_guards=True):
    """From the last byte. One that has waited out the settling is late, since that is ten minutes in truth.

    But a large file's guard copy outlasts this model's settling. If one was under way then, and the stores' logs show
    that it ended, the upload counts from when that copy would have been synced and summed. That excuses no upload which
    a sync should have saved before it had settled.
    """
    for upload in ledger.seen.uploads:
        source = ledger.rules[upload.rule].source
        if int(upload.due) in ledger.scenario.shape.window and source != ledger.scenario.hung:
            size = _size(upload.name)
            limit = UPLOAD_LIMIT + _twice(size)
            if upload.sent == NEVER:
                yield upload, (upload.due + _twice(size), NEVER, min(limit, real.SETTLING))
                continue
            written = ledger.writes(upload.name)
            settled = min((time for store, time in written if store == source), default=upload.sent) + real.SETTLING
            syncing = (time for store, time in written if _syncs(ledger, store) and _began(time, size) < settled)
            saved = min(syncing, default=NEVER) + 2 * size / real.SUMMING + SYNC_TRIPS
            if upload.available < settled:
                yield upload, (upload.sent, upload.available - upload.sent, limit)
            elif by_guards and settled <= saved < NEVER:
                yield upload, (upload.sent, max(upload.available, saved) - upload.sent, limit)
            elif by_guards and upload.available < saved == NEVER and upload.sent + limit > ledger.scenario.shape.end:
                continue  # Its guard copy still has time.
            else:
                yield upload, (upload.sent, upload.available - upload.sent, min(limit, settled - upload.sent - CLOCKS))


def _syncs(ledger, store):
    return real.system_of(1 + ledger.scenario.stores.index(store)) == real.SYNCING


def _began(ended, size):
    """At the latest."""
    return ended - size / real.STREAM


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
    end = ledger.scenario.shape.end  # After that the stores' logs are gathered, each at a moment of its own.
    done = [work for work in ledger.deletions if work.done < end and work.rule.id in ledger.seen.ok_at]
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
