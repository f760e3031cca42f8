import asyncio
import time
from collections import Counter, deque

import pytest

from kestrel.api.gate import refusals
from kestrel.api.gate.intake import READING, WRITING
from kestrel.api.gate.lines import BURST, NARROWEST, SWAMPED_FOR, Line


def fill(line, now=0.0, party="flood"):
    return list(iter(lambda: line.enter(party, now), None))


def swamp(line):
    fill(line)
    verdicts = [line.join("flood", 0, patient=False).verdict for _ in range(10)]
    for tenths in range(int(10 * BURST)):
        line.review(tenths / 10)
    assert not any(verdict.done() for verdict in verdicts)
    line.review(BURST + 0.2)
    assert [verdict.result() for verdict in verdicts] == [False] * 10
    return BURST + 0.2


def test_a_line_finds_its_width_and_narrows_when_other_work_slows_it():
    line = Line(WRITING)

    def settled(overhead, each):
        for _ in range(100):
            took = overhead + each * len(places := fill(line))
            for place in places:
                line.leave(place, took)
        return len(places), took

    width, took = settled(0.1, 0.001)
    assert width > 8 * NARROWEST and took < 1
    assert NARROWEST < settled(1, 0.001)[0] < width / 2
    assert settled(5, 0.001)[0] == NARROWEST


async def test_a_swamped_line_refuses_at_once_but_not_a_newcomer_or_a_patient_call_and_not_for_ever():
    now = swamp(line := Line(WRITING))
    kept = [place for _ in range(100) if (place := line.join("flood", now, patient=False))]
    assert 0 < len(kept) < NARROWEST
    assert line.enter("newcomer", now) and line.join("newcomer", now, patient=False)
    patient = line.join("flood", now, patient=True).verdict
    line.review(now + 1.5)
    assert not patient.done()
    assert all(line.join("flood", now + 2 + SWAMPED_FOR, patient=False) for _ in range(100))


@pytest.mark.parametrize(("aims", "took"), [(READING, 0.1), (READING, 0.5), (WRITING, 0.3), (WRITING, 1)])
async def test_at_three_times_its_limit_it_stays_full_and_refuses_only_as_calls_arrive(aims, took):
    """Those inside share a server, which takes `took` for a hundred."""
    line, inside, waiting, served, refused = Line(aims), deque(), [], 0, 0
    for step in range(1, 6000):
        now = step * took / 100
        for party in (step % 40, step % 3, 0) if step > 1000 else (step % 40,) * (step % 8 > 0):
            if place := line.enter(party, now):
                inside.append(place)
            elif place := line.join(party, now, patient=False):
                waiting.append((place, place.verdict))
            else:
                refused += 1
        if inside and now - inside[0].since >= took / 2:
            line.leave(inside.popleft(), now)
            served += step > 1000
        line.review(now)
        assert all(verdict.result() for _, verdict in waiting if verdict.done())
        inside += [place for place, verdict in waiting if verdict.done()]
        waiting = [one for one in waiting if not one[1].done()]
    assert served > 4900 and refused > 9000


async def test_a_burst_of_quick_calls_waits():
    line = Line(READING)
    for _ in range(200):
        line.leave(line.enter("one", 0), 0.05)
    fill(line)
    assert all(line.join("flood", 0, patient=False) for _ in range(5000))


async def test_parties_are_let_in_by_rotation_and_one_that_has_left_takes_no_place():
    inside = fill(line := Line(WRITING))
    waiting = [line.join(party, 0, patient=False) for party in ["flood"] * 100 + ["other"] * 5 + ["gone"]]
    line.leave(waiting[-1], 0)
    for place in inside[:10]:
        line.leave(place, 0, timed=False)
    assert Counter(place.party for place in waiting if place.inside) == {"flood": 5, "other": 5}


async def test_refusals_leave_no_faster_than_they_may_and_ask_for_a_longer_absence(monkeypatch):
    class Stopped:
        now = time.monotonic()

        def monotonic(self):
            return self.now

    monkeypatch.setattr(refusals, "time", clock := Stopped())
    outlet = refusals.Refusals()
    replies = [asyncio.create_task(outlet.reply()) for _ in range(5 * refusals.A_TURN)]
    await asyncio.sleep(0)
    assert sum(reply.done() for reply in replies) == refusals.A_TURN + 1
    clock.now += 0.2
    first, *_, last = await asyncio.gather(*replies[: 2 * refusals.A_TURN])
    assert (first.status, first.headers["Retry-After"], last.headers["Retry-After"]) == (503, "1", "2")
    assert not replies[-1].done()
    clock.now += refusals.LONGEST_WAIT
    await asyncio.wait_for(replies[-1], 60)


async def test_a_party_whose_calls_are_stuck_leaves_each_other_party_a_share():
    fill(line := Line(READING), party="stuck")
    own = fill(line, party="other")
    assert len(own) == NARROWEST // 2
    stuck, following = (line.join(party, 0, patient=False) for party in ("stuck", "other"))
    line.leave(own[0], 0, timed=False)
    assert following.inside and not stuck.inside
    assert all(fill(line, party=number) for number in range(20))
