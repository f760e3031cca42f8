"""What clauses mean beside each other. English lets one borrow from, or divide up, the one before it.

Where that has one plain reading it is taken. Where it has two, the sentence is refused with a way to say each.
"""

from dataclasses import replace
from itertools import pairwise, permutations

from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIds, StoreIndex
from kestrel.model.sentences.clauses import Wish, expression_of
from kestrel.model.sentences.places import STORE
from kestrel.model.sentences.words import ambiguous

_GEOGRAPHY = ("site", "continent")  # A site does not move.
_ADD_UP = 'Clauses add up if "plus" joins them: "two on tape plus one in Asia".'


def resolved(wishes: list[Wish], index: StoreIndex) -> list[Wish]:
    """Clauses that each stand alone, and that add up."""
    for before, wish in pairwise(wishes):
        _check_reach(before, wish, index)
    whole: list[Wish] = []
    left = list(wishes)
    while left:
        head = left.pop(0)
        parts = _parts_of(head, left, index)
        for before, wish in pairwise(parts or [head, *left[:1]]):
            _borrow(before, wish, index, medium_given=bool(parts) and head.settles_medium)
        del left[: len(parts)]
        if parts and left:
            _borrow(_within(head, parts[-1]), left[0], index, medium_given=False)
        whole += [_within(head, part) for part in parts] or [head]
    if len(whole) > 1 and not all(wish.says_where or wish.anywhere for wish in whole):
        raise InvalidObject('The clauses of a sentence add up, so each must say where: "one anywhere, one on tape".')
    for position, (before, wish) in enumerate(pairwise(whole), start=1):
        # An "and" has closed the list, so what follows a comma may say where those same copies go.
        goes_over_them = before.joint.endswith("and") and wish.joint == ","
        if goes_over_them and any(_may_share(earlier, wish, index) for earlier in whole[:position]):
            raise ambiguous(f"{before.said}, {wish.said}", f"Give each clause its medium and its place. {_ADD_UP}")
    for wish, other in permutations(whole, 2):
        if wish.at_least and _may_share(wish, other, index):  # "Two on disk and at least one in Asia".
            raise ambiguous(f"{wish.said} ... {other.said}", f'Leave out "at least". {_ADD_UP}')
    return whole


def _located(wish: Wish, index: StoreIndex) -> StoreIds:
    """Its stores, whatever their medium."""
    if any(one.follows_or for one in wish.wanted):
        return index.matching(wish.expression)
    return index.matching(expression_of(wish.locations, [one for one in wish.unwanted if not one.is_medium]))


def _may_share(one: Wish, other: Wish, index: StoreIndex) -> bool:
    """Whether one copy could answer to both, going by their words. That a site has no tape today does not part them."""
    if one.settles_medium and other.settles_medium:
        media = [
            {kind for kind, stores in index.values["type"].items() if stores & index.matching(wish.expression)}
            for wish in (one, other)
        ]
        if not media[0] & media[1]:
            return False
    return bool(_located(one, index) & _located(other, index))


def _parts_of(head: Wish, following: list[Wish], index: StoreIndex) -> list[Wish]:
    """The clauses that say where the head's copies go: "two on tape, one at CERN and one at FNAL"."""

    def could_be_part(wish: Wish) -> bool:
        adds = "plus" in wish.joint or (wish.anywhere and not wish.says_where)
        return not adds and 0 < wish.copies < head.copies and _may_share(head, wish, index)

    if not following:
        return []
    joint = following[0].joint
    if joint != ":" and ("and" in joint or not could_be_part(following[0])):
        return []
    parts: list[Wish] = []
    for wish in following:
        if not could_be_part(wish):
            break
        parts.append(wish)
    said = ", ".join(wish.said for wish in (head, *(parts or following[:1])))
    if sum(part.copies for part in parts) != head.copies:
        if not head.says_where and joint != ":":
            return []  # "Two anywhere, one on tape" adds up, and "two copies, one on tape" is refused later.
        raise ambiguous(said, f"To say where the first {head.copies} go, account for each of them. {_ADD_UP}")
    may_add = head.anywhere if not head.says_where else joint != "," or any(part.says_copies for part in parts)
    if joint != ":" and may_add:
        raise ambiguous(said, f"If the rest says where the first {head.copies} go, put a colon before it. {_ADD_UP}")
    # After "two on tape and two on disk", it may be for both.
    vague = head.at_least or head.each or head.joint in ("and", "plus")
    if vague or not all(part.says_where for part in parts) or (head.apart_by and not _apart(head, parts, index)):
        raise InvalidObject(f'In "{said}", leave out the total and give each clause in full.')
    return parts


