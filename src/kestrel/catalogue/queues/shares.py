"""Cell 0's record of who may use how much of what all cells share by turns. Whoever renews may do the dividing."""

from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from datetime import timedelta
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Gate, Tx
from kestrel.decisions.traffic.dividing import Need, divide
from kestrel.model.errors import ServiceUnavailable

SQL = statements_beside(__file__)

LIFE = timedelta(seconds=15)


async def exchange(first: Database, holder: int, needs: Mapping[str, Need]) -> dict[str, int]:
    """Like `renew`. With many holders, most need only one statement."""
    with suppress(ServiceUnavailable):
        if needs and (row := await first.peek(lambda tx: tx.row(SQL.refresh, holder, needs, Gate.LOANS))):
            return _of(needs, row[0])
    return await first.run(partial(renew, holder=holder, needs=needs))


async def renew(tx: Tx, holder: int, needs: Mapping[str, Need]) -> dict[str, int]:
    """What the holder may use from now on."""
    if not needs:
        await tx.execute(SQL.leave, holder)
        return {}
    if dividing := await tx.value(SQL.post, holder, needs) and await tx.try_lock(Gate.LOANS, 1):
        await _divide_all(tx)
    return _of(needs, await tx.value(SQL.fetch, holder, dividing))


def _of(needs: Mapping[str, Need], granted: Mapping[str, int]) -> dict[str, int]:
    return {key: granted[key] for key in needs if key in granted}


async def _divide_all(tx: Tx) -> None:
    """A grant counts as in use until a later round sees that its holder has fetched a smaller one, and obeyed."""
    await tx.execute(SQL.drop_silent, LIFE)
    rows = await tx.rows(SQL.all)
    by_key: dict[str, dict[int, Need]] = defaultdict(dict)
    for holder, needs, granted, told in rows:
        for key, (whole, wanted, held, waited) in needs.items():
            by_key[key][holder] = Need(whole, wanted, max(held, granted.get(key, 0), told.get(key, 0)), waited)
    for holder, needs, granted, _ in rows:  # It may ask for these again, and fetch them, before this round commits.
        for key in granted.keys() - needs.keys():
            if others := by_key.get(key):
                others[holder] = Need(max(need.whole for need in others.values()), 0, granted[key])
    grants = {key: divide(needs) async for key, needs in tx.paced(by_key.items())}
    changed = {
        holder: new
        for holder, needs, granted, _ in rows
        if (new := {key: size for key in needs if (size := grants[key][holder])}) != granted
    }
    if changed:
        await tx.execute(SQL.grant, changed)
