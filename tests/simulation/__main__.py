"""Plays seeded stories on the whole system in virtual time, and fails if any breaks an invariant."""

import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from tests.mutations.table import MUTATIONS
from tests.simulation.runs import STEPS, Runs
from tests.simulation.terms import THEMES


def numbers(context: click.Context, parameter: click.Parameter, text: str) -> list[int]:
    try:
        spans = [(int(first), int(last or first)) for first, _, last in (one.partition("-") for one in text.split(","))]
    except ValueError:
        spans = []
    if not spans or not all(0 < first <= last for first, last in spans):
        raise click.BadParameter("give numbers from 1 up, as in 7 or 1-200 or 1,3.")
    return sorted({number for first, last in spans for number in range(first, last + 1)})


@click.command(help=__doc__)
@click.option("--seeds", default="1-8", show_default=True, callback=numbers)
@click.option("--cells", default="1,3", show_default=True, callback=numbers, help="Each seed is played on each.")
@click.option("--steps", default=STEPS, show_default=True, type=click.IntRange(0))
@click.option("--theme", "themes", multiple=True, type=click.Choice(list(THEMES)), help="In place of the seed's own.")
@click.option("--jobs", default=2, show_default=True, type=click.IntRange(1), help="Each takes a core.")
@click.option("--twice", is_flag=True, help="Also fail unless a second run is the same.")
@click.option("--without", type=click.Choice(list(MUTATIONS)), metavar="MUTATION", help="Take out this safety check.")
@click.option("--first", is_flag=True, help="Start no more seeds once one has failed.")
@click.option("--keep", is_flag=True, help="Keep the logs of the seeds that pass too.")
def main(seeds, cells, steps, themes, jobs, twice, without, first, keep) -> None:
    (folder := Path(tempfile.mkdtemp(prefix="kestrel-sim-"))).chmod(0o755)  # PostgreSQL may run as another user.
    runs, seen, failed, played = Runs(folder, MUTATIONS.get(without)), Counter(), [], []

    def play(seed: int, count: int) -> None:
        if first and failed:
            return
        outcome, *kept = runs.play(seed, count, steps, themes)
        faults = outcome.breaches[:3]
        if twice:
            again, second = runs.play(seed, count, steps, themes, f"{kept[0].name}-again")
            faults += ["the second run differs: compare the traces"] * (again != outcome)
            kept.append(second)
        line = f"seed {seed:<4} cells {count}  {outcome.seconds:4.0f} s  {outcome.digest[:12]}"
        click.echo("\n    ".join([f"{line}  FAILED, see {kept[0]}/log", *faults]) if faults else f"{line}  ok")
        played.append(outcome)
        failed.extend(faults[:1])
        for one in () if faults or keep else kept:
            shutil.rmtree(one)

    with ThreadPoolExecutor(jobs) as pool:
        list(pool.map(play, *zip(*((seed, count) for seed in seeds for count in cells), strict=True)))
    for outcome in played:
        seen.update(outcome.seen)
    click.echo(", ".join(f"{what}: {count}" for what, count in sorted(seen.items())))
    click.echo(f"{len(played) - len(failed)} of {len(played)} passed.{f' See {folder}.' * keep}")
    for spare in (folder / "empty", folder / "src") if failed or keep else (folder,):
        shutil.rmtree(spare, ignore_errors=True)
    sys.exit(bool(failed))


if __name__ == "__main__":
    main()
