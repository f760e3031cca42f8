"""Lets time pass during a reading, in steps that its process sees. One leap would be a pause."""

import asyncio
from datetime import timedelta

from kestrel.verification import long_readings

STEP = timedelta(seconds=4)


class SlowReadings:
    """Make it before the daemon."""

    def __init__(self, rig, monkeypatch):
        self._rig, self._looked, looker = rig, asyncio.Event(), long_readings.looker

        def watched(context):
            async def look_noted(id_):
                found = await look(id_)
                self._looked.set()
                return found

            look = looker(context)
            return look_noted

        monkeypatch.setattr(long_readings, "looker", watched)
        monkeypatch.setattr(long_readings, "LOOKS", 3000)

    async def go_on_for(self, length):
        for _ in range(length // STEP):
            await self._rig.advance(STEP)
            for _ in range(2):  # The first look may have begun before the step.
                self._looked.clear()
                await self._looked.wait()
