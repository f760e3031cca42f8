"""The fault test. `run` does all on one machine; the other commands are its steps, for separate machines."""

import gc
import os
import shutil
import sys
from functools import partial
from itertools import chain
from pathlib import Path

import click

from tests.faults import clocks, floods, machine, report, schedule
from tests.faults.cases import CASES
from tests.faults.checker import judge
from tests.faults.deployment import read_layout, store_names, write_cluster_file
from tests.faults.history import History
from tests.faults.inflict import Inflicter
from tests.faults.layout import RUNS, groups_of
from tests.faults.local import CASE_LOAD, named_if_it_fails, run_case, run_here, whereabouts
from tests.faults.record import Fault, Recorder, read_record
from tests.support.cluster import Cluster

CALM_SECONDS = 25  # Users go on after the last fault, so that even a starved machine sees their stories end.
WIDE = "With the faults and stories of schedule.WIDE and WIDE_STORIES. A timed run has none of them."
PATH = click.Path(path_type=Path, resolve_path=True)
SETTINGS = click.option(
    "--set", "settings", multiple=True, callback=lambda _, __, pairs: dict(p.split("=") for p in pairs)
)


def _options(*decorators):
    def decorate(command):
        for decorator in reversed(decorators):
            command = decorator(command)
        return command

    return decorate


TIMED = click.option("--timed", is_flag=True, help="One fault at a time, small files and no dumps, to see their cost.")
RESTORED = click.option("--restored", is_flag=True, help="For the second time, after a restore.")
OF_A_RUN = _options(
    click.option("--seed", required=True),
    click.option("--seconds", default=120.0),
    click.option("-k", default=1.0, help="The load, in multiples of the daily mix's uploads and look-ups."),
    click.option("--without", multiple=True, help="A kind of fault, a part, catalogue, services, stores or outside."),
    click.option("--sick", is_flag=True, help="Add machines that are sick but alive. With --timed, only those."),
    click.option("--lost-site", is_flag=True, help="End with the loss of two catalogue machines, and a take-over."),
    click.option("--lost-cell", type=int, metavar="N", help="End with the loss of that cell, and its restore."),
    TIMED,
)
OF_A_MACHINE = _options(
    click.argument("folder", type=PATH),
    click.argument("record", type=PATH),
    click.option("--cluster", type=PATH, required=True, help="The cluster file."),
    click.option("--client", type=PATH, required=True, help="The rucio.cfg that `kestrel deploy` wrote."),
)


@click.group(help=__doc__)
def main():
    pass


@main.command()
@click.argument("folder", type=PATH)
@OF_A_RUN
@SETTINGS
@click.option("--wide/--narrow", default=True, help=WIDE)
@click.option("--cells", default=1, type=click.IntRange(1, 20), help="Each has five machines. Births are random.")
@click.option("--distance", default=0, metavar="MS", help="The round trip to one catalogue and one service machine.")
@click.option("--plant", help="A bug from planted/sitecustomize.py.")
@click.option("--patience", default=240.0, help="Seconds in which the cluster must come to rest.")
def run(folder, **options):
    """Start a cluster in a new folder, run the test and judge it. A breach leaves the cluster's data there."""
    with named_if_it_fails(folder):
        sound = _judge(run_here(folder, **options), 0, options["timed"])
    if not sound:
        sys.exit(whereabouts(folder))
    shutil.rmtree(folder / "home")


@main.command("case")
@click.argument("name", type=click.Choice(list(CASES)))
@click.argument("folder", type=PATH)
@click.option("--seed", default="1", help="Of the load. The faults are always the same.")
@click.option("-k", default=CASE_LOAD)
def case_command(name, folder, **options):
    """Like `run`, with one of the staged faults of cases/ in place of the drawn ones."""
    with named_if_it_fails(folder):
        try:
            run_case(folder, name, **options)
        finally:  # Lost writes can break a run off, and its record then says why.
            sound = _judge(folder / "record", 0, False, CASES[name])
    if not sound:
        sys.exit(whereabouts(folder))
    shutil.rmtree(folder / "home")


@main.command()
@click.argument("folder", type=PATH)
@click.option("--catalogue", required=True, help="Three hosts, with commas between.")
@click.option("--services", required=True)
@click.option("--lookups", required=True, help="One host, whose API is only asked questions.")
@click.option("--stores", required=True)
@click.option("--cell", "cells", nargs=2, multiple=True, help="One more cell: its three hosts, then its daemons'.")
@SETTINGS
@TIMED
def describe(folder, cells, settings, timed, **groups):
    """Write the cluster file for `kestrel deploy`."""
    hosts = chain((groups[group] for group in RUNS), *cells)
    layout = {group: each.split(",") for group, each in zip(groups_of(1 + len(cells)), hosts, strict=True)}
    print(write_cluster_file(folder, layout, settings, {"postgres": 5433}, timed=timed))


