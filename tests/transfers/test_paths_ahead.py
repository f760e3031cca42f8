"""Paths are committed before their copies have slots. Those that get none leave nothing behind."""

from kestrel.daemons import evaluator, mover
from kestrel.decisions.scheduling import links

AT_B = "SELECT count(*) FROM replicas WHERE store = $1 AND state::text = ANY($2::text[])"


async def test_paths_that_wait_when_their_store_closes_are_forgotten(start, monkeypatch):
    monkeypatch.setattr(links, "LEAD", 60)  # Paths wait only if copies are quicker than this.
    rig = await start(B={"delay": 0.02})
    await rig.fill("set", "A", 300)
    await rig.change("B", max_inbound=4)
    store = rig.store("B").id
    async with rig.running(evaluator, mover):
        rule = await rig.add_rule("set", "B")
        await rig.until(f"SELECT ({AT_B}) > 8 AND ({AT_B.replace('$2', '$3')}) > 20", store, ["copying"], ["available"])
        await rig.change("B", can_write=False)
        await rig.until(f"SELECT ({AT_B}) = 0", store, ["copying"])
        assert await rig.value(AT_B, store, ["available"]) == len(rig.files_at("B")) < 300
        assert await rig.value(AT_B, store, ["leftover"]) == 0
        await rig.change("B", can_write=True)
        await rig.until_state(rule)
    assert len(rig.events("B", outcome=None)) == 300
