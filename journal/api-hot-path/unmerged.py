"""Each look-up has its own statement and its own fence."""

from kestrel.api.batching import merging


async def one(self, call, item):
    outcomes = await (call.write if self._writes else call.read)(lambda tx: self._work(tx, [item]))
    return merging.without_refusals(outcomes)[0]


merging.Merged.one = one
