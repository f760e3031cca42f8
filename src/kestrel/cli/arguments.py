"""Types of argument that many commands take."""

import sys
from collections.abc import Callable, Iterable, Iterator
from typing import IO, Any

import click

from kestrel.client.records import WORKERS
from kestrel.model.errors import InvalidObject
from kestrel.model.names import Did, parse_did
from kestrel.model.units import parse_duration


class Parsed(click.ParamType[Any]):
    def __init__(self, name: str, parse: Callable[[str], object]) -> None:
        self.name = name
        self._parse = parse

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        try:
            return self._parse(value) if isinstance(value, str) else value
        except InvalidObject as error:
            self.fail(error.message, param, ctx)


def parse_pair(text: str) -> tuple[str, str]:
    key, equals, value = text.partition("=")
    if not equals or not key:
        raise InvalidObject(f"{text!r} is not of the form KEY=VALUE.")
    return key, value


def checked_duration(text: str) -> str:
    parse_duration(text)
    return text


def listed_lines(file: IO[str] | None) -> Iterator[tuple[int, str]]:
    """With their numbers, and without blank lines and comments."""
    try:
        for number, line in enumerate(file or (), start=1):
            if line.strip() and not line.startswith("#"):
                yield number, line.strip()
    except UnicodeError:
        raise InvalidObject("The list is not UTF-8 text. Save it as UTF-8.") from None


def dids_given(arguments: Iterable[Did], file: IO[str] | None) -> list[Did]:
    """Those on the command line and those in --from-file, each once."""
    dids = list(arguments)
    for number, line in listed_lines(file):
        try:
            dids.append(parse_did(line))
        except InvalidObject as error:
            raise InvalidObject(f"Line {number} of the list: {error.message}") from None
    if not dids:
        raise click.UsageError("Name at least one DID, or a list of them with --from-file.")
    return list(dict.fromkeys(dids))


def will_ask(yes: bool) -> bool:
    return not yes and sys.stdin.isatty()


def confirm(question: str, yes: bool, *, final: bool = False) -> None:
    if will_ask(yes):
        click.confirm(question, abort=True, err=True)
    elif not yes and final:
        raise click.UsageError(f"{question} There is no terminal to ask at, so add --yes. Nothing was changed.")


def read_password(prompt: str, from_stdin: bool, *, twice: bool = False) -> str:
    """Passwords are never arguments, which other users of the machine could see."""
    if from_stdin:
        return sys.stdin.readline().rstrip("\r\n")
    return str(click.prompt(prompt, hide_input=True, confirmation_prompt=twice, err=True))


DID = Parsed("SCOPE:NAME", parse_did)
DURATION = Parsed("DURATION", parse_duration)
DURATION_TEXT = Parsed("DURATION", checked_duration)  # For the API, which takes units too.
PAIR = Parsed("KEY=VALUE", parse_pair)

sentence_argument = click.argument(
    "sentence",
    metavar="[SENTENCE]",
    nargs=-1,
    callback=lambda _context, _argument, words: " ".join(words) if words else None,
)
from_file_option = click.option(
    "--from-file", type=click.File(encoding="utf-8-sig"), help="Read DIDs from this file, one a line, or from -."
)
parallel_option = click.option(
    "--parallel", type=click.IntRange(1, 32), default=WORKERS, show_default=True, help="Files to move at once."
)
yes_option = click.option(
    "--yes", "-y", is_flag=True, help="Do not ask. A script needs it for what deletes or takes away."
)
password_option = click.option("--password-stdin", is_flag=True, help="Read the password from standard input.")
