"""What becomes of each field of Rucio's records. One that is not named here is counted as not imported."""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from kestrel.model.expressions import SWITCHES
from kestrel.model.metadata import FALSE_UNLESS_SET, KEPT_BY_RUCIO

# Rucio's expressions see these columns of an RSE as attributes.
PLACE = ("city", "region_code", "country_name", "continent", "time_zone", "ISP", "ASN", "longitude", "latitude")
STORE_COLUMNS = (*PLACE, "qos_class")


class Fields(NamedTuple):
    taken: str
    worked_out: str = ""  # Kestrel has its own, or they repeat something that is taken.
    usual: Mapping[str, object] = {}  # Values with which a field says nothing that Kestrel does not do anyhow.

    def names(self) -> set[str]:
        return {*self.taken.split(), *self.worked_out.split()}


KINDS = {
    "store": Fields(
        " ".join(("rse rse_type protocols", *SWITCHES, *STORE_COLUMNS)),
        "id vo availability domain updated_at lfn2pfn_algorithm",
        {"deterministic": True, "volatile": False, "staging_area": False, "deleted": False, "verify_checksum": True},
    ),
    "protocol": Fields("scheme hostname port prefix domains", "impl"),
    "account": Fields("account account_type email status", "updated_at"),
    "identity": Fields("identity type"),
    "limit": Fields("limit", "resolved_rses resolved_rse_ids"),
    "scope": Fields("scope account"),
    "DID": Fields(
        "scope name did_type account bytes adler32 md5 guid is_open monotonic created_at expired_at is_new",
        "length availability complete updated_at",
        dict.fromkeys(("hidden", "obsolete", "suppressed", "transient", "is_archive", "constituent"), False)
        | {"purge_replicas": True},
    ),
    "member": Fields("scope name", "type bytes adler32 md5"),
    "replica": Fields("scope name rses states", "bytes adler32 md5 pfns"),
    "rule": Fields(
        "id scope name account rse_expression source_replica_expression copies grouping weight locked activity "
        "priority purge_replicas comments expires_at child_rule_id notification meta ignore_availability",
        "did_type bytes state error stuck_at locks_ok_cnt locks_replicating_cnt locks_stuck_cnt updated_at",
        dict.fromkeys(("split_container", "ignore_account_limit"), False),
    ),
    "subscription": Fields(
        "name account filter replication_rules state policyid comments lifetime",
        "id last_processed updated_at",
        {"retroactive": False},
    ),
}
_NOT_METADATA = KINDS["DID"].names() | KINDS["DID"].usual.keys() | KEPT_BY_RUCIO


def left_over(kind: str, record: Mapping[str, Any]) -> Iterator[str]:
    """The fields that say something which is not imported."""
    known, usual = KINDS[kind].names(), KINDS[kind].usual
    for key, value in record.items():
        if key not in known and value not in (None, "", [], {}, usual.get(key)):
            yield key


def split_metadata(record: Mapping[str, Any]) -> tuple[dict[str, Any], dict[str, Any]]:
    """A DID's metadata, and its other fields. Whatever Rucio does not keep up by itself is metadata."""
    metadata = {key: value for key, value in record.items() if key not in _NOT_METADATA and value is not None}
    metadata |= {key: True for key in FALSE_UNLESS_SET if record.get(key)}
    return metadata, {key: value for key, value in record.items() if key in _NOT_METADATA and key not in metadata}
