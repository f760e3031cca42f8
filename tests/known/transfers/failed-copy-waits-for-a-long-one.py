"""A copy that was turned away for a moment is not tried again until a long copy of the same rule has ended."""

import time

from lab import CONTROL, grid, run, until

STORES = {"F": "", "A": 'standin = { stream_rate = "10kB" }', "B": ""}
# The first file takes 300 s, and each of the others 3 s. The control's first is like the others.
SIZES, WATCH = [30_000 if CONTROL else 3_000_000] + [30_000] * 99, 60


def story(lab):
    mei = lab.client("mei")
    mei.upload("F", "mei:d", SIZES)
    there = mei.rule("mei:d", "A")
    until(lambda: mei.state(there) == "OK", 60, "the copies to A")
    rule = mei.rule("mei:d", "B", source="A")
    until(lambda: any(one.is_file() for one in (lab.dir / "stores/B/files").glob("mei/*/*")), 30, "a copy", every=0.05)
    lab.k("fault", "A", "busy")  # It answers new requests with 429. Copies in flight go on.
    time.sleep(5)
    lab.k("fault", "A", "ok")
    done = until(lambda: mei.progress(rule)["ok"] >= 99, WATCH, every=1)
    print(lab.k("rule", "explain", rule).stdout)
    return (
        None
        if done
        else f"{WATCH} s after A was well again, {mei.progress(rule)['ok']} of the 99 short copies are made"
    )


run(grid(STORES), story)
