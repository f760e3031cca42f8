"""Checks of the two ways in which data leaves, erasures and drains. P4's checks see to it that neither loses a file."""

from tests.faults.history import Contradiction, file_of
from tests.faults.record import NEVER
from tests.faults.terms import DRAINED


def an_undo_states_the_rules_again(h):
    for call in (call for call in h.calls["progress"] if call.done):
        for rule in (h.rules[id_] for id_ in call.about["rules"]):
            undo, lasting = h.undone.get(rule.did), rule.accepted < NEVER and not rule.lifetime
            if lasting and undo and undo.answered <= call.sent and h.surely_undone(rule.did):
                text, facts = rule.id not in call.answer and f"{call.id} misses {rule}", rule.grounds
                yield "An undo states the rules again", text and Contradiction(text, call, ("undo", rule.did), *facts)


def a_pause_stops_erasures(h):
    for pause, resumptions in h.pauses:
        end = min((call.sent for call in resumptions), default=NEVER) - h.slack
        doomed = {name for did, call in h.erasures.items() if pause.answered <= call.sent for name in h.children[did]}
        for call in (call for call in h.calls["look up"] if call.status in (200, 404) and call.answered < end):
            if (name := call.about["dids"][0]) in doomed and h.files[name].verified <= call.sent:
                yield "Erasures wait during a pause", not (call.done and call.answer) and f"{call}, after {pause}"


def drains_empty_their_store(h):
    """When it is called done, every replica that was ever listed there must have gone."""
    listed, shown = {}, {}
    for call, _, _, store, path in h.listings():
        if store == DRAINED and (store, path) in h.copies:
            listed[path] = min(listed.get(path, NEVER), call.sent)
            shown[path] = min(shown.get(path, NEVER), call.answered)
    timely = not any(copy.store == DRAINED and file_of(copy.path) in h.postponed for copy in h.copies.values())
    for drain in (call for call in h.calls["drain"] if call.done):
        end = min((call.sent for call in h.calls["cancel drain"] if drain.sent < call.sent), default=NEVER)
        for call in (call for call in h.calls["drain status"] if drain.answered <= call.sent and call.answered < end):
            yield "P2 an acknowledged drain goes on", not call.done and f"{drain}, yet {call}"
            if call.done and call.answer["done"]:
                copies = (h.copies[DRAINED, path] for path, since in listed.items() if since < end)
                # A look-up that was sent before the drain's cancelling can be answered with a copy from after it.
                copies = (c for c in copies if shown[c.path] < end or not end + h.slack < c.written < NEVER)
                left = [c for c in copies if call.answered + h.slack < c.deleted and (c.on_disk or c.deleted < NEVER)]
                yield "Drains are done only when the store is empty", left and f"{call}, yet {left[0]}"
            if call.done and call.about.get("final") and timely:
                yield "Drains finish unaided", not call.answer["done"] and f"{call}"


CHECKS = [an_undo_states_the_rules_again, a_pause_stops_erasures, drains_empty_their_store]
