"""Each take-over begins an era. Every server says which it is of, and none of an earlier one is left running."""

import asyncio
import re
from collections.abc import Awaitable, Callable
from contextlib import suppress
from enum import StrEnum
from pathlib import Path

import msgspec

from kestrel.client.private_files import write_private
from kestrel.launcher.ha.node import Node
from kestrel.launcher.processes.locks import locked


class Stage(StrEnum):
    BEGUN = "begun"  # This node's disks are still those of the era before.
    INTERIM = "interim"  # The heir serves, and the others copy it, with neither etcd nor Patroni.
    GATHERED = "gathered"  # All three are of this era, so a new etcd can meet no member of the old one.
    WHOLE = "whole"


class Era(msgspec.Struct, frozen=True):
    number: int = 0
    heir: str = ""  # The node that took over.
    stage: Stage = Stage.WHOLE
    complete: bool = False  # The heir has all that was acknowledged. Only its own record says so,
    trusted: bool = False  # and whether the operator vouched that nothing was undone or revoked in what it lacks.
    heard: bool = False  # From another node. So this machine is not the heir, even if it has the heir's name.
    paired: bool = False  # A follower has been in step. None can confirm a commit before this is noted.
    one_disk: bool = False  # Until then the heir's commits wait for nobody, by the operator's word.

    def is_led_by(self, node: Node) -> bool:
        return self.heir == node.name and not self.heard and self.stage is not Stage.WHOLE

    def parameters(self, hosts: str) -> dict[str, str]:
        era = {"kestrel.era": str(self.number), "kestrel.heir": self.heir} if self.number else {}
        return era | {"kestrel.hosts": hosts}

    def settings_in(self, data: Path) -> Path:
        """The interim's settings, in a data folder. Only the heir's has the file, and its clones."""
        return data / f"kestrel.era-{self.number}.conf"


def of(node: Node) -> Era:
    try:
        return msgspec.json.decode(node.file("era").read_bytes(), type=Era)
    except FileNotFoundError:
        return Era()


def is_whole(node: Node) -> bool:
    return of(node).stage is Stage.WHOLE


def enter(node: Node, era: Era, stage: Stage) -> None:
    """Unless a later one has begun meanwhile."""
    with locked(node.file("era-lock")):
        if era.number >= of(node).number:
            write_private(node.file("era"), msgspec.json.encode(msgspec.structs.replace(era, stage=stage)))


def amend(node: Node, era: Era, **changes: object) -> Era:
    """Returns the era's record as it then is, since the command and the interim both write to it."""
    with locked(node.file("era-lock")):
        if (now := of(node)).number != era.number:
            return msgspec.structs.replace(era, **changes)
        if (era := msgspec.structs.replace(now, **changes)) != now:
            write_private(node.file("era"), msgspec.json.encode(era))
        return era


def of_moved_disk(node: Node) -> Era | None:
    """In a folder that has never run Patroni, which leaves the era among its server's settings."""
    with suppress(OSError):
        if not node.file("era").exists() and not node.file("patroni.yml").exists():
            text = (node.data / "postgresql.conf").read_text(errors="replace")
            settings = dict(re.findall(r"^kestrel\.(\w+) = '(.*)'$", text, re.MULTILINE))
            if settings.get("era", "").isdecimal():
                return Era(int(settings["era"]), settings.get("heir", ""), heard=True)
    return None


def until_next(node: Node, *, or_whole: bool = False) -> Callable[[], Awaitable[None]]:
    async def wait() -> None:
        then = of(node)
        while (now := of(node)) == then or not (now.number > then.number or (or_whole and now.stage is Stage.WHOLE)):
            await asyncio.sleep(0.25)

    return wait
