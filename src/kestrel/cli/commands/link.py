from typing import Any

import click

from kestrel.cli import cli, connect, output


@cli.group()
def link() -> None:
    """See which links between stores fail, and give links a cost or a cap."""


@link.command("list")
def list_links() -> None:
    """List what has been set, and the links that fail. Later lines override earlier ones, but every cap holds."""
    output.show(connect().get("/v1/links"), _print)


def _print(found: dict[str, Any]) -> None:
    switches = {None: None, True: "off", False: "on"}
    rows = [
        [
            one["source"],
            one["destination"],
            one["cost"],
            one["rate"] and f"{output.size(one['rate'])}/s",
            switches[one["off"]],
        ]
        for one in found["links"]
    ]
    rows += [[one["source"], one["destination"], None, None, f"failing: {one['error']}"] for one in found["failing"]]
    output.table(["source", "destination", "cost", "rate", "state"], rows, empty="Nothing is set, and no link fails.")


@link.command("set")
@click.argument("source")
@click.argument("destination")
@click.option(
    "--cost",
    type=click.IntRange(0, 1_000_000),
    help="Copies take the cheapest source. Usually 1, and 10 between continents.",
)
@click.option("--rate", help="The most that these links carry together, such as 400MB/s, or `unlimited`.")
@click.option("--off", is_flag=True, help="Begin no more copies on them. Files go round, through other stores.")
@click.option("--on", is_flag=True, help="Use them again.")
def set_link(source: str, destination: str, cost: int | None, rate: str | None, off: bool, on: bool) -> None:
    """Set the links from SOURCE to DESTINATION, in that direction. Each is a store or an expression."""
    if off and on:
        raise click.UsageError("Give --off or --on, not both.")
    body = {"source": source, "destination": destination, "cost": cost, "rate": rate, "off": off if off or on else None}
    connect().put("/v1/links", body)
    output.show(body, f"Set the link from {source} to {destination}.")


@link.command()
@click.argument("source")
@click.argument("destination")
def remove(source: str, destination: str) -> None:
    """Take back all that was set from SOURCE to DESTINATION, as `kestrel link list` spells them."""
    connect().delete("/v1/links", source=source, destination=destination)
    output.show({"source": source, "destination": destination}, f"Nothing is set from {source} to {destination} now.")
