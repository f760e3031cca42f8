"""A dataset's name is made twice while cell 0 is put back. The restore opens the cells, and one hides the other.

A later upload into that name is confirmed, but joins the hidden one, and is erased when that one's lifetime ends.
--control: the first dataset has another name.
"""

import time

from lab import CONTROL, SetupFailed, cell_of, grid, put_back, run, serves, snapshot, until

LIFETIME = 60


def story(lab):
    settings = {"deletion.token_life": "3s", "erasure.window": "2s"}
    lab.start(grid({"A": "", "B": ""}, settings=settings), options=("--cells", 3))
    lab.down()
    snapshot(lab)
    lab.up()
    lab.client("mei").make("mei:other" if CONTROL else "mei:ds", lifetime=LIFETIME)  # In cell 1.
    ends = time.monotonic() + LIFETIME
    lab.k("stop", "catalogue", "api")
    put_back(lab)
    lab.k("start", "catalogue", "api")
    until(lambda: serves(lab), 60, "the API")
    lab.k("cell", "close", 1)  # Load, a full disk or an outage of cell 1 also send the births to cell 2.
    (mei := lab.client("mei")).make("mei:ds")  # With no lifetime.
    rule = mei.rule("mei:ds", "A|B", copies=2)
    lab.down()
    lab.k("up", "--dir", lab.dir, "--detach")
    lab.k("backup", lab.top / "dump")
    if lab.say("restore", lab.top / "dump", "--cell", 0, "--yes", "--trust-backup").returncode or not serves(lab):
        raise SetupFailed("the restore")
    lab.k("recover")
    lab.k("cell", "open", 1)
    lab.k("cell", "close", 2)
    mei = lab.client("mei")
    try:
        [ticket] = mei.upload("A", "mei:ds", "mei:new")
    except SetupFailed as refusal:
        return print("The upload is refused:", refusal)
    if cell_of(ticket) != 1:
        raise SetupFailed("the file was not born in cell 1")
    until(lambda: mei.stores_of("mei:new") == ["A", "B"], 10)
    listed = [one["name"] for one in mei.get("/dids/mei/ds/files")]
    print("mei:ds lists", listed, "| its rule is", mei.state(rule), "| copies:", mei.stores_of("mei:new"), flush=True)
    until(lambda: not lab.k("deletion", "resume", check=False).returncode, 30, "deletion resume")
    if until(lambda: not any(lab.bytes_of(one, "mei:new") for one in "AB"), max(ends - time.monotonic(), 0) + 30):
        return (
            f"the confirmed upload is erased, bytes and all, though mei:ds is there and its rule is {mei.state(rule)}"
        )
    return not listed and "the confirmed upload is not in its dataset, and lacks the rule's second copy"


run(story)
