"""The order of an import: rules follow the data, and so find their copies in place."""

from collections.abc import Callable, Mapping
from typing import Any

from kestrel.client.importing.accounts import AccountImport
from kestrel.client.importing.data import DataImport
from kestrel.client.importing.descriptions import ALL_NOTED
from kestrel.client.importing.job import Job
from kestrel.client.importing.rules import RuleImport
from kestrel.client.importing.stores import StoreImport
from kestrel.client.importing.subscriptions import SubscriptionImport
from kestrel.model.errors import KestrelError, ServiceUnavailable
from kestrel.model.settings import RESTORED_AT


def _distances(export: dict[str, Any]) -> int:
    """Rucio also lists those of stores that it has deleted."""
    return sum(len(export["distances"].get(name, {}).keys() & export["rses"].keys()) for name in export["rses"])


# What else a Rucio may hold: where it lists them, and how many one value of that listing stands for.
NOT_IMPORTED: dict[str, tuple[str, Callable[[Any], int]]] = {
    "distances": ("/export/", _distances),
    "lifetime exceptions": ("/lifetime_exceptions/", lambda _: 1),
    "metadata conventions": ("/meta_conventions/", len),
    "open data DIDs": ("/opendata/dids", lambda page: page["total"]),
    "settings": ("/config", lambda sections: sum(map(len, sections.values()))),
}


def import_rucio(job: Job, renames: Mapping[str, str]) -> None:
    _record_what_no_import_has_touched(job)
    stores = StoreImport(job, renames)  # A wrong password or new name must not pause anything.
    job.post("/v1/import/pause", {"finished": False})
    expressions = stores.run()
    accounts = AccountImport(job, expressions)
    data = DataImport(job, stores, accounts)
    data.run(accounts.run())
    RuleImport(job, accounts, expressions).run(data.left_out)
    SubscriptionImport(job, accounts, expressions).run(data.unseen)
    _count_the_rest(job)
    job.post("/v1/import/pause", {"finished": True})


def _record_what_no_import_has_touched(job: Job) -> None:
    """Every version's import has set that time, and so does a restore."""
    if {one["key"]: one["value"] for one in job.kestrel.get("/v1/settings")}[RESTORED_AT.key] == "never":
        job.taken.record(
            ALL_NOTED,
            *(f"account {one['account']}" for one in job.kestrel.stream("GET", "/accounts")),
            *(f"store {one['name']}" for one in job.kestrel.get("/v1/stores")),
        )


def _count_the_rest(job: Job) -> None:
    for what, (path, number) in NOT_IMPORTED.items():
        try:
            if count := sum(map(number, job.rucio.values(path))):
                job.ledger.leave(what, path, count)
        except ServiceUnavailable:
            raise
        except KestrelError:  # An older Rucio lacks some, and shows others only to administrators.
            job.ledger.leave(f"{what}, if there are any: Rucio did not list them", path)
