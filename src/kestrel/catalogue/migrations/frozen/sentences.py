"""What a subscription's sentence meant to 0.2 and 0.3, and to 0.1 once 0142 has reworded it and 0385 marked its "or".

Where they both took a sentence they agreed on it. They differ in what they refused as unclear, and since a stored
sentence was accepted, none of those checks is here.
"""

import re
import unicodedata
from collections import defaultdict
from dataclasses import dataclass, field, replace
from datetime import UTC, date, datetime, time
from decimal import Decimal
from itertools import pairwise
from typing import Any, NamedTuple

from kestrel.catalogue.migrations.frozen.stores import Stores

End = float | datetime | None  # Seconds from the making of a rule, a date, or never.

_TOKEN = re.compile(r"[,;:]|\d{4}-\d\d-\d\dT[^\s,;]+|[^\s,;:]+")
_TEST = re.compile(r"([A-Za-z0-9._-]+)(?:[<>]=?|=)[A-Za-z0-9._-]+")
_ONES = "one two three four five six seven eight nine"
_TEENS = "ten eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen"
_TENS = "twenty thirty forty fifty sixty seventy eighty ninety"
_NUMBERS = {word: number for number, word in enumerate(f"{_ONES} {_TEENS}".split(), start=1)}
_NUMBERS |= {
    f"{ten}{joint}{one}".strip(" -"): 10 * tens + ones
    for tens, ten in enumerate(_TENS.split(), start=2)
    for ones, one in enumerate(["", *_ONES.split()])
    for joint in " -"
} | {"a single": 1, "one single": 1, "a": 1, "an": 1}
_UNITS = {"ms": Decimal("0.001"), "s sec second seconds": 1, "min minute minutes": 60, "h hour hours": 3600}
_UNITS |= {"d day days": 86400, "w week weeks": 604800, "month months": 2592000, "y year years": 31536000}
_SECONDS: dict[str, Any] = {word: length for words, length in _UNITS.items() for word in words.split()}
_JOINTS = (*(f"{mark} {word}" for mark in ",;." for word in ("and", "plus")), "and", "plus", ",", ";", ".", ":")
_DATA = (
    *(f"{article} {noun}" for article in ("this", "the") for noun in ("dataset", "container", "file", "data")),
    *("these files", "the files", "its files", "each file", "every file", "all files", "everything"),
)
_PREPOSITIONS = ("on", "in", "at", "with")
_COPIES = ("copy", "copies", "replica", "replicas")
_EXCEPT = ("but not", "and not", "not", "except for", "except", "excluding", "outside of", "outside")
_DIFFERENT = ("different", "separate", "distinct")
_APART = tuple(f"{preposition} {word}" for preposition in _PREPOSITIONS for word in _DIFFERENT)
_EACH_APART = tuple(f"each {preposition} a {word}" for preposition in _PREPOSITIONS for word in _DIFFERENT)
_MEDIA = ("disk", "disks", "tape", "tapes")
_MEDIUM, _STORE = "type", "rse"
_MEDIUM_KEYS = (_MEDIUM, "rse_type", "istape")


class Unreadable(Exception):
    """It names a place that no store has any more, or that has come to mean two things."""


class _Place(NamedTuple):
    key: str
    term: str


@dataclass
class _Choice:
    places: list[_Place]
    follows_or: bool = False

    def only(self, *keys: str) -> bool:
        return all(place.key in keys for place in self.places)

    @property
    def term(self) -> str:
        terms = "|".join(place.term for place in self.places)
        return f"({terms})" if self.places[1:] else terms


@dataclass
class _Wish:
    copies: int
    joint: str = ""
    another: bool = False
    at_least: bool = False
    says_copies: bool = False
    anywhere: bool = False
    wanted: list[_Choice] = field(default_factory=list)
    unwanted: list[_Choice] = field(default_factory=list)
    apart_by: str | None = None
    span: tuple[End] | None = None

    @property
    def media(self) -> list[_Choice]:
        return [one for one in self.wanted if one.only(_MEDIUM)]

    @property
    def locations(self) -> list[_Choice]:
        return [one for one in self.wanted if not one.only(_MEDIUM)]

    @property
    def settles_medium(self) -> bool:
        return any(one.only(_MEDIUM, _STORE) or one.follows_or for one in (*self.wanted, *self.unwanted))

    @property
    def says_where(self) -> bool:
        return bool(self.wanted or self.unwanted or self.apart_by)


