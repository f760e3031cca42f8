"""A change to very many spread collections gets the time that their parts need."""

from kestrel.catalogue.db import transaction
from kestrel.catalogue.parts import following
from kestrel.catalogue.policy import placements
from tests.support.rule_steps import sql


async def test_a_rule_is_accepted_though_its_placements_take_too_long_to_send(spread, monkeypatch):
    await spread.create("e", cell=0)
    await spread.attach("e", "f1", "f2")
    await spread.container("all", cell=0)
    await spread.attach("all", "d", "e")
    follow_own = following._follow_own

    async def slowly(home, part, *rest):
        """As if it went on for longer than any limit."""
        for member in home.crossing.members:
            if await member.value("SHOW transaction_timeout") != "0":
                member.connection.terminate()
        await follow_own(home, part, *rest)

    with monkeypatch.context() as patched:
        patched.setattr(following, "_follow_own", slowly)
        for module, limit in (transaction, "MOST_IN_TIME"), (following, "AT_ONCE"), (placements, "AT_ONCE"):
            patched.setattr(module, limit, 1)
        await spread.add_rule("all", "A|B")
    assert [len(await sql(rig, "SELECT dataset FROM placements")) for rig in spread.rigs] == [2, 2, 2]
    for cell in range(3):
        assert await spread.db.cell(cell).read(lambda tx: tx.value("SHOW transaction_timeout")) == "20s"
