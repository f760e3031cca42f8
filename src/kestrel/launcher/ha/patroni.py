"""Configures and starts a node's Patroni, which runs its PostgreSQL."""

import asyncio
import shlex
import sys
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.database import postgres
from kestrel.launcher.ha import clone, disk_check, eras, etcd, rewind, words
from kestrel.launcher.ha.consensus import SCOPE
from kestrel.launcher.ha.node import Node, ask_patroni
from kestrel.launcher.ha.stepping_out import wait_until_in
from kestrel.launcher.processes import binaries, unprivileged
from kestrel.launcher.processes.roster import clear_remains, find_postmaster

_REPLICATION = {
    "synchronous_commit": "on",
    "wal_log_hints": "on",
    "restart_after_crash": "off",
    "wal_sender_timeout": "5s",
    "wal_receiver_timeout": "5s",
    "wal_receiver_status_interval": "1s",
    "wal_retrieve_retry_interval": "500ms",
}
_THE_SAME = ("max_connections", "max_locks_per_transaction", "max_prepared_transactions")  # On every node.
_CLONING = "-c wal_sender_timeout=10min"  # Else one stall of a disk, in hours of copying, starts the clone again.
_PATIENCE = {
    # An absent standby's slot keeps the WAL that it needs, up to a limit in bytes. Patroni's default is 30 minutes.
    "member_slots_ttl": "7d",
    "retry_timeout": 9,  # For etcd, before a primary steps down. It is the most that `ttl` allows.
}


async def command(node: Node, sizing: postgres.Sizing, gave_up: bool) -> list[str]:
    async with words.answering(node):
        await wait_until_in(node)
        if not find_postmaster(node.data):  # If only Patroni died, it must be back at once, and the disk is the same.
            await asyncio.to_thread(clear_remains, node.data)
            await etcd.wait_for_majority(node)
            node.data.parent.mkdir(exist_ok=True)
            await disk_check.wait_until_fit(node, sizing.backed_up)
    password_file(node)
    _write_script(node, "rewind", sys.executable, "-P", "-m", rewind.__name__, str(binaries.program("pg_rewind")))
    _write_script(node, "clone", sys.executable, "-P", "-m", clone.__name__, *clone_command())
    path = node.file("patroni.yml")
    write_private(path, msgspec.json.format(msgspec.json.encode(_configuration(node, sizing))))
    unprivileged.hand_over(node.data)
    return unprivileged.command(sys.executable, "-P", "-m", f"{__package__}.patient_patroni", path)


def password_file(node: Node) -> Path:
    write_private(path := node.file("peers.pgpass"), f"*:*:*:{postgres.ADMIN}:{node.admin_password}\n")
    return path


def own_parameters(node: Node, sizing: postgres.Sizing) -> dict[str, str | int]:
    """Those of PostgreSQL's that do not come from etcd."""
    service = node.directory.identity
    return {
        **{name: value for name, value in postgres.parameters(sizing).items() if name not in _THE_SAME},
        **_REPLICATION,
        **eras.of(node).parameters(node.hosts),
        "ssl": "on",
        "ssl_cert_file": str(service.cert_file),
        "ssl_key_file": str(service.key_file),
        # A standby that falls further behind than this is cloned again, rather than filling the primary's disk.
        "max_slot_wal_keep_size": sizing.kept_wal_size,
    }


def clone_command() -> list[str]:
    """With a slot of its own, it would report WAL as flushed, and so confirm commits while no standby is named.

    The slot that Patroni keeps for the node holds the WAL instead.
    """
    return ["env", f"PGOPTIONS={_CLONING}", str(binaries.program("pg_basebackup")), "--no-slot"]


async def share_patience(node: Node) -> None:
    """For a cluster that was founded without these settings."""
    await _share(node, _PATIENCE, lambda shared: _PATIENCE.items() <= shared.items())


async def keep_wal(node: Node, size: str | None) -> None:
    """On every node, so that a backup finds it after any failover. Patroni takes this only from the shared settings."""
    await _share(
        node,
        {"postgresql": {"parameters": {"wal_keep_size": size}}},
        lambda shared: shared.get("postgresql", {}).get("parameters", {}).get("wal_keep_size") == size,
    )


async def raise_limits(node: Node, wanted: Mapping[str, int]) -> bool:
    """They are shared through etcd, and take effect at each node's next start. Returns whether any was too low."""
    return any([await _raise_limit(node, name, least) for name, least in wanted.items()])


