"""Draws the faults of a run from its seed. Every machine draws the same list, and carries out its own share."""

import itertools
import random
from dataclasses import dataclass

from tests.faults.layout import cells_of, daemons_of, nodes_of

DAEMONS = ["evaluator", "mover", "verifier", "expirer", "reaper", "auditor"]
SIGNALS = ["kill", "restart", "down", "pause"]
CUTS = ["partition", "deaf", "mute"]
SPLIT = "split brain"  # The primary is cut from its standbys until one is promoted, while clients still reach both.
STALE = "stale primary"  # The same while its Patroni is paused, and the machine for look-ups reaches no other.
SPLITS = [SPLIT, STALE]
DISKS = ["old disk", "empty disk"]
BLACKOUT = "blackout"  # All three catalogue machines lose power at once.
POWER = ["power loss", BLACKOUT, "destroyed"]
SICK_DISKS = ["hung disk", "crawling disk"]
SICK_CUTS = {"cut from the services": ["services", "lookups"], "cut from the stores": ["stores"]}
OVERLOAD = "overload"  # It must cause no failover. On one machine it would starve the users too.
SHUTDOWN = "shut down"  # SIGTERM for the supervisor, or for every process at once, as when a machine is switched off.
OUTSIDE = [*CUTS, *SPLITS, *POWER, *SICK_CUTS, SHUTDOWN]  # A machine can do these to itself only in a local run.
STORE_MODES = ["refuse", "hang", "slow", "corrupt", "unmounted"]
BARE = "bare"  # Unlike `unmounted`, its mount point takes writes.
BUSY = "busy"  # It answers 429 to everything. Only a case has it.
CHILDREN = ["checkpointer", "walwriter", "walsender", "walreceiver", "startup", "background writer", "kestrel"]
SKEWS = [-7200, -90, -5, 5, 90, 7200]


def _each(kinds, parts):
    return [(kind, part) for kind in kinds for part in parts]


# The stores' clocks stay right: they stamp the record. Tokens see only the difference, so the others' skew covers it.
MENUS = {
    "catalogue": _each(SIGNALS, ["postgres", "patroni", "etcd"])
    + _each(["kill", "pause"], ["watchdog"])
    + _each(["down", "pause", "skew", *CUTS, *DISKS, *SPLITS * 2, *POWER], ["catalogue machine"]),
    "services": _each(SIGNALS, ["api", *DAEMONS])
    + _each(["down", "pause", "skew", "skew", *CUTS], ["service machine"]),
    "stores": _each([*SIGNALS, *STORE_MODES], ["store"]) + _each(CUTS, ["store machine"]),
}
SECONDS = {"catalogue": (2, 12), "services": (1, 7), "stores": (1, 6)}
BOOT_SECONDS = 15  # Without this rest, few writes would be acknowledged between one power loss and the next fault.
GAPS = {"catalogue": (3, 12), "services": (0.5, 4), "stores": (2, 8)}

# One fault at a time, each long enough that the cluster must route around it.
TIMED = [
    *[("services", "kill", part) for part in ["api", *DAEMONS[:-1]]],
    *[("services", "restart", part) for part in ["api", "mover"]],
    *[("services", "pause", part) for part in ["api", "evaluator", "mover"]],
    *[("services", kind, "service machine") for kind in ["down", "pause", "skew", "partition"]],
    ("stores", "kill", "store"),
    *[("catalogue", "kill", part) for part in ["patroni", "etcd"]],
    *[("catalogue", kind, "postgres") for kind in ["kill", "restart", "pause"]],
    *[("catalogue", kind, "catalogue machine") for kind in ["down", "pause", "skew", *CUTS, *DISKS, *POWER[::2]]],
]
TIMED_SECONDS = 15

# Machines that are sick but alive. Only runs with `sick` have these, so that a seed draws the same without it.
SICK = [
    ("services", "cut from the stores", "service machine"),
    ("services", "skew", "service machine"),
    ("services", "frozen", "migration"),
    *[("catalogue", kind, node) for kind in SICK_DISKS for node in ["primary", "standby"]],
    ("catalogue", "cut from the services", "primary"),
    ("catalogue", "skew", "catalogue machine"),
    ("catalogue", OVERLOAD, "primary"),
]
SICK_SECONDS = 30  # In a timed run. A cost that lasts as long as its fault then stands out.

