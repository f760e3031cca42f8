"""Open bugs of rules, accounts and history, which the catalogue's own steps show."""

from datetime import timedelta
from functools import partial
from types import SimpleNamespace

import pytest

from kestrel.api.read_notes import ReadNotes
from kestrel.catalogue.admin import draining
from kestrel.catalogue.policy import planning, rules
from kestrel.catalogue.views import feed
from kestrel.daemons import evaluator
from kestrel.model.files import DidKind
from kestrel.model.rules import Grouping
from tests.catalogue import conftest, test_webhooks
from tests.catalogue.test_undo_model import World
from tests.support.rig import running_rig
from tests.support.rule_steps import settle, sql

rig = conftest.rig


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k37-accounts-miscount")
async def test_a_read_counts_though_its_api_process_is_killed(rig):
    dataset = await rig.create("read")
    notes = ReadNotes(SimpleNamespace(db=rig.db))
    notes.noted[dataset.to_bytes(8)] += 1  # All that a look-up does before it answers.
    assert await sql(rig, "SELECT datasets FROM read_batches") == [([dataset],)]


@pytest.mark.known
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k53-order-of-heirs-sticks-rule")
async def test_drains_meet_all_rules_if_their_heirs_allow_it(database_url, tmp_path):
    """They do if the rules take E, F and G."""
    heirs = {"B": "E|F", "C": "F|G", "D": "G"}
    async with running_rig(database_url, tmp_path, {name: {} for name in "ABCDEFG"}) as rig:
        world = await World(rig).fill(30)
        stated = [await rig.add_rule("set", store, grouping=Grouping.NONE) for store in heirs]
        await world.copy()
        for store, to in heirs.items():
            await rig.db.run(partial(draining.start, name=store, destination=to, move_rules=True, dead=False))
            await rig.db.refresh_grid()
            await settle(rig)
        for _ in range(3):
            await draining.advance(rig.db)
            await evaluator.replace_all(rig.db, [id_ for (id_,) in await sql(rig, "SELECT id FROM rules")])
            await world.copy()
        assert [(one := await rig.progress(rule)).error or one.state for rule in stated] == ["OK"] * 3


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k55-dead-webhook-keeps-all-history")
async def test_a_dead_webhook_that_names_no_kinds_does_not_keep_history_for_ever(rig):
    await test_webhooks.add(rig, "https://127.0.0.1:1/", kinds=())  # No sender runs, so nothing is delivered.
    await test_webhooks.happen(rig, "old")
    await rig.advance(timedelta(days=3650))
    for _ in range(5):
        await rig.db.run(lambda tx: feed.trim(tx, timedelta(days=1)))
    assert await sql(rig, "SELECT detail FROM events WHERE detail = 'old'") == []


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k67-rule-on-wide-container-refused")
async def test_a_rule_within_its_quota_is_accepted_however_wide_its_container(rig, monkeypatch):
    monkeypatch.setattr(planning, "MOST_UNITS", 2)
    await rig.create("all", DidKind.CONTAINER)
    for name in "abcd":
        await rig.create(name)
    await rig.attach("all", *"abcd")
    [outcome] = await rig.db.run(lambda tx: rules.add(tx, [rig.request("all", "A")]))
    assert isinstance(outcome, rules.Accepted)
