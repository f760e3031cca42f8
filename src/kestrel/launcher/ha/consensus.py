"""Questions to etcd, through its JSON gateway, and what Patroni keeps there."""

import asyncio
from base64 import b64decode, b64encode
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import aiohttp
import msgspec

from kestrel.launcher.ha.node import NODE_NAMES, Address

SCOPE = "kestrel"
_HEAD_START = 0.2
_PREFIX = f"/service/{SCOPE}/"
_CLONING = "cloning/"
_PARCEL = f"/parcel/{SCOPE}"  # Too large to be part of every view.


class Unanswered(Exception):
    """None of the members that were asked gave an answer."""


@dataclass(frozen=True, slots=True)
class View:
    """Patroni's keys at one moment."""

    leader: str | None = None  # The holder of the lease.
    last_primary: str | None = None
    synchronous: str | None = None  # The one standby that may be promoted.
    marks: Mapping[str, int] = field(default_factory=dict)  # For each node, how much WAL it has had on its disk.
    revisions: Mapping[str, int] = field(default_factory=dict)  # For each key, when it last changed.
    values: Mapping[str, bytes] = field(default_factory=dict)

    @property
    def system(self) -> str:
        """The catalogue's system identifier. It is empty until one has been founded."""
        return self.values.get("initialize", b"").decode()

    @property
    def paused(self) -> bool:
        """By `patronictl pause`. Patroni then promotes no server, and starts none."""
        return bool(msgspec.json.decode(self.values.get("config", b"{}")).get("pause"))

    @property
    def about_to_be_cloned(self) -> list[str]:
        return [key.removeprefix(_CLONING) for key, value in self.values.items() if key.startswith(_CLONING) and value]

    def announced_at(self, standby: str) -> int:
        return self.revisions[_CLONING + standby]

    @property
    def history(self) -> list[list[Any]]:
        """Each line begins with a timeline that has ended, and the position at which the next one left it."""
        return msgspec.json.decode(self.values.get("history") or b"[]", type=list[list[Any]])


