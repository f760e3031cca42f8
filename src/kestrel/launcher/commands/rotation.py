"""Replacing certificates, signing keys and passwords while the cluster works."""

from contextlib import closing
from datetime import timedelta

import click

from kestrel.cli import output
from kestrel.cli.arguments import DURATION, read_password
from kestrel.launcher.commands import ServerCommand, directory_option, in_catalogue, node_config
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.model.units import format_duration

_STEPS = {
    1: "Step 1 of 3: a new authority is trusted beside the old one. Give clients the new ca.pem before step 2.",
    2: "Step 2 of 3: the new authority signs every certificate.",
    3: "Step 3 of 3: the old authority is no longer trusted.",
}
_PASSWORD_STEPS = """1. Copy each machine's plan.json to it.
2. On one catalogue machine of each cell: kestrel rotate database-password --admit
3. On one machine after another: kestrel upgrade
4. On one catalogue machine of each cell: kestrel rotate database-password --retire"""


@click.group()
def rotate() -> None:
    """Replace certificates, signing keys or passwords."""


@rotate.command(cls=ServerCommand)
@directory_option
@click.option("--authority", is_flag=True, help="Take the next of the three steps that replace the authority too.")
def certificates(directory: Directory, authority: bool) -> None:
    """Issue new certificates, in a local cluster's folder or in the one that `kestrel deploy` wrote."""
    from kestrel.launcher.planning.credentials import issue_certificates, replace_authorities

    if not directory.authority(directory.identity).exists():
        raise LaunchError(f"{directory.root} holds no authority. Use the folder that `kestrel deploy` wrote.")
    step = replace_authorities(directory) if authority else None
    if not authority:
        issue_certificates(directory, renew=True)
    then = (
        "Run" if directory.plan.exists() else "Copy each machine's tls folder to it, and run on one machine at a time"
    )
    output.show({"step": step}, f"{_STEPS[step] if step else 'New certificates are written.'}\n{then}: kestrel restart")


@rotate.command(cls=ServerCommand)
@directory_option
@click.option("--after", "notice", type=DURATION, default="1d", help="Time for stores to learn the key. Default: 1d.")
@click.option(
    "--leaked",
    is_flag=True,
    help="Sign with it at once, and withdraw all others. dCache and StoRM then need a restart.",
)
def keys(directory: Directory, notice: timedelta, leaked: bool) -> None:
    """Add a key for storage tokens, and retire those that no token needs any more."""
    from kestrel.catalogue.cells import grid_changes
    from kestrel.catalogue.db.database import Database
    from kestrel.catalogue.db.transaction import Tx
    from kestrel.catalogue.grid import signing_keys
    from kestrel.decisions.stores.store_habits import habits_of
    from kestrel.storage.tokens import new_signing_key

    key = new_signing_key()

    async def work(tx: Tx) -> tuple[list[str], list[str]]:
        """The keys that were retired, and the stores that will not know the new one in time."""
        lags = {store.name: habits_of(store).keeps_keys for store in tx.grid.stores.values()}
        stale = sorted(name for name, lag in lags.items() if lag > (timedelta() if leaked else notice))
        if leaked:
            return await signing_keys.replace_all(tx, key.id, key.private_pem), stale
        if stale:
            raise LaunchError(
                f"{', '.join(stale)} would refuse a key that is so new. "
                f"Nothing was changed. Give --after {format_duration(max(lags.values()))} or more."
            )
        return await signing_keys.rotate(tx, key.id, key.private_pem, notice), stale

    async def run() -> tuple[list[str], list[str]]:
        with closing(Database(node_config(directory).database_url, "rotate", size=1)) as database:
            return await grid_changes.make(database, work)

    retired, stale = in_catalogue(run())
    warning = (
        f"\nFor hours, {', '.join(stale)} may take only the leaked key. "
        "Ask each site to restart its door and gPlazma (dCache) or its WebDAV service (StoRM)."
    )
    when = "now" if leaked else f"in {format_duration(notice)}"
    output.show(
        {"key": key.id, "retired": retired, "stale_stores": stale},
        f"Key {key.id} is published, and starts to sign {when}. Retired {output.plural(len(retired), 'old key')}."
        + warning * bool(stale),
    )


@rotate.command("database-password", cls=ServerCommand)
@directory_option
@click.option("--admit", is_flag=True, help="On a catalogue machine: accept its plan's password beside the old one.")
@click.option("--retire", is_flag=True, help="On a catalogue machine: refuse all older ones, if none is in use.")
@click.option("--leaked", is_flag=True, help="With --retire: end the sessions that still use one.")
def database_password(directory: Directory, admit: bool, retire: bool, leaked: bool) -> None:
    """Put a new password for the catalogue into the plans, in the folder that `kestrel deploy` wrote."""
    from kestrel.launcher.database import founding, logins
    from kestrel.launcher.planning.deployment import renew_login
    from kestrel.launcher.planning.plan import Plan

    if leaked and not retire:
        raise click.UsageError("--leaked goes with --retire.")
    if not (admit or retire):
        login = renew_login(directory)
        return output.show({"login": login}, f"The plans have a new password, as the user {login}.\n{_PASSWORD_STEPS}")
    if not (urls := [(one.admin_url, one.url) for one in Plan.load(directory).groups(directory) if one.admin_url]):
        raise LaunchError(f"{directory.root} has no catalogue node. Run this on a catalogue machine.")

    async def run() -> list[str]:
        for each in urls:
            await founding.admit(*each)
        retired = [await logins.retire_earlier(*each, force=leaked) for each in urls if retire]
        return sorted(set[str]().union(*retired))

    retired = in_catalogue(run())
    done = f"Retired {output.plural(len(retired), 'earlier password')}." if retire else "The password is accepted."
    output.show({"retired": retired}, done)


@rotate.command("root-password", cls=ServerCommand)
@directory_option
@click.option("--password-stdin", is_flag=True, help="Read it from standard input. Default: a random one.")
def root_password(directory: Directory, password_stdin: bool) -> None:
    """Give root a new password without signing in, on a catalogue machine, and write it to rucio.cfg there.

    Its tokens are revoked. If the user root was removed from that account, it is entered again.
    """
    from kestrel.catalogue.restoring import mending
    from kestrel.launcher.database.root_password import replace

    url = node_config(directory).database_url
    password = read_password("Password", from_stdin=True) if password_stdin else None

    async def run() -> list[str]:
        with mending.opened(url) as first:
            return await replace(first, directory, password)

    if not (notes := in_catalogue(run())):
        raise LaunchError("Someone else has changed root's password at the same time. Run the command again.")
    output.show({"notes": notes}, "\n".join(notes))
