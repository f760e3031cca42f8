import asyncio

from kestrel.api.gate.turns import Turn, Turns


def take_all(turns, turn):
    taken = 0
    while turns.take_if_free(turn):
        taken += 1
    return taken


def test_each_greedy_party_leaves_most_of_what_it_found():
    turns = Turns(90)
    assert [take_all(turns, Turn(party)) for party in "abcd"] == [30, 20, 14, 9]


def test_a_party_that_has_its_share_gets_one_turn_for_each_other_purpose_until_a_quarter_is_left():
    turns = Turns(12)
    assert [take_all(turns, Turn("a", purpose)) for purpose in range(8)] == [4, 1, 1, 1, 1, 1, 0, 0]
    assert turns.take_if_free(Turn("b"))


async def test_those_who_wait_are_served_in_rotation_however_many_each_has_sent():
    turns, served = Turns(1), []

    async def use(party):
        await turns.take(Turn(party))
        await asyncio.sleep(0)
        served.append(party)
        turns.give_back(Turn(party))

    await asyncio.gather(*map(use, "aaaaabbc"))
    assert "".join(served) == "aabcabaa"


async def test_a_waiter_that_gives_up_keeps_nothing_even_if_its_turn_had_just_come():
    turns = Turns(1)
    await turns.take(Turn("a"))
    early, late = (asyncio.create_task(turns.take(Turn(party))) for party in "bc")
    await asyncio.sleep(0)
    early.cancel()
    turns.give_back(Turn("a"))
    late.cancel()
    await asyncio.wait([early, late])
    assert take_all(turns, Turn("b")) == 1
