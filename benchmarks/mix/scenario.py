"""What a run will ask for, drawn from its seed. Times are seconds from the start of the run."""

import itertools
import math
import random
import secrets
from bisect import bisect
from collections import defaultdict

from msgspec import Struct

from benchmarks.background import Dataset
from kestrel.standin import synthetic

# Each second, for K = 1.
UPLOADS, RULES, LOOKUPS, COPIES = 23, 1, 100, 35
FILES_A_RULE = 12
COPIES_A_LOSS = 1000

OLDEST = 30  # Seconds that a copy or deletion may take.
RULE_LIMIT = 5
REAL_LIFETIME = 240
SMALL = 100  # Files.
SIZES = (1, 2, 3, 6, 12, 25, 50, 100, 200, 400, 800)
SHARING = 50  # At least one rule in so many has the big rule's account and destination.
LENDERS = 2  # Cells from which a borrowing dataset has its files.
LEAD = 3  # A dataset is made this long before its first upload.
PATTERNS = 10_007  # Of owner and stores, in the archive. A prime, so that every cell gets them all.
SCOPE = "mix"
PRODUCTION = ".PhPy8EG_A14_ttbar_hdamp258p75_nonallhad.e8514_s4162_r14622_p5855"  # A file's name then has over 110.
PAUPER = "pauper"  # An account whose quota is too small for any rule.
PARTS = ("uploads", "rules", "lookups", "losses", "big", "hang", "check", "trace")
_GOLDEN = (math.sqrt(5) - 1) / 2


class Shape(Struct, frozen=True):
    """The defaults of the first five are those of the specification."""

    duration: int = 300
    lifetime: int = OLDEST  # Of a rule, once its last file is there. A shorter one leaves less time for its copies.
    big: int = 3_000_000
    stores: int = 30
    accounts: int = 4000
    k: float = 10
    files: int = 1_000_000  # Besides the big rule's.
    dataset_size: int = 1000
    seed: int = 1
    large: bool = False  # Kestrel treats every file as it does one of real size.
    settling: bool = False  # Stores settle for ten minutes, as real ones do. So no spare copy can go during a run.
    borrowing: bool = False  # A third of the datasets that get rules have their files from other cells.
    fresh_sums: bool = False  # The stores are declared to read a file for each checksum that they give.
    real: bool = False  # The model of a real grid. See real.py.
    tenfold: bool = False  # With wider links, and more copies in flight.
    readers: bool = False  # With a reader at each site.
    trusted: bool = False  # The operator vouches for dCache's and EOS's syncs.
    mishaps: bool = False  # With power cuts and rot.
    packed: bool = False  # The archive is loaded packed, under names of real length.
    grids: int = 1  # So many stores share each rank. One stand-in has one machine, which a very high K would fill.
    encore: int = 0  # Seconds more of the same load, for a fault. They are reported apart.
    without: tuple[str, ...] = ()

    @property
    def open_for(self):
        """How long a dataset takes uploads."""
        return min(self.lifetime, OLDEST) / 2 if self.real else self.lifetime / 2

    @property
    def window(self):
        """The measured seconds. They begin once rules expire as fast as they are made."""
        first = math.ceil(LEAD + self.open_for + self.lifetime + 2)
        first = max(first, math.ceil(1.25 * self.lifetime)) if self.real else first
        return range(first, first + self.duration)

    @property
    def oldest(self):
        """Seconds after which work that is not done is taken never to be."""
        return max(OLDEST, self.lifetime / 2) if self.real else OLDEST

    @property
    def end(self):
        """The load stays on while the last measured rules have their time."""
        return (
            self.window.stop
            + (2 * OLDEST if self.real else RULE_LIMIT)
            + (self.encore and self.encore + 2 * RULE_LIMIT)
        )

    def departures(self):
        """The ways in which a run of this shape falls short of the specification."""
        full = Shape()
        least = {"duration": "seconds", "big": "files under the big rule", "stores": "stores", "accounts": "accounts"}
        found = [
            f"{getattr(self, field):,} {noun}, not {getattr(full, field):,}"
            for field, noun in least.items()
            if getattr(self, field) < getattr(full, field)
        ]
        found += [f"rules that live {self.lifetime} s, not {REAL_LIFETIME}"] * (
            self.real and self.lifetime < REAL_LIFETIME
        )
        found += [f"the load of each store shared by {self.grids}"] * (self.grids > 1)
        found += ["judged by its promises alone"] * self.mishaps
        found += ["the operator's word on syncs"] * self.trusted
        found += ["stores that settle, so no deletions"] * self.settling
        return found + [f"without {part}" for part in self.without]


