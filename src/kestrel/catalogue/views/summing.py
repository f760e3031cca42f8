"""Makes the cluster's measures from those of its cells. What is spread counts once."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from copy import copy
from dataclasses import replace
from datetime import datetime

from kestrel.model.grid import Grid
from kestrel.model.measures import Lost, Measures, Server, Stuck, Survey, worst_deliveries
from kestrel.model.stores import Store
from kestrel.model.sums import added, added_by_key, folded
from kestrel.net.clock import clock


def measures(first: Measures, others: Mapping[int, Measures | None], joint: Survey) -> Measures:
    """What is judged cell by cell, such as waits and backups, stays as cell 0 has it."""
    all_ = [first, *filter(None, others.values())]
    return replace(
        first,
        cells={0: first, **others},
        grid=grid([one.grid for one in all_]),
        # An API process may have a heartbeat in any cell.
        workers=[worker for one in all_ for worker in one.workers if worker.role != "api" or not worker.cell],
        queues=folded((one.queues for one in all_), "job", files=sum, bytes=sum, oldest_seconds=max),
        failing=folded((one.failing for one in all_), "job store blamed", files=sum),
        stuck_rules=sum(one.stuck_rules for one in all_),
        refused=[
            *folded(([each for each in one.refused if each.matches] for one in all_), "account name", matches=sum),
            *(each for each in first.refused if not each.matches),
        ],
        lost=lost(one.lost for one in all_),
        held=added(one.held for one in all_),
        server=_server([one.server for one in all_]),
        stored=added_by_key(one.stored for one in all_),
        recalls=added_by_key(one.recalls for one in all_),
        broken_links=list({link[:2]: link for one in all_ for link in one.broken_links}.values()),
        webhooks=worst_deliveries(one.webhooks for one in all_),
        fills=[fill for one in all_ for fill in one.fills],
        inflows=added_by_key(one.inflows for one in all_),
        survey=_survey([one.survey for one in all_], joint),
    )


def _server(each: Sequence[Server]) -> Server:
    return folded([each], "", standbys=min, bytes=sum, oldest_transaction=max, xid_age=max, synchronous=all)[0]


def _survey(each: Sequence[Survey], joint: Survey) -> Survey:
    return replace(
        joint,
        stuck=stuck(each),
        blockages=folded((one.blockages for one in each), "store why", files=sum),
        hidden=folded((one.hidden for one in each), "store", files=sum),
    )


def grid(each: Sequence[Grid]) -> Grid:
    """The first one, in which a store is sick if any cell finds it so. It is only for showing."""
    first, *others = each
    sick = {store.id: store for one in others for store in one.stores.values() if store.sick}
    if not sick:
        return first
    shown = copy(first)
    shown.stores = {id_: _as_sick(one, sick[id_]) if id_ in sick else one for id_, one in first.stores.items()}
    return shown


def _as_sick(store: Store, seen: Store) -> Store:
    return replace(
        store,
        sick_reading_since=store.sick_reading_since or seen.sick_reading_since,
        sick_writing_since=store.sick_writing_since or seen.sick_writing_since,
        sickness=store.sickness if store.sick else seen.sickness,
    )


def lost(each: Iterable[Iterable[Lost]]) -> list[Lost]:
    return sorted(folded(each, "account", files=sum, bytes=sum), key=lambda one: -one.files)


def stuck(each: Sequence[Survey]) -> list[Stuck]:
    """Their moments are by this process's clock."""
    if len(each) == 1:
        return list(each[0].stuck)
    spread = [one for survey in each for one in survey.spread]
    again = Counter(one[:2] for one in spread) - Counter(one[:2] for one in set(spread))
    level = ([replace(one, since=_by_our_clock(one.since)) for one in survey.stuck] for survey in each)
    found = folded(level, "cause store", rules=sum, since=min)
    # A cell reads the two lists one after the other.
    found = [replace(one, rules=max(1, one.rules - again[one.cause, one.store])) for one in found]
    return sorted(found, key=lambda one: (-one.rules, one.cause, one.store or ""))


def _by_our_clock(moment: datetime) -> datetime:
    return clock.timeline.from_wall(clock.to_wall(moment))
