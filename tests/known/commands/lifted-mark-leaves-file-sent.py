"""A file is uploaded to scratch space. The mark is lifted and the store drained. Later its heir is marked.

Nobody sent the file to the heir. With --control the first store is never marked.
"""

from lab import CONTROL, SetupFailed, grid_of, run, until


def scenario(lab):
    if not CONTROL:
        lab.cli("settings", "set", "erasure.scratch=store:OLD=365d")
    [file] = lab.upload("demo:run", "OLD", [100_000])
    lab.cli("settings", "set", "erasure.scratch=")
    lab.cli("store", "drain", "OLD", "--wait")
    if lab.on_disk("HEIR") < 100_000 or lab.on_disk("OLD") >= 100_000:
        raise SetupFailed("the file has not moved")
    lab.cli("settings", "set", "erasure.scratch=store:HEIR=3s")
    gone = until(lambda: lab.on_disk("HEIR") < 100_000, 25)
    print(lab.cli("history", file))
    return gone


run(grid_of(OLD="", HEIR=""), scenario, "--set", "erasure.window=3s", "--set", "upload.keep=1s")
