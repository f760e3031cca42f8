"""The table of routes. The router, /openapi.json and the access test are all made from it."""

import importlib
import inspect
import pkgutil
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from enum import StrEnum
from functools import cache, cached_property
from typing import Any, TypeVar, get_type_hints

import msgspec

from kestrel.api import routes

Handler = TypeVar("Handler", bound=Callable[..., Any])
Adds = Callable[[Any], int]  # From a body, the files' worth of work that it gives to the daemons.
CellOf = Callable[..., Awaitable[int]]  # From the arguments of a handler.
FILES_A_RULE = 10  # A rule's size is not known yet. A large one is bulk work, which gives way by itself.


def nothing(body: object) -> int:
    """What a call adds that reads, finishes or removes. It is never slowed for the daemons' sake."""
    return 0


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
    decoder: msgspec.json.Decoder[Any] | None  # Of the body.
    adds: Adds | None
    hashes: bool
    unbounded: bool
    whole: bool  # One transaction does it and it answers with no body, so a repeat need not do it again.
    cell: CellOf | None = None
    finishes: bool = False
    looks_up: bool = False

    @property
    def writes(self) -> bool:
        """Whether it may. A route that any account may call streams only what it reads."""
        return self.method != "GET" and self.who is not Who.USER

    @cached_property
    def label(self) -> str:
        return f"{self.method} {self.path}"

    @property
    def segments(self) -> list[str]:
        return self.path.strip("/").split("/")


_ROUTES: dict[tuple[str, str], Route] = {}


def route(
    method: str,
    path: str,
    who: Who,
    *,
    status: int = 200,
    reply: Any = None,
    adds: Adds | None = None,
    hashes: bool = False,
    unbounded: bool = False,
    in_steps: bool = False,
    raw: bool = False,
    cell: CellOf | None = None,
    finishes: bool = False,
    looks_up: bool = False,
) -> Callable[[Handler], Handler]:
    """Serves `async def handler(call, PATH_PARAMETERS..., query: Q, body: B) -> R`, all read from its annotations.

    R is sent as JSON, unless it is None or a Response. An async generator yields pages, which are sent as one
    JSON value a line. `reply` describes the answer of a handler that builds its own response.

    Two costs cannot be seen from outside, so they are declared for `admission`: the work that a call `adds`, and
    whether it `hashes` a password. A handler that returns None must write only once, and as its last step, unless it
    is declared to work `in_steps`. One with no `body` is sent none, unless it reads the `raw` bytes itself.

    A route is `unbounded` if a small call can ask for more than the catalogue can do in time. Only those, and calls
    with large bodies, are ever told to ask for less.

    A frequent write that streams no answer may guess its `cell`, for `relaying`. One that `finishes` work that
    was let in earlier is never held back by the `intake`. One that `looks_up` answers most small calls from a batch.
    """
    if method == "POST" and who is Who.OWNER and not adds:
        raise ValueError(f"POST {path} must say what work it adds, even if that is `nothing`.")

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
            msgspec.json.Decoder(hints.get("body", Input | None))
            if "body" in hints or (method != "GET" and not raw)
            else None,
            None if adds is nothing else adds,
            hashes,
            unbounded,
            method != "GET" and hints["return"] is type(None) and not in_steps,
            cell,
            finishes,
            looks_up,
        )
        return handler

    return add


@cache
def all_routes() -> list[Route]:
    for module in pkgutil.walk_packages(routes.__path__, f"{routes.__name__}."):
        importlib.import_module(module.name)
    return list(_ROUTES.values())
