"""The launcher's commands. They import the server's code only when run, so that the client alone can list them."""

from importlib.util import find_spec
from pathlib import Path
from typing import Any

import click

from kestrel.cli.root import Command
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError


class ServerCommand(Command):
    def invoke(self, ctx: click.Context) -> Any:
        if not all(map(find_spec, ("asyncpg", "patroni", "rattler"))):
            raise LaunchError(
                f"`{ctx.command_path}` needs the server, and only the client is installed. "
                "Install kestrel-dm again with its extra: in a clone, pip install '.[server]'"
            )
        return super().invoke(ctx)


directory_option = click.option(
    "--dir",
    "directory",
    type=click.Path(file_okay=False, path_type=Path, resolve_path=True),
    envvar="KESTREL_DIR",
    default=".kestrel",
    callback=lambda _context, _option, path: Directory(path),
    help="The cluster's folder. Default: KESTREL_DIR, or else ./.kestrel.",
)
