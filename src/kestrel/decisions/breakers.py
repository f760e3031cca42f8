"""When the failures of copies amount to a sick store."""

from collections import deque

REMEMBERED = 20
DAMNING = 10  # Different files among the remembered copies.
CONVINCING = 2  # Trial copies in a row that end a sickness.
LONGEST_PROBATION = 12.0
FORGIVEN_AFTER = 120.0


class Evidence:
    """The latest copies in one direction at one store, from the first failure on."""

    def __init__(self, now: float) -> None:
        self._outcomes: deque[tuple[int, int | None] | None] = deque(maxlen=REMEMBERED)
        self.streak = 0  # Of successes.
        self.failed_at = now

    def forgive(self) -> None:
        self._outcomes.clear()

    def succeeded(self) -> None:
        self._outcomes.append(None)
        self.streak += 1

    def failed(self, now: float, file: int, peer: int | None) -> None:
        """`peer` is the other end if the fault may as well be there."""
        self._outcomes.append((file, peer))
        self.streak, self.failed_at = 0, now

    @property
    def damning(self) -> bool:
        """One bad file does not condemn a store, and nor does one bad peer."""
        failures = [outcome for outcome in self._outcomes if outcome]
        certain = {file for file, peer in failures if peer is None}
        peers = {peer for _, peer in failures if peer is not None}
        return len(certain) >= DAMNING or (len(peers) > 1 and len({file for file, _ in failures}) >= DAMNING)


def probation(previous: float, healthy_for: float) -> float:
    """The seconds for which a store that is down must answer again. It grows while the store flaps."""
    return 0.5 if healthy_for > FORGIVEN_AFTER else min(LONGEST_PROBATION, 2 * previous)