class Rule(Struct, frozen=True, gc=False):
    """One more copy of a dataset, for a while."""

    id: str
    at: float
    account: str
    scope: str
    dataset: str
    store: str
    complete: float  # When the last of its files is due.
    expires: float
    files: int = 0  # Of a background dataset.
    source: str | None = None  # For an open dataset, the store that takes its uploads.


class Loss(Struct):
    at: float  # When a reader comes across it.
    dataset: Dataset  # Its one file is lost at its first store.
    path: str = ""


class Archive(Struct):
    """The datasets that no run changes. They follow from their numbers, so a larger archive takes no more room."""

    naming: str  # A format for the number.
    datasets: int
    patterns: list[Dataset]  # They take turns.

    def __len__(self):
        return self.datasets

    def __iter__(self):
        return self.share(0, 1)

    def share(self, turn, turns):
        return map(self.dataset, range(turn, self.datasets, turns))

    def dataset(self, number):
        return self.patterns[number % len(self.patterns)]._replace(name=self.naming % number)


class Scenario(Struct):
    shape: Shape
    stores: list[str]  # The busiest first, as in every list here.
    accounts: list[str]
    archive: Archive
    popular: list[Dataset]
    big: Dataset
    big_rule: Rule
    rules: list[Rule]
    streams: list[list[Rule]]  # Each is a series of open datasets, with one taking uploads at any time.
    losses: list[Loss]

    @property
    def hung(self):
        return None if "hang" in self.shape.without else self.stores[2]

    @property
    def fresh(self):
        """The background that is new in each run."""
        return [*self.popular, *(loss.dataset for loss in self.losses), self.big]

    @property
    def background(self):
        return [*self.archive, *self.fresh]

    @property
    def files(self):
        return len(self.archive) * self.shape.dataset_size + sum(dataset.files for dataset in self.fresh)

    @property
    def expiring(self):
        return [*self.rules, *itertools.chain(*self.streams)]

    def needs_hung(self, work):
        """A background file has two sources, so only a new file or a lost one can depend on a single store."""
        stores = work.dataset.stores if isinstance(work, Loss) else (work.store, work.source or work.store)
        return self.hung in stores


class Urn:
    """Draws items by weight. Without weights the law is Zipf's, with exponent 1."""

    def __init__(self, items, weights=None):
        self._items = items
        self._edges = list(itertools.accumulate(weights or (1 / rank for rank in range(1, len(items) + 1))))

    def at(self, fraction):
        return self._items[bisect(self._edges, fraction * self._edges[-1])]

    def draw(self, chance):
        return self.at(chance.random())

    def pair(self, chance):
        first = self.draw(chance)
        while (second := self.draw(chance)) == first:
            pass
        return first, second


def arrivals(chance, rate, second):
    """Random moments within one second. Their number is fixed, so that every run offers exactly its K."""
    return sorted(second + chance.random() for _ in range(int(rate * (second + 1)) - int(rate * second)))


def size_shares():
    """The power law over SIZES whose mean is FILES_A_RULE."""
    low, high = 0.0, 3.0
    while high - low > 1e-9:
        exponent = (low + high) / 2
        weights = [size**-exponent for size in SIZES]
        mean = sum(size * weight for size, weight in zip(SIZES, weights, strict=True)) / sum(weights)
        low, high = (exponent, high) if mean > FILES_A_RULE else (low, exponent)
    return [weight / sum(weights) for weight in weights]


def account_names(shape):
    return [f"mix{number:04d}" for number in range(shape.accounts)]


def scope_of(account):
    return f"user.{account}"


def draw(shape, stores):
    return _Drawing(shape, stores).scenario()


def archive(shape, stores):
    """That of `draw`, without the time that its traffic takes to draw."""
    return _Drawing(shape, stores).datasets()[1]