def _apart(head: Wish, parts: list[Wish], index: StoreIndex) -> bool:
    """Whether the parts' own words keep their copies as far apart as the head asks. The grid may change."""
    if (key := head.apart_by or "") == STORE:
        return True
    binding = {key, STORE, *(_GEOGRAPHY if key in _GEOGRAPHY else ())}
    stores = []
    for part in parts:
        named = [one for one in part.locations if one.keys <= binding and not {"<", ">"} & set(one.term)]
        if not named:
            return False
        stores.append(index.matching(expression_of(named, [])))
    return all(sum(bool(ids & some) for some in stores) < 2 for ids in index.values[key].values())


def _within(head: Wish, part: Wish) -> Wish:
    if any(one.follows_or for one in (*head.wanted, *part.wanted)) or (head.apart_by and part.apart_by):
        raise InvalidObject(f'In "{head.said}, {part.said}", leave out the total and give each clause in full.')
    if head.span and part.span:
        raise ambiguous(f"{head.said}, {part.said}", "Give the lifetime once.")
    return replace(
        part,
        joint=head.joint if part.joint in (",", ":") else part.joint,
        wanted=[*head.wanted, *(one for one in part.wanted if one not in head.wanted)],
        unwanted=head.unwanted + part.unwanted,
        apart_by=part.apart_by or (head.apart_by if part.copies > 1 else None),
        span=part.span or head.span,
    )


def _borrow(before: Wish, wish: Wish, index: StoreIndex, *, medium_given: bool) -> None:
    """In "one on tape at CERN and another at Lyon", the other is on tape too."""
    said = f"{before.said} ... {wish.said}"
    if wish.anywhere or not wish.says_where:
        return
    placed = bool(before.locations or before.unwanted)
    if wish.settles_medium or medium_given:
        if before.media and before.locations and before.wanted[-1].is_medium and wish.wanted == wish.media:
            raise ambiguous(said, 'Give the second its place, or say "anywhere".')  # "One at CERN on tape, one on disk"
        return
    if wish.another and before.span and not wish.span:
        raise ambiguous(said, 'Give the second its own lifetime, or say "forever".')
    if wish.another and len(before.locations) > 1:
        raise ambiguous(said, "Give the second in full.")
    named_store = any(one.settles_medium for one in before.locations)
    if not before.media:
        if (wish.another and named_store) or before.medium_in_a_name:
            raise ambiguous(said, 'Say "on disk", "on tape" or "anywhere" for the second.')
        return
    if not placed and not wish.another:  # "One on tape and one in Asia" sets a medium against a place.
        return
    own, borrowed = index.matching(wish.expression), replace(wish, wanted=before.media + wish.wanted)
    alternatives = any(one.follows_or for one in before.wanted)
    if alternatives or not ((wish.another and placed) or index.matching(borrowed.expression) == own):
        raise ambiguous(said, 'Say "on disk", "on tape" or "anywhere" for the second, as in "one anywhere in Asia".')
    wish.wanted = borrowed.wanted


def _check_reach(before: Wish, wish: Wish, index: StoreIndex) -> None:
    """The last words of "one on disk and one on tape at CERN" may be meant for both clauses."""
    if wish.joint not in ("and", "plus", ",") or (before.anywhere and before.says_where):
        return
    close = wish.joint != ","
    reaches = bool(close and wish.unwanted and not before.unwanted and wish.wanted) and (
        index.matching(before.expression) != index.matching(expression_of(before.wanted, wish.unwanted))
    )
    if wish.media and wish.locations and not any(one.follows_or for one in wish.wanted):
        if wish.wanted[-1].is_medium:
            reaches |= bool(before.locations) and not before.settles_medium
        elif close and before.copies == wish.copies and before.wanted == before.media and not before.unwanted:
            shared = index.matching(expression_of(before.wanted + wish.locations, []))
            reaches |= bool(before.media) and not before.apart_by and len(shared) >= before.copies
    reaches |= wish.medium_in_a_name and bool(before.locations) and not before.settles_medium
    reaches |= close and bool(wish.apart_by) and not before.apart_by and before.copies > 1
    if reaches:
        raise ambiguous(
            f"{before.said} {wish.joint} {wish.said}",
            'If its last words are for both clauses, repeat them. If not, join the clauses with ", and".',
        )
