"""A primary that names a successor gives up its disk for good.

The successor may use the number of that disk's timeline again, and PostgreSQL would take the two histories for one.
So etcd notes when it was given up, and a file beside the data folder says since when that has been in use.
"""

import logging
from contextlib import suppress
from pathlib import Path

from kestrel.client.private_files import write_private
from kestrel.launcher.database import data_folder
from kestrel.launcher.ha import half_rewound
from kestrel.launcher.ha.consensus import View
from kestrel.launcher.ha.node import Node

log = logging.getLogger(__name__)


def set_aside(node: Node, view: View, flaw: str) -> None:
    """Afterwards the node has no data folder, and is cloned. Another catalogue's is kept under a name of its own."""
    if not data_folder.is_empty(node.data):
        found = data_folder.control(node.data)
        aside = half_rewound.set_aside(
            node.data, f"of-{found.system}" if found and found.system != view.system else "old"
        )
        log.warning("The disk of %s %s. It is kept as %s.", node.name, flaw, aside)
    keep(node, view)


def keep(node: Node, view: View) -> None:
    """The disk that is there now is not the one that is given up, if a successor is named in this view."""
    write_private(_since(node), str(view.revisions.get("sync", 0)))


def forget(node: Node) -> None:
    """A new etcd counts its revisions from the start."""
    _since(node).unlink(missing_ok=True)


def was_given_up(node: Node, view: View) -> bool:
    since = 0
    with suppress(FileNotFoundError, ValueError):
        since = int(_since(node).read_text())
    return since < int(view.values.get(f"given-up/{node.name}", 0))


def _since(node: Node) -> Path:
    return data_folder.beside(node.data, "since")
