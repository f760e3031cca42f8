"""The processes of one machine, as `kestrel ps` shows them."""

from typing import Any

from kestrel.launcher import standins
from kestrel.launcher.directory import Directory
from kestrel.launcher.ha.node import program_name
from kestrel.launcher.plan import Plan
from kestrel.launcher.roster import Roster, find_postmaster


async def list_processes(directory: Directory) -> list[dict[str, Any]]:
    """`pid` is None for a process that is down. `program` is the name under which it is supervised and logs."""
    plan = Plan.load(directory)
    entries = Roster.load(directory).entries
    stores = standins.by_process(plan.standins, plan.options)
    rows: list[dict[str, Any]] = []
    if plan.catalogue and (nodes := plan.catalogue.names()):
        primary = await plan.catalogue.primary(directory)
        for name in nodes:
            data = directory.postgres_data(name)
            server = find_postmaster(data)
            program = name if name in entries else program_name(name, "patroni")
            row = {"role": "catalogue", "name": name, "pid": server and server.pid, "program": program}
            rows.append(row | {"primary": name == primary and server is not None, "data": str(data)})
    for entry in entries.values():
        process = entry.find()
        row = {"role": entry.role, "name": entry.name, "pid": process and process.pid, "program": entry.name}
        if entry.role == "store":
            rows += [
                row | {"name": s.name, "root": str(directory.store_root(s.name))} for s in stores.get(entry.name, [])
            ]
        elif entry.role != "catalogue":
            rows.append(row)
    return [row | {"restarts": entries[row["program"]].restarts if row["program"] in entries else 0} for row in rows]
