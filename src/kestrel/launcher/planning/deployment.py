"""From a cluster file to one folder for each machine, holding its plan and only the secrets that it needs."""

import ipaddress
import time
from collections import Counter
from pathlib import Path
from typing import Any

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.database import logins
from kestrel.launcher.database.catalogues import Lone, Replicated
from kestrel.launcher.database.contents import Contents, Founding
from kestrel.launcher.database.postgres import OWNER
from kestrel.launcher.directory import Directory
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha.node import NODE_NAMES, Address
from kestrel.launcher.planning import fitting
from kestrel.launcher.planning.cluster_file import ClusterFile, Group, read_cluster_file
from kestrel.launcher.planning.credentials import issue_certificates, new_password, write_client_config
from kestrel.launcher.planning.options import sort_settings
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.readers import Reader
from kestrel.model.cells import Cell
from kestrel.model.errors import InvalidObject
from kestrel.model.grid_file import GridFile, flattened, parse_grid_file
from kestrel.model.node import API_ROLES
from kestrel.model.readers import checked_urls
from kestrel.model.settings import GUARD_STORES, TOKEN_ISSUER
from kestrel.model.spelling import suggestion

UNDECLARED_CORES = 128  # Shared by the machines whose cores the file does not give. Unused connections cost memory.


class Passwords(msgspec.Struct):
    root: str = msgspec.field(default_factory=new_password)
    database: str = msgspec.field(default_factory=new_password)
    admin: str = msgspec.field(default_factory=new_password)
    login: str = OWNER  # The one that `database` is of.


def deploy(cluster_file: Path, home: Directory) -> list[Directory]:
    """Writing again into the same folder keeps the secrets, and leaves each node and stand-in where it is."""
    if home.plan.exists():
        raise LaunchError(f"{home.root} holds a cluster of its own. Choose another folder.")
    cluster = read_cluster_file(cluster_file)
    grid = parse_grid_file((cluster_file.parent / cluster.grid).read_bytes())
    saved = home.root / "passwords.json"
    passwords = msgspec.json.decode(saved.read_bytes(), type=Passwords) if saved.exists() else Passwords()
    directories, added = _sort_cells(cluster, earlier := _latest_plan(home))
    nodes = [_name_nodes(cluster, cell, earlier) for cell in cluster.cell_numbers]
    plans = {host: _plan(cluster, group, host, nodes, passwords) for group in cluster.machines for host in group.hosts}
    _place_standins(cluster, grid, plans, home)
    _place_readers(cluster, grid, plans)
    api_urls = _issuer_first(next(iter(plans.values())).api_urls, cluster, earlier)
    settings = {TOKEN_ISSUER.key: api_urls[0]} | sort_settings(dict(flattened(cluster.settings)))[1]
    for host in cluster.hosts_in(0, "catalogue"):
        plans[host].founding = Founding(passwords.root, Contents(grid, settings))
    _count_processes(cluster, plans)
    readdressed = _readdressed(next(plan for plan in plans.values() if plan.catalogue), earlier, home)
    for plan in plans.values():
        plan.readdressed = readdressed if plan.catalogue else 0
        plan.directories, plan.added, plan.api_urls = directories, added, api_urls
        _check_ports(plan)

    if unsaid := [host for host in cluster.hosts("catalogue") if "backup.to" not in plans[host].given_options]:
        raise InvalidObject(
            f"{cluster_file} does not say where {unsaid[0]} backs the catalogue up. Under [settings], add "
            'backup.to = "/var/backups/kestrel", or backup.to = "" to have no backup.'
        )

    if not earlier and GUARD_STORES.key not in settings | dict(grid.settings) and _has_several_sites(grid):
        raise InvalidObject(
            f"{cluster_file} does not say which stores may hold a copy of anyone's upload while it settles. "
            f'Under [settings], add {GUARD_STORES.key} = "*" for any, or an expression such as "tier=1".'
        )

    write_private(saved, msgspec.json.encode(passwords))
    for host, plan in plans.items():
        plan.save(home.machine(host))
    issue_certificates(home, renew=False)
    write_client_config(home, api_urls, passwords.root)
    return [home.machine(host) for host in plans]


