"""Which catalogue a machine belongs to. It founds none once it has had one, and serves no other.

A catalogue is known by PostgreSQL's system identifier, which a restore leaves as it is.
"""

from contextlib import suppress

from kestrel.client.private_files import write_private
from kestrel.launcher import data_folder
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.roster import Roster


def recorded(directory: Directory) -> str | None:
    """None if the machine has never had a catalogue. Empty if it has, but does not know which."""
    with suppress(FileNotFoundError):
        return directory.catalogue_id.read_text().strip()
    return None


def note_earlier_release(directory: Directory) -> None:
    """Versions before 0.3 kept no record. They started the API only once there was a catalogue."""
    earlier = Roster.load(directory)
    served = any(entry.role == "api" for entry in earlier.entries.values())
    if served and earlier.supervisor and not earlier.supervisor.boot and recorded(directory) is None:
        write_private(directory.catalogue_id, "")


def require(directory: Directory, system: str, where: str) -> None:
    """The first catalogue that a machine meets is its own."""
    if not (own := recorded(directory)):
        write_private(directory.catalogue_id, f"{system}\n")
    elif own != system:
        raise LaunchError(
            f"This machine belongs to the catalogue {own}, but {where} is another, {system}. "
            f"If that has replaced it for good, remove {directory.catalogue_id}."
        )


def check_single_server(directory: Directory, name: str) -> None:
    data = directory.postgres_data(name)
    if found := data_folder.control(data):
        require(directory, found.system, f"the one in {data}")
    elif data_folder.is_empty(data) and recorded(directory) is not None:
        raise LaunchError(
            f"This cluster's catalogue was in {data}, and is not there. Is its disk mounted? If it is lost, "
            f"remove {directory.catalogue_id} to begin an empty one, and then use `kestrel restore`."
        )
