"""Two rules go opposite ways along EAST - ONE - TWO - WEST. The control states the second once the first is OK."""

import itertools

from lab import CONTROL, judge, wait

STORES = {"EAST": "", "ONE": 'capacity = "20kB"', "TWO": 'capacity = "20kB"', "WEST": ""}


def story(lab):
    east, west = lab.upload("demo:east", "EAST", [5000] * 6), lab.upload("demo:west", "WEST", [5000] * 6)
    lab.k("link", "set", "*", "*", "--off")
    line = list(STORES)
    for near, far in itertools.pairwise(line):
        lab.k("link", "set", near, far, "--on"), lab.k("link", "set", far, near, "--on")
    rules = [lab.api.add_rule("demo:east", where="WEST").id]
    if CONTROL:
        lab.ok(rules[0], 75)
    rules.append(lab.api.add_rule("demo:west", where="EAST").id)
    wait(lambda: all(lab.api.progress(rule).state == "OK" for rule in rules), 80 if CONTROL else 130)
    # A fix may be slow. What counts is that files get across at all.
    if not (lab.held("WEST", east) and lab.held("EAST", west)):
        print(lab.k("rule", "explain", rules[0]).said)
        stops = {stop: len(lab.held(stop, east | west)) for stop in ("ONE", "TWO")}
        return f"no file has got across. The rules are {[lab.api.progress(rule).state for rule in rules]}, and the stops hold {stops}"


judge(story, STORES)
