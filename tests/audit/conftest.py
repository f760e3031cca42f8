import pytest

from tests.catalogue.conftest import rig  # noqa: F401
from tests.support.audit import Audit


@pytest.fixture
async def audit(rig):  # noqa: F811
    await rig.set("audit.grace", "1h")
    return Audit(rig)
