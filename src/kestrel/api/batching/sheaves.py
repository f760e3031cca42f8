"""The usual calls of a few routes are handled a list at a time, with no task, future or coroutine for each.

A list's handler knows only the usual outcome. It hands every other call back, and the route's own handler then takes
that from the start, as it would a repeat. So refusals, waits and rare options are written once. See journal/lists.md.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

from kestrel.api.call import Call
from kestrel.decisions.files.births import Birth
from kestrel.net.server import Response

Body = TypeVar("Body")
T = TypeVar("T")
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

    def answer_after(self, future: asyncio.Future[None], answers: dict[Call, Response]) -> None:
        due = [(call, response) for call, response in answers.items() if self.bodies.pop(call, None) is not None]

        def answer(_: object) -> None:
            for call, response in due:
                self._ending.answer(call, response)

        future.add_done_callback(answer)

    def then(self, call: Call, future: asyncio.Future[T], step: Callable[[Call, Body, T], None]) -> None:
        """Takes the step once the future has succeeded. Unless that ends the call or sets its next, it is handed back.

        Put the future into the call's `begun`, so that the route's own handler takes it in place of beginning anew.
        """
        body = self.bodies.pop(call)

        def done(_: object) -> None:
            self.bodies[call] = body
            try:
                if not (future.cancelled() or future.exception()):
                    step(call, body, future.result())
            except Exception as error:
                self.fail(call, error)
            self.carry_on(call, None)

        future.add_done_callback(done)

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


class Lister(NamedTuple):
    handler: Callable[[Sheaf[Any]], Awaitable[None]]
    home: Callable[[Any], Birth | int] | None


Handler = TypeVar("Handler", bound=Callable[[Sheaf[Any]], Awaitable[None]])
LISTERS: dict[Callable[..., Any], Lister] = {}


def in_lists(
    alone: Callable[..., Any], home: Callable[[Any], Birth | int] | None = None
) -> Callable[[Handler], Handler]:
    """For the route whose own handler is `alone`, and takes only a body. What it leaves is handed back.

    A route that is relayed by its `cell` gives the `home` of a body: that cell, or the name from which it is guessed.
    """

    def add(handler: Handler) -> Handler:
        LISTERS[alone] = Lister(handler, home)
        return handler

    return add
