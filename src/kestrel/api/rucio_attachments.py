"""Tells when `rucio upload` is sure to attach a file after its claim, so that the attachment can wait in its place.

Having heard that a file is new, the command registers it, and then states a rule for it unless it has a dataset.
It counts a file as uploaded only if the attachment succeeds too.
"""

from weakref import WeakKeyDictionary

from kestrel.api.call import Call
from kestrel.api.rucio_repeats import is_upload_command
from kestrel.catalogue.db.transaction import Tx
from kestrel.catalogue.lifecycle import signed_uploads
from kestrel.catalogue.policy import rules
from kestrel.model.files import File
from kestrel.net.wire import Wire
from kestrel.runner.context import Context


def _registered(_: Context) -> WeakKeyDictionary[Wire, int]:
    """By connection, the last file that was registered as new."""
    return WeakKeyDictionary()


def note_registration(call: Call, file: File) -> None:
    """For a file that it takes for known, the command looks up the replicas in between."""
    if is_upload_command(call) and call.request.follows.endswith("/meta"):
        call.shared(_registered)[call.request.wire] = file.id


async def will_attach(call: Call, file: File) -> bool:
    """False if in doubt. A proxy may mix connections, and a rule may have ended already, so the catalogue is asked."""

    async def never_had_rule(tx: Tx) -> bool:
        return await signed_uploads.lacks_rule(tx, file.id, call.caller.id) and not await rules.history(tx, file.id)

    if not is_upload_command(call) or call.shared(_registered).pop(call.request.wire, None) != file.id:
        return False
    return await call.read(never_had_rule)
