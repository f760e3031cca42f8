"""Power cuts and rot on the model of a real grid. None of them can lose a confirmed file unless Kestrel errs."""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from benchmarks.mix import real
from benchmarks.mix.records import name_in
from benchmarks.mix.scenario import Urn
from kestrel.model.names import is_clients_path
from kestrel.standin import synthetic
from kestrel.standin.faults import set_fault
from kestrel.standin.log import read_log
from kestrel.standin.power import cut_power

EVERY, DARK_FOR = 30, 2  # Seconds.
ROTTEN = 5  # Files each time.
NOTICE = 10  # Seconds from a rot until the other copy falls due, at least. So no reading for that has begun.


@contextmanager
def inflicted(scenario, specs, start):
    """Yields a list, which gains the names of the files that had a copy harmed."""
    harmed, over, shape = [], threading.Event(), scenario.shape

    def inflict():
        chance, stores = random.Random(shape.seed), Urn([name for name in scenario.stores if name != scenario.hung])
        for second in range(shape.window.start, shape.window.stop, EVERY):
            if over.wait(start + second - time.time()):
                return
            harmed.extend(map(name_in, _cut(specs[stores.draw(chance)])))
            harmed.extend(_rot(scenario, specs, time.time() - start, chance))

    with ThreadPoolExecutor(1) as thread:
        working = thread.submit(inflict)
        try:
            yield harmed
        finally:
            over.set()
    working.result()


def _cut(spec):
    set_fault(spec.state, "down")
    try:
        began = time.time()
        time.sleep(DARK_FOR / 2)  # So that no request that was under way is still at work.
        lost = cut_power(Path(spec.root), Path(spec.state), within=real.SETTLING + time.time() - began)
        time.sleep(DARK_FOR / 2)
    finally:
        set_fault(spec.state, "ok")
    return lost


def _rot(scenario, specs, now, chance):
    """Of uploads that are about to be the witnesses for their only other copies. Size and cached checksum stay."""
    rules = [rule for stream in scenario.streams for rule in stream if not scenario.needs_hung(rule)]
    rules = [rule for rule in rules if NOTICE < rule.expires - now < NOTICE + EVERY]
    rotten = []
    for rule in chance.sample(rules, min(ROTTEN, len(rules))):
        kept, others = (_settled(specs[store], rule.dataset) for store in (rule.source, rule.store))
        for name in sorted(kept.keys() & others.keys())[:1]:
            with suppress(FileNotFoundError):
                _flip(Path(specs[rule.source].root, kept[name]))
                rotten.append(name)
    return rotten


def _settled(spec, dataset):
    """By name, the paths of the dataset's files that were written long enough ago, and that no cut has harmed."""
    events = (event for event in read_log(spec.state) if dataset in event.path and event.outcome == "ok")
    last = {event.path: event for event in events if not is_clients_path(event.path)}
    old = (
        path for path, event in last.items() if event.op != "delete" and event.time < time.time() - 2 * real.SETTLING
    )
    return {name_in(path): path for path in old if _is_whole(Path(spec.root, path))}


def _is_whole(file):
    with suppress(FileNotFoundError):
        return file.read_bytes() == synthetic.content(name_in(file.name))
    return False


def _flip(file):
    before = file.stat()
    with file.open("r+b") as opened:
        first = opened.read(1)
        opened.seek(0)
        opened.write(bytes([first[0] ^ 1]))
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))
