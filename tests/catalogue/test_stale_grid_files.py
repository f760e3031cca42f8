"""A slip of an administrator's takes away neither an inheritance nor the last way in."""

import pytest

from kestrel.catalogue.admin import apply
from kestrel.catalogue.people import scopes
from kestrel.model.errors import InvalidObject, UnsupportedOperation
from kestrel.model.grid_file import parse_grid_file
from tests.support.rule_steps import retire


async def applying(rig, text):
    await rig.db.run(lambda tx: apply.apply(tx, parse_grid_file(text.encode())))


async def test_a_grid_file_takes_an_inheritance_away_only_once_one_has_had_it(rig):
    stale = '[accounts.ana]\nscopes = ["ana"]', '[accounts.ana]\nquotas = { "*" = "1kB" }'
    for text in (*stale, '[accounts.omar]\nscopes = ["omar"]\nquotas = { "*" = "2kB" }'):
        await applying(rig, text)
    await retire(rig, "omar", "ana")
    await applying(rig, '[accounts.ana]\nemail = "ana@example.org"')
    for text in stale:
        with pytest.raises(InvalidObject, match="ana has inherited"):
            await applying(rig, text)
    await applying(rig, '[accounts.ana]\nscopes = ["ana", "omar"]\nquotas = { "*" = "2500B" }')
    await applying(rig, f'{stale[1]}\n[accounts.ada]\nscopes = ["t", "omar"]')
    assert (await rig.db.read(scopes.everything))["omar"] == "ada"


async def test_the_last_administrator_who_can_sign_in_stays(rig):
    await applying(rig, '[accounts.mei]\npassword = "mei-secret"\nadmin = true')
    with pytest.raises(UnsupportedOperation, match="nobody could sign in"):
        await applying(rig, "[accounts.mei]\nadmin = false")
    with pytest.raises(UnsupportedOperation, match="nobody could sign in"):
        await retire(rig, "mei", "ada")
    await applying(rig, '[accounts.mei]\nadmin = false\n[accounts.raj]\npassword = "raj-secret"\nadmin = true')


async def test_a_member_counts_as_an_administrator_only_at_an_issuer_that_is_trusted(rig):
    await applying(rig, '[accounts.mei]\npassword = "mei-secret"\nadmin = true')
    await applying(rig, '[accounts.ops]\nmembers = ["SUB=1, ISS=https://127.0.0.1"]\nadmin = true')
    with pytest.raises(UnsupportedOperation, match="nobody could sign in"):
        await applying(rig, "[accounts.mei]\nadmin = false")
    await rig.set("oidc.issuer", "https://127.0.0.1")
    await applying(rig, "[accounts.mei]\nadmin = false")
