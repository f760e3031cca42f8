"""The stores' files are read back while the cluster still runs."""

from types import SimpleNamespace

import pytest

from benchmarks.mix import machine
from kestrel.standin import synthetic
from kestrel.standin.log import Log


@pytest.mark.parametrize(("content", "damaged"), [(synthetic.content("f"), set()), (b"other", {"f.2"})])
def test_an_upload_that_is_sealed_meanwhile_is_read_at_its_new_path(tmp_path, content, damaged):
    Log(str(tmp_path)).record("move", "f.2", "ok", source="f.1")
    (tmp_path / "f.2").write_bytes(content)
    assert machine._damaged(SimpleNamespace(root=tmp_path, state=tmp_path), ["f.1", "g.1"]) == {"g.1", *damaged}
