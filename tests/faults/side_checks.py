"""Checks of side_stories.py. P1 to P4 judge its crowds of rules, and the files whose erasure lapsed."""

from collections import defaultdict
from datetime import datetime

from tests.faults.further_checks import feeds
from tests.faults.history import Contradiction, cell_in
from tests.faults.record import NEVER
from tests.faults.terms import UPLOAD_WINDOW


def _opened(call):
    """Only a file that has an open upload is told that its store is silent, so an earlier try has then opened one."""
    error = call.done and call.answer[0]["error"]
    return call.done and (not error or bool(call.failed_tries and error.get("details", {}).get("store_silent")))


def uploads_fit_the_quota(h):
    """Judged only until the first of them may have been given up, which makes room."""
    contests, bills = defaultdict(list), {call.about["payer"]: call for call in h.calls["held"] if call.done}
    for call in h.calls["competing upload"]:
        contests[call.about["payer"]].append(call)
    for payer, calls in contests.items():
        size, room, end = calls[0].about["bytes"], calls[0].about["room"], h.soonest(calls[0].sent, UPLOAD_WINDOW)
        away = any(h.maybe_in_downtime(c.about["store"], c.sent, c.answered) for c in calls if "store" in c.about)
        if all(call.answered < end for call in calls) and not away:
            opened = sum(map(_opened, calls))
            yield "P7 uploads fill a limit to the byte", opened != min(room // size, len(calls)) and f"{calls}"
            if (bill := bills.get(payer)) and bill.answered < end:
                wrong = [row["held"] for row in bill.answer] != [opened * size]
                yield "P7 an open upload is paid for once", wrong and f"{bill}, after {calls}"


def newcomers_spend_no_reservation(h):
    """The rule has quota for its first files alone, and no other rule wants a file at its store."""
    full = {c.about["did"]: h.rules[c.about["rule"]] for c in h.calls["add rule"] if c.about.get("uses_up")}
    for call in h.calls["attach"]:
        if (rule := full.get(call.about["did"])) and rule.accepted <= call.sent:
            for name in call.about["children"]:
                copies = [copy for copy in h.files[name].copies if copy.store in rule.stores]
                yield "P7 a file that joins later spends no reservation", copies and f"{copies[0]}, under {rule}"


def lapsed_orders_give_the_rules_back(h):
    lapsed = {call.about["did"] for call in h.calls["take right"] if h.surely_undone(call.about["did"])} - h.postponed
    for call in (call for call in h.final("progress") if call.done):
        for rule in (h.rules[id_] for id_ in call.about["rules"]):
            if rule.did in lapsed and rule.accepted < NEVER:
                text = rule.id not in call.answer and f"{call.id} misses {rule}"
                yield "Lapsed orders give the rules back", text and Contradiction(text, call, *rule.grounds)


def _lost_twice(h, finish, listing):
    """Whether the feed tells of a second bad replica of the file, at the store of `finish` and before `listing` ended.

    Some reader must have heard so, and so must each that has read all of that time.
    """
    ahead = h.clock_error(finish.sent, listing.answered + h.slack)  # The catalogue's clock stamps the events.
    heard = []
    for _, events, read_until in feeds(h):
        bad = [e for e in events if e["kind"] == "replica.bad" and e["did"].partition(":")[2] == finish.about["file"]]
        told = any(
            event["store"] == finish.about["store"]
            and datetime.fromisoformat(event["at"]).timestamp() <= listing.answered + h.slack + ahead
            for event in bad[1:]
        )
        if told or listing.answered < read_until:
            heard.append(told)
    return bool(heard) and all(heard)


def losses_are_told(h):
    """From when a file is first listed as lost until its bytes are sent again, and no longer than that takes."""
    sent_again, back, known = {}, {}, {}
    for call in (call for call in h.calls["sole upload"] if call.about["again"]):
        sent_again.setdefault(call.about["file"], call.sent)
    for call in (call for call in h.calls["sole finish"] if call.about["again"] and call.done):
        if call.answer[0]["state"] == "available":
            back[call.about["file"]] = call
    for call in (call for call in h.calls["lost files"] if call.done):
        name = call.about["file"]
        listed = name in {row["did"].partition(":")[2] for row in call.answer or []}
        if (finish := back.get(name)) and finish.answered <= call.sent:
            spoilt = h.spells(finish.about["store"], ("corrupt",), finish.sent, call.answered)
            excused = spoilt and _lost_twice(h, finish, call)
            complaint = listed and not excused and Contradiction(call, call, ("sole finish", name))
            yield "Lost files come back with their bytes", complaint
        elif listed:
            known.setdefault(name, call.answered)
    paths = {call.about.get("file"): call.about["path"] for call in h.calls["put"]}
    for call in (call for call in h.calls["problems"] if call.done):
        name = call.about["file"]
        if known.get(name, NEVER) <= call.sent and call.answered < sent_again.get(name, NEVER):
            kinds = [problem["kind"] for problem in call.answer["problems"]]
            silent = [case for p in call.answer["problems"] if p["kind"] == "cell_silent" for case in p["cases"]]
            told = "files_lost" in kinds or any(case["subject"] == f"Cell {cell_in(paths[name])}" for case in silent)
            yield "Status tells of a lost file", not told and f"{call.id} has {kinds}, not {name}"


CHECKS = [uploads_fit_the_quota, newcomers_spend_no_reservation, lapsed_orders_give_the_rules_back, losses_are_told]
