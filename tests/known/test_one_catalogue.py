"""Open bugs of rules, accounts and history, which the catalogue's own steps show."""

from datetime import timedelta

import pytest

from kestrel.api.reads.read_notes import ReadNotes
from kestrel.catalogue.policy import planning, rules
from kestrel.catalogue.views import feed
from kestrel.model.files import DidKind
from tests.catalogue import conftest, test_webhooks
from tests.support.rule_steps import sql

rig = conftest.rig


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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="k37-read-with-no-cell-and-no-disk")
async def test_a_read_counts_though_no_cell_took_it_and_its_machine_is_lost(rig, monkeypatch):
    dataset = await rig.create("read")
    monkeypatch.setattr(rig.db.pool, "silent", True)
    await ReadNotes(rig.context).note([(dataset.to_bytes(8), 1)])  # This machine has no folder.
    rig.db.pool.silent = False
    await ReadNotes(rig.context).deliver()
    assert await sql(rig, "SELECT datasets FROM read_batches") == [([dataset],)]
