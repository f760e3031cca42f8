"""A cell makes only the names that it has won. Its tables refuse any that has not passed through here."""

from collections.abc import Iterable, Mapping

from kestrel.catalogue.db.directory import A_STATEMENT, Answer, N, era_of, in_statements
from kestrel.catalogue.db.transaction import Tx
from kestrel.model.directory import Name
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.names import Did

_PERMIT = "SELECT claims_stand($2, $3), set_config('kestrel.won', $1::text[]::text, true) IS NULL"


class Elsewhere(ServiceUnavailable):
    """The work was begun in the wrong cell. A repeat finds the right one."""


def present(tx: Tx, claimed: Mapping[Did, int]) -> None:
    """Saves `require` asking again for what `homes.claim` has just answered."""
    if isinstance(claimed, Answer) and claimed.era == era_of(tx.grid):  # It is no Answer before there are cells.
        _keep(tx, claimed)


def _keep(tx: Tx, answer: Answer[N]) -> None:
    tx.claimed.update(answer.items())
    tx.claimed_of |= answer.given_by


def rely_on(tx: Tx, located: Mapping[Did, int]) -> None:
    """Like `present`, for work that was begun in this cell because of that answer."""
    if tx.grid.cells and not isinstance(located, Answer):
        raise Elsewhere("The catalogue has gained a cell. It is safe to try again.")
    present(tx, located)


async def require(tx: Tx, names: Iterable[Did]) -> None:
    """Lets the next statement make these names. Those that nobody has claimed become this cell's."""
    if not tx.grid.cells or not (homes := await ask(tx, names)):
        return
    for name, cell in homes.items():
        if cell != tx.grid.cell:
            raise Elsewhere(f"The name {name} belongs to cell {cell}. It is safe to try again.", cell=cell)
    await permit(tx, homes)


async def ask(tx: Tx, names: Iterable[N], *, claiming: bool = True) -> dict[N, int]:
    """A claim stands even if the transaction is rolled back."""
    if not tx.crossing:
        raise RuntimeError("Only `Database.run` can make names in a catalogue of several cells.")
    wanted = list(names)
    for some in in_statements(name for name in wanted if name not in tx.claimed):
        _keep(tx, await tx.crossing.directory.ask(dict.fromkeys(some, tx.grid.cell if claiming else None)))
        if len(some) == A_STATEMENT:
            await tx.execute("SELECT")  # Or it would be ended as idle.
    return {name: tx.claimed[name] for name in wanted if name in tx.claimed}


async def permit(tx: Tx, won: Iterable[Name]) -> None:
    """Claims from before a directory's latest start may be lost, so they are made again."""
    names, given_by = list(won), list(tx.claimed_of)
    if not await tx.value(_PERMIT, list(map(str, names)), [one[0] for one in given_by], [one[1] for one in given_by]):
        held = {name: tx.claimed.pop(name) for name in names if name in tx.claimed}
        if await ask(tx, held) != held:
            raise Elsewhere("The directory has given a name to another cell. It is safe to try again.")
