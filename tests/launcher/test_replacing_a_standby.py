"""In each cell, a silent synchronous standby is replaced without waiting for PostgreSQL or etcd to give up on it."""

import psycopg
import pytest

from tests.support.nodes import Nodes
from tests.support.probe import Probe

pytestmark = pytest.mark.slow
CLUSTER = {"ha": True, "grid": "[stores.ONE]", "cells": 2}


@pytest.mark.parametrize("cell", [0, 1])
def test_a_silent_standby_is_replaced_by_one_that_can_take_over(cluster, cell):
    primary, *_ = (nodes := Nodes(cluster, cell)).settle()
    program = cluster.directory.at(cell).program
    with psycopg.connect(nodes.admin_url(primary), autocommit=True) as admin:
        admin.execute("ALTER SYSTEM SET wal_sender_timeout = 0")
        admin.execute("SELECT pg_reload_conf()")
    with Probe(cluster.url_of(cell)) as probe:
        primary, standby, spare = nodes.settle()
        with cluster.paused(program(standby)):
            cluster.wait_until(lambda: nodes.view().synchronous == spare)
            probe.wait_for_writes()
            with cluster.held(program(primary)):
                cluster.wait_until(lambda: nodes.view().last_primary == spare)
        probe.wait_for_writes()
    assert not probe.lost() and not probe.stale_reads


def test_the_synchronous_standby_does_not_keep_the_lead_of_etcd(cluster):
    nodes = Nodes(cluster, 1)
    _, standby, _ = nodes.settle()
    with cluster.paused(cluster.directory.at(1).program(standby, "watchdog")):
        cluster.wait_until(lambda: nodes.lead_etcd(standby) or nodes.etcd_leader() == standby)
    cluster.wait_until(lambda: nodes.etcd_leader() != nodes.view().synchronous)
