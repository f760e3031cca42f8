"""Brings the carousels, which are in cell 0, to agree with their rules, once only some cells have gone back."""

from collections.abc import Collection
from functools import partial
from uuid import UUID

import asyncpg

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.policy import rules
from kestrel.catalogue.restoring.newer import Lost
from kestrel.model.carousels import ACTIVITY, MADE_BY, Stage
from kestrel.model.cells import home_of

SQL = statements_beside(__file__)


async def mend(db: Database, closed: Collection[int]) -> list[Lost]:
    """Returns the rules whose carousel is lost. They stay, since jobs may be reading their copies."""
    lost = []
    for cell in db.grid.cells if 0 in closed else closed:
        for rule in await db.cell(cell).run(lambda tx: tx.rows(SQL.rules, ACTIVITY, MADE_BY), long=True):
            turn = await db.run(partial(_give_back, rule=rule))
            if not turn and 0 in closed:
                detail = f"its carousel is lost, so remove it when you are done: kestrel rule remove {rule['uuid'].hex}"
                lost.append(Lost("carousel rule", rule["name"], rule["payer"], detail))
            elif turn and cell in closed and _has_ended(turn, rule):
                await db.cell(cell).run(partial(rules.end, ids=[rule["id"]], event="rule.removed"))
    for carousel, position, dataset, uuid in await db.read(lambda tx: tx.rows(SQL.in_turn)):
        if home_of(dataset) in closed and not await db.cell(home_of(dataset)).read(partial(_is_known, rule=uuid)):
            await db.run(partial(Tx.for_all, statement=SQL.wait_again, rows=[(carousel, position)]))
    return lost


async def _give_back(tx: Tx, rule: asyncpg.Record) -> asyncpg.Record | None:
    turn = await tx.row(SQL.turn, UUID(rule["carousel"]), rule["did"], *rule["name"].split(":", 1))
    if turn and turn["state"] == Stage.WAITING:
        await tx.execute(SQL.give_back, turn["carousel"], turn["position"], rule["uuid"])
    return turn


def _has_ended(turn: asyncpg.Record, rule: asyncpg.Record) -> bool:
    """One that is locked or given away outlasts its turn."""
    ours = (turn["rule"], turn["account"]) == (rule["uuid"], rule["account"]) and not rule["locked"]
    return ours and turn["state"] in (Stage.LEAVING, Stage.GONE)


async def _is_known(tx: Tx, rule: UUID) -> bool:
    return bool(await tx.value(SQL.is_known, rule))
