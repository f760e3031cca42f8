"""The usual calls of a few routes are handled a list at a time, with no task, future or coroutine for each.

A list's handler knows only the usual outcome. It hands every other call back, and the route's own handler then takes
that from the start, as it would a repeat. So refusals, waits and rare options are written once. See journal/lists.md.
"""

from collections.abc import Awaitable, Callable, Iterable
from typing import Any, Generic, Protocol, TypeVar

from kestrel.api.call import Call
from kestrel.net.server import Response

Body = TypeVar("Body")
Work = Callable[[], Awaitable[object]]  # It gives what the route's own handler would.


class Ending(Protocol):
    def answer(self, call: Call, response: Response) -> None: ...
    def hand_back(self, call: Call, body: Any, work: Work | None) -> None: ...


class Sheaf(Generic[Body]):
    """Calls of one route that have passed the gate. `bodies` has those that have been neither answered nor handed back.

    Each is ended once: whatever is said about it later is ignored.
    """

    def __init__(self, ending: Ending, bodies: dict[Call, Body]) -> None:
        self._ending, self.bodies = ending, bodies

    def answer(self, call: Call, response: Response) -> None:
        if self.bodies.pop(call, None) is not None:
            self._ending.answer(call, response)

    def hand_back(self, calls: Iterable[Call]) -> None:
        for call in list(calls):
            self.carry_on(call, None)

    def carry_on(self, call: Call, work: Work | None) -> None:
        """In a task of its own, with that work in place of the route's handler."""
        if (body := self.bodies.pop(call, None)) is not None:
            self._ending.hand_back(call, body, work)

    def fail(self, call: Call, error: Exception) -> None:
        """As if the route's handler had raised it."""

        async def raising() -> None:
            raise error

        self.carry_on(call, raising)


Handler = TypeVar("Handler", bound=Callable[[Sheaf[Any]], Awaitable[None]])
LISTERS: dict[Callable[..., Any], Callable[[Sheaf[Any]], Awaitable[None]]] = {}


def in_lists(alone: Callable[..., Any]) -> Callable[[Handler], Handler]:
    """For the route whose own handler is `alone`, and takes only a body. What it leaves is handed back."""

    def add(handler: Handler) -> Handler:
        LISTERS[alone] = handler
        return handler

    return add
