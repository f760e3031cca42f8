"""The root of the command tree. It loads a command only when that is run, and turns errors into exit codes."""

import importlib
import os
import sys
from enum import IntEnum
from pathlib import Path
from typing import Any

import click

from kestrel import __version__
from kestrel.cli import output
from kestrel.client import Client
from kestrel.model.errors import InvalidObject, KestrelError, ScopeNotFound, ServiceUnavailable, TooManyRequests

DAILY = ("login", "upload", "download", "dataset", "rule", "replica", "search", "quota", "erase", "status", "dashboard")


class Exit(IntEnum):
    FAILED = 1
    USAGE = 2
    TRY_AGAIN = 75  # EX_TEMPFAIL, which batch systems know.
    INTERRUPTED = 130


class Command(click.Command):
    """A command that takes --json."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.params.append(
            click.Option(
                ["--json"],
                is_flag=True,
                is_eager=True,
                expose_value=False,
                callback=output.choose_json,
                help="Print the result as JSON.",
            )
        )


class Suggesting(click.Group):
    """Answers an unknown command with the one that was probably meant. It never runs that one."""

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        if args[0] not in (known := self.list_commands(ctx)) and not ctx.resilient_parsing:
            from kestrel.cli.guesses import guess

            ctx.fail(
                f"There is no command {args[0]!r}.{guess(ctx.command.name if ctx.parent else None, args[0], known)}"
            )
        return super().resolve_command(ctx, args)


class Group(Suggesting):
    command_class = Command
    group_class = type


class Root(Suggesting):
    command_class = Command
    group_class = Group

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._borrowed: dict[str, str] = {}

    def borrow(self, module: str, *names: str) -> None:
        """Offers click commands that another package defines under these names."""
        self._borrowed |= dict.fromkeys(names, module)

    def list_commands(self, ctx: click.Context) -> list[str]:
        return sorted({_noun(module) for module in _modules()} | self._borrowed.keys())

    def get_command(self, ctx: click.Context, cmd_name: str) -> click.Command | None:
        if cmd_name in self._borrowed:
            command: click.Command = getattr(
                importlib.import_module(self._borrowed[cmd_name]), cmd_name.replace("-", "_")
            )
            return command
        for module in _modules():
            if _noun(module) == cmd_name:
                importlib.import_module(f"kestrel.cli.commands.{module}")
        return self.commands.get(cmd_name)

    def parse_args(self, ctx: click.Context, args: list[str]) -> list[str]:
        """`kestrel --json status` means `kestrel status --json`."""
        return super().parse_args(ctx, [*args[1:], "--json"] if len(args) > 1 and args[0] == "--json" else args)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        sections: dict[str, list[tuple[str, str]]] = {"Daily work": [], "More": [], "Running a cluster": []}
        for name in self.list_commands(ctx):
            if (command := self.get_command(ctx, name)) and not command.hidden:
                section = "Daily work" if name in DAILY else "Running a cluster" if name in self._borrowed else "More"
                sections[section].append((name, command.get_short_help_str(limit=100)))
        for section, rows in sections.items():
            with formatter.section(section):
                formatter.write_dl(rows)

    def invoke(self, ctx: click.Context) -> Any:
        try:
            result = super().invoke(ctx)
            sys.stdout.flush()  # So that a full disk is met here.
            return result
        except KestrelError as error:
            output.report_error(type(error).__name__, error.message, error.details)
            if isinstance(error, ScopeNotFound):
                output.warn("Names are written SCOPE:NAME. To see the scopes: kestrel scope list")
            ctx.exit(Exit.TRY_AGAIN if isinstance(error, ServiceUnavailable | TooManyRequests) else Exit.FAILED)
        except UnicodeEncodeError as error:  # Python keeps the stray bytes of arguments as lone surrogates.
            text = error.object[max(0, error.start - 40) : error.end + 40]
            output.report_error(InvalidObject.__name__, f"{text!r} is not {error.encoding.upper()} text.", {})
            ctx.exit(Exit.USAGE)
        except BrokenPipeError:
            raise  # Click ends quietly when `head` has seen enough.
        except OSError as error:
            where = f"{error.filename}: " if error.filename else ""
            output.report_error(type(error).__name__, f"{where}{error.strerror or error}.", {})
            ctx.exit(Exit.FAILED)
        except KeyboardInterrupt:
            click.echo("\nInterrupted.", err=True)
            sys.stdout.flush()
            os._exit(Exit.INTERRUPTED)  # A normal exit would wait for threads that are in the middle of a file.


def _modules() -> list[str]:
    return sorted(path.stem for path in (Path(__file__).parent / "commands").glob("[a-z]*.py"))


def _noun(module: str) -> str:
    return module.partition("_")[0]


def connect() -> Client:
    """The running command's client."""
    context = click.get_current_context().find_root()
    if context.obj is None:
        context.obj = context.with_resource(Client.configured())
    client: Client = context.obj
    return client


@click.group("kestrel", cls=Root, context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 110})
@click.version_option(__version__, prog_name="kestrel")
def cli() -> None:
    """Kestrel keeps an experiment's files where its rules say.

    Commands talk to the cluster in KESTREL_DIR, or else to the one from `kestrel login`, or else to the one in
    ./.kestrel.

    \b
    Exit codes:
      0    done
      1    refused or failed
      2    the command line is wrong
      75   not done yet, or the server or a store is away: it is safe to repeat the command
      130  interrupted
    """
