"""Files that fit a store of no stated capacity are all written, and then none can be copied. All stay pending for ever.

--control gives the store room for one more file.
"""

from lab import CONTROL, grid, run, until

NAMES = [f"f{n}" for n in range(4)]


def story(lab):
    lab.upload(
        "mei", "mei:run7", "A", *NAMES, size=1_000_000, options=["--parallel", "1", "--timeout", "5s"], check=False
    )
    done = until(lambda: all(lab.states(f"mei:{name}") == {"A": "AVAILABLE"} for name in NAMES), 70)
    print({name: (lab.states(f"mei:{name}"), len(lab.on_disk(name))) for name in NAMES})
    return not done and "the files are whole and right at the store, and still pending after 70 s"


run(grid({"A": f'standin = {{ capacity = "{5.5 if CONTROL else 4.5}MB" }}'}), story)
