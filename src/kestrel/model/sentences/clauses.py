"""Reads one clause, such as "two copies on tape at different sites", with no regard to its neighbours."""

from dataclasses import dataclass, field, replace
from datetime import datetime
from itertools import combinations, pairwise

from kestrel.model.errors import InvalidObject
from kestrel.model.rules import Clause
from kestrel.model.sentences.lifetimes import DATA, FOREVER, ONE, SEVERAL, Span, read_span
from kestrel.model.sentences.places import MEDIA, MEDIUM, STORE, Place, Places, medium
from kestrel.model.sentences.words import Words, ambiguous

_PREPOSITIONS = ("on", "in", "at", "with")
_COPIES = ("copy", "copies", "replica", "replicas")
_EACH_PLACE = 'Give each place its own number ("one on disk and one on tape"), or leave a choice with "or".'
_ANOTHER = ("another one", "another", "one more", "a second", "the other")
_EXCEPT = ("but not", "and not", "not", "except for", "except", "excluding", "outside of", "outside")
_DIFFERENT = ("different", "separate", "distinct")
_APART = tuple(f"{preposition} {word}" for preposition in _PREPOSITIONS for word in _DIFFERENT)
_EACH_APART = tuple(f"each {preposition} a {word}" for preposition in _PREPOSITIONS for word in _DIFFERENT)
_SEND = ("replicate", "copy", "archive")
_EACH = tuple(form.format(word) for word in ("on", "in", "at") for form in ("each {}", "{} each of"))


@dataclass
class Condition:
    """Any one of these places."""

    places: list[Place]
    follows_or: bool = False

    @property
    def keys(self) -> set[str]:
        return {place.key for place in self.places}

    @property
    def is_medium(self) -> bool:
        return self.keys == {MEDIUM}

    @property
    def settles_medium(self) -> bool:
        return self.keys <= {MEDIUM, STORE}

    @property
    def term(self) -> str:
        terms = [place.term for place in self.places]
        return terms[0] if len(terms) == 1 else f"({'|'.join(terms)})"


@dataclass
class Wish:
    """A clause as it was said."""

    copies: int
    joint: str = ""  # What stood before it, such as ", and".
    said: str = ""
    another: bool = False
    at_least: bool = False
    says_copies: bool = False
    anywhere: bool = False
    wanted: list[Condition] = field(default_factory=list)
    unwanted: list[Condition] = field(default_factory=list)
    apart_by: str | None = None
    span: Span | None = None
    data: str | None = None  # The words by which it names the data.
    implied: bool = False  # It names no copy, as in "keep it on tape".
    sent: bool = False  # Its verb makes a copy, as in "copy it to Lyon".
    each: bool = False  # It is for one of the places in "one each at Lyon and Tokyo".
    repeats: bool = False  # For a later one of those.

    @property
    def stands_alone(self) -> bool:
        """It is said as a sentence of its own, so a lifetime at its end does not plainly reach the clauses before."""
        return self.joint.startswith((";", ".")) or self.joint.endswith("keep")

    @property
    def media(self) -> list[Condition]:
        return [one for one in self.wanted if one.is_medium]

    @property
    def locations(self) -> list[Condition]:
        return [one for one in self.wanted if not one.is_medium]

    @property
    def settles_medium(self) -> bool:
        return any(one.settles_medium or one.follows_or for one in (*self.wanted, *self.unwanted))

    @property
    def medium_in_a_name(self) -> bool:
        return any(place.medium_apart for one in self.wanted for place in one.places)

    @property
    def says_where(self) -> bool:
        return bool(self.wanted or self.unwanted or self.apart_by)

    @property
    def expression(self) -> str:
        return expression_of(self.wanted, self.unwanted)

    @property
    def clause(self) -> Clause:
        apart = self.apart_by not in (None, STORE)
        return Clause(self.copies, self.expression, apart, self.apart_by if apart and self.apart_by else "site")


def expression_of(wanted: list[Condition], unwanted: list[Condition]) -> str:
    return "\\".join([_either(wanted), *(one.term for one in unwanted)])


def _alternatives(wanted: list[Condition]) -> list[list[Condition]]:
    groups: list[list[Condition]] = [[]]
    for one in wanted:
        if one.follows_or:
            groups.append([])
        groups[-1].append(one)
    return groups


def _either(wanted: list[Condition]) -> str:
    groups = _alternatives(wanted)
    terms = ["&".join(one.term for one in group) or "*" for group in groups]
    if len(groups) == 1:
        return terms[0]
    return f"({'|'.join(f'({term})' if len(group) > 1 else term for term, group in zip(terms, groups, strict=True))})"


