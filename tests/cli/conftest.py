import random
from types import SimpleNamespace
from uuid import uuid4

import pytest


@pytest.fixture
def run(tmp_path):
    """A folder of new files, and a new name for their dataset."""
    tag = uuid4().hex[:8]
    files = {f"{tag}-a": 3_000_000, f"{tag}-empty": 0, f"{tag}/deep/b": 10} | {f"{tag}-{n}": 500 for n in range(9)}
    contents = {name: random.randbytes(size) for name, size in files.items()}
    for name, content in contents.items():
        (tmp_path / "in" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "in" / name).write_bytes(content)
    return SimpleNamespace(tag=tag, did=f"demo:{tag}", folder=tmp_path / "in", out=tmp_path / "out", contents=contents)