@main.command()
@OF_A_MACHINE
@OF_A_RUN
@click.option("--start", type=float, required=True, help="In Unix time, the same on every machine.")
@click.option("--system-clock", is_flag=True, help="Skew sets this machine's real clock.")
@click.option("--wide/--narrow", default=False, help=WIDE)
@click.option("--bucket", is_flag=True, hidden=True)
@click.option("--case", hidden=True, callback=lambda _, __, name: name and CASES[name])
def play(
    folder,
    record,
    cluster,
    client,
    seed,
    seconds,
    k,
    without,
    sick,
    lost_site,
    lost_cell,
    timed,
    start,
    system_clock,
    wide,
    bucket,
    case,
):
    """On every machine: its faults and, at a site, its users. Run it again after a power loss."""
    here, layout = Cluster(folder), read_layout(cluster)
    without = [*without, *schedule.OUTSIDE * ("outside" in without), *schedule.WIDE_STORIES * (timed or not wide)]
    plan = schedule.one_at_a_time if timed else partial(schedule.draw, seed, wide=wide)
    faults = plan(layout, seconds, without, sick=sick)
    faults = faults if timed else schedule.with_long_absences(faults, seed, layout, seconds, without)
    faults = schedule.ending_with_a_lost_site(faults, seed, layout, seconds) if lost_site else faults
    faults = faults if lost_cell is None else schedule.ending_with_a_lost_cell(faults, layout, seconds, lost_cell)
    faults = case.faults(layout) if case else faults
    set_clock = clocks.system_clock(record) if system_clock else clocks.file_clock(os.environ.get("SKEWED_CLOCK"))
    until = start + seconds + CALM_SECONDS
    terms = {"timed": timed, "without": without, "bucket": bucket, "signs_in_again": lost_cell == 0}
    users = machine.start_users(here, layout, client, record, k=k, seed=seed, until=until, **terms)
    if floods.FLOOD not in without and (store := store_names(layout)[0]) in here.stores:
        users.append(floods.start(store, client, record, seed=seed, began=start, seconds=seconds))
    if case and case.story and here.stores:
        users.append(machine.start_story(case.story, here, layout, client, record, seed=seed, start=start))
    Inflicter(here, layout, Recorder(record, "faults"), set_clock).run(faults, start, timed=timed)
    for process in users:
        process.join()
    sys.exit(any(process.exitcode for process in users))


@main.command()
@OF_A_MACHINE
@click.option("--patience", default=240.0)
@RESTORED
@click.option("--lost-cell", is_flag=True, hidden=True)
def census(record, client, patience, restored, lost_cell, **_):
    """At every site, after the play: wait for rest, and ask about everything."""
    if restored:
        return machine.census_after_restore(client, record, patience)
    return machine.census(client, record, patience, lost_cell)


@main.command()
@OF_A_MACHINE
@click.option("--patience", default=240.0)
def feeds(record, client, patience, **_):
    """At every site, after all have done the census: read the rest of the events."""
    machine.read_feeds_again(client, record, patience)


@main.command()
@OF_A_MACHINE
@RESTORED
def gather(folder, record, restored, **_):
    """At every site, after all have done the census: add the stores' logs and disks to the record."""
    machine.gather(Cluster(folder), record, restored=restored)


@main.command()
@_options(*map(click.argument, ["record", "kind", "part", "host"]))
@_options(click.argument("began", type=float), click.argument("seconds", type=float))
def note(record, **fault):
    """Add a fault that was inflicted from outside, such as a power loss."""
    Recorder(record, "faults").write(Fault(**fault))


@main.command("judge")
@click.argument("record", type=PATH)
@click.option("--slack", default=0.0, help="Seconds by which the sites' clocks may differ.")
@click.option("--timed", is_flag=True, help="Show what each fault cost.")
def judge_command(record, slack, timed):
    """Check a folder that holds every machine's record. Exits with 1 on a breach."""
    sys.exit(0 if _judge(record, slack, timed) else 1)


def _judge(record, slack, timed, case=None):
    gc.disable()  # Millions of objects and no garbage: collecting would take most of the time.
    history = History(read_record(record), slack)
    report.print_verdict(history, verdict := judge(history))
    if timed:
        report.print_costs(history)
    if unreached := case and case.unreached(history, verdict):
        print(f"\nThe case did not come about. Its record lacks: {'; '.join(unreached)}")
    return not (verdict.breaches or unreached) and bool(history.calls["check"])


main()
