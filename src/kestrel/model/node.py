"""What a server process must know before it can reach the catalogue. All else is a setting, kept in the catalogue."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from kestrel.model.errors import InvalidObject

ROLES = ("api", "evaluator", "mover", "verifier", "expirer", "reaper", "auditor")
STEWARD = "steward"  # Only a catalogue of several cells has this role.
ALL_ROLES = (*ROLES, STEWARD)
REGISTRAR = "registrar"  # An API process that listens on no port. To the catalogue it is one like any other.
FINDER = "finder"  # Likewise. It reads several cells for the look-ups of its machine.
AIDES = (REGISTRAR, FINDER)
API_ROLES = ("api", *AIDES)
LAUNCHED_ROLES = (*ALL_ROLES, *AIDES)
BACKUP_CLIENT = "kestrel-backup"  # How the connections that copy WAL and bases begin their names. They are no standbys.


@dataclass(frozen=True, slots=True)
class NodeConfig:
    database_url: str = field(repr=False)  # May name several hosts; the primary among them is used.
    catalogue_id: str = ""  # If given, a server with another system identifier is not used.
    joined_cells: str = ""  # Their numbers. A cell 0 that lacks one is not used: its disk was put back.
    ca_file: str | None = None  # Trusted for stores, beside the system's authorities.
    tls_cert: str | None = None  # The API's certificate and key.
    tls_key: str | None = None
    listen: str = "127.0.0.1:8443"  # The API's address. Several processes may share it.

    @classmethod
    def from_environment(cls, environ: Mapping[str, str]) -> "NodeConfig":
        given = {
            name: environ[key] for name in cls.__dataclass_fields__ if (key := f"KESTREL_{name.upper()}") in environ
        }
        if "database_url" not in given:
            raise InvalidObject("No catalogue is named: set KESTREL_DATABASE_URL, or KESTREL_DIR for a local cluster.")
        if not all(map(str.isdecimal, given.get("joined_cells", "").split())):
            raise InvalidObject("KESTREL_JOINED_CELLS takes the numbers of cells, with spaces between.")
        return cls(**given)
