"""Which tables a statement reads and writes.

PostgreSQL plans the statement, and the locks that it took for that name the tables. What it does not look into while
planning is searched as text: the bodies of functions and triggers, and pieces of statements.
"""

import re
from typing import NamedTuple

import psycopg

LOCKS = """SELECT relname, mode FROM pg_locks JOIN pg_class c ON c.oid = relation
    WHERE pid = pg_backend_pid() AND relkind IN ('r', 'p') AND relnamespace = 'public'::regnamespace"""
TABLES = "SELECT tablename FROM pg_tables WHERE schemaname = 'public'"
VIEWS = "SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'"
FUNCTIONS = """SELECT proname, string_agg(pg_get_functiondef(oid), ' ') FROM pg_proc
    WHERE pronamespace = 'public'::regnamespace AND prokind = 'f' GROUP BY 1"""
TRIGGERS = "SELECT tgrelid::regclass::text, tgtype, tgfoid::regproc::text FROM pg_trigger WHERE NOT tgisinternal"
EVENTS = {"INSERT INTO": 4, "DELETE FROM": 8, "UPDATE": 16, "MERGE INTO": 28}  # Bits of `tgtype`.
WRITE = re.compile(rf"\b({'|'.join(EVENTS)})\s+(\w+)")
READ = re.compile(r"\b(?:FROM|JOIN|USING|TABLE)[\s(]+(\w+)|,\s*(\w+) [a-z]\b")


class Use(NamedTuple):
    read: frozenset[str] = frozenset()  # Or written.
    written: frozenset[str] = frozenset()  # Or locked by the row.

    def __or__(self, other):
        return Use(self.read | other.read, self.written | other.written)


class Schema:
    def __init__(self, connection):
        self._connection = connection
        self.tables = {name for (name,) in connection.execute(TABLES)}
        self._views, self._functions = dict(connection.execute(VIEWS)), dict(connection.execute(FUNCTIONS))
        self._triggers = connection.execute(TRIGGERS).fetchall()
        connection.rollback()

    def use(self, statement):
        locked = self._locked_by(statement)
        return (locked or Use()) | self._in_text(statement, set(), names_tables=locked is None)

    def _locked_by(self, statement):
        try:
            self._connection.execute(f"EXPLAIN (GENERIC_PLAN) {statement}".encode(), prepare=False)
            locks = self._connection.execute(LOCKS, prepare=False).fetchall()
        except psycopg.Error:
            return None
        finally:
            self._connection.rollback()
        return Use(frozenset(name for name, _ in locks), frozenset(n for n, mode in locks if mode != "AccessShareLock"))

    def _in_text(self, text, seen, names_tables=True):
        text = re.sub(r"--.*", "", text)
        upsert = EVENTS["UPDATE"] * ("DO UPDATE" in text)
        writes = [(table, EVENTS[verb] | upsert) for verb, table in WRITE.findall(text) if table in self.tables]
        sources = {one or other for one, other in READ.findall(text)}
        written = frozenset(table for table, _ in writes)
        use = Use(written | (sources & self.tables), written) if names_tables else Use()
        called = set(re.findall(r"(\w+)\(", text)) & self._functions.keys()
        called |= {
            run for on, events, run in self._triggers for table, event in writes if on == table and events & event
        }
        bodies = {self._functions[name] for name in called} | {
            self._views[name] for name in sources & self._views.keys()
        }
        for body in bodies:
            if body not in seen:
                seen.add(body)
                use |= self._in_text(body, seen)
        return use
