"""Guard copies are sent to stores whose links are switched off, so an upload waits for minutes with a second site in reach.

A has the default settling of a real store, and may send only to HUB. In the control no link is off.
"""

import time

from lab import CONTROL, SetupFailed, grid, run

OTHERS = ["HUB", *(f"FAR{number}" for number in range(7))]
STORES = {"A": 'site = "a"\ncontinent = "asia"\nsettling = "10min"'}
STORES |= {name: f'site = "{name}"\ncontinent = "{"europe" if name == "HUB" else "asia"}"' for name in OTHERS}


def story(lab):
    mei = lab.client("mei")
    mei.make("mei:run")
    if not CONTROL:
        lab.k("link", "set", "A", "*\\HUB", "--off")
    began = time.monotonic()
    try:
        mei.upload("A", "mei:run", "mei:f")
    except SetupFailed as failure:
        if "timed out" not in str(failure):
            raise
    seconds = time.monotonic() - began
    print(f"after {seconds:.0f} s the file is at {mei.stores_of('mei:f')}")
    return seconds > 30 and "the upload was still pending after a minute, though HUB is in reach"


run(grid(STORES, settings={"upload.trust_two_sites": "true"}), story)
