"""Opens uploads, and gets their store ready before their URLs are signed."""

import asyncio
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial

from kestrel.api.batching.merging import Merged, for_each, without_refusals
from kestrel.api.batching.sheaves import Body, Sheaf
from kestrel.api.call import Call
from kestrel.api.cells import name_cells
from kestrel.api.cells.name_cells import Cells, presenting
from kestrel.api.gate.outages import RUCIOS_PATIENCE
from kestrel.api.uploads import writer_marks
from kestrel.api.uploads.claims import claims_on
from kestrel.api.uploads.new_files import is_ready, named, require_ready
from kestrel.catalogue.db.database import side_by_side
from kestrel.catalogue.lifecycle import signed_uploads, spread_uploads, upload_steps, uploads
from kestrel.catalogue.lifecycle.upload_steps import Step
from kestrel.catalogue.lifecycle.uploads import Contended, Earlier, Opening, Upload
from kestrel.decisions.stores.store_habits import (
    habits_of,
    is_redirector,
    needs_placing,
    needs_preparing,
    part_sizes,
    seal_of,
)
from kestrel.decisions.uploads import attempts
from kestrel.decisions.uploads.uploading import record_of
from kestrel.model.attempts import HOLD
from kestrel.model.cells import home_of
from kestrel.model.errors import KestrelError, ServiceUnavailable, UnsupportedOperation
from kestrel.model.files import File, Replica
from kestrel.model.names import Did
from kestrel.model.stores import Store
from kestrel.storage.driver import Sums
from kestrel.storage.errors import CanOverwrite, StorageError
from kestrel.verification.md5s import Md5s

Opened = Opening | KestrelError

LOOK_EVERY = 1.0  # Seconds, at an attempt that another job is sending.

_STARTS: Merged[tuple[Upload, Cells], Opening] = Merged(presenting(uploads.start), writes=True)
STEPS: Merged[Step, File | None] = Merged(upload_steps.advance, writes=True, cell_of=lambda step: home_of(step.file))


def written_by_us(store: Store, file: File) -> bool:
    """A write-once account may still delete an empty file, so no client gets a URL for one."""
    return not file.bytes and habits_of(store).writes_by_modifying


def require_fit_for_rucio(store: Store, size: int = 0) -> None:
    """Its client would announce the bytes to the data server, send none, and wait. A cluster's URLs name theirs."""
    if (habits_of(store).redirects_uploads and not is_redirector(store)) or needs_preparing(store):
        why = "redirects uploads, which Rucio's client cannot follow"
    elif store.url.startswith("http:"):
        why = "has no TLS, without which Rucio's client cannot reach it"
    elif len(part_sizes(store, size)) > 1:
        why = "takes a file of over 5 GiB only in parts, which Rucio's client cannot send"
    else:
        return
    raise UnsupportedOperation(f"{store.name} {why}. Use `kestrel upload`, or upload to another store and add a rule.")


async def _in_their_cells(call: Call, wanted: Sequence[Upload], *, together: bool = False) -> list[Opened]:
    claimed, cells = await name_cells.claim_on_credit(call, list(map(spread_uploads.birth, wanted)))
    await require_ready(call, {upload.store for upload in wanted})
    start = _STARTS.together if together else _STARTS.each
    outcomes = [*await start(call, [(upload, claimed) for upload in wanted], lambda pair: cells.get(pair[0].did, 0))]
    name_cells.earn_credit(call, sum(type(one) is Opening and one.is_to_be_written for one in outcomes))
    return outcomes


async def _start(call: Call, wanted: Sequence[Upload]) -> list[Opened]:
    make = partial(_in_their_cells, call)
    return await name_cells.directed(partial(spread_uploads.start, call.context.db, wanted, make))


async def start_each(call: Call, wanted: Sequence[Upload | KestrelError]) -> list[Opened]:
    sound = [one for one in wanted if isinstance(one, Upload)]
    call.refused_early |= len(sound) < len(wanted)
    started = iter(await _start(call, sound))
    return await _past_earlier_tries(
        call, wanted, [next(started) if isinstance(one, Upload) else one for one in wanted]
    )


async def start_in_list(
    sheaf: Sheaf[Body], wanted: Mapping[Call, Upload], tell: Callable[[Call, Body, Opening], None]
) -> None:
    """Like `start_each` and `prepared`, for calls with one upload each. It tells of those that were simply opened."""
    if not (first := next(iter(wanted), None)):
        return
    names = {upload.store for upload in wanted.values()}
    stores = {store.name: store for store in named(first, names) if is_ready(first, store)}
    births = {call: spread_uploads.birth(upload) for call, upload in wanted.items() if upload.store in stores}
    grown: set[Did] = set()

    def started(call: Call, body: Body, opening: Opening) -> None:
        upload = wanted[call]
        if type(opening) is Opening and not _needs_readying(stores[upload.store]):
            name_cells.earn_credit(call, opening.is_to_be_written)
            if upload.dataset:
                grown.add(upload.dataset)
            tell(call, body, opening)

    for call, claimed in (await name_cells.claim_for_list(births)).items():
        _STARTS.begin(sheaf, call, (wanted[call], claimed), claimed[wanted[call].did], started)
    if first.grid.cells and (begun := [call.begun[_STARTS][2] for call in wanted if call.begun]):
        sheaf.hand_back(sheaf.bodies)
        await asyncio.wait(begun)
        await spread_uploads.widen(first.context.db, grown)


def _needs_readying(store: Store) -> bool:
    return needs_preparing(store) or needs_placing(store)


async def start_all(call: Call, wanted: list[Upload]) -> list[Opening]:
    """Raises if any is refused. None may name a dataset."""
    start = partial(_in_their_cells, call, wanted, together=True)
    return without_refusals(await _past_earlier_tries(call, wanted, await name_cells.directed(start)))