async def _raise_limit(node: Node, name: str, least: int) -> bool:
    return await _share(
        node,
        {"postgresql": {"parameters": {name: least}}},
        lambda shared: "postgresql" not in shared or shared["postgresql"].get("parameters", {}).get(name, 0) >= least,
    )


async def _share(node: Node, change: dict[str, Any], holds: Callable[[dict[str, Any]], bool]) -> bool:
    """Changes the shared settings until the change shows, and returns whether it was needed.

    Patroni works from a cached copy, so it refuses a change that comes just after another.
    """
    needed = False
    async with node.session() as session:
        while (shared := await ask_patroni(session, node.address, "GET", "config")) and not holds(shared):
            needed = True
            await ask_patroni(session, node.address, "PATCH", "config", change)
            await asyncio.sleep(0.2)
    return needed


def _configuration(node: Node, sizing: postgres.Sizing) -> dict[str, Any]:
    parameters = postgres.parameters(sizing)
    address, tls, service = node.address, node.directory.consensus_identity, node.directory.identity
    admin = {
        "username": postgres.ADMIN,
        "password": node.admin_password,
        "sslmode": "verify-full",
        "sslrootcert": str(service.ca_file),
    }
    return {
        "scope": SCOPE,
        "name": node.name,
        "log": {"deduplicate_heartbeat_logs": True},
        "restapi": {
            "listen": f"{node.bind}:{address.patroni}",
            "connect_address": f"{address.host}:{address.patroni}",
            "certfile": str(tls.cert_file),
            "keyfile": str(tls.key_file),
            "cafile": str(tls.ca_file),
            "verify_client": "required",
        },
        "ctl": {"cacert": str(tls.ca_file), "certfile": str(tls.cert_file), "keyfile": str(tls.key_file)},
        "etcd3": {
            "protocol": "https",
            "hosts": [f"{each.host}:{each.etcd}" for each in node.group],
            "cacert": str(tls.ca_file),
            "cert": str(tls.cert_file),
            "key": str(tls.key_file),
        },
        "bootstrap": {"initdb": [{"encoding": "UTF8"}, {"locale": "C"}], "dcs": _shared_configuration(parameters)},
        "postgresql": {
            "listen": f"{node.bind}:{address.postgres}",
            "connect_address": f"{address.host}:{address.postgres}",
            "data_dir": str(node.data),
            "bin_dir": str(binaries.program("postgres").parent),
            "bin_name": {"pg_rewind": str(node.file("rewind")), "pg_basebackup": str(node.file("clone"))},
            "pgpass": str(node.file("pgpass")),
            "authentication": {"superuser": admin, "replication": admin},
            "basebackup": [{"checkpoint": "fast"}],
            "parameters": parameters | own_parameters(node, sizing),
            "pg_hba": postgres.ONLY_TLS,
        },
        "watchdog": {"mode": "off"},
        "tags": eras.of(node).parameters(node.hosts),
        "kestrel": {
            "standby_patience": sizing.standby_patience,
            "own_etcd": address.https(address.etcd),
            "catch_up": _for_catching_up(node),
        },
    }


def _write_script(node: Node, name: str, *argv: str) -> None:
    write_private(script := node.file(name), f'#!/bin/sh\nexec {shlex.join(argv)} "$@"\n')
    script.chmod(0o700)


def _for_catching_up(node: Node) -> list[str]:
    files = [str(node.file("peers.pgpass")), str(node.directory.identity.ca_file)]
    addresses = [f"{each.host}:{each.postgres}" for each in (node.address, *node.others)]
    return [*files, *addresses]


def _shared_configuration(parameters: Mapping[str, str | int]) -> dict[str, Any]:
    return {
        "ttl": 20,  # These two are the least that Patroni allows.
        "loop_wait": 1,
        "primary_start_timeout": 0,  # Fail over rather than restart.
        # One named standby confirms every commit, and only it can be promoted. So a deposed primary commits nothing.
        "synchronous_mode": True,
        "synchronous_mode_strict": True,
        "synchronous_node_count": 1,
        "failsafe_mode": True,
        "check_timeline": True,
        "maximum_lag_on_failover": 2**40,  # Off: unsent WAL was never acknowledged, and old disks have their own check.
        **_PATIENCE,
        "postgresql": {
            "use_pg_rewind": True,
            "use_slots": True,
            "remove_data_directory_on_rewind_failure": True,
            "remove_data_directory_on_diverged_timelines": True,
            "parameters": {name: parameters[name] for name in _THE_SAME},
        },
    }
