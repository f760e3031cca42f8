"""The cluster of a run: three catalogue machines, two or more for the services, one for look-ups, two or more sites."""

import json
import tomllib

from tests.faults.layout import RUNS, cells_of, groups_of
from tests.faults.terms import ARCHIVE_DELAY, DRAINED, SETTINGS, TIGHT_QUOTA
from tests.faults.user import FRIEND, OWNER, SCOPE, TIGHT

STORE_RATE = "2MB"  # A second. A large file is then on its way for long enough to be cut off.


def store_names(layout):
    return [*(f"DISK{number}" for number in range(max(5, 2 * len(layout["stores"])))), "TAPE"]


def _store(number, name, timed):
    """Every third store keeps what a failed write had written, as XRootD does."""
    lines = [f"[stores.{name}]", f'type = "{"tape" if name == "TAPE" else "disk"}"', f'site = "{name.lower()}"']
    lines += [f'standin.dialect = "{"plain" if number % 3 else "xrootd-5.9"}"', f'standin.rate = "{STORE_RATE}"']
    archiving = [f'standin.archive_delay = "{ARCHIVE_DELAY}s"'] * (name == "TAPE")  # The checker counts on it.
    return "\n".join((lines[:3] if timed else lines) + archiving)


def write_cluster_file(folder, layout, settings, ports, *, timed, more_stores=()):
    grid = [_store(number, name, timed) for number, name in enumerate([*store_names(layout), DRAINED, *more_stores])]
    grid += [f'[accounts.{OWNER}]\nscopes = ["{SCOPE}"]\nquotas = {{ "*" = "1PB" }}']
    grid += [f'[accounts.{FRIEND}]\nquotas = {{ "*" = "1PB" }}']
    grid += [f'[accounts.{name}]\nquotas = {{ "*" = "{TIGHT_QUOTA}B" }}' for name in TIGHT]
    lines = ['grid = "grid.toml"', "[ports]", *(f"{name} = {port}" for name, port in ports.items())]
    if (cells := len(cells_of(layout))) > 1:
        cells -= int(settings.get("cells.directories", 0))
        lines, settings = [f"cells = {cells}", *lines], {"cells.births": "random"} | settings
    lines += ["[settings]", *(f'{key} = "{value}"' for key, value in ({"backup.to": ""} | SETTINGS | settings).items())]
    for group, hosts in layout.items():
        part, _, cell = group.partition(" ")
        lines += ["[[machines]]", f"hosts = {json.dumps(hosts)}", f"runs = {json.dumps(RUNS.get(part, [part]))}"]
        lines += [f"cells = [{cell}]"] * bool(cell)
        if part == "services" and len(cells_of(layout)) > 1 and "processes.api" not in settings:
            lines += ["settings = { processes.api = 2, processes.registrar = 1 }"]
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "grid.toml").write_text("\n".join(grid))
    (folder / "cluster.toml").write_text("\n".join(lines))
    return folder / "cluster.toml"


def read_layout(cluster_file):
    cluster = tomllib.loads(cluster_file.read_text())
    groups = groups_of(cluster.get("cells", 1) + int(cluster["settings"].get("cells", {}).get("directories", 0)))
    return {group: machine["hosts"] for group, machine in zip(groups, cluster["machines"], strict=True)}
