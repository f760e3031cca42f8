"""Chooses the driver for each store. Nothing outside this package names a particular driver."""

from collections.abc import Awaitable, Callable
from typing import Any, cast

from kestrel.model.stores import Store, StoreKind
from kestrel.storage.busy import PATIENCE
from kestrel.storage.driver import Check, Driver
from kestrel.storage.errors import Failure, StorageError
from kestrel.storage.s3.driver import S3
from kestrel.storage.s3.outbound import Outbound
from kestrel.storage.tape import Tape
from kestrel.storage.tokens import Signer
from kestrel.storage.webdav.driver import WebDav


class _ByStore:
    """Hands each call to the object that serves its first argument, a store."""

    def __init__(self, choose: Callable[[Store], object]) -> None:
        self._choose = choose

    def __getattr__(self, name: str) -> Callable[..., Any]:
        def hand_on(store: Store, *rest: Any, **named: Any) -> Any:
            return getattr(choose(store), name)(store, *rest, **named)

        choose = self._choose
        setattr(self, name, hand_on)  # Getting here costs an exception.
        return hand_on


class _Drivers(_ByStore):
    def __init__(self, webdav: WebDav, s3: S3) -> None:
        self.webdav, self.s3 = webdav, s3
        self._outbound = Outbound(webdav, s3)
        self._by_kind: dict[StoreKind | None, Driver] = dict.fromkeys((None, *StoreKind), webdav)
        self._by_kind[StoreKind.S3] = s3
        super().__init__(lambda store: self._by_kind[store.kind])

    def copy(self, source: Store, source_path: str, destination: Store, *rest: Any, **named: Any) -> Awaitable[bool]:
        """How bytes get in is the destination's affair."""
        if source.kind is StoreKind.S3 and destination.kind is not StoreKind.S3:
            return self._outbound.copy(source, source_path, destination, *rest, **named)
        return self._by_kind[destination.kind].copy(source, source_path, destination, *rest, **named)

    def test(self, store: Store, peer: Store | None = None) -> Awaitable[list[Check]]:
        """The peer may be of another kind."""
        return self._by_kind[store.kind].test(store, peer, cast(Driver, self))

    async def close(self) -> None:
        for driver in set(self._by_kind.values()):
            await driver.close()


def drivers(
    signer: Callable[[], Signer],
    ca_file: str | None,
    *,
    busy: float = PATIENCE,
    new_markers: Callable[[Driver, Store], Awaitable[Store]] | None = None,
    may_delete: Callable[[Store, float], Awaitable[None]] | None = None,
    gathering: Callable[[], float] = float,
) -> Driver:
    """One driver for all stores, with connections of its own."""
    webdav = WebDav(signer, ca_file, busy=busy, new_markers=new_markers, may_delete=may_delete, gathering=gathering)
    return cast(Driver, _Drivers(webdav, S3(webdav, new_markers, may_delete)))


def tapes(driver: Driver) -> Tape:
    """The tape systems of all stores."""

    def choose(store: Store) -> Tape:
        if not (tape := driver.tape(store)):
            raise StorageError(f"A store of {store.name}'s kind has no tape.", store=store.id, kind=Failure.OTHER)
        return tape

    return cast(Tape, _ByStore(choose))
