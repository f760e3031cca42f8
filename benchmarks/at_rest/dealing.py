"""Which cell has each dataset of the archive. Every cell works that out alone, those of the directory too."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import chain

from benchmarks.background import Dataset, cut
from kestrel.model.directory import key_of_text

LARGEST = 10_000  # Files in a dataset. They differ only in their last four digits, and so are one family of keys.
_AT_ONCE = 100_000  # Datasets.


def family(scope, name):
    """The upper half of the keys of that dataset's files."""
    return key_of_text(f"{scope}:{Dataset(name, 0, ()).file(0)}") >> 32


def home(scope, name, cells):
    """Among billions of names a few share a key, and must share a cell. So the family decides."""
    return cells[(family(scope, name) % 2**32 * len(cells)) >> 32]


def processes(jobs):
    return ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn"))


def scan(pool, archive, pick, *arguments):
    """All that `pick(naming, *arguments, numbers)` finds in the archive."""
    if any(one.files > LARGEST for one in archive.patterns):
        raise ValueError(f"A dataset of a packed archive has at most {LARGEST:,} files.")
    work = partial(pick, archive.naming, *arguments)
    return list(chain.from_iterable(pool.map(work, cut(range(len(archive)), _AT_ONCE))))
