"""The table of routes. The router, /openapi.json and the access test are all made from it."""

import importlib
import inspect
import pkgutil
from collections.abc import Callable
from dataclasses import dataclass
from enum import StrEnum
from functools import cache
from typing import Any, TypeVar, get_type_hints

import msgspec

from kestrel.api import routes

Handler = TypeVar("Handler", bound=Callable[..., Any])


class Who(StrEnum):
    PUBLIC = "public"  # No token.
    USER = "user"  # Any account. The route changes nothing that belongs to another.
    OWNER = "owner"  # The handler must check whose it is before it changes anything.
    ADMIN = "admin"


class Input(msgspec.Struct, forbid_unknown_fields=True):
    """The base of bodies and queries, so that an option we do not know is refused by name."""


@dataclass(frozen=True)
class Route:
    method: str
    path: str
    who: Who
    status: int
    handler: Callable[..., Any]
    parameters: dict[str, Any]  # The types of the path's parameters, in order.
    query: Any
    body: Any
    reply: Any
    streams: bool

    @property
    def segments(self) -> list[str]:
        return self.path.strip("/").split("/")


_ROUTES: dict[tuple[str, str], Route] = {}


def route(method: str, path: str, who: Who, *, status: int = 200, reply: Any = None) -> Callable[[Handler], Handler]:
    """Serves `async def handler(call, PATH_PARAMETERS..., query: Q, body: B) -> R`, all read from its annotations.

    R is sent as JSON, unless it is None or a Response. An async generator yields pages, which are sent as one
    JSON value a line. `reply` describes the answer of a handler that builds its own response.
    """

    def add(handler: Handler) -> Handler:
        if (method, path) in _ROUTES:
            raise ValueError(f"{method} {path} is declared twice.")
        hints = get_type_hints(handler, include_extras=True)
        parameters = {name: hints[name] for part in path.split("/") if (name := part.strip("{}")) != part}
        _ROUTES[method, path] = Route(
            method,
            path,
            who,
            status,
            handler,
            parameters,
            hints.get("query"),
            hints.get("body"),
            reply or hints["return"],
            inspect.isasyncgenfunction(handler),
        )
        return handler

    return add


@cache
def all_routes() -> list[Route]:
    for module in pkgutil.walk_packages(routes.__path__, f"{routes.__name__}."):
        importlib.import_module(module.name)
    return list(_ROUTES.values())
