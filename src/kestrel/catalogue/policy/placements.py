"""The stores of each dataset under a rule. They are read and written at the dataset's home, whoever chose them.

A rule that places each file alone has runs of files in their place. Those stay with the rule.
"""

from collections.abc import Collection, Iterable
from operator import itemgetter

from kestrel.catalogue.db.statements import array_text, statements_beside
from kestrel.catalogue.db.transaction import Retry, Tx
from kestrel.catalogue.names import parts
from kestrel.decisions.placing.placement import Stores
from kestrel.model.rules import Grouping, Rule

SQL = statements_beside(__file__)

AT_ONCE = 5000


async def put(tx: Tx, rows: Iterable[tuple[int, int, Stores]], *, runs: Collection[int] = ()) -> None:
    """Each row is a rule, a dataset and its stores, but for the rules that have `runs`.

    Raises Retry if another transaction placed one first.
    """
    wanted = sorted((rule, dataset, array_text(stores)) for rule, dataset, stores in rows)
    for there, own in (await parts.by_home(tx, wanted, lambda row: row[0] if row[0] in runs else row[1])).items():
        for some in (own[start : start + AT_ONCE] for start in range(0, len(own), AT_ONCE)):
            if len(await there.for_all(SQL.put, some)) < len(some):
                raise Retry("a dataset was placed meanwhile")
            if len(wanted) > AT_ONCE:
                await tx.keep_alive()


async def of_taken(tx: Tx, rule: Rule) -> dict[int, Stores]:
    """The rule is taken in its parts too, so that no evaluator adds to them under its old terms."""
    cells = await parts.of(tx, rule.did) if rule.stores is None and rule.terms.grouping is Grouping.DATASET else [tx]
    for part in cells:
        if part is not tx:
            await part.execute(SQL.take_rule, rule.id)
    return {
        dataset: tuple(stores)
        for part in cells
        for dataset, stores in await part.rows(SQL.of_rule, rule.id)
        if len(cells) == 1 or parts.is_home(part, dataset)
    }


async def ask_homes(tx: Tx, pairs: Iterable[tuple[int, int]]) -> dict[tuple[int, int], Stores]:
    """By rule and dataset, those that this cell lacks and their homes have. The homes then send them.

    A dataset keeps its placement when it leaves a container, but its parts follow only those of the rules above it.
    """
    foreign = (pair for pair in pairs if not parts.is_home(tx, pair[1]))
    return {
        (rule, dataset): tuple(stores)
        for home, own in (await parts.by_home(tx, foreign, itemgetter(1))).items()
        for rule, dataset, stores in await home.for_all(SQL.send, own)
    }


async def drop(tx: Tx, rule: Rule, datasets: Collection[int]) -> None:
    """In every cell, since some may have left the rule's container."""
    for part in await parts.of(tx, rule.did) if datasets else ():
        await part.execute(SQL.drop, rule.id, list(datasets))
