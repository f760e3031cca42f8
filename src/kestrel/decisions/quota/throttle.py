"""How fast an account may add work while the daemons cannot keep up.

The arrears are the files of ordinary work that wait for Kestrel itself, and not for a store. Only their growth slows
anyone. A queue that all share slows all, and an account's own queue only that account, or one account's flood would
hold back everybody else.
"""

import math
from collections import Counter, deque
from collections.abc import Collection, Mapping

STEP = 1.0  # Seconds.
ONSET = 3  # Steps for which there must have been arrears.
EVERYONE = 0  # In place of an account.
WORTH_SLOWING = 300  # Files in arrears.
LEAST_CAP = 0.2  # Files a second.
BURST = 2.0  # Seconds' worth.
# Shares of all the work that is admitted. Easing grows with each step in which the arrears do not, and is slower
# while they drain.
CUT, EASING, SLOW_EASING = 0.2, 0.02, 0.002


class Throttles:
    def __init__(self) -> None:
        self._by_queue: dict[int, Throttle] = {}

    def admits(self, account: int, files: int, arrears: Mapping[int, int], now: float) -> bool:
        """`arrears` are by account, and lack those that have none."""
        for queue in (account, EVERYONE):
            if queue in arrears or (queue in self._by_queue and self._by_queue[queue].engaged):
                if not self._by_queue.setdefault(queue, Throttle()).admits(account, files, arrears.get(queue, 0), now):
                    return False
            else:
                self._by_queue.pop(queue, None)
        return True


class Throttle:
    """For one queue. All accounts get the same cap, so those that add the most are slowed first."""

    def __init__(self) -> None:
        self._cap = math.inf  # Files a second.
        self._stepped_at = -math.inf
        self._arrears: deque[int] = deque(maxlen=ONSET + 1)
        self._asked: Counter[int] = Counter()  # Files by account, in this step.
        self._debts: dict[int, float] = {}
        self._easing = 0.0

    @property
    def engaged(self) -> bool:
        return self._cap < math.inf

    def admits(self, account: int, files: int, arrears: int, now: float) -> bool:
        """A call is never too large to be admitted: its account pays for it afterwards."""
        if now - self._stepped_at >= STEP:
            self._step(arrears, now - self._stepped_at)
            self._stepped_at = now
        self._asked[account] += files
        if (debt := self._debts.get(account, 0)) >= self._cap * BURST:
            return False
        self._debts[account] = debt + files
        return True

    def _step(self, arrears: int, elapsed: float) -> None:
        rates, self._asked = [files / elapsed for files in self._asked.values()], Counter()
        paid = self._cap * elapsed
        self._debts = {account: debt - paid for account, debt in self._debts.items() if debt > paid}
        (past := self._arrears).append(arrears)
        admitted = sum(min(rate, self._cap) for rate in rates)
        if len(past) > ONSET and all(past) and arrears > max(WORTH_SLOWING, past[-2], past[-3]):
            self._easing, self._cap = 0.0, max(LEAST_CAP, _cap_for(rates, admitted * (1 - CUT)))
        elif self.engaged:
            self._easing += elapsed * (SLOW_EASING if arrears > WORTH_SLOWING else EASING)
            self._cap = _cap_for(rates, admitted * (1 + self._easing))


def _cap_for(rates: Collection[float], total: float) -> float:
    """The cap under which the rates add up to `total`."""
    for position, rate in enumerate(sorted(rates)):
        if rate > (even := total / (len(rates) - position)):
            return even
        total -= rate
    return math.inf