class Consensus:
    def __init__(self, session: aiohttp.ClientSession, members: Sequence[Address]) -> None:
        self._session = session
        self._members = members
        self._favourite = members[0]

    def only(self, member: Address) -> "Consensus":
        return Consensus(self._session, [member])

    async def view(self, *, stale: bool = False) -> View:
        """Unless it may be `stale`, it is answered only by a member in touch with a majority."""
        keys = {"key": _encode(_PREFIX), "range_end": _encode(f"{_PREFIX}~"), "serializable": stale}
        answer = await self.call("kv/range", keys)
        pairs = {b64decode(pair["key"]).decode().removeprefix(_PREFIX): pair for pair in answer.get("kvs", [])}
        values = {key: b64decode(pair.get("value", "")) for key, pair in pairs.items()}
        slots = msgspec.json.decode(values.get("status", b"{}")).get("slots", {})
        sync = msgspec.json.decode(values.get("sync", b"{}"))
        return View(
            leader=values["leader"].decode() if "leader" in values else None,
            last_primary=sync.get("leader"),
            synchronous=sync.get("sync_standby"),
            marks={slot.replace("_", "-"): position for slot, position in slots.items()},
            revisions={key: int(pair["mod_revision"]) for key, pair in pairs.items()},
            values=values,
        )

    async def note(self, key: str, value: bytes) -> int:
        """Writes a key of our own beside Patroni's, and returns its revision."""
        return int((await self.call("kv/put", _pair(key, value)))["header"]["revision"])

    async def note_if_unchanged(self, view: View, key: str, value: bytes) -> bool:
        return await self._change(view, {"request_put": _pair(key, value)})

    async def adopt(self, system: str, primary: str) -> None:
        """Tells a new etcd of a catalogue that exists, and of the one node that may lead it."""
        sync = msgspec.json.encode({"leader": primary, "quorum": 0, "sync_standby": None})
        pairs = _pair("initialize", system.encode()), _pair("sync", sync)
        await self._change(View(), *({"request_put": pair} for pair in pairs))

    async def drop_founders_claim(self, view: View) -> None:
        key = {"key": _encode(f"{_PREFIX}initialize")}
        unchanged = key | {"target": "MOD", "mod_revision": view.revisions["initialize"]}
        await self.call("kv/txn", {"compare": [unchanged], "success": [{"request_delete_range": key}]})

    async def leave_parcel(self, content: bytes) -> None:
        await self.call("kv/put", {"key": _encode(_PARCEL), "value": b64encode(content).decode()})

    async def parcel(self) -> bytes:
        found = (await self.call("kv/range", {"key": _encode(_PARCEL)})).get("kvs")
        return b64decode(found[0]["value"]) if found else b""

    async def drop_parcel(self) -> None:
        """With its earlier versions, which etcd would keep for an hour."""
        with suppress(Unanswered):
            answer = await self.call("kv/deleterange", {"key": _encode(_PARCEL)})
            await self.call("kv/compaction", {"revision": answer["header"]["revision"]})

    async def end_lease(self, view: View, *, futile: bool) -> bool:
        """Does what the lease's expiry would do.

        The standby's Patroni then asks the holder's whether it is still the primary, and waits 2 s for the answer.
        If that is known to be `futile`, the holder's address is blanked. It writes it again when it can.
        """
        requests: list[dict[str, Any]] = [{"request_delete_range": {"key": _encode(f"{_PREFIX}leader")}}]
        if futile and (member := f"members/{view.leader}") in view.revisions:
            requests.append({"request_put": _pair(member, b"{}") | {"ignore_lease": True}})
        return await self._change(view, *requests)

    async def announce_clone(self, view: View, standby: str) -> bool:
        """Before its disk is removed. This and `name_successor` exclude each other, whatever each has seen."""
        return await self.note_if_unchanged(view, _CLONING + standby, b"yes")

    async def end_announcement(self, view: View, standby: str) -> None:
        await self._change(view, {"request_put": _pair(_CLONING + standby, b"")}, also=[_CLONING + standby])

    async def name_successor(self, view: View, standby: str, timeline: int, *, to_follow: bool = False) -> bool:
        """Patroni also wants it on the latest timeline, and among the members that the last primary knew.

        So later timelines, which no disk has, are forgotten, and so is that list, which the next primary writes again.
        A node that is `to_follow` its successor has kept its disk, and is the other holder.
        """
        first, second = (standby, view.last_primary) if to_follow else (view.last_primary, standby)
        sync = {"leader": first, "quorum": 0, "sync_standby": second}
        ended = [line for line in view.history if line[0] < timeline]
        return not view.about_to_be_cloned and await self._change(
            view,
            {"request_put": _pair("sync", msgspec.json.encode(sync))},
            {"request_put": _pair("history", msgspec.json.encode(ended))},
            {"request_delete_range": {"key": _encode(f"{_PREFIX}failsafe")}},
            {"request_put": _pair(f"given-up/{view.last_primary}", b"%d" % view.revisions["sync"])},
            also=[_CLONING + name for name in NODE_NAMES],
        )

    async def hand_lead_to(self, name: str) -> None:
        """Etcd's own. Only the member that has it can."""
        for member in await self.membership():
            if member.get("name") == name:
                await self.call("maintenance/transfer-leadership", {"targetID": str(member["id"])})

    async def _change(self, view: View, *requests: dict[str, Any], also: Sequence[str] = ()) -> bool:
        """Takes effect only if the lease, the synchronous standby and the keys in `also` are still as in `view`."""
        unchanged = [
            {"key": _encode(_PREFIX + key), "target": "MOD", "mod_revision": view.revisions.get(key, 0)}
            for key in ("leader", "sync", *also)
        ]
        return bool((await self.call("kv/txn", {"compare": unchanged, "success": requests})).get("succeeded"))

    async def call(self, method: str, body: dict[str, Any]) -> Any:
        """Several members may get the call, so it must be safe to repeat."""
        return await self._first("POST", lambda member: f"{member.https(member.etcd)}/v3/{method}", body)

    async def membership(self) -> list[dict[str, Any]]:
        """The members as some member knows them. Unlike the client port, the peer port answers without a majority."""
        members: list[dict[str, Any]] = await self._first(
            "GET", lambda member: f"{member.https(member.etcd_peer)}/members"
        )
        return members

    async def has_met_all(self) -> bool:
        """A new etcd keeps to version 3.0, which Patroni cannot use, until it has met each of its members."""
        said = await self._first("GET", lambda member: f"{member.https(member.etcd)}/version")
        return said["etcdcluster"] not in ("not_decided", "3.0.0")

    async def _first(self, verb: str, url: Callable[[Address], str], body: dict[str, Any] | None = None) -> Any:
        """Asks the member that answered last, and the others soon after, so that a frozen one costs little time."""

        async def ask(member: Address, delay: float) -> Any:
            await asyncio.sleep(delay)
            with suppress(aiohttp.ClientError, TimeoutError):
                async with self._session.request(verb, url(member), json=body, raise_for_status=True) as response:
                    answer = await response.json(content_type=None)
                    self._favourite = member
                    return answer

        attempts = [
            asyncio.create_task(ask(each, 0 if each == self._favourite else _HEAD_START)) for each in self._members
        ]
        try:
            for attempt in asyncio.as_completed(attempts):
                if (answer := await attempt) is not None:
                    return answer
            raise Unanswered
        finally:
            for task in attempts:
                task.cancel()


def _pair(key: str, value: bytes) -> dict[str, Any]:
    return {"key": _encode(_PREFIX + key), "value": b64encode(value).decode()}


def _encode(key: str) -> str:
    return b64encode(key.encode()).decode()