# Only `wide` runs have these, so that a seed draws the same without it.
WIDE = {
    "catalogue": [
        *[("terminate", "postgres"), ("terminate", "child of postgres"), *[("pause", "child of postgres")] * 2] * 2,
        *[(SHUTDOWN, "catalogue machine")] * 2,
    ],
    "services": [(SHUTDOWN, "service machine")] * 2,
    "stores": [(BARE, "store")] * 4,
}
LOST_SITE = "lost site"  # One catalogue machine is destroyed and one loses power. The third takes over.
LOST_SITE_SECONDS = 100  # At the end of a run, in which the catalogue has no other fault.
FLOOD = "flood"
WIDE_STORIES = ["proxy", "downtime", "write-off", "restore", FLOOD]

# Only runs with several cells have these.
CELL_KILLED, CELL_FROZEN, CELL_CUT_OFF = ABSENCES = ["cell killed", "cell frozen", "cell cut off"]  # With its daemons.
APART = "cells apart"  # Two cells' machines do not reach each other, but an API still reaches both.
CELL_CUTS = [CELL_CUT_OFF, APART]
OF_CELLS = {
    "catalogue": _each([*ABSENCES, APART, APART] * 2, ["cell"]),
    "services": _each(SIGNALS * 2, ["steward"]),
    "stores": [],
}
OUTSIDE += CELL_CUTS
LONG_ABSENCE_SECONDS = 25  # Longer than any call waits for a cell, and than its shares of the stores' slots last.
LONG_ABSENCE_EVERY = 120
CALM_BEFORE_SECONDS = 20
CELL_LOST = "cell lost"  # Its three machines are destroyed at once, and come back empty.
LOST_CELL_SECONDS = 100  # Before the end of a run. The operator then restarts machines, so there is no other fault.
KINDS = {kind for menus in (MENUS, WIDE, OF_CELLS) for menu in menus.values() for kind, _ in menu}
KINDS |= {LOST_SITE, CELL_LOST, FLOOD, *(kind for _, kind, _ in SICK)}


@dataclass(frozen=True)
class Planned:
    at: float
    seconds: float
    kind: str
    part: str
    host: str  # Or "primary" or "standby", for whichever catalogue machine then is, or "catalogue" for all three.
    dice: float  # Picks among the processes, peers or amounts.
    cell: int = 0  # Whose primary, standby or catalogue is meant. The host "cell" is all of its machines.


def draw(seed, layout, seconds, without=(), *, sick=False, wide=False):
    """Each cell's catalogue has one fault at a time, and so has each other machine. Those lanes overlap freely.

    The more cells there are, the longer each rests, or a call that needs them all would never end.
    """
    lanes = [("catalogue", ["primary"] * 3 + layout["catalogue"], 0)]
    lanes += [(group, [host], 0) for group in ("services", "stores") for host in layout[group]]
    for cell in (others := cells_of(layout)[1:]):
        lanes += [("catalogue", ["primary"] * 3 + nodes_of(layout, cell), cell)]
        lanes += [("services", [host], cell) for host in daemons_of(layout, cell)]
    faults = []
    for number, (group, hosts, cell) in enumerate(lanes):
        rng, now, deck = random.Random(f"{seed}/{number}"), 0.0, []
        extra = [(kind, part) for of, kind, part in SICK if sick and of == group and kind != OVERLOAD]
        menu = MENUS[group] + 3 * extra + WIDE[group] * wide + OF_CELLS[group] * bool(others)
        menu = [entry for entry in menu if not {group, *entry} & {*without, *["api"] * bool(cell)}]
        while menu:
            if others and group == "catalogue":
                now += rng.uniform(0, len(others) * sum(GAPS[group]))
            deck = deck or rng.sample(menu, len(menu))  # Dealt, not drawn, so that a run meets every kind soon.
            at, lasts = now + rng.uniform(*GAPS[group]), rng.uniform(*SECONDS[group])
            kind, part = deck.pop()
            host, lasts = ("primary", SECONDS[group][1]) if kind in SPLITS else (rng.choice(hosts), lasts)
            host = "catalogue" if kind == BLACKOUT else "cell" if part == "cell" else host
            if kind != "skew" and (kind, part) in extra:  # Long enough to be noticed and acted on.
                host, lasts = part if group == "catalogue" else host, SECONDS[group][1] + lasts
            if (kind, part) == ("pause", "child of postgres"):
                lasts += SECONDS[group][1]
            if (now := at + lasts) > seconds:
                break
            faults.append(Planned(at, lasts, kind, part, host, rng.random(), cell))
            now += BOOT_SECONDS * (kind in POWER)
    return sorted(faults, key=lambda fault: fault.at)


