"""Checks of the manual's promises beyond P1 to P7, and of P2 for other writes. They have the form of checker.py's."""

from collections import Counter, defaultdict
from datetime import datetime

from tests.faults.history import THE_END, Contradiction, file_of
from tests.faults.record import NEVER
from tests.faults.session import LATE
from tests.faults.terms import ARCHIVE_DELAY, SUBSCRIBED

REVOCATION_SECONDS = 1  # Four of the API's polls.


def uploads_stay_listed(h):
    """While a rule locks it there and nothing was wrong with its bytes. A store's lost mount is no excuse."""
    finished = {call.about["file"]: call for call in h.finished_uploads()}
    for call in (call for call in h.calls["look up"] if call.done):
        for row in (row for row in call.answer if row["name"] in finished):
            file, upload = h.files[row["name"]], finished[row["name"]]
            store = upload.about["store"]
            locked = any(
                rule.stores == [store] and rule.lives(upload.sent, call.answered) and call.answered < until
                for did, _, until in h.above(file.name)
                for rule in h.rules_on[did]
            )
            damaged = any(copy.store == store and copy.damaged <= call.answered + h.slack for copy in file.copies)
            doubted = damaged or h.spells(store, ("corrupt",), upload.sent, call.answered)
            hidden = h.maybe_in_downtime(store, call.sent, call.answered)
            if upload.answered <= call.sent and locked and not doubted and not hidden:
                complaint = store not in row["rses"] and Contradiction(f"{call.id}: {row}", call, ("finish", file.name))
                yield "P2 an acknowledged upload stays listed", complaint


def listings_invent_nothing(h):
    for call in (call for call in h.calls["files"] if call.done):
        below = h.children[call.about["did"]]
        linked = set(below).union(*(h.children.get(child, ()) for child in below))
        for row in call.answer:
            right = row["name"] in linked and (row["bytes"], int(row["adler32"], 16)) == h.files[row["name"]].facts
            yield "P2 a listed file was put there, with that checksum", not right and f"{call.id}: {row}"


def metadata_is_remembered(h):
    """A dataset's values rise, and each is set only once the one before was acknowledged."""
    writes = defaultdict(list)
    for call in h.calls["label"]:
        writes[call.about["did"]].append(call)
    for call in h.calls["labels"]:
        acknowledged = [c.about["value"] for c in writes[call.about["did"]] if c.done and c.answered <= call.sent]
        if acknowledged and call.status in (200, 404):
            stale = not call.done or call.answer.get("step", -1) < max(acknowledged)
            yield "P2 acknowledged metadata is shown", stale and Contradiction(call, call, ("label", call.about["did"]))


def forbidden_writes_are_refused(h):
    for call in (call for call in h.calls["forbidden"] if call.status):
        accepted = call.done and not (call.answer and call.answer[0]["error"])
        complaint = accepted and Contradiction(call, call, tuple(call.about.get("by", ())))
        yield "P2 a closed dataset stays closed, and a name keeps its content", complaint


def _has_a_twin(h, call):
    """Whether it was refused as the duplicate of an earlier rule, whose removal was not acknowledged."""
    error = call.answer[0]["error"] if call.done else {}
    rule, twin = h.rules[call.about["rule"]], h.rules.get(error.get("details", {}).get("rule"))
    alike = twin and (twin.did, twin.account, twin.stores) == (rule.did, rule.account, rule.stores)
    return alike and twin is not rule and call.sent < twin.gone and error["ExceptionClass"] == "DuplicateRule"


def sound_calls_are_accepted(h):
    for call in (call for call in h.calls["add rule"] if call.status):
        limited = call.about["account"].startswith("tight") or "fitting" in call.about
        if not limited and call.about["did"] not in h.erasures:
            refused = h.rules[call.about["rule"]].accepted == NEVER and not _has_a_twin(h, call)
            facts = [("create", call.about["did"])] * ("DataIdentifierNotFound" in str(call.answer))
            yield "P7 a rule that fits is accepted", refused and Contradiction(call, call, *facts)
    for op, calls in h.calls.items():
        for call in calls if op not in ("get", "put", "use token", "sign out") else []:
            if not (op == LATE and call.about["account"].startswith("token-")):  # Those are revoked on purpose.
                yield "P2 a sign-in is remembered", _signed_out(call)


def _signed_out(call):
    facts = ("sign in", call.about.get("account")), ("sign in", call.id)
    return call.status == 401 and Contradiction(call, call, *facts)


