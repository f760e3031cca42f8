"""The cluster's settings. They are kept in the catalogue, so that every process on every machine sees the same."""

from collections.abc import Callable
from dataclasses import dataclass
from enum import StrEnum
from typing import Any, Generic, TypeVar

from kestrel.model import care
from kestrel.model.activities import parse_accounts, parse_names, parse_weights
from kestrel.model.errors import InvalidObject
from kestrel.model.expressions import StoreIndex
from kestrel.model.groups import parse_groups
from kestrel.model.links import parse_links
from kestrel.model.scratch_marks import parse_marks
from kestrel.model.spelling import suggestion
from kestrel.model.units import (
    check_point,
    parse_flag,
    parse_moment,
    parse_networks,
    parse_period,
    parse_positive,
    parse_share,
    parse_size,
    read_duration,
)

T = TypeVar("T")


@dataclass(frozen=True)
class Setting(Generic[T]):
    key: str
    default: str
    parse: Callable[[str], T]  # It reads what any release stored. So a new refusal goes in `check_setting`.
    meaning: str
    side: care.Care  # What a restore keeps of a change since its backup.


class Doubt(StrEnum):
    """Whether the catalogue lacks writes that it once had."""

    NONE = ""
    UNKNOWN = "unknown"
    BEHIND = "behind"

    @property
    def advice(self) -> str:
        if self is Doubt.BEHIND:
            return "The catalogue lacks writes that it had. Restore a backup, or run: kestrel restore --in-place"
        return (
            "PostgreSQL has started anew, and no process here saw it stop. If a backup or a snapshot was put back, "
            "run: kestrel restore --in-place. If not: kestrel deletion resume"
        )


SETTINGS: dict[str, Setting[Any]] = {}


def _define(key: str, side: care.Care, default: str, parse: Callable[[str], T], meaning: str) -> Setting[T]:
    SETTINGS[key] = setting = Setting(key, default, parse, meaning, side)
    return setting


def check_setting(key: str, text: str, *, typed: bool = True) -> None:
    """Text that was not just typed, as in a plan that an earlier release wrote, need only be readable."""
    if key not in SETTINGS:
        raise InvalidObject(f"There is no setting {key!r}.{suggestion(key, SETTINGS)}")
    try:
        value = SETTINGS[key].parse(text)
        if typed:
            check_point(text)
            if key == API_TOKEN_LIFE.key and not value:
                raise InvalidObject("With a life of nothing nobody could sign in again, not even to undo this.")
    except InvalidObject as error:
        raise InvalidObject(f"Setting {key}: {error.message}") from None


def require_settable(key: str) -> None:
    if key in SAFEGUARDS:
        raise InvalidObject(f"Only Kestrel sets {key}, which guards your data. See: kestrel deletion status")


def _expression(text: str) -> str:
    if text:
        StoreIndex(()).matching(text)
    return text


def _port(text: str) -> int | None:
    if text and parse_positive(text) > 65535:
        raise InvalidObject(f"{text!r} is not a port.")
    return parse_positive(text) if text else None


def _folder(text: str) -> str:
    if not (text.startswith("/") and text.isprintable() and text.strip("/")) or ":" in text:
        raise InvalidObject(f"{text!r} is not the whole path of one folder.")
    return text


def _births(text: str) -> str:
    if text not in ("together", "random"):
        raise InvalidObject(f"{text!r} is neither together nor random.")
    return text


TOKEN_ISSUER = _define(
    "tokens.issuer", care.MENDED, "", str, "The API's public URL, where stores fetch the keys of our tokens."
)

API_TOKEN_LIFE = _define("api.token_life", care.SHORTER_LIFE, "12h", read_duration, "How long a sign-in lasts.")
API_URL_LIFE = _define("api.url_life", care.LESS, "6h", read_duration, "How long a signed download URL works.")
API_RATE = _define(
    "api.rate", care.NEUTRAL, "5000", parse_positive, "Calls a second that an account may make to one API process."
)
API_CALLS_AT_ONCE = _define(
    "api.calls_at_once",
    care.NEUTRAL,
    "10000",
    parse_positive,
    "Calls in progress in one API process; an account may have half.",
)
API_OUTAGE_PATIENCE = _define(
    "api.outage_patience",
    care.NEUTRAL,
    "8s",
    read_duration,
    "Calls are held for this long after the catalogue or a cell has gone silent, as in a failover. Then they get 503.",
)
API_PROXIES = _define(
    "api.proxies",
    care.trust("api.proxies"),
    "",
    parse_networks,
    "Addresses or networks whose X-Forwarded-For is believed.",
)
OIDC_ISSUER = _define(
    "oidc.issuer",
    care.trust("oidc.issuer"),
    "",
    str,
    "The https URLs of the OpenID Connect issuers whose tokens are accepted, with spaces between.",
)
OIDC_AUDIENCE = _define(
    "oidc.audience", care.trust("oidc.issuer"), "kestrel", str, "The audience that OpenID Connect tokens must name."
)
OIDC_SCOPE = _define(
    "oidc.scope",
    care.trust("oidc.issuer"),
    "openid profile",
    str,
    "The scopes that OpenID Connect tokens must all have.",
)
OIDC_CLIENT = _define(
    "oidc.client",
    care.NEUTRAL,
    "",
    str,
    "Kestrel's client id at each issuer, in their order, or one for all. With it, people sign in by browser.",
)
OIDC_ALSO_ASK = _define(
    "oidc.also_ask", care.NEUTRAL, "", str, "Further scopes that such a sign-in asks for, such as wlcg.groups."
)
OIDC_GROUPS = _define(
    "oidc.groups",
    care.trust("oidc.groups"),
    "",
    parse_groups,
    "The accounts and quotas that a token's groups give, as JSON.",
)
OIDC_GROUPS_CLAIM = _define(
    "oidc.groups_claim", care.trust("oidc.groups"), "wlcg.groups groups", str, "The fields that list a token's groups."
)
OIDC_TRUST: tuple[Setting[Any], ...] = OIDC_ISSUER, OIDC_AUDIENCE, OIDC_SCOPE, OIDC_GROUPS, OIDC_GROUPS_CLAIM

