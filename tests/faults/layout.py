"""Which machines a run has. A layout maps groups to hosts. Those of a cell after the first end in its number."""

RUNS = {"catalogue": ["catalogue"], "services": ["api", "daemons"], "lookups": ["api"], "stores": ["stores"]}


def on_network(net, cells):
    lasts = {"catalogue": [11, 12, 13], "services": [21, 22], "lookups": [23], "stores": [31, 32]}
    for cell in range(1, cells):
        own = range(31 + 10 * cell, 36 + 10 * cell)
        lasts |= {f"catalogue {cell}": own[:3], f"daemons {cell}": own[3:]}
    return {group: [f"{net}.{last}" for last in each] for group, each in lasts.items()}


def groups_of(cells):
    return [*RUNS, *(f"{part} {cell}" for cell in range(1, cells) for part in ("catalogue", "daemons"))]


def cells_of(layout):
    return range(sum(group.startswith("catalogue") for group in layout))


def nodes_of(layout, cell):
    return layout[f"catalogue {cell}" if cell else "catalogue"]


def daemons_of(layout, cell):
    """Cell 0's also have the API."""
    return layout[f"daemons {cell}" if cell else "services"]


def machines_of(layout, cell):
    return nodes_of(layout, cell) + daemons_of(layout, cell)


def all_hosts(layout):
    return [host for hosts in layout.values() for host in hosts]
