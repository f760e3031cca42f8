"""No item stops a daemon's step: one that fails, overruns or ends its process is set aside, shown and tried again."""

import asyncio
import signal
import subprocess
import sys
from dataclasses import replace
from functools import partial

import psycopg
import pytest

from kestrel.catalogue.admin import draining
from kestrel.catalogue.db import database
from kestrel.catalogue.erasure import erasing
from kestrel.catalogue.policy import moves, subscriptions
from kestrel.catalogue.queues import aside, steps
from kestrel.catalogue.views import measures
from kestrel.daemons import auditor, evaluator, expirer, reaper, verifier
from kestrel.decisions.placing import moving
from kestrel.decisions.reports.problems import work_set_aside
from kestrel.model.errors import ServiceUnavailable, TookTooLong
from kestrel.model.subscriptions import Template
from kestrel.runner import context
from kestrel.runner.batcher import batched_writes
from tests.catalogue.test_clause_lifetimes import state
from tests.catalogue.test_standby_away import standby_away
from tests.support.orders import DAY, erase, give_lifetime
from tests.support.rig import eventually
from tests.support.rule_steps import change_store, pass_time, settle, sql

# Each takes no items from a queue that accounts share, so its failure is only shown.
WITHOUT_ITEMS = {
    "process.<lambda>": "the heartbeat",
    "retrying.look_for_retries": "a part of the mechanism",
    "worker._claim": "each file of a task fails alone, and its batches are halved",
    "erasing.forget_restarts": "one statement",
    "hearing.listen": "it has no queue, and each cell is heard by itself",
    "by_store.fold": "one statement, whose rows must go in order",
    "packer.pack_if_due": "it changes no answer, and nothing waits for it",
    "following.end_if_unused": "one statement",
    "expirer.trim_events": "one statement",
    "matching.forget_states": "one statement",
    "rule_ids.forget": "one statement",
    "sizes.fold": "it only makes searches quicker",
    "expirer.forget_recalls": "statements that only delete",
    "tries.forget": "statements that only delete",
    "expirer.trim_findings": "statements that only delete",
    "auditor._follow_up_losses": "one statement a page",
    "counting.count_if_due": "it only counts",
    "counting.trim": "statements that only delete",
    "expirer.fold_reads": "it only counts",
    "reads.exchange": "it only counts",
    "empty_folders.remove_empty_folders": "taking a folder puts off its next turn",
    "strays.assist": "whoever asked for the check does what is left undone",
    "scrubbing.step": "it only queues tasks",
    "metadata_blocks.pack_due": "it only saves room",
    "fills.advance_gently": "its rows must go in order, and none may be left out",
    "early_bytes.measure": "each path is put off before it is looked at",
    "evaluator.count_buffered": "it only counts, a page at a time",
    "sweeper.sweep": "taking a path puts off its next turn",
    "stagings.sweep": "each request is ended by itself",
    "tape.end_needless": "each recall is ended by itself",
    "markers.mark_new_stores": "stores, side by side",
    "markers.step": "stores, side by side",
    "abilities.step": "stores, side by side",
    "reader_trials.step": "stores, side by side",
    "overlaps.step": "stores",
    "scratch.step": "pages of a walk, whose orders the steps of erasure then take",
    "plain_redirects.step": "stores, side by side",
    "era_signs.leave": "stores, side by side",
    "era_signs.look": "a few stores, side by side",
    "successors.ask_ahead": "It only starts a round of questions to the stores.",
    "returns.step": "stores",
    "unseen_cuts.step": "a new sample each time",
    "expirer.end_subscriptions": "one statement",
    "space.step": "stores, side by side",
    "webhooks._start_due": "each webhook is served by a task of its own",
}
# The loops that pass their items to `steps` themselves. Those that are named as a step are nothing else.
THROUGH_STEPS = {
    "evaluator.small",
    "evaluator.bulk",
    "evaluator.retry_shortfalls",
    "evaluator.leave",
    "evaluator.turn_carousels",
    "evaluator.follow_stores",
    "evaluator.return_to_disks",
    "evaluator.apply_subscriptions",
    "draining.advance",
    "chores._start",
    "auditor._seek_lost_files",
}


