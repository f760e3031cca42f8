from benchmarks.scale import spending, tails
from benchmarks.scale.spending import Sample, Spending


def machine(ends, stolen_from=1000):
    """It has one core, which computes until it ends, and from some second on waits for its host."""
    samples = [
        Sample(at, min(at, ends, stolen_from), 0, 0, 0, max(at - stolen_from, 0), max(at - ends, 0), 0)
        for at in range(201)
    ]
    return Spending(samples, {"Loading": (0, ends)}, {"Loading": {"python": ends}})


def test_the_table_tells_the_long_tail_from_the_time_before_it():
    records = {f"m{n}": machine(10 * n) for n in range(1, 10)} | {"late": machine(200, stolen_from=100)}
    lines = list(spending.table(records, dict.fromkeys(records, "cells")))
    assert "half had finished after 50 s, 90% after 90 s, and the last after 200 s" in lines[0]
    assert "computing 60.0%" in lines[1] and "stolen 0.0%" in lines[1]
    assert "late, from 0 to 200 s, worked 100 s: computing 50.0%" in lines[-1] and "stolen 50.0%" in lines[-1]


def test_the_slowest_look_ups_are_traced_to_their_machine():
    records = {"well": machine(200), "starved": machine(200, stolen_from=100), "cell": machine(200)}
    probes = [tails.Probe(0.01, 50.5, api, 0) for api in ("well", "starved") for _ in range(495)]
    probes += [tails.Probe(0.3, 150.5, "starved", 0)] * 10
    lines = list(tails.report(probes, records, ["cell"], "well"))
    assert "its API machine: stolen 0.0% and 100.0%" in lines[1]
    assert "starved: median 10.0 ms, p99 300 ms; 100% of the slowest" in lines[3]
