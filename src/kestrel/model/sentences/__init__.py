"""The sentence form of a rule: "two copies on tape at different sites, one on disk in Asia, delete after 180 days".

docs/sentences.md has the grammar. A sentence gets its plain meaning or is refused.
"""

import re
from datetime import UTC, datetime, timedelta
from itertools import pairwise
from typing import NamedTuple

from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIndex
from kestrel.model.rules import Clause, ClauseLifetimes
from kestrel.model.sentences.clauses import ClauseReader, Wish
from kestrel.model.sentences.lifetimes import DATA, FOREVER, OF_A_NOUN, ONE, SEVERAL, Span, read_erasure, read_span
from kestrel.model.sentences.neighbours import resolved
from kestrel.model.sentences.places import places_of
from kestrel.model.sentences.words import Words, ambiguous

LONGEST = 2000

_JOINTS = (*(f"{mark} {word}" for mark in ",;." for word in ("and", "plus")), "and", "plus", ",", ";", ".", ":")
_ENDS_IN_A_NUMBER = re.compile(r"(\D.*[=<>-])?\d+")
_MAKING = ("make", "create", "store", "put")
_OPENINGS = ("i want", "we want", "i need", "we need", *_MAKING)
_COPIES_OR_DATA = 'To end copies, say "for 30 days". To erase the data, say "delete the data after 30 days".'


class Sentence(NamedTuple):
    clauses: tuple[Clause, ...]
    lifetime: timedelta | None = None
    erases: bool = False  # It said "delete after", not "for".
    clause_lifetimes: ClauseLifetimes = None
    ends: tuple[timedelta | datetime | None, ...] = ()  # Of each clause, as it was said.
    of_contents: bool = False  # It said "delete the data" or the like, which a container's erasure does not do.

    @property
    def dated(self) -> bool:
        return any(isinstance(end, datetime) for end in self.ends)

    @classmethod
    def lasting(cls, clauses: tuple[Clause, ...], lengths: list[timedelta]) -> "Sentence":
        """The rule lasts as long as its longest clause."""
        longest = max(lengths)
        own = tuple(length if length < longest else None for length in lengths)
        return cls(clauses, None if longest == FOREVER else longest, False, own if min(lengths) < longest else None)


def parse_sentence(text: str, index: StoreIndex, now: datetime | None = None) -> Sentence:
    if len(text) > LONGEST:
        raise InvalidObject(f"A sentence may have {LONGEST:,} characters; this has {len(text):,}.")
    wishes, overall = _read(Words(text), index, now or datetime.now(UTC))
    if not wishes:
        raise InvalidObject('The sentence asks for no copies. Start it like "two copies on disk".')
    for before, wish in pairwise(wishes):
        if wish.span not in (None, Span(FOREVER)) and not before.span and not wish.stands_alone:
            raise ambiguous(
                f"{before.said} ... {wish.said}",
                'If the lifetime is for all, put it last, after a comma. If not, say "forever" for the other copies.',
            )
    if overall and overall.pronoun:
        overall = _of_a_pronoun(overall, wishes)
    elif overall and overall.erases and not overall.of_the_data and any(wish.sent for wish in wishes):
        raise ambiguous("delete after", _COPIES_OR_DATA)
    wishes = resolved(wishes, index)
    if overall and all(wish.span for wish in wishes):
        raise InvalidObject('A clause may be given its end only once: by "for", "until", "forever" or "delete after".')
    overall = overall or Span(FOREVER)
    spans = [wish.span or overall for wish in wishes]
    if any(span.length > overall.length for span in spans):
        raise InvalidObject("A clause cannot last longer than the whole sentence. Give each clause its own lifetime.")
    sentence = Sentence.lasting(tuple(wish.clause for wish in wishes), [span.length for span in spans])
    ends = tuple(span.date or (None if span.length == FOREVER else span.length) for span in spans)
    return sentence._replace(erases=overall.erases, ends=ends, of_contents=overall.of_contents)


