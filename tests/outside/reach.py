"""How often a run came to each thing that its options ask for. A run that never did shows nothing about it."""

from collections import Counter
from math import inf

from tests.outside.facts import Facts

LISTED = "/replicas/list", "/v1/downloads", "/v1/uploads", "/v1/uploads/finish", "/v1/rules"


def reached(record):
    f, reach = Facts(record), {}
    [options] = f.all["options"]
    counted = sum((Counter(entry.times) for entry in f.all["counted"]), Counter())
    wanted = [*(f"answers in a list: {route}" for route in LISTED), "lists of several calls"]
    wanted += ["names sought by a finder"] * (options.cells > 1 and not options.take_over)
    wanted += ["answers of a standby"] * options.ha + ["files read by a reader"] * options.readers
    wanted += ["packings of a file"] * options.packed + ["syncs over root://"] * options.synced
    if options.packed:
        packed = {f"ann:{name}": entry.ended for entry in f.all["packed"] for name in entry.names}

        def on_packed(op, dids_of):
            return sum(any(packed.get(did, inf) < call.began for did in dids_of(call)) for call in f.done[op])

        reach["look-ups of packed files"] = on_packed("look up", lambda call: call.body["dids"])
        reach["rules on packed files"] = on_packed("add rule", lambda call: f.members[call.dataset])
    if options.endings:
        reach["rotten witnesses"] = sum(hasattr(entry, "rotten") for entry in f.all["damaged"])
    if options.synced:
        reach["power cuts that took an unsynced file from XRootD's disk"] = sum(one.lost for one in f.all["canary"])
        reach["confirmed files that only a young copy at XRootD saved"] = sum(_saved_by_syncs(f))
    for upgrade in f.all["upgraded"]:
        reach["files confirmed before the upgrade"] = sum(at < upgrade.began for at in f.confirmed.values())
        reach["calls during it"] = sum(call.began < upgrade.ended and upgrade.began < call.ended for call in f.calls)
        reach["files confirmed after it"] = sum(at > upgrade.ended for at in f.confirmed.values())
    return {what: counted[what] for what in wanted} | reach


def _saved_by_syncs(f):
    """Young means written after the disk was last flushed."""
    for cut in (fault for fault in f.all["fault"] if fault.kind == "power cut"):
        for did in (did for did, at in f.confirmed.items() if at <= cut.ended):
            left = [copy for copy in f.held(did, cut.ended, cut.ended) if copy.damaged > cut.ended]
            yield bool(left) and all(copy.store == "B" and copy.since > cut.flushed for copy in left)
