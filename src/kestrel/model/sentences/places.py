"""Reads the name of a place: a medium, a store, or an attribute's value."""

import re
import unicodedata
from collections import defaultdict
from functools import lru_cache
from typing import NamedTuple

from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIndex
from kestrel.model.sentences.words import Words

LONGEST_PLACE = 4  # Words.
MEDIUM, STORE = "type", "rse"
MEDIA = {"disk": "disk", "disks": "disk", "tape": "tape", "tapes": "tape"}

_MEDIUM_KEYS = (MEDIUM, "rse_type", "istape")
_TEST = re.compile(r"([A-Za-z0-9._-]+)(?:[<>]=?|=)[A-Za-z0-9._-]+")


class Place(NamedTuple):
    key: str  # The attribute that it tests.
    term: str  # As in an expression.
    medium_apart: bool = False  # A store whose name was said with its medium as a word of its own: "Chicago tape".

    @property
    def names_its_medium(self) -> bool:
        return self.key == STORE and any(word in self.term.lower() for word in MEDIA)


def medium(word: str) -> Place:
    return Place(MEDIUM, f"{MEDIUM}={MEDIA[word]}")


def _folded(text: str) -> str:
    """So that "São Paulo" finds saopaulo, and "North America" north-america."""
    return "".join(
        c for c in unicodedata.normalize("NFKD", text).casefold() if c not in " _-" and not unicodedata.combining(c)
    )


class Places:
    def __init__(self, index: StoreIndex) -> None:
        self.index = index
        self.names: set[str] = set()
        # For each name, the sets of stores that it could mean. A number is a name only after its key: "tier 1".
        self._meanings: dict[str, dict[frozenset[int], Place]] = defaultdict(dict)
        for key in sorted(index.values.keys() - _MEDIUM_KEYS, key=lambda key: (key != STORE, key)):
            for value, stores in index.values[key].items():
                if not _TEST.fullmatch(f"{key}={value}") or value in ("true", "false"):
                    continue
                numeric = value.lstrip("-")[:1].isdigit()
                if numeric and value.startswith("-"):  # Folding would lose its sign.
                    continue
                place = Place(key, value if key == STORE else f"{key}={value}")
                self._meanings[_folded(key + value if numeric else value)].setdefault(frozenset(stores), place)
                self.names.add(f"{key} {value}" if numeric else value)

    def read(self, words: Words, beside: Place | None = None) -> Place:
        if place := self.find(words, beside):
            return place
        words.take("the")
        raise words.unexpected("a store, or a value of a store's attribute (see `kestrel store show`)", self.names)

    def find(self, words: Words, beside: Place | None = None) -> Place | None:
        """`beside` is the place before an "or", which lends its key to a number: "tier 1 or 2"."""
        start, word = words.position, "".join(words.ahead())
        if test := _TEST.fullmatch(word):
            self.index.checked(words.take_any("a place"))
            return Place(MEDIUM if test[1] in _MEDIUM_KEYS else test[1], word)
        if beside and word.isdecimal() and word in self.index.values.get(beside.key, ()):
            return Place(beside.key, f"{beside.key}={words.take_any('a place')}")
        place = self._named(words) or (self._named(words) if words.take("the") else None)
        if not place:
            words.position = start
        return place

    def _named(self, words: Words) -> Place | None:
        for length in range(len(words.ahead(LONGEST_PLACE)), 0, -1):
            said = words.ahead(length)
            if not all(word[0].isalnum() for word in said):  # A dash may be meant as "not".
                continue
            if length == 1 and (word := words.take(*MEDIA)):
                return medium(word)
            if meanings := self._meanings.get(_folded("".join(said))):
                if len(meanings) > 1:
                    terms = " or ".join(place.term for place in meanings.values())
                    raise InvalidObject(f"{' '.join(said)!r} could mean {terms}. Write one of those.")
                words.position += length
                [place] = meanings.values()
                return place._replace(medium_apart=place.key == STORE and any(word.lower() in MEDIA for word in said))
        return None

    def attribute(self, words: Words, *, plural: bool) -> str:
        """The key that a noun such as "continents" names."""
        word = "".join(words.ahead()).lower()
        for key in self.index.values.keys() - _MEDIUM_KEYS:
            forms = (f"{key}s", f"{key}es", f"{key.removesuffix('y')}ies") if plural else (key,)
            if word in map(str.lower, forms) and key not in self.index.values[STORE]:
                words.position += 1
                return key
        if words.take("stores" if plural else "store"):
            return STORE
        raise words.unexpected('"sites", or another attribute that stores have, such as "continents"')


@lru_cache(maxsize=2)
def places_of(index: StoreIndex) -> Places:
    return Places(index)