X509_PORT = _define(
    "x509.port",
    care.trust("x509.port"),
    "",
    _port,
    "A second port of each API machine, at which certificates and proxies sign in.",
)
X509_AUTHORITIES = _define(
    "x509.authorities",
    care.trust("x509.port"),
    "/etc/grid-security/certificates",
    _folder,
    "The folder on each API machine with the trusted authorities and their revocation lists, under hashed names.",
)

UPLOAD_WINDOW = _define(
    "upload.window", care.NEUTRAL, "1h", read_duration, "How long a client has to start writing an upload."
)
UPLOAD_KEEP = _define(
    "upload.keep", care.MORE, "7d", read_duration, "How long a replica that never had a lock may wait for one."
)
GUARD_STORES = _define(
    "upload.guard_stores",
    care.COMMON_STORES,
    "*",
    _expression,
    "The stores that may hold a copy of an upload while it settles. Empty for none.",
)
# It confirms an upload in a second where no store syncs, and else that takes the settling time. It is off because power
# cuts at both sites then lose a confirmed file. Turn it on only for data that can be made again.
# See journal/saved-uploads.md.
TRUST_TWO_SITES = _define(
    "upload.trust_two_sites",
    care.less_or("false"),
    "false",
    parse_flag,
    "Confirms an upload that is at two sites, and synced at neither.",
)

BULK_WINDOW = _define(
    "transfer.bulk_window",
    care.NEUTRAL,
    "500",
    parse_positive,
    "The most copies of large rules that one mover may have awaiting the catalogue.",
)
RECALLS_AT_ONCE = _define(
    "transfer.recalls",
    care.NEUTRAL,
    "4000",
    parse_positive,
    "Files that one mover may be recalling from one tape store. With several cells, all movers together.",
)
RECALL_AFTER = _define(
    "transfer.recall_after",
    care.NEUTRAL,
    "30s",
    read_duration,
    "How long a disk must be down before its files come from tape.",
)
LINKS = _define(
    "transfer.links",
    care.ALL_CUTS,
    "[]",
    parse_links,
    "Links' costs, caps and switches, as `kestrel link set` writes them.",
)
ACTIVITY_WEIGHTS = _define(
    "transfer.activities",
    care.NEUTRAL,
    "{}",
    parse_weights,
    'Activities\' weights, as JSON such as `{"Export": 4}`. Others have 1.',
)
ACTIVITY_ACCOUNTS = _define(
    "transfer.activity_accounts",
    care.NEUTRAL,
    "{}",
    parse_accounts,
    'Who gets a weight above 1 besides administrators, as JSON such as `{"Export": ["production"]}`.',
)
PAUSED_ACTIVITIES = _define(
    "transfer.paused_activities",
    care.ALL_NAMES,
    "[]",
    parse_names,
    "Those that `kestrel activity pause` has paused, as JSON.",
)
RELOCATE_AFTER = _define(
    "transfer.relocate_after",
    care.NEUTRAL,
    "12h",
    parse_period,
    "How long a store may be sick or closed, or fail a rule's copies, before unfinished copies go elsewhere.",
)

SPACE_EVERY = _define(
    "space.every", care.NEUTRAL, "5min", read_duration, "How often the stores' reports of free space are read."
)

