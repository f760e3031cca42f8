import sys
from itertools import islice
from typing import IO, Any

import click

from kestrel.cli import cli, connect, output, threats
from kestrel.cli.arguments import DID, dids_given, from_file_option
from kestrel.cli.commands.search import list_matches
from kestrel.client import route
from kestrel.model.names import Did

MOST_ERASURES = 100


@cli.group()
def dataset() -> None:
    """Group files into datasets."""


@dataset.command()
@click.argument("did", type=DID, metavar="DID")
@click.option("--container", is_flag=True, help="Make a container, which holds datasets and other containers.")
@click.option("--monotonic", is_flag=True, help="Nothing can ever be detached from it.")
def create(did: Did, container: bool, monotonic: bool) -> None:
    """Make an empty, open dataset."""
    kind = "container" if container else "dataset"
    connect().post(route("dids", *did), {"type": kind.upper(), "statuses": {"monotonic": True} if monotonic else None})
    output.show({"did": str(did), "type": kind.upper()}, f"Made the {kind} {did}.")


@dataset.command("list")
@click.argument("pattern", metavar="[SCOPE[:PATTERN]]", required=False)
def list_datasets(pattern: str | None) -> None:
    """List datasets and containers.

    In a pattern, * stands for any text. Without a scope, your own scopes are listed.
    """
    client = connect()
    scope, _, name = (pattern or "").partition(":")
    scopes = [scope] if scope else client.get(route("accounts", client.whoami(), "scopes"))
    list_matches(scopes, "collection", {"name": name or "*"}, empty="No datasets.")


@dataset.command()
@click.argument("did", type=DID, metavar="DID")
def show(did: Did) -> None:
    """Show a dataset's size, its stores and its rules."""
    client = connect()
    found = client.get(route("dids", *did), dynamic_depth="FILE")
    held = client.get(route("replicas", *did, "datasets")) if found["type"] == "DATASET" else []
    read = client.get(route("v1", "collections", *did, "reads")) if found["type"] == "DATASET" else {}
    result = {
        "did": str(did),
        "type": found["type"],
        "owner": found.get("account"),
        "open": found.get("open"),
        "files": found["length"],
        "bytes": found["bytes"],
        "at_most": found.get("at_most", False),
        "reads": read.get("reads"),
        "read_at": read.get("read_at"),
        "stores": {one["rse"]: one["available_length"] for one in held},
        "rules": list(client.rules(did)),
        "erasures": list(
            islice(client.stream("GET", "/v1/erasures", query={"did": str(did), "beneath": True}), MOST_ERASURES)
        ),
    }
    output.show(result, _describe)


def _describe(found: dict[str, Any]) -> None:
    output.fields(
        {
            found["type"].title(): found["did"],
            "Owner": found["owner"],
            "Open": found["open"],
            "Files": f"at most {found['files']:,}" if found["at_most"] else found["files"],
            "Size": "at most " * found["at_most"] + output.size(found["bytes"]),
            "Reads": found["reads"],
            "Last read": output.when(found["read_at"]),
        }
    )
    if found["stores"]:
        output.say()
        rows = [[store, files, files == found["files"]] for store, files in sorted(found["stores"].items())]
        output.table(["store", "files", "complete"], rows)
    output.say()
    output.table(
        ["rule", "account", "copies", "where", "state", "expires"],
        [
            [one.id, one.account, one.copies, one.where, one.state, output.when(one.expires_at)]
            for one in found["rules"]
        ],
        empty="It has no rule of its own.",
    )
    if found["erasures"]:
        what = "It" if any(one["did"] == found["did"] for one in found["erasures"]) else "Some of its data"
        output.say(f"\n{what} is to be erased. To see when: kestrel erase --list {found['did']}")


@dataset.command()
@click.argument("did", type=DID, metavar="DID")
@click.option("--names", is_flag=True, help="Only their DIDs, one a line, as --from-file takes them.")
def files(did: Did, names: bool) -> None:
    """List the files of a dataset or container."""
    if names and not output.wants_json():
        sys.stdout.writelines(f"{file.did}\n" for file in connect().files(did))
        return
    output.listing(
        connect().files(did),
        ["file", "size", "adler32"],
        lambda file: [file.did, output.size(file.bytes), file.adler32],
        empty="No files.",
    )


@dataset.command()
@click.argument("parent", type=DID, metavar="DATASET")
@click.argument("children", type=DID, metavar="[DID...]", nargs=-1)
@from_file_option
def attach(parent: Did, children: tuple[Did, ...], from_file: IO[str] | None) -> None:
    """Add files to a dataset, or datasets to a container."""
    given = dids_given(children, from_file)
    connect().attach(parent, given)
    _tell({"did": str(parent), "attached": len(given)}, f"Attached {len(given):,} to {parent}.", given)


def _tell(result: dict[str, Any], text: str, children: list[Did]) -> None:
    lines = threats.to_each(children)
    output.show(result | ({"threats": lines} if lines else {}), "\n".join([text, *lines]))


@dataset.command()
@click.argument("parent", type=DID, metavar="DATASET")
@click.argument("children", type=DID, metavar="[DID...]", nargs=-1)
@from_file_option
def detach(parent: Did, children: tuple[Did, ...], from_file: IO[str] | None) -> None:
    """Take files out of a dataset, or datasets out of a container.

    That erases nothing. But a file goes with its other datasets if all are to be erased, and the answer says so.
    """
    given = dids_given(children, from_file)
    count = connect().detach(parent, given)
    earlier = f" The first {len(given) - count:,} were not in it." if count < len(given) else ""
    _tell({"did": str(parent), "detached": count}, f"Detached {count:,} from {parent}.{earlier}", given)


@dataset.command()
@click.argument("did", type=DID, metavar="DID")
def close(did: Did) -> None:
    """Close a dataset, so that no more files join it."""
    connect().close_dataset(did)
    output.show({"did": str(did), "open": False}, f"Closed {did}.")
