"""The stores' files are read back while the cluster still runs."""

from types import SimpleNamespace

import pytest

from benchmarks.mix import machine
from kestrel.model.names import replica_path
from kestrel.standin import synthetic
from kestrel.standin.log import Log

OLD, NEW, GONE = (replica_path("s", name, 1, -n).rpartition("/")[2] for n, name in enumerate("ffg", 1))


@pytest.mark.parametrize(("content", "damaged"), [(synthetic.content("f"), set()), (b"other", {NEW})])
def test_an_upload_that_is_sealed_meanwhile_is_read_at_its_new_path(tmp_path, content, damaged):
    Log(str(tmp_path)).record("move", NEW, "ok", source=OLD)
    (tmp_path / NEW).write_bytes(content)
    assert machine._damaged(SimpleNamespace(root=tmp_path, state=tmp_path), [OLD, GONE]) == {GONE, *damaged}