def quotas_are_exact(h):
    """Rules of one size compete for a new account's limit. As many as fit must be accepted, and no more."""
    contests = defaultdict(list)
    for call in (call for call in h.calls["add rule"] if "fitting" in call.about):
        contests[call.about["did"]].append(call)
    for calls in contests.values():
        accepted = sum(h.rules[call.about["rule"]].accepted < NEVER for call in calls)
        unknown = sum(not call.status for call in calls)
        right = accepted <= calls[0].about["fitting"] <= accepted + unknown
        did, last = calls[0].about["did"], max(calls, key=lambda call: call.answered if call.status else -NEVER)
        if accepted > calls[0].about["fitting"]:
            facts = [("add rule", c.about["rule"]) for c in calls] + [("attach", did, name) for name in h.children[did]]
        else:
            facts = [("create", did), ("add account", calls[0].about.get("payer"))]
        yield "P7 a limit holds to the byte", not right and Contradiction(calls, last, *facts)


def complete_stores_have_every_file(h):
    for call in (call for call in h.calls["stores"] if call.done):
        names = h.files_under(call.about["did"], call.sent, call.answered)
        for store in (row["store"] for row in call.answer if row["complete"]):
            there = [c for name in names for c in h.files[name].copies if c.store == store]
            lacking = names - {file_of(c.path) for c in there if c.there(call.sent - h.slack, call.answered + h.slack)}
            for name in lacking or [None]:
                facts = name and [*h.grounds(call.about["did"], name), *h.files[name].deletions([store])]
                complaint = name and Contradiction(f"{call} lacks {name}", call, *facts)
                yield "P1 a store that is called complete has every file", complaint


def tokens_last_until_revoked(h):
    sign_outs = {call.about["account"]: call for call in h.calls["sign out"]}
    sign_outs |= {call.about["ends"]: call for call in h.calls["take right"] if "ends" in call.about}
    for call in (call for call in h.calls["use token"] if call.status):
        out = sign_outs.get(call.about["account"])
        if not out or call.answered < out.sent:
            yield "P2 a sign-in is remembered", _signed_out(call)
        elif (out.done or out.status == 401) and out.answered + REVOCATION_SECONDS <= call.sent:
            yield "P2 a revoked token is refused", call.status != 401 and f"{out}, yet {call}"


def tape_counts_once_on_tape(h):
    """For the copies that are still there in the end, whose files tell when they were written."""
    claims = [(call, h.copies.get((store, path))) for call, _, _, store, path in h.listings() if store == "TAPE"]
    for call, rule in h.seen_ok():
        for name in h.files_under(rule.did, call.sent, call.answered) if rule.stores == ["TAPE"] else []:
            taped = [copy for copy in h.files[name].copies if copy.store == "TAPE"]
            claims += [(call, copy) for copy in taped if len(taped) == 1]
    for call, copy in claims:
        if copy and copy.on_disk:
            early = call.answered + h.slack < copy.on_disk.modified + ARCHIVE_DELAY
            yield "P1 a tape replica counts only once on tape", early and f"{call.id} at {call.answered}: {copy}"


def a_pause_stops_deletion(h):
    """A case for each second from the promised `quiet_at` until someone asked to resume."""
    deletions = [event for event in h.events if event.op == "delete" and event.outcome == "ok"]
    ended = {call.about["rule"] for call in h.calls["remove rule"]}
    for pause, resumptions in h.pauses:
        end = min((call.sent for call in resumptions), default=h.events[-1].time) - h.slack
        quiet = datetime.fromisoformat(pause.answer["quiet_at"]).timestamp() + h.slack
        for second in range(int(quiet) + 1, int(end)) if not h.clock_was_wrong(pause) else []:
            landed = [event for event in deletions if int(event.time) == second]
            yield "Nothing is deleted during a pause", landed and f"{landed[0]}, after {pause}"
        for call in (call for call in h.calls["progress"] if call.done and pause.answered <= call.sent):
            for rule in (h.rules[id_] for id_ in call.about["rules"] if call.answered < end and id_ not in ended):
                if rule.lives(call.sent, pause.answered) and rule.until < call.sent and rule.did not in h.erasures:
                    yield "No rule expires during a pause", rule.id not in call.answer and f"{call.id} misses {rule}"


def subscriptions_act_once(h):
    created = {call.about["did"] for call in h.calls["create"] if call.done}
    for call in h.final("rules"):
        if (did := call.about["did"]).startswith(SUBSCRIBED) and did in created:
            allowed = (0, 1) if did in h.postponed else (1,)
            wrong, facts = not (call.done and len(call.answer) in allowed), [("create", did)] * (call.status == 404)
            yield "A subscription gives its rule once", wrong and Contradiction(call, call, *facts)


