"""Hands the account of someone who has left to an heir."""

import asyncio
from collections.abc import AsyncIterator

from kestrel.api.access.authentication import TRUSTED_FOR
from kestrel.api.call import Call
from kestrel.api.table import IN_STEPS, Input, Who, route
from kestrel.catalogue.admin import handover
from kestrel.model.errors import UnsupportedOperation


class Retiring(Input):
    heir: str
    dry_run: bool = False


@route("POST", "/v1/accounts/{account}/retire", Who.ADMIN, unbounded=True, repeats=IN_STEPS)
async def retire_account(call: Call, account: str, body: Retiring) -> AsyncIterator[list[handover.Item]]:
    """Each item of the answer has been committed. Repeat the call to finish one that was cut short."""
    who = await call.read(lambda tx: handover.parties(tx, account, body.heir))
    if account in (call.caller.account, call.caller.person):
        raise UnsupportedOperation("That would shut you out half-way. Ask another administrator.")
    if body.dry_run:
        yield await call.write(lambda tx: handover.preview(tx, who), long=True)
        return
    shut_out = call.as_step("shut out", list[handover.Item], lambda tx: handover.shut_out(tx, who))
    yield await call.change_grid(shut_out)
    await asyncio.sleep(TRUSTED_FOR)  # Until the API processes have forgotten the tokens.
    async for items in handover.hand_over(call.context.db, who, call.write, call.numbered_try, call.change_grid):
        yield items