def _read(words: Words, index: StoreIndex, now: datetime) -> tuple[list[Wish], Span | None]:
    """The clauses, and the end that is given for them all, first or last."""
    places = places_of(index)
    reader, wishes = ClauseReader(words, places, now), list[Wish]()
    overall, leading, joint = None, False, ""
    words.take("please")
    opening = words.take(*_OPENINGS)
    while True:
        start = words.position
        keep = words.take("keep")
        pronoun = words.take(*ONE, *SEVERAL) if keep and not words.take(*DATA) else None
        describes = words.at(*OF_A_NOUN)
        if span := read_erasure(words) or read_span(words, now):
            if overall:
                raise InvalidObject('A sentence may say "for" or "delete after" only once for all its clauses.')
            overall, leading = span._replace(pronoun=span.pronoun or pronoun), not wishes
            if describes and span.length != FOREVER and _are_unlike(wishes, index):
                raise ambiguous(
                    words.since(start),
                    'For all the copies, end with ", for 30 days". For some, say "forever" for the others.',
                )
            if wishes and (words or not _reaches_all(wishes, joint, span.of_the_data)):
                raise ambiguous(
                    words.since(start),
                    'For all the copies, say it only once, last, after a comma or "and". For one clause, say '
                    '"for 30 days" with no comma before it.',
                )
        else:
            if keep:
                words.position = start + 1
            wishes += reader.read(f"{joint} keep" if keep and joint else joint, first=not wishes)
            wishes[0].sent |= opening in _MAKING
            if leading and (wishes[-1].span or (len(wishes) > 1 and wishes[-1].stands_alone)):
                raise ambiguous(wishes[-1].said, "Put each lifetime after its own clause.")
        if not words:
            return wishes, overall
        before = words.position - 1
        after_number = _ENDS_IN_A_NUMBER.fullmatch(words.since(before))
        joint = words.take(*_JOINTS) or ""
        if after_number and joint == "and" and words.ahead() and words.ahead()[0].isdecimal():  # "At tier 0 and 1".
            raise ambiguous(
                f"{words.since(before)} {words.ahead()[0]}", 'For a choice say "or". For more copies say "plus".'
            )
        if not joint and not words.at("delete", "then delete", "for"):
            raise words.unexpected('a comma, or a place such as "on disk"', places.names)
        if joint == ":" and len(wishes) > 1:
            raise InvalidObject("A colon may follow only the first clause, to say where its copies go.")


def _of_a_pronoun(span: Span, wishes: list[Wish]) -> Span:
    """To "delete it" erases only where no copy can be meant. Where only the copies can, it just ends them."""
    one = span.pronoun in ONE
    clauses = [wish for wish in wishes if not wish.implied and (wish.copies == 1 and not wish.each) == one]
    data = any(wish.data and wish.data.endswith(("files", *SEVERAL)) != one for wish in wishes)
    unnamed = one and not any(wish.data for wish in wishes)  # "It" may then be what the rule is on.
    said = sum(not wish.repeats for wish in wishes)
    copies = bool(clauses) or (not one and said > 1)
    if (
        ((clauses or one or wishes[0].implied) and said > 1)
        or (span.erases and (wishes[0].sent or (data and copies)))
        or not (unnamed or data or copies)
    ):
        raise ambiguous(f"{'delete' if span.erases else 'keep'} {span.pronoun}", _COPIES_OR_DATA)
    return span._replace(erases=span.erases and not copies)


def _are_unlike(wishes: list[Wish], index: StoreIndex) -> bool:
    """Whether the clauses that were said differ in form or in medium, and so may well differ in their ends."""
    said, disks = [wish for wish in wishes if not wish.repeats], index.matching("type=disk")
    return len({(wish.implied, disks.isdisjoint(index.matching(wish.expression))) for wish in said}) > 1


def _reaches_all(wishes: list[Wish], joint: str, of_the_data: bool) -> bool:
    """Whether a lifetime that comes last, after that joint, is plainly for every clause and not for the last alone."""
    apart = [wish for wish in wishes[1:] if wish.stands_alone]
    if not apart:
        return bool(joint) or len(wishes) == 1
    listed = joint.startswith(";") and all(wish.joint.startswith(";") for wish in apart)
    return listed or (joint.startswith((";", ".")) and of_the_data)
