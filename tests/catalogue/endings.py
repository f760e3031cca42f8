"""Who may end what, as the manual says it. It shares no code with the product, and knows only what was acknowledged."""

from dataclasses import dataclass, field, replace
from itertools import count

WINDOW = 60  # Minutes, like every time here.
MOMENTS = count(1)  # They put orders and the giving of rights in order.
WITH_DATASET = "with its dataset"


@dataclass
class Thing:
    kind: str
    scope: str
    maker: str
    parents: set[str] = field(default_factory=set)
    monotonic: bool = False
    lost: bool = False
    written_off: int = 0  # A moment.
    inherited: int = 0  # A moment.
    released: int = -WINDOW  # When it last left a dataset, or a rule of its own was removed.
    loosened: int = -WINDOW  # The same, or when it lost a dataset or a rule of its own in any other way.


@dataclass
class Rule:
    on: str
    account: str
    left: int | None
    locked: bool
    erases: bool
    by_upload: bool
    order: "Order | None" = None  # Of its "delete after", as it was given.
    gained: int = 0  # The moment at which it was inherited.


@dataclass
class Order:
    cause: str
    owner: str
    giver: str
    begins: int
    begun: bool = False
    clear_since: int | None = None  # Since when nothing has held it up, and no file has joined it.
    ended: dict = field(default_factory=dict)
    given: int = field(default_factory=MOMENTS.__next__)
    withdrawn: bool = False
    behind: list["Order"] = field(default_factory=list)  # The other orders on the same thing.
    ends: set = field(default_factory=set)  # The rules that it has ended, or would have if another had not.

    def is_like(self, other):
        return (self.cause, self.owner, self.giver) == (other.cause, other.owner, other.giver)