async def test_every_loop_of_a_daemon_runs_its_items_as_steps_that_are_tried_again(rig, monkeypatch):
    """The mover has no queue with a head: it schedules each flow by itself."""
    loops, attempted, retried, waiting = set(), set(), set(), aside.waiting
    repeat, attempt = context.Context.repeat, steps.attempt

    def noting_loop(self, step, **options):
        loops.add(context.name_of(step))
        return repeat(self, step, **options)

    async def noting_attempt(db, step, share=None):
        attempted.add(step.name)
        return await attempt(db, step, share)

    async def noting_retries(tx, steps):
        retried.update(steps)
        return await waiting(tx, steps)

    async def all_have_run():
        listed = THROUGH_STEPS | WITHOUT_ITEMS.keys()
        return listed <= loops and loops - listed <= attempted & retried

    monkeypatch.setattr(context.Context, "repeat", noting_loop)
    monkeypatch.setattr(steps, "attempt", noting_attempt)
    monkeypatch.setattr(aside, "waiting", noting_retries)
    await rig.create("set")
    async with rig.running(evaluator, expirer, reaper, verifier, auditor):
        await asyncio.sleep(1)
        try:
            await eventually(all_have_run, 10)
        finally:
            assert loops - attempted == THROUGH_STEPS | WITHOUT_ITEMS.keys(), "Run it as a `steps.Step`."
    assert attempted <= retried


async def shown(rig):
    now = await rig.db.read(lambda tx: measures.take(tx, None))
    return {case.subject: case.detail for case in work_set_aside(now)}


async def until(rig, statement, *rows):
    async def holds():
        return await sql(rig, statement) == list(rows)

    await eventually(holds)


async def poison(rig, change, condition):
    """The catalogue refuses that change, until `cure`."""
    await sql(rig, "CREATE FUNCTION poison() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END'")
    await sql(rig, f"CREATE TRIGGER poison AFTER {change} FOR EACH ROW WHEN ({condition}) EXECUTE FUNCTION poison()")