class _Drawing:
    def __init__(self, shape, stores):
        self.shape, self.store_names, self.account_names = shape, stores, account_names(shape)
        self.stores = Urn(stores, [1 / (rank // shape.grids + 1) for rank in range(len(stores))])
        self.accounts = Urn(self.account_names)
        self.chance = random.Random(shape.seed)
        self.run = secrets.token_hex(4)  # Names and ids are new in each run, whatever the seed.

    def datasets(self):
        popular = self._popular()
        # A packed archive cannot grow, so its size must not follow K.
        return popular, self._archive(self.shape.files - sum(one.files for one in popular if not self.shape.packed))

    def scenario(self):
        shape, stores, owner = self.shape, self.store_names, self.account_names[0]
        popular, archive = self.datasets()
        big = Dataset(self._name("big", 0), 0 if "big" in shape.without else shape.big, (stores[1], stores[3]), owner)
        big_rule = Rule(secrets.token_hex(16), LEAD, owner, SCOPE, big.name, stores[0], LEAD, shape.end + 5, big.files)
        rules = list(self._rules(popular, big_rule))
        if shape.borrowing:
            popular[::3] = [dataset._replace(lenders=LENDERS) for dataset in popular[::3]]
        streams = [] if "uploads" in shape.without else [self._stream(n) for n in range(max(30, round(3 * shape.k)))]
        losses = [
            Loss(at, self._dataset(self._name("lost", number), 1, self.chance))
            for number, at in enumerate(self._times("losses", COPIES / COPIES_A_LOSS))
        ]
        return Scenario(shape, stores, self.account_names, archive, popular, big, big_rule, rules, streams, losses)

    def _name(self, kind, number):
        return self._dressed(f"{kind}.{self.run}.{number:08d}.physics_Main.deriv.DAOD_PHYS")

    def _dressed(self, name):
        """A real grid's names are longer, and their files' sizes follow from their beginning."""
        return (
            f"{synthetic.LIFELIKE}{name}.PhPy8EG_A14_ttbar_hdamp258p75.e8514_s4162_r14622" if self.shape.real else name
        )

    def _dataset(self, name, files, chance):
        return Dataset(name, files, self.stores.pair(chance), self.accounts.draw(chance))

    def _times(self, part, rate):
        seconds = () if part in self.shape.without else range(LEAD, self.shape.end)
        return [at for second in seconds for at in arrivals(self.chance, rate * self.shape.k, second)]

    def _archive(self, files):
        """No run changes these, so later runs on the same cluster need not load them again."""
        shape, chance = self.shape, random.Random(0)
        naming = self._dressed(f"data.{shape.stores}.{shape.accounts}.{shape.dataset_size}.%08d.physics_Main.merge.AOD")
        naming += PRODUCTION * shape.packed
        count = max(0, math.ceil(files / shape.dataset_size))
        patterns = [self._dataset("", shape.dataset_size, chance) for _ in range(min(count, PATTERNS))]
        return Archive(naming, count, patterns)

    def _popular(self):
        """A tenth of the catalogue up to a million files, and at least twice what the rules use at one time."""
        needed = 2 * RULES * self.shape.k * (self.shape.lifetime + OLDEST)
        count = max(needed, min(self.shape.files / 10, 1e6) / FILES_A_RULE)
        sizes = [s for s, share in zip(SIZES, size_shares(), strict=True) for _ in range(10 + round(count * share))]
        self.chance.shuffle(sizes)
        return [self._dataset(self._name("user", number), size, self.chance) for number, size in enumerate(sizes)]

    def _rules(self, popular, big_rule):
        """The dataset is drawn last, and again if a copy could already be at the store."""
        sizes = Urn(SIZES, size_shares())
        datasets = {size: Urn([dataset for dataset in popular if dataset.files == size]) for size in SIZES}
        gone_at = defaultdict(float)
        offset = self.chance.random()
        for number, at in enumerate(self._times("rules", RULES)):
            size = sizes.at((offset + number * _GOLDEN) % 1)  # Spread evenly, so that a short run has the mean too.
            account, store = self.accounts.draw(self.chance), self.stores.draw(self.chance)
            if number % SHARING == 0:
                account, store = big_rule.account, big_rule.store
            for tries in itertools.count():
                if tries < 1000:
                    dataset = datasets[size].draw(self.chance)
                else:  # In a small run, a busy store may have them all.
                    popular.append(dataset := self._dataset(self._name("user", len(popular)), size, self.chance))
                if store not in dataset.stores and gone_at[dataset.name, store] < at:
                    break
            expires = at + self.shape.lifetime
            gone_at[dataset.name, store] = expires + (10 * OLDEST if self.shape.real else OLDEST) + RULE_LIMIT
            yield Rule(secrets.token_hex(16), at, account, SCOPE, dataset.name, store, at, expires, size)

    def _stream(self, number):
        shape, rules = self.shape, []
        opens, closes = LEAD, LEAD + self.chance.random() * shape.open_for
        while opens < shape.end:
            account, (source, store) = self.accounts.draw(self.chance), self.stores.pair(self.chance)
            name = self._name(f"mc{number}", len(rules))
            where = account, scope_of(account), name, store
            rules.append(Rule(secrets.token_hex(16), opens - LEAD, *where, closes, closes + shape.lifetime, 0, source))
            opens, closes = closes, closes + shape.open_for
        return rules
