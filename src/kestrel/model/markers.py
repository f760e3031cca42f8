"""A store's marker is a folder with a random name under its root. It shows that the store has its mount."""

import re
from collections.abc import Iterable
from typing import NamedTuple

from kestrel.model.stores import Store, StoreKind

MOUNT_SIGN = ".kestrel-mounted"  # A folder that the site makes under the root, on the store's own disk.
MOST_NAMED = 20
SEEN_FOR = 10.0  # Seconds for which one look at the marker allows deletions.
_MARKER = re.compile(r"\.kestrel-[0-9a-f]{16}(-2)?")  # An upgrade gave some the ending.


class Roll(NamedTuple):
    """The marker's URLs at the servers that answered."""

    marker: str
    shown: list[str]
    lacking: list[str]


def is_marker(name: str) -> bool:
    return bool(_MARKER.fullmatch(name))


def notice_for(marker: str) -> str:
    """The folder that tells the cluster with this marker that another has taken its place."""
    return f"{marker}-replaced"


def has_begun_claim(stores: Iterable[Store]) -> bool:
    """Whether a restored cluster has a marker of its own beside the backup's, at any store."""
    return any(one.url and one.marker and one.former_markers and one.marker not in one.former_markers for one in stores)


def who_replaced(store: Store) -> str:
    return (
        f"Another cluster, such as a restored one, has claimed the stores, so this one deletes nothing. "
        f"It left the folder {store.url}{notice_for(store.marker or '')}"
    )


def what_to_make(store: Store) -> str:
    """For the site of a store that has no marker yet."""
    said = f"{store.name} has no marker yet, so it takes no copy or registration, and bears no witness."
    if store.kind is not StoreKind.XROOTD_CLUSTER:
        name = store.next_marker if store.marked_by_site else f"{store.next_marker} or {store.url}{MOUNT_SIGN}"
        return f"{said} Once its disk is mounted, the site must make the empty folder {store.url}{name}"
    some = f": {', '.join(store.unmarked[:MOST_NAMED])}" if store.unmarked else "."
    return (
        f"{said} On each data server whose disk is mounted, the site must make the empty folder {store.next_marker} "
        f"in the store's folder{some}"
    )


def what_to_replace(store: Store) -> str:
    """For the site of a store whose marker a restore is renewing."""
    former = " and ".join(store.url + name for name in store.former_markers)
    new = store.next_marker if store.marker in store.former_markers else store.marker
    return (
        f"It bears no witness while the cluster that the backup came from could still delete there. "
        f"Kestrel is replacing the folder {former} by {new}. If it cannot, the site must rename it on each server."
    )
