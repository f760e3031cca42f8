"""PostgreSQL's own record of each replica that is given up or unlisted, which a store's log cannot tell apart.

A trigger writes it, so it does not depend on what Kestrel's code believes or announces.
"""

from collections import defaultdict

import psycopg
from msgspec import Struct

INSTALL = """
DROP SCHEMA IF EXISTS mix CASCADE;
CREATE SCHEMA mix;
CREATE TABLE mix.steps (began timestamptz, file bigint, incarnation bigint, was text, became text, locked boolean);
CREATE FUNCTION mix.note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO mix.steps VALUES (now(), old.file, old.incarnation, old.state, new.state,
                                  EXISTS (SELECT FROM locks WHERE file = old.file AND store = old.store));
    RETURN NULL;
END $$;
CREATE TRIGGER mix_note AFTER UPDATE ON replicas FOR EACH ROW
WHEN (old.state <> new.state AND new.state IN ('leftover', 'bad', 'deleting')) EXECUTE FUNCTION mix.note();
"""
READ = """
SELECT to_hex(file) || '-' || lpad(to_hex(incarnation), 16, '0'), date_part('epoch', began) - %s, was, became, locked
FROM mix.steps ORDER BY began
"""


class Step(Struct, frozen=True, gc=False):
    began: float  # Its transaction, which saw all that had been acknowledged by then.
    was: str
    became: str
    locked: bool  # The file had a lock at that store.

    @property
    def dooms_listed(self):
        return self.was == "available" and self.became != "bad"

    def __str__(self):
        return f"{self.was} -> {self.became} at {self.began:.2f} s, {'locked' if self.locked else 'with no lock'}"


def key_of(path):
    return path.rpartition(".")[2]


def install(cluster):
    cluster.sql(INSTALL)


def collect(cluster, start):
    """Ends the tracing. Returns each replica's steps by the key of its path, or nothing if the run was not traced."""
    steps = defaultdict(list)
    with psycopg.connect(cluster.database_url, target_session_attrs="primary", autocommit=True) as connection:
        if connection.execute("SELECT to_regclass('mix.steps')").fetchone()[0]:
            connection.execute("DROP TRIGGER IF EXISTS mix_note ON replicas")
            for key, *step in connection.execute(READ, [start]):
                steps[key].append(Step(*step))
    return dict(steps)
