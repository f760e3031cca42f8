"""Whatever happens to an attempt, and in whatever order."""

from datetime import UTC, datetime, timedelta
from itertools import count
from random import Random

import pytest

from kestrel.decisions.uploads import attempts as a
from kestrel.model.attempts import GIVEN_UP, UNSEALED, Attempt, Evidence, Stage
from kestrel.model.stores import Seal

NOW = datetime(2027, 1, 1, tzinfo=UTC)
VERIFIED = {Stage.SETTLING, Stage.BUFFERED, Stage.SAVED}


def some_event(chance, finals, fresh):
    def either():
        return chance.random() < 0.5

    final = chance.choice(finals[-2:])
    fault = a.Faulty("why", either(), either(), either(), either(), None, False, either(), either())
    return chance.choice(
        [
            *(
                a.Placed(chance.choice("xy"), chance.choice(list(Seal))),
                a.Promised(either()),
                a.SeenRight(),
                a.Restored(),
            ),
            *(a.CopyBegun(fresh), a.CopyGoesOn(final), a.CopyFailed(final, fresh)) * 2,
            *(a.Verified(final, either(), either(), either(), either()), fault),
            *(a.Guarded(3), a.Saved(), a.MoveUndone(fresh)),
        ]
    )


@pytest.mark.parametrize("seal", Seal)
def test_no_history_breaks_an_attempts_promises(seal):
    stages = set()
    for seed in range(3000):
        chance, fresh, now = Random(seed), count(3), NOW
        attempt, finals = Attempt(Stage.OPEN, 1, 2, seal), [2]
        for _ in range(12):
            now += timedelta(seconds=chance.choice([0, 5, 30]))
            event = some_event(chance, finals, next(fresh))
            before, attempt = attempt, a.step(attempt, event, now)
            if attempt.final != before.final:
                assert attempt.final not in finals  # No path is tried twice.
                finals.append(attempt.final)
            if before.stage in UNSEALED and attempt.stage in VERIFIED:
                assert isinstance(event, a.Verified) and event.final == attempt.final
                assert attempt.stage is not Stage.SAVED or event.synced or event.saved
            if before.stage in GIVEN_UP | {Stage.SAVED}:
                assert attempt == before
            if attempt.stage is Stage.FAILED != before.stage and event.sole:
                assert not before.restored and not (before.stage is Stage.PENDING and before.evidence is Evidence.SEEN)
            if attempt.tries > before.tries:
                assert not a.is_being_copied(before, now)
            assert attempt.server == before.server or not before.server
            assert attempt.stage is not Stage.OPEN or before.stage is Stage.OPEN
            stages.add(attempt.stage)
    assert stages == set(Stage)


def test_a_fault_that_was_found_before_the_promise_does_not_end_it():
    pending = a.step(Attempt(Stage.OPEN, 1, 2, Seal.MOVE), a.Promised(), NOW)
    assert a.step(pending, a.Faulty("it is missing", pending=False), NOW) == pending
    assert a.step(pending, a.Faulty("it is missing", pending=True), NOW).stage is Stage.FAILED
