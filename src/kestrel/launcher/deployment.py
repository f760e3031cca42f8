"""From a cluster file to one folder for each machine, holding its plan and only the secrets that it needs."""

import ipaddress
from pathlib import Path

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.catalogues import Replicated
from kestrel.launcher.cluster_file import ClusterFile, Group, read_cluster_file
from kestrel.launcher.contents import Contents, Founding
from kestrel.launcher.credentials import issue_certificates, new_password, write_client_config
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha.node import NODE_NAMES, Address
from kestrel.launcher.options import sort_settings
from kestrel.launcher.plan import Plan
from kestrel.model.errors import InvalidObject
from kestrel.model.grid_file import GridFile, flattened, parse_grid_file
from kestrel.model.settings import TOKEN_ISSUER
from kestrel.model.spelling import suggestion


class Passwords(msgspec.Struct):
    root: str = msgspec.field(default_factory=new_password)
    database: str = msgspec.field(default_factory=new_password)
    admin: str = msgspec.field(default_factory=new_password)


def deploy(cluster_file: Path, home: Directory) -> list[Directory]:
    """Writing again into the same folder keeps the secrets, and leaves each node and stand-in where it is."""
    if home.plan.exists():
        raise LaunchError(f"{home.root} holds a cluster of its own. Choose another folder.")
    cluster = read_cluster_file(cluster_file)
    grid = parse_grid_file((cluster_file.parent / cluster.grid).read_bytes())
    saved = home.root / "passwords.json"
    passwords = msgspec.json.decode(saved.read_bytes(), type=Passwords) if saved.exists() else Passwords()
    nodes = _name_nodes(cluster, home)
    plans = {host: _plan(cluster, group, host, nodes, passwords) for group in cluster.machines for host in group.hosts}
    _place_standins(cluster, grid, plans, home)
    api_urls = next(iter(plans.values())).api_urls
    settings = {TOKEN_ISSUER.key: api_urls[0]} | sort_settings(dict(flattened(cluster.settings)))[1]
    processes = sum(sum(plan.processes.values()) for plan in plans.values())
    for host in cluster.hosts("catalogue"):
        plans[host].founding = Founding(passwords.root, Contents(grid, settings))
        plans[host].processes_elsewhere = processes - sum(plans[host].processes.values())

    write_private(saved, msgspec.json.encode(passwords))
    for host, plan in plans.items():
        plan.save(home.machine(host))
    issue_certificates(home, renew=False)
    write_client_config(home, api_urls, passwords.root)
    return [home.machine(host) for host in plans]


def _name_nodes(cluster: ClusterFile, home: Directory) -> list[Address]:
    """A node's disk goes by its name, so a host keeps the name that it was last given."""
    hosts, ports = cluster.hosts("catalogue"), cluster.ports
    named: dict[str, str] = {}
    for machine in sorted(home.machines(), key=lambda machine: machine.plan.stat().st_mtime_ns):
        if isinstance(earlier := Plan.load(machine).catalogue, Replicated):
            named = {node.name: node.host for node in earlier.group if node.host in hosts}
    newcomers = (host for host in hosts if host not in named.values())
    return [
        Address(name, named.get(name) or next(newcomers), ports.postgres, ports.patroni, ports.etcd, ports.etcd_peer)
        for name in NODE_NAMES
    ]


def _plan(cluster: ClusterFile, group: Group, host: str, nodes: list[Address], passwords: Passwords) -> Plan:
    ports = cluster.ports
    own, shared = sort_settings(dict(flattened(group.settings)))
    if shared:
        raise InvalidObject(f"{min(shared)} is a setting of the whole cluster: move it to the top-level [settings].")
    hosted = [node.name for node in nodes if node.host == host]
    catalogue = Replicated(
        group=nodes,
        password=passwords.database,
        hosted=hosted,
        admin_password=passwords.admin if hosted else "",
        bind=_bind(host),
    )
    return Plan(
        host=host,
        bind=_bind(host),
        api_urls=[f"https://{name}:{ports.api}" for name in (cluster.api_name, *cluster.hosts("api")) if name],
        api_port=ports.api,
        catalogue=catalogue if hosted or group.roles else None,
        roles=group.roles,
        given_options=sort_settings(dict(flattened(cluster.settings)))[0] | own,
        deployed=True,
    )


def _bind(host: str) -> str:
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        return "0.0.0.0"  # A machine often knows its own name as a loopback address.


def _place_standins(cluster: ClusterFile, grid: GridFile, plans: dict[str, Plan], home: Directory) -> None:
    standins = {name: entry for name, entry in grid.stores.items() if entry.url is None}
    groups = [group for group in cluster.machines if "stores" in group.runs]
    anywhere = [host for group in groups if not group.stores for host in group.hosts]
    choices = {name: group.hosts for group in groups for name in group.stores}
    if unknown := choices.keys() - standins.keys():
        raise InvalidObject(f"The grid has no stand-in store {min(unknown)!r}.{suggestion(min(unknown), standins)}")
    for host in cluster.hosts("stores"):
        if home.machine(host).plan.exists():
            plans[host].standins = Plan.load(home.machine(host)).standins
            choices |= dict.fromkeys(plans[host].standins, [host])  # noqa: RUF024
    for name, entry in standins.items():
        if not (hosts := choices.get(name, anywhere)):
            raise InvalidObject(
                f'The store {name} has no url, so it is a stand-in, but no machine runs "stores" for it.'
            )
        plan = min((plans[host] for host in hosts), key=lambda each: len(each.standins))
        plan.host_standin(name, entry, cluster.ports.stores + len(plan.standins))