class ClauseReader:
    def __init__(self, words: Words, places: Places, now: datetime) -> None:
        self._words, self._places, self._now = words, places, now

    def read(self, joint: str, *, first: bool) -> list[Wish]:
        """Several, if it says "each"."""
        start = self._words.position
        verb = self._words.take(*_SEND) if first else None
        wish = (self._implied(verb) if first else None) or self._count(joint, first=first)
        closed = False  # After "not on tape", a further "in Asia" could be either inside the "not" or outside it.
        while True:
            # After a later clause, what follows a comma could be meant for them all.
            comma = (f", {phrase}" for phrase in (*_EXCEPT, *_APART, *_EACH_APART))
            if first and self._words.at(*comma):
                self._words.take(",")
            if self._apart(wish) or self._span(wish):
                continue
            if self._words.at(*_EACH) and not wish.implied:
                return self._at_each(wish, start)
            if phrase := self._words.take(*_EXCEPT):
                wish.unwanted.append(self._excluded(phrase))
                closed = closed or not phrase.startswith("outside")
            elif self._words.take("anywhere"):
                wish.anywhere = True
            elif self._words.at(*_PREPOSITIONS) and not self._words.at("at least"):
                self._words.take(*_PREPOSITIONS)
                self._included(wish)
                if closed:
                    raise ambiguous(self._words.since(start), "Say where the copies go before where they do not.")
            else:
                break
        wish.said = self._words.since(start)
        if verb == "archive" and not wish.settles_medium:
            raise ambiguous(wish.said, 'Add "on tape" or "on disk".')
        self._check_alternatives(wish)
        return [wish]

    def _implied(self, verb: str | None) -> Wish | None:
        """The one copy of "replicate it to Lyon" or "keep this dataset on tape"."""
        words = self._words
        data = words.take(*DATA, *ONE, *SEVERAL) if words.position else None
        if not (verb or data):
            return None
        wish = Wish(1, says_copies=True, data=data, implied=True, sent=bool(verb))
        if verb and words.take("to"):
            self._included(wish)
        elif verb or not words.at(*_PREPOSITIONS):
            raise words.unexpected('"to"' if verb else 'a place such as "on disk"')
        return wish

    def _at_each(self, wish: Wish, start: int) -> list[Wish]:
        """From "each" on. The places share a medium and a lifetime. Anything more might be for the last alone."""
        words, matching = self._words, self._places.index.matching
        words.take(*_EACH)
        places = [self._places.read(words)]
        if places[0].key == MEDIUM and not wish.wanted and words.take("in", "at"):
            wish.wanted, places = [Condition(places)], [self._places.read(words)]
        while not words.take("and", ", and"):
            if not words.take(","):
                raise words.unexpected('"and", as in "one copy each at Lyon and Tokyo"')
            places.append(self._places.read(words, places[-1]))
        repeated = words.take("on", "in", "at")
        places.append(self._places.read(words, places[-1]))
        plain = wish.wanted == wish.media and not (wish.unwanted or wish.apart_by or wish.anywhere or wish.another)
        of_media = [place.key == MEDIUM for place in places]
        if not (wish.wanted or repeated or any(of_media)) and (said := words.take(*(f"on {one}" for one in MEDIA))):
            wish.wanted = [Condition([medium(said.split()[1])])]
        self._span(wish)
        wish.said, wish.each = words.since(start), True
        if (
            not plain
            or any(one.follows_or for one in wish.wanted)
            or (any(of_media) and (wish.wanted or not all(of_media)))
            or (any(place.medium_apart for place in places) and not all(place.names_its_medium for place in places))
            or any(matching(one.term) & matching(other.term) for one, other in combinations(places, 2))
        ):
            raise ambiguous(wish.said, "Give each place a clause of its own.")
        first, *others = (replace(wish, wanted=[*wish.wanted, Condition([place])]) for place in places)
        for one in first, *others:
            self._check_alternatives(one)
        return [first, *(replace(one, joint=", and", repeats=True) for one in others)]

    def _count(self, joint: str, *, first: bool) -> Wish:
        words = self._words
        at_least = bool(words.take("at least"))
        another = not first and bool(words.take(*_ANOTHER))
        if (copies := 1 if another else words.number()) is None:
            refusal = words.unexpected('a number of copies (as in "two copies on disk"), "for" or "delete after"')
            raise refusal if first else InvalidObject(f"{refusal.message} {_EACH_PLACE}")
        wish = Wish(copies, joint, another=another, at_least=at_least)
        if words.take("permanent"):
            wish.span = Span(FOREVER)
        if phrase := words.take(*(f"{word} {noun}" for word in MEDIA for noun in _COPIES)):
            wish.wanted.append(Condition([medium(phrase.split()[0])]))
        wish.says_copies = bool(phrase or words.take(*_COPIES))
        if wish.says_copies:
            wish.data = words.take(*(f"of {data}" for data in (*DATA, *ONE)))
        return wish

    def _apart(self, wish: Wish) -> bool:
        if wish.apart_by or not (phrase := self._words.take(*_APART, *_EACH_APART) or self._as_many(wish)):
            return False
        wish.apart_by = self._places.attribute(self._words, plural=phrase not in _EACH_APART)
        if wish.copies == 1:
            raise InvalidObject(
                f'"{phrase}" keeps the copies of one clause apart, and this clause has one copy. To keep clauses '
                'apart, give each its place: "one on tape in Europe, one on disk in Asia".'
            )
        return True

    def _as_many(self, wish: Wish) -> str | None:
        """The "at two different" of two copies. Another number would let some share a site."""
        words, start = self._words, self._words.position
        if words.take(*_PREPOSITIONS) and words.number() == wish.copies and words.take(*_DIFFERENT):
            return words.since(start)
        words.position = start
        return None

    def _span(self, wish: Wish) -> bool:
        if wish.span:
            return False
        wish.span = read_span(self._words, self._now)
        return wish.span is not None

    def _included(self, wish: Wish) -> None:
        """An "or" between places of one kind offers a choice of that kind. Any other starts a new alternative."""
        words = self._words
        wish.wanted.append(Condition([self._places.read(words)]))
        wish.wanted[-1].places += self._list(wish.wanted[-1].places[0])
        while words.take("or"):
            last, repeated = wish.wanted[-1], words.take(*_PREPOSITIONS)
            place = self._places.read(words, last.places[-1])
            if place.key == MEDIUM:
                same_kind = last.is_medium and not repeated
            else:
                same_kind = not last.is_medium and (place.key == STORE) == (last.keys == {STORE})
            if same_kind:
                last.places.append(place)
            else:
                wish.wanted.append(Condition([place], follows_or=True))
        if not wish.wanted[-1].settles_medium:
            words.take("sites")

    def _list(self, first: Place) -> list[Place]:
        """The middle of "Geneva, Lyon or Tokyo", if that is what follows."""
        words, start, found = self._words, self._words.position, []
        while words.take(",") and (place := self._places.find(words)) and place.key == first.key:
            found.append(place)
            if words.at(", or"):
                words.take(",")
            if words.at("or"):
                return found
        words.position = start
        return []

    def _excluded(self, phrase: str) -> Condition:
        words, start = self._words, self._words.position
        preposition = None if phrase.startswith("outside") else words.take(*_PREPOSITIONS)
        places = [self._places.read(words)]
        while True:
            before = words.position
            if words.take("or", "nor"):
                repeated = words.take(*_PREPOSITIONS)
                places.append(self._places.read(words, places[-1]))
                if repeated and (not preposition or (places[-1].key == MEDIUM) != (places[0].key == MEDIUM)):
                    raise ambiguous(f"{phrase} {words.since(start)}", 'Give each place its own "not".')
            elif words.take("and") and not words.at("a", "an") and (place := self._places.find(words)):
                places.append(place)
            else:
                words.position = before
                return Condition(places)

    def _check_alternatives(self, wish: Wish) -> None:
        groups, matching = _alternatives(wish.wanted), self._places.index.matching
        spell_out = 'Give each alternative in full, as in "on disk in Asia or on tape in Europe".'
        # In "Geneva or Chicago tape", the medium may be for both. So may the site in "Geneva tape or disk".
        lone = [place for group in groups if len(group) == 1 for place in group[0].places]
        every = [place for one in wish.wanted for place in one.places]
        for places, beside in ((lone, every), *((one.places, one.places) for one in wish.unwanted)):
            if any(place.medium_apart for place in beside) and not all(place.names_its_medium for place in places):
                raise ambiguous(wish.said, 'Say the medium first, as in "on tape at Geneva or Chicago".')
        for group in groups:
            locations = [one for one in group if not one.is_medium]
            if len(locations) > 1 and any(len(one.keys) > 1 for one in locations):  # "In Europe at tier 1 or in Asia".
                raise ambiguous(wish.said, spell_out)
            if any(len(one.places) > 1 and one.is_medium for one in group) and len(group) > len(locations) + 1:
                raise ambiguous(wish.said, spell_out)
            if len(group) > 1 and any(one.keys == {STORE} for one in group):  # "On disk or tape at a named store".
                for place in (place for one in group if one.keys == {STORE} for place in one.places):
                    if not matching(place.term) & matching(_either([Condition(one.places) for one in group])):
                        raise InvalidObject(f'{place.term} does not fit the rest of "{wish.said}".')
        if len(groups) == 1:
            return
        if all(len(group) == 1 for group in groups):
            clear = True
        else:
            # Each says its medium, and none is a bare medium that a neighbour's place might be meant for as well.
            clear = all(any(one.settles_medium for one in group) for group in groups) and not any(
                (len(left) == 1 and left[0].is_medium and not right[-1].is_medium)
                or (len(right) == 1 and right[0].is_medium and len(left) > 1 and left[-1].is_medium)
                for left, right in pairwise(groups)
            )
        earlier = [one for group in groups[:-1] for one in group]
        if not clear or matching(expression_of(earlier, wish.unwanted)) != matching(_either(earlier)):
            raise ambiguous(wish.said, spell_out)
