"""A copy that has long failed by its source's fault fails once at its destination, and the dataset leaves that.

--control: the source never fails, and the destination spoils copies for 30 s.
"""

import time

from lab import CONTROL, add, grid, names, ok, physical, run, say, until, writes


def story(lab):
    lab.upload("mei", "mei:d", "HOME", *names("f", 30))
    rule = add(lab, "mei", "mei:d", "A|B")
    until(lambda: ok(lab, rule), 60, "placed")
    here, other = ("A", "B") if physical(lab, "A")[0] else ("B", "A")
    lab.upload("mei", "mei:more", "SRC", "late")
    lab.k("fault", *((here, "corrupt") if CONTROL else ("SRC", "dead-disks")))
    lab.client("mei").attach("mei:d", ["mei:late"])
    if not CONTROL:
        time.sleep(65)
        lab.k("rule", "explain", rule, show=True)
        assert not physical(lab, other)[0]
        lab.k("fault", here, "corrupt")
        lab.k("fault", "SRC", "ok")
    before = writes(lab, here)
    until(lambda: writes(lab, here) > before, 90, "a spoilt copy")
    began = time.monotonic()
    until(lambda: physical(lab, other)[0], 30 if CONTROL else 15)
    lab.k("fault", here, "ok")
    say(f"{here} spoilt {writes(lab, here) - before} copies in {time.monotonic() - began:.0f} s")
    until(lambda: ok(lab, rule), 90, "OK")
    time.sleep(5)
    print(*[line for line in lab.k("history", "mei:d").stdout.splitlines() if "rule." in line], sep="\n")
    return (
        physical(lab, other)[0]
        and f"relocate_after is 60 s. {here} has {physical(lab, here)[0]} files, {other} has {physical(lab, other)[0]}"
    )


run(grid({"HOME": "", "SRC": "", "A": "", "B": ""}, settings={"transfer.relocate_after": "60s"}), story)
