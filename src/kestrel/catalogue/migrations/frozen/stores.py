"""The stores, as the expressions of 0.1 to 0.3 saw them."""

import operator
import re
from collections import defaultdict
from collections.abc import Iterable
from functools import cache
from typing import Any

_TOKEN = re.compile(r"[A-Za-z0-9._-]+(?:(?:[<>]=?|=)[A-Za-z0-9._-]+)?|\S")
_TERM = re.compile(r"([A-Za-z0-9._-]+)(?:([<>]=?|=)(.+))?")
_NUMBER = re.compile(r"-?\d+(\.\d+)?")
_OPERATORS = {"|": operator.or_, "&": operator.and_, "\\": operator.sub}
_COMPARISONS = {"<": operator.lt, "<=": operator.le, ">": operator.gt, ">=": operator.ge}


def _folded(key: str, value: str) -> str:
    return value.lower() if key in ("type", "rse_type") or value.lower() in ("true", "false") else value


class Stores:
    """Takes rows with `id`, `name`, `tape` and `attributes`, and only expressions that were accepted."""

    def __init__(self, rows: Iterable[Any]) -> None:
        self.values: dict[str, dict[str, set[int]]] = defaultdict(lambda: defaultdict(set))
        for row in rows:
            name, kind = row["name"], "tape" if row["tape"] else "disk"
            own = {name: "true", "rse": name, "type": kind, "rse_type": kind, "istape": str(row["tape"])}
            for key, value in ({"site": name} | row["attributes"] | own).items():
                self.values[key][_folded(key, value)].add(row["id"])
        self.matching = cache(lambda expression: self._sequence(_TOKEN.findall(expression)[::-1]))

    def _sequence(self, tokens: list[str]) -> frozenset[int]:
        found = self._term(tokens)
        while tokens and (token := tokens.pop()) != ")":
            found = _OPERATORS[token](found, self._term(tokens))
        return found

    def _term(self, tokens: list[str]) -> frozenset[int]:
        if (token := tokens.pop()) == "(":
            return self._sequence(tokens)
        if not (term := _TERM.fullmatch(token)):  # It is "*".
            return frozenset().union(*self.values.get("rse", {}).values())
        values, wanted = self.values.get(term[1], {}), term[3] or "true"
        if not (compare := _COMPARISONS.get(term[2])):
            return frozenset(values.get(_folded(term[1], wanted), ()))
        return frozenset().union(
            *(ids for value, ids in values.items() if _NUMBER.fullmatch(value) and compare(float(value), float(wanted)))
        )
