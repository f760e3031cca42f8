"""One machine's part in a run."""

import asyncio
import multiprocessing
import random
import zlib
from collections import Counter

from kestrel.standin.log import read_log
from tests.faults import restoring
from tests.faults.bystanders import Bystander
from tests.faults.census import finish_feeds, take_census
from tests.faults.crossing_stories import CrossingStories
from tests.faults.deployment import store_names
from tests.faults.layout import cells_of
from tests.faults.operator_stories import OperatorStories
from tests.faults.record import BareEvent, Kept, OnDisk, Recorder, StoreEvent, read_record
from tests.faults.session import Session
from tests.faults.side_stories import SideStories
from tests.faults.terms import BUCKET
from tests.faults.user import ACCOUNTS, User
from tests.faults.workload import Workload, files_under

K_A_PROCESS = 1.5


def start_users(machine, layout, config_file, record, *, k, seed, until, timed, without, bucket, signs_in_again):
    """Returns their processes. The load is shared between the sites."""
    roots = {store: machine.directory.store_root(store) for store in machine.stores if store.startswith("DISK")}
    share = k / len(layout["stores"])
    count = int(share // K_A_PROCESS) + 1 if roots else 0

    def work(number):
        async def play(user):
            rng = random.Random(f"{seed}/{min(roots)}/{number}")
            workload = Workload(user, rng, store_names(layout) + [BUCKET] * bucket, roots, large_files=not timed)
            audits, side_rng = not timed and number == 0, random.Random(f"{seed}/{min(roots)}/side")
            side = SideStories(user, side_rng, store_names(layout), roots, large_files=False)
            operator_rng = random.Random(f"{seed}/{min(roots)}/operator")
            operator = OperatorStories(user, operator_rng, store_names(layout), roots, large_files=False)
            stories = [side.tell(until), operator.act(until, without)] if audits else []
            await asyncio.gather(workload.run(share / count, until, audits=audits), *stories)
            if audits:
                await workload.see_a_replica_spoilt()
                await workload.see_a_dark_file_go()

        _as_user(config_file, record, play, proxy="proxy" not in without, signs_in_again=signs_in_again)

    def stand_by():
        rng, disks = random.Random(f"{seed}/{min(roots)}/bystander"), store_names(layout)[:-1]

        async def probe(user):
            await Bystander(user.session, rng, disks).run(until)

        _as_user(config_file, record, probe, signs_in_again=signs_in_again)

    def cross():
        async def tell(user):
            rng = random.Random(f"{seed}/{min(roots)}/crossing")
            await CrossingStories(user, rng, store_names(layout), roots, large_files=False).tell(until)

        _as_user(config_file, record, tell, proxy="proxy" not in without, signs_in_again=signs_in_again)

    forked = multiprocessing.get_context("fork").Process
    processes = [forked(target=work, args=[number]) for number in range(count)]
    processes += [forked(target=stand_by), forked(target=cross)] if roots and cells_of(layout)[1:] else []
    for process in processes:
        process.start()
    return processes


def start_story(story, machine, layout, config_file, record, *, seed, start):
    """Returns the process that tells a case's story at this site."""
    roots = {store: machine.directory.store_root(store) for store in machine.stores}
    rng = random.Random(f"{seed}/{min(roots)}/case")

    async def tell(user):
        await story(user, rng, store_names(layout), roots, large_files=False).tell(start)

    process = multiprocessing.get_context("fork").Process(target=_as_user, args=[config_file, record, tell])
    process.start()
    return process


def census(config_file, record, patience, lost_cell):
    lines = read_record(record, "users")
    _as_user(config_file, record, lambda user: take_census(user, lines, patience, lost_cell=lost_cell))


def read_feeds_again(config_file, record, patience):
    """A site's census may end while the other's last copies still change, and an event comes after its change."""
    lines = read_record(record, "users")
    _as_user(config_file, record, lambda user: finish_feeds(user, lines, patience))


def census_after_restore(config_file, record, patience):
    lines = read_record(record, "users")
    _as_user(config_file, record, lambda user: restoring.take_census(user, lines, patience))


def _as_user(config_file, record, work, **manner):
    async def main():
        async with Session(config_file, Recorder(record, "users"), **manner) as session:
            await session.sign_in(ACCOUNTS)
            await work(User(session))

    asyncio.run(main())


def gather(machine, record, *, restored=False):
    """The disks are read first, so that the logs explain whatever is missing from them."""
    gathered = Counter(line.store for line in read_record(record, "stores") if type(line) is StoreEvent)
    recorder = Recorder(record, "stores")
    for store in machine.stores:
        root = machine.directory.store_root(store)
        for path in files_under(root):
            try:
                content, modified = (root / path).read_bytes(), (root / path).stat().st_mtime
            except FileNotFoundError:
                continue
            found = store, path, len(content), zlib.adler32(content)
            recorder.write(Kept(*found) if restored else OnDisk(*found, modified))
        for e in machine.store_log(store)[gathered[store] :]:
            recorder.write(StoreEvent(e.time, store, e.op, e.path, e.bytes, e.adler32, e.outcome, e.source))
        bare = machine.directory.store_state(store) / "bare"
        for e in read_log(bare) if not restored and (bare / "log.jsonl").exists() else []:
            recorder.write(BareEvent(e.time, store, e.op, e.path, e.bytes, e.adler32, e.outcome, e.source))
