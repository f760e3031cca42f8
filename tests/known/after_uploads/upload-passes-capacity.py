"""One upload to an empty store that has a settling time writes 1.47 times the store's capacity.

--control sets the settling time to 0.
"""

import contextlib
import threading
import time

from lab import CONTROL, grid, run


def story(lab):
    peak, done = [0], threading.Event()

    def watch():
        while not done.is_set():
            with contextlib.suppress(FileNotFoundError):
                peak[0] = max(peak[0], sum(path.stat().st_size for path in lab.on_disk("big")))
            time.sleep(0.02)

    threading.Thread(target=watch, daemon=True).start()
    lab.upload("mei", "mei:run7", "A", "big", size=4_900_000)
    time.sleep(2)
    done.set()
    print(f"most bytes at A: {peak[0]:,} of 10,000,000")
    return peak[0] > 10_100_000 and "the store held more than its capacity"


run(grid({"A": f'capacity = "10MB"\nsettling = "{0 if CONTROL else 5}s"'}), story)
