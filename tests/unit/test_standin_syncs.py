import os
import zlib

from kestrel.standin.disk import Disk
from kestrel.standin.spec import StoreSpec
from kestrel.standin.writing import Write


async def test_a_file_that_an_earlier_process_left_is_synced_before_its_checksum_is_given(tmp_path, monkeypatch):
    disk = Disk(StoreSpec(name="A", port=0, root=str(tmp_path / "files"), state=str(tmp_path / "state")))
    (file := tmp_path / "files" / "left").write_bytes(b"bytes")
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    assert await disk.adler32("left", disk.find("left")) == zlib.adler32(b"bytes")
    assert file.stat().st_ino in synced


async def test_a_checksum_is_not_stored_before_the_bytes_are(tmp_path, monkeypatch):
    disk = Disk(StoreSpec(name="A", port=0, root=str(tmp_path / "files"), state=str(tmp_path / "state")))
    steps = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: steps.append("sync"))
    monkeypatch.setattr(os, "setxattr", lambda *_: steps.append("checksum"))
    with Write(disk, "put", "new", overwrite=False) as write:
        await write.finish()
    assert (steps[0], steps[-1]) == ("sync", "checksum")
