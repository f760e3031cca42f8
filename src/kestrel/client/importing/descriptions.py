"""Imports what describes files and collections: metadata, dates and lifetimes."""

from collections.abc import Mapping
from contextlib import suppress
from email.utils import parsedate_to_datetime
from typing import Any

from kestrel.client.batches import batches
from kestrel.client.importing import fields
from kestrel.client.importing.dates import later, seconds_until
from kestrel.client.importing.job import Job
from kestrel.client.importing.lags import Lags
from kestrel.client.importing.ledger import Ends
from kestrel.client.importing.source import did_of, named
from kestrel.model.errors import DataIdentifierNotFound
from kestrel.model.metadata import encoded

AT_ONCE = 100  # One DID may have a great deal of metadata.
ALL_NOTED = "every lifetime"  # On record if no import has ever set one before noting it.

Records = Mapping[str, dict[str, Any]]  # By DID.


def described_here(job: Job, dids: list[str]) -> Records:
    with suppress(DataIdentifierNotFound):
        question = {"dids": list(map(named, dids))}
        return {did_of(one): one for one in job.kestrel.stream("POST", "/dids/bulkmeta", question)} if dids else {}
    return {}


def import_descriptions(job: Job, theirs: Records, ours: Records) -> None:
    """`ours` are those of the DIDs that Kestrel has, as they were before."""
    for some in batches(theirs, AT_ONCE):
        wanted = [_description(job, did, theirs[did]) for did in some]
        refused = job.kestrel.post("/v1/import/descriptions", {"dids": wanted, "dry_run": job.dry_run})
        for one in refused:
            job.ledger.problems[f"metadata {one['key']} of {one['did']}"] = one["reason"]
        if taken := sum(len(one["metadata"]) for one in wanted) - len(refused):
            job.ledger.count("metadata values", taken)
    # No lifetime may erase what is another's here.
    own = {did: one for did, one in theirs.items() if ours.get(did, one)["account"] == one["account"]}
    _follow_lifetimes(job, own, ours)


def _description(job: Job, did: str, record: dict[str, Any]) -> dict[str, Any]:
    metadata, rest = fields.split_metadata(record)
    job.ledger.leave_rest("DID", did, rest)
    if record["did_type"] != "FILE":
        metadata.pop("events", None)  # Both systems add it up from the files.
    fit = {}
    for key, value in metadata.items():
        with job.ledger.trying(f"metadata {key} of {did}"):
            encoded(key, value)
            fit[key] = value
    made = record.get("created_at")
    return {"did": did, "metadata": fit, "created_at": made and parsedate_to_datetime(made), "guid": record.get("guid")}


def _follow_lifetimes(job: Job, theirs: Records, ours: Records) -> None:
    """Each is noted before it is set as well as after, so that no interruption makes it pass for Kestrel's own.

    Version 0.4 noted it only afterwards. So where that may have imported, one with no such note is compared too.
    If Kestrel's is not what an import last took, nothing tells who changed it, and the later end holds.
    """
    followed, changes, beforehand, shown, taken = {}, {}, {}, {}, job.taken

    def may_be_imported(thing: str, did: str) -> bool:
        if f"next {thing}" in taken or ALL_NOTED in taken:
            return bool(taken.get(thing) or taken.get(f"next {thing}"))
        return bool(taken.get(thing) or ours.get(did, {}).get("expired_at"))

    dated = {
        thing: did
        for thing, did in ((f"lifetime of {did}", did) for did in theirs)
        if theirs[did].get("expired_at") or may_be_imported(thing, did)
    }
    if not dated:
        return
    lags = Lags(job, dated)
    for thing, did in dated.items():
        end, shown[thing] = theirs[did].get("expired_at") or "", ours.get(did, {}).get("expired_at") or ""
        last, meant = taken.get(thing, ""), taken.get(f"next {thing}", "")
        here = lags.spelt_like(thing, shown[thing], end, last, meant)
        if meant and here == meant:
            beforehand[thing] = meant
        if differs := thing not in beforehand and here not in (end, last):
            job.ledger.later_ends[did] = Ends(end or None, here or None, later(end, here) or None)
        if not differs or later(end, here) == end:
            followed[thing] = beforehand[f"next {thing}"] = end
            if here != end:
                beforehand |= lags.unknown(thing)
                shown[thing] = end
                changes[thing] = named(did) | {"meta": {"lifetime": max(1.0, seconds_until(end)) if end else None}}
    taken.note(beforehand)
    for some in batches(changes, AT_ONCE):
        with job.ledger.trying(some[0]):
            job.post("/dids/bulkdidsmeta", {"dids": [changes[thing] for thing in some]})
        for thing in some if some[0] in job.ledger.problems else ():
            job.ledger.problems[thing] = job.ledger.problems[some[0]]
            del followed[thing]
            job.ledger.later_ends.pop(dated[thing], None)
    taken.note(followed)
    lags.note({thing: (shown[thing], end) for thing, end in followed.items()})
    if any(followed.values()):
        job.ledger.count("lifetimes", sum(map(bool, followed.values())))