def _calm(faults, layout, start, end):
    """Without those that any cell's catalogue has in that time, or is still booting from."""
    nodes = ["primary", "standby", "catalogue", "cell", *(h for c in cells_of(layout) for h in nodes_of(layout, c))]
    return [
        f
        for f in faults
        if f.host not in nodes or end <= f.at or f.at + f.seconds + BOOT_SECONDS * (f.kind in POWER) <= start
    ]


def with_long_absences(faults, seed, layout, seconds, without=()):
    """Of a cell other than 0, and with no other fault of a catalogue, so that the other cells have no excuse."""
    rng, others = random.Random(f"{seed}/absences"), cells_of(layout)[1:]
    kinds = [kind for kind in rng.sample(ABSENCES, len(ABSENCES)) if not {kind, "cell", "catalogue"} & set(without)]
    starts = range(CALM_BEFORE_SECONDS, int(seconds) - LONG_ABSENCE_SECONDS, LONG_ABSENCE_EVERY)
    for at, kind in zip(starts if others else (), itertools.cycle(kinds)):
        faults = _calm(faults, layout, at - CALM_BEFORE_SECONDS, at + LONG_ABSENCE_SECONDS + 3)
        faults.append(Planned(at, LONG_ABSENCE_SECONDS, kind, "cell", "cell", 0.0, rng.choice(others)))
    return sorted(faults, key=lambda fault: fault.at)


def ending_with_a_lost_cell(faults, layout, seconds, cell):
    at = seconds - LOST_CELL_SECONDS
    faults = [f for f in _calm(faults, layout, at - CALM_BEFORE_SECONDS, seconds) if f.at + f.seconds < at + 5]
    return sorted([*faults, Planned(at, 8, CELL_LOST, "cell", "cell", 0.0, cell)], key=lambda fault: fault.at)


def one_at_a_time(layout, seconds, without=(), *, sick=False):
    faults, at = [], 20
    for group, kind, part in (entry for entry in (SICK if sick else TIMED) if not set(entry) & set(without)):
        host = "primary" if group == "catalogue" else layout[group][-1]
        fails_over = part in ("postgres", "catalogue machine")
        lasts, rest = (TIMED_SECONDS, 30) if fails_over else (9, 1) if kind in SIGNALS[:2] else (TIMED_SECONDS, 5)
        if sick:
            host, lasts, rest = part if part == "standby" else host, SICK_SECONDS, 45 if group == "catalogue" else 10
        faults.append(Planned(at, lasts, kind, part, host, 0.99 if kind == "skew" else 0.0))
        at += lasts + rest
    return [fault for fault in faults if fault.at + fault.seconds <= seconds]


def ending_with_a_lost_site(faults, seed, layout, seconds):
    calm, nodes = seconds - LOST_SITE_SECONDS, ["primary", "standby", "catalogue", *layout["catalogue"]]
    faults = [fault for fault in faults if fault.host not in nodes or fault.at + fault.seconds <= calm]
    lost = Planned(calm + 30, 40, LOST_SITE, "catalogue machine", "catalogue", random.Random(f"{seed}/site").random())
    return sorted([*faults, lost], key=lambda fault: fault.at)
