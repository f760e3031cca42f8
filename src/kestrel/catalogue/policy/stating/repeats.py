"""Tells a new rule from a repeated request, and from a duplicate of a rule that its account has."""

from collections.abc import Collection, Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple, Self
from uuid import UUID

from kestrel.catalogue.db.questions import Question
from kestrel.catalogue.db.statements import statements_beside
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names.dids import Entry
from kestrel.catalogue.policy import moves, rule_ids
from kestrel.catalogue.policy.rule_rows import columns_of, get
from kestrel.decisions.placing import moving
from kestrel.model.errors import (
    DuplicateRule,
)
from kestrel.model.files import DidKind
from kestrel.model.rules import Rule, RuleRequest, Terms

SQL = statements_beside(__file__)

ENDS_AS_AN_UPLOADS = """It is an upload's, so a "delete after" would end it, and not wait for it."""


class Key(NamedTuple):
    """Two rules that differ only in the first field are twins."""

    uuid: UUID
    did: int  # 0 if there is none of that name.
    account: int
    clauses: str


def key_of(request: RuleRequest, target: Entry | None) -> Key:
    return Key(request.uuid, target.id if target else 0, request.account, str(columns_of(request.terms)[0]))


def ask(tx: Tx, keys: Sequence[Key]) -> Question[list[Any]]:
    return Question(tx, list, SQL.earlier, *zip(*keys, strict=True))


@dataclass(slots=True)
class Earlier:
    """The rules that a batch's requests repeat or duplicate, those that it has itself accepted included."""

    stated: dict[UUID, rule_ids.Stated]
    live: dict[UUID, Rule]  # Of those stated.
    twins: dict[tuple[int, int, str], UUID]
    digests: dict[UUID, int | None]
    of_uploads: set[UUID]
    astray: dict[UUID, Rule]  # Twins that are not where their words say, and so are no duplicates.

    @classmethod
    async def read(cls, tx: Tx, keys: Sequence[Key], rows: Sequence[Any], *, anyhow: bool) -> Self:
        """From the answer to `ask`."""
        found = [(key, row[0], row[1]) for key, row in zip(keys, rows, strict=True) if row[0]]
        stated = {uuid: rule_ids.Stated(*asked or (None, None)) for key, uuid, asked in found if uuid == key.uuid}
        live = await get(tx, stated) if stated else {}
        moved = {row[0] for row in rows if row[3] and not anyhow} - stated.keys()
        return cls(
            stated,
            live,
            twins={key[1:]: uuid for key, uuid, _ in found if uuid != key.uuid},
            digests={uuid: asked[1] for _, uuid, asked in found if asked},
            of_uploads={row[0] for row in rows if row[2]},
            astray={
                one.uuid: one for one in (await get(tx, moved) if moved else {}).values() if moving.astray(one, tx.grid)
            },
        )

    def may_be_new(self, key: Key) -> bool:
        return key[1:] not in self.twins or self.twins[key[1:]] in self.astray

    def is_repeat(self, request: RuleRequest, target: Entry) -> bool:
        """Raises if its id was used for another request."""
        if stated := self.stated.get(request.uuid):
            rule_ids.check_repeat(request, target.id, stated, self.live.get(request.uuid))
        return stated is not None

    async def displaced_by(self, tx: Tx, request: RuleRequest, key: Key, target: Entry) -> Rule | None:
        """The twin that must leave its words to this rule. Raises if the rule is a duplicate."""
        if not (twin := self.twins.get(key[1:])):
            return None
        away = self.astray.get(twin)
        if not away or (away.subscription and away.subscription == request.subscription):
            raise await self._duplicate(tx, request, target, twin)
        return away

    def accept(self, request: RuleRequest, key: Key) -> None:
        self.twins[key[1:]] = request.uuid
        self.stated[request.uuid] = rule_ids.Stated(key.did, rule_ids.digest(request))

    async def _duplicate(self, tx: Tx, request: RuleRequest, target: Entry, twin: UUID) -> DuplicateRule:
        message = f"The account already has this rule on {request.did}: {twin.hex}."
        repeated = self.digests.get(twin) == rule_ids.digest(request)
        if twin in self.of_uploads and not request.by_upload:
            # One on a file may be the caller's own, stated while the bytes were on their way.
            message, repeated = f"{message} {ENDS_AS_AN_UPLOADS}", repeated and target.kind is DidKind.FILE
        lasts = request.lifetime if repeated and request.wall_ahead is None else None
        more = {"lifetime": lasts.total_seconds()} if lasts else {}
        old = (await get(tx, [twin])).get(twin) if repeated and len(request.terms.clauses) > 1 else None
        if old and (old.clause_ends or request.clause_lifetimes):
            repeated = all(wanted or not end for end, wanted in old.ends_beside(request))
            more["renew"] = True
        return DuplicateRule(message, rule=twin.hex, same_request=repeated, **more)


async def twin_of(tx: Tx, rule: Rule) -> UUID | None:
    """Another rule of its account there, with the same text."""
    twin: UUID | None = await tx.value(SQL.twin, rule.id, rule.did, rule.account, columns_of(rule.terms)[0])
    return twin


async def unlike_others(tx: Tx, rule: Rule, terms: Terms) -> Terms:
    """These terms for the rule, in words that no other rule of its account has there."""
    while await twin_of(tx, replace(rule, terms=terms)):
        terms = terms.reworded()
    return terms


async def make_way(tx: Tx, twins: Collection[Rule]) -> None:
    """They leave their text to new rules."""
    for rule in await moves.take(tx, [one.id for one in twins]):
        await tx.execute(SQL.reword, rule.id, columns_of(await unlike_others(tx, rule, rule.terms.reworded()))[0])
