"""Root's way in after a restore or a take-over, which may withdraw every other."""

from contextlib import suppress
from functools import partial

from kestrel.catalogue.db.database import Database
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.people import access, passwords
from kestrel.catalogue.people.revocations import Access
from kestrel.catalogue.restoring import mending
from kestrel.catalogue.restoring.replaced import Replaced, attempt
from kestrel.client.private_files import write_private
from kestrel.client.profile import read_rucio_config
from kestrel.launcher.credentials import new_password, write_client_config
from kestrel.launcher.directory import Directory
from kestrel.launcher.plan import Plan
from kestrel.model.accounts import ROOT, Membership

_HASH = """SELECT password_hash FROM identities i JOIN memberships m ON m.identity = i.id
    JOIN accounts a ON a.id = m.account WHERE i.name = $1 AND a.name = $1"""


async def enter(tx: Tx, password_hash: str) -> None:
    await access.add_members(tx, [Membership(ROOT, ROOT)])  # It may have been removed in favour of named people.
    await access.set_password(tx, ROOT, password_hash)


def renew(directory: Directory) -> str:
    """It is on disk before any catalogue has it, and `hand_over` finds it there."""
    write_private(directory.next_password, password := new_password())
    return password


async def kept(old: Replaced | None, further: Access | None, plan: Plan, directory: Directory) -> str | None:
    """The one in the cluster's folder, unless it was changed since or the replaced catalogue cannot say.

    One that was founded anew or put back still has a password that was given up. `further` is the backup's word then.
    """
    assert plan.founding
    password = await attempt(old, partial(among_known, plan=plan, directory=directory))
    profile = read_rucio_config(directory.client_config)
    written = profile.password if password == plan.founding.root_password and profile.username == ROOT else None
    if not ((latest := written or password) and further):
        return password if latest == password else None
    entered = any(row[:2] == (ROOT, ROOT) for row in further.rows["members"])
    backups_hash = next((row[1] for row in further.rows["passwords"] if entered and row[0] == ROOT), None)
    changed = latest != password or further.changes.keys() & {("passwords", ROOT), ("members", ROOT, ROOT)}
    return latest if not changed or await passwords.matches(backups_hash, latest.encode()) else None


async def among_known(tx: Tx, plan: Plan, directory: Directory) -> str | None:
    """The password in the cluster's folder that is root's in this catalogue."""
    assert plan.founding
    current = await tx.value(_HASH, ROOT)
    known = [plan.founding.root_password, read_rucio_config(directory.client_config).password]
    with suppress(FileNotFoundError):  # That of a restore which was cut short, and the only record of it.
        known.append(directory.next_password.read_text())
    for password in filter(None, known):
        if await passwords.matches(current, password.encode()):
            return password
    return None


async def renew_if_all_are_shut_out(first: Database, directory: Directory) -> list[str]:
    if not await first.read(access.has_an_administrator):
        await first.run(partial(enter, password_hash=await passwords.hashed(renew(directory))))
    return await hand_over(directory)


async def hand_over(directory: Directory) -> list[str]:
    """Gives root the password that was made for it, if the catalogue has come to have that."""
    if not directory.next_password.exists():
        return []
    plan, password = Plan.load(directory), directory.next_password.read_text()
    with mending.opened(plan.database_url(directory)) as database:
        current = await database.read(lambda tx: tx.value(_HASH, ROOT))
    if not await passwords.matches(current, password.encode()):
        return []
    write_client_config(directory, plan.api_urls, password, replace_login=True)
    directory.next_password.unlink()
    return [f"root has a new password, which is in {directory.client_config}."]
