"""Two tapes have each file, and one accepts recalls and never ends them. The spare copies on disk should still go.

The stalled tape is written first for one dataset, and last for the other. With --control no tape stalls.
"""

from lab import CONTROL, grid, run, until

TAPE = 'type = "tape"\n'
STALLED = TAPE if CONTROL else TAPE + 'standin = { mount_delay = "1h" }'
PAIRS = {"one": ("T1", "T2"), "two": ("T3", "T4")}


def story(lab):
    mei, names = lab.client("mei"), []
    for dataset, tapes in PAIRS.items():
        names += lab.upload("mei", f"mei:{dataset}", "A", *(f"{dataset}{number}" for number in range(3)))
        [on_disk] = lab.rules(f"mei:{dataset}")
        for tape in tapes:
            mei.wait(mei.add_rule(f"mei:{dataset}", where=tape).id, timeout=90)
        mei.remove_rule(on_disk.id)

    def left():
        return [name for name in names if lab.on_disk(name, "A")]

    if not until(lambda: not left(), 180):
        lab.k("status", check=False, show=True)
        return f"after 180 s the disk still has {left()}, though a tape that is well has each"


run(
    grid({"A": "", "T1": STALLED, "T2": TAPE, "T3": TAPE, "T4": STALLED}, settings={"transfer.relocate_after": "3s"}),
    story,
)
