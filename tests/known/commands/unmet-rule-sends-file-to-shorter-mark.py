"""A drain leaves a file at a store with a short mark. Its owner's rule for one with a long mark ends before it is met.

The owner never sent the file to where it lies. With --control the rule is for a store with no mark.
"""

from lab import CONTROL, SetupFailed, grid_of, run, until


def scenario(lab):
    lab.cli("store", "set", "YEAR", "--no-write")
    lab.cli("settings", "set", f"erasure.scratch=store:BRIEF=3s{'' if CONTROL else ' store:YEAR=365d'}")
    [file] = lab.upload("demo:run", "DISK", [100_000])
    lab.cli("store", "drain", "DISK", "--wait")
    if until(lambda: lab.on_disk("BRIEF") < 100_000, 10):
        raise SetupFailed("the file does not stay at BRIEF")
    lab.cli("store", "set", "YEAR", "--write")
    lab.cli("link", "set", "BRIEF", "YEAR", "--off")
    [rule] = lab.root.post("/v1/rules", {"rules": [{"did": "demo:run", "where": "YEAR"}]})
    until(lambda: False, 5)
    lab.cli("rule", "remove", rule["id"])
    gone = until(lambda: lab.on_disk("BRIEF") + lab.on_disk("YEAR") < 100_000, 25)
    print(lab.cli("history", file))
    return gone


run(grid_of(DISK="", BRIEF="", YEAR=""), scenario, "--set", "erasure.window=3s", "--set", "upload.keep=1s")
