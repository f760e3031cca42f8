"""Starts a throw-away cluster and does Kestrel's main job on it, with the commands that a scientist would type.

After each step it reads the stores' folders itself, so that no claim rests on Kestrel's word.
"""

import hashlib
import json
import os
import random
import shlex
import shutil
import subprocess
import sys
import tempfile
import textwrap
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import click

DATASET = "demo:run7"
FILES = 24
PATIENCE = 120
KESTREL = [sys.executable, "-m", "kestrel"]


def step(title: str, story: str) -> None:
    if sys.stdout.isatty():
        time.sleep(1.5)  # Time to read the last step.
    click.secho(f"\n{title}", bold=True)
    click.echo(textwrap.fill(story, 100) + "\n")


def kestrel(line: str) -> None:
    click.secho(f"$ kestrel {line}", fg="cyan")
    if subprocess.run([*KESTREL, *shlex.split(line)]).returncode:
        raise click.ClickException("That command failed.")


def ask(line: str) -> list[dict]:
    return json.loads(subprocess.check_output([*KESTREL, *shlex.split(line), "--json"]))


def soon(holds: Callable[[], object]) -> bool:
    give_up = time.monotonic() + PATIENCE
    while not holds():
        if time.monotonic() > give_up:
            return False
        time.sleep(0.2)
    return True


def confirm(claim: str, true: bool) -> None:
    if not true:
        raise click.ClickException(f"This should be true, and is not: {claim}")
    click.secho(f"  [checked on disk] {claim}", fg="green")


def contents(folder: Path) -> dict[Path, str]:
    """The SHA-256 of each file, other than those that are deleted while we look."""
    found = {}
    for path in folder.rglob("*"):
        try:
            found[path] = hashlib.sha256(path.read_bytes()).hexdigest()
        except (IsADirectoryError, FileNotFoundError):
            continue
    return found


class Disks:
    """The stores' folders, seen from behind Kestrel's back."""

    def __init__(self, originals: Path) -> None:
        self.roots = {one["name"]: Path(one["root"]) for one in ask("ps") if one["role"] == "store"}
        self.originals = Counter(contents(originals).values())

    def copies(self, *folders: Path) -> Counter[str]:
        return Counter(digest for folder in folders for digest in contents(folder).values())

    def complete(self, store: str) -> bool:
        return self.copies(self.roots[store]) == self.originals

    def empty(self, store: str) -> bool:
        return not self.copies(self.roots[store])

    def one_of_each(self) -> bool:
        return self.copies(*self.roots.values()) == self.originals


def rule_at(where: str) -> str:
    return next(rule["id"][:12] for rule in ask(f"rule list {DATASET}") if where in rule["where"])


def start() -> None:
    step(
        "1. Start a cluster",
        "PostgreSQL, the API, the daemons and eight stand-in stores, each a process of its own, talking TLS. "
        "The first run also downloads PostgreSQL.",
    )
    click.secho("$ kestrel up --detach", fg="cyan")
    subprocess.run(
        [*KESTREL, "up", "--detach", f"--until-exit-of={os.getpid()}"], stdout=subprocess.DEVNULL, check=True
    )
    kestrel("store list")


def upload() -> Disks:
    step("2. Upload files", "A copy counts only once Kestrel itself has asked the store for its size and checksum.")
    Path("run7").mkdir()
    for number in range(FILES):
        Path(f"run7/events-{number:02}.dat").write_bytes(random.randbytes(random.randint(1_000_000, 3_000_000)))
    kestrel(f"upload run7 --to GENEVA_DISK --dataset {DATASET}")
    disks = Disks(Path("run7"))
    confirm(f"Geneva holds all {FILES} files, byte for byte.", disks.complete("GENEVA_DISK"))
    return disks


def replicate(disks: Disks) -> None:
    step("3. State a rule", "Say what you want. Kestrel picks the stores, which copy from each other, and checks them.")
    kestrel(f"rule add {DATASET} --copies 2 --where 'type=disk&continent=asia' --wait --timeout {PATIENCE}s")
    confirm("Tokyo and Mumbai each hold every file.", disks.complete("TOKYO_DISK") and disks.complete("MUMBAI_DISK"))
    kestrel(f"rule list {DATASET}")


def lose_and_repair(disks: Disks) -> None:
    step("4. Lose a file", "A disk in Tokyo drops a file. A reader there gets it from elsewhere, and reports the loss.")
    victim = min(contents(disks.roots["TOKYO_DISK"]))
    click.secho(f"$ rm {victim.relative_to(Path.cwd())}", fg="cyan")
    victim.unlink()
    confirm("Tokyo is one file short.", not disks.complete("TOKYO_DISK"))
    kestrel(f"download {DATASET} --to analysis --site tokyo")
    confirm("The reader has every file.", disks.copies(Path("analysis")) == disks.originals)
    confirm("Tokyo has been sent a new copy, and is whole again.", soon(lambda: disks.complete("TOKYO_DISK")))
    kestrel(f"rule wait {rule_at('asia')} --timeout {PATIENCE}s")


def expire(disks: Disks) -> None:
    step("5. Let the rules end", "Copies that no rule wants are deleted, but never the last copy of a file.")
    kestrel(f"rule update {rule_at('asia')} --lifetime 2s")
    confirm(
        "The rule has expired, and its spare copies in Asia are gone.",
        soon(lambda: disks.empty("TOKYO_DISK") and disks.empty("MUMBAI_DISK")),
    )
    kestrel(f"rule update {rule_at('GENEVA')} --lifetime 1s")
    held = soon(lambda: ask("quota list")[0]["held"] == sum(path.stat().st_size for path in Path("run7").iterdir()))
    kestrel(f"rule list {DATASET}")
    kestrel("quota list")
    confirm("With no rule left, the last copy of each file is held, and still there.", held and disks.one_of_each())
    kestrel("check")


def farewell(command: str) -> None:
    step("Now with your own files", "That cluster is gone. This one keeps running, and keeps its data in ./.kestrel:")
    for line in (
        "export KESTREL_DIR=$PWD/.kestrel",
        f"{command} up --detach",
        f"{command} upload PATH... --to GENEVA_DISK --dataset demo:mine",
        f"{command} rule add demo:mine 'two copies on disk in Asia' --wait",
        f"{command} dashboard --link",
        f"{command} down",
    ):
        click.secho(f"  {line}", fg="cyan")
    click.echo("\ndocs/guide.md takes it from there.")


@click.command()
def main() -> None:
    """Watch Kestrel upload, copy, repair and clean up."""
    program = os.path.relpath(Path(sys.executable).with_name("kestrel"))
    folder = Path(tempfile.mkdtemp(prefix="kestrel-demo-")).resolve()
    os.chdir(folder)
    os.environ["KESTREL_DIR"] = str(folder / "cluster")
    os.environ["KESTREL_CORES"] = "1"  # One process of each kind, however large the machine.
    try:
        start()
        disks = upload()
        replicate(disks)
        lose_and_repair(disks)
        expire(disks)
    except (click.ClickException, subprocess.CalledProcessError) as error:
        raise click.ClickException(f"{error} The logs are in {folder}/cluster/logs.") from None
    finally:
        subprocess.run([*KESTREL, "down"], capture_output=True)
    shutil.rmtree(folder)
    farewell(program)


if __name__ == "__main__":
    main()
