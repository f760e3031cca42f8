"""After the last fault: waits for the cluster to come to rest, then asks about everything that the users made."""

import asyncio
import time

from tests.faults import single_tries
from tests.faults.history import file_of
from tests.faults.record import Call, Damage
from tests.faults.session import ONCE
from tests.faults.terms import SUBSCRIBED
from tests.faults.user import SCOPE

BATCH = 200
FILES_LOST = "Some files are lost"


async def take_census(user, lines, patience, *, lost_cell=False):
    """After a `lost_cell`, a rule may be stuck for good on an upload that was open. The checker judges which."""

    def at_rest(rule):
        return rule["state"] == "OK" or (lost_cell and FILES_LOST in (rule["error"] or "") and not rule["replicating"])

    calls = [line for line in lines if isinstance(line, Call)]
    rules = [call.about["rule"] for call in calls if call.op == "add rule"]
    collections = [call.about["did"] for call in calls if call.op == "create"]
    damaged = [line for line in lines if isinstance(line, Damage) and line.how != "dark"]
    mortal = {call.about["rule"] for call in calls if call.op == "add rule" and call.about["lifetime"]}
    intact = {call.about["file"] for call in calls if call.op == "write off" and call.about["intact"]}
    drains = any(call.op == "drain" for call in calls)
    batches = [rules[start : start + BATCH] for start in range(0, len(rules), BATCH)]

    if any(call.op == "pause" for call in calls):  # Its user may have lost power before resuming.
        await user.resume_deletion()
    deadline, quiet = time.monotonic() + patience, 0
    while quiet < 3 and time.monotonic() < deadline:
        await each(lambda damage: user.read(file_of(damage.path), damage.store), damaged)
        answers = await each(user.progress, batches)
        settled = all(
            call.done and all(id_ not in mortal and at_rest(rule) for id_, rule in call.answer.items())
            for call in answers
        )
        settled = settled and (not drains or await user.drained())
        settled = settled and not (intact and intact & await _written_off(user))
        settled = settled and (not intact or intact <= await _with_copies(user, intact))
        quiet = quiet + 1 if settled and await _idle(user.session) else 0
        await asyncio.sleep(2)

    await each(lambda batch: user.progress(batch, final=True), batches)
    if intact:
        await _written_off(user, final=True)
        await _with_copies(user, intact, final=True)
    if drains:
        await user.drained(final=True)
    await each(lambda name: user.list_files(name, final=True), collections)
    await each(lambda name: user.look_up([name], final=True), collections)
    if lost_cell:
        finished = (call for call in calls if call.op == "finish" and call.done)
        confirmed = {call.about["file"] for call in finished if call.answer[0]["state"] == "available"}
        await each(lambda name: _look_for(user, name), confirmed)
        await _read_births(user, time.monotonic() + patience)
    subscribed = [name for name in collections if name.startswith(SUBSCRIBED)]
    await each(user.labels, subscribed)
    await each(lambda name: user.list_rules(name, final=True), subscribed)
    tried = [call.about for call in calls if call.op == ONCE]
    await each(lambda about: single_tries.ask(user.session, about["write"], about["did"]), tried)
    await finish_feeds(user, lines, patience)
    await user.session.call("check", "POST", "/v1/check")


async def finish_feeds(user, lines, patience):
    """Each reader goes on from its last page."""
    pages = (line for line in lines if isinstance(line, Call) and line.op == "events" and line.done)
    cursors = {call.about["reader"]: call.answer["cursor"] for call in sorted(pages, key=lambda call: call.sent)}
    for reader, cursor in cursors.items():
        await _finish_feed(user, reader, cursor, time.monotonic() + patience)


async def _look_for(user, name):
    await user.session.call(
        "after the loss", "POST", "/replicas/list", {"dids": [{"scope": SCOPE, "name": name}]}, file=name
    )


async def _read_births(user, deadline):
    """An event's id tells which cell made the collection."""
    cursor, more = "start", True
    while more and time.monotonic() < deadline:
        path = f"/v1/events?kind=dataset.created&kind=container.created&limit=5000&after={cursor}"
        if (call := await user.session.call("births", "GET", path)).done:
            cursor, more = call.answer["cursor"], call.answer["more"]
        assert call.done or not call.status, call


async def _written_off(user, **about):
    call = await user.session.call("written off", "GET", "/v1/lost?written_off=true", **about)
    return {row["did"].partition(":")[2] for row in call.answer or []} if call.done else set()


async def _with_copies(user, names, **about):
    body = {"dids": [{"scope": SCOPE, "name": name} for name in sorted(names)]}
    call = await user.session.call("sole copies", "POST", "/replicas/list", body, **about)
    return {row["name"] for row in call.answer or [] if row["rses"]} if call.done else set()


async def _finish_feed(user, reader, cursor, deadline):
    more = True
    while more and time.monotonic() < deadline:
        cursor, more = await user.read_feed(reader, cursor, final=True)


async def _idle(session):
    status = await session.call("status", "GET", "/v1/status")
    erasures = await session.call("erasures", "GET", "/v1/erasures?account=owner")
    return (
        status.done
        and not any(queue["files"] for queue in status.answer["queues"] if queue["job"] in ("evaluate", "copy", "reap"))
        and erasures.done
        and all(erasure["stage"] == "final" for erasure in erasures.answer)
    )


async def each(work, items):
    slots = asyncio.Semaphore(16)

    async def one(item):
        async with slots:
            return await work(item)

    return await asyncio.gather(*map(one, items))
