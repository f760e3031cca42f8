"""What the driver of an earlier commit does at today's stand-ins.

git archive 1b27e5e src | tar -x -C /tmp/old
PYTHONPATH=. python journal/storage-dialects/old_driver.py /tmp/old/src     # or src, for today's driver
"""

import asyncio
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def serve(source):
    from tests.support.standins import Issuer, Standins, speaking

    stores = {name: speaking(name) for name in ("plain", "dcache", "eos", "storm")}
    with tempfile.TemporaryDirectory() as top, Issuer(Path(top)) as issuer, Standins(Path(top), issuer, stores) as all_:
        sites = {name: (site.store.url, str(site.state)) for name, site in all_.sites.items()}
        for site in all_.sites.values():
            site.plant("there/file", b"physics")
        given = [issuer.url, issuer.keys[0].id, issuer.keys[0].private_pem, str(issuer.identity.ca_file), sites]
        environment = os.environ | {"PYTHONPATH": source}
        subprocess.run([sys.executable, __file__], input=json.dumps(given), text=True, env=environment, check=True)


async def drive(issuer, key, pem, ca_file, sites):
    from kestrel.storage.selftest import check_store

    from kestrel.model.stores import Store
    from kestrel.storage.driver import Driver
    from kestrel.storage.errors import StorageError
    from kestrel.storage.tokens import Signer, SigningKey

    signer = Signer(issuer, SigningKey(key, pem))
    driver = Driver(lambda: signer, ca_file)
    stores = {
        name: Store(id_, name, url, kind=None if name == "plain" else name)
        for id_, (name, (url, _)) in enumerate(sites.items())
    }

    async def report(what, work):
        try:
            print(what, "->", await work)
        except StorageError as error:
            print(what, "FAILS:", str(error)[:70], "...", str(error)[-60:])

    async def signed(store):
        url = signer.signed_url(store, "read", "there/file", time.time() + 60)
        return (await driver.session.call(store, "GET", url, {})).status

    def switch(name, mode):
        os.remove(f"{sites[name][1]}/fault")
        os.symlink(mode, f"{sites[name][1]}/fault")

    for name in ("dcache", "eos", "storm"):
        store = stores[name]
        print(name, "test fails at", [check.name for check in await check_store(driver, store) if check.problem])
        await report(f"{name} read", driver.read_facts(store, "there/file"))
        await report(f"{name} signed URL", signed(store))
        await report(f"{name} copy in", driver.copy(stores["plain"], "there/file", store, "there/new/file"))
    asking = [driver.stat(stores["dcache"], "there/file") for _ in range(1000)]
    print("dcache: of 1,000 checks,", sum(isinstance(one, Exception) for one in await gathered(asking)), "fail")
    await asyncio.sleep(2)
    switch("dcache", "queued")
    asyncio.get_running_loop().call_later(45, switch, "dcache", "ok")
    await report("dcache copy queued for 45 s", driver.copy(stores["plain"], "there/file", stores["dcache"], "there/q"))


def gathered(work):
    return asyncio.gather(*work, return_exceptions=True)


if __name__ == "__main__":
    serve(sys.argv[1]) if sys.argv[1:] else asyncio.run(drive(*json.load(sys.stdin)))
