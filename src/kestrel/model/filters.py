"""Subscriptions' filters, in Rucio's form: every key must match, and any item of a list may.

Patterns are anchored at the start only. RE2 runs them, so matching takes time in proportion to the text, whatever the
pattern, and one pass over a value serves every subscription.
"""

import difflib
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import lru_cache
from typing import Any, NamedTuple, cast

import re2

from kestrel.model.errors import InvalidObject, KestrelError, UnsupportedOperation
from kestrel.model.metadata import BUILT_IN, as_text, check_settable

LARGEST_PROGRAM = 20_000  # RE2's instructions for one pattern.
OWN_KEYS = ("pattern", "excluded_pattern", "scope", "account", "did_type")
# Rucio's columns, which its users filter on before any data has them.
_USUAL_KEYS = ("project", "datatype", "run_number", "stream_name", "prod_step", "version", "campaign", "phys_group")
_UNSUPPORTED = {"min_avg_file_size", "max_avg_file_size", "split_rule", *BUILT_IN} - {"account"}
_UNSET = "None"
_FLAGS = ("true", "True"), ("false", "False")
_READ_OTHERWISE = re.compile(r"\{,\d*\}")  # A repeat to Python, and plain text to RE2.


class Candidate(NamedTuple):
    id: int
    scope: str
    name: str
    kind: str
    account: str
    metadata: Mapping[str, object]

    def texts(self) -> dict[str, tuple[str, ...]]:
        """The spellings of each key's value."""
        facts = dict(zip(OWN_KEYS, (self.name, self.name, self.scope, self.account, self.kind), strict=True))
        values = {key: as_text(value) for key, value in self.metadata.items()}
        spelt = {key: next((both for both in _FLAGS if text in both), (text,)) for key, text in values.items()}
        return spelt | {key: (text,) for key, text in facts.items()}


class Filter:
    """Raises the reason if it cannot be run, or could never match."""

    def __init__(self, given: Mapping[str, Any]) -> None:
        self.patterns: dict[str, list[str]] = {}
        self.if_unset: set[str] = set()  # Keys that a collection may lack.
        for key, value in given.items():
            if key in _UNSUPPORTED:
                if value is not False:
                    raise UnsupportedOperation(f"Kestrel does not support the filter key {key!r}. Nothing was changed.")
                continue
            if key not in OWN_KEYS:
                check_settable(key)
            if value == [] and key != "excluded_pattern":
                raise InvalidObject(f"The filter on {key} has no values, so nothing could match it.")
            self.patterns[key] = [_pattern(key, one) for one in (value if isinstance(value, list) else [value])]
            # To Rucio an unset key has the value None. But ".*" goes on meaning any value that is set.
            if key not in OWN_KEYS and any(_UNSET in one and re2.match(one, _UNSET) for one in self.patterns[key]):
                self.if_unset.add(key)

    @property
    def metadata_keys(self) -> list[str]:
        return [key for key in self.patterns if key not in OWN_KEYS]


def fault_of(given: Mapping[str, Any]) -> str | None:
    """Why a stored filter cannot be run, if it cannot."""
    try:
        Filter(given)
    except KestrelError as refusal:
        return f"It matches nothing until its filter is changed. {refusal.message}"
    return None


def _pattern(key: str, value: object) -> str:
    text = _UNSET if value is None else as_text(value)
    if key == "did_type" and (text := text.lower()) not in ("dataset", "container"):
        raise InvalidObject("A subscription's did_type is DATASET or CONTAINER.")
    pattern: str = re2.escape(text) + "$" if key == "account" or not isinstance(value, str) else text
    if isinstance(size := _size(pattern), str):
        raise InvalidObject(
            f"The filter on {key} is not a regular expression that Kestrel can run: {size[:200]}. "
            "It takes RE2's syntax, with no look-around or back-references. To leave names out, use excluded_pattern."
        )
    return pattern


def _options(memory: int = 8 << 20) -> re2.Options:
    options = re2.Options()
    options.log_errors, options.never_capture, options.max_mem = False, True, memory
    return options


@lru_cache(maxsize=100_000)
def _size(pattern: str) -> int | str:
    """Its instructions, or why it cannot be run."""
    if _READ_OTHERWISE.search(pattern):
        return "a repeat needs its lower bound, as in {0,3}"
    try:
        size: int = re2.compile(pattern, _options()).programsize
    except re2.error as error:
        return error.args[0].decode(errors="replace") if isinstance(error.args[0], bytes) else str(error)
    return size if size <= LARGEST_PROGRAM else "it is too large"


def check_spelling(unused: Iterable[str], used: Collection[str]) -> None:
    """A key that no data has yet may be meant for data to come, unless it is a slip away from a key that is known."""
    known = {key.lower(): key for key in (*used, *_USUAL_KEYS, *OWN_KEYS)}
    for key in unused:
        if key not in _USUAL_KEYS and (close := difflib.get_close_matches(key.lower(), known, n=1, cutoff=0.8)):
            raise InvalidObject(
                f"No data has the metadata key {key!r}. Did you mean {known[close[0]]}? "
                "If not, set it on some DID first."
            )


class _Patterns:
    """All that the filters ask of one key."""

    def __init__(self, owners: Mapping[str, list[int]]) -> None:
        self._owners = [[], *owners.values()]
        self._set = re2.Set.MatchSet(_options((8 << 20) + 1000 * sum(int(_size(one)) for one in owners)))
        for pattern in ("", *owners):  # The first always matches, which tells a failure from no match.
            self._set.Add(pattern)
        self._set.Compile()

    def met_by(self, texts: Iterable[str]) -> Iterator[int]:
        for text in texts:
            if not (found := cast("list[int] | None", self._set.Match(text))):
                raise MemoryError("RE2 could not finish a match.")
            for position in found:
                yield from self._owners[position]


class Matcher:
    """Finds the filters that a collection matches, without trying each of them."""

    def __init__(self, filters: Mapping[int, Filter]) -> None:
        owners: dict[str, dict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
        self._if_unset: dict[str, list[int]] = defaultdict(list)
        for id_, one in filters.items():
            for key, patterns in one.patterns.items():
                for pattern in patterns:
                    owners[key][pattern].append(id_)
            for key in one.if_unset:
                self._if_unset[key].append(id_)
        self._keys = {key: _Patterns(patterns) for key, patterns in owners.items()}
        self.metadata_keys = self._keys.keys() - set(OWN_KEYS)
        self._needed = {id_: len(one.patterns.keys() - {"excluded_pattern"}) for id_, one in filters.items()}
        self._always = {id_ for id_, needed in self._needed.items() if not needed}

    def matching(self, candidate: Candidate) -> set[int]:
        texts = candidate.texts()
        met = {key: set(self._keys[key].met_by(texts[key])) for key in texts if key in self._keys}
        excluded = met.pop("excluded_pattern", set())
        counts: Counter[int] = Counter()
        for ids in (*met.values(), *(ids for key, ids in self._if_unset.items() if key not in texts)):
            counts.update(ids)
        return (self._always | {id_ for id_, count in counts.items() if count == self._needed[id_]}) - excluded
