"""Deploying, restarting and upgrading a cluster."""

import asyncio
from pathlib import Path

import click

from kestrel.cli import output
from kestrel.launcher.commands import FILE, FOLDER, ServerCommand, directory_option, in_catalogue, node_config
from kestrel.launcher.directory import Directory
from kestrel.launcher.processes import binaries as programs


@click.command(cls=ServerCommand)
@click.argument("cluster_file", type=FILE)
@click.option("--to", "home", type=FOLDER, required=True, help="Keep this folder safe: it holds the cluster's secrets.")
def deploy(cluster_file: Path, home: Path) -> None:
    """Write a folder for each machine of a cluster file."""
    from kestrel.launcher.planning.deployment import deploy

    machines = deploy(cluster_file, Directory(home))
    output.show(
        {machine.root.name: str(machine.root) for machine in machines},
        f"Wrote {output.plural(len(machines), 'folder')} under {home / 'machines'}.\n"
        "Copy each to its machine, and run there: kestrel up --dir FOLDER\n"
        f"To use the cluster from here: export KESTREL_DIR={home}",
    )


@click.command(cls=ServerCommand)
@click.argument("folder", type=FOLDER)
def binaries(folder: Path) -> None:
    """Install PostgreSQL and etcd into a folder, for hosts with no network."""
    installed = programs.install(programs.POSTGRESQL, programs.ETCD, prefix=folder)
    output.show(
        {"bin": str(installed)}, f"Copy {folder} to the same path on each host, and set KESTREL_BINARIES={installed}"
    )


@click.command("update-postgres", cls=ServerCommand)
@directory_option
def update_postgres(directory: Directory) -> None:
    """Install PostgreSQL's latest minor version, and restart those of this machine's servers that run another."""
    from kestrel.launcher.processes import restarts

    entries = asyncio.run(restarts.choose(directory, ()))
    before, after = programs.update_postgres()
    stale = restarts.with_other_postgres(directory, entries)
    asyncio.run(restarts.roll(directory, stale, lambda name: output.warn(f"Restarting {name} ...")))
    output.show(
        {"before": before, "version": after, "restarted": [entry.name for entry in stale]},
        f"PostgreSQL is at {after}{f', and was at {before}' * (before != after)}.",
    )


@click.command(cls=ServerCommand)
@directory_option
@click.argument("which", nargs=-1)
def restart(directory: Directory, which: tuple[str, ...]) -> None:
    """Restart this machine's processes one at a time: all, or those of the given roles or names."""
    from kestrel.launcher.processes import restarts

    entries = asyncio.run(restarts.choose(directory, which))
    asyncio.run(restarts.roll(directory, entries, lambda name: output.warn(f"Restarting {name} ...")))
    output.show([entry.name for entry in entries], "Done.")


@click.command(cls=ServerCommand)
@directory_option
@click.argument("which", nargs=-1, required=True)
def stop(directory: Directory, which: tuple[str, ...]) -> None:
    """Stop the processes of the given roles or names, until `kestrel start`."""
    from kestrel.launcher.processes import restarts

    restarts.hold(directory, entries := asyncio.run(restarts.choose(directory, which)))
    output.show(names := [entry.name for entry in entries], f"Stopped {', '.join(names)}.")


@click.command(cls=ServerCommand)
@directory_option
@click.argument("which", nargs=-1, required=True)
def start(directory: Directory, which: tuple[str, ...]) -> None:
    """Start processes again after `kestrel stop`."""
    from kestrel.launcher.processes import restarts

    restarts.release(directory, entries := asyncio.run(restarts.choose(directory, which)))
    output.show(names := [entry.name for entry in entries], f"Starting {', '.join(names)}.")


@click.command(cls=ServerCommand)
@directory_option
def migrate(directory: Directory) -> None:
    """Bring the catalogue's schema up to this version of Kestrel, for processes that you start yourself.

    While those of the release before still run, it leaves the last step out. Repeat it when you have replaced them.
    """
    from kestrel.catalogue.db import releases
    from kestrel.launcher.database import unmarked_stores
    from kestrel.launcher.database.own_server import prepare

    applied = in_catalogue(releases.expand(url := node_config(directory).database_url, output.warn))
    finals, older = in_catalogue(releases.finalise(url))
    applied += finals
    for note in in_catalogue(prepare(url)):
        output.warn(note)
    output.show(applied, f"Applied {', '.join(applied)}." if applied else "The schema is up to date.")
    if older:
        output.warn(f"Run this again once these are gone: {', '.join(map(str, sorted(older)))}.")
    if notice := unmarked_stores.notice(url):
        output.warn(notice)


@click.command(cls=ServerCommand)
@directory_option
@click.option(
    "--finalise/--no-finalise",
    default=True,
    help="Without the last step, you can go back by installing the earlier release and running this again.",
)
def upgrade(directory: Directory, finalise: bool) -> None:
    """Bring a running cluster to the installed release. With several machines, run it on each in turn.

    It migrates the catalogue, and restarts this machine's processes in turn. Once no process or supervisor of
    the release before is left on any machine, it finalises the upgrade.
    """
    import msgspec

    import kestrel
    from kestrel.launcher.database import unmarked_stores
    from kestrel.launcher.planning.plan import Plan
    from kestrel.launcher.upgrade import upgrade

    done = in_catalogue(upgrade(directory, output.warn, finalise=finalise))
    lines = [f"{'The cluster' if done.finalised else 'This machine'} runs Kestrel {kestrel.__version__}."]
    if done.older:
        lines.append(f"Next, run `kestrel upgrade` where earlier releases still run: {', '.join(done.older)}.")
    if not finalise:
        lines.append("To finalise the upgrade, run `kestrel migrate`.")
    output.show({"release": kestrel.__version__} | msgspec.to_builtins(done), "\n".join(lines))
    if done.applied and (notice := unmarked_stores.notice(Plan.load(directory).groups(directory)[0].url)):
        output.warn(notice)
