import time
from datetime import timedelta
from pathlib import Path

import click

from kestrel.cli import cli, connect, failures, output, threats
from kestrel.cli.arguments import DID, DURATION, parallel_option
from kestrel.cli.progress import Progress
from kestrel.cli.root import Exit
from kestrel.client.records import Uploaded
from kestrel.model.names import Did


@cli.command()
@click.argument("paths", metavar="PATH...", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--to", "store", metavar="STORE", required=True, help="The store that takes the files.")
@click.option("--dataset", type=DID, required=True, help="The dataset that they join. It is made if need be.")
@click.option("--prefix", default="", help="Put this before each file's name, such as run7/.")
@click.option("--hidden", is_flag=True, help="In folders, also take what starts with a dot.")
@click.option(
    "--exclude",
    metavar="PATTERN",
    multiple=True,
    help="Leave out files and folders that match, such as '*.log' or tmp.",
)
@click.option("--rename", is_flag=True, help="Make unfit names fit: drop accents, and put _ for other characters.")
@click.option("--no-rule", is_flag=True, help="Do not give the dataset a rule at this store.")
@parallel_option
@click.option(
    "--timeout",
    type=DURATION,
    help="How long to wait for verification. Default: the store's settling time, 60s, and 2s for each MB in work.",
)
def upload(
    paths: tuple[Path, ...],
    store: str,
    dataset: Did,
    prefix: str,
    hidden: bool,
    exclude: tuple[str, ...],
    rename: bool,
    no_rule: bool,
    parallel: int,
    timeout: timedelta | None,
) -> None:
    """Upload files and folders into a dataset.

    The dataset gets a one-copy rule at the store. A file is named by its base name, and a folder's files by their
    paths within it. Exit code 0 means that every file is verified and saved. Repeat the command to resume.
    """
    threats.warn_before_filling(dataset)
    started = time.monotonic()
    with Progress("Uploading") as progress:
        done = connect().upload(
            paths,
            to=store,
            dataset=dataset,
            prefix=prefix,
            hidden=hidden,
            exclude=exclude,
            rename=rename,
            rule=not no_rule,
            workers=parallel,
            patience=None if timeout is None else timeout.total_seconds(),
            watcher=progress,
        )
    result = {
        "dataset": str(dataset),
        "store": store,
        "uploaded": len(done.sent),
        "bytes": done.size,
        "skipped": len(done.skipped),
        "left_out": done.left_out,
        "excluded": done.excluded,
        "renamed": {str(did): path for did, path in done.renamed.items()},
        "pending": sorted(map(str, done.pending)),
        "failed": (failed := {str(did): reason for did, reason in done.failed.items()}),
    }
    text = f"Uploaded and verified {output.moved(len(done.sent), done.size, started)} at {store}, in {dataset}."
    output.show(result, text + (f" {len(done.skipped):,} already there." if done.skipped else ""))
    _note_names(done)
    if done.pending:
        output.warn(
            f"{output.plural(len(done.pending), 'file')} written but not yet verified, saved or on tape. Kestrel "
            f"carries on by itself. Keep your own copies until they show in: kestrel replica list {dataset}"
        )
    failures.exit_if_any(
        failed,
        f"A name stands for one content throughout its scope. To use new names, add: --prefix {dataset.name}/"
        if done.names_taken
        else "Repeating the command sends only what is missing.",
        passing=done.unanswered == done.failed.keys(),
    )
    if done.pending:
        click.get_current_context().exit(Exit.TRY_AGAIN)


def _note_names(done: Uploaded) -> None:
    if done.left_out:
        output.warn(
            f"Left out {output.plural(len(done.left_out), 'name that starts', 'names that start')} with a dot, such as "
            f"{done.left_out[0]}. --hidden takes those too."
        )
    if done.excluded:
        output.warn(f"Excluded {output.plural(len(done.excluded), 'name')}, such as {output.inline(done.excluded[0])}.")
    if done.renamed:
        did, path = next(iter(done.renamed.items()))
        example = output.inline(f"{path} is {did}")
        output.warn(f"Renamed {output.plural(len(done.renamed), 'file')}: {example}. --json lists them.")
