import time
from pathlib import Path
from urllib.parse import urlsplit

import click

from kestrel.cli import cli, connect, failures, output, threats
from kestrel.cli.arguments import DID
from kestrel.cli.progress import Progress
from kestrel.client import Client, manifest
from kestrel.client.batches import batches
from kestrel.client.partly_done import partly_done
from kestrel.model.errors import InvalidObject, ServiceUnavailable
from kestrel.model.names import Did


@cli.command()
@click.argument("file", metavar="MANIFEST", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--at", "store", metavar="STORE", required=True, help="Where the files lie.")
@click.option("--dataset", type=DID, help="The dataset that they join. It is made if need be.")
@click.option("--no-rule", is_flag=True, help="Do not give the dataset a rule at this store.")
@click.option("--account", help="Who owns the new files, the dataset and its rule.  [default: yours]")
@click.option("--prefix", help="What the paths have in front of the store's root, if not its URL.")
@click.option("--dry-run", is_flag=True, help="Only list what the manifest says.")
def register(
    file: Path, store: str, dataset: Did | None, no_rule: bool, account: str | None, prefix: str | None, dry_run: bool
) -> None:
    """Register files that already lie at a store, without moving a byte.

    The manifest is a table with the heading did,path,bytes,adler32. Without a did, a file is named by its path, in the
    dataset's scope. Each file is checked at the store before it is listed. Repeat the command to resume.
    """
    client, started = connect(), time.monotonic()
    if not dry_run:
        click.get_current_context().with_resource(manifest.keeping_the_rest(client, store))
    if not file.is_file():
        raise InvalidObject("The manifest is read twice, so it must be a file and not a pipe.")
    reading = (file, dataset.scope if dataset else None, [prefix] if prefix else _roots(client, store))
    total = sum(1 for _ in manifest.read_manifest(*reading))  # A bad line is found before anything is changed.
    if not total:
        raise InvalidObject(f"{file.name} has a heading, and no files below it.")
    if dry_run:
        entries_read = (entry._asdict() for entry in manifest.read_manifest(*reading))
        output.listing(entries_read, manifest.Entry._fields[:4], lambda entry: list(entry.values())[:4])
        return
    rule_owed = dataset and client.prepare_dataset(dataset, store, not no_rule, account)
    if dataset:
        threats.warn_before_filling(dataset)
    new = size = 0
    failed: dict[str, str] = {}
    passing = True
    with Progress("Registering", total) as progress, partly_done("Some files may have been registered"):
        for batch in batches(manifest.read_manifest(*reading), manifest.AT_ONCE):
            entries = [entry._replace(dataset=str(dataset) if dataset else None) for entry in batch]
            for entry, is_new, error in manifest.register(client, store, entries, account):
                new, size = new + is_new, size + is_new * entry.bytes
                if error:
                    failed[f"{entry.did} at {entry.path}"] = error.message
                    passing &= isinstance(error, ServiceUnavailable)
            progress.advance(len(batch))
    if dataset and rule_owed and len(failed) < total:
        client.add_owed_rule(dataset, store, account)
    skipped = total - new - len(failed)
    output.show(
        {"store": store, "registered": new, "bytes": size, "skipped": skipped, "failed": failed},
        f"Verified and registered {output.moved(new, size, started)} at {store}."
        + (f" {skipped:,} already registered." if skipped else ""),
    )
    failures.exit_if_any(
        failed, "Those were left as they are. Repeating the command tries only them again.", passing=passing
    )


def _roots(client: Client, store: str) -> list[str]:
    """The ways in which a full path or URL may spell the store's root."""
    url = client.store(store)["url"]
    return [url, url.replace("https", "davs", 1), urlsplit(url).path]
