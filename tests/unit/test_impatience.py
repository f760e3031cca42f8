from types import SimpleNamespace

from kestrel.api.gate.impatience import STALE_CALLS, Impatience


def request(token="shared", remote="127.0.0.1", agent="script", number=1):
    return SimpleNamespace(
        number=number, remote=remote, headers={b"x-rucio-auth-token": token.encode()}, header={"user-agent": agent}.get
    )


HASTY, OTHERS = request(), [request(token="another"), request(remote="127.0.0.2"), request(agent="kestrel")]


async def refusals(hang_ups):
    """For each second's hang-ups, an R if the client is refused in the next."""
    impatience, marks = Impatience(), ""
    for count in hang_ups:
        for _ in range(count):
            impatience.note_hang_up(HASTY)
        await impatience.end_second()
        for other in OTHERS:
            assert not impatience.turns_away(other)
        marks += "R" if impatience.turns_away(HASTY) else "."
        assert not impatience.turns_away(request(number=STALE_CALLS + 1))
    return marks


async def test_a_client_that_keeps_hanging_up_is_refused_for_a_spell():
    assert await refusals([50, 50, 50, 0, 50, 0, 0, 0, 0, 0, 50, 50, 50]) == "..RRRRRRR...R"


async def test_a_burst_or_a_trickle_of_hang_ups_is_not_held_against_it():
    assert await refusals([5000, 500, 0, 50, 4, 4, 4, 4]) == "........"
