"""The feed refuses a kind that it does not know, so it must know all that are written."""

import ast
import re
from pathlib import Path

from kestrel.model.events import KINDS

ROOT = Path(__file__).parents[2]


def test_every_kind_that_the_source_spells_out_is_known():
    trees = (ast.parse(text) for path in (ROOT / "src").rglob("*.py") if "Event(" in (text := path.read_text()))
    calls = (node for tree in trees for node in ast.walk(tree) if isinstance(node, ast.Call))
    kinds = (ast.unparse(call.args[0]) for call in calls if ast.unparse(call.func) == "Event" and call.args)
    spelt = {one for kind in kinds for one in re.findall(r"'(\w+\.\w+)'", kind)}
    assert "file.recovered" in spelt and spelt <= KINDS


def test_every_kind_in_the_manual_is_known():
    feed = (ROOT / "docs/monitoring.md").read_text().partition("| Noun | Kinds |")[2]
    rows = re.findall(r"^\| `(\w+)` \| (.*)", feed, re.MULTILINE)
    listed = {f"{noun}.{what}" for noun, words in rows for what in re.findall(r"`(\w+)`", words)}
    assert "replica.deleted" in listed and listed <= KINDS
