"""Two API processes of one machine divide the cells' uploads between them."""

import asyncio
import subprocess
from collections import defaultdict
from itertools import count
from unittest.mock import patch

import psutil

from kestrel.catalogue.cells import grid_changes
from kestrel.model.cells import home_of
from tests.support.api import running_api
from tests.support.cells import change_grid
from tests.support.cluster import Cluster, wait_until

# Each answer says which process gave it, and whether for a sibling.
SIGNED = """
import os
from kestrel.catalogue.names import homes
from kestrel.net.siblings import Relayed, Response
async def in_use(db):
    return [1, 2]
def signed(self, response, send=Relayed.dismiss):
    send(self, Response(response.status, response.body, {**response.headers, "Helper": str(os.getpid())}))
Relayed.dismiss, homes.in_use = signed, in_use
"""


async def test_each_cells_uploads_go_to_one_process(world, tmp_path):
    await change_grid(world.rigs, "UPDATE cells SET births = true")
    for cell in (1, 2):
        await world.create(f"d{cell}", cell=cell)
    (folder := tmp_path / "api").mkdir()
    helpers, numbers = defaultdict(set), count()

    def upload_to_both():
        for cell in (1, 2):
            files = [{"did": f"t:f{next(numbers)}", "bytes": 1, "adler32": "00620062"}]
            body = {"store": "A", "dataset": f"t:d{cell}", "files": files}
            [ticket] = (started := ada("POST", "/v1/uploads", body, {"Prefer": "wait"})).json()
            assert not ticket["error"], ticket
            assert home_of(int(ticket["attempt"].partition("-")[0], 16)) == cell
            finished = ada("POST", "/v1/uploads/finish", {"attempts": [ticket["attempt"]]}, {"Prefer": "wait"})
            assert finished.json()[0]["attempt"] == ticket["attempt"]
            for step, reply in enumerate((started, finished)):
                helpers[cell, step] |= {reply.headers.get("Helper")} - {None}
        return all(helpers.values())

    with patch.object(Cluster, "cells", 1), running_api(world.rigs[0].config.database_url, folder, SIGNED) as root:
        await grid_changes.spread(world.db)
        ada = root.acting_as("ada")
        first = psutil.Process(int((folder / "api.pid").read_text()))
        with psutil.Popen(first.cmdline(), env=first.environ(), stderr=subprocess.DEVNULL) as second:
            try:
                await asyncio.to_thread(wait_until, upload_to_both, 120)
            finally:
                second.kill()
    [one], [other] = helpers[1, 0] | helpers[1, 1], helpers[2, 0] | helpers[2, 1]
    assert one != other