@dataclass
class Model:
    scopes: dict[str, str]
    active: set[str]
    admins: set[str]
    now: int = 0
    things: dict[str, Thing] = field(default_factory=dict)
    rules: dict[object, Rule] = field(default_factory=dict)
    orders: dict[str, Order] = field(default_factory=dict)
    gained: dict[tuple[str, str], int] = field(default_factory=dict)  # The moment at which each right was last given.

    def gain(self, account, right):
        self.gained[account, right] = next(MOMENTS)

    def give_scope(self, scope, account):
        if self.scopes[scope] != account:
            self.scopes[scope] = account
            self.gain(account, scope)

    def owners(self, name):
        return {self.things[name].maker, self.scopes[self.things[name].scope]}

    def above(self, name):
        return {name}.union(*(self.above(parent) for parent in self.things[name].parents))

    def covering(self, name):
        return [rule for rule in self.rules.values() if rule.on in self.above(name)]

    def kept_by_a_collection(self, name, owner):
        parents = self.things[name].parents
        foreign = self.things[name].kind == "file" and any(owner not in self.owners(parent) for parent in parents)
        return foreign or any(self.things[parent].monotonic for parent in parents)

    def held_up(self, name):
        order = self.orders[name]
        older = order.given < self.things[name].written_off
        return older or bool(self.covering(name)) or self.kept_by_a_collection(name, order.owner)

    def has_right(self, order, name):
        def has_had(account, right, holders):
            return account in holders and self.gained.get((account, right), 0) < order.given

        def has_owned(account):
            thing = self.things[name]
            made = account == thing.maker and thing.inherited < order.given
            return made or has_had(account, thing.scope, {self.scopes[thing.scope]})

        entitled = has_had(order.giver, "admin", self.admins) or has_owned(order.giver)
        return has_had(order.giver, "active", self.active) and entitled and has_owned(order.owner)

    def attach(self, child, parent, account):
        self.things[child].parents.add(parent)
        if self.things[child].kind != "file":
            return
        if parent in self.orders:
            self.orders[parent].clear_since = None
        own = account in self.owners(child) | self.admins and self.owners(child) & self.owners(parent)
        self.keep(child)
        for order in self.orders_on(child) if own else ():
            order.withdrawn |= order.begins <= self.now

    def keep(self, name):
        for order in self.orders_on(name):
            order.withdrawn |= order.cause == WITH_DATASET

    def orders_on(self, name):
        return [self.orders[name], *self.orders[name].behind] if name in self.orders else []

    def may_write_off(self, name, account):
        kept = any(rule.locked or rule.account != account for rule in self.covering(name))
        own = account in self.owners(name) and not kept and not self.kept_by_a_collection(name, account)
        return self.things[name].lost and (account in self.admins or own)

    def order(self, name, cause, giver, delay=0):
        owner = self.things[name].maker if giver in self.admins else giver
        new = Order(cause, owner, giver, self.now + delay)
        if old := self.orders.get(name):
            new.ended, new.clear_since = (
                old.ended,
                old.clear_since if old.owner == owner and not old.withdrawn else None,
            )
            new.behind = [one for one in self.orders_on(name) if not one.is_like(new)]
        self.orders[name] = new

    def add_order(self, name, order):
        new, others = replace(order, begins=self.now, ended={}, behind=[], ends=set()), self.orders_on(name)
        if not others or others[0].begins > self.now:
            self.orders[name], new.behind = new, others
        elif new.cause == "delete after" or not any(map(new.is_like, others)):
            others[0].behind.append(new)
        return new

    def take_back(self, name, chosen, lapsed=False):
        """The other orders stand, and the rules that they would have ended stay so."""
        if not any(map(chosen, self.orders_on(name))):
            return
        left, first = [one for one in self.orders_on(name) if not chosen(one)], self.orders.pop(name)
        for uuid in [uuid for uuid in first.ended if not any(uuid in one.ends for one in left)]:
            self.rules[uuid] = rule = first.ended.pop(uuid)
            rule.erases &= lapsed
            self.keep(name)
        if left and left[0] is not first:
            left.sort(key=lambda one: (not one.begun, 0 if one.begun else one.begins, -one.given))
            left[0].ended, left[0].clear_since = first.ended, None
        if left:
            self.orders[name], left[0].behind = left[0], left[1:]

    def call_off(self, name):
        for uuid, rule in self.orders.pop(name).ended.items() if name in self.orders else ():
            self.rules[uuid], rule.erases = rule, False

    def begin(self, name, order=None):
        ended, order = self.orders[name].ended, order or self.orders[name]
        order.begun = True
        for uuid, rule in (self.rules | ended).items():
            named = order.cause in ("erase", "lifetime") or (order.cause == "delete after" and rule.by_upload)
            if (
                named
                and (rule.on, rule.account) == (name, order.owner)
                and not rule.locked
                and rule.gained < order.given
            ):
                ended[uuid] = self.rules.pop(uuid, rule)
                order.ends.add(uuid)

    def lapse(self, name):
        thing = self.things[name]
        kept = thing.parents or thing.written_off or self.covering(name)

        def is_void(order):
            return (kept and order.cause == WITH_DATASET) or order.withdrawn or not self.has_right(order, name)

        self.take_back(name, is_void, lapsed=True)

    def watch_windows(self):
        for name, order in self.orders.items():
            if not order.begun or self.held_up(name):
                order.clear_since = None
            elif order.clear_since is None:
                order.clear_since = self.now

    def expire(self):
        """All that the expirer does before anything is final."""
        expired = []
        for uuid, rule in list(self.rules.items()):
            if rule.left is not None and rule.left <= 0 and not rule.locked:
                del self.rules[uuid]
                if rule.erases and self.has_right(rule.order, rule.on):
                    expired.append((uuid, rule))
        for uuid, rule in sorted(expired, key=lambda one: -one[1].order.given):
            self.add_order(rule.on, rule.order).ends.add(uuid)
            self.orders[rule.on].ended[uuid] = replace(rule, left=None, erases=False)  # As it would come back.
        for name in list(self.orders):
            self.lapse(name)
            for order in self.orders_on(name):
                if not order.begun and order.begins <= self.now:
                    self.begin(name, order)
        self.watch_windows()

    def is_ripe(self, name):
        order = self.orders.get(name)
        return bool(order) and order.clear_since is not None and self.now - order.clear_since >= WINDOW

    def follow(self, gone, put_off):
        """Fails unless these may all have been erased together, and they are all that had to go with them.

        `put_off` has the files that are left with a window of their own, each with the owner in whose name that runs.
        """
        collections = {name for name in gone if self.things[name].kind != "file"}
        assert all(map(self.is_ripe, collections)), f"one of {collections} was erased without a ripe order"
        for name, thing in self.things.items():
            if thing.kind == "file":
                orphaned = thing.parents and thing.parents <= collections and not self.covering(name)
                orphaned = orphaned and not thing.written_off
                rights = [self.has_right(self.orders[parent], name) for parent in thing.parents] if orphaned else []
                late = self.now - max(thing.released, thing.loosened) < WINDOW or not all(rights)
                if name in gone:
                    warned = any(rights) and self.now - thing.released >= WINDOW
                    assert self.is_ripe(name) or warned, f"{name} was erased, and no order allowed it"
                elif name in put_off and thing.parents & collections:
                    assert late, f"{name} was put off, and nothing had released it within a window"
                    allowed = [
                        self.orders[parent] for parent, right in zip(thing.parents, rights, strict=True) if right
                    ]
                    order = next(order for order in allowed if order.owner == put_off[name])
                    own = {
                        "cause": WITH_DATASET,
                        "clear_since": thing.released,
                    }
                    self.add_order(name, replace(order, **own))
                elif not (late and name in self.orders and self.orders[name].begun):
                    assert not (rights and all(rights)), f"{name} outlived its datasets"
        self.forget(gone)

    def write_off(self, name):
        """It leaves its datasets and its own rules end. Nothing else does."""
        thing, own = self.things[name], [uuid for uuid, rule in self.rules.items() if rule.on == name]
        if thing.parents or own or not thing.written_off:
            thing.parents, thing.written_off, thing.loosened = set(), next(MOMENTS), self.now
            thing.released = self.now
            if name in self.orders:
                self.orders[name].clear_since = None
        for uuid in own:
            del self.rules[uuid]

    def forget(self, gone):
        self.things = {name: thing for name, thing in self.things.items() if name not in gone}
        self.rules = {uuid: rule for uuid, rule in self.rules.items() if rule.on not in gone}
        self.orders = {name: order for name, order in self.orders.items() if name not in gone}
        for thing in self.things.values():
            if thing.parents & set(gone):
                thing.parents, thing.loosened = thing.parents - set(gone), self.now

    def retire(self, leaver, heir):
        self.active.discard(leaver)
        self.admins.discard(leaver)
        for name in list(self.orders):
            self.take_back(name, lambda order: order.owner == leaver)
        for scope in [scope for scope, owner in self.scopes.items() if owner == leaver]:
            self.give_scope(scope, heir)
        for thing in self.things.values():
            if thing.maker == leaver:
                thing.maker, thing.inherited = heir, next(MOMENTS)
        for rule in self.rules.values():
            if rule.account == leaver:
                rule.account, rule.erases, rule.gained = heir, False, next(MOMENTS)
