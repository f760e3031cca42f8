"""An upload to scratch space dies before its first byte, and is repeated at a store with no mark, which is drained.

The file first arrived outside, and only the drain brought it in. With --control there is no first try.
"""

import os
import zlib

from lab import CONTROL, SetupFailed, grid_of, run, until


def scenario(lab):
    lab.cli("settings", "set", "erasure.scratch=store:BRIEF=3s")
    (path := lab.folder / "f").write_bytes(data := os.urandom(100_000))
    if not CONTROL:
        files = [{"did": "demo:f", "bytes": len(data), "adler32": f"{zlib.adler32(data):08x}"}]
        [ticket] = lab.root.post("/v1/uploads", {"store": "BRIEF", "files": files})
        if ticket["error"]:
            raise SetupFailed(ticket)
    done = lab.root.upload([path], to="DISK", dataset="demo:run", rule=False)
    if done.failed or done.pending:
        raise SetupFailed(done)
    lab.cli("store", "drain", "DISK", "--wait")
    gone = until(lambda: lab.on_disk("BRIEF") < 100_000, 25)
    print(lab.cli("history", "demo:f"))
    return gone


run(grid_of(DISK="", BRIEF=""), scenario, "--set", "erasure.window=3s", "--set", "upload.keep=1s")
