"""Lends connections to the catalogue for the work that a call does by itself, and takes them back if it must.

Work that turns out slow may keep only some of them from an account that has none. The rest is stopped, and begins again
in a queue of its own. Work that calls share, as in a batch, is nobody's, and has the rest of the pool.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import ExitStack, asynccontextmanager
from contextvars import ContextVar
from dataclasses import dataclass

from kestrel.api.call import Call
from kestrel.api.gate.outages import BEAT, Outages
from kestrel.api.gate.turns import Turn, Turns
from kestrel.catalogue.db import stalls
from kestrel.catalogue.db.connections import Loan, for_everyone
from kestrel.catalogue.db.database import DEADLINE
from kestrel.model.errors import TookTooLong

CONNECTIONS = 7  # Of the pool's ten.
SLOW_CONNECTIONS = 5  # Of those, for work that has run for over a beat.
_USUAL_TRIPS = 15  # Work that takes no longer than so many round trips is far away, not slow.
_NEARLY = 0.75  # Of a loan's deadline. The catalogue's own limit comes a little before ours.
_TOO_LONG = (
    "This call needed more time in the catalogue than one may have, so it was stopped. "
    "Ask for less at a time, or narrow it."
)
_ENCLOSING: ContextVar[Loan | None] = ContextVar("enclosing", default=None)  # It may have ended.


@dataclass(slots=True)
class _Terms:
    call: Call
    ending: ExitStack
    deadline: float
    paused: bool = False  # Its session has been seen not to run.
    insecure: Turn | None = None  # Its turn, unless it is sure to keep that to the end.


def _ran_out(loan: Loan, terms: _Terms) -> bool:
    """A loan with a short deadline is not for work. It finds out whether a cell is there."""
    lasted = time.monotonic() - loan.since
    return terms.call.unbounded and terms.deadline >= DEADLINE and lasted >= _NEARLY * terms.deadline


class Loans:
    def __init__(self, outages: Outages, round_trip: Callable[[], float] = float) -> None:
        self._outages, self._round_trip = outages, round_trip
        self._turns, self._slow_turns = Turns(CONNECTIONS), Turns(SLOW_CONNECTIONS)
        self._running: dict[Loan, _Terms] = {}  # Oldest first.
        self._known_slow: Counter[Turn] = Counter()  # While such work is there, more of its kind joins the slow queue.

    @asynccontextmanager
    async def lend(self, call: Call, deadline: float, cell: int = 0) -> AsyncIterator[Loan]:
        """Work that ran out of time would only do so again, so it is refused rather than repeated.

        Only a call that can ask for too much is, and not if its session or cell was paused. Any other is tried again.
        """
        if call.overran:
            raise TookTooLong(_TOO_LONG)
        if call.light:
            await call.turn_heavy(cell)
        if cell:
            await call.reach(cell)
        with ExitStack() as ending:
            loan, terms = Loan(), _Terms(call, ending, deadline)
            # Work within a loan must not wait for a turn, which could be that loan's. Work beside one takes its own.
            if _ENCLOSING.get() not in self._running:
                _ENCLOSING.set(loan)
                await self._await_turn(terms, endless=deadline == math.inf)
            call.require_caller()
            self._running[loan] = terms
            try:
                yield loan
            except ConnectionError as error:
                if _ran_out(loan, terms) and self._outages.steady_since(loan.since):
                    call.overran |= not (await stalls.was_held_up(error, loan.since) or terms.paused)
                    if call.overran and loan.repeatable():  # There may be no time left for a next try to say so.
                        raise TookTooLong(_TOO_LONG) from error
                raise
            finally:
                del self._running[loan]

    async def _await_turn(self, terms: _Terms, *, endless: bool) -> None:
        call, ending = terms.call, terms.ending
        turn, waited = Turn(call.party, call.route.path), False
        if call.slow:
            self._known_slow[turn] += 1
            ending.callback(self._forget_slow, turn)
        if not (endless or turn in self._known_slow):
            waited = await self._turns.take(turn)
            if turn in self._known_slow:  # That has come out meanwhile.
                self._turns.give_back(turn)
            else:
                terms.insecure = turn
        if not terms.insecure:
            waited |= await self._slow_turns.take(turn)
            ending.callback(self._slow_turns.give_back, turn)
            waited |= await self._turns.take(turn)
        ending.callback(self._turns.give_back, turn)
        if waited:  # Its own slow calls can keep it waiting for as long as the client likes.
            with for_everyone():
                await call.confirm_access()

    def _forget_slow(self, turn: Turn) -> None:
        self._known_slow -= Counter([turn])

    async def review(self) -> None:
        """Call it every beat. While an account has no connection, it looks more often."""
        self._recall_due()
        while self._turns.starving:
            await asyncio.sleep(BEAT / 8)
            self._recall_due()
        for loan, terms in list(self._running.items()):  # One that goes on before we give it up ends itself at once.
            if loan.session and not terms.paused and _ran_out(loan, terms) and terms.deadline <= DEADLINE:
                terms.paused = await stalls.is_overdue(loan.session)

    def _recall_due(self) -> None:
        """A recall costs the connection, so work that has only just begun is left to end by itself."""
        lasting, wanted = time.monotonic() - BEAT - _USUAL_TRIPS * self._round_trip(), self._turns.starving
        for loan, terms in self._running.items():
            if loan.since > lasting:
                continue
            if not terms.call.request.wire.open:
                loan.recall()
            elif terms.insecure and self._slow_turns.take_if_free(terms.insecure):
                terms.ending.callback(self._slow_turns.give_back, terms.insecure)
                terms.insecure = None
            elif terms.insecure and wanted and loan.repeatable() and self._outages.steady_since(loan.since):
                wanted -= 1
                terms.call.slow, terms.insecure = True, None
                loan.recall()