DELETION_PAUSED = _define(
    "deletion.paused", care.MENDED, "false", parse_flag, "Stops all expiry, erasure and deletion."
)
RESTORED_AT = _define(
    "deletion.restored_at",
    care.MENDED,
    "never",
    parse_moment,
    "The last restore or import. Older dark files wait for an operator.",
)
RESUME_AFTER = _define(
    "deletion.resume_after",
    care.MENDED,
    "never",
    parse_moment,
    "When the delete tokens from before the last restore have expired.",
)
TAKEN_OVER_AT = _define(
    "deletion.taken_over_at",
    care.MENDED,
    "never",
    parse_moment,
    "The last `kestrel take-over`, which claims the stores at once.",
)
DELETION_DOUBT = _define(
    "deletion.doubt",
    care.MENDED,
    "",
    Doubt,
    "Pauses deletion while the catalogue may have gone back (`unknown`). If it has (`behind`), sign-in too.",
)
FORMER_API = _define(
    "deletion.former_api",
    care.MENDED,
    "",
    str,
    "After a restore from version 0.3 or earlier, that cluster's URL. This one claims no store until it is gone.",
)
PREDECESSOR = _define(
    "deletion.predecessor",
    care.MENDED,
    "",
    str,
    "After a restore, the URLs of the clusters before it. While another answers at one, this one is a trial.",
)
SAFEGUARDS = frozenset(one.key for one in (PREDECESSOR, RESTORED_AT, RESUME_AFTER, TAKEN_OVER_AT, DELETION_DOUBT))
CHECK_FOLLOWING = _define(
    "check.following",
    care.NEUTRAL,
    "false",
    parse_flag,
    "Set by Kestrel while a long `kestrel check` needs to know what changes.",
)
ERASURE_WINDOW = _define("erasure.window", care.MORE, "3d", read_duration, "How long an erasure can be undone.")
# It empties scratch space with nobody's further word. It is off because it erases last copies, so mark only what holds
# data that can be made again. See journal/scratch-space.md.
SCRATCH = _define(
    "erasure.scratch",
    care.COMMON_MARKS,
    "",
    parse_marks,
    "Where held copies are erased, and after how long, such as `scope:logs=14d store:LYON_SCRATCH=30d`.",
)
DELETE_TOKEN_LIFE = _define(
    "deletion.token_life", care.MENDED, "60s", read_duration, "How long a decided deletion may take to land."
)
WITNESS_FRESHNESS = _define(
    "deletion.witness_freshness",
    care.LESS,
    "1d",
    read_duration,
    "How lately a disk witness must have been read, to delete a write that never passed its check.",
)
READ_DIRECTLY = _define(
    "verify.read_directly",
    care.MORE,
    "1MiB",
    parse_size,
    "Files up to this size are read by Kestrel; larger ones by their store.",
)
PATIENCE = _define(
    "verify.patience",
    care.MORE,
    "1d",
    read_duration,
    "How long a replica may be unreadable, or not found where a data server may be away, before it is lost.",
)
ARCHIVE_DEADLINE = _define(
    "verify.archive_deadline",
    care.MORE,
    "3d",
    read_duration,
    "How long a file may wait in a tape store's buffer before it is written there again.",
)
REPORTED_BYTES = _define(
    "verify.reported_bytes_per_day",
    care.NEUTRAL,
    "1TB",
    parse_size,
    "The most bytes of large files read on one account's reports.",
)

BIRTHS = _define(
    "cells.births",
    care.NEUTRAL,
    "together",
    _births,
    "For tests of several cells, `random` gives each new name a random cell.",
)

HISTORY_KEEP = _define(
    "history.keep", care.MORE, "90d", read_duration, "How long events stay in the feed and the history."
)
PACK_AFTER = _define(
    "files.pack_after", care.NEUTRAL, "1h", parse_period, "How long a file rests before it is packed, or never."
)
# A period frees about 100 bytes for each ended rule. It is off since a later repeat then makes the rule again, even one
# that erases. Turn it on if no request or import is ever repeated so late. See journal/bugs/forgotten-id-erases.md.
KEEP_RULE_IDS = _define(
    "rules.keep_ids",
    care.MORE,
    "never",
    parse_period,
    "When an ended rule's id is forgotten, after at least 7d. A later repeat makes the rule again, even if it erases.",
)
USAGE_KEEP = _define(
    "usage.keep", care.MORE, "730d", read_duration, "How long the daily figures of usage and traffic are kept."
)
METRICS_NAMES = _define(
    "metrics.names",
    care.less_or("0"),
    "0",
    lambda text: 0 if text.strip() == "0" else min(parse_positive(text), 10_000),
    "How many of the largest accounts and scopes /metrics names, up to 10,000. It can be read without signing in.",
)
DRAIN_WINDOW = _define(
    "drain.window", care.NEUTRAL, "200000", parse_positive, "Last copies that drains may be moving at once."
)

AUDIT_GRACE = _define(
    "audit.grace", care.MORE, "3d", read_duration, "How long a dump waits, and how far apart two must be."
)
AUDIT_EVERY = _define(
    "audit.every", care.NEUTRAL, "7d", parse_period, "How often dumps are collected from the stores, or never."
)
AUDIT_DARK_SHARE = _define(
    "audit.dark_share",
    care.LESS,
    "5%",
    parse_share,
    "With more of a store's files dark, their clean-up waits for an operator.",
)
SCRUB_EVERY = _define(
    "scrub.every", care.NEUTRAL, "30d", parse_period, "The scrubber's shortest round over all replicas, or never."
)
SCRUB_FILES = _define(
    "scrub.files_per_day", care.NEUTRAL, "500000", parse_positive, "The most replicas checked at a store."
)
SCRUB_BYTES = _define("scrub.bytes_per_day", care.NEUTRAL, "1TB", parse_size, "The most bytes really read at a store.")
