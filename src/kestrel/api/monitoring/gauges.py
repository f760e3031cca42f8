"""The cluster's state as Prometheus gauges. All come from the catalogue, so every API process gives the same."""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence

from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

import kestrel
from kestrel.decisions.reports.problems import KINDS, problems
from kestrel.model.audit import DarkState
from kestrel.model.measures import Inflow, Measures, Queue
from kestrel.model.node import ALL_ROLES, ROLES
from kestrel.model.stores import Store
from kestrel.model.tasks import Job

# The others are left out while a cell is silent.
_NO_TOTALS = {
    *("kestrel_problems", "kestrel_store_problems", "kestrel_deletion_paused", "kestrel_store_sick"),
    *("kestrel_store_downtime", "kestrel_store_draining", "kestrel_store_capacity_bytes"),
    *("kestrel_store_dark_files_held", "kestrel_store_last_audit_timestamp_seconds"),
}


class Gauges(Collector):
    def __init__(self, measures: Measures | None, totals: Sequence[Metric] = (), calls: Sequence[Metric] = ()) -> None:
        """None if the catalogue did not answer."""
        self._measures, self._totals, self._calls = measures, totals, calls

    def collect(self) -> Iterator[Metric]:
        yield _by("version", "build_info", "The version of the API process that answered.", {kestrel.__version__: 1})
        yield _gauge("catalogue_up", "Whether the catalogue can commit.", self._measures is not None)
        if self._measures:
            for group in (_problems, _whole, _work, _stores, _cells):
                for metric in group(self._measures):
                    if not self._measures.silent or group is _cells or metric.name in _NO_TOTALS:
                        yield metric
            yield from () if self._measures.silent else self._totals
            yield from self._calls


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"kestrel_{name}", meaning, value=value)


def _by(label: str, name: str, meaning: str, values: Mapping[str, float | None]) -> Metric:
    family = GaugeMetricFamily(f"kestrel_{name}", meaning, labels=[label])
    for key, value in values.items():
        if value is not None:
            family.add_metric([key], value)
    return family


def _problems(now: Measures) -> Iterator[Metric]:
    found = {problem.kind: problem for problem in problems(now)}
    labels = ["kind", "severity", "runbook"]
    kinds = GaugeMetricFamily(
        "kestrel_problems", "What `kestrel status` lists. All are 0 if all is well.", labels=labels
    )
    places = GaugeMetricFamily("kestrel_store_problems", "The same, at stores.", labels=["kind", "store"])
    for kind in (kind for kind in KINDS if kind.name in found or not now.silent):  # A silent cell may have any.
        kinds.add_metric([kind.name, kind.severity, kind.runbook], found[kind.name].count if kind.name in found else 0)
    counts: Counter[tuple[str, str]] = Counter()
    for problem in found.values():
        for case in problem.cases:
            if case.store:
                counts[problem.kind, case.store] += case.count
    for place, count in counts.items():
        places.add_metric(place, count)
    yield from (kinds, places)


def _whole(now: Measures) -> Iterator[Metric]:
    yield _gauge("catalogue_standbys", "Standbys that are connected to the primary.", now.server.standbys)
    yield _gauge("catalogue_bytes", "The catalogue's size on disk.", now.server.bytes)
    yield _gauge("catalogue_oldest_transaction_seconds", "It holds back vacuum.", now.server.oldest_transaction)
    yield _gauge("catalogue_xid_age", "Transactions since the oldest unfrozen row.", now.server.xid_age)
    yield _gauge("deletion_paused", "Whether all deletion is paused.", now.deletion_paused)
    yield _gauge("rules_stuck", "Rules that are stuck.", now.stuck_rules)
    yield _gauge("files_lost", "Registered files with no available replica.", sum(one.files for one in now.lost))
    yield _gauge("held_files", "Last copies that no rule wants, and those that waiting rules keep.", now.held.files)
    yield _gauge("held_bytes", "Their size.", now.held.bytes)


def _work(now: Measures) -> Iterator[Metric]:
    roles = ALL_ROLES if now.cells else ROLES
    running = Counter(worker.role for worker in now.workers)
    yield _by("role", "processes", "Processes with a live heartbeat.", {role: running[role] for role in roles})
    arrears = {role: max((one.arrears for one in now.workers if one.role == role), default=0) for role in roles}
    yield _by("role", "arrears_files", "Ordinary work that waits for the busiest process, and for no store.", arrears)
    queues = {job.value: Queue(job, 0, 0, 0) for job in Job} | {queue.job: queue for queue in now.queues}
    yield _by("queue", "queue_files", "Files that wait for work.", {job: q.files for job, q in queues.items()})
    yield _by("queue", "queue_bytes", "Their size.", {job: q.bytes for job, q in queues.items()})
    ages = {job: queue.oldest_seconds for job, queue in queues.items()}
    yield _by("queue", "queue_oldest_seconds", "The age of the oldest work.", ages)


