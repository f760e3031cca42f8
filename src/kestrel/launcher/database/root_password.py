"""Root's way in. No restore or take-over can know that its password was not given up, so each makes a new one."""

from contextlib import suppress
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import access, passwords
from kestrel.catalogue.restoring import mending
from kestrel.client.private_files import write_private
from kestrel.client.profile import read_rucio_config
from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.credentials import new_password, write_client_config
from kestrel.launcher.planning.plan import Plan
from kestrel.model.errors import CannotAuthenticate


async def renew(directory: Directory, password: str | None = None) -> str:
    """Returns its hash. It is on disk before any catalogue has that, and `hand_over` finds it there."""
    password_hash = await passwords.hashed(password := new_password() if password is None else password)
    write_private(directory.next_password, "\n".join([*_pending(directory), password]))
    return password_hash


def _pending(directory: Directory) -> list[str]:
    """A command that was cut short may have left the only record of the one in force."""
    with suppress(FileNotFoundError):
        return directory.next_password.read_text(encoding="utf-8").split("\n")
    return []


async def replace(
    first: Database, directory: Directory, password: str | None = None, *, replacing: str | None = None
) -> list[str]:
    await first.run(partial(access.enter_root, password_hash=await renew(directory, password), replacing=replacing))
    return await hand_over(first.url, directory)


async def replace_if_withdrawn(first: Database, directory: Directory) -> list[str]:
    if await first.read(access.roots_hash) == passwords.WITHDRAWN:
        with suppress(CannotAuthenticate):  # Another machine was quicker, and says so.
            return await replace(first, directory, replacing=passwords.WITHDRAWN)
    return await hand_over(first.url, directory)


async def hand_over(url: str, directory: Directory) -> list[str]:
    """Gives root the password that was made for it, if the catalogue has come to have that. `url` is cell 0's."""
    if not (pending := _pending(directory)):
        return []
    with mending.opened(url) as database:
        current = await database.read(access.roots_hash)
    if not (fitting := [one for one in pending if await passwords.matches(current, one.encode())]):
        return []
    password = fitting[0]
    if directory.plan.exists():
        write_client_config(directory, Plan.load(directory).api_urls, password, replace_login=True)
        file = directory.client_config
    else:  # As in a container, which knows no API.
        write_private(file := directory.root / "root.password", password)
    directory.next_password.unlink()
    return [f"root has a new password, which is in {file}. Put it in any other rucio.cfg that signs in as root."]


async def is_known(tx: Tx, plan: Plan, directory: Directory) -> bool:
    """Whether the cluster's folder has this catalogue's, which shows that the two belong together."""
    assert plan.founding
    known = filter(None, (plan.founding.root_password, read_rucio_config(directory.client_config).password))
    return any([await passwords.matches(await access.roots_hash(tx), password.encode()) for password in known])
