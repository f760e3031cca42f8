import pytest

from tests.support.rig import running_rig


@pytest.fixture
async def rig(database_url, tmp_path, caplog):
    """Every test ends with all invariants checked, and with no error in a daemon's log."""
    async with running_rig(database_url, tmp_path) as rig:
        yield rig
        assert await rig.breaches() == []
        assert [record for record in caplog.get_records("call") if record.levelname == "ERROR"] == []
