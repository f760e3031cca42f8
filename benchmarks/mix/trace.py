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
CREATE FUNCTION mix.note() RETURNS trigger LANGUAGE plpgsql SET enable_hashjoin = on AS $$ BEGIN
    INSERT INTO mix.steps
    SELECT now(), file, was.incarnation, was.state, became.state,
        EXISTS (SELECT FROM unpacked_locks(earlier.locks || later.locks) WHERE store = was.store)
    FROM (SELECT file, replicas, locks FROM later WHERE encode(replicas, 'hex') ~ '^(.{74})*.{24}0[456]' OFFSET 0) later
    JOIN earlier USING (file), unpacked_replicas(later.replicas) became, unpacked_replicas(earlier.replicas) was
    WHERE became.state IN ('leftover', 'bad', 'deleting')
        AND was.incarnation = became.incarnation AND was.state <> became.state;
    RETURN NULL;
END $$;
CREATE TRIGGER mix_note AFTER UPDATE ON file_states REFERENCING OLD TABLE AS earlier NEW TABLE AS later
EXECUTE FUNCTION mix.note();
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
            connection.execute("DROP TRIGGER IF EXISTS mix_note ON file_states")
            for key, *step in connection.execute(READ, [start]):
                steps[key].append(Step(*step))
    return dict(steps)
