"""Stopgaps: copies on disk, for those that a file lacks while its rule waits for a tape."""

from collections.abc import Collection
from dataclasses import replace

from kestrel.decisions.files.locking import Relocking
from kestrel.decisions.placing import media
from kestrel.decisions.placing.placement import Placer, Unit
from kestrel.decisions.quota.budget import Budget
from kestrel.model.files import File
from kestrel.model.grid import Grid
from kestrel.model.rules import Rule

WHY = "Its tape cannot take a copy, so a disk has one for now. Let another tape match the rule, or move the rule."


def may_lack_tape(rule: Rule, *, short: bool = False) -> bool:
    return rule.terms.tapes != 0 and bool(short or rule.shortfall or rule.avoid)


def disks(
    grid: Grid,
    placer: Placer,
    relocking: Relocking,
    rule: Rule,
    file: File,
    chosen: Collection[int],
    former: Collection[int],
    budget: Budget,
) -> list[int]:
    """Beside the `chosen` stores. Copies that wait elsewhere count, also where it had them before an undo.

    A disk that has its copy is such a store next time, and so is given up by itself once the rule is met.
    """
    own, size = relocking.locked_at(rule).union(former), file.bytes
    paid = dict.fromkeys(relocking.paid_at(rule), size)
    unit = Unit(file.id, 1, size, dict.fromkeys(file.holders, size), own, paid, kin=min(file.datasets, default=0))
    new = replace(unit, current=())
    coming = {id_ for id_ in chosen if not placer.allows_disk_for(id_) or placer.welcomes(new, id_)}
    staying = coming | own.intersection(file.holders) - grid.dead
    lacking = rule.terms.copies - len(staying)
    left = media.being_left(rule.moves).union(own).difference(chosen)  # It may wait for a tape for other files' sake.
    tapes = placer.tapes_for(replace(unit, current=chosen, leaving=left, placed=True))
    if lacking <= 0 or len(coming & grid.tapes) >= (tapes or 0):
        return []
    unit = replace(unit, barred=relocking.used_by_others(rule, file))  # That would be no copy more.
    return placer.stopgaps(unit, staying, lacking, budget)
