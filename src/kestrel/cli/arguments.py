"""Types of argument that many commands take."""

from collections.abc import Callable
from typing import Any

import click

from kestrel.model.errors import InvalidObject
from kestrel.model.names import parse_did
from kestrel.model.units import parse_duration, parse_size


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


DID = Parsed("SCOPE:NAME", parse_did)
DURATION = Parsed("DURATION", parse_duration)
SIZE = Parsed("SIZE", parse_size)
PAIR = Parsed("KEY=VALUE", parse_pair)
