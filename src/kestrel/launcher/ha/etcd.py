"""Starts a node's etcd member, and replaces the member if its log is missing, old or damaged."""

import asyncio
import logging
import math
import time
from collections import deque
from contextlib import nullcontext, suppress
from typing import Any

from kestrel.client.private_files import write_private
from kestrel.launcher.ha import counted, eras, etcd_log, words
from kestrel.launcher.ha.consensus import SCOPE, Consensus, Unanswered
from kestrel.launcher.ha.eras import Stage
from kestrel.launcher.ha.node import Address, Node
from kestrel.launcher.ha.stepping_out import wait_until_in
from kestrel.launcher.processes import binaries

log = logging.getLogger(__name__)

_SILENCE = 10.0
_WAITING = (
    "%s does not start: its etcd member has no log, and can join only while both others run. If two nodes are "
    "lost for good, run `kestrel take-over` on the third machine."
)
_REPLACED = "%s does not start: another host has its place in etcd, until both others run with this one in their plan."
_PUT_BACK = (
    "%s does not start: its etcd member's log may be older than when it last ran, and can catch up only while both "
    "others run. If they never will, run `kestrel take-over` on the machine that has the latest disk."
)


async def command(node: Node, gave_up: bool) -> list[str]:
    """Waits until the member may start.

    A member that has forgotten what it promised must not vote under its old identity. An old log shows by its
    odometer, or else etcd exits at the leader's first heartbeat. Such a member, like one with no log, leaves the group
    and joins as a stranger. Only the other two together can allow that, and then they hold all that was decided.
    """
    while eras.of(node).stage in (Stage.BEGUN, Stage.INTERIM):
        await asyncio.sleep(0.1)
    await wait_until_in(node)
    answering = nullcontext() if etcd_log.exists(node) else words.answering(node, for_etcd=True)
    async with node.session() as session, answering:
        others = Consensus(session, node.others)
        speak_at = time.monotonic() + _SILENCE
        while not (state := await _way_in(node, others, gave_up)):
            if time.monotonic() > speak_at:
                speak_at = math.inf
                await _say_why(node, others)
            await asyncio.sleep(0.2)
    program = await asyncio.to_thread(binaries.program, "etcd")
    tls, address = node.directory.consensus_identity, node.address
    files = map(str, (tls.ca_file, tls.cert_file, tls.key_file))
    member = counted.Member(node.name, address.host, address.etcd, f"/service/{SCOPE}/", *files)
    return node.odometer.command(program, *_options(node), f"--initial-cluster-state={state}", reached_as=member)


async def _say_why(node: Node, others: Consensus) -> None:
    with suppress(Unanswered):
        if _namesake(node, await others.membership()):
            return log.warning(_REPLACED, node.name)
    log.warning(_PUT_BACK if etcd_log.exists(node) else _WAITING, node.name)


async def wait_for_majority(node: Node) -> None:
    """From then on, an empty disk at this node means a lost one, and never again a new cluster."""
    async with node.session() as session:
        while True:
            with suppress(Unanswered):
                await Consensus(session, node.group).view()
                break
            await asyncio.sleep(0.1)
    if not node.file("joined").exists():
        write_private(node.file("joined"), "")


async def _way_in(node: Node, others: Consensus, gave_up: bool) -> str | None:
    await asyncio.to_thread(etcd_log.move_in, node)
    has_log = await asyncio.to_thread(etcd_log.can_vote, node)
    # All three disks may fill at once, and the members must not then all start afresh.
    if has_log and (not gave_up or node.disk_is_full or _ran_out_of_room(node)):
        return "existing"
    try:
        members = await others.membership()
    except Unanswered:
        return "existing" if has_log else "new" if await _is_new(node, others) else None
    if namesake := _namesake(node, members):
        await _remove_if_replaced(node, others, namesake)
        return None
    own = _own_record(node, members)
    if own and not own.get("clientURLs") and await _is_new(node, others):
        return "new" if own.get("name") else "existing"
    try:
        await others.view()
    except Unanswered:
        return "existing" if has_log else None
    with suppress(Unanswered):  # Refused while the other two have been in touch for under 5 s; the next look tells.
        if own:
            log.warning("The etcd member of %s has no usable log, and joins afresh.", node.name)
            await others.call("cluster/member/remove", {"ID": str(own["id"])})
        await asyncio.to_thread(etcd_log.discard, node)
        await others.call("cluster/member/add", {"peerURLs": [node.address.https(node.address.etcd_peer)]})
    return None


