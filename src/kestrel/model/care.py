"""The careful side of a setting. A restore keeps that side of the backup's value and a replaced catalogue's."""

from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec

from kestrel.model.links import LinkTerms
from kestrel.model.scratch_marks import parse_marks


class Value(NamedTuple):
    text: str
    parsed: Any


class Care(NamedTuple):
    merge: Callable[[Value, Value], str]  # The backup's comes first.
    blind: str | None = None  # What it becomes if no catalogue can say. None if it grants no trust.
    switch: str | None = None  # The setting that is switched off if the two differ, since neither value is the safer.


def _ours(ours: Value, theirs: Value) -> str:
    return ours.text


def _more(ours: Value, theirs: Value) -> str:
    """None is "never", which is the longest."""
    more = ours.parsed is not None and (theirs.parsed is None or theirs.parsed > ours.parsed)
    return theirs.text if more else ours.text


def _less(ours: Value, theirs: Value) -> str:
    return theirs.text if theirs.parsed < ours.parsed else ours.text


def _shorter_life(ours: Value, theirs: Value) -> str:
    """With none at all, nobody could sign in to mend it."""
    return _less(ours, theirs) if theirs.parsed else ours.text


def _common_stores(ours: Value, theirs: Value) -> str:
    if not ours.text or theirs.text == "*" or f"({theirs.text})" in ours.text.split("&"):
        return ours.text
    return f"({ours.text})&({theirs.text})" if theirs.text and ours.text != "*" else theirs.text


def _common_marks(ours: Value, theirs: Value) -> str:
    own, other = (
        {word.partition("=")[0]: word for word in one.text.replace(",", " ").split()} for one in (ours, theirs)
    )
    both = [
        max(word, other[name], key=lambda one: parse_marks(one).times) for name, word in own.items() if name in other
    ]
    return ours.text if both == list(own.values()) else " ".join(both)


def _all_names(ours: Value, theirs: Value) -> str:
    names = sorted(ours.parsed | theirs.parsed)
    return ours.text if theirs.parsed <= ours.parsed else msgspec.json.encode(names).decode()


def _all_cuts(ours: Value, theirs: Value) -> str:
    """Later terms override earlier ones. So theirs that switch a link on are left out, unless ours cut none."""
    own, other = ([one for one in each.parsed if one.off is not None] for each in (ours, theirs))
    if own == other or not any(one.off for one in other):
        return ours.text
    stated = {(one.source, one.destination): one for one in ours.parsed}
    for one in (one for one in other if one.off or not any(each.off for each in own)):
        ends = one.source, one.destination
        stated[ends] = msgspec.structs.replace(stated.pop(ends, LinkTerms(*ends)), off=one.off)
    return msgspec.json.encode(list(stated.values())).decode()


NEUTRAL = Care(_ours)  # No value of it lets anyone in, or lets data go.
MENDED = Care(_ours)  # The restore sets it by itself.
MORE, LESS, SHORTER_LIFE = Care(_more), Care(_less), Care(_shorter_life)
COMMON_STORES, COMMON_MARKS = Care(_common_stores), Care(_common_marks, blind="")
ALL_NAMES, ALL_CUTS = Care(_all_names), Care(_all_cuts)


def less_or(blind: str) -> Care:
    return Care(_less, blind)


def trust(switch: str) -> Care:
    """For a setting that says whose word on a caller is believed. `switch` turns that off when it is empty."""
    return Care(_ours, switch=switch)
