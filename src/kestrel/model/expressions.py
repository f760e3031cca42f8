"""Store expressions, in Rucio's syntax: terms joined by | & and \\, evaluated strictly from left to right."""

import operator
import re
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import lru_cache
from itertools import product

from kestrel.model.errors import InvalidRSEExpression
from kestrel.model.spelling import is_slip_for, suggestion
from kestrel.model.stores import Store

MAX_LENGTH = 20_000
MAX_NESTING = 32
_OWN_NESTING = 8  # Room for the brackets that Kestrel puts round an expression that it has accepted.
_REMEMBERED = 10_000
_TOKEN = re.compile(r"[A-Za-z0-9._-]+(?:(?:[<>]=?|=)[A-Za-z0-9._-]+)?|\S")
_TERM = re.compile(r"([A-Za-z0-9._-]+)(?:([<>]=?|=)(.+))?")
_NUMBER = re.compile(r"-?\d+(\.\d+)?")
_OPERATORS = {"|": operator.or_, "&": operator.and_, "\\": operator.sub}
_COMPARISONS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}
_CASELESS_KEYS = ("type", "rse_type")
_TYPES = ("disk", "tape")
_FLAGS = {"true": True, "1": True, "false": False, "0": False}
SWITCHES = {"availability_read": "can_read", "availability_write": "can_write", "availability_delete": "can_delete"}

StoreIds = frozenset[int]


def attributes_of(store: Store) -> dict[str, str]:
    """The attributes that expressions see: the store's own, and those that every store has."""
    kind = "tape" if store.tape else "disk"
    return {
        **store.attributes,
        store.name: "true",
        "rse": store.name,
        "site": store.site_name,
        "type": kind,
        "rse_type": kind,
        "istape": str(store.tape).lower(),
    }


def look_alike(these: Mapping[int, Store], those: Mapping[int, Store]) -> bool:
    """Whether every expression finds the same among both."""

    def seen(store: Store) -> object:
        return attributes_of(store), [getattr(store, switch) for switch in SWITCHES.values()]

    return these.keys() == those.keys() and all(
        one is those[id_] or seen(one) == seen(those[id_]) for id_, one in these.items()
    )


def _folded(key: str, value: str) -> str:
    return value.lower() if key in _CASELESS_KEYS or value.lower() in ("true", "false") else value


def of_fair_length(expression: str) -> str:
    """Only for what a user has just typed. Kestrel builds longer text from it, which must never be refused."""
    if len(expression) > MAX_LENGTH:
        raise InvalidRSEExpression(f"An expression may have {MAX_LENGTH:,} characters; this has {len(expression):,}.")
    return expression


class StoreIndex:
    """Answers expressions over one fixed set of stores."""

    def __init__(self, stores: Iterable[Store], removed: Iterable[Store] = ()) -> None:
        self._once_had = {pair for store in removed for pair in attributes_of(store).items()}
        self.values: dict[str, dict[str, set[int]]] = defaultdict(lambda: defaultdict(set))
        ids, stores = set(), list(stores)
        for store in stores:
            ids.add(store.id)
            for key, value in attributes_of(store).items():
                self.values[key][_folded(key, value)].add(store.id)
        self.everything = frozenset(ids)
        self.switched_on = {
            key: frozenset(store.id for store in stores if getattr(store, switch))
            for key, switch in SWITCHES.items()
            if key not in self.values  # An attribute of that name keeps its meaning.
        }
        self._possible = lru_cache(_REMEMBERED)(self._however_switched)
        self._out = lru_cache(_REMEMBERED)(self._switched_out)
        self._found = lru_cache(_REMEMBERED)(lambda text, strict: _Evaluation(self, text, strict=strict).result())

    def checked(self, expression: str) -> StoreIds:
        """For what a user has just typed: an unknown name or key, or an empty result, is refused."""
        found = self._found(of_fair_length(expression), True)
        if not found:
            raise InvalidRSEExpression(f"No store matches {expression!r}.{self._hint(expression)}")
        return found

    def spelled(self, expression: str) -> StoreIds:
        """Like `checked`, for words that will place data: a value that no store has is refused if it looks mistyped.

        Any other may be meant for stores to come, or be left from one that was removed.
        """
        found = self.checked(expression)
        for term in self.idle_terms(expression):
            key, _, value = term.partition("=")
            if (key, value) not in self._once_had and (meant := self._meant(key, value, expression)):
                raise InvalidRSEExpression(
                    f"No store has {term}. Did you mean {' or '.join(meant[:3])}? If not, leave that term out."
                )
        return found

    def _meant(self, key: str, value: str, expression: str) -> list[str]:
        """Nothing if the expression has the other spelling too, or if it would be one of a series, like `diskC`."""
        near = sorted(known for known in self.values[key] if is_slip_for(value, known))
        if not {f"{key}={known}" for known in near}.isdisjoint(_TOKEN.findall(expression)):
            return []
        return [known for known in near if len(near) == 1 or known.lower() == value.lower()]

    def idle_terms(self, expression: str) -> list[str]:
        """Those that give a known key a value which no store has."""
        terms = (token.partition("=") for token in dict.fromkeys(_TOKEN.findall(expression)) if "=" in token)
        return [
            f"{key}={value}"
            for key, _, value in terms
            if key in self.values and _folded(key, value) not in self.values[key]
        ]

    def matching(self, expression: str) -> StoreIds:
        """For an expression that was accepted earlier, whose stores may since have changed or gone.

        It has every store that would match however it were switched. So no switch takes a store from a rule's data.
        """
        return self._possible(expression)

    def at_present(self, expression: str) -> StoreIds:
        """Like `matching`, with the switches as they are now."""
        return self._found(expression, False)

    def switched_out(self, expression: str) -> StoreIds:
        """Those that it would match, or would not exclude, if they were switched otherwise."""
        if not self.switches_in(expression):
            return StoreIds()
        return self._out(expression)

    def _switched_out(self, expression: str) -> StoreIds:
        now = _Evaluation(self, expression, strict=False)
        found = now.result()
        return (self.matching(expression) | now.taken_out) - found - self.excluded(expression)

    def switches_in(self, expression: str) -> list[str]:
        if "availability_" not in expression:
            return []
        keys = {term[1] for token in _TOKEN.findall(expression) if (term := _TERM.fullmatch(token))}
        return sorted(keys & self.switched_on.keys())

    def refuse_switches(self, expression: str, of: str) -> None:
        if keys := self.switches_in(expression):
            raise InvalidRSEExpression(
                f"The stores of {of} cannot depend on the switch {keys[0]}. Leave that term out."
            )

    def _however_switched(self, expression: str) -> StoreIds:
        if not self.switches_in(expression):
            return self.at_present(expression)
        return StoreIds().union(*(way.result() for way in self._ways(expression)))

    def _ways(self, expression: str) -> list["_Evaluation"]:
        """One for each setting of the switches that it names."""
        keys = self.switches_in(expression)
        settings = product((self.everything, StoreIds()), repeat=len(keys))
        return [_Evaluation(self, expression, strict=False, on=dict(zip(keys, on, strict=True))) for on in settings]

    def excluded(self, expression: str) -> StoreIds:
        """The stores that an accepted expression takes out with \\, and does not match, however they are switched."""
        ways = self._ways(expression)
        matched = [way.result() for way in ways]
        return StoreIds.intersection(*(way.taken_out for way in ways)).difference(*matched)

    def _hint(self, expression: str) -> str:
        for term in self.idle_terms(expression):
            key, _, value = term.partition("=")
            return f" No store has {term}.{suggestion(value, self.values[key])}"
        return ""