def renew_login(home: Directory) -> str:
    """Gives each plan the next login, and returns its name. In a local cluster's folder, or in a deployment's."""
    machines = sorted(home.machines(), key=lambda machine: machine.plan.stat().st_mtime_ns)  # The latest stays so.
    plans, saved = {machine.root: Plan.load(machine) for machine in machines}, home.root / "passwords.json"
    if not saved.exists() and any(plan.deployed for plan in plans.values()):
        raise LaunchError(f"{home.root} is one machine's folder. Use the folder that `kestrel deploy` wrote.")
    every = [one for plan in plans.values() for one in (plan.catalogue, *plan.cells)]
    if not (catalogues := [one for one in every if isinstance(one, Lone | Replicated)]):
        raise LaunchError(f"No catalogue of {home.root} is one that Kestrel runs and that other machines can reach.")
    passwords = msgspec.json.decode(saved.read_bytes(), type=Passwords) if saved.exists() else Passwords()
    passwords.login = logins.after([passwords.login, *(one.login for one in catalogues)])
    passwords.database = new_password()
    if saved.exists():
        write_private(saved, msgspec.json.encode(passwords))
    for one in catalogues:
        one.login, one.password = passwords.login, passwords.database
    for machine in machines:
        plans[machine.root].save(machine)
    return passwords.login


def _has_several_sites(grid: GridFile) -> bool:
    """Stand-ins are on the cluster's own machines."""
    return sum(entry.standin is None for entry in grid.stores.values()) > 1


def _latest_plan(home: Directory) -> Plan | None:
    machines = sorted(home.machines(), key=lambda machine: machine.plan.stat().st_mtime_ns)
    return next((plan for plan in map(Plan.load, reversed(machines)) if plan.catalogue), None)


def _readdressed(plan: Plan, earlier: Plan | None, home: Directory) -> int:
    """A time, and no count, since a catalogue may be restored from another deployment's backup."""
    if not earlier:
        return 0
    pairs = zip(plan.groups(home), earlier.groups(home), strict=False)
    if all(Cell.at(new.cell, new.url) == Cell.at(old.cell, old.url) for new, old in pairs):
        return earlier.readdressed
    return max(earlier.readdressed + 1, int(time.time()))


def _issuer_first(urls: list[str], cluster: ClusterFile, earlier: Plan | None) -> list[str]:
    """The catalogue keeps the issuer that it was founded with, and the stores fetch the keys of our tokens there."""
    stated = sort_settings(dict(flattened(cluster.settings)))[1].get(TOKEN_ISSUER.key)
    if earlier and not stated and earlier.api_url not in urls:
        raise InvalidObject(
            f"The stores fetch the keys of Kestrel's tokens from {earlier.api_url}, which would run no API. Keep it, "
            f'or add {TOKEN_ISSUER.key} = "{urls[0]}" under [settings], have the sites trust that, '
            f"and run: kestrel settings set {TOKEN_ISSUER.key}={urls[0]}"
        )
    return sorted(urls, key=lambda url: url != (stated or (earlier and earlier.api_url)))


def _sort_cells(cluster: ClusterFile, earlier: Plan | None) -> tuple[list[int], list[int]]:
    """Those of the directory, and those that came after the first deployment."""
    numbers = cluster.cell_numbers
    if not earlier:
        return list(numbers[cluster.cells :]), []
    if cluster.directories != len(earlier.directories):
        raise InvalidObject(
            f"cells.directories was {len(earlier.directories)} when this cluster was made, and stays so."
        )
    if len(numbers) < (before := len(earlier.cell_numbers)):
        raise InvalidObject(f"This cluster has had cells = {before - cluster.directories}, and no cell can be removed.")
    return earlier.directories, [*earlier.added, *numbers[before:]]


