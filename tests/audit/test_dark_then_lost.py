"""After a restore, a file's bytes may be seen as dark at one store before they are missed at another."""

import pytest

from kestrel.daemons import auditor, verifier
from kestrel.model.names import replica_path
from tests.support.rig import eventually


@pytest.mark.parametrize("dumps", [1, 2])
@pytest.mark.parametrize("written_by", ["kestrel", "another"])
async def test_a_dark_file_is_looked_at_again_when_its_original_is_lost(rig, audit, dumps, written_by):
    await rig.set("deletion.paused", "true")
    file = await rig.upload("run/f", "A")
    await audit.age_replicas()
    moved = replica_path("t", "run/f", file.id, 7) if written_by == "kestrel" else "t/run/f"
    rig.sites["B"].plant(moved, b"physics")
    rig.sites["B"].plant(unlike := "elsewhere/f", b"PHYSICS")
    for hours_ago in (4, 2)[:dumps]:
        await audit.judge("B", hours_ago=hours_ago, prefix="")
        await audit.clean("B")
    before = await audit.dark()
    assert before[moved] != "adopted"

    (rig.sites["A"].root / file.path(file.replicas[0])).unlink()
    await audit.judge("A", b"some/other\n", prefix="")

    async def found_again():
        available = [replica.store for replica in (await rig.file("run/f")).available]
        return available == [rig.store("B").id] and (await audit.dark())[unlike] == before[unlike]

    async with rig.running(auditor, verifier):
        await eventually(found_again)
