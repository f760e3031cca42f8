"""What a backup may no longer end, because it was spared in the catalogue that the restore replaced.

Both catalogues are judged by `ending`, and the restored one must never be the more willing. journal/restore.md has the
reasons.
"""

from collections.abc import Collection, Iterable
from datetime import datetime
from typing import NamedTuple
from uuid import UUID

from kestrel.decisions.deletion import ending
from kestrel.decisions.deletion.ending import Cause, Giver, Order, Subject, Verdict


class Threat(NamedTuple):
    """An erasure, or a rule that says "delete after"."""

    cause: Cause
    account: int
    begins: datetime | None  # None once it has begun.
    rule: UUID | None = None
    locked: bool = False  # Its rule does not expire meanwhile.
    final: bool = False
    serial: int | None = None
    queued: bool = False  # Behind another order.

    @property
    def order(self) -> Order:
        """With all the right that its giver could have had, so that no danger is overlooked."""
        order = Order(self.cause, self.account, Giver(self.account, admin=True))
        return order if self.serial is None else order._replace(serial=self.serial)


class Threatened(NamedTuple):
    subject: Subject
    threats: tuple[Threat, ...]


def still_stands(threat: Threat, older: Subject, newer: Threatened | None) -> bool:
    """False if it was undone, put off, or is held up by what the backup lacks. `newer` is None if it has ended."""
    if newer is None:
        return True
    if threat.queued and all(later.serial != threat.serial for later in newer.threats):
        return False
    known = set(_verdict(older, threat).obstacles)
    verdicts = (_verdict(newer.subject, later) for later in newer.threats if _is_no_later(later, threat))
    return any(not verdict.void and known.issuperset(verdict.obstacles) for verdict in verdicts)


def was_saved(older: Subject, newer: Subject | None, threats: Collection[tuple[int, Threat]]) -> bool:
    """Whether the file would go with its datasets, although it has since been put out of their reach.

    `threats` stand against its datasets, and each follows its dataset's id. `newer` is None if the file has ended.
    """
    if newer is None or not is_exposed(older, threats):
        return False
    still_in = {parent.name for parent in newer.parents}
    left = {parent.id for parent in older.parents if parent.name not in still_in}
    in_reach = _goes_with_any(newer._replace(parents=()), (threat for id_, threat in threats if id_ not in left))
    return not in_reach or not newer.parents or not _keepers(newer) <= _keepers(older)


def is_exposed(file: Subject, threats: Collection[tuple[int, Threat]]) -> bool:
    """Whether it would go with its datasets."""
    lasting = tuple(parent for parent in file.parents if parent.id not in dict(threats))
    return _goes_with_any(file._replace(parents=lasting), (threat for _, threat in threats))


def _goes_with_any(file: Subject, threats: Iterable[Threat]) -> bool:
    """Its rules may have ended by then."""
    return any(ending.judge(file._replace(rules=()), ending.for_members(threat.order)).clear for threat in threats)


def _is_no_later(later: Threat, threat: Threat) -> bool:
    if not later.begins:
        return True
    same = later.rule == threat.rule and later.locked <= threat.locked
    return same and threat.begins is not None and later.begins <= threat.begins


def _verdict(subject: Subject, threat: Threat) -> Verdict:
    """As it will be once the erasure has begun."""
    ended = ending.rules_ended(subject, threat.order) if threat.begins else []
    staying = tuple(rule for rule in subject.rules if rule.uuid != threat.rule and rule not in ended)
    return ending.judge(subject._replace(rules=staying), threat.order)


def _keepers(file: Subject) -> set[str]:
    """By name, since the two catalogues have given the same ids to different things."""
    own_rules = (rule for rule in file.rules if rule.did == file.id and not rule.draining)
    return {parent.name for parent in file.parents} | set(map(str, own_rules))
