"""The two forms of a path, which Python, PostgreSQL and DuckDB must read and write alike."""

import duckdb
import pytest

from kestrel.daemons.auditor.comparing import OWN_PATH
from kestrel.model.names import (
    SIGNED,
    incarnation_for,
    incarnation_of,
    is_clients_path,
    is_own_path,
    name_in,
    new_path,
    own_name,
    replica_path,
)

ID, RANDOM = (200 << 48) + 0x12345, 0x1234_5678_9ABC_DEF0
USUAL = ["a", "f.root", "/store/run1/x.tar.gz", "endsfffff", "1f-8123456789abcdef-6.f.root"]
LONG = ["a/b" * 65 + "x" * extra + ".root" for extra in (0, 1, 8, 9, 50)]
AWKWARD = ["f.5-0123456789abcdef", "5-0123456789abcdef", "list.meta4", "f.lock", "dot."]
PATHS = [
    (name, incarnation, new_path("s", name, ID, incarnation))
    for name in USUAL + LONG + AWKWARD
    for incarnation in (7, RANDOM, incarnation_for(name, RANDOM), incarnation_for(name, 0) | SIGNED)
]


def test_a_path_of_an_earlier_release_stays_as_it_was():
    assert replica_path("s", "/a/f.root", 0x12345, 7) == "s/12/~a~f.root.12345-0000000000000007"


@pytest.mark.parametrize("name", USUAL + LONG + AWKWARD, ids=lambda name: f"{name[:25]}-{len(name)}")
def test_a_new_path_ends_as_its_name_does_unless_that_could_be_mistaken(name):
    path = new_path("s", name, ID, incarnation_for(name, RANDOM))
    assert path.endswith(name[-8:].replace("/", "~")) == (name not in AWKWARD)
    assert max(map(len, path.split("/"))) <= 245


def test_a_path_tells_its_file_and_no_sites_copy_of_it_does():
    for name, incarnation, path in PATHS:
        assert (incarnation_of(path), name_in(path), is_own_path(path)) == ((ID, incarnation), name, True)
        assert is_clients_path(path) == (incarnation & SIGNED == SIGNED)
        assert not any(own_name(other) for other in (f"{path}.old", f"{path}/beneath", path[:-1]))


def test_the_audit_works_out_the_same_paths():
    query = f"SELECT {OWN_PATH} FROM (SELECT 's' AS scope, ? AS name, ?::BIGINT AS file, ?::BIGINT AS incarnation)"
    with duckdb.connect() as db:
        for name, incarnation, _ in PATHS:
            assert db.execute(query, [name, ID, incarnation]).fetchall() == [
                (replica_path("s", name, ID, incarnation),)
            ]


async def test_the_catalogue_reads_paths_in_the_same_way(rig):
    query = "SELECT tag_in_path($1), name_in_path($1), suffix_if_own($1, $2), suffix_if_own($1, 'x' || $2)"

    async def compare(tx):
        for name, _, path in PATHS:
            own = own_name(path)
            assert tuple(await tx.row(query, path, name)) == (own.tag, own.name, own.tag, "")
            last = f"{path}.old".rpartition("/")[2]
            assert tuple(await tx.row(query, f"{path}.old", name)) == (None, last[:200], "", "")

    await rig.db.read(compare)
