"""Where the machines' time goes in each phase of a run, and which machines end it."""

import threading
import time
from bisect import bisect
from collections import Counter, defaultdict
from contextlib import contextmanager, suppress
from typing import NamedTuple

import psutil
from msgspec import Struct, field

EVERY = 0.2  # Seconds.
LAST = 3  # Machines, in the report.


class Sample(NamedTuple):
    """Seconds of all cores since the machine started. `disk` is idle time in which a process waited for the disk."""

    at: float
    computing: float
    kernel: float
    network: float
    disk: float
    stolen: float
    idle: float
    queued: float  # Seconds in which some process waited for a core.

    @classmethod
    def now(cls):
        cpu, queued = psutil.cpu_times(), 0.0
        with suppress(OSError), open("/proc/pressure/cpu") as pressure:
            queued = int(pressure.readline().rpartition("=")[2]) / 1e6
        kinds = cpu.user + cpu.nice, cpu.system, cpu.irq + cpu.softirq, cpu.iowait, cpu.steal, cpu.idle
        return cls(time.time(), *kinds, queued)


KINDS = Sample._fields[1:-1]


class Spending(Struct):
    """One machine's record."""

    samples: list[Sample] = field(default_factory=list)
    phases: dict[str, tuple[float, float]] = field(default_factory=dict)
    programs: dict[str, dict[str, float]] = field(default_factory=dict)  # By phase and name: seconds of CPU.

    @contextmanager
    def sampled(self):
        def sample():
            while not stop.wait(EVERY):
                self.samples.append(Sample.now())

        stop, thread = threading.Event(), threading.Thread(target=sample, daemon=True)
        self.samples.append(Sample.now())
        thread.start()
        try:
            yield
        finally:
            stop.set()
            thread.join()
            self.samples.append(Sample.now())

    @contextmanager
    def phase(self, name):
        began, before = time.time(), _cpu_by_process()
        yield
        self.phases[name], self.programs[name] = (began, time.time()), Counter()
        for (_, program), used in (_cpu_by_process() - before).items():
            self.programs[name][program] += used

    def between(self, since, until):
        """The seconds of each kind, from the last sample before the one moment to the first after the other."""
        first = self.samples[max(bisect(self.samples, (since,)) - 1, 0)]
        last = self.samples[min(bisect(self.samples, (until,)), len(self.samples) - 1)]
        return Counter({kind: b - a for kind, a, b in zip(Sample._fields, first, last, strict=True)})


def _cpu_by_process():
    cpu = Counter()
    for process in psutil.process_iter(["name", "cpu_times"]):
        if times := process.info["cpu_times"]:
            cpu[process.pid, process.info["name"].partition("/")[0]] = times.user + times.system
    return cpu


def cores_of(spent):
    return sum(spent[kind] for kind in KINDS)


def stolen(spent):
    return spent["stolen"] / (cores_of(spent) or 1)


def shares(spent):
    whole = cores_of(spent) or 1
    kinds = ", ".join(f"{kind} {spent[kind] / whole:.1%}" for kind in KINDS)
    return f"{kinds}; work waited for a core for {spent['queued'] / (spent['at'] or 1):.0%} of the time"


def table(records, parts):
    """`records` are by machine, and `parts` says what each runs."""
    phases = defaultdict(dict)
    for host, record in records.items():
        for name, span in record.phases.items():
            phases[name][host] = span
    for name, spans in sorted(phases.items(), key=lambda item: min(item[1].values())):
        yield from _phase(name, spans, records, parts)


def _phase(name, spans, records, parts):
    began, order = min(spans.values())[0], sorted(spans, key=lambda host: spans[host][1])
    half, most, last = (spans[order[-(-len(order) * share // 100) - 1]][1] for share in (50, 90, 100))
    yield (
        f"\n{name}, on {len(spans)} machines: half had finished after {half - began:.0f} s, "
        f"90% after {most - began:.0f} s, and the last after {last - began:.0f} s."
    )
    spent, programs = defaultdict(Counter), defaultdict(Counter)
    for host in spans:
        spent[parts[host]].update(records[host].between(began, most))
        programs[parts[host]].update(records[host].programs[name])
    for part, seconds in spent.items():
        busiest = ", ".join(f"{program} {used:,.0f}" for program, used in programs[part].most_common(4))
        yield f"  {part}, {cores_of(seconds):,.0f} core-seconds up to the 90%: {shares(seconds)}"
        yield f"    CPU seconds of the processes that outlived the phase: {busiest}"
    for host in [order[len(order) // 2], *order[-LAST:]] if last - half >= 1 else ():
        (start, end), own = spans[host], records[host].between(*spans[host])
        worked = own["computing"] + own["kernel"] + own["network"]
        yield f"  {host}, from {start - began:.0f} to {end - began:.0f} s, worked {worked:,.0f} s: {shares(own)}"
