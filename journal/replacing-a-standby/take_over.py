"""What `kestrel take-over` says of a named standby whose WAL stream stalled a second before the other two were lost.

Run it from the project's root, with PYTHONPATH=., today and on the commit that quorum.patch is for.
"""

import tempfile
import time

from tests.support.cluster import Cluster
from tests.support.nodes import Nodes
from tests.support.probe import Probe

with (
    tempfile.TemporaryDirectory() as folder,
    Cluster(folder, grid="[stores.ONE]", ha=True) as cluster,
    Probe(cluster.database_url) as probe,
):
    time.sleep(3)
    primary, standby, spare = (nodes := Nodes(cluster)).settle()
    nodes.child(standby, "walreceiver").suspend()
    time.sleep(1)
    with nodes.down(primary, spare):
        cluster.kill(standby)  # What its socket holds would not have arrived.
        cluster.wait_until((cluster.dir / f"{standby}.last-contact").exists)
        complete = cluster.json("take-over", "--yes", "--stopped-first", "--node", standby)["complete"]
        print(f"Called complete: {complete}. Acknowledged writes lost: {len(probe.lost())}.")