async def _past_earlier_tries(
    call: Call, wanted: Sequence[Upload | KestrelError], outcomes: list[Opened]
) -> list[Opened]:
    """It outwaits the hold of a job that has died, unless its caller has something to write meanwhile."""
    sound = {index: one for index, one in enumerate(wanted) if isinstance(one, Upload)}
    give_up = time.monotonic() + (
        RUCIOS_PATIENCE if any(one.by_name for one in sound.values()) else HOLD.total_seconds()
    )

    async def look(index: int) -> None:
        while isinstance(earlier := outcomes[index], Earlier):
            outcomes[index] = await _after(call, earlier, sound[index])

    patient = True
    while True:
        if again := [index for index, one in enumerate(outcomes) if isinstance(one, Earlier)]:
            await for_each(call, look, again)
        busy = [index for index, one in enumerate(outcomes) if isinstance(one, Contended)]
        if not (busy and patient) or any(type(one) is Opening and one.is_to_be_written for one in outcomes):
            return [_contended(one.file) if isinstance(one, Contended) else one for one in outcomes]
        call.stand_aside()
        await asyncio.sleep(LOOK_EVERY)
        patient = time.monotonic() < give_up
        for index, outcome in zip(busy, await _start(call, [sound[index] for index in busy]), strict=True):
            outcomes[index] = outcome


def _contended(file: File) -> KestrelError:
    return ServiceUnavailable(f"Another job is sending {file.did} to that store. Try again shortly.", contended=True)


async def _after(call: Call, earlier: Earlier, upload: Upload) -> Opened:
    """An earlier try that may have bytes stays, unless there is no room beside it."""
    claims, path = claims_on(call, earlier.file), earlier.replica.incarnation
    if (away := await claims.is_out_of_reach(*earlier)) or await claims.has_bytes(*earlier):
        [outcome] = await _start(call, [replace(upload, spent=path)])
        cramped = isinstance(outcome, KestrelError) and "no_room" in outcome.details
        if cramped and not away and await claims.clear_if_cut(*earlier):
            return ServiceUnavailable(f"{upload.store} is making room, by deleting an earlier try. Try again shortly.")
        if not (cramped and away):
            return outcome
    elif await _was_just_signed(call, *earlier):
        return Contended(*earlier)
    [outcome] = await _start(call, [replace(upload, empty=path)])
    return outcome


async def _was_just_signed(call: Call, file: File, upload: Replica) -> bool:
    """Rucio's client renews no hold, but begins to write as soon as it has its URL."""
    if not record_of(upload).by_name or call.grid.stores[upload.store].down:
        return False
    signed = await call.read(lambda tx: signed_uploads.at(tx, file.did, upload.store), at=home_of(file.id))
    others = (one for one in signed if one.writer not in writer_marks.of(call))
    return any(one.incarnation == upload.incarnation and file.seen_at < one.at + HOLD for one in others)


async def server_for(call: Call, store: Store, path: str = "", sums: Sums | None = None) -> str:
    call.stand_aside()
    try:
        return await call.context.driver.server_for_upload(store, path, sums)
    except StorageError as error:
        raise ServiceUnavailable(f"{store.name} takes no upload now. {error}") from None


async def placed(call: Call, file: File, upload: Replica) -> Replica:
    """The open upload, with its data server if it is at a cluster, or its write if at S3.

    Invariant: all its URLs are signed for one. A server guards only its own files, so with a token that the others
    take, a second file could get the same name.
    """
    store = call.grid.stores[upload.store]
    if record_of(upload).server or not needs_placing(store):
        return upload
    sums = await call.shared(Md5s, home_of(file.id)).sums_for(file, store)
    server = await server_for(call, store, file.path(file.sealed(upload)), sums)
    after = await STEPS.one(call, Step(file.id, upload, attempts.Placed(server, seal_of(store, server))))
    if not (after and (now := after.still(upload))):
        raise ServiceUnavailable(f"The upload of {file.did} ended while it was prepared. Try again.")
    return now


async def prepared(call: Call, outcomes: list[Opened]) -> list[Opened]:
    """They are all at one store. A new attempt that cannot be prepared is given up: nobody has had a URL for it."""
    first = next((one for one in outcomes if isinstance(one, Opening)), None)
    if not first or not _needs_readying(store := call.grid.stores[first.replica.store]):
        return outcomes
    failed: dict[int, list[Step]] = defaultdict(list)  # By cell.
    obstacles: list[KestrelError] = []

    async def prepare(one: Opened) -> Opened:
        if not (isinstance(one, Opening) and one.is_to_be_written):
            return one
        if not obstacles:
            try:
                await _prepare(call, store, one)
                return Opening(one.file, await placed(call, *one))
            except StorageError as error:
                refusal = UnsupportedOperation if isinstance(error, CanOverwrite) else ServiceUnavailable
                obstacles.append(refusal(f"{store.name} takes no upload now. {error}"))
            except ServiceUnavailable as error:
                obstacles.append(error)
        fault = attempts.Faulty(obstacles[0].message)
        failed[home_of(one.file.id)].append(Step(one.file.id, one.replica, fault, call.caller.person))
        return obstacles[0]

    ready = await for_each(call, prepare, outcomes)
    await side_by_side(call.context.db.cell(at).run(partial(upload_steps.advance, steps=failed[at])) for at in failed)
    return ready


async def _prepare(call: Call, store: Store, opening: Opening) -> None:
    call.stand_aside()
    path = opening.file.path(opening.replica)
    if written_by_us(store, opening.file):
        await call.context.driver.put(store, path, 0, _nothing)
    else:
        await call.context.driver.prepare_upload(store, path)


async def _nothing() -> AsyncIterator[bytes]:
    yield b""
