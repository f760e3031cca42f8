"""The sentence form of a rule: "two copies on tape at different sites, one on disk in Asia, delete after 180 days".

docs/rules.md has the grammar. Every word is either understood or refused.
"""

import re
import unicodedata
from collections import defaultdict
from datetime import timedelta
from typing import NamedTuple

from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIndex
from kestrel.model.rules import Clause
from kestrel.model.spelling import suggestion
from kestrel.model.units import parse_duration

LONGEST = 2000
LONGEST_PLACE = 4  # Words.

_TOKEN = re.compile(r"[,;]|[^\s,;]+")
_TEST = re.compile(r"[A-Za-z0-9._-]+[=<>][A-Za-z0-9._-]+")
_COUNTING = "one two three four five six seven eight nine ten eleven twelve"
_NUMBERS = {word: number for number, word in enumerate(_COUNTING.split(), start=1)} | {"a": 1, "an": 1, "another": 1}
_SEPARATORS = (",", ";", "and", "plus")
_PREPOSITIONS = ("on", "in", "at", "with")
_COPIES = ("copy", "copies", "replica", "replicas")
_KEYWORDS = (
    *_NUMBERS, *_SEPARATORS, *_PREPOSITIONS, *_COPIES,
    "after", "anywhere", "but", "delete", "different", "for", "keep", "not", "or", "outside", "sites",
)  # fmt: skip


class Sentence(NamedTuple):
    clauses: tuple[Clause, ...]
    lifetime: timedelta | None = None
    erases: bool = False  # It said "delete after", not "for".


def parse_sentence(text: str, index: StoreIndex) -> Sentence:
    if len(text) > LONGEST:
        raise InvalidObject(f"A sentence may have {LONGEST:,} characters; this has {len(text):,}.")
    return _Parser(text, index).sentence()


def _folded(text: str) -> str:
    """So that "São Paulo" finds saopaulo, and "North America" north-america."""
    return "".join(
        c for c in unicodedata.normalize("NFKD", text).casefold() if c not in " _-" and not unicodedata.combining(c)
    )


def _places(index: StoreIndex) -> dict[str, dict[frozenset[int], str]]:
    """For each word, the sets of stores that it could mean, each with a term that says so."""
    found: dict[str, dict[frozenset[int], str]] = defaultdict(dict)
    for key in sorted(index.values, key=lambda key: (key != "type", key != "rse", key)):
        for value, stores in index.values[key].items():
            if _TEST.fullmatch(f"{key}={value}") and value not in ("true", "false") and not value[0].isdigit():
                found[_folded(value)].setdefault(frozenset(stores), value if key == "rse" else f"{key}={value}")
    return found


class _Parser:
    def __init__(self, text: str, index: StoreIndex) -> None:
        self._words: list[str] = _TOKEN.findall(text.strip().removesuffix("."))
        self._index = index
        self._places = _places(index)
        self._clauses: list[Clause] = []
        self._bare = False  # Some clause says nothing of where.
        self._ending: tuple[timedelta, bool] | None = None

    def sentence(self) -> Sentence:
        self._part()
        while self._words:
            if not self._take(*_SEPARATORS):
                if self._next() not in ("for", "delete"):
                    raise self._unexpected('a comma, or a place such as "on disk"')
            else:
                self._take("and", "plus")
            self._part()
        if not self._clauses:
            raise InvalidObject('The sentence asks for no copies. Start it like "two copies on disk".')
        if self._bare and len(self._clauses) > 1:
            # "Two copies, one on tape" could mean two or three.
            raise InvalidObject(
                'The clauses of a sentence add up, so each must say where: "one anywhere, one on tape".'
            )
        return Sentence(tuple(self._clauses), *(self._ending or ()))

    def _part(self) -> None:
        self._take("keep")
        if self._take("delete"):
            self._expect("after")
            self._end(erases=True)
        elif self._take("for"):
            self._end(erases=False)
        else:
            self._clause()

    def _end(self, *, erases: bool) -> None:
        if self._ending:
            raise InvalidObject('A sentence may say "for" or "delete after" only once.')
        if not self._words:
            raise self._unexpected("a duration such as 180 days")
        amount = self._words.pop(0)
        amount = str(_NUMBERS.get(amount.lower(), amount))
        unit = self._words.pop(0) if self._words and not amount[-1].isalpha() else ""
        self._ending = parse_duration(f"{amount} {unit}".strip()), erases

    def _clause(self) -> None:
        word = self._next()
        if word not in _NUMBERS and not (word.isascii() and word.isdecimal() and len(word) < 6):
            raise self._unexpected('a number of copies (as in "two copies on disk"), "for" or "delete after"')
        copies = _NUMBERS.get(word) or int(word)
        self._words.pop(0)
        self._take(*_COPIES)
        wanted: list[str] = []
        unwanted: list[str] = []
        distinct, anywhere = False, False
        while True:
            if not self._clauses and [word.lower() for word in self._words[:3]] == [",", "at", "different"]:
                self._take(",")  # After a later clause, it could be meant for them all.
            if self._take("anywhere"):
                anywhere = True
            elif self._take("outside"):
                unwanted.append(self._choice())
            elif self._next() in ("but", "not"):
                self._take("but")
                self._expect("not")
                self._expect(*_PREPOSITIONS)
                unwanted.append(self._choice())
            elif not self._take(*_PREPOSITIONS):
                break
            elif self._take("different"):
                if not self._take("sites"):
                    raise InvalidObject(
                        'Only "at different sites" is understood. To spread copies otherwise, give each a clause: '
                        '"one in Europe, one in Asia".'
                    )
                distinct = True
            else:
                wanted.append(self._choice())
        self._bare |= not (wanted or unwanted or distinct or anywhere)
        self._clauses.append(Clause(copies, "\\".join(["&".join(wanted) or "*", *unwanted]), distinct))

    def _choice(self) -> str:
        terms = [self._place()]
        while self._take("or"):
            self._take(*_PREPOSITIONS)
            terms.append(self._place())
        return terms[0] if len(terms) == 1 else f"({'|'.join(terms)})"

    def _place(self) -> str:
        if _TEST.fullmatch(self._next()):
            self._index.checked(self._words[0])
            return self._words.pop(0)
        for length in range(min(LONGEST_PLACE, len(self._words)), 0, -1):
            said = " ".join(self._words[:length])
            if meanings := self._places.get(_folded(said)):
                if len(meanings) > 1:
                    raise InvalidObject(f"{said!r} could mean {' or '.join(meanings.values())}. Write one of those.")
                del self._words[:length]
                return next(iter(meanings.values()))
        if self._take("the"):
            return self._place()
        raise self._unexpected("a store, or a value of a store's attribute (see `kestrel store show`)")

    def _next(self) -> str:
        return self._words[0].lower() if self._words else ""

    def _take(self, *words: str) -> bool:
        if found := self._next() in words:
            self._words.pop(0)
        return found

    def _expect(self, *words: str) -> None:
        if not self._take(*words):
            raise self._unexpected(" or ".join(f'"{word}"' for word in words))

    def _unexpected(self, wanted: str) -> InvalidObject:
        if not self._words:
            return InvalidObject(f"The sentence ends where {wanted} should follow.")
        word = self._words[0]
        places = [term.rpartition("=")[2] for meanings in self._places.values() for term in meanings.values()]
        known = word.lower() in _KEYWORDS or _folded(word) in self._places or _TEST.fullmatch(word)
        hint = "" if known else suggestion(word, (*_KEYWORDS, *places))
        return InvalidObject(f"Cannot read the sentence at {word[:100]!r}: expected {wanted}.{hint}")