async def _is_new(node: Node, others: Consensus) -> bool:
    """Whether this identity has never run, and so has promised nothing.

    A replacement's folder looks just like a founder's, and one member alone may have been away ever since. So it takes
    the word of both others: each has never had a log itself, or has not seen this member run.
    """
    if etcd_log.exists(node):
        return False

    async def has_seen_it(other: Address) -> bool | None:
        with suppress(Unanswered):
            own = _own_record(node, await others.only(other).membership())
            return not own or bool(own.get("clientURLs"))
        return None

    seen = await asyncio.gather(*map(has_seen_it, node.others))
    silent = [other for other, said in zip(node.others, seen, strict=True) if said is None]
    if any(seen) or (len(silent) == len(seen) and node.file("joined").exists()):  # Its disk may just be unmounted.
        return False
    return not silent or await words.are_blank(node, silent)


def _namesake(node: Node, members: list[dict[str, Any]]) -> dict[str, Any] | None:
    """The member that has this node's place, at another host. One that has never run has no name."""
    urls = {each.https(each.etcd_peer) for each in node.group}
    strangers = [member for member in members if urls.isdisjoint(member["peerURLs"])]
    return next((member for member in strangers if member.get("name") in (node.name, "", None)), None)


async def _remove_if_replaced(node: Node, others: Consensus, namesake: dict[str, Any]) -> None:
    """By the word of both other nodes, or a machine that was replaced could return and take its place back."""
    hosts = [word.hosts for word in (await words.of_others(node)).values()]
    if hosts != [node.hosts] * len(node.others):
        return await asyncio.sleep(1)
    with suppress(Unanswered):
        await others.call("cluster/member/remove", {"ID": str(namesake["id"])})
        log.warning("%s takes the place in etcd that it had at %s.", node.name, namesake["peerURLs"][0])


def _ran_out_of_room(node: Node) -> bool:
    """By the member's last words, since room may have been made meanwhile."""
    with suppress(FileNotFoundError), node.directory.log(node.directory.program(node.name, "etcd")).open("rb") as said:
        return any(b"no space left on device" in line for line in deque(said, maxlen=1))
    return False


def _own_record(node: Node, members: list[dict[str, Any]]) -> dict[str, Any] | None:
    url = node.address.https(node.address.etcd_peer)
    return next((member for member in members if url in member["peerURLs"]), None)


def _options(node: Node) -> list[str]:
    address, tls = node.address, node.directory.consensus_identity
    options = {
        "name": node.name,
        "data-dir": node.directory.etcd_data(node.name),
        "listen-client-urls": f"https://{node.bind}:{address.etcd}",
        "advertise-client-urls": address.https(address.etcd),
        "listen-peer-urls": f"https://{node.bind}:{address.etcd_peer}",
        "initial-advertise-peer-urls": address.https(address.etcd_peer),
        "initial-cluster": ",".join(f"{each.name}={each.https(each.etcd_peer)}" for each in node.group),
        "pre-vote": "true",  # So that a member that was cut off does not unseat the leader on its return.
        "auto-compaction-retention": "1h",  # Patroni writes every second, and etcd would keep each version.
        "logger": "zap",
        "log-level": "error",
    }
    if era := eras.of(node).number:
        options["initial-cluster-token"] = f"era-{era}"
    for side in ("", "peer-"):
        options |= {
            f"{side}cert-file": tls.cert_file,
            f"{side}key-file": tls.key_file,
            f"{side}trusted-ca-file": tls.ca_file,
            f"{side}client-cert-auth": "true",
        }
    return [f"--{name}={value}" for name, value in options.items()]
