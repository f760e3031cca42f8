"""A sentence's words, taken one phrase at a time. A word that nothing takes is an error, so none is ever ignored."""

import re
from collections.abc import Iterable

from kestrel.model.errors import InvalidObject
from kestrel.model.spelling import suggestion

_TOKEN = re.compile(r"[,;:]|\d{4}-\d\d-\d\dT[^\s,;]+|[^\s,;:]+")
_SPACED_RELATION = re.compile(r" ?([<>]=?|=) ?")
_ONES = "one two three four five six seven eight nine"
_TEENS = "ten eleven twelve thirteen fourteen fifteen sixteen seventeen eighteen nineteen"
_TENS = "twenty thirty forty fifty sixty seventy eighty ninety"
_NUMBERS = {word: number for number, word in enumerate(f"{_ONES} {_TEENS}".split(), start=1)}
_NUMBERS |= {
    f"{ten}{joint}{one}".strip(" -"): 10 * tens + ones
    for tens, ten in enumerate(_TENS.split(), start=2)
    for ones, one in enumerate(["", *_ONES.split()])
    for joint in " -"
}
_NUMBERS |= {"a single": 1, "one single": 1, "a": 1, "an": 1}
_LONGEST_FIRST = sorted(_NUMBERS, key=len, reverse=True)
_KEYWORDS = (
    *_ONES.split(), *_TEENS.split(), *_TENS.split(),
    "a", "after", "and", "another", "anywhere", "at", "but", "copies", "copy", "delete", "different", "disk", "except",
    "for", "forever", "in", "keep", "not", "of", "on", "or", "outside", "plus", "replica", "replicas", "sites", "tape",
    "until", "with", "each", "kept",
)  # fmt: skip


class Words:
    def __init__(self, text: str) -> None:
        text = " ".join(text.split()).removesuffix(".").replace(". ", " . ")
        self._all: list[str] = _TOKEN.findall(_SPACED_RELATION.sub(r"\1", text))
        self._lower = [word.lower() for word in self._all]
        self.position = 0

    def __bool__(self) -> bool:
        return self.position < len(self._all)

    def ahead(self, count: int = 1) -> list[str]:
        """As they were typed."""
        return self._all[self.position : self.position + count]

    def since(self, position: int) -> str:
        return " ".join(self._all[position : self.position]).replace(" ,", ",").replace(" .", ".")[:200]

    def at(self, *phrases: str) -> str | None:
        """The first of the phrases that comes next."""
        for phrase in phrases:
            parts = phrase.split()
            if self._lower[self.position : self.position + len(parts)] == parts:
                return phrase
        return None

    def take(self, *phrases: str) -> str | None:
        if phrase := self.at(*phrases):
            self.position += len(phrase.split())
        return phrase

    def take_any(self, wanted: str) -> str:
        if not self:
            raise self.unexpected(wanted)
        self.position += 1
        return self._all[self.position - 1]

    def number(self) -> int | None:
        if phrase := self.take(*_LONGEST_FIRST):
            return _NUMBERS[phrase]
        word = "".join(self.ahead())
        return int(self.take_any("a number")) if word.isascii() and word.isdecimal() and len(word) < 10 else None

    def unexpected(self, wanted: str, places: Iterable[str] = ()) -> InvalidObject:
        if not self:
            return InvalidObject(f"The sentence ends where {wanted} should follow.")
        [word], known = self.ahead(), (*_KEYWORDS, *places)
        spelt_right = word.lower() in map(str.lower, known) or "=" in word
        hint = "" if spelt_right else suggestion(word, known)
        return InvalidObject(f"Cannot read the sentence at {word[:100]!r}: expected {wanted}.{hint}")


def ambiguous(said: str, reason: str) -> InvalidObject:
    return InvalidObject(f'"{said}" can be read in two ways. {reason}')
