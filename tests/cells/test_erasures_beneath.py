"""The listing of the erasures beneath a collection is whole, however many members and orders there are."""

from unittest.mock import patch

from tests.cells import asking
from tests.cells.spread import FILES

SMALL_LIMITS = """
from kestrel.api.routes.policy import erasures
from kestrel.catalogue.erasure import forecast
forecast.SEARCHED, forecast.ORDERS_A_PAGE, forecast.JUDGED_AT_ONCE, erasures.PAGE = (1,), 2, 1, 1
"""


async def test_each_is_listed_once_from_every_cell(spread, tmp_path):
    for cell in range(3):
        await spread.create(f"other{cell}", cell=cell)
        await spread.erase(f"other{cell}")
    for name in *FILES, "d":
        await spread.erase(name)
    with patch.object(asking, "_IMPATIENT", SMALL_LIMITS):
        async with asking.asking(spread, tmp_path / "api") as api:
            listed = await api.get("/v1/erasures", did="t:c", beneath="true")
    assert sorted(one["did"] for one in listed) == sorted(f"t:{name}" for name in (*FILES, "d"))
