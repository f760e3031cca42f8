"""What a store costs small rules when its link falls to 50 kB/s and it still answers at once.

cp journal/scheduling/crawl_cost.py tests/transfers/test_cost.py && pytest -s tests/transfers/test_cost.py
"""

import asyncio
import time

import pytest

from tests.support import standins

RULES, FILES, SIZE = 20, 4, 500_000


@pytest.mark.parametrize(
    "case", ["healthy", "two sources", "two sources, both unmeasured", "other store", "other source"]
)
async def test_cost(start, monkeypatch, case):
    prompt = "import kestrel.standin.front; kestrel.standin.front.SLOW_DELAY = 0"
    monkeypatch.setattr(standins, "_SERVE", prompt + standins._SERVE)
    rig = await start(A={"rate": 40e6}, B={"rate": 20e6}, C={})
    names = [f"set{n}" for n in range(RULES)]
    for name in names:
        await rig.fill(name, "B", FILES, SIZE)
    await rig.fill("warm-a", "A", 100, SIZE)
    await rig.fill("warm-b", "B", 100, SIZE)
    await rig.fill("backlog", "B" if case == "other store" else "A", 300, SIZE)

    async def timed(number, name):
        await asyncio.sleep(number)
        began, rule = time.monotonic(), await rig.add_rule(name, "C")
        while (await rig.progress(rule)).state != "OK" and time.monotonic() < began + 150:
            await asyncio.sleep(0.1)
        return round(time.monotonic() - began, 1)

    async with rig.running():
        if "other" not in case:
            await asyncio.gather(*(rig.place(name, "B", "A") for name in names))
        if "unmeasured" not in case:
            await rig.place("warm-a", "C")
            await rig.place("warm-b", "C")
        rig.fault("A", "ok" if case == "healthy" else "slow")
        if "other" in case:
            await rig.add_rule("backlog", "A" if case == "other store" else "C")
            await asyncio.sleep(3)
        seconds = await asyncio.gather(*(timed(*each) for each in enumerate(names)))
    print(f"\n{case}: {seconds}")
