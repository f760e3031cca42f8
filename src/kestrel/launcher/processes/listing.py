"""The processes of one machine, as `kestrel ps` shows them."""

from typing import Any

from kestrel.launcher.directory import Directory
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes import standins
from kestrel.launcher.processes.roster import Roster, family, find_postmaster


async def list_processes(directory: Directory) -> list[dict[str, Any]]:
    """`pid` is None for a process that is down. `program` is the name under which it is supervised and logs."""
    plan = Plan.load(directory)
    entries = Roster.load(directory).entries
    stores = standins.by_process(plan.standins, plan.options)
    rows: list[dict[str, Any]] = []
    for group in (group for group in plan.groups(directory) if group.data_folders):
        primary, named = await group.catalogue.primary(group.directory), group.directory.program
        for node, data in group.data_folders.items():
            server = find_postmaster(data)
            program = named(node, "patroni") if group.nodes else named(node)
            row = {"role": "catalogue", "name": named(node), "pid": server and server.pid, "program": program}
            rows.append(
                row | {"primary": node == primary and bool(server), "data": str(data), "cell": group.directory.cell}
            )
    for entry in entries.values():
        process = entry.find()
        if process and entry.role == "etcd":  # The member itself, and not its odometer.
            process = next(iter(family(process)[1:]), None)
        row = {"role": entry.role, "name": entry.name, "pid": process and process.pid, "program": entry.name}
        if entry.role == "store":
            rows += [
                row | {"name": s.name, "root": str(directory.store_root(s.name))} for s in stores.get(entry.name, [])
            ]
        elif entry.role != "catalogue":
            rows.append(row)
    return [row | {"restarts": entries[row["program"]].restarts if row["program"] in entries else 0} for row in rows]
