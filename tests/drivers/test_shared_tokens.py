import asyncio
import time

import jwt

from kestrel.model.stores import Store
from kestrel.storage.busy import Busy
from kestrel.storage.tokens import Signer, new_signing_key
from kestrel.storage.webdav.session import Session

SOURCE, NEAR, FAR = (Store(n, name, f"https://{name}.example/") for n, name in enumerate(["source", "near", "far"]))


async def test_a_token_opens_only_what_its_bearer_is_given_at_that_moment():
    signer, expires = Signer("https://kestrel.example", new_signing_key()), time.time() + 60
    session = Session(lambda: signer, None, 1, Busy(0))

    async def opened(path, bearer, until=expires):
        value = await session.for_path(SOURCE, "read", path, until, bearer)
        scope = jwt.decode(value.removeprefix("Bearer "), options={"verify_signature": False})["scope"]
        return scope.replace("storage.read:/", "").split()

    together = await asyncio.gather(opened("a", NEAR), opened("b", NEAR), opened("c", FAR), opened("d", NEAR, 1))
    assert together == [["a", "b"], ["a", "b"], ["c"], ["d"]]
    assert await opened("e", NEAR) == ["e"]
    long = [letter * 700 for letter in "xy"]
    assert await asyncio.gather(*(opened(path, NEAR) for path in long)) == [[path] for path in long]
