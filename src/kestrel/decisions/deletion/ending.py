"""May this file, dataset or container end? Every way of ending one asks `judge`, and only `end` unregisters a file.

Once a file has ended, its last copy goes without a witness. So the conditions are all here, and callers only gather
facts. journal/ending.md has the reasons for them.
"""

import math
from collections.abc import Collection, Mapping
from enum import StrEnum
from typing import NamedTuple
from uuid import UUID

from kestrel.decisions.deletion.sparing import spare
from kestrel.model.files import LIVE, DidKind, DidState, File, ReplicaState

WRITTEN_OFF = "its bytes to turn up, since it has been written off. To erase what is left, ask again"
CAME_BACK = "a new request, since a write-off has taken away what may have kept it. To erase it, ask again"


class Cause(StrEnum):
    ERASE = "erase"
    LIFETIME = "lifetime"
    DELETE_AFTER = "delete after"
    HELD = "held"
    SCRATCH = "scratch"  # A mark gives it, by a right of its own. It is stored and listed as a held copy's.
    WITH_DATASET = "with its dataset"
    WRITE_OFF = "write-off"  # It ends only the file's place in datasets and rules.
    NEVER_ARRIVED = "never arrived"


class Giver(NamedTuple):
    """The account that gave an order, as it is now."""

    account: int
    name: str = ""
    admin: bool = False
    active: bool = True


class Order(NamedTuple):
    cause: Cause
    account: int  # The owner in whose name it is given. That is the giver, unless an administrator gave it.
    giver: Giver
    serial: float = math.inf  # Its place in the one sequence of orders and rights. By default it is being given now.


class Tenure(NamedTuple):
    """An account owns a DID as its maker or that one's heir, or through its scope."""

    account: int
    since: int = 0  # In the sequence of orders and rights.


class Cover(NamedTuple):
    """A live rule on the subject or above it, or one that a subscription has yet to make there."""

    id: int
    uuid: UUID
    did: int
    target: str
    account: int
    account_name: str
    locked: bool = False
    by_upload: bool = False
    draining: bool = False  # A drain's own rule only carries the file away, and ends by itself with the file.
    since: int = 0  # When it passed to its account, in the sequence of orders and rights.
    awaited_by: str | None = None  # That subscription's name. Such a rule has no ids yet.

    def __str__(self) -> str:
        if self.awaited_by is not None:
            return f"the rule that {self.account_name}'s subscription {self.awaited_by} owes to {self.target}"
        return f"{'locked ' * self.locked}rule {self.uuid.hex} of {self.account_name} on {self.target}"


class Parent(NamedTuple):
    id: int
    name: str
    kind: DidKind
    owners: frozenset[int]
    monotonic: bool = False


class Subject(NamedTuple):
    id: int
    name: str
    kind: DidKind
    tenures: frozenset[Tenure]
    rules: tuple[Cover, ...] = ()
    parents: tuple[Parent, ...] = ()
    file: File | None = None  # Needed to write it off or to give it up.
    withdrawn: frozenset[int] = frozenset()  # The serials of orders after which it was uploaded or attached again.
    written_off: int | None = None  # In the sequence of orders and rights, while it is.
    once_written_off: int | None = None  # Likewise, once it has come back.

    def owners(self, as_of: float = math.inf) -> set[int]:
        """The accounts that own it now, by a right that they have had without a break since then."""
        return {tenure.account for tenure in self.tenures if tenure.since <= as_of}


class Verdict(NamedTuple):
    void: str | None = None  # Why the order has no force. It is refused, or lapses if it was given earlier.
    obstacles: tuple[str, ...] = ()  # What the order must wait for.

    @property
    def clear(self) -> bool:
        return not self.void and not self.obstacles


def judge(subject: Subject, order: Order) -> Verdict:
    if void := _lost_right(subject, order) or _wrong_state(subject, order):
        return Verdict(void)
    rules = [str(rule) for rule in subject.rules if _rule_keeps(rule, subject, order)]
    parents = [f"{one.name}, which holds it{why}" for one in subject.parents if (why := _parent_keeps(one, order))]
    write_off = [WRITTEN_OFF] if _write_off_keeps(subject, order) else []
    came_back = [CAME_BACK] if order.serial < (subject.once_written_off or -math.inf) else []
    return Verdict(None, (*rules, *parents, *(write_off or came_back)))


def judge_standing(subject: Subject, order: Order) -> Verdict:
    """For an order on record. A dataset leaves for good a file that something keeps, so its order never waits."""
    verdict = judge(subject, order)
    if order.cause is Cause.WITH_DATASET and verdict.obstacles:
        return Verdict(f"{subject.name} is kept by {verdict.obstacles[0]}")
    return verdict


def end(file: File, subject: Subject, order: Order) -> bool:
    """Unregisters the held file if it may end. Its replicas then need no witness to be deleted."""
    assert order.cause is not Cause.WRITE_OFF
    if file.state not in LIVE or not judge(subject._replace(file=file), order).clear:
        return False
    queued = spare(file)  # Their deletion may have been put off. A new date queues it again.
    file.state = DidState.ABANDONED if order.cause is Cause.NEVER_ARRIVED else DidState.ERASED
    file.written_off = False
    file.datasets = frozenset()
    file.locks = frozenset()
    for replica in file.replicas:
        if replica.state in (ReplicaState.AVAILABLE, ReplicaState.ARCHIVING):
            due = file.seen_at if replica in queued else None
            file.change(replica, state=ReplicaState.LEFTOVER, keep_until=due, cached_at=None)
    return True


