"""Root's way in. No restore or take-over can know that its password was not given up, so each makes a new one."""

from contextlib import suppress
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import access, passwords
from kestrel.catalogue.restoring import mending
from kestrel.client.private_files import write_private
from kestrel.client.profile import read_rucio_config
from kestrel.launcher.credentials import new_password, write_client_config
from kestrel.launcher.directory import Directory
from kestrel.launcher.plan import Plan
from kestrel.model.errors import CannotAuthenticate


async def renew(directory: Directory, password: str | None = None) -> str:
    """Returns its hash. It is on disk before any catalogue has that, and `hand_over` finds it there."""
    password_hash = await passwords.hashed(password := new_password() if password is None else password)
    write_private(directory.next_password, password)
    return password_hash


async def replace(
    first: Database, directory: Directory, password: str | None = None, *, replacing: str | None = None
) -> list[str]:
    await first.run(partial(access.enter_root, password_hash=await renew(directory, password), replacing=replacing))
    return await hand_over(directory)


async def replace_if_withdrawn(first: Database, directory: Directory) -> list[str]:
    if await first.read(access.roots_hash) == passwords.WITHDRAWN:
        with suppress(CannotAuthenticate):  # Another machine was quicker, and says so.
            return await replace(first, directory, replacing=passwords.WITHDRAWN)
    return await hand_over(directory)


async def hand_over(directory: Directory) -> list[str]:
    """Gives root the password that was made for it, if the catalogue has come to have that."""
    if not directory.next_password.exists():
        return []
    plan, password = Plan.load(directory), directory.next_password.read_text(encoding="utf-8")
    with mending.opened(plan.database_url(directory)) as database:
        current = await database.read(access.roots_hash)
    if not await passwords.matches(current, password.encode()):
        return []
    write_client_config(directory, plan.api_urls, password, replace_login=True)
    directory.next_password.unlink()
    return [f"root has a new password, which is in {directory.client_config}. Put it in any other copy of that file."]


async def is_known(tx: Tx, plan: Plan, directory: Directory) -> bool:
    """Whether the cluster's folder has this catalogue's, which shows that the two belong together."""
    assert plan.founding
    known = filter(None, (plan.founding.root_password, read_rucio_config(directory.client_config).password))
    return any([await passwords.matches(await access.roots_hash(tx), password.encode()) for password in known])
