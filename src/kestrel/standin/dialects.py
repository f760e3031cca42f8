"""The habits and traps of real storage systems, as switches."""

from typing import Literal

import msgspec
from msgspec.structs import replace


class Dialect(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    copy_status: int = 201
    marker_seconds: float = 1.0
    indented_markers: bool = False  # With more keys, and at first no byte count.
    no_parent_status: int | None = None  # What a COPY into a missing folder gets; None makes the folder.
    exists_status: int = 412  # What a COPY onto a file gets.
    asks_source_first: bool = False  # Silent until the source answers; its failure is a 500, not a `failure:` line.
    leaves_partial: bool = False  # A failed write keeps what it had written, or an empty file.
    outlives_hangup: bool = False  # A copy goes on after its client has left.
    exact_header_case: bool = False
    needs_source_digest: bool = False  # Unless told `RequireChecksumVerification: false`.
    ignores_copy: bool = False  # Answers 200 OK and copies nothing.
    redirects: bool = False  # Sends every request but a PUT on to a "data server".
    refuses_first_copy: bool = False  # 403 to the first COPY of each name.
    closes_after_404: bool = False  # After a DELETE, without saying so.
    stale_digest: bool = False  # Overwriting keeps the old checksum.
    short_digest: bool = False  # Drops leading zeros.
    no_digest: bool = False
    hangs_digest_every: int = 0  # Never answers each nth request for a checksum.
    stray_digest: bool = False  # Puts another file's checksum on a GET.
    refuses_chunked: bool = False
    strict_mkcol: bool = False  # 405 if the folder exists, 409 if its parent does not.
    delete_status: int = 204
    reports_on_disk: bool = False  # Tape polls give `onDisk` in place of `state`.
    archiveinfo_limit: int = 0  # Silently omits paths beyond this many.
    token_overrun: float = 0  # Seconds for which an expired token is still honoured.
    creates_beneath: bool = False  # A token to create a file also opens paths beneath that name, as the profile says.
    expired_delete_status: int | None = None
    digest_with_range: bool = True  # Gives the checksum with a part of the file too.
    rsa_only: bool = False  # Takes no token that is signed with ES256.
    token_parameter: str = "authz=(?:Bearer%20)?"  # A pattern for what comes before a token in a URL.
    bad_token_status: int = 403  # For one that is missing, invalid or expired.
    keys_life: float = 0  # Seconds for which it goes by the issuer's keys, even if a token names another.
    writes_need_modify: bool = False  # `storage.create` opens nothing.
    write_once_subject: str | None = None  # Its tokens can neither replace a file nor delete one that has bytes.
    replacing_needs_modify: bool = False  # 403 to a MKCOL or COPY of what exists.
    put_needs_folder: bool = False
    plain_data_server: bool = False  # Sends each GET and PUT of a file on to a server without TLS.
    sums_when_written: bool = False  # No checksum for a file whose write has not ended well.
    requests_a_second: float = 0  # From one address, then 429.
    bad_logins: int = 3  # With that limit, so many missing or bad tokens block an address for 10 s.
    copies_at_once: int = 0  # Others wait, with markers. None waits if this is 0.
    copies_from_one_source: int = 0
    reports_failed_archival: bool = False  # As an error beside the locality DISK.
    open_recalls: int = 0  # Requests that have not been ended, then 429.
    open_files: Literal["refused", "held", "served"] = "refused"  # What the GET of a file that is being written gets.
    locks_names: bool = False  # The GET of a name that a PUT has open is refused, also after its file has been moved.
    refused_put_deletes: bool = False  # The file that was in its way.
    relays_source_status: bool = False  # A COPY whose source fails gets that status, and not 500.
    moving_right: Literal["create", "modify", "any"] = "create"  # With "any", only the account's rights count.
    moves_on_tape: bool = True
    heeds_overwrite: bool = True  # Else a MOVE replaces a file whenever its token may.
    read_only_subject: str | None = None
    checksum_program: bool = False  # Reads the file for each checksum, syncs it, and gives it as UNIXcksum too.
    speaks_root: bool = False  # At the same port, as far as it takes to sync a file.
    puts_off_truncation: bool = False  # There, each connection's first is told to wait, while later requests go on.
    syncs_copies: Literal["never", "if asked", "always"] = "never"  # Those that it pulls. EOS is asked in the URL.
    first_read_takes: float = 0  # Seconds, before the answer to a GET of a file that it has never served.
    serves_after: float = 0  # Seconds from a write until a GET finds the file.
    full_answer: tuple[int, str] = (507, "No space left on device")  # To a write. A COPY's 202 has it as its verdict.
    counts_pins: bool = False  # Only a release ends a pin: neither its lifetime nor its request's end.
    most_staged: int = 0  # Files in one request to its tape API, then 413.
    sums_when_asked: bool = False  # With a `summing_rate`, the first checksum of a file takes a reading.
    least_bytes: int = 0  # Of a file that is written.


DIALECTS = {
    "plain": Dialect(),
    "xrootd-5.9": Dialect(
        marker_seconds=5,
        exists_status=409,
        asks_source_first=True,
        leaves_partial=True,
        outlives_hangup=True,
        closes_after_404=True,
        stale_digest=True,
        delete_status=200,
        creates_beneath=True,
        open_files="held",  # This and the next come with `ofs.persist auto hold 0`, as docs/storage.md asks.
        refused_put_deletes=True,
        locks_names=True,
        speaks_root=True,
        sums_when_asked=True,
        heeds_overwrite=False,
    ),
    "xrootd-5.5": Dialect(
        marker_seconds=5,
        no_parent_status=400,
        leaves_partial=True,
        outlives_hangup=True,
        exact_header_case=True,
        closes_after_404=True,
        stale_digest=True,
        stray_digest=True,
        refuses_chunked=True,
        delete_status=200,
        creates_beneath=True,
        digest_with_range=False,
        open_files="served",
        speaks_root=True,
        sums_when_asked=True,
        heeds_overwrite=False,
    ),
    "dcache": Dialect(
        copy_status=202,
        marker_seconds=5,
        indented_markers=True,
        no_parent_status=400,
        exists_status=500,
        needs_source_digest=True,
        redirects=True,
        strict_mkcol=True,
        archiveinfo_limit=100,
        token_overrun=600,
        token_parameter="authz=",
        bad_token_status=401,
        keys_life=6 * 3600,
        requests_a_second=250,
        bad_logins=100_000,  # As docs/storage-systems.md asks of the site.
        copies_at_once=100,
        open_recalls=5000,
        syncs_copies="always",
        full_answer=(202, "Failed to select pool: All pools are full"),
        creates_beneath=True,
    ),
    "storm": Dialect(
        copy_status=202,
        marker_seconds=5,
        no_parent_status=409,
        leaves_partial=True,
        outlives_hangup=True,
        short_digest=True,
        strict_mkcol=True,
        token_overrun=60,
        rsa_only=True,
        token_parameter="access_token=",
        bad_token_status=401,
        keys_life=3600,
        replacing_needs_modify=True,
        sums_when_written=True,
        copies_at_once=50,
        copies_from_one_source=25,
        open_files="served",
        moving_right="modify",
        moves_on_tape=False,
        creates_beneath=True,
    ),
    "eos": Dialect(
        marker_seconds=5,
        exists_status=409,
        asks_source_first=True,
        outlives_hangup=True,
        redirects=True,
        refuses_first_copy=True,
        reports_on_disk=True,
        creates_beneath=True,
        expired_delete_status=404,
        token_parameter="authz=Bearer%20",
        writes_need_modify=True,
        write_once_subject="kestrel-write-once",  # As docs/storage-systems.md asks of the site.
        strict_mkcol=True,
        put_needs_folder=True,
        plain_data_server=True,
        reports_failed_archival=True,
        moving_right="any",
        syncs_copies="if asked",
        full_answer=(400, "Unable to write; Disk quota exceeded"),
        counts_pins=True,
        read_only_subject="kestrel-read-only",
    ),
}
DIALECTS["eos-tls"] = replace(DIALECTS["eos"], plain_data_server=False)
DIALECTS["xrootd-synced"] = replace(
    DIALECTS["xrootd-5.9"], checksum_program=True, stale_digest=False, relays_source_status=True
)
