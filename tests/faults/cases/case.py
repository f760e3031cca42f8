"""What a case consists of."""

import asyncio
import os
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from tests.faults.schedule import Planned
from tests.faults.session import path_of
from tests.faults.workload import Workload

PATIENCE = 120  # Seconds for a step that only sets the scene.


class Story(Workload):
    """Each site tells it. Here `roots` has all of that site's stores."""

    async def tell(self, start):
        """`start` is the moment from which the case's faults are timed."""
        raise NotImplementedError

    async def _call(self, *request, **about):
        return await self._user.session.call(*request, **about)

    async def _new_dataset(self, kind):
        name = self._name(kind)
        assert await self._user.create(name)
        return name

    async def _add_files(self, dataset, store, count, size=5000):
        """Returns their contents, by name."""
        files = {self._name("file"): os.urandom(size) for _ in range(count)}

        async def arrives(name):
            return await self._user.upload(name, files[name], store, dataset) or await self._places(name)

        arrived = await asyncio.gather(*(self._comes_true(partial(arrives, name)) for name in files))
        assert all(arrived), f"Not all files of {dataset} became available."
        return files

    async def _keep(self, dataset, stores, **terms):
        """Returns the rule, once it is OK."""
        rule = await self._user.add_rule(dataset, stores, **terms)
        assert await self._user.wait(rule, PATIENCE), f"{dataset} did not reach {stores}."
        return rule

    async def _places(self, file):
        """{store: path}"""
        replicas = (await self._user.look_up([file])).get(file, {})
        return {store: path_of(urls[0]) for store, urls in replicas.items() if urls}

    async def _set_link(self, source, destination, **terms):
        call = await self._call("link", "PUT", "/v1/links", {"source": source, "destination": destination, **terms})
        assert call.done, call

    @staticmethod
    async def _comes_true(condition, seconds=PATIENCE):
        deadline = time.monotonic() + seconds
        while not (met := await condition()) and time.monotonic() < deadline:
            await asyncio.sleep(1)
        return met

    @staticmethod
    async def _until(moment):
        await asyncio.sleep(moment - time.time())


@dataclass(frozen=True)
class Case:
    seconds: float
    promises: list[str] = field(default_factory=list)  # A run that cannot judge one of these has shown nothing.
    marks: list[str] = field(default_factory=list)  # Nor has one whose record lacks one of these kinds of fault.
    faults: Callable[[dict[str, list[str]]], list[Planned]] = lambda layout: []
    scripts: dict[str, Callable] = field(default_factory=dict)  # By kind of fault. Each takes a `stage.Stage`.
    story: type[Story] | None = None
    cells: int = 1
    stores: list[str] = field(default_factory=list)  # Further disks, which the usual load does not name.
    settings: dict[str, str] = field(default_factory=dict)
    backed_up: bool = False

    def unreached(self, history, verdict):
        met = {*verdict.cases, *(fault.kind for fault in history.faults)}
        return [each for each in self.promises + self.marks if each not in met]