async def cure(rig, caplog):
    await sql(rig, "CREATE OR REPLACE FUNCTION poison() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
    await until(rig, "SELECT FROM set_aside")
    assert await shown(rig) == {}
    caplog.get_records("call").clear()


@pytest.fixture
async def bad(rig, monkeypatch):
    """The id of the dataset `bad`, which comes before `good` in every queue. Each has one file."""
    monkeypatch.setattr(aside, "LONGEST_REST", 0.2)
    for name in ("bad", "good"):
        await rig.create(name)
        await rig.upload(f"{name}-file", "A", dataset=name)
    await rig.evaluate()
    return (await sql(rig, "SELECT id FROM dids WHERE name = 'bad'"))[0][0]


def named(table, condition="true"):
    return f"SELECT name FROM dids WHERE id IN (SELECT did FROM {table} WHERE {condition}) ORDER BY 1"


async def expiring(rig, bad):
    for name in ("bad", "good"):
        await rig.add_rule(name, "A", lifetime=60)
    await pass_time(rig, 2)
    return expirer, "UPDATE ON rules", f"NEW.did = {bad}", named("rules", "NOT ended")


async def ending_clauses(rig, bad):
    await rig.create("set")
    rule = await state(rig, "one at C for 7 days and one at A")
    copy = "INSERT INTO rules (uuid, did, account, clauses, grouping, activity, priority, locked, purge, stores, "
    copy += "clause_ends) "
    copy += "SELECT gen_random_uuid(), d.id, account, clauses, grouping, activity, priority, locked, purge, stores, "
    copy += "ARRAY[catalogue_now() - interval '1 day' / d.id, NULL] FROM rules, dids d WHERE d.name IN ('bad', 'good')"
    await sql(rig, copy)
    await rig.remove_rule(rule)
    return expirer, "UPDATE ON rules", f"NEW.did = {bad}", named("rules", "clause_ends IS NOT NULL AND NOT ended")


async def beginning_erasures(rig, bad):
    for name in ("bad", "good"):
        await give_lifetime(rig, name, rig.author)
    await pass_time(rig, 40 * DAY)
    return expirer, "UPDATE ON erasures", f"NEW.did = {bad}", named("erasures", "stage = 'scheduled'")


async def making_final(rig, bad):
    for name in ("bad", "good"):
        await erase(rig, name, rig.author)
    await pass_time(rig, 4 * DAY)
    return expirer, "UPDATE ON dids", f"NEW.id = {bad}", named("erasures")


async def emptying(rig, bad):
    await making_final(rig, bad)
    await rig.db.run(erasing.make_final)
    return expirer, "DELETE ON contents", f"OLD.dataset = {bad}", named("erasures")


async def draining_files(rig, bad):
    await rig.db.run(lambda tx: draining.start(tx, "A", "B", move_rules=False, dead=False))
    left = "SELECT left(name, -5) FROM dids WHERE kind = 'file' AND id NOT IN (SELECT did FROM rules)"
    return expirer, "INSERT ON rules", f"NEW.did = {(await rig.file('bad-file')).id}", left


async def moving_rules(rig, bad):
    for name in ("bad", "good"):
        await rig.add_rule(name, "A")
    await rig.db.run(lambda tx: draining.start(tx, "A", "B", move_rules=True, dead=False))
    await settle(rig)
    await rig.db.run(partial(moves.change, ids=[1, 2], anew=lambda rule: moving.due(rule.moves)))
    due = """moves @> '[{"state": "due"}]'"""
    return evaluator, "UPDATE OF stores ON rules", f"NEW.did = {bad}", named("rules", due)


async def announcing(rig, bad):
    for name in ("bad", "good"):
        await rig.add_rule(name, "A")
    return (
        evaluator,
        "UPDATE OF announced ON rules",
        f"NEW.did = {bad}",
        named("rules", "announced IS DISTINCT FROM 'OK'"),
    )


async def following(rig, bad):
    for name in ("bad", "good"):
        await rig.add_rule(name, "A|B")
    await rig.evaluate()
    await change_store(rig, "A", draining=True)
    return (
        evaluator,
        "UPDATE OF stores ON rules",
        f"NEW.did = {bad}",
        named("rules", f"{rig.store('A').id} = ANY(stores)"),
    )


async def subscribe(rig, **options):
    fields = {"filter": {"pattern": "bad|good"}, "rules": [Template("one copy at A")], **options}
    await rig.db.run(lambda tx: subscriptions.add(tx, 1, "all", **fields))
    return "SELECT name FROM dids WHERE kind = 'dataset' AND id NOT IN (SELECT did FROM rules)"


async def matching_new(rig, bad):
    await sql(rig, "UPDATE unmatched SET anew = true")
    return evaluator, "INSERT ON matches", f"NEW.did = {bad}", await subscribe(rig)


async def matching_existing(rig, bad):
    await sql(rig, "DELETE FROM unmatched")
    return evaluator, "INSERT ON matches", f"NEW.did = {bad}", await subscribe(rig, retroactive=True)


async def making_rules(rig, bad):
    return evaluator, "INSERT ON rules", f"NEW.did = {bad}", await subscribe(rig, retroactive=True)


QUEUES = [expiring, ending_clauses, beginning_erasures, making_final, emptying, draining_files, moving_rules]
QUEUES += [announcing, following, matching_new, matching_existing, making_rules]


@pytest.mark.parametrize("queue", QUEUES)
async def test_an_item_that_fails_is_shown_and_tried_again_while_the_others_go_on(rig, bad, caplog, queue):
    daemon, change, condition, left = await queue(rig, bad)
    await poison(rig, change, condition)
    async with rig.running(daemon):
        await until(rig, left, ("bad",))
        [detail] = (await eventually(partial(shown, rig))).values()
        assert "Internal error: DivisionByZeroError" in detail and ("t:bad" in detail or "rule " in detail)
        await cure(rig, caplog)
        await until(rig, left)
    await rig.evaluate()


async def test_a_rule_that_could_not_leave_a_store_is_not_ok_and_its_drain_is_not_done(rig, bad, caplog):
    await rig.create("empty")
    await change_store(rig, "B", can_write=False)
    rule = await rig.add_rule("empty", "B|C")
    await change_store(rig, "B", can_write=True)
    await rig.evaluate()
    await rig.db.run(lambda tx: draining.start(tx, "C", "B", move_rules=False, dead=False))
    await poison(rig, "UPDATE OF stores ON rules", "true")
    await evaluator.follow_stores(rig.db)
    await draining.advance(rig.db)
    assert await sql(rig, "SELECT emptied, (SELECT count(*) FROM drifts) FROM drains") == [(False, 0)]
    progress = await rig.progress(rule)
    assert progress.state == "REPLICATING" and "could not be placed again" in progress.error
    async with rig.running(evaluator, expirer):
        await cure(rig, caplog)
        await until(rig, "SELECT emptied, announced FROM drains, rules", (True, "OK"))


async def test_an_item_that_is_wanted_again_during_its_try_gets_another(rig):
    tries = []

    async def work(db, share):
        tries.append(share.item)
        if len(tries) == 1:
            await steps.each(db, step, [share.item])

    step = steps.Step("Test", "did", work)
    await rig.db.run(lambda tx: aside.add(tx, "Test", "did", [(7,)], None))
    await steps.retry(rig.db, step)
    assert tries == [(7,), (7,)] and not await sql(rig, "SELECT FROM set_aside")


async def test_an_item_is_tried_again_though_a_failover_brought_back_the_record_of_its_last_try(rig, monkeypatch):
    monkeypatch.setattr(steps, "INQUEST_EVERY", 0)
    hands, kept = steps.Hands(7), []

    async def work(db, _):
        await hands.tidy(db)
        kept.extend(await db.read(lambda tx: tx.column("SELECT to_jsonb(h)::text FROM in_hand h")))

    steps.HANDS.set(hands)
    await sql(rig, "INSERT INTO workers (id, role, host, pid) VALUES (7, 'expirer', 'here', 1)")
    step = steps.Step("Working", "did", work)
    await steps.each(rig.db, step, [(1,)])
    await hands.tidy(rig.db)
    [record] = kept
    await sql(rig, "INSERT INTO in_hand SELECT * FROM jsonb_populate_record(NULL::in_hand, $1::text::jsonb)", record)
    await rig.db.run(lambda tx: aside.add(tx, step.name, step.kind, [(1,)], None))
    await hands.tidy(rig.db)
    await steps.retry(rig.db, step)
    assert not await rig.db.read(partial(aside.waiting, steps=[step.name]))


def taking(statement):
    async def work(tx, share):
        await share.took([(1,), (2,)])
        await tx.execute(statement)

    return replace(steps.in_transaction("Test", "did", work), limit=1.5)


async def test_work_that_overruns_is_set_aside_but_not_in_an_outage(rig, monkeypatch, database_url):
    monkeypatch.setattr(database, "FENCE_DEADLINE", 1)
    with psycopg.connect(database_url, autocommit=True, options="-c synchronous_commit=local") as admin:
        with standby_away(admin), pytest.raises(ServiceUnavailable):
            await steps.attempt(rig.db, taking("SELECT"))
        assert not await sql(rig, "SELECT FROM set_aside")
    monkeypatch.undo()
    if look := steps._LOOKOUTS[rig.db]._task:  # One from the outage could yet fail, and excuse the next try.
        await look
    await steps.attempt(rig.db, taking("SELECT pg_sleep(9)"))
    assert await sql(rig, "SELECT item, error FROM set_aside ORDER BY 1") == [([n], steps.TOO_LONG) for n in (1, 2)]


async def test_a_batch_of_writes_that_the_catalogue_cuts_off_is_halved(rig, monkeypatch):
    monkeypatch.setattr(database, "PATIENCE", 0)
    monkeypatch.setattr(steps, "SHORTEST_LIMIT", 0.05)

    async def work(tx, items):
        if "bad" in items:
            await tx.connection.execute("SET LOCAL idle_in_transaction_session_timeout = 10")
            await asyncio.sleep(0.3)
            await tx.execute("SELECT")
        return items

    write = batched_writes(rig.db, work)
    bad, good = await asyncio.gather(write("bad"), write("good"), return_exceptions=True)
    assert isinstance(bad, TookTooLong) and good == "good"


async def test_a_loop_that_keeps_failing_is_shown_until_it_succeeds(rig, monkeypatch, caplog):
    monkeypatch.setattr(context, "SHOWN_AFTER", 1)
    broken = True

    async def forget_restarts(tx):
        assert not broken

    monkeypatch.setattr(erasing, "forget_restarts", forget_restarts)
    async with rig.running(expirer):
        assert "AssertionError" in "".join((await eventually(partial(shown, rig))).values())
        broken = False
        await until(rig, "SELECT FROM workers WHERE failing <> '{}'")
    caplog.get_records("call").clear()


DYING = """
import asyncio, os, signal, sys
from kestrel.catalogue.policy import evaluation
from kestrel.daemons import evaluator
from kestrel.model.node import NodeConfig
from kestrel.runner import process

async def read(tx, pieces, held, for_every_rule, read=evaluation._Coverage.read):
    if int(sys.argv[2]) in held:
        os.kill(os.getpid(), signal.SIGKILL)
    return await read(tx, pieces, held, for_every_rule)

evaluation._Coverage.read = read
process.run("evaluator", evaluator.main, NodeConfig(sys.argv[1]))
"""


async def test_work_that_ends_its_process_is_set_aside(rig, bad, database_url):
    rule, bystander = await rig.add_rule("bad", "A"), await rig.add_rule("good", "A")
    command, deaths = [sys.executable, "-c", DYING, database_url, str((await rig.file("bad-file")).id)], []

    async def supervise():
        while True:
            child = await asyncio.create_subprocess_exec(*command, stderr=subprocess.DEVNULL)
            try:
                deaths.append(await child.wait())
            except asyncio.CancelledError:
                child.kill()
                await child.wait()
                raise

    supervisor = asyncio.create_task(supervise())
    try:
        await rig.until_state(bystander)
        await until(
            rig, "SELECT error FROM set_aside WHERE failures > 0 AND item[1] IN (SELECT id FROM pending)", (aside.DIED,)
        )
    finally:
        supervisor.cancel()
        await asyncio.gather(supervisor, return_exceptions=True)
    assert set(deaths) == {-signal.SIGKILL}
    async with rig.running(evaluator):
        await rig.until_state(rule)
