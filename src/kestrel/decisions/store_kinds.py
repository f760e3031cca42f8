"""How far the word of each kind of store is believed. See journal/believing-stores.md."""

from collections.abc import Iterable
from datetime import timedelta
from typing import NamedTuple

from kestrel.model.stores import Store, StoreKind


class Trust(NamedTuple):
    # With its marker showing, "not found" speaks for all its disks. A redirector asks only the servers that are up.
    knows_absence: bool
    # A size and checksum show that the disk is there. A name database gives them for a file on a dead disk too.
    asks_its_disks: bool
    # For how long it may honour a token that has expired.
    token_overrun: timedelta


_NONE = timedelta()
_CAUTIOUS = Trust(knows_absence=False, asks_its_disks=False, token_overrun=timedelta(minutes=10))
TRUST: dict[StoreKind | None, Trust] = {
    None: _CAUTIOUS,
    StoreKind.OTHER: _CAUTIOUS,
    StoreKind.STANDIN: Trust(knows_absence=True, asks_its_disks=True, token_overrun=_NONE),
    StoreKind.XROOTD: Trust(knows_absence=True, asks_its_disks=True, token_overrun=_NONE),
    StoreKind.XROOTD_CLUSTER: Trust(knows_absence=False, asks_its_disks=True, token_overrun=_NONE),
    StoreKind.DCACHE: Trust(knows_absence=True, asks_its_disks=False, token_overrun=timedelta(minutes=10)),
    StoreKind.EOS: Trust(knows_absence=True, asks_its_disks=False, token_overrun=_NONE),
    StoreKind.STORM: Trust(knows_absence=True, asks_its_disks=True, token_overrun=timedelta(minutes=1)),
}


def trust_in(store: Store) -> Trust:
    return TRUST[store.kind]


def longest_overrun(stores: Iterable[Store]) -> timedelta:
    """How long after its token has expired a deletion may still land at one of these stores."""
    return max((trust_in(store).token_overrun for store in stores), default=_NONE)
