"""Backing the catalogue up, restoring it, and recovering what the backup lacked."""

from dataclasses import asdict
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING

import click

from kestrel.cli import failures, output
from kestrel.cli.arguments import Parsed
from kestrel.launcher.commands import FOLDER, ServerCommand, directory_option, in_catalogue, node_config
from kestrel.launcher.directory import Directory
from kestrel.model.units import parse_time

if TYPE_CHECKING:
    from kestrel.launcher.restoring.comparison import Comparison

MOMENT = Parsed("TIME", parse_time)


@click.command(cls=ServerCommand)
@directory_option
@click.argument("folder", type=FOLDER)
def backup(directory: Directory, folder: Path) -> None:
    """Dump the running catalogue into a new folder, once. It holds signing keys and password hashes."""
    from kestrel.launcher.restoring.backup import back_up

    in_catalogue(back_up(node_config(directory).database_url, folder))
    size = sum(file.stat().st_size for file in folder.iterdir())
    output.show({"folder": str(folder), "bytes": size}, f"Saved {output.size(size)} in {folder}.")


@click.command(cls=ServerCommand)
@directory_option
@click.argument("folder", type=FOLDER, required=False)
@click.option(
    "--in-place",
    is_flag=True,
    help="In place of FOLDER: your own PostgreSQL has been restored by its own means. Protect what it lacks.",
)
@click.option("--to", type=MOMENT, help="The moment to go back to, such as 2027-01-05T12:00:00Z. Default: the latest.")
@click.option(
    "--trust-backup",
    is_flag=True,
    help="Keep the backup's erasures, accounts and keys even if no catalogue here can say what was undone or revoked "
    "since, as when moving to a new cluster. Otherwise erasures are then called off, and only root can sign in.",
)
@click.option(
    "--cell",
    "cells",
    type=click.IntRange(0),
    multiple=True,
    metavar="N",
    help="Restore only this cell, while the others work on. It may be repeated.",
)
@click.confirmation_option("--yes", prompt="All that was recorded since the backup will leave the catalogue. Go on?")
def restore(
    directory: Directory,
    folder: Path | None,
    in_place: bool,
    to: datetime | None,
    trust_backup: bool,
    cells: tuple[int, ...],
) -> None:
    """Replace the running cluster's catalogue with a backup, and pause all deletion.

    FOLDER is one that the setting backup.to has named, or one that `kestrel backup` has written.
    """
    from kestrel.launcher.archive.replay import stamp
    from kestrel.launcher.database.own_server import restore_in_place
    from kestrel.launcher.planning.plan import Plan
    from kestrel.launcher.restoring.restore_source import Restored, restore

    if folder and not in_place:
        done = in_catalogue(restore(Plan.load(directory), directory, folder, to, output.warn, trust_backup, cells))
    elif in_place and not (folder or to or cells):
        url = node_config(directory).database_url
        done = Restored(None, None, in_catalogue(restore_in_place(url, directory, trusted=trust_backup)))
    else:
        raise click.UsageError("Give a FOLDER, or else --in-place, which takes neither --to nor --cell.")
    moment, replaced, comparison, awaited = done
    if awaited:
        for note in comparison.notes:
            output.warn(note)
        return output.show(
            {"replaced": replaced, "restored_to": moment and stamp(moment), "awaited": awaited},
            "This machine's cells are in place, and stay closed until the same command has run on a machine of each "
            f"of these: {', '.join(map(str, reversed(awaited)))}.{' Cell 0 comes last.' * (0 in awaited)}",
        )
    kept = f" The catalogue that it replaced is kept as the database {replaced}." if replaced else ""
    output.show(
        {"replaced": replaced, "restored_to": moment and stamp(moment)} | comparison._asdict(),
        f"Restored{f' to {stamp(moment)}' if moment else ''}.{kept}\n"
        f"{_losses(comparison)}"
        "Expiry, erasure and deletion are paused, because the stores are now ahead of the catalogue.\n"
        "`kestrel recover` gives the newer files back to their owners. The page docs/backup.md has all the steps.",
    )
    for note in comparison.notes:
        output.warn(note)


@click.command(cls=ServerCommand)
@directory_option
def recover(directory: Directory) -> None:
    """After a restore, register the newer files again for their owners, where they lie.

    They are known from the replaced catalogues, and from the dark files that dumps have shown. Each is checked at its
    store, and goes back into its datasets. No rule is made. It first finishes a restore that was cut short.
    """
    from kestrel.launcher.database.root_password import hand_over
    from kestrel.launcher.restoring.comparison import compare
    from kestrel.launcher.restoring.recovery import recover

    config = node_config(directory)
    for note in in_catalogue(hand_over(config.database_url, directory)):
        output.warn(note)
    comparison = in_catalogue(compare(config.database_url, directory))
    for note in comparison.notes:
        output.warn(note)
    done = in_catalogue(recover(config, output.warn))
    for note in done.notes:
        output.warn(note)
    comparison.notes.extend(done.notes)
    unnamed = f"\n{output.plural(done.unnamed, 'dark file')} could not be named. See: kestrel audit manifest STORE"
    output.show(
        asdict(done) | comparison._asdict(),
        f"{_losses(comparison)}Verified and registered {output.plural(done.replicas, 'replica')} "
        f"({output.size(done.bytes)}), and put {output.plural(done.attached, 'file')} back in datasets."
        f"{unnamed if done.unnamed else ''}",
    )
    failures.exit_if_any(done.failed, "Those were left as they are. Repeating the command tries them again.")


def _losses(comparison: "Comparison") -> str:
    if not comparison.lost:
        return ""
    counts = ", ".join(output.plural(count, kind) for kind, count in comparison.lost.most_common())
    return f"The backup lacks {counts}. They are listed with their owners in {comparison.lost_list}.\n"
