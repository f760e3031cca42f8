"""Whether the heir of a take-over may serve from the disk that it has now. In an interim no etcd can tell."""

from kestrel.launcher.database import data_folder
from kestrel.launcher.ha import eras, last_contact, words
from kestrel.launcher.ha.node import Node
from kestrel.launcher.ha.words import Word


def hindrance(node: Node, heard: dict[str, Word]) -> str | None:
    """`heard` must have the others' ends. Its own record is a moment old, so a follower may have confirmed more."""
    era, contact = eras.of(node), last_contact.recorded(node)
    if not words.has_copy(node):
        return "its disk has no whole copy of the catalogue"
    if ahead := words.ahead_of(node, heard):
        return f"its disk lacks writes that {ahead[0]} holds"
    if contact and not data_folder.holds_wal(node.data, contact.mark):
        return "its disk lacks writes that it once held"
    compared = any(word.has_copy and word.era == era.number for word in heard.values())
    if era.paired and not compared and len(heard) < len(node.others):
        return "it must first compare its disk with the node that confirmed its commits"
    return None
