"""Lends connections to the catalogue for the work that a call does by itself, and takes them back if its caller goes.

Work that calls share, as in a batch, is nobody's, and has the rest of the pool.
"""

import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from contextvars import ContextVar

from kestrel.api.call import Call
from kestrel.api.outages import BEAT, Outages
from kestrel.api.turns import Turn, Turns
from kestrel.catalogue.db.connections import Loan, for_everyone
from kestrel.model.errors import TookTooLong

CONNECTIONS = 7  # Of the pool's ten.
_NEARLY = 0.75  # Of a loan's deadline. The catalogue's own limit comes a little before ours.
_ENCLOSING: ContextVar[Loan | None] = ContextVar("enclosing", default=None)  # It may have ended.


class Loans:
    def __init__(self, outages: Outages) -> None:
        self._outages = outages
        self._turns = Turns(CONNECTIONS)
        self._running: dict[Loan, Call] = {}

    @asynccontextmanager
    async def lend(self, call: Call, deadline: float) -> AsyncIterator[Loan]:
        """Work that ran out of time would only do so again, so the next try is refused rather than made."""
        if call.overran:
            raise TookTooLong(
                "This call needed more time in the catalogue than one may have, so it was stopped. "
                "Ask for less at a time, or narrow it."
            )
        # Work within a loan must not wait for a turn, which could be that loan's. Work beside one takes its own.
        loan, turn, waited = Loan(), None, False
        if _ENCLOSING.get() not in self._running:
            turn = Turn(call.party, call.route.path)
            if waited := not self._turns.take_if_free(turn):
                await self._turns.take(turn)
            _ENCLOSING.set(loan)
        try:
            if waited:  # Its own slow calls can keep it waiting for as long as the client likes.
                with for_everyone():
                    await call.confirm_access()
            call.require_caller()
            self._running[loan] = call
            yield loan
        except ConnectionError:
            slow = time.monotonic() - loan.since >= _NEARLY * deadline
            call.overran = slow and self._outages.steady_since(loan.since)
            raise
        finally:
            self._running.pop(loan, None)
            if turn:
                self._turns.give_back(turn)

    async def recall_abandoned(self) -> None:
        """It costs the connection, so work that has only just begun is left to end by itself."""
        for loan, call in self._running.items():
            if not call.request.wire.open and loan.since < time.monotonic() - BEAT:
                loan.recall()
