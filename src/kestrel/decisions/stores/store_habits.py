"""How each kind of store must be spoken to. See journal/storage-dialects.md."""

from collections import defaultdict
from datetime import timedelta
from typing import NamedTuple

from kestrel.model.stores import Seal, Store, StoreKind, Sync
from kestrel.model.urls import LOOPBACK, place_of

LARGEST_PART = 5 << 30  # Bytes that S3 takes in one request.
USUAL_PART, MOST_PARTS = 1 << 30, 10_000  # Of a larger file.


class Habits(NamedTuple):
    # It takes tokens signed with RS256, and none signed with ES256.
    needs_rsa: bool = False
    # What comes before the token in the query of a signed URL.
    token_parameter: str = "authz="
    # For how long it goes by the keys that it last fetched from us, even if a token names another.
    keeps_keys: timedelta = timedelta()
    # Any write needs `storage.modify`, so only the store's own access lists can keep a writer from overwriting.
    writes_by_modifying: bool = False
    # A PUT into a missing folder fails.
    needs_upload_folder: bool = False
    # It sends a PUT on to a data server, which Rucio's client cannot follow.
    redirects_uploads: bool = False
    # XRootD answers 400 in place of a redirect whose URL, with the token in it, would pass 2 KB. EOS is built on it.
    needs_short_tokens: bool = False
    # Its data servers may speak plain http. The redirect then carries a permit of the store's own.
    plain_data_servers: bool = False
    # A file has no checksum until its write has ended well.
    sums_when_written: bool = False
    # A copy may wait for its turn, with progress markers that count 0 bytes.
    queues_copies: bool = False
    # A request to its tape API looks up each file, so it is slow to answer and must not be polled often.
    slow_tape_api: bool = True
    # A writer loses its hold on a file that is renamed. At EOS it keeps a permit for the file's id.
    move_shuts_out: bool = True
    # A rename needs `storage.modify`. Such a store heeds `Overwrite: F`, which XRootD does not.
    moves_by_modifying: bool = False
    # It holds the GET of a file that is being written, and answers nothing.
    holds_readers: bool = False
    # It refuses the GET of a name under which a write is open, even after that file has been renamed.
    locks_names: bool = False
    # The site can have its checksums made by a program, such as Kestrel's.
    runs_programs: bool = False
    # It answers a GET only once a pool has begun to serve the file, which may take minutes.
    slow_to_serve: bool = False
    # Its tape keeps a file in the buffer until each staging of it has been released. No pin ends in any other way.
    counts_pins: bool = False
    # It syncs a file when it is asked over root://.
    speaks_root: bool = False
    # What a COPY's URL must end with, for it to sync the copy before it reports success. None if nothing does that.
    syncing_query: str | None = None
    # It takes any token for a MOVE, and then goes by the rights of the token's account.
    moves_by_account: bool = False
    # It is known to decode the escapes in a token's scope. XRootD does not.
    decodes_scopes: bool = False


_XROOTD = Habits(holds_readers=True, locks_names=True, runs_programs=True, speaks_root=True)
_HABITS: dict[StoreKind | None, Habits] = defaultdict(
    Habits,
    {
        None: Habits(move_shuts_out=False),
        StoreKind.OTHER: Habits(move_shuts_out=False),
        StoreKind.STANDIN: Habits(slow_tape_api=False, decodes_scopes=True),
        StoreKind.XROOTD: _XROOTD,
        StoreKind.XROOTD_CLUSTER: _XROOTD._replace(redirects_uploads=True, needs_short_tokens=True),
        StoreKind.DCACHE: Habits(
            keeps_keys=timedelta(hours=6),
            plain_data_servers=True,
            queues_copies=True,
            decodes_scopes=True,
            syncing_query="",
            slow_to_serve=True,
        ),
        StoreKind.EOS: Habits(
            token_parameter="authz=Bearer%20",
            writes_by_modifying=True,
            needs_upload_folder=True,
            redirects_uploads=True,
            needs_short_tokens=True,
            plain_data_servers=True,
            move_shuts_out=False,
            moves_by_account=True,
            counts_pins=True,
            syncing_query="?eos.iotype=csync",
            moves_by_modifying=True,
        ),
        StoreKind.STORM: Habits(
            needs_rsa=True,
            decodes_scopes=True,
            token_parameter="access_token=",
            keeps_keys=timedelta(hours=1),
            sums_when_written=True,
            moves_by_modifying=True,
            queues_copies=True,
        ),
    },
)


def habits_of(store: Store) -> Habits:
    return _HABITS[store.kind]


def may_go_plain(store: Store) -> bool:
    """Whether its redirects to plain http are followed."""
    if not habits_of(store).plain_data_servers:
        return False
    return store.without_tls or bool(LOOPBACK.fullmatch(place_of(store.url).host.rpartition(":")[0]))


def is_redirector(store: Store) -> bool:
    return store.kind is StoreKind.XROOTD_CLUSTER


def is_s3(store: Store) -> bool:
    return store.kind is StoreKind.S3


def needs_placing(store: Store) -> bool:
    """An upload is tied to a data server there, or to a write that Kestrel has begun."""
    return is_redirector(store) or is_s3(store)


def part_sizes(store: Store, size: int) -> list[int]:
    """Of the requests that write a file."""
    if size <= LARGEST_PART or not is_s3(store):
        return [size]
    each = max(USUAL_PART, -(-size // MOST_PARTS))
    return [min(each, size - start) for start in range(0, size, each)]


def seal_of(store: Store, server: str = "") -> Seal:
    """How an upload is put out of its writer's reach there. No store moves before it has passed the trial for that."""
    safe = habits_of(store).move_shuts_out and store.moves_safely and may_move_at(store, server)
    return (store.seal or Seal.MOVE) if safe else Seal.COPY


def seal_from_source(store: Store) -> Seal:
    """The source must stay. At S3, the move of a write that was begun at another path is a copy within the store."""
    return seal_of(store) if is_s3(store) else Seal.COPY


def move_problem(store: Store) -> str | None:
    if store.seal is Seal.MOVE and not habits_of(store).move_shuts_out:
        return "At a store of this kind, nothing shows that a moved file is out of its writer's reach."
    return store.move_problem


def may_move_at(store: Store, server: str) -> bool:
    """Each data server has a configuration of its own."""
    return not (server and store.moving_servers) or server in store.moving_servers


def is_asked_to_sync(store: Store) -> bool:
    """For each file that it may save. The checksum program needs no asking."""
    return store.syncs_on_request and not (store.syncs or store.tape or store.sync is Sync.OFF)


def syncs_pulls(store: Store) -> bool:
    return store.sync is Sync.TRUSTED and habits_of(store).syncing_query is not None and not store.tape


def saves_copies(store: Store) -> bool:
    """Whether a copy that is made there now need not settle."""
    syncs = store.syncs_when_summing or is_asked_to_sync(store) or syncs_pulls(store)
    return not store.tape and (syncs or not store.settling)


def is_known_to_move(store: Store) -> bool:
    """Kestrel knows its own stand-in. At S3, completing a write takes the place of the move."""
    return store.kind is StoreKind.STANDIN or is_s3(store)


def needs_trial(store: Store) -> bool:
    return not is_known_to_move(store) and habits_of(store).move_shuts_out


def needs_preparing(store: Store) -> bool:
    habits = habits_of(store)
    return habits.needs_upload_folder or habits.writes_by_modifying
