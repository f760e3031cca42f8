"""A store's attributes, and what Rucio keeps beside them: limits, distances and QoS policies."""

from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.rucio_forms import rucio_value
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.grid import stores
from kestrel.model.errors import NotFound, UnsupportedOperation
from kestrel.model.expressions import attributes_of
from kestrel.model.grid_file import Scalar, as_text
from kestrel.model.links import distance_key

CAPACITY = "MaxSpaceAvailable"
QOS = "qos."


class AttributeValue(Input):
    value: Scalar


class RseLimit(Input):
    name: str
    value: int | str | None = None


class Distance(Input, omit_defaults=True):
    distance: Annotated[int, msgspec.Meta(ge=0)]
    bidirectional: bool = False


class Directions(Input):
    bidirectional: bool = False


@route("GET", "/rses/{rse}/attr", Who.USER)
async def list_rse_attributes(call: Call, rse: str) -> dict[str, Scalar]:
    attributes = {key: rucio_value(text) for key, text in attributes_of(await call.store(rse)).items()}
    return attributes | {"skip_upload_stat": True}  # Kestrel checks each upload at the store itself.


@route("POST", "/rses/{rse}/attr/{key}", Who.ADMIN, status=201)
async def set_rse_attribute(call: Call, rse: str, key: str, body: AttributeValue) -> None:
    await call.change_grid(lambda tx: stores.change_attributes(tx, rse, {key: as_text(body.value)}))


@route("DELETE", "/rses/{rse}/attr/{key}", Who.ADMIN)
async def remove_rse_attribute(call: Call, rse: str, key: str) -> None:
    if key not in (await call.store(rse)).attributes:
        raise NotFound(f"{rse} has no attribute {key!r} that can be removed.")
    await call.change_grid(lambda tx: stores.change_attributes(tx, rse, {key: None}))


@route("GET", "/rses/{rse}/limits", Who.USER)
async def list_rse_limits(call: Call, rse: str) -> dict[str, int]:
    capacity = (await call.store(rse)).capacity
    return {} if capacity is None else {CAPACITY: capacity}


@route("PUT", "/rses/{rse}/limits", Who.ADMIN)
@route("DELETE", "/rses/{rse}/limits", Who.ADMIN)
async def change_rse_limit(call: Call, rse: str, body: RseLimit) -> None:
    """The one limit is MaxSpaceAvailable, the store's capacity."""
    text = str(body.value)
    removing = call.request.method == "DELETE"
    if body.name != CAPACITY or not (removing or (text.isdecimal() and len(text) < 20)):
        raise UnsupportedOperation(f"Kestrel does not support the limit {body.name!r}, only {CAPACITY} in bytes.")
    await call.change_grid(lambda tx: stores.change(tx, rse, capacity=None if removing else int(text)))


@route("GET", "/rses/{rse}/distances/{destination}", Who.USER)
async def show_distance(call: Call, rse: str, destination: str) -> list[Distance]:
    text = (await call.store(destination)).attributes.get(distance_key(call.grid.store_named(rse)), "")
    return [Distance(int(text))] if text.isdecimal() else []


@route("POST", "/rses/{rse}/distances/{destination}", Who.ADMIN, status=201)
@route("PUT", "/rses/{rse}/distances/{destination}", Who.ADMIN)
async def set_distance(call: Call, rse: str, destination: str, body: Distance) -> None:
    """Orders the replicas that readers at the destination's site are offered."""
    await call.change_grid(lambda tx: _set_distance(tx, rse, destination, str(body.distance), body.bidirectional))


@route("DELETE", "/rses/{rse}/distances/{destination}", Who.ADMIN)
async def remove_distance(call: Call, rse: str, destination: str, query: Directions) -> None:
    await call.change_grid(lambda tx: _set_distance(tx, rse, destination, None, query.bidirectional))


async def _set_distance(tx: Tx, source: str, destination: str, text: str | None, both_ways: bool) -> None:
    await stores.change_attributes(tx, destination, {distance_key(tx.grid.store_named(source)): text})
    if both_ways:
        await _set_distance(tx, destination, source, text, both_ways=False)


@route("GET", "/rses/{rse}/qos_policy", Who.USER)
async def list_qos_policies(call: Call, rse: str) -> list[str]:
    return [key.removeprefix(QOS) for key in (await call.store(rse)).attributes if key.startswith(QOS)]


@route("POST", "/rses/{rse}/qos_policy/{policy}", Who.ADMIN, status=201)
async def add_qos_policy(call: Call, rse: str, policy: str) -> None:
    """Kept as the attribute qos.POLICY, so that expressions can ask for it."""
    await set_rse_attribute(call, rse, QOS + policy, AttributeValue(True))


@route("DELETE", "/rses/{rse}/qos_policy/{policy}", Who.ADMIN)
async def remove_qos_policy(call: Call, rse: str, policy: str) -> None:
    await remove_rse_attribute(call, rse, QOS + policy)
