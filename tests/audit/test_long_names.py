"""Each path that Kestrel writes spells out its file's name, which is all that a lost catalogue leaves of it."""

import zlib
from urllib.parse import quote

import pytest

from kestrel.daemons import evaluator, mover
from kestrel.decisions.files import transitions
from kestrel.model.audit import did_in_path, is_data_path
from kestrel.model.files import ReplicaState
from kestrel.model.names import dataset_folder
from tests.support.early_writes import register_early, write_early
from tests.support.rig import did, only

DATA = b"physics"


@pytest.mark.parametrize("name", ["x" * 199, "x" * 200, "x" * 200 + ".kestrel-1", "run7/" * 49 + "1.dat"], ids=len)
async def test_a_name_of_any_length_can_be_read_from_each_of_its_paths(rig, audit, name):
    await rig.upload(name, "A", DATA)
    async with rig.running(evaluator, mover):
        await rig.until_state(await rig.add_rule(name, "A|B", 2))
    file, folder = await rig.file(name), dataset_folder("d" * 250, 2**59)
    on_tape = file.path(transitions.begin(file, 1, ReplicaState.COPYING, folder=folder))
    for path in (only(audit.paths("A")), only(audit.paths("B")), on_tape):
        assert did_in_path(path, len(DATA), zlib.adler32(DATA)) == did(name)
        assert is_data_path(path) and max(map(len, path.split("/"))) <= 255
        assert quote(path) == path  # XRootD does not decode a move's destination.
    await audit.age_replicas()
    dump = await audit.judge("A")
    assert (dump.missing, dump.unlisted) == (0, 0)


async def test_a_long_name_that_is_written_before_it_is_registered_is_found_where_it_was_written(rig, audit):
    path = await write_early(rig, name := "x" * 210, "A")
    file, replica = await register_early(rig, name, "A", DATA)
    assert file.path(replica) == path
    assert did_in_path(file.path(file.sealed(replica)), len(DATA), zlib.adler32(DATA)) == did(name)
