from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from kestrel.decisions.traffic import balancing, pacing
from kestrel.decisions.traffic.breakers import Evidence, Throughput
from kestrel.decisions.traffic.fairness import FairQueue
from kestrel.model.transfers import Lease


def serve(queue, turns):
    served = Counter()
    for _ in range(turns):
        served[queue.head()] += 1
        queue.charge(1)
    return served


def test_accounts_share_by_weight_however_many_rules_they_have():
    queue = FairQueue()
    queue.add([("heavy", 3), ("its rule", 1)])
    for rule in range(10):
        queue.add([("light", 1), (rule, 1)])
    assert serve(queue, 400) == Counter({"its rule": 300} | dict.fromkeys(range(10), 10))


def test_a_stream_of_newcomers_starves_nobody():
    queue, served = FairQueue(), []
    queue.add([("old", 1)])
    for newcomer in range(300):
        queue.add([(newcomer, 1)])
        while queue.head() != "old" and queue.head() in served:
            queue.pop()
        served.append(queue.head())
        queue.charge(1)
    assert served.count("old") >= 5


def test_an_account_that_cannot_start_is_passed_and_keeps_its_place():
    queue = FairQueue()
    for account in "abc":
        queue.add([(account, 1), (f"rule of {account}", 1)])
    assert not queue.bring_forward(lambda rule: False)
    assert queue.head() == "rule of a"
    assert queue.bring_forward(lambda rule: rule == "rule of c")
    assert list(serve(queue, 3)) == ["rule of c", "rule of a", "rule of b"]


def test_a_stores_slots_open_gradually_and_only_while_it_answers():
    ramp, limits = pacing.Ramp(), []
    for reports in [0] * 10 + [10_000] * 14:
        ramp.adjust(int(ramp.limit), reports)
        limits.append(ramp.limit)
    assert limits[9] == pacing.FIRST_SLOTS
    assert limits[13] < 200 < 1000 < limits[-1]
    for _ in range(400):
        ramp.adjust(1, 1)
    assert ramp.limit == pacing.FIRST_SLOTS


def test_heavy_work_gives_way_but_keeps_a_floor_unless_the_mover_is_overloaded():
    limit, settled = 256, []
    for in_the_way, overloaded in [(True, False), (True, True), (True, False), (False, False)]:
        for _ in range(30):
            limit = pacing.restrained(limit, 32, 256, in_the_way=in_the_way, overloaded=overloaded)
        settled.append(limit)
    assert settled == [32, pacing.FLOOR, 32, 256]


def test_only_a_delay_that_every_transaction_suffers_counts():
    delay, taken = pacing.Delay(), []
    for durations in ([0.005], [0.3, 0.005], [0.06, 0.055], []):
        for seconds in durations:
            delay.began(0)
            delay.ended(0, seconds)
        taken.append(round(delay.take(1), 3))
    assert taken == [0, 0, 0.05, 0]
    delay.began(1)
    assert round(delay.take(1.505), 3) == 0.5  # None has finished at all.


@pytest.mark.parametrize(
    ("files", "size", "in_flight", "crawls"),
    [(5, 5e6, 50, True), (0, 1e9, 50, False), (2000, 2e4, 50, False), (2, 2e6, 1, False), (0, 0, 50, False)],
    ids=["the same files, slowly", "huge files", "tiny files", "one at a time", "hung"],
)
def test_a_store_crawls_only_if_it_carries_a_tenth_of_the_files_and_of_the_bytes(files, size, in_flight, crawls):
    throughput = Throughput()
    throughput.sample(1, 50)
    throughput.advanced(100, 100e6)
    assert not throughput.end_spell()
    throughput.sample(1, in_flight)
    throughput.advanced(files, size)
    assert throughput.end_spell() == crawls


def limits_on_a_link(knee, epochs):
    """The link carries one copy a second for each in flight, up to the knee."""
    window, now = pacing.Window(0), 0.0
    for _ in range(epochs):
        window.pressed, limit = True, window.limit
        for _ in range(limit):
            now += 1 / min(limit, knee)
            window.advanced(now, 1)
        yield limit


@given(st.integers(1, 500))
def test_a_window_settles_near_what_its_link_can_use(knee):
    limits = list(limits_on_a_link(knee, 120))[60:]
    assert sum(min(limit, knee) for limit in limits) >= 0.93 * knee * len(limits)
    assert max(limits) <= max(4 * knee, 2 * pacing.FLOOR)


def test_rare_failures_leave_a_window_alone_and_constant_ones_close_it():
    window = pacing.Window(0)
    for n in range(1000):
        window.advanced(n / 100, 1) if n % 10 else window.failed(n / 100)
    assert window.limit == pacing.FIRST_LIMIT
    for _ in range(100):
        window.failed(10)
    assert (window.limit, window.resumes_at > 10) == (1, True)


def test_neither_one_file_nor_one_peer_condemns_a_store():
    same_file, same_peer, many_peers = Evidence(0), Evidence(0), Evidence(0)
    for n in range(30):
        same_file.failed(0, 7, None)
        same_peer.failed(0, n, 1)
        many_peers.failed(0, n, n % 2)
    assert (same_file.damning, same_peer.damning, many_peers.damning) == (False, False, True)


@given(st.lists(st.floats(0, 1000), min_size=1, max_size=40), st.integers(1, 6))
def test_leases_settle_with_no_mover_far_above_its_share(loads, count):
    holders, movers = dict.fromkeys(range(len(loads)), 0), range(count)
    for _ in range(10):
        before = holders
        holders = balancing.assign(holders, [Lease(s, holders[s], loads[s]) for s in holders], movers)
    assert holders == before
    weights = [load + balancing.IDLE_WEIGHT for load in loads]
    heaviest = max(sum(weights[s] for s in holders if holders[s] == mover) for mover in movers)
    assert heaviest <= 1.25 * sum(weights) / count + 1.7 * max(weights)


@pytest.mark.parametrize("outage", [10, 1000])
def test_a_busy_store_has_its_mover_to_itself_again_soon_after_an_outage(outage):
    """Each mover makes 2,000 copies a second, divided equally among those of its stores that work. A round is 2 s."""
    holders = {0: 0} | {store: 1 + store % 5 for store in range(1, 21)}
    loads, comebacks, neighbours = {}, balancing.Comebacks(), []
    for round_ in range(-outage - 5, 30):
        working = [store for store in holders if store or not -outage <= round_ < 0]
        sharing = Counter(holders[store] for store in working)
        for store, mover in holders.items():
            rate = 2000 / sharing[mover] if store in working else 0
            loads[store] = 0.3 * rate + 0.7 * loads.get(store, rate)
        leases = [Lease(store, holders[store], loads[store]) for store in holders]
        out = {0} if -outage + 2 <= round_ < 0 else set()  # Its breaker takes two rounds to trip.
        leases = comebacks.weigh(leases, out, {0: 2 * round_} if round_ >= 0 else {})
        holders = balancing.assign(holders, leases, range(6))
        neighbours.append(list(holders.values()).count(holders[0]) - 1)
    assert neighbours[-31] > 0, "its mover should not idle during the outage"
    assert neighbours[-27:] == [0] * 27


@given(st.integers(0, 100), st.lists(st.tuples(st.integers(0, 4), st.integers(0, 200))))
def test_loans_never_exceed_the_pool(pool, requests):
    loans = {}
    for mover, wanted in requests:
        loans.pop(mover, None)
        loans[mover] = balancing.loan(pool, wanted, loans), wanted
        assert sum(slots for slots, _ in loans.values()) <= pool
