"""Who may register files at a store. It is asked before the store is, and again as the files are listed."""

from dataclasses import replace
from typing import NamedTuple

from kestrel.api.call import Call
from kestrel.api.uploads.new_files import require_no_rival
from kestrel.catalogue.lifecycle.adoption import Existing
from kestrel.catalogue.lifecycle.uploads import Upload
from kestrel.catalogue.people import registrars
from kestrel.model.stores import Store


class Registrar(NamedTuple):
    store: Store
    scopes: registrars.Granted | None  # None for an administrator.

    def existing(self, upload: Upload, path: str) -> Existing:
        if self.scopes is not None:
            registrars.check(self.scopes, upload.did.scope, self.store, path)
        return Existing(replace(upload, by_grant=self.scopes is not None), path)


async def may_register(call: Call, store: Store) -> bool:
    return call.caller.admin or bool(await call.read(lambda tx: registrars.scopes_at(tx, call.caller.id, store)))


async def registrar_at(call: Call, store: Store) -> Registrar:
    """Refuses a caller who may register nothing there."""
    scopes = None
    if not (
        call.caller.admin or (scopes := await call.read(lambda tx: registrars.scopes_at(tx, call.caller.id, store)))
    ):
        raise registrars.refusal(store)
    await require_no_rival(call, [store.name])
    return Registrar(store, scopes)
