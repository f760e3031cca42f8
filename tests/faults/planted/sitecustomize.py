"""Bugs for the checker to find. With this folder on PYTHONPATH, Kestrel's processes get those named in PLANTED_BUG."""

import os
import sys
from contextlib import nullcontext


def no_fence():
    """Answers are given without waiting for the standby."""
    from kestrel.catalogue.db import database

    database.FENCE = "SELECT set_config('synchronous_commit', 'local', true)"


def unfenced_reads():
    """Writes still wait for the standby, but reads and refusals do not."""
    from kestrel.catalogue.db import database

    database.FENCE = "SELECT"


def reused_path():
    """A file gets the same path at a store each time, once the row of the last attempt is gone."""
    from kestrel.decisions.files import transitions

    begin = transitions.begin

    def begin_at_the_usual_path(file, store, state, **options):
        usual = 2**40 + store
        if all(replica.incarnation != usual for replica in file.replicas):
            options["incarnation"] = usual
        return begin(file, store, state, **options)

    transitions.begin = begin_at_the_usual_path


def no_witness():
    """The reaper believes the catalogue that another copy is good."""
    from kestrel.verification import proofs

    async def no_fault(*_, **__):
        return None

    proofs.Proofs._fault_of = no_fault


def ok_too_early():
    """Work that the evaluator has not yet done does not count."""
    from kestrel.catalogue.policy import progress

    from_row = progress._progress
    progress._progress = lambda row, *rest: from_row(dict(row.items()) | {"pending": False}, *rest)


def unpaid_uploads():
    """Each batch of uploads is judged as if no other were open."""
    from kestrel.catalogue.policy import quotas

    budgets, confirm = quotas.budgets, quotas.confirm
    quotas.confirm = lambda *arguments, **_: confirm(*arguments)
    quotas.budgets = lambda tx, accounts, **_: budgets(tx, accounts)


def free_newcomers():
    """A rule's lock needs no quota."""
    from kestrel.decisions.files import locking

    locking.Purse.pay = lambda *_: True


def orders_never_lapse():
    """An erasure keeps its force when its giver has lost the right."""
    from kestrel.decisions.deletion import ending

    lost_right = ending._lost_right
    ending._lost_right = lambda subject, order: lost_right(
        subject, order._replace(giver=order.giver._replace(active=True, admin=True))
    )


def silent_status():
    """The list of problems leaves out lost files."""
    from kestrel.decisions.reports import problems

    problems.KINDS[:] = [kind for kind in problems.KINDS if kind.name != "files_lost"]


def no_marker():
    """A store's word is taken although it does not show its marker."""
    from kestrel.storage.webdav import mounts

    mounts.Mounts.shown = lambda *_: nullcontext()


def late_tries_land():
    """The numbers of tries are not read."""
    from kestrel.api import call

    call.Call.numbered_try = None


def no_downtimes():
    from kestrel.model import stores

    stores.Store.in_downtime = lambda *_: False


def final_write_offs():
    """A file that is written off stays so, whatever its store has."""
    from kestrel.daemons.verifier import Verifier

    recover = Verifier._recover

    async def unless_written_off(self, file, replica):
        return not file.written_off and await recover(self, file, replica)

    Verifier._recover = unless_written_off


def unanswered_labels():
    """Every call about a dataset's metadata is told to come back later."""
    from kestrel.api import call
    from kestrel.model.errors import ServiceUnavailable

    write = call.Call.write

    async def all_but_labels(self, *arguments, **options):
        if self.request.path.endswith("/meta"):
            raise ServiceUnavailable("Not now.")
        return await write(self, *arguments, **options)

    call.Call.write = all_but_labels


def no_sync():
    """XRootD is said to have synced a file, and is not asked to."""
    from kestrel.storage.webdav import syncing

    async def said_so(*_):
        return True

    syncing.Syncs.sync = said_so


def credulous_readers():
    """A reader's answer acquits a replica, whatever it has found."""
    from kestrel.runner import readers

    ask = readers.Readers._ask_any

    async def as_wanted(self, store, path, wanted, listed):
        await ask(self, store, path, wanted, listed)
        return wanted

    readers.Readers._ask_any = as_wanted


def no_replay():
    """A standby answers before it has replayed what it has received."""
    from kestrel.catalogue.db import standbys

    async def at_once(*_):
        pass

    standbys._Node._await_replay = at_once


def counted():
    """No bug. Each use of a path that no answer shows adds a line to the file that COUNTED_IN names."""
    log = os.open(os.environ["COUNTED_IN"], os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def count(what, times=1):
        os.write(log, f"{what}\n".encode() * times)

    def after(owner, name, note):
        original = getattr(owner, name)

        async def noting(*arguments, **options):
            note(result := await original(*arguments, **options), *arguments)
            return result

        setattr(owner, name, noting)

    def before(owner, name, note):
        original = getattr(owner, name)

        def noting(*arguments):
            note(*arguments)
            return original(*arguments)

        setattr(owner, name, noting)

    role = sys.orig_argv[sys.orig_argv.index("run") + 1]
    if role in ("api", "registrar", "finder"):
        from kestrel.api.lists import Lists
        from kestrel.api.reads.finding import Finder
        from kestrel.catalogue.db.standbys import Standbys

        before(Lists, "answer", lambda _, call, __: count(f"answers in a list: {call.route.path}"))
        before(Lists, "_work_on", lambda _, __, calls: count("lists of several calls", len(calls) > 1))
        before(Finder, "_begin", lambda _, names: count("names sought by a finder", len(names) * (role == "finder")))
        before(Standbys, "__setattr__", lambda _, k, v: count("answers of a standby", k == "answered_at" and v > 0))
    if role == "reader":
        from kestrel.daemons.reader import Reader

        after(Reader, "_read", lambda found, *_: count("files read by a reader", found.status == 200))
    if role == "expirer":
        from kestrel.catalogue.copies import packer

        after(packer, "pack", lambda packed, *_: count("packings of a file", packed))
    if role in ("api", "registrar", "verifier", "mover"):
        from kestrel.storage.webdav.syncing import Syncs

        after(Syncs, "sync", lambda synced, *_: count("syncs over root://", synced))


if "run" in sys.orig_argv and "store" not in sys.orig_argv:
    for name in os.environ["PLANTED_BUG"].split(","):
        globals()[name]()