def read(sentence: str, stores: Stores, *, or_binds_first: bool) -> list[tuple[dict[str, Any], End]]:
    """Each clause, as a rule stores it, with its end."""
    left, overall = _Reader(sentence, stores, or_binds_first).sentence()
    whole: list[_Wish] = []
    while left:
        head = left.pop(0)
        parts = _parts_of(head, left, stores)
        for before, wish in pairwise(parts or [head, *left[:1]]):
            if not (parts and head.settles_medium):
                _borrow(before, wish)
        del left[: len(parts)]
        if parts and left:
            _borrow(_within(head, parts[-1]), left[0])
        whole += [_within(head, part) for part in parts] or [head]
    found = []
    for wish in whole:
        clause = {"copies": wish.copies, "expression": _expression(wish.wanted, wish.unwanted)}
        if wish.apart_by not in (None, _STORE):
            clause |= {"distinct_sites": True, "apart_by": wish.apart_by}
        found.append((clause, (wish.span or overall)[0]))
    return found


def _expression(wanted: list[_Choice], unwanted: list[_Choice]) -> str:
    groups: list[list[str]] = [[]]
    for one in wanted:
        if one.follows_or:
            groups.append([])
        groups[-1].append(one.term)
    either = "|".join(f"({'&'.join(group)})" if group[1:] else "".join(group) for group in groups)
    return "\\".join([f"({either})" if groups[1:] else "&".join(groups[0]) or "*", *(one.term for one in unwanted)])


def _may_share(one: _Wish, other: _Wish, stores: Stores) -> bool:
    def located(wish: _Wish) -> frozenset[int]:
        if any(choice.follows_or for choice in wish.wanted):
            return stores.matching(_expression(wish.wanted, wish.unwanted))
        return stores.matching(_expression(wish.locations, [no for no in wish.unwanted if not no.only(_MEDIUM)]))

    if one.settles_medium and other.settles_medium:
        first, second = (stores.matching(_expression(wish.wanted, wish.unwanted)) for wish in (one, other))
        if not any(ids & first and ids & second for ids in stores.values[_MEDIUM].values()):
            return False
    return bool(located(one) & located(other))


def _parts_of(head: _Wish, following: list[_Wish], stores: Stores) -> list[_Wish]:
    """The clauses that say where the head's copies go. If today's stores leave that in doubt, they add up."""
    joint = following[0].joint if following else "and"
    parts: list[_Wish] = []
    for wish in following if "and" not in joint else ():
        adds = "plus" in wish.joint or (wish.anywhere and not wish.says_where)
        if adds or not 0 < wish.copies < head.copies or not _may_share(head, wish, stores):
            break
        parts.append(wish)
    may_add = head.anywhere if not head.says_where else joint != "," or any(part.says_copies for part in parts)
    vague = head.at_least or head.joint in ("and", "plus") or not all(part.says_where for part in parts)
    if sum(part.copies for part in parts) == head.copies and (joint == ":" or not (may_add or vague)):
        return parts
    if joint == ":":
        raise Unreadable
    return []


def _within(head: _Wish, part: _Wish) -> _Wish:
    return replace(
        part,
        wanted=[*head.wanted, *(one for one in part.wanted if one not in head.wanted)],
        unwanted=head.unwanted + part.unwanted,
        apart_by=part.apart_by or (head.apart_by if part.copies > 1 else None),
        span=part.span or head.span,
    )


def _borrow(before: _Wish, wish: _Wish) -> None:
    """In "one on tape at CERN and another at Lyon", the other is on tape too."""
    open_to_it = wish.says_where and not (wish.anywhere or wish.settles_medium)
    if open_to_it and (before.locations or before.unwanted or wish.another):
        wish.wanted = before.media + wish.wanted


def _folded(text: str) -> str:
    letters = unicodedata.normalize("NFKD", text).casefold()
    return "".join(c for c in letters if c not in " _-" and not unicodedata.combining(c))


