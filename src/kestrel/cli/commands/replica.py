from typing import IO

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import DID, dids_given, from_file_option
from kestrel.cli.root import Exit
from kestrel.client import route
from kestrel.client.records import FileReplicas
from kestrel.model.names import Did


@cli.group()
def replica() -> None:
    """See where files are, and report bad copies."""


@replica.command("list")
@click.argument("dids", type=DID, metavar="DID...", nargs=-1, required=True)
@click.option("--where", metavar="EXPRESSION", help="Only at these stores.")
@click.option("--all-states", is_flag=True, help="Also those that are being copied, are bad or are being deleted.")
def list_replicas(dids: tuple[Did, ...], where: str | None, all_states: bool) -> None:
    """List the verified copies of each file."""
    if len(dids) > 1:
        for did in dids:
            connect().get(route("dids", *did))  # A look-up of several names passes over those that do not exist.
    output.listing(
        connect().replicas(*dids, where=where, all_states=all_states),
        ["file", "size", "adler32", "stores"],
        lambda file: [file.did, output.size(file.bytes), file.adler32, _stores(file)],
        empty="No files.",
    )


@replica.command()
@click.argument("dids", type=DID, metavar="DID...", nargs=-1, required=True)
@click.option("--scheme", "schemes", metavar="SCHEME", multiple=True, help="Such as root. By default, https.")
@click.option("--where", metavar="EXPRESSION", help="Only at these stores.")
@click.option("--site", help="The reader's site, whose nearest store is preferred.")
def urls(dids: tuple[Did, ...], schemes: tuple[str, ...], where: str | None, site: str | None) -> None:
    """Print one signed URL for each file, from which a job can read it."""
    if len(dids) > 1:
        for did in dids:
            connect().get(route("dids", *did))
    body = {"dids": list(map(str, dids)), "schemes": schemes, "where": where, "site": site}
    files = connect().post("/v1/downloads", body)
    best = {file["did"]: next((one["url"] for one in file["sources"] if not one["tape"]), None) for file in files}
    found = {did: url for did, url in best.items() if url}
    output.show(found, "\n".join(found.values()))
    if missing := [did for did in best if did not in found]:
        away = {file["did"]: file.get("away", ()) for file in files}
        output.warn(
            f"No copy on disk can be read by {' or '.join(schemes) or 'https'} for "
            f"{output.plural(len(missing), 'file')}, such as {missing[0]}."
            + "".join(f" {why}." for why in sorted({why for did in missing for why in away[did]}))
        )
        click.get_current_context().exit(Exit.TRY_AGAIN if all(map(away.get, missing)) else Exit.FAILED)


@replica.command()
@click.argument("dids", type=DID, metavar="DID...", nargs=-1, required=True)
@click.option("--at", "store", metavar="STORE", required=True)
@click.option("--split", is_flag=True, help="Print as many as the files need: on each line a token, then its URLs.")
def token(dids: tuple[Did, ...], store: str, split: bool) -> None:
    """Print one token that reads all these files at a store, under their unsigned URLs.

    Give it to a job as BEARER_TOKEN. It has room for a few dozen files, so more need --split.
    """
    for did in dids if len(dids) > 1 else ():
        connect().get(route("dids", *did))
    body = {"dids": list(map(str, dids)), "store": store}
    if split:
        made = connect().post("/v1/downloads/tokens", body)
        output.show(made, "\n".join(" ".join([one["token"], *one["urls"].values()]) for one in made))
    else:
        made = [connect().post("/v1/downloads/token", body)]
        output.show(made[0], made[0]["token"])
    if missing := sum(one["missing"] for one in made):
        output.warn(f"{store} lacks {output.plural(missing, 'file')}, which the token cannot read.")
        click.get_current_context().exit(Exit.FAILED)


def _stores(file: FileReplicas) -> str:
    named = [store if state == "AVAILABLE" else f"{store} ({state.lower()})" for store, state in file.states.items()]
    return ", ".join(sorted(named)) or "none"


@replica.command()
@click.argument("dids", type=DID, metavar="[FILE...]", nargs=-1)
@click.option("--at", "store", metavar="STORE", required=True)
@click.option("--reason", required=True, help="What is wrong, for the history.")
@from_file_option
def bad(dids: tuple[Did, ...], store: str, reason: str, from_file: IO[str] | None) -> None:
    """Declare copies bad, so that they are made again from another store."""
    replicas = [did._asdict() | {"rse": store} for did in dids_given(dids, from_file)]
    answer = connect().post("/replicas/bad", {"replicas": replicas, "reason": reason})
    _conclude("Declared {} bad", len(replicas), store, [str(one) for refused in answer.values() for one in refused])


@replica.command()
@click.argument("dids", type=DID, metavar="[FILE...]", nargs=-1)
@click.option("--at", "store", metavar="STORE", required=True)
@click.option("--reason", help="What you saw, for the history.")
@from_file_option
def suspect(dids: tuple[Did, ...], store: str, reason: str | None, from_file: IO[str] | None) -> None:
    """Ask Kestrel to check copies at their store, and to repair those that fail."""
    replicas = [{"did": str(did), "store": store} for did in dids_given(dids, from_file)]
    answer = connect().post("/v1/suspects", {"replicas": replicas, "reason": reason})
    refused = [f"{one['did']}: {one['error']['ExceptionMessage']}" for one in answer if one["error"]]
    _conclude("Reported {}", len(replicas), store, refused)


def _conclude(did_what: str, asked: int, store: str, refused: list[str]) -> None:
    accepted = asked - len(refused)
    output.show(
        {"store": store, "accepted": accepted, "refused": refused},
        f"{did_what.format(output.plural(accepted, 'replica'))} at {store}.",
    )
    for reason in refused:
        output.warn(f"Refused: {reason}")
    if refused:
        click.get_current_context().exit(Exit.FAILED)
