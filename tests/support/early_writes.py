"""Writes that are made before their registration."""

import hashlib
import os
import zlib
from functools import partial

import pytest

from kestrel.catalogue.lifecycle import early_paths, signed_uploads
from kestrel.catalogue.lifecycle.uploads import Upload
from tests.support.cluster import wait_until
from tests.support.rig import did
from tests.support.rucio import RucioError
from tests.support.stored import glob_at


def figures(data):
    return {"bytes": len(data), "adler32": f"{zlib.adler32(data):08x}", "md5": hashlib.md5(data).hexdigest()}


async def write_early(rig, name, store, data=None):
    """Returns the path. With no data it is only signed."""
    where = {"store": rig.store(store), "author": rig.author}
    path = await rig.db.run(partial(early_paths.reserve, did=did(name), **where))
    await rig.db.run(partial(early_paths.vouch, path=path, writing=True, **where))
    if data is not None:
        rig.sites[store].plant(path, data)
    return path


async def register_early(rig, name, store, data, md5=None):
    """Opens an upload from the latest write, with the figures of that data."""
    upload = Upload(did(name), len(data), zlib.adler32(data), store, rig.author, md5=md5, by_name=True)
    latest, *_ = await rig.db.read(partial(early_paths.of_name, did=upload.did, store=rig.store(store).id))
    return await rig.db.run(partial(signed_uploads.start_from, upload=upload, written=latest))


def lying_in(roots, scope, name):
    """None of them, if one goes meanwhile."""
    try:
        return [path.read_bytes() for root in roots for path in glob_at(root, f"{scope}/*/{name}.*")]
    except FileNotFoundError:
        return []


def require_writes_to_outlast_failures(rucio, store, scope, folder, lying):
    """The stock client at a real store. `lying(name)` gives the contents of that name's files there."""

    def write(name, data):
        (folder / name).write_bytes(data)
        rucio.upload([{"path": folder / name, "rse": store, "did_scope": scope, "no_register": True}])

    def register(name, data, **otherwise):
        rucio.add_replicas(store, [{"scope": scope, "name": name} | figures(data) | otherwise])

    def refused(name, data, **otherwise):
        with pytest.raises(RucioError, match=r"^(FileConsistencyMismatch|ReplicaNotFound)"):
            register(name, data, **otherwise)

    first, second, third = (os.urandom(2_000_000) for _ in range(3))
    for data in first, second:
        write("twice", data)
    for wrong in {"bytes": 1}, {"adler32": "00000002"}, {"md5": "0" * 32}:
        refused("twice", first, **wrong)
    register("twice", first)

    register("known", first, state="C")
    write("known", third)
    refused("known", first)
    register("known", third)

    for name, listed, left in ("twice", first, [first, second]), ("known", third, [third]):
        rucio.download_dids([{"did": f"{scope}:{name}", "base_dir": folder / "down"}])
        assert (folder / "down" / scope / name).read_bytes() == listed
        wait_until(lambda name=name, left=left: sorted(lying(name)) == sorted(left), 120, every=0.2)
