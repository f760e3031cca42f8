"""Takes each safety check out of a copy of the tree, and fails unless its test passes before and fails after."""

import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import pytest

from tests.mutations.table import MUTATIONS, ROOT, Mutation


def run_test(test: str, mutation: Mutation | None = None) -> subprocess.CompletedProcess[str]:
    with tempfile.TemporaryDirectory(prefix="kestrel-mutant-") as name:
        (copy := Path(name)).chmod(0o755)  # PostgreSQL runs as another user if we are root.
        for folder in ("src", "tests", "benchmarks"):
            shutil.copytree(ROOT / folder, copy / folder, ignore=shutil.ignore_patterns("__pycache__"))
        shutil.copy(ROOT / "pyproject.toml", copy)
        (copy / ".git").symlink_to(ROOT / ".git")  # Some tests read the releases.
        if mutation:
            (copy / "src/kestrel" / mutation.file).write_text(mutation.applied())
        argv = [sys.executable, "-m", "pytest", "-qx", "--tb=short", f"--basetemp={copy / 'tmp'}", f"tests/{test}"]
        environment = os.environ | {"PYTHONPATH": str(copy / "src")}
        return subprocess.run(argv, cwd=copy, env=environment, capture_output=True, text=True)


@click.command(help=__doc__)
@click.argument("names", nargs=-1, type=click.Choice(list(MUTATIONS)))
@click.option("--jobs", default=2, show_default=True)
def main(names: tuple[str, ...], jobs: int) -> None:
    chosen = {name: MUTATIONS[name] for name in names or MUTATIONS}
    missed = 0
    with ThreadPoolExecutor(jobs) as pool:
        sound = {test: pool.submit(run_test, test) for test in {one.caught_by for one in chosen.values()}}
        mutated = {name: pool.submit(run_test, one.caught_by, one) for name, one in chosen.items()}
        for name, one in chosen.items():
            before, after = sound[one.caught_by].result(), mutated[name].result()
            if before.returncode:
                verdict = f"UNKNOWN: its test fails anyway\n{before.stdout}{before.stderr}"
            elif (
                after.returncode != pytest.ExitCode.TESTS_FAILED or f"FAILED tests/{one.caught_by}" not in after.stdout
            ):
                verdict = f"MISSED by {one.caught_by}\n{after.stdout}{after.stderr}"
            else:
                verdict = "caught"
            missed += verdict != "caught"
            click.echo(f"{name:35} {verdict}")
    click.echo(f"{len(chosen) - missed} of {len(chosen)} were caught.")
    sys.exit(bool(missed))


if __name__ == "__main__":
    main()
