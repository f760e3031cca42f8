from datetime import timedelta

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import DID, DURATION, Parsed
from kestrel.cli.root import Exit
from kestrel.model.carousels import Carousel, Dataset, Stage
from kestrel.model.names import Did
from kestrel.model.units import format_duration, parse_size

SHORT_ID = 12
MOST_NOTES = 20

id_argument = click.argument("id_", metavar="ID")


@cli.group()
def carousel() -> None:
    """Pass a container from tape through a stated amount of disk."""


def _total(one: Carousel) -> int:
    return one.waiting + one.recalling + one.ready + one.leaving + one.done + one.skipped


def _print_names(datasets: list[Dataset]) -> None:
    for one in datasets:
        output.say(one.did)


def _left(one: Carousel) -> str | None:
    return format_duration(timedelta(seconds=max(1, round(one.seconds_left)))) if one.seconds_left else None


@carousel.command()
@click.argument("did", type=DID)
@click.option("--at", "store", required=True, metavar="STORE", help="The disk.")
@click.option("--disk", required=True, type=Parsed("SIZE", parse_size), help="How much of it, such as 2PB.")
@click.option("--priority", type=int, help="Of its rules.")
@click.option("--account", help="Whose quota it uses. Only an administrator may name another's.")
def start(did: Did, store: str, disk: int, priority: int | None, account: str | None) -> None:
    """Recall the datasets beneath DID, in the order of their names, as many at a time as fit.

    Each is announced when it is whole, and stays until you free it.
    """
    one = connect().start_carousel(did, at=store, disk=disk, priority=priority, account=account)
    short = one.id[:SHORT_ID]
    output.show(
        one,
        f"Started carousel {short}: {output.plural(_total(one), 'dataset')}, {output.size(one.bytes)}, "
        f"through {output.size(one.disk)} at {one.store}.\n"
        f"To wait for whole datasets: kestrel carousel ready {short} --wait\n"
        f"When one has been used: kestrel carousel free {short} DATASET",
    )


@carousel.command("list")
@click.option("--account", help="Only this account's.")
def list_carousels(account: str | None) -> None:
    """List the carousels, those that run first."""
    output.listing(
        connect().carousels(account),
        ["id", "did", "account", "store", "state", "done", "ready", "disk", "left"],
        lambda one: [
            *(one.id[:SHORT_ID], one.did, one.account, one.store, one.state, f"{one.done}/{_total(one)}", one.ready),
            *(output.size(one.disk), _left(one)),
        ],
        empty="No carousels.",
    )


@carousel.command()
@id_argument
def show(id_: str) -> None:
    """Show how far a carousel is, when it will end, and what it has skipped."""
    client = connect()

    def describe(one: Carousel) -> None:
        counts = {name: getattr(one, name) for name in ("waiting", "recalling", "ready", "leaving", "done", "skipped")}
        output.say(f"Carousel {one.id[:SHORT_ID]} of {one.did} is {one.state}.")
        output.fields(
            {
                "Account": one.account,
                "Disk": f"{output.size(one.disk_used)} of {output.size(one.disk)} at {one.store}",
                "Recalled": f"{output.size(one.bytes_recalled)} of {output.size(one.bytes)}",
                "Datasets": ", ".join(f"{count:,} {name}" for name, count in counts.items() if count),
                "Started": output.when(one.created_at),
                "Ended": output.when(one.ended_at),
                "Ends in about": _left(one),
                "Error": one.error,
            }
        )
        if noted := [each for each in client.carousel_datasets(one.id) if each.note]:
            output.say()
            output.table(["dataset", "state", "note"], [(d.did, d.state, d.note) for d in noted[:MOST_NOTES]])

    output.show(client.carousel(id_), describe)


@carousel.command()
@id_argument
@click.option("--wait", is_flag=True, help="Until there is one, or no more will come.")
@click.option("--timeout", type=DURATION, help="Give up waiting after this long, and exit with 75.")
def ready(id_: str, wait: bool, timeout: timedelta | None) -> None:
    """Print the datasets that are whole on disk and not yet freed, one a line."""
    client = connect()
    try:
        if wait or timeout is not None:
            next(client.ready_datasets(id_, timeout=None if timeout is None else timeout.total_seconds()), None)
    except TimeoutError as error:
        output.warn(str(error))
        click.get_current_context().exit(Exit.TRY_AGAIN)
    output.show(client.carousel_datasets(id_, Stage.READY), _print_names)


@carousel.command()
@id_argument
@click.argument("datasets", metavar="DATASET...", type=DID, nargs=-1, required=True)
@click.option("--skip", is_flag=True, help="Also if they are not ready yet. They are then left out.")
def free(id_: str, datasets: tuple[Did, ...], skip: bool) -> None:
    """Give up datasets that have been used, so that the next ones begin."""
    connect().free_datasets(id_, datasets, skip=skip)
    output.show({"freed": list(map(str, datasets))}, f"Freed {output.plural(len(set(datasets)), 'dataset')}.")


@carousel.command()
@id_argument
def stop(id_: str) -> None:
    """Free all of a carousel's datasets, ready or not, and begin no more."""
    client = connect()
    client.stop_carousel(id_)
    one = client.carousel(id_)
    output.show(one, f"Carousel {one.id[:SHORT_ID]} is {one.state}.")
