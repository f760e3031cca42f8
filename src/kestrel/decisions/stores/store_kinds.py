"""How far the word of each kind of store is believed. See journal/believing-stores.md."""

from collections.abc import Iterable
from datetime import timedelta
from typing import NamedTuple

from kestrel.model.files import Replica
from kestrel.model.names import is_named_for, is_own_path
from kestrel.model.stores import Store, StoreKind


class Trust(NamedTuple):
    # With its marker showing, "not found" speaks for all its disks. A redirector asks only the servers that are up.
    knows_absence: bool
    # A size and checksum show that the disk is there. A name database gives them for a file on a dead disk too.
    asks_its_disks: bool
    # It answers a DELETE with 404 only if the file is not there. EOS does so after any failed look-up.
    admits_refusals: bool
    # For how long it may honour a token that has expired.
    token_overrun: timedelta
    # One look at the marker speaks for every connection. Otherwise there may be several doors, each with its own mount.
    mounts_as_one: bool = True
    # It says `TAPE` only of a file that is on tape. dCache also does of one in a pool that is closed to readers.
    tape_means_tape: bool = True
    # A disk of it may be away while the marker shows. That is too rare to hold up repairs for, but not a drain's end.
    may_hide: bool = False
    # It refuses to delete a folder that has anything in it. By WebDAV's standard, all that is beneath would go too.
    spares_full_folders: bool = False


_NONE = timedelta()
_FULL = Trust(knows_absence=True, asks_its_disks=True, admits_refusals=True, token_overrun=_NONE)
_LEAST = Trust(
    knows_absence=False,
    asks_its_disks=False,
    admits_refusals=False,
    token_overrun=timedelta(minutes=10),
    mounts_as_one=False,
)
TRUST: dict[StoreKind | None, Trust] = {
    None: _LEAST,
    StoreKind.OTHER: _LEAST,
    StoreKind.STANDIN: _FULL._replace(spares_full_folders=True),
    StoreKind.XROOTD: _FULL._replace(mounts_as_one=False, may_hide=True, spares_full_folders=True),
    StoreKind.XROOTD_CLUSTER: _FULL._replace(knows_absence=False, spares_full_folders=True),
    StoreKind.DCACHE: _FULL._replace(asks_its_disks=False, token_overrun=timedelta(minutes=10), tape_means_tape=False),
    StoreKind.S3: _FULL._replace(asks_its_disks=False),
    StoreKind.EOS: _FULL._replace(asks_its_disks=False, admits_refusals=False),
    StoreKind.STORM: _FULL._replace(token_overrun=timedelta(minutes=1), mounts_as_one=False),
}


def trust_in(store: Store) -> Trust:
    return TRUST[store.kind]


def may_be_off_tape(store: Store, replica: Replica) -> bool:
    """It was adopted on a `TAPE` that proves nothing, and has not been seen online and on tape since."""
    return store.tape and not trust_in(store).tape_means_tape and replica.read_at is None


def may_link_into(target: Store, other: Store) -> bool:
    """Whether a replica at the other may be a link to a path at `target`. Two sites may see one file system.

    The other's mark as exclusive rules that out only if they name different sites. Within one, links are likeliest.
    """
    if target.id == other.id or target.overlaps(other):
        return True
    vouched = other.exclusive and not may_share_a_site(target, other)
    return not vouched and other.tape <= target.tape and StoreKind.S3 not in (target.kind, other.kind)


def may_share_a_site(one: Store, other: Store) -> bool:
    """A store that names no site may be at any."""
    return one.site == other.site or not ("site" in one.attributes and "site" in other.attributes)


def may_hold(outer: Store, inner: Store) -> bool:
    """Whether only a search can tell that the two are separate places. A tape and a disk are, wherever they lie."""
    return not outer.exclusive and outer.tape == inner.tape and may_share_a_site(outer, inner)


def why_kept(store: Store, path: str, size: int, adler32: int | None, *, approved: bool = False) -> str | None:
    """Why a path that Kestrel has no record of making must stay. Its site may write there at any moment.

    The bytes of a write that was cut short do not fit its name, so there the form counts once it is `approved`.
    """
    if store.exclusive or is_named_for(path, size, adler32) or (approved and is_own_path(path)):
        return None
    return f"Kestrel did not name it, and {store.name} is not marked exclusive"


def longest_overrun(stores: Iterable[Store]) -> timedelta:
    """How long after its token has expired a deletion may still land at one of these stores."""
    return max((trust_in(store).token_overrun for store in stores), default=_NONE)
