import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import PAIR


@cli.group()
def settings() -> None:
    """See and change the cluster's settings."""


@settings.command("list")
def list_settings() -> None:
    """List every setting with its value."""
    output.listing(
        connect().get("/v1/settings"),
        ["key", "value", "default", "meaning"],
        lambda one: [
            one["key"],
            one["value"],
            "" if one["default"] == one["value"] else one["default"],
            one["meaning"],
        ],
    )


@settings.command("set")
@click.argument("pairs", type=PAIR, metavar="KEY=VALUE...", nargs=-1, required=True)
def change(pairs: tuple[tuple[str, str], ...]) -> None:
    """Change settings, all or none. Every process follows without a restart."""
    connect().put("/v1/settings", dict(pairs))
    output.show(dict(pairs), "\n".join(f"{key} is now {value or 'empty'}." for key, value in dict(pairs).items()))
