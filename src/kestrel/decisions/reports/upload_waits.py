"""Where an upload would wait out its store's settling, and what would end that."""

from datetime import datetime

from kestrel.decisions.placing.hindrances import is_sound
from kestrel.decisions.stores.store_habits import (
    habits_of,
    is_asked_to_sync,
    needs_trial,
    saves_copies,
    seal_of,
    syncs_pulls,
)
from kestrel.decisions.uploads.saving import apart, fit_to_guard
from kestrel.model.grid import Grid
from kestrel.model.settings import TRUST_TWO_SITES
from kestrel.model.stores import Seal, Store, Sync
from kestrel.model.units import format_duration


def upload_waits(grid: Grid, now: datetime) -> dict[int, str]:
    """By store. One that awaits its first trial is left out, and so is tape, where an upload waits for the tape."""
    trusted = grid[TRUST_TWO_SITES]
    guards = [one for one in fit_to_guard(grid) if is_sound(one, now) and (trusted or saves_copies(one))]

    def is_guarded(store: Store) -> bool:
        others = (one for one in guards if one.id != store.id and not one.overlaps(store))
        return any(
            not grid.network[store.id, one.id].off and (saves_copies(one) or apart(one, store)) for one in others
        )

    return {
        store.id: f"An upload there takes {format_duration(store.settling)}, since no store that syncs can take a "
        f"guard copy. {_remedy(store)}"
        for store in grid.stores.values()
        if store.takes_rules and not (store.tape or _is_untried(store) or _saves_uploads(store) or is_guarded(store))
    }


def _is_untried(store: Store) -> bool:
    return needs_trial(store) and not store.abilities.tried


def _saves_uploads(store: Store) -> bool:
    pulled = syncs_pulls(store) and seal_of(store) is Seal.COPY
    return not store.settling or store.syncs_when_summing or is_asked_to_sync(store) or pulled


def _remedy(store: Store) -> str:
    habits, change = habits_of(store), f"kestrel store set {store.name}"
    if habits.speaks_root and store.sync is Sync.OFF:
        return f"If its disks are local, `{change} --sync auto` ends that."
    if habits.speaks_root:
        mend = f"{store.sync_problem} Once that is mended," if store.sync_problem else "If it can sync,"
        return f"{mend} `kestrel store test {store.name}` ends the wait."
    if syncs_pulls(store):
        return f"It syncs only what it pulls, so `{change} --seal copy` ends that."
    if habits.syncing_query is not None:
        return f"If its site says that it syncs what it pulls, `{change} --sync trusted` lets it take them."
    return (
        f"Any XRootD disk in `upload.guard_stores` ends that. So does `{change} --settling 0s`, if it syncs each write."
    )
