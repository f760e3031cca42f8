"""The launcher's commands. They import the server's code only when run, so that the client alone can list them."""

import asyncio
import os
from collections.abc import Coroutine
from importlib.util import find_spec
from pathlib import Path
from typing import Any, TypeVar

import click
from click.core import ParameterSource

from kestrel.cli.root import Command
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.model.errors import ServiceUnavailable
from kestrel.model.node import NodeConfig

T = TypeVar("T")

_CATALOGUE = ("KESTREL_DATABASE_URL", "KESTREL_CATALOGUE_ID")
FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path, resolve_path=True)


class ServerCommand(Command):
    def invoke(self, ctx: click.Context) -> Any:
        require_server(ctx)
        return super().invoke(ctx)


def require_server(ctx: click.Context) -> None:
    if not all(map(find_spec, ("asyncpg", "patroni", "rattler"))):
        raise LaunchError(
            f"`{ctx.command_path}` needs the server, and only the client is installed. "
            "Install kestrel-dm again with its extra: in a clone, pip install '.[server]'"
        )
    _remember_eras(ctx.params.get("directory"))


def _remember_eras(directory: Directory | None) -> None:
    from kestrel.catalogue.db import own_server, seen_eras

    folder = os.environ.get("KESTREL_ERAS") or (directory and directory.plan.exists() and directory.seen_eras)
    seen_eras.keep_in(Path(folder) if folder else None)
    own_server.keep_in(Path(folder).with_name("reached.json") if folder else None)


directory_option = click.option(
    "--dir",
    "directory",
    type=FOLDER,
    envvar="KESTREL_DIR",
    default=".kestrel",
    callback=lambda _context, _option, path: Directory(path),
    help="The cluster's folder. Default: KESTREL_DIR, or else ./.kestrel.",
)


def node_config(directory: Directory) -> NodeConfig:
    """A folder that is named on the command line outweighs the environment's catalogue."""
    from kestrel.launcher.planning.plan import Plan

    if click.get_current_context().get_parameter_source("directory") is ParameterSource.COMMANDLINE:
        own = Plan.load(directory).environment(directory)
        return NodeConfig.from_environment(own | dict(os.environ) | {key: own[key] for key in _CATALOGUE})
    return process_config(directory)


def process_config(directory: Directory) -> NodeConfig:
    """For `kestrel run`, whose variables each outweigh the folder's."""
    from kestrel.launcher.planning.plan import Plan

    if "KESTREL_DATABASE_URL" in os.environ or not directory.plan.exists():
        return NodeConfig.from_environment(os.environ)
    return NodeConfig.from_environment(Plan.load(directory).environment(directory) | dict(os.environ))


def in_catalogue(work: Coroutine[None, None, T]) -> T:
    """Runs work that talks to PostgreSQL itself, and not through the API."""
    import asyncpg

    try:
        return asyncio.run(work)
    except (ConnectionError, TimeoutError, asyncpg.TargetServerAttributeNotMatched) as error:
        raise ServiceUnavailable(f"The catalogue is not answering. Is the cluster up? {error}") from None
    except (asyncpg.PostgresError, asyncpg.InterfaceError) as error:
        raise LaunchError(f"The catalogue refused: {error}") from None