def _name_nodes(cluster: ClusterFile, cell: int, earlier: Plan | None) -> list[Address]:
    """A node's disk goes by its name, so a host keeps the name that it was last given."""
    hosts, ports = cluster.hosts_in(cell, "catalogue"), cluster.ports
    before = (earlier.catalogue, *earlier.cells)[cell] if earlier and cell in earlier.cell_numbers else None
    if before and isinstance(before, Lone) != (len(hosts) == 1):
        raise InvalidObject(f"Cell {cell} was made with another number of nodes than {len(hosts)}, and keeps it.")
    named = (
        {node.name: node.host for node in before.group if node.host in hosts} if isinstance(before, Replicated) else {}
    )
    newcomers = (host for host in hosts if host not in named.values())
    shift = 2 * cell * any(set(hosts) & set(cluster.hosts_in(lower, "catalogue")) for lower in range(cell))
    own = [port + shift for port in (ports.postgres, ports.patroni, ports.etcd, ports.etcd_peer)]
    return [Address(name, named.get(name) or next(newcomers), *own) for name in NODE_NAMES[: len(hosts)]]


def _catalogue(host: str, nodes: list[Address], passwords: Passwords) -> Lone | Replicated:
    hosted = [node.name for node in nodes if node.host == host]
    access: dict[str, Any] = {"login": passwords.login, "password": passwords.database, "bind": _bind(host)}
    access["admin_password"] = passwords.admin if hosted else ""
    if len(nodes) == 1:
        return Lone(host=nodes[0].host, port=nodes[0].postgres, **access)
    return Replicated(group=nodes, hosted=hosted, **access)


def _count_processes(cluster: ClusterFile, plans: dict[str, Plan]) -> None:
    """Every cell is sized like the one with the most daemons."""
    undeclared = [plan for plan in plans.values() if plan.roles and not plan.options["machine.cores"]]
    for plan in undeclared:
        plan.most_cores = fitting.capped(max(1, UNDECLARED_CORES // len(undeclared)))
    by_cell = [
        sum((Counter(plan.processes_in(cell, at_most=True)) for plan in plans.values()), Counter[str]())
        for cell in cluster.cell_numbers
    ]
    apis = sum(by_cell[0].pop(role, 0) for role in API_ROLES)
    daemons = max(counts.total() for counts in by_cell)
    for plan in (plans[host] for host in cluster.hosts("catalogue")):
        plan.processes_elsewhere = apis + daemons - sum(plan.processes_in(0, at_most=True).values())
        plan.daemons_per_cell = daemons


def _check_ports(plan: Plan) -> None:
    for port, uses in Counter(plan.ports()).items():
        if uses > 1 or port > 65535:
            raise InvalidObject(f"{plan.host} cannot have port {port} for all that needs it. Spread the [ports] out.")


def _plan(cluster: ClusterFile, group: Group, host: str, nodes: list[list[Address]], passwords: Passwords) -> Plan:
    ports = cluster.ports
    own, shared = sort_settings(dict(flattened(group.settings)))
    if shared:
        raise InvalidObject(f"{min(shared)} is a setting of the whole cluster: move it to the top-level [settings].")
    if "cells.directories" in own:
        raise InvalidObject("cells.directories is a setting of the whole cluster: move it to the top-level [settings].")
    catalogues = [_catalogue(host, each, passwords) for each in nodes if group.roles or "catalogue" in group.runs]
    return Plan(
        host=host,
        bind=_bind(host),
        api_urls=[f"https://{name}:{ports.api}" for name in (cluster.api_name, *cluster.hosts("api")) if name],
        api_port=ports.api,
        catalogue=catalogues[0] if catalogues else None,
        cells=[*catalogues[1:]],
        daemon_cells=[cell for cell in range(len(nodes)) if host in cluster.hosts_in(cell, "daemons")],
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
        entry.kind = entry.kind or plan.standins[name].kind  # Only a new catalogue takes this grid.


def _place_readers(cluster: ClusterFile, grid: GridFile, plans: dict[str, Plan]) -> None:
    """Only a new catalogue takes the grid in which they are entered."""
    for group in (group for group in cluster.machines if group.reads):
        if unknown := set(group.reads) - grid.stores.keys():
            raise InvalidObject(f"The grid has no store {min(unknown)!r}.{suggestion(min(unknown), grid.stores)}")
        reader = Reader(cluster.ports.reader, {name: str(grid.stores[name].url) for name in group.reads})
        for host in group.hosts:
            plans[host].readers = {"site": reader}
        for name in reader.stores:
            stated = grid.stores[name].readers or ()
            grid.stores[name].readers = [*checked_urls(name, (*stated, *map(reader.url, group.hosts)))]
