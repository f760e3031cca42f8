"""Stories that can share one cluster. Each has its own stores, and only the links that it names are on.

`python stories.py [--cells] NAME[:control]...` runs several at once.
"""

import sys
import threading
import time
import traceback

from lab import CONTROL, grid, run, until

STORIES = {}


def story(links, **stores):
    """`links` are pairs of letters."""

    def note(function):
        STORIES[function.__name__] = function, links.split(), dict.fromkeys(links.replace(" ", ""), "") | stores
        return function

    return note


class Corner:
    def __init__(self, lab, prefix, name, control):
        self.lab, self.p, self.control, self.title = lab, prefix, control, name + ":control" * control
        self.mei, self.omar, self.d = lab.client("mei"), lab.client("omar"), f"mei:{prefix}d"

    def __getattr__(self, letter):
        return self.p + letter

    def log(self, *what):
        print(time.strftime("%T"), f"[{self.title}]", *what, flush=True)

    def say(self, *args):
        done = self.lab.k(*args, check=False)
        self.log("$ kestrel", *args, "\n" + done.stdout + done.stderr)

    def fill(self, store, count, dataset=None, size=1000):
        self.mei.make(dataset := dataset or self.d)
        self.mei.upload(store, dataset, *(files := [f"{dataset}-{n}" for n in range(count)]), size=size)
        self.home = self.mei.rule(dataset, store)
        self.mei.met(self.home)
        return files

    def where(self, files):
        return ["".join(one[-1] for one in self.mei.stores_of(file) or ()) for file in files]

    def at_stop(self):
        """Four files go from A to C by way of B. The second link is thin, so they wait at B."""
        self.lab.k("link", "set", self.B, self.C, "--on", "--rate", "1B/s")
        files, rule = self.fill(self.A, 4), self.mei.rule(self.d, self.C)
        until(lambda: sorted(self.where(files)) == ["AB", "AB", "AB", "AC"], 120, "the files at the stop")
        return files, rule


def play(wanted, cells=False):
    parts = [(f"S{n}", name, control) for n, (name, control) in enumerate(wanted)]

    def whole(lab):
        stores = {p + key: text for p, name, _ in parts for key, text in STORIES[name][2].items()}
        lab.start(grid(stores), options=("--cells", "3", "--set", "cells.births=random") if cells else ())
        lab.k("link", "set", "*", "*", "--off")
        for p, name, _ in parts:
            for a, b in STORIES[name][1]:
                lab.root.ok("PUT", "/v1/links", {"source": p + a, "destination": p + b, "off": False})
        wrong, failed = [], []

        def one(p, name, control):
            try:
                corner = Corner(lab, p, name, control)
                corner.log("RESULT", found := STORIES[name][0](corner))
                wrong.extend([found] if found else [])
            except Exception as error:
                print(name, traceback.format_exc(), flush=True)
                failed.append(error)

        threads = [threading.Thread(target=one, args=part) for part in parts]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        if failed:
            raise failed[0]
        return "; ".join(wrong)

    run(whole)


def alone(name):
    play([(name, CONTROL)], "--cells" in sys.argv)


@story("AB BC BD", B='capacity = "2500B"')
def busy_goal(s):
    files = s.fill(s.A, 5)
    s.lab.k("fault", s.C, "busy")
    rule = s.mei.rule(s.d, s.C)
    until(lambda: s.where(files).count("AB") == 2, 60, "the stop's filling")
    if s.control:
        s.lab.k("fault", s.C, "down")
    files += s.fill(s.A, 3, s.d + "2")
    other = s.omar.rule(s.d + "2", s.D)
    if not until(lambda: s.omar.state(other) == "OK", 160):
        s.say("rule", "explain", rule)
        s.say("rule", "explain", other)
        return f"the stop is clogged: {s.where(files)}"


if __name__ == "__main__":
    play([(one.split(":")[0], ":" in one) for one in sys.argv[1:] if one[0] != "-"], "--cells" in sys.argv)
