"""HOME has good copies, and its link to DEST is off, with STOP as a way round. The other copies are at a store that
answers and serves nothing: a disk whose reads fail, or a tape whose tape API is down.

In the control those two stores are wholly down.
"""

from lab import CONTROL, GRID, Cluster, files_in, holds_within, run, say

STORES = """stores.DISK = { standin = { dialect = "dcache" } }
stores.TAPE = { type = "tape", standin = { dialect = "dcache" } }
stores.STOP = {}
stores.DEST = {}"""
FAULTS, WAIT = {"DISK": "dead-disks", "TAPE": "tape-api-down"}, 100


def main(folder):
    with Cluster(folder / "cluster", grid=STORES + GRID) as cluster:
        root = cluster.client
        for store in FAULTS:
            assert root.upload(files_in(folder / store, 15, prefix=store), to="HOME", dataset=f"demo:at-{store}").sent
            assert root.wait(root.add_rule(f"demo:at-{store}", where=store).id, timeout=60).state == "OK"
        cluster.cli("link", "set", "HOME", "DEST", "--off")
        for store, fault in FAULTS.items():
            cluster.fault(store, "down" if CONTROL else fault)
        rules = [root.add_rule(f"demo:at-{store}", where="DEST").id for store in FAULTS]
        done = holds_within(lambda: all(root.rule(rule).state == "OK" for rule in rules), WAIT)
        for rule in rules:
            say(cluster, "rule", "explain", rule)
        return not done


run(main)