def feeds(h):
    """Each reader follows the feed from its start, through the faults. Yields its events, and until when it has all."""
    pages = defaultdict(list)
    for call in (call for call in h.calls["events"] if call.done):
        pages[call.about["reader"]].append(call)
    for reader, calls in pages.items():
        events = [event for call in calls for event in call.answer["events"]]
        yield reader, events, calls[-1].sent if calls[-1].about.get("final") else -NEVER


def replica_events_match_the_stores(h):
    """Each copy that was listed has its event, and no event tells of a write or a deletion that did not happen.

    A copy that was given up, and later found good, arrives as `recovered`. So may one that has arrived before.
    A client's path was no replica, and only that of an upload that failed may be told of as deleted.
    A deletion on a bare mount point counts only if it removed what had been written there.
    """
    listed = {(store, path) for _, _, _, store, path in h.listings()}
    deletions, swept = Counter(), set()
    on_bare = (event for event in h.bare_events if event.op != "delete" or event.outcome == "ok")
    for event in sorted([*h.events, *on_bare], key=lambda event: event.time):
        # An attempt may be cleaned up before its bytes land, and then once more.
        if event.op == "delete" and (event.store, event.path) not in swept:
            deletions[event.store, event.path] += 1
            swept.add((event.store, event.path))
        elif event.op != "delete" and event.outcome in ("ok", "partial"):
            swept.discard((event.store, event.path))
    places, only_on_bare = defaultdict(list), Counter()
    for store, path in deletions.keys() - h.copies.keys():
        only_on_bare[file_of(path), store] += deletions[store, path]
    for copy in (copy for file in h.files.values() for copy in file.copies + file.sent):
        places[file_of(copy.path), copy.store].append(copy)
    for reader, events, read_until in feeds(h):
        seen = defaultdict(Counter)
        for event in (event for event in events if event.get("did")):
            seen[event["did"].partition(":")[2], event.get("store")][event["kind"].removeprefix("replica.")] += 1
        for place, copies in places.items():
            heard, surely = seen[place], [copy for copy in copies if (copy.store, copy.path) in listed]
            arrivals = heard["uploaded"] + heard["copied"]
            own = [copy for copy in copies if copy not in h.files[place[0]].sent]
            sent = sorted(deletions[copy.store, copy.path] for copy in copies if copy not in own)
            failed = sum(sent[heard["uploaded"] :]) + only_on_bare[place]
            made = sum(copy.written < NEVER for copy in own)
            gone = sum(deletions[copy.store, copy.path] for copy in own) + failed
            unheard = {
                ("written",): sum(copy.written < read_until for copy in surely) - arrivals - heard["recovered"],
                ("event", "deleted"): sum(copy.deleted < read_until for copy in surely) - heard["deleted"],
            }
            wrongs = [([(*op, c.store, c.path) for c in surely], count) for op, count in unheard.items() if count > 0]
            wrongs += [([], 1)] * (arrivals > made or heard["deleted"] > gone)
            for facts, count in wrongs or [([], 0)]:
                text = count and f"{reader} heard {dict(heard)} of {copies}"
                complaint = text and Contradiction(text, THE_END, *facts, denied=count)
                yield "A replica's event comes exactly once", complaint


def events_come_once(h):
    """An undo states its rules a second time."""
    removed = {call.about["rule"] for call in h.calls["remove rule"]}
    for reader, events, read_until in feeds(h):
        seen = Counter((e["kind"], e["rule"].replace("-", "")) for e in events if e["kind"].startswith("rule."))
        for rule in h.rules.values():
            for op, kind, acknowledged, most in [
                ("add rule", "rule.added", rule.accepted, 0 if rule.gone == -NEVER else 1 + (rule.did in h.undone)),
                ("remove rule", "rule.removed", rule.gone if rule.id in removed else NEVER, rule.id in removed),
            ]:
                heard = seen[kind, rule.id]
                wrong = not (acknowledged < read_until) <= heard <= most
                restated = op == "add rule" and (most, heard) == (1, 2) and rule.until < NEVER
                facts = [("erase", rule.did)] * restated + [("event", op, rule.id)] * (not heard)
                text = wrong and f"{reader} heard {kind} {heard} times of {rule}"
                yield "An event comes exactly once", text and Contradiction(text, THE_END, *facts)


CHECKS = [
    uploads_stay_listed,
    listings_invent_nothing,
    metadata_is_remembered,
    forbidden_writes_are_refused,
    sound_calls_are_accepted,
    quotas_are_exact,
    complete_stores_have_every_file,
    tokens_last_until_revoked,
    tape_counts_once_on_tape,
    a_pause_stops_deletion,
    subscriptions_act_once,
    events_come_once,
    replica_events_match_the_stores,
]
