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
from kestrel.net.server import Response

Handler = TypeVar("Handler", bound=Callable[..., Any])
Adds = Callable[[Any], int]  # From a body, the files' worth of work that it gives to the daemons.
CellOf = Callable[..., Awaitable[int]]  # From the arguments of a handler.
FILES_A_RULE = 10  # A rule's size is not known yet. A large one is bulk work, which gives way by itself.

# Why a route's `repeats` do no harm.
EACH_FILE_ONCE = "It attaches a file, or calls off its erasure, only if no earlier try has dealt with that file."
ONLY_CHECKS = "It only has Kestrel look at a store, and what is found there decides."
IN_STEPS = "Each of its steps keeps its own answer."
HAS_SECRET = "Its answer is a new token, which must not be kept. The caller's right to it is judged anew."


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
    whole: bool  # Its last transaction notes that the call is done, so a repeat only gets the first answer.
    cell: CellOf | None = None
    finishes: bool = False
    looks_up: bool = False
    answer: Callable[[Any], object] | None = None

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
    repeats: str = "",
    answer: Callable[[Any], object] | None = None,
    raw: bool = False,
    cell: CellOf | None = None,
    finishes: bool = False,
    looks_up: bool = False,
) -> Callable[[Handler], Handler]:
    """Serves `async def handler(call, PATH_PARAMETERS..., query: Q, body: B) -> R`, all read from its annotations.

    R is sent as JSON, unless it is None or a Response. An async generator yields pages, which are sent as one
    JSON value a line. `reply` describes the answer of a handler that builds its own response.

    Two costs cannot be seen from outside, so they are declared for `admission`: the work that a call `adds`, and
    whether it `hashes` a password. One with no `body` is sent none, unless it reads the `raw` bytes itself.

    A numbered call acts once. So a handler writes once, but for what is `leading_up` to that, and the write gives R, or
    what `answer` makes R of. That is kept for the call's repeats. A route that cannot do so, or whose answer has a
    secret, says in `repeats` why these do no harm.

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
        whole = method != "GET" and not repeats
        if whole and hints["return"] is not type(None) and who in (Who.OWNER, Who.ADMIN):
            _require_keepable(f"{method} {path}", handler, hints["return"])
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
            whole,
            cell,
            finishes,
            looks_up,
            answer,
        )
        return handler

    return add


def _require_keepable(label: str, handler: Callable[..., Any], reply: Any) -> None:
    if inspect.isasyncgenfunction(handler) or reply is Response:
        raise ValueError(f"The answer of {label} cannot be kept, so it must say why its `repeats` do no harm.")


@cache
def all_routes() -> list[Route]:
    for module in pkgutil.walk_packages(routes.__path__, f"{routes.__name__}."):
        importlib.import_module(module.name)
    return list(_ROUTES.values())
