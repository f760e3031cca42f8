"""Which statements each function of the product can run, found from the names that it mentions."""

import ast
import re
from collections import defaultdict
from pathlib import Path

from kestrel.catalogue.db.statements import statements_beside

SQL_WORDS = re.compile(r"\b(SELECT|INSERT INTO|DELETE FROM|UPDATE \w+ SET)\b")
FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)
# A transaction's bookkeeping is written with its commit, by these statements.
BOOKKEEPING = {"counts": "SQL.add_counts", "stirred": "SQL.stir", "charges": "Tx.last_checks"}
WAYS_IN = ("catalogue.db.transaction.Tx", "catalogue.db.database.Database")


class Code:
    """Names are dotted, from below the package `kestrel`."""

    def __init__(self, root: Path):
        self.statements = {}  # Their text.
        self.mentions = defaultdict(set)
        self.transactions = set()  # Functions that take a `tx`, and so run within one transaction.
        for path in sorted(root.rglob("*.py")):
            module = ".".join(path.relative_to(root).with_suffix("").parts).removesuffix(".__init__")
            if path.with_suffix(".sql").exists():
                named = vars(statements_beside(str(path)))
                self.statements |= {f"{module}.SQL.{name}": text for name, text in named.items()}
            if module.startswith("catalogue.") or re.search(r"\btx\b", path.read_text()):
                self._add_module(module, ast.parse(path.read_text()))

    def reached_from(self, name, not_through=()):
        """All that it mentions, at any remove."""
        found, waiting = set(), [name]
        while waiting:
            for other in self.mentions.get(waiting.pop(), ()):
                if other not in found and other not in not_through and other not in WAYS_IN:
                    found.add(other)
                    waiting.append(other)
        return found

    def _add_module(self, module, tree):
        known = {}
        for node in ast.walk(tree):
            if isinstance(node, ast.ImportFrom) and (node.module or "").startswith("kestrel."):
                known |= {n.asname or n.name: f"{node.module.removeprefix('kestrel.')}.{n.name}" for n in node.names}
        own = {name: node for node in tree.body if (name := _name_of(node))}
        known |= {name: f"{module}.{name}" for name in own}
        for name, node in own.items():
            self._add(known[name], node, known)

    def _add(self, name, top, known):
        """A function that takes a `db` opens transactions of its own, so nothing leads through it."""
        parameters = [one.arg for one in (*top.args.args, *top.args.kwonlyargs)] if isinstance(top, FUNCTIONS) else []
        if "tx" in parameters:
            self.transactions.add(name)
        if isinstance(top, ast.ClassDef):
            known = known | {"self": name}
        elif isinstance(top, FUNCTIONS):
            known = known | {one.name: f"{name}.{one.name}" for one in _inner(top) if not isinstance(one, ast.Lambda)}
        mentions, texts = set(), []
        for node in _within(top):
            if isinstance(node, FUNCTIONS):
                inner = f"{name}.{getattr(node, 'name', 'lambda')}"
                while inner in self.mentions:
                    inner += "'"
                self._add(inner, node, known)
                mentions.add(inner)
            elif isinstance(node, ast.Constant) and isinstance(node.value, str) and SQL_WORDS.search(node.value):
                texts.append(node.value)
            elif isinstance(node, ast.Name | ast.Attribute) and (path := _dotted(node)) != "self":
                first, dot, rest = path.partition(".")
                if first in known:
                    mentions.add(known[first] + dot + rest)
                elif first == "tx" and rest in BOOKKEEPING:
                    mentions.add(f"catalogue.db.transaction.{BOOKKEEPING[rest]}")
        for number, text in enumerate(texts):
            self.statements[inline := f"{name}.SQL.{number}"] = text
            mentions.add(inline)
        self.mentions[name] = set() if "db" in parameters and "tx" not in parameters else mentions


def _name_of(node):
    if isinstance(node, ast.Assign | ast.AnnAssign):
        return getattr(node.targets[0] if isinstance(node, ast.Assign) else node.target, "id", None)
    return getattr(node, "name", None)


def _dotted(node):
    return f"{_dotted(node.value)}.{node.attr}" if isinstance(node, ast.Attribute) else getattr(node, "id", "")


def _within(top):
    """Its nodes, but not those inside a nested function, nor docstrings."""
    for node in ast.iter_child_nodes(top):
        if not (isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant)):
            yield node
            if not isinstance(node, FUNCTIONS):
                yield from _within(node)


def _inner(top):
    return [node for node in _within(top) if isinstance(node, FUNCTIONS)]
