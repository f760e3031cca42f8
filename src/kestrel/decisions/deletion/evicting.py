"""The order in which a cache gives up replicas: dataset by dataset, so that few are left incomplete."""

from collections.abc import Mapping
from datetime import timedelta

Unused = Mapping[int, timedelta]  # By file: for how long its cached replica has not been used.


def coldest_first(datasets: Mapping[int, Unused]) -> list[int]:
    """A dataset is used when any of its files is."""
    return sorted(datasets, key=lambda id_: (-min(datasets[id_].values()), id_))


def within(files: Unused, last: int | None) -> list[int]:
    """`last` is the file by which the next eviction finds what is left of the dataset."""
    return sorted(files, key=lambda id_: (id_ == last, -files[id_], id_))
