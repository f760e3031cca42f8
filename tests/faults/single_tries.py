"""Writes that are tried only once, and the check of them. A repeat would hide what a refused or lost try had done."""

import asyncio
import uuid
from collections import defaultdict

from tests.faults.history import Contradiction
from tests.faults.record import NEVER
from tests.faults.session import ONCE
from tests.faults.user import OWNER, SCOPE

UNCHANGED = "Nothing was changed"
HARMLESS = ("dry run", "remove locked rule")

# For each write: what to ask about its dataset, and whether an answer shows the write.
SIGNS = {
    "create": ("files", lambda call: call.done),
    "label": ("meta?plugin=JSON", lambda call: "step" in call.answer),
    "close": ("meta", lambda call: not call.answer["is_open"]),
    "change rule": ("rules", lambda call: any(rule["priority"] == 5 for rule in call.answer)),
    "upload": ("files", lambda call: bool(call.answer)),
    "add rule": ("rules", lambda call: bool(call.answer)),
    "dry run": ("rules", lambda call: bool(call.answer)),
    "remove rule": ("rules", lambda call: not call.answer),
    "remove locked rule": ("rules", lambda call: not call.answer),
}


async def try_once(session, write, name, store, pause):
    """The pause puts the try at a moment that does not depend on the catalogue having just answered."""
    did, id_ = f"{SCOPE}:{name}", uuid.uuid4().hex
    rule = {"did": did, "where": store, "id": id_, "locked": write == "remove locked rule"}
    file = {"did": f"{did}-file", "bytes": 1, "adler32": "00010001"}
    create = "POST", f"/dids/{SCOPE}/{name}", {"type": "DATASET"}
    add = "POST", "/v1/rules", {"rules": [rule], "dry_run": write == "dry run"}
    *before, request = {
        "create": [create],
        "label": [create, ("POST", f"/dids/{SCOPE}/{name}/meta", {"meta": {"step": 1}})],
        "upload": [create, ("POST", "/v1/uploads", {"store": store, "dataset": did, "files": [file]})],
        "close": [create, ("PUT", f"/dids/{SCOPE}/{name}/status", {"open": False})],
        "change rule": [create, add, ("PUT", f"/v1/rules/{id_}", {"priority": 5})],
        "add rule": [create, add],
        "dry run": [create, add],
    }.get(write, [create, add, ("DELETE", f"/rules/{id_}", {})])
    for step in before:
        if not _accepted(await session.call("prepare", *step, account=OWNER, did=name)):
            return
    await asyncio.sleep(pause)
    await session.call(ONCE, *request, account=OWNER, write=write, did=name)
    await ask(session, write, name)
    await asyncio.sleep(pause)
    await ask(session, write, name)


async def ask(session, write, name):
    await session.call("its effect", "GET", f"/dids/{SCOPE}/{name}/{SIGNS[write][0]}", did=name)


def _accepted(call):
    return call.done and not (isinstance(call.answer, list) and call.answer[0]["error"])


def single_tries_are_told_the_truth(h):
    questions = defaultdict(list)
    for call in (call for call in h.calls["its effect"] if call.status in (200, 404)):
        questions[call.about["did"]].append(call)
    for tried in h.calls[ONCE]:
        write, asked = tried.about["write"], questions[tried.about["did"]]
        shown = [call for call in asked if (call.done or write == "create") and SIGNS[write][1](call)]
        if write in HARMLESS:
            facts = [("prepare", tried.about["did"])] * (write != "dry run" and not tried.done)
            complaint = shown and Contradiction(f"{tried}, yet {shown[0]}", shown[0], *facts)
            yield "A dry run changes nothing, and a locked rule stays", complaint
        elif UNCHANGED in str(tried.answer):
            yield f'"{UNCHANGED}" is true', shown and f"{tried}, yet {shown[0]}"
        elif write != "upload":  # Its file rightly leaves the dataset, since the bytes never come.
            since = tried.answered if _accepted(tried) else min((call.answered for call in shown), default=NEVER)
            kind = "an acknowledged write" if _accepted(tried) else "an unacknowledged write that was seen"
            for call in (call for call in asked if since <= call.sent):
                text = call not in shown and f"{tried}, yet {call}"
                yield f"P2 {kind} stays", text and Contradiction(text, call, (ONCE, tried.about["did"]))