class _Reader:
    def __init__(self, text: str, stores: Stores, or_binds_first: bool) -> None:
        text = " ".join(text.split()).removesuffix(".").replace(". ", " . ")
        self._words: list[str] = _TOKEN.findall(re.sub(r" ?([<>]=?|=) ?", r"\1", text))
        self._at, self._values, self._or_binds_first = 0, stores.values, or_binds_first
        self._names: dict[str, dict[frozenset[int], _Place]] = defaultdict(dict)
        for key in sorted(stores.values.keys() - _MEDIUM_KEYS, key=lambda key: (key != _STORE, key)):
            for value, ids in stores.values[key].items():
                numeric = value.lstrip("-")[:1].isdigit()
                if _TEST.fullmatch(f"{key}={value}") and value not in ("true", "false"):
                    place = _Place(key, value if key == _STORE else f"{key}={value}")
                    if not (numeric and value.startswith("-")):
                        self._names[_folded(key * numeric + value)].setdefault(frozenset(ids), place)

    def sentence(self) -> tuple[list[_Wish], tuple[End]]:
        wishes: list[_Wish] = []
        overall: tuple[End] = (None,)
        joint = ""
        self._take("please")
        self._take("i want", "we want", "i need", "we need", "make", "create", "store", "put")
        while self._ahead():
            start = self._at
            if keep := self._take("keep"):
                self._take(*_DATA)
            if span := self._span():
                overall = span
            else:
                self._at = start + bool(keep)
                wishes.append(self._clause(f"{joint} keep" if keep and joint else joint, first=not wishes))
            if not (joint := self._take(*_JOINTS)) and self._ahead() and not self._next("for"):
                raise Unreadable
        return wishes, overall

    def _ahead(self, count: int = 1) -> str:
        return " ".join(self._words[self._at : self._at + count])

    def _next(self, *phrases: str) -> str:
        return next((phrase for phrase in phrases if self._ahead(phrase.count(" ") + 1).lower() == phrase), "")

    def _take(self, *phrases: str) -> str:
        self._at += len((phrase := self._next(*phrases)).split())
        return phrase

    def _word(self) -> str:
        if not (word := self._ahead()):
            raise Unreadable
        self._at += 1
        return word

    def _number(self) -> int | None:
        if phrase := self._take(*sorted(_NUMBERS, key=len, reverse=True)):
            return _NUMBERS[phrase]
        return int(self._word()) if re.fullmatch("[0-9]{1,9}", self._ahead()) else None

    def _span(self) -> tuple[End] | None:
        if self._take("forever", "for ever", "permanently", "indefinitely"):
            return (None,)
        if self._take("until"):
            if re.fullmatch(r"\d{4}-\d\d-\d\d", text := self._word()):
                return (datetime.combine(date.fromisoformat(text), time(23, 59, 59), UTC),)
            return (datetime.fromisoformat(text),)
        if not self._take("for", "with a lifetime of", "lifetime of", "lifetime"):
            return None
        text = str(1 if self._take("another") else self._word() if (number := self._number()) is None else number)
        quantity = re.fullmatch(r"(\d+(?:\.\d+)?)(\w+)", text if text[-1].isalpha() else text + self._word())
        if not quantity or quantity[2].lower() not in _SECONDS:
            raise Unreadable
        return (float(Decimal(quantity[1]) * _SECONDS[quantity[2].lower()]),)

    def _clause(self, joint: str, *, first: bool) -> _Wish:
        if first and self._take("replicate to", "copy to", "archive to"):
            self._included(wish := _Wish(1, says_copies=True))
        else:
            wish = self._count(joint)
        while True:
            if first and self._next(*(f", {phrase}" for phrase in (*_EXCEPT, *_APART, *_EACH_APART))):
                self._take(",")
            if phrase := self._take(*_APART, *_EACH_APART) or self._as_many(wish):
                wish.apart_by = self._attribute(plural=phrase not in _EACH_APART)
            elif not wish.span and (span := self._span()):
                wish.span = span
            elif phrase := self._take(*_EXCEPT):
                wish.unwanted.append(self._excluded(phrase))
            elif self._take("anywhere"):
                wish.anywhere = True
            elif not self._next("at least") and self._take(*_PREPOSITIONS):
                self._included(wish)
            else:
                return wish

    def _count(self, joint: str) -> _Wish:
        at_least = bool(self._take("at least"))
        another = bool(self._take("another one", "another", "one more", "a second", "the other"))
        if (copies := 1 if another else self._number()) is None:
            raise Unreadable
        wish = _Wish(copies, joint, another, at_least, span=(None,) if self._take("permanent") else None)
        if phrase := self._take(*(f"{word} {noun}" for word in _MEDIA for noun in _COPIES)):
            wish.wanted.append(_Choice([_Place(_MEDIUM, f"type={phrase[:4]}")]))
        if phrase or self._take(*_COPIES):
            wish.says_copies = True
            self._take(*(f"of {data}" for data in _DATA))
        return wish

    def _as_many(self, wish: _Wish) -> str:
        start = self._at
        if self._take(*_PREPOSITIONS) and self._number() == wish.copies and (word := self._take(*_DIFFERENT)):
            return word
        self._at = start
        return ""

    def _attribute(self, *, plural: bool) -> str:
        word = self._word().lower()
        for key in sorted({"site", *self._values} - {*_MEDIUM_KEYS, *self._values[_STORE]}):
            if word in map(str.lower, (f"{key}s", f"{key}es", f"{key.removesuffix('y')}ies") if plural else (key,)):
                return key
        if word not in ("store", "stores"):
            raise Unreadable
        return _STORE

    def _included(self, wish: _Wish) -> None:
        wish.wanted.append(_Choice([place := self._place()]))
        wish.wanted[-1].places += self._list(place.key)
        while self._take("or"):
            last, repeated = wish.wanted[-1], self._take(*_PREPOSITIONS)
            place = self._place(last.places[-1])
            if place.key == _MEDIUM:
                same_kind = last.only(_MEDIUM) and not repeated
            else:
                same_kind = not last.only(_MEDIUM) and (place.key == _STORE) == last.only(_STORE)
            if same_kind or self._or_binds_first:
                last.places.append(place)
            else:
                wish.wanted.append(_Choice([place], follows_or=True))
        if not wish.wanted[-1].only(_MEDIUM, _STORE):
            self._take("sites")

    def _list(self, key: str) -> list[_Place]:
        """The middle of "Geneva, Lyon or Tokyo", if that is what follows."""
        start, found = self._at, []
        while self._take(",") and (place := self._find()) and place.key == key:
            found.append(place)
            if self._next(", or"):
                self._take(",")
            if self._next("or"):
                return found
        self._at = start
        return []

    def _excluded(self, phrase: str) -> _Choice:
        if not phrase.startswith("outside"):
            self._take(*_PREPOSITIONS)
        places = [self._place()]
        while True:
            before = self._at
            if self._take("or", "nor"):
                self._take(*_PREPOSITIONS)
                places.append(self._place(places[-1]))
            elif self._take("and") and not self._next("a", "an") and (place := self._find()):
                places.append(place)
            else:
                self._at = before
                return _Choice(places)

    def _place(self, beside: _Place | None = None) -> _Place:
        if not (place := self._find(beside)):
            raise Unreadable
        return place

    def _find(self, beside: _Place | None = None) -> _Place | None:
        start, word = self._at, self._ahead()
        if test := _TEST.fullmatch(word):
            return _Place(_MEDIUM if test[1] in _MEDIUM_KEYS else test[1], self._word())
        if beside and word.isdecimal() and word in self._values.get(beside.key, ()):
            return _Place(beside.key, f"{beside.key}={self._word()}")
        if not (place := self._named() or (self._find() if self._take("the") else None)):
            self._at = start
        return place

    def _named(self) -> _Place | None:
        for length in range(len(self._ahead(4).split()), 0, -1):
            said = self._ahead(length)
            if length == 1 and (word := self._take(*_MEDIA)):
                return _Place(_MEDIUM, f"type={word[:4]}")
            if meanings := self._names.get(_folded(said)):
                if len(meanings) > 1:
                    raise Unreadable
                self._at += length
                return next(iter(meanings.values()))
        return None
