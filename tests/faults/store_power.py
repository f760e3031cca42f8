"""Cuts the power of a real XRootD's disk just after an upload. Run it as root, under `unshare --mount`.

python -m tests.faults.store_power FOLDER ext4|xfs ROUNDS
"""

import asyncio
import json
import os
import sys
from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

from kestrel.model.stores import Seal, StoreKind
from kestrel.storage.root.connection import Connection
from kestrel.storage.root.protocol import Verb
from tests.faults.power import Disk
from tests.support.standins import Issuer
from tests.support.xrootd import restart, running_xrootd


class Way(NamedTuple):
    omitted: tuple[Verb, ...] = ()
    seal: Seal = Seal.MOVE
    configuration: str = ""


WAYS = {
    "synced": Way(),
    "no sync": Way((Verb.SYNC,)),
    "no truncate": Way((Verb.TRUNCATE,)),
    "pulled, with the log on the disk": Way((), Seal.COPY, "ofs.persist auto hold 0 logdir {folder}/run\n"),
}


async def upload(issuer, store, data, way):
    """Into folders that are new, so that their names are at stake too."""
    driver, ask = issuer.driver(), Connection.ask

    async def chunks():
        yield data

    async def allowed():
        return True

    def ask_unless_omitted(self, verb, *rest):
        return asyncio.sleep(0, b"") if verb in way.omitted else ask(self, verb, *rest)

    await driver.put(store, "new/folder/client", len(data), chunks)
    moved = await driver.seal(store, "new/folder/client", "other/folder/final", way.seal)
    assert moved == (way.seal is Seal.MOVE)
    with patch.object(Connection, "ask", ask_unless_omitted):
        assert await driver.sync(store, "other/folder/final", len(data), allowed)
    assert await driver.check(store, "other/folder/final", len(data))
    await driver.close()


def fates(folder, system, rounds):
    (root := folder / "machines/store").mkdir(parents=True)
    disk, found = Disk(root, system), {way: Counter() for way in WAYS}
    disk.install()
    with Issuer(folder) as issuer:
        for number, way in enumerate(list(WAYS) * rounds):
            more = WAYS[way].configuration.format(folder=root / str(number))
            with running_xrootd(root / str(number), issuer.url, issuer.identity, more=more) as site:
                disk.flush()
                data, store = os.urandom(3 << 20), replace(site.store, kind=StoreKind.XROOTD)
                asyncio.run(upload(issuer, store, data, WAYS[way]))
                disk.shut_down()
            disk.unmount()
            disk.mount()
            restart(site)
            final = site.root / "other/folder/final"
            found[way]["missing" if not final.exists() else "whole" if final.read_bytes() == data else "spoilt"] += 1
    disk.unmount()
    return found


if __name__ == "__main__":
    print(json.dumps(fates(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]))))