class _Evaluation:
    def __init__(self, index: StoreIndex, text: str, *, strict: bool, on: Mapping[str, StoreIds] | None = None) -> None:
        self._switched_on = on or index.switched_on
        self._index, self._text, self._strict = index, text, strict
        self._tokens: list[str] = _TOKEN.findall(text)[::-1]
        self.taken_out = StoreIds()

    def result(self) -> StoreIds:
        found = self._sequence(0)
        if self._tokens:
            raise self._error(f"expected | & or \\ before {self._tokens[-1]!r}")
        return found

    def _sequence(self, depth: int) -> StoreIds:
        found = self._term(depth)
        while self._tokens and self._tokens[-1] in _OPERATORS:
            sign, before = self._tokens.pop(), self.taken_out
            found = _OPERATORS[sign](found, term := self._term(depth))
            if sign == "\\":
                self.taken_out = before | term
        return found

    def _term(self, depth: int) -> StoreIds:
        if not self._tokens:
            raise self._error("it ends where a store or an attribute should follow")
        token = self._tokens.pop()
        if token == "*":
            return self._index.everything
        if token == "(":
            if depth == MAX_NESTING + (0 if self._strict else _OWN_NESTING):
                raise self._error(f"brackets may nest {MAX_NESTING} deep")
            found = self._sequence(depth + 1)
            if not self._tokens or self._tokens.pop() != ")":
                raise self._error("a bracket is not closed")
            return found
        if not (term := _TERM.fullmatch(token)):
            raise self._error(f"expected a store or an attribute, not {token!r}")
        if not term[2] and self._tokens and self._tokens[-1] in "=!:":
            raise self._error(f"write {self._as_meant(token)}, with no space, quote or other sign")
        return self._test(term[1], term[2] or "=", term[3] or "true")

    def _as_meant(self, key: str) -> str:
        value = next((token for token in reversed(self._tokens) if _TERM.fullmatch(token)), "VALUE")[:100]
        return f"*\\{key}={value}" if self._tokens[-1] == "!" else f"{key}={value}"

    def _test(self, key: str, relation: str, wanted: str) -> StoreIds:
        if (on := self._switched_on.get(key)) is not None:
            if relation == "=" and wanted.lower() in _FLAGS:
                return on if _FLAGS[wanted.lower()] else self._index.everything - on
            if self._strict:
                raise self._error(f"{key} is a switch, so it equals True or False")
        if self._strict and key not in self._index.values:
            hint = suggestion(key, [*self._index.values, *SWITCHES])
            raise InvalidRSEExpression(f"No store has the name or attribute {key!r}.{hint}")
        values = self._index.values.get(key, {})
        if self._strict and key in _CASELESS_KEYS and relation == "=" and wanted.lower() not in _TYPES:
            # In Rucio it is a free attribute. Here it would match nothing, and so exclude nothing.
            having = (f"{other}={wanted}" for other, known in self._index.values.items() if wanted in known)
            having = (term for term in having if wanted != "true")  # Every store's name has that value.
            hint = f" Did you mean {meant}?" if (meant := min(having, default=None)) else suggestion(wanted, _TYPES)
            raise InvalidRSEExpression(f"No store can have {key}={wanted}: a store's type is disk or tape.{hint}")
        if relation == "=":
            return frozenset(values.get(_folded(key, wanted), ()))
        if not _NUMBER.fullmatch(wanted):
            raise self._error(f"{relation} compares numbers, and {wanted!r} is not one")
        compare = _COMPARISONS[relation]
        return frozenset().union(
            *(ids for value, ids in values.items() if _NUMBER.fullmatch(value) and compare(float(value), float(wanted)))
        )

    def _error(self, reason: str) -> InvalidRSEExpression:
        return InvalidRSEExpression(f"Cannot read the expression {self._text[:200]!r}: {reason}.")
