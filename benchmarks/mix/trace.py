"""PostgreSQL's own record of each replica that is given up or unlisted, which a store's log cannot tell apart.

A trigger writes it, so it does not depend on what Kestrel's code believes or announces.
"""

import time
from collections import defaultdict
from functools import partial

import psycopg
from msgspec import Struct

from benchmarks.mix.records import ahead
from kestrel.model.names import own_name, spelt

# The trigger's time counts as the catalogue's, so it keeps the rows packed. It looks at the states of four replicas,
# and keeps any row that has more.
INSTALL = r"""
DROP SCHEMA IF EXISTS mix CASCADE;
CREATE SCHEMA mix;
CREATE TABLE mix.steps (began timestamptz, file bigint, earlier bytea, later bytea, locks bytea);
CREATE FUNCTION mix.note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO mix.steps VALUES (now(), NEW.file, OLD.replicas, NEW.replicas, OLD.locks || NEW.locks);
    RETURN NULL;
END $$;
CREATE TRIGGER mix_note AFTER UPDATE ON file_states FOR EACH ROW
WHEN (substr(NEW.replicas, 13, 1) > '\x03' OR substr(NEW.replicas, 50, 1) > '\x03'
    OR substr(NEW.replicas, 87, 1) > '\x03' OR substr(NEW.replicas, 124, 1) > '\x03' OR length(NEW.replicas) > 148)
EXECUTE FUNCTION mix.note();
"""
READ = """
SELECT to_hex(file) || '-' || lpad(to_hex(was.incarnation), 16, '0'), date_part('epoch', began) - %s, was.state::text,
    became.state::text, EXISTS (SELECT FROM unpacked_locks(locks) WHERE store = was.store)
FROM mix.steps, unpacked_replicas(later) became, unpacked_replicas(earlier) was
WHERE became.state IN ('leftover', 'bad', 'deleting')
    AND was.incarnation = became.incarnation AND was.state <> became.state
ORDER BY began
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
    return f"{own.file:x}-{spelt(own.incarnation)}" if (own := own_name(path)) else ""


def install(cluster):
    for cell in cluster.cell_numbers:
        cluster.sql(INSTALL, cell=cell)


def collect(cluster, start):
    """Ends the tracing. Returns each replica's steps by the key of its path, or nothing if the run was not traced."""
    steps = defaultdict(list)
    for url in map(cluster.url_of, cluster.cell_numbers):
        with psycopg.connect(url, target_session_attrs="primary", autocommit=True) as connection:
            if connection.execute("SELECT to_regclass('mix.steps')").fetchone()[0]:
                connection.execute("DROP TRIGGER IF EXISTS mix_note ON file_states")
                for key, *step in connection.execute(READ, [start - ahead(partial(_read_clock, connection))]):
                    steps[key].append(Step(*step))
    return dict(steps)


def _read_clock(connection):
    return time.time(), connection.execute("SELECT date_part('epoch', clock_timestamp())").fetchone()[0], time.time()
