"""The throttle in a loop with a daemon that does only so much a second, and whose arrears are known a second late."""

import random
from collections import Counter

import pytest

from kestrel.decisions.quota.throttle import EVERYONE, Throttles

CAPACITY = 2000
ZIPF = [1 / rank for rank in range(1, 1001)]


def play(offered, weights, *, files=1, queue=EVERYONE, backlog=0, seconds=120):
    """Returns each second's arrears and the work done in it, and the calls refused and made by each account."""
    throttle, chance = Throttles(), random.Random(1)
    arrears, done, refused, made = [backlog, backlog], [], Counter(), Counter()
    for second in range(seconds):
        accounts = chance.choices(range(len(weights)), weights, k=offered(second) // files)
        for number, account in enumerate(accounts):
            made[account] += 1
            if throttle.admits(
                account + 1, files, {queue: arrears[-2]} if arrears[-2] else {}, second + number / len(accounts)
            ):
                backlog += files
            else:
                refused[account] += 1
        done.append(min(backlog, CAPACITY))
        arrears.append(backlog := backlog - done[-1])
    return arrears, done, refused, made


@pytest.mark.parametrize(("weights", "files"), [(ZIPF, 1), ([1], 1), ([1], 200), ([1] * 100, 10)])
@pytest.mark.parametrize("excess", [1.2, 2])
def test_overload_levels_off_with_the_daemon_kept_busy(weights, files, excess):
    arrears, done, _, _ = play(lambda _: int(excess * CAPACITY), weights, files=files)
    assert max(arrears) < 8 * CAPACITY
    assert min(arrears[60:]) < CAPACITY
    assert sum(done) > 0.8 * CAPACITY * len(done)


def test_those_who_add_the_most_are_slowed_first():
    _, _, refused, made = play(lambda _: int(1.3 * CAPACITY), ZIPF)
    assert refused[0] > made[0] / 2
    assert not any(refused[account] for account in range(200, 1000))


def test_an_accounts_own_queue_slows_nobody_else():
    assert list(play(lambda _: 2 * CAPACITY, ZIPF, queue=3, seconds=30)[2]) == [2]


def test_a_backlog_that_shrinks_slows_nobody():
    assert not play(lambda _: int(0.9 * CAPACITY), ZIPF, backlog=1_000_000)[2]


def test_nobody_is_slowed_once_the_overload_is_over():
    def offered(second):
        return 2 * CAPACITY if second < 30 else CAPACITY // 2

    assert play(offered, ZIPF, seconds=60)[2] == play(offered, ZIPF, seconds=120)[2]
