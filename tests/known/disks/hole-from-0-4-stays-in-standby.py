"""Under 0.4, a former primary's disk is put back after a power cut, and rejoins with a hole. The cluster is upgraded.

--control: the node comes back with its own disk.
"""

import os
import time
from contextlib import suppress
from pathlib import Path

import lab
from lab import DBS, need, say, until

SEGMENT = "SELECT pg_walfile_name(pg_current_wal_lsn())"


def power_cut(cluster, standby):
    """The standby is slow to start, so that the primary leads again. Otherwise that is a matter of chance."""

    def patroni():
        with suppress(lab.psutil.Error):
            return [each for each in cluster.processes(standby) if "patient_patroni" in str(each.cmdline())]

    cluster.switch_off(*DBS)
    for host in DBS:
        cluster.start(host)
    slow = need(until(patroni, 90, every=0.05), "the standby does not start")[0]
    slow.suspend()
    until(cluster.write, 30)
    slow.resume()
    need(until(lambda: cluster.is_whole() and all(map(cluster.is_ready, DBS)), 120), "no recovery from the power cut")


def scenario(cluster):
    today, lab.BIN = lab.BIN, Path(os.environ["KESTREL_04"]).parent
    cluster.found(settings=f'backup.to = "{cluster.top / "backup"}"')
    for _ in range(4):  # A snapshot may cause a failover, or fall at the end of a segment.
        time.sleep(3)
        node = cluster.settle()[0]
        segment = cluster.sql(node, SEGMENT)
        old = cluster.snapshot(node, cluster.disk(node))
        rules = need(until(lambda: cluster.add_rules(20), 60), "no rules")
        time.sleep(5)
        if cluster.settle()[0] == node and cluster.sql(node, SEGMENT) == segment:
            break
    else:
        need(False, "the primary does not stay")
    power_cut(cluster, standby=cluster.settle()[1])
    need(cluster.missing_rules(rules) == [], "the power cut alone lost rules")
    say(f"the power cut is over, and all {len(rules)} rules are there")
    cluster.stop(node)
    need(until(cluster.write, 60), "no failover")
    if not lab.CONTROL:
        cluster.put_back(cluster.disk(node), old)
    cluster.start(node)
    need(until(lambda: cluster.is_whole() and cluster.is_ready(node), 150, every=1), f"{node} did not rejoin")
    cluster.stop(lab.API, *DBS)
    lab.BIN = today
    for host in (*DBS, lab.API):
        cluster.start(host)
    need(until(lambda: cluster.is_whole() and all(map(cluster.is_ready, DBS)), 180, every=1), "the upgrade failed")
    counts = [need(cluster.sql(host, "SELECT count(*) FROM rules"), f"{host} is silent")[0][0] for host in DBS]
    say("all three are in step, with these numbers of rules:", counts)
    return min(counts) < len(rules) or len(set(counts)) > 1


lab.main(scenario)
