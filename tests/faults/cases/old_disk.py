"""With a backup folder, the primary's disk goes back to just before a power cut. That node is then made to lead.

The old disk's crash recovery ends where the real one did, so its WAL seems to join the next timeline.
"""

import subprocess
import time

import psycopg

from tests.faults.cases.case import Case
from tests.faults.schedule import Planned
from tests.support.cluster import wait_until

KIND, CUT, LED_AGAIN, LEADS = "old disk with a backup", "cut in the same segment", "led again", "old disk leads"
POWER_CUT, POWER_BACK, STANDBYS_START, PUT_BACK, BACK, END = 16, 20, 55, 90, 105, 200  # Seconds into the fault.
RESTART_SECONDS = 10
_SEGMENT = "SELECT pg_walfile_name(pg_current_wal_lsn())"  # It names the timeline too.


def _play(stage):
    primary = stage.roles().leader
    _as_primary(stage) if stage.node == primary else _as_standby(stage)
    while (view := stage.in_step(stage.left_until(END))) and view.leader != primary:
        if stage.node == (view.leader if view.synchronous == primary else view.synchronous):
            with stage.nodes.down(stage.node):
                time.sleep(RESTART_SECONDS)
        time.sleep(1)
    if view and stage.node == primary:
        stage.mark(LEADS)


def _as_primary(stage):
    machine, disk = stage.machine, stage.machine.directory.home / stage.node
    copy = ["cp", "--archive", "--update", "--no-target-directory", disk, snapshot := disk.with_suffix(".snapshot")]
    with psycopg.connect(stage.nodes.admin_url(stage.node)) as connection:
        connection.execute("SELECT pg_switch_wal()")
    subprocess.run(copy, capture_output=True)  # Little is then left for the freeze, or it would cause a failover.
    segment = machine.sql(_SEGMENT)
    with stage.nodes.frozen(stage.node):
        subprocess.run(copy, check=True)
    subprocess.run(["sync", "--file-system", snapshot], check=True)
    stage.wait_for(POWER_CUT - 1)
    if machine.sql(_SEGMENT) == segment:
        stage.mark(CUT)
    _lose_power(stage)
    if (view := stage.in_step(stage.left_until(PUT_BACK))) and view.leader == stage.node:
        stage.mark(LED_AGAIN)
    assert view, "The catalogue's three nodes did not get back in step after the power cut."
    stage.wait_for(PUT_BACK)
    with stage.nodes.down(stage.node):
        stage.nodes.put_back_old_disk(stage.node)
        stage.wait_for(BACK)


def _as_standby(stage):
    """It is slow to start, so that the primary leads again."""
    _lose_power(stage)
    wait_until(lambda: stage.machine.processes("catalogue") or stage.machine.processes("patroni"))
    with stage.machine.held("catalogue", "patroni"):
        stage.wait_for(STANDBYS_START)
    stage.wait_for(BACK)


def _lose_power(stage):
    stage.wait_for(POWER_CUT)
    with stage.without_power(False):
        stage.wait_for(POWER_BACK)


CASE = Case(
    seconds=10 + END,
    promises=["P2 an acknowledged rule is shown"],
    marks=[CUT, LED_AGAIN, LEADS],
    faults=lambda _: [Planned(10, END, KIND, "catalogue machine", "catalogue", 0.0)],
    scripts={KIND: _play},
    backed_up=True,
)
