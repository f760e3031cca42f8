import re
from collections.abc import Iterator
from typing import Any

import click

from kestrel.cli import cli, connect, output
from kestrel.client import route
from kestrel.model.errors import KeyNotFound, ScopeNotFound

_CONDITION = re.compile(r"([^<>=!]+)(<=|>=|!=|[<>=])(?!=)(.*)")
_SUFFIXES = {"=": "", "!=": ".ne", "<": ".lt", "<=": ".lte", ">": ".gt", ">=": ".gte"}


@cli.command()
@click.argument("pattern", metavar="SCOPE[:PATTERN]")
@click.argument("conditions", metavar="[CONDITION...]", nargs=-1)
@click.option(
    "--type",
    "kind",
    type=click.Choice(["collection", "dataset", "container", "file", "all"]),
    default="collection",
    show_default=True,
)
def search(pattern: str, conditions: tuple[str, ...], kind: str) -> None:
    """Find data by name and metadata.

    For example: kestrel search 'demo:run*' stream=muon 'energy>=13'. In names and values, * stands for any text.
    """
    scope, wanted = read_query(pattern, conditions)
    no_collection = "No dataset or container matches. To find files, add --type file."
    list_matches([scope], kind, wanted, empty=no_collection if kind == "collection" else "Nothing matches.")


def read_query(pattern: str, conditions: tuple[str, ...]) -> tuple[str, dict[str, str]]:
    scope, _, name = pattern.partition(":")
    wanted = {"name": name or "*"}
    for text in conditions:
        if not (found := _CONDITION.fullmatch(text)):
            raise click.UsageError(f"{text!r} is not a condition: write a key, one of = != < <= > >=, and a value.")
        if (key := found[1].strip() + _SUFFIXES[found[2]]) in wanted:
            raise click.UsageError(f"{text!r} repeats a condition on {found[1]}.")
        wanted[key] = found[3].strip()
    return scope, wanted


def list_matches(scopes: list[str], kind: str, wanted: dict[str, str], *, empty: str) -> None:
    output.listing(
        (
            {"did": f"{scope}:{one['name']}", "type": one["did_type"], "files": one["length"], "bytes": one["bytes"]}
            for scope in scopes
            for one in matches(scope, kind, wanted)
        ),
        ["did", "type", "files", "size"],
        lambda one: [one["did"], one["type"].lower(), one["files"], output.size(one["bytes"])],
        empty=empty,
    )


def matches(scope: str, kind: str, wanted: dict[str, str]) -> Iterator[dict[str, Any]]:
    query = {"type": kind, "long": True, "known_keys": True, "filters": repr([wanted])}
    try:
        found = connect().stream("GET", route("dids", scope, "dids", "search"), query=query)
        first = next(found, None)
    except KeyNotFound as slip:  # It may also be a key that is yet to be set.
        output.warn(slip.message)
        first = None
    if first:
        yield first
        yield from found
    elif scope not in connect().get("/scopes"):
        raise ScopeNotFound(f"There is no scope {scope!r}.")
