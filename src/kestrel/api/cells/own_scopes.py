"""Tells which names a caller may make, before they are claimed for good. Their cell judges that again."""

import time
from collections.abc import Iterable, Mapping

from kestrel.api.batching.merging import Merged
from kestrel.api.call import Call
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import dids
from kestrel.runner.context import Context

REMEMBERED = 60.0  # Seconds for which a scope's former owner can still make claims that nothing comes of.


async def _owners(tx: Tx, scopes: list[str]) -> list[int | None]:
    return list(map((await dids.scope_owners(tx, scopes)).get, scopes))


_OWNERS: Merged[str, int | None] = Merged(_owners, writes=False)


def _known(context: Context) -> dict[tuple[int, str], float]:
    """By account and scope, until when."""
    return {}


def is_known_to_own(call: Call, scope: str) -> bool:
    return call.caller.admin or call.shared(_known).get((call.caller.id, scope), 0) > time.monotonic()


async def learn(wanted: Mapping[Call, str]) -> None:
    """For a list. Afterwards each caller that owns its scope `is_known_to_own` it."""
    if unsure := {call: scope for call, scope in wanted.items() if not is_known_to_own(call, scope)}:
        first, scopes, until = next(iter(unsure)), list(set(unsure.values())), time.monotonic() + REMEMBERED
        owners = zip(await _OWNERS.each(first, scopes), scopes, strict=True)
        first.shared(_known).update(((owner, scope), until) for owner, scope in owners if isinstance(owner, int))


async def barred(call: Call, scopes: Iterable[str]) -> set[str]:
    """Those to which the caller may not add, by a reading that is made now."""
    known, account, now = call.shared(_known), call.caller.id, time.monotonic()
    if not (unsure := [scope for scope in set(scopes) if not is_known_to_own(call, scope)]):
        return set()
    own = [scope for scope, owner in zip(unsure, await _OWNERS.together(call, unsure), strict=True) if owner == account]
    known.update(((account, scope), now + REMEMBERED) for scope in own)
    return set(unsure).difference(own)
