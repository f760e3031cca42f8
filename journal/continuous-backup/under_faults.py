"""Three nodes take bases all the time, while primaries and the backup are killed and frozen. Then random moments are
restored into a new cluster, and compared with what was acknowledged. Run it with PYTHONPATH=. and a seed."""

import random
import sys
import tempfile
import time
from datetime import UTC, datetime

from tests.support.backups import Ledger, wait_until_backed_up
from tests.support.cluster import Cluster
from tests.support.nodes import Nodes

chance = random.Random(int(sys.argv[1]))
with tempfile.TemporaryDirectory() as name:
    folder = f"{name}/backup"
    with Cluster(f"{name}/old", {"backup.to": folder, "backup.every": "1s"}, grid="[stores.A]", ha=True) as old:
        nodes = Nodes(old)
        wait_until_backed_up(old)
        with Ledger(old) as ledger:
            for fault in chance.sample([nodes.down, nodes.frozen] * 3, 6):
                primary, _, _ = nodes.settle()
                time.sleep(chance.uniform(0, 5))
                with fault(primary):
                    time.sleep(chance.uniform(0, 5))
                    if chance.random() < 0.5:
                        old.kill("backup")
                    ledger.wait_for_more()
        wait_until_backed_up(old)
        print(old.sql("SELECT timeline_id FROM pg_control_checkpoint()"), len(ledger.acknowledged), "commits")
    with Cluster(f"{name}/new", grid="[stores.A]") as new:
        new.cli("restore", folder, "--yes")
        print("latest: missing", ledger.missing(new))
        times = ledger.acknowledged
        for number in chance.sample(sorted(times), 5):
            new.cli("restore", folder, "--yes", "--to", datetime.fromtimestamp(times[number], UTC).isoformat())
            held = ledger.held(new)
            print(f"to {number}: missing", [n for n in times if n <= number and n not in held], "last", max(held))
        new.check()
