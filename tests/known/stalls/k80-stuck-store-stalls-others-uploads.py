"""An upload to a healthy store must be confirmed promptly while a healthy second site is in reach.

Its neighbour STUCK, a dCache, answers but begins no copy. In the control it works. Stores settle for the default time.
"""

import os
import sys
import time

from lab import CONTROL, grid, run, until

SIZE, PATIENCE = 333_000_000, 90  # The brief's mean file, and seconds.
STORES = {
    name: f'site = "{name}"\ncontinent = "{continent}"\nsettling = "10min"\nstandin = {{ dialect = "{dialect}" }}'
    for name, continent, dialect in (("A", "europe", "plain"), ("STUCK", "europe", "dcache"), ("WELL", "asia", "plain"))
}


def story(lab):
    mei = lab.client("mei")
    mei.upload("A", None, "mei:first")
    if not CONTROL:
        lab.k("fault", "STUCK", "busy" if "--busy" in sys.argv else "queued")  # A busy one answers 429.
    available = mei.send("A", None, "mei:out", os.urandom(SIZE))
    began = time.monotonic()
    confirmed = until(available, PATIENCE)
    print(f"{time.monotonic() - began:.0f} s after its PUT, it is available at", mei.stores_of("mei:out"))
    print(lab.k("status", check=False).stdout)
    return not confirmed and f"the upload to A is still pending after {PATIENCE} s, and WELL is idle"


run(grid(STORES, settings={"upload.trust_two_sites": "true"}), story, ("--set", "standin.sync=false"))
