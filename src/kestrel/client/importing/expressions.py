"""Puts Rucio's store expressions into Kestrel's words, and lets none through that would choose another store."""

import re
from collections.abc import Collection, Iterable, Mapping

from kestrel.client.importing.job import Job
from kestrel.client.importing.ledger import Comparison
from kestrel.model.errors import InvalidObject, InvalidRSEExpression, KestrelError
from kestrel.model.expressions import StoreIndex
from kestrel.model.names import check_store_word
from kestrel.model.stores import COMPUTED_ATTRIBUTES, Store

_TERM = re.compile(r"([A-Za-z0-9._-]+)((?:[=<>][A-Za-z0-9._-]+)?)")
_COLUMNS = ("rse", "rse_type")  # In an expression they mean the same in both, whatever attribute has their name.
_RENAMING = "new name of attribute "
SHOWN = 5


class Renaming(dict[str, str]):
    """Attributes' new names. Those that Kestrel computes always get one, and a repeat remembers those given before."""

    def __init__(self, job: Job, given: Mapping[str, str]) -> None:
        earlier = {
            thing.removeprefix(_RENAMING): new for thing, new in job.taken.items() if thing.startswith(_RENAMING)
        }
        super().__init__({key: f"rucio_{key}" for key in COMPUTED_ATTRIBUTES} | earlier | dict(given))
        self._job, self._given = job, given

    def settle(self, in_use: Collection[str]) -> None:
        """Refuses names that would merge two of the attributes that Rucio's stores have."""
        for old, new in self._given.items():
            check_store_word(new)
            if old not in in_use:
                raise InvalidObject(f"No RSE has the attribute {old!r}. Nothing was imported.")
        for old in filter(self.__contains__, in_use):
            if self[old] in (*COMPUTED_ATTRIBUTES, *(self.key(other) for other in in_use if other != old)):
                raise InvalidObject(
                    f"The attribute {old} cannot become {self[old]}, since that name is taken. "
                    f"Nothing was imported. Choose another: --rename {old}=NAME"
                )
        self._job.taken.note({_RENAMING + old: new for old, new in self._given.items()})
        self._job.ledger.renamed = {old: new for old, new in self.items() if old in in_use and old != new}

    def key(self, key: str) -> str:
        return self.get(key, key)

    def expression(self, text: str) -> str:
        return _TERM.sub(lambda term: term[0] if term[1] in _COLUMNS else self.key(term[1]) + term[2], text)


class Expressions:
    """Rucio itself says what an expression picks there."""

    def __init__(self, job: Job, renaming: Renaming, stores: Iterable[Store], in_rucio: Collection[str]) -> None:
        self._job, self.renaming, self._in_rucio = job, renaming, set(in_rucio)
        self._stores = {store.id: store for store in stores}
        self._index = StoreIndex(self._stores.values())
        self._theirs: dict[str, set[str]] = {}
        self._compared: dict[tuple[str, str], Comparison] = {}

    def translated(self, theirs: str, *, for_limit: bool = False, also: Iterable[str] = ()) -> str:
        """It may pick stores that Rucio does not have: an operator has labelled those to be picked."""
        ours = self.renaming.expression(theirs)
        if others := [name for name in self.compare(theirs, ours).only_kestrel if name in self._in_rucio]:
            raise InvalidRSEExpression(f"It was left out, since {ours} picks {_some(others)} here, and not in Rucio.")
        ours = "|".join([ours, *sorted(also)])
        if for_limit:
            self._index.refuse_switches(ours, "a limit")
        (self._index.checked if for_limit else self._index.spelled)(ours)
        return ours

    def switched_out(self, theirs: str) -> set[str]:
        """The stores that it would pick if they were switched otherwise."""
        if not self._index.switches_in(ours := self.renaming.expression(theirs)):
            return set()
        return {self._stores[id_].name for id_ in self._index.matching(ours) - self._index.at_present(ours)}

    def require_store(self, name: str) -> None:
        """So that a dry run foresees the refusal."""
        self._index.checked(name)

    def agrees(self, theirs: str, ours: str) -> bool:
        """Whether words that Kestrel has already pick none of Rucio's stores but those that Rucio's words do."""
        here = self._picked_here(ours) - self.switched_out(theirs)
        return here & self._in_rucio == self._picked_there(theirs) & self._picked_here("*")

    def _picked_there(self, expression: str) -> set[str]:
        if expression not in self._theirs:
            try:
                self._theirs[expression] = {
                    one["rse"] for one in self._job.rucio.values("/rses/", expression=expression)
                }
            except InvalidRSEExpression:  # So Rucio says that it picks none.
                self._theirs[expression] = set()
        return self._theirs[expression]

    def _picked_here(self, expression: str) -> set[str]:
        try:
            return {self._stores[id_].name for id_ in self._index.at_present(expression)}
        except KestrelError:
            return set()

    def compare(self, theirs: str, ours: str) -> Comparison:
        if (theirs, ours) not in self._compared:
            there, here = self._picked_there(theirs), self._picked_here(ours) - self.switched_out(theirs)
            found = Comparison(theirs, ours, sorted(there & here), sorted(there - here), sorted(here - there))
            self._compared[theirs, ours] = found
            self._job.ledger.expressions.append(found)
            others = [name for name in found.only_kestrel if name in self._in_rucio]
            sides = (("Rucio", found.only_rucio), ("Kestrel", others))
            if differences := [f"Only in {side} does it pick {_some(names)}." for side, names in sides if names]:
                self._job.ledger.problems[f"expression {theirs}"] = " ".join(differences)
        return self._compared[theirs, ours]


def _some(names: list[str]) -> str:
    return ", ".join(names[:SHOWN]) + (f" and {len(names) - SHOWN:,} more" if len(names) > SHOWN else "")
