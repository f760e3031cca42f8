"""Carousels, which pass a container from tape through a stated amount of disk."""

from functools import partial
from typing import Annotated
from uuid import UUID, uuid4

import msgspec

from kestrel.api.call import Call
from kestrel.api.cells import rule_cells
from kestrel.api.inputs import MANY
from kestrel.api.rules.rule_forms import asker, payer
from kestrel.api.table import FILES_A_RULE, Input, Who, nothing, route
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.names import dids, parts
from kestrel.catalogue.people import accounts
from kestrel.catalogue.policy import carousels, rules
from kestrel.decisions.placing import approving
from kestrel.model.carousels import Carousel, Dataset, Stage
from kestrel.model.names import parse_did
from kestrel.model.rules import DEFAULT_PRIORITY, Clause, Terms


class NewCarousel(Input):
    did: str
    store: str
    disk: Annotated[int, msgspec.Meta(ge=1, le=2**62)]  # Bytes.
    id: UUID = msgspec.field(default_factory=uuid4)  # A repeat with the same one starts no second carousel.
    account: str | None = None
    priority: int = DEFAULT_PRIORITY


class Whose(Input):
    account: str | None = None


class InState(Input):
    state: Stage | None = None


class Freeing(Input):
    datasets: Annotated[list[str], MANY]
    skip: bool = False  # Those that are not ready yet are left out of the carousel.


async def _entry(_: Tx, entry: dids.Entry) -> dids.Entry:
    return entry


@route("POST", "/v1/carousels", Who.OWNER, status=201, adds=lambda _: FILES_A_RULE, unbounded=True)
async def start_carousel(call: Call, body: NewCarousel) -> Carousel:
    """It takes the datasets that are beneath the DID now. Each gets a rule of the account's when its turn comes."""
    account, container = await payer(call, body.account), await rule_cells.about(call, parse_did(body.did), _entry)
    members = await parts.read_each(call.context.db, [container.id], carousels.members)
    order = carousels.Order(body.id, container, account, body.store, body.disk, body.priority, call.caller.person)

    async def start(tx: Tx) -> Carousel:
        terms = Terms((Clause(1, tx.grid.store_named(body.store).name),), priority=body.priority)
        rules.check_terms(terms, tx.grid)
        approving.check_at_once(tx.grid, terms, asker(call))
        await carousels.start(tx, order, members)
        return await carousels.show(tx, body.id.hex)

    return await call.write(start)


@route("GET", "/v1/carousels", Who.USER, unbounded=True)
async def list_carousels(call: Call, query: Whose) -> list[Carousel]:
    """The latest 200, those that run first."""

    async def latest(tx: Tx) -> list[Carousel]:
        return await carousels.latest(tx, (await accounts.named(tx, query.account)).id if query.account else None)

    return await call.read(latest)


@route("GET", "/v1/carousels/{carousel}", Who.USER)
async def show_carousel(call: Call, carousel: str) -> Carousel:
    """Here and below, the first digits of its id will do."""
    return await call.read(partial(carousels.show, prefix=carousel))


@route("GET", "/v1/carousels/{carousel}/datasets", Who.USER)
async def list_carousel_datasets(call: Call, carousel: str, query: InState) -> list[Dataset]:
    return await call.read(partial(carousels.datasets, prefix=carousel, states=[query.state] if query.state else []))


@route("POST", "/v1/carousels/{carousel}/free", Who.OWNER, adds=nothing)
async def free_carousel_datasets(call: Call, carousel: str, body: Freeing) -> None:
    """Their copies are deleted, and the next datasets begin. It may be repeated."""
    names = list(map(parse_did, body.datasets))
    await call.write(partial(carousels.free, prefix=carousel, names=names, author=call.author, skip=body.skip))


@route("DELETE", "/v1/carousels/{carousel}", Who.OWNER)
async def stop_carousel(call: Call, carousel: str) -> None:
    """Frees all its datasets, ready or not, and begins no more."""
    await call.write(partial(carousels.stop, prefix=carousel, author=call.author))