def abandon_if_hopeless(file: File) -> bool:
    """Ends a file that was never verified and has no attempt left. No rule or dataset can keep what never arrived."""
    if file.state is not DidState.PROVISIONAL:
        return False
    subject = Subject(file.id, file.name, DidKind.FILE, frozenset({Tenure(file.owner)}))
    return end(file, subject, Order(Cause.NEVER_ARRIVED, file.owner, Giver(file.owner)))


def rules_ended(subject: Subject, order: Order) -> list[Cover]:
    """The rules that an erasure ends when it begins. It waits for all others."""
    if judge(subject, order).void:
        return []
    own = (rule for rule in subject.rules if rule.did == subject.id and not rule.locked and rule.id)
    return [rule for rule in own if would_end(order, rule.account, rule.since, rule.by_upload)]


def would_end(order: Order, account: int, since: float, by_upload: bool) -> bool:
    """Of a rule on the order's DID that is not locked."""
    named = order.cause in (Cause.ERASE, Cause.LIFETIME) or (order.cause is Cause.DELETE_AFTER and by_upload)
    return named and account == order.account and since <= order.serial


def for_members(order: Order) -> Order:
    """The order that a dataset's erasure gives for each of its files."""
    return order._replace(cause=Cause.WITH_DATASET)


def is_doomed(file: Subject, clear: Mapping[int, Order], emptying: Order | None = None) -> bool:
    """Whether only time stands between the file and its end.

    `clear` has the orders that nothing holds up, by DID. `emptying` is that of an erased dataset which has the file.
    """
    if file.id in clear:
        return True
    if any(parent.id not in clear for parent in file.parents):
        return False
    # The last of its datasets to go decides, and that may be any.
    orders = [clear[parent.id] for parent in file.parents] or ([emptying] if emptying else [])
    return bool(orders) and all(judge(file._replace(parents=()), for_members(order)).clear for order in orders)


def will_take(file: Subject, orders: Mapping[int, Collection[Order]]) -> list[Parent]:
    """The datasets with which the file is to go, sooner or later. `orders` has all that have force, by dataset.

    Rules are no comfort here, since they may end.
    """
    if not all(orders.get(parent.id) for parent in file.parents):
        return []
    return [
        parent
        for parent in file.parents
        if not all(judge(file, for_members(order)).void for order in orders[parent.id])
    ]


def _lost_right(subject: Subject, order: Order) -> str | None:
    """Anyone may put anyone's file in a dataset, so the right is tested for each file too."""
    giver, owners = order.giver, subject.owners(order.serial)
    if not giver.account:
        return "an earlier version of Kestrel did not record who asked for it, or what it must wait for"
    if not giver.active and order.cause is not Cause.SCRATCH:
        return f"the account {giver.name}, which asked for it, is no longer active"
    if not giver.admin and giver.account not in owners:
        return f"the account {giver.name} has not been the owner of {subject.name}, or an administrator, since it asked"
    if order.account not in owners:
        return f"{subject.name} has had another owner since it was asked for"
    if order.serial in subject.withdrawn:
        how = "uploaded again, or attached to a dataset of its owner,"
        kept = order.cause in (Cause.WITH_DATASET, Cause.SCRATCH)
        return f"{subject.name} has been {'kept' if kept else how} since it was asked for"
    return None


def _wrong_state(subject: Subject, order: Order) -> str | None:
    if order.cause not in (Cause.NEVER_ARRIVED, Cause.WRITE_OFF):
        return None
    file = subject.file
    assert file
    states = {replica.state for replica in file.replicas}
    if order.cause is Cause.NEVER_ARRIVED:
        hopeful = file.state is not DidState.PROVISIONAL or states & {ReplicaState.UPLOADING, ReplicaState.ARCHIVING}
        return "it may still arrive" if hopeful else None
    if not file.lost or ReplicaState.ARCHIVING in states:
        return f"{subject.name} is not lost"
    if any(replica.pending for replica in file.replicas):
        return f"{subject.name} may not be lost: it has been uploaded again, and that upload is pending"
    return None


def _rule_keeps(rule: Cover, subject: Subject, order: Order) -> bool:
    if rule.awaited_by is not None:  # It keeps no more than it would if it had been made.
        ended = rule.did == subject.id and would_end(order, rule.account, rule.since, rule.by_upload)
        return not ended and order.cause is not Cause.WRITE_OFF
    if order.cause is Cause.WRITE_OFF:  # Its purpose is to let rules be satisfied without the file.
        return not order.giver.admin and not rule.draining and (rule.locked or rule.account != order.account)
    return not rule.draining


def _write_off_keeps(subject: Subject, order: Order) -> bool:
    """It took away the rules and datasets that kept the file. So only a later order on the file itself may end that."""
    return subject.written_off is not None and (order.serial < subject.written_off or order.cause is Cause.WITH_DATASET)


def _parent_keeps(parent: Parent, order: Order) -> str | None:
    if order.cause is Cause.WRITE_OFF and order.giver.admin:
        return None
    if parent.monotonic:
        return " and is monotonic"
    if parent.kind is DidKind.DATASET and order.account not in parent.owners:
        return " and is of another account"
    return " too" if order.cause is Cause.WITH_DATASET else None