def _stores(now: Measures) -> Iterator[Metric]:
    def each(name: str, meaning: str, value: Callable[[Store], float | None]) -> Metric:
        return _by("store", f"store_{name}", meaning, {store.name: value(store) for store in now.grid.stores.values()})

    def inflow(store: Store) -> Inflow:
        return now.inflows.get(store.id, Inflow())

    yield each("sick", "Whether a breaker has tripped.", lambda s: s.sick)
    yield each("downtime", "Whether it is in scheduled downtime.", lambda s: s.in_downtime(now.time))
    yield each("draining", "Whether it is being drained.", lambda s: s.draining)
    yield each("capacity_bytes", "Its capacity, if it has one and is no cache.", lambda s: None if s.cache else s.limit)
    yield each("used_bytes", "Its replicas in any state.", lambda s: now.stored[s.id].used_bytes)
    yield each("available_files", "Its available replicas.", lambda s: now.stored[s.id].files)
    yield each("copies_per_second", "Verified copies to it in the last minute.", lambda s: inflow(s).files)
    yield each("copied_bytes_per_second", "Their bytes.", lambda s: inflow(s).bytes)
    yield each("failed_copies_per_second", "Failed copies to it in the last minute.", lambda s: inflow(s).failed)
    for name, field, meaning in (
        ("awaited_files", "awaited", "Files that have been asked for, and are still on tape."),
        ("staged_files", "staged", "Recalled files that wait in its buffer to be copied."),
        ("staged_bytes", "staged_bytes", "Their bytes."),
        ("files_per_second", "files_a_second", "Verified copies from it in the last minute."),
        ("bytes_per_second", "bytes_a_second", "Their bytes."),
    ):
        tapes = {
            one.name: getattr(now.recalls[id_], field) for id_, one in now.grid.stores.items() if id_ in now.recalls
        }
        yield _by("store", f"recall_{name}", meaning, tapes)
    held = {audit.store: audit.dark.get(DarkState.HELD, 0) for audit in now.survey.audits}
    yield _by("store", "store_dark_files_held", "Dark files whose clean-up waits for an operator.", held)
    judged = {
        audit.store: now.grid.timeline.to_wall(audit.last_judged.judged_at).timestamp()
        for audit in now.survey.audits
        if audit.last_judged and audit.last_judged.judged_at
    }
    yield _by("store", "store_last_audit_timestamp_seconds", "When a dump of it was last judged.", judged)


def _cells(now: Measures) -> Iterator[Metric]:
    def each(name: str, meaning: str, value: Callable[[Measures], float]) -> Metric:
        return _by("cell", f"cell_{name}", meaning, {str(cell): value(own) for cell, own in now.answering.items()})

    def each_by(label: str, name: str, meaning: str, values: Callable[[Measures], Mapping[str, float]]) -> Metric:
        family = GaugeMetricFamily(f"kestrel_cell_{name}", meaning, labels=["cell", label])
        for cell, own in now.answering.items():
            for key, value in values(own).items():
                family.add_metric([str(cell), key], value)
        return family

    yield _by("cell", "cell_up", "Whether it can commit.", {str(cell): bool(own) for cell, own in now.cells.items()})
    yield each("bytes", "Its size on disk.", lambda own: own.server.bytes)
    yield each("standbys", "Standbys that are connected to its primary.", lambda own: own.server.standbys)
    yield each("transactions_per_second", "Those that it has led lately.", lambda own: own.crossings.commits)
    yield each("crossings_per_second", "Those of them that included another cell.", lambda own: own.crossings.crossings)
    yield each("prepared", "Crossings that wait there for their leaders.", lambda own: own.crossings.prepared)
    yield each("oldest_prepared_seconds", "The age of the oldest.", lambda own: own.crossings.oldest_prepared)
    yield each_by("role", "processes", "Its live processes.", lambda own: Counter(one.role for one in own.workers))
    yield each_by("queue", "queue_files", "Files that wait there.", lambda own: {q.job: q.files for q in own.queues})
