"""Which of a catalogue's nodes should be the primary, and which its synchronous standby. See journal/distance.md."""

from collections.abc import Mapping
from itertools import permutations
from statistics import fmean
from typing import NamedTuple

from kestrel.decisions.nodes.fitness import WRONG_CLOCK, NodeReport

WISHES = ("auto", "primary", "standby", "spare")
TRIPS = 5  # From the API to the primary, for each one from there to its standby.
# A move makes calls wait, so it must save this share of a transaction's time, and these seconds.
WORTH_SHARE, WORTH_SECONDS = 0.15, 0.02


class Place(NamedTuple):
    """A node's own word. Its round trips are in seconds."""

    wish: str
    to_nodes: dict[str, float]
    to_apis: dict[str, float]


class Roles(NamedTuple):
    primary: str
    standby: str


def best(places: Mapping[str, Place], now: Roles) -> Roles:
    """The operator's wishes come first, and then the time of a transaction."""
    apis = set.intersection(*(set(place.to_apis) for place in places.values()))

    def misplaced(roles: Roles) -> tuple[int, int]:
        first, second = (places[name].wish for name in roles)
        return ("primary", "auto", "standby", "spare").index(first), {"auto": 1, "spare": 2}.get(second, 0)

    def seconds(roles: Roles) -> float:
        place = places[roles.primary]
        return TRIPS * fmean([place.to_apis[api] for api in apis] or [0]) + place.to_nodes[roles.standby]

    found = min(map(Roles._make, permutations(sorted(places), 2)), key=lambda one: (misplaced(one), seconds(one)))
    [third] = places.keys() - set(now)
    return next(  # By how little they disturb.
        roles
        for roles in (now, now._replace(standby=third), found)
        if misplaced(roles) == misplaced(found)
        and seconds(roles) - seconds(found) < max(WORTH_SHARE * seconds(roles), WORTH_SECONDS)
    )


def would_last(primary: NodeReport, candidate: NodeReport) -> bool:
    """Whether that node is free of all for which it would give the lead up again."""
    return (
        candidate.quick_disk
        and candidate.has_room
        and candidate.replicating
        and abs(candidate.clock_ahead - primary.clock_ahead) < WRONG_CLOCK
        and set(primary.callers) <= set(candidate.callers)
    )
