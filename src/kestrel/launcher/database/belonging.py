"""Which catalogue a machine belongs to. It founds none once it has had one, and serves no other.

A catalogue is known by PostgreSQL's system identifier, which a restore leaves as it is. That is the
record's first line. A second says that the machine has seen the catalogue's database filled.
"""

from contextlib import suppress

from kestrel.client.private_files import write_private
from kestrel.launcher.database import data_folder
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.processes.roster import Roster

_FOUNDED = "founded"


def recorded(directory: Directory) -> str | None:
    """None if the machine has never had a catalogue. Empty if it has, but does not know which."""
    with suppress(FileNotFoundError):
        return directory.catalogue_id.read_text().partition("\n")[0].strip()
    return None


def was_founded(directory: Directory) -> bool:
    return directory.catalogue_id.exists() and _FOUNDED in directory.catalogue_id.read_text().split()


def note_founded(directory: Directory) -> None:
    if not was_founded(directory):
        write_private(directory.catalogue_id, f"{recorded(directory) or ''}\n{_FOUNDED}\n")
    if not directory.knew_catalogue.exists():
        write_private(directory.knew_catalogue, "")


def was_told_to_forget(directory: Directory) -> bool:
    """The operator has removed the record. A new folder lacks it too, but nobody has decided that."""
    return directory.knew_catalogue.exists() and not was_founded(directory)


def gone(directory: Directory) -> LaunchError:
    return LaunchError(
        "This cluster has had a catalogue, but its database is now missing or empty. Is it the right server and "
        f"database? If the catalogue is lost, or is to be moved here, remove {directory.catalogue_id} to begin an "
        "empty one, and then use `kestrel restore`."
    )


def note_earlier_release(directory: Directory) -> None:
    """Versions before 0.3 kept no record. They started the API only once there was a catalogue."""
    earlier = Roster.load(directory)
    served = any(entry.role == "api" for entry in earlier.entries.values())
    if served and earlier.supervisor and not earlier.supervisor.boot and recorded(directory) is None:
        note_founded(directory)


def require(directory: Directory, system: str, where: str) -> None:
    """The first catalogue that a machine meets is its own."""
    if not (own := recorded(directory)):
        write_private(directory.catalogue_id, f"{system}\n" + f"{_FOUNDED}\n" * was_founded(directory))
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
