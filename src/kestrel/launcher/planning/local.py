"""The plan of a whole cluster on one machine."""

import copy
import os
import re
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import parse_qs, quote, urlsplit

from msgspec import structs

from kestrel.catalogue.db.primary import servers_in
from kestrel.launcher.database.catalogues import External, Replicated, Single
from kestrel.launcher.database.contents import Contents, Founding
from kestrel.launcher.errors import LaunchError
from kestrel.launcher.ha.node import NODE_NAMES, Address
from kestrel.launcher.planning.credentials import new_password
from kestrel.launcher.planning.options import sort_settings
from kestrel.launcher.planning.plan import Plan
from kestrel.launcher.processes.ports import free_ports
from kestrel.launcher.processes.readers import Reader
from kestrel.model.grid_file import GridFile, StoreEntry, parse_grid_file
from kestrel.model.node import ROLES
from kestrel.model.readers import LOCAL
from kestrel.model.settings import TOKEN_ISSUER
from kestrel.model.stores import as_place

DEFAULT_GRID = Path(__file__).with_name("default_grid.toml")


@dataclass(frozen=True, slots=True)
class Request:
    """What `kestrel up` was told."""

    grid: Path | None = None
    ha: bool = False
    database_url: str | None = field(default=None, repr=False)
    settings: dict[str, str] = field(default_factory=dict)
    cells: int | None = None


def revise(previous: Plan | None, request: Request) -> tuple[Plan, Contents]:
    """Returns the plan to run, and the changes to make in the catalogue. Writes nothing."""
    folder = request.settings.get("backup.to")
    whole_path = {"backup.to": os.path.abspath(os.path.expanduser(folder))} if folder else {}
    options, settings = sort_settings(request.settings | whole_path)
    plan = copy.deepcopy(previous) if previous else _new_plan(request)
    _check_catalogue(plan, request)
    if plan.deployed and (settings or request.grid):
        raise LaunchError(
            "This machine is one of several. Change the grid or the cluster's settings with `kestrel apply`."
        )
    plan.given_options = plan.given_options | options
    if plan.options["backup.to"] and isinstance(plan.catalogue, External):
        raise LaunchError(
            "backup.to needs a catalogue that Kestrel runs. Use your server's own backups, or `kestrel backup`."
        )
    _arrange_cells(plan, request.cells, new=not previous)
    if folder:  # A folder that fails later does not keep the cluster from starting.
        _require_writable(plan.options["backup.to"])
    changes = Contents(settings=settings)
    if request.grid:
        changes.grid = _place_standins(plan, request.grid)
    # It only ever founds a catalogue. A new folder may be given one that exists.
    default = None if request.grid or previous else _place_standins(plan, DEFAULT_GRID)
    changes.standin_kinds = plan.standin_kinds()
    if plan.founding:
        (first := plan.founding.contents).forget_dropped_settings()
        contents = Contents(changes.grid or default or first.grid, first.settings | settings)
        plan.founding = Founding(plan.founding.root_password, contents)
    return plan, changes


def _arrange_cells(plan: Plan, count: int | None, *, new: bool) -> None:
    directories = plan.options["cells.directories"]
    if new:
        for _ in range((count or 1) - 1 + directories):
            add_cell(plan)
        plan.directories = list(plan.cell_numbers[count or 1 :])
    elif directories != len(plan.directories):
        raise LaunchError(f"Setting cells.directories: this cluster was made with {len(plan.directories)}, for good.")
    elif count and count > (present := len(plan.cell_numbers) - directories):
        raise LaunchError(f"--cells is for a new cluster, and this one has {present}. Use: kestrel cell add")


def add_cell(plan: Plan) -> None:
    """One like cell 0, on ports of its own."""
    if isinstance(plan.catalogue, Replicated):
        plan.cells.append(structs.replace(plan.catalogue, group=_new_group()))
    elif isinstance(plan.catalogue, Single):
        plan.cells.append(structs.replace(plan.catalogue, port=free_ports(1)[0]))
    else:
        raise LaunchError("Several cells need a catalogue that Kestrel runs, and not one at --database-url.")


