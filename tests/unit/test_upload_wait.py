"""How long the client waits for a pending upload."""

from unittest.mock import Mock

import pytest

from kestrel.client import upload
from kestrel.model.names import Did


@pytest.mark.parametrize("working", [False, True])
def test_a_large_file_is_waited_for_longer_while_it_is_being_copied(monkeypatch, working):
    now, name = [0.0], Did("t", "f")

    def finish(*_):
        return [{"attempt": "a", "state": "available" if now[0] > 600 else "pending", "working": working}]

    monkeypatch.setattr(upload, "time", Mock(monotonic=lambda: now[0], sleep=lambda s: now.__setitem__(0, now[0] + s)))
    monkeypatch.setattr(upload, "Stores", Mock())
    crew = Mock(run=lambda *_: sending._finish({"a": name}))
    sending = upload.Upload(Mock(post=finish), crew, {name: Mock(stat=lambda: Mock(st_size=10**9))}, "A", Did("t", "d"))
    sending._sums[name] = Mock()
    assert sending.run(None).sent == [name] * working
