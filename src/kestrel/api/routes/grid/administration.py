"""The grid file, the settings and the catalogue's check."""

import asyncio
from contextlib import nullcontext

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.admin import apply
from kestrel.catalogue.cells import checking
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.erasure import scratch
from kestrel.catalogue.grid import settings
from kestrel.catalogue.people import access
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.grid_file import parse_grid_file
from kestrel.model.settings import OIDC_TRUST, SCRATCH, SETTINGS, check_setting, require_settable
from kestrel.runner.context import Context


class Difference(msgspec.Struct):
    kind: str
    detail: str


class Applying(Input):
    grid: str  # The file's text.
    dry_run: bool = False
    agreed: list[Difference] | None = None  # If given, it is refused unless all its changes are among these.


class SettingInfo(msgspec.Struct):
    key: str
    value: str
    default: str
    meaning: str


@route("POST", "/v1/apply", Who.ADMIN, unbounded=True)
async def apply_grid_file(call: Call, body: Applying) -> list[Difference]:
    grid = await asyncio.to_thread(parse_grid_file, body.grid.encode())
    agreed = {(one.kind, one.detail) for one in body.agreed or ()}

    async def work(tx: Tx) -> list[Difference]:
        found = [Difference(*difference) for difference in await apply.apply(tx, grid, dry_run=body.dry_run)]
        if body.agreed is not None and (other := [one for one in found if (one.kind, one.detail) not in agreed]):
            change = f"{other[0].kind} {other[0].detail}"
            raise UnsupportedOperation(
                f"The cluster has changed since the difference was shown: {change}. Nothing was changed."
            )
        return found

    if not body.dry_run:
        return await call.change_grid(work, long=True)
    with call.leading_up():
        found = await call.change_grid(work, long=True)
    notes = await call.read(lambda tx: apply.data_concerned(tx, grid)) if found else []
    return found + [Difference(*note) for note in notes]


@route("GET", "/v1/settings", Who.USER)
async def list_settings(call: Call) -> list[SettingInfo]:
    values = (await call.current_grid()).settings
    return [SettingInfo(key, values[key], one.default, one.meaning) for key, one in sorted(SETTINGS.items())]


@route("PUT", "/v1/settings", Who.ADMIN)
async def change_settings(call: Call, body: dict[str, str]) -> None:
    for key, text in body.items():
        check_setting(key, text)
        require_settable(key)

    async def work(tx: Tx) -> None:
        if SCRATCH.key in body:
            await scratch.check_marks(tx, SCRATCH.parse(body[SCRATCH.key]))
        async with access.keeping_an_administrator(tx) if any(one.key in body for one in OIDC_TRUST) else nullcontext():
            await settings.change(tx, body)

    await call.change_grid(work)


class Checked(msgspec.Struct):
    invariants: int
    breaches: list[str]


def _one_check_at_a_time(context: Context) -> asyncio.Lock:
    """Three would take every connection of the process."""
    return asyncio.Lock()


@route("POST", "/v1/check", Who.ADMIN, unbounded=True)
async def check_catalogue(call: Call) -> Checked:
    """Recounts the catalogue and tests every invariant. It reads whole tables, for as long as its caller waits."""
    async with call.shared(_one_check_at_a_time):
        outcomes = await checking.everything(call.context.db)
    breaches = [
        f"{one.invariant}: {one.breaches:,}, such as {'; '.join(one.samples)}" for one in outcomes if one.breaches
    ]
    return Checked(len(outcomes), breaches)