def _new_group() -> list[Address]:
    return [Address(name, "127.0.0.1", *free_ports(4)) for name in NODE_NAMES]


def _require_writable(folder: Path) -> None:
    nearest = next(path for path in (folder, *folder.parents) if os.path.lexists(path))
    if not (os.path.isdir(nearest) and os.access(nearest, os.W_OK | os.X_OK)):
        raise LaunchError(f"Setting backup.to: {nearest} is not a folder that this user can write to.")


def _new_plan(request: Request) -> Plan:
    catalogue: Single | Replicated | External
    if request.database_url:
        catalogue = External(address=_with_password(request.database_url))
    elif request.ha:
        catalogue = Replicated(
            group=_new_group(), hosted=list(NODE_NAMES), password=new_password(), admin_password=new_password()
        )
    else:
        catalogue = Single(port=free_ports(1)[0], password=new_password())
    [port] = free_ports(1)
    url = f"https://127.0.0.1:{port}"
    founding = Founding(new_password(), Contents(settings={TOKEN_ISSUER.key: url}))
    return Plan(api_urls=[url], api_port=port, catalogue=catalogue, founding=founding, roles=list(ROLES))


def _check_catalogue(plan: Plan, request: Request) -> None:
    if request.ha and request.database_url:
        raise LaunchError("--ha starts three catalogue nodes, and --database-url uses yours: give only one of them.")
    try:
        servers_in(request.database_url or "")
    except ValueError:  # Its message may quote a part of the password.
        raise LaunchError(
            "Write --database-url as postgresql://USER@HOST:PORT/NAME, percent-encoded, and set PGPASSWORD."
        ) from None
    if request.database_url and isinstance(plan.catalogue, External):
        plan.catalogue = External(address=_with_password(request.database_url))
    elif request.database_url or (request.ha and not isinstance(plan.catalogue, Replicated)):
        raise LaunchError(
            "This cluster was made with another kind of catalogue, and keeps it. "
            "To change, use `kestrel backup` here and `kestrel restore` in a new cluster."
        )


def _with_password(url: str) -> str:
    """It is kept in the plan, so that resuming needs no PGPASSWORD."""
    parts = urlsplit(url)
    if parts.password or "password" in parse_qs(parts.query):
        raise LaunchError(
            "Other users can read a command line for as long as the cluster runs. "
            "Leave the password out of --database-url, and set PGPASSWORD."
        )
    if not (password := os.environ.get("PGPASSWORD")):
        return url
    user, _, hosts = parts.netloc.rpartition("@")
    return url.replace(f"//{parts.netloc}", f"//{user.rstrip(':')}:{quote(password, safe='')}@{hosts}", 1)


def _place_standins(plan: Plan, grid_file: Path) -> GridFile:
    grid = parse_grid_file(grid_file.read_bytes())
    for name, entry in grid.stores.items():
        if entry.url is None:
            plan.host_standin(name, entry, free_ports(1)[0])
        _place_reader(plan, name, entry)
    return grid


def _place_reader(plan: Plan, name: str, entry: StoreEntry) -> None:
    """The stores of one site share one. A store that names no readers keeps what it has."""
    earlier = {key: one for key, one in plan.readers.items() if name in one.stores}
    if entry.readers is None:
        for one in earlier.values():
            one.stores[name] = str(entry.url)
        return
    for one in earlier.values():
        del one.stores[name]
    if LOCAL in entry.readers:
        site = re.sub(r"[^\w-]", "_", as_place(entry.site or name), flags=re.ASCII)[:100]
        reader = plan.readers.get(site) or plan.readers.setdefault(site, Reader(free_ports(1)[0]))
        reader.stores[name] = str(entry.url)
        entry.readers = [reader.url(plan.host) if url == LOCAL else url for url in entry.readers]
    plan.readers = {key: one for key, one in plan.readers.items() if one.stores}
