from datetime import datetime
from typing import Any
from uuid import uuid4

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import DID, confirm, yes_option
from kestrel.cli.root import Exit
from kestrel.client import route
from kestrel.model.erasure import WHAT_GOES
from kestrel.model.files import DidKind
from kestrel.model.names import Did


@cli.command()
@click.argument("did", type=DID, metavar="[DID]", required=False)
@click.option("--undo", is_flag=True, help="Cancel the erasure, and state the rules that it ended again.")
@click.option(
    "--list", "listing", is_flag=True, help="Only show the erasures under way: yours, or a DID's and its members'."
)
@click.option("--account", help="With --list: whose erasures.")
@click.option("--dry-run", is_flag=True, help="Show what would go and which rules would end, and change nothing.")
@yes_option
def erase(did: Did | None, undo: bool, listing: bool, account: str | None, dry_run: bool, yes: bool) -> None:
    """Erase a dataset, container or file for good, last copies included.

    Your rules on it end at once, unless they are locked. The erasure waits for every other rule that covers it. Then
    comes a window (the setting erasure.window) in which you can undo it. It asks first, so a script needs --yes.
    """
    if (listing and undo) or (not listing and (account or not did)):
        raise click.UsageError("Give a DID to erase, a DID and --undo, or --list.")
    if dry_run and (listing or undo):
        raise click.UsageError("--dry-run goes with neither --undo nor --list.")
    client = connect()
    if listing or not did:
        query = {"did": str(did), "beneath": True} if did else {"account": account or client.whoami()}
        output.listing(
            client.stream("GET", "/v1/erasures", query=query),
            ["did", "cause", "stage", "next step", "waits for"],
            lambda one: [one["did"], one["cause"], one["stage"], output.when(one["due"]), "; ".join(one["waits_for"])],
            empty="Nothing is being erased.",
        )
    elif undo:
        _undo(did)
    elif dry_run:
        foreseen = client.post(route("v1", "erasures", *did), dry_run=True)
        output.show(foreseen, f"{_foretell(foreseen)}\nNothing was changed.")
    else:
        seen = {}
        if not yes:
            foreseen = client.post(route("v1", "erasures", *did), dry_run=True)
            confirm(f"{_foretell(foreseen)}\nErase it?", yes, final=True)
            seen = {"seen": foreseen["seen"]} if "seen" in foreseen else {}  # Kestrel 0.6 gives none.
        output.show(client.post(route("v1", "erasures", *did), id=uuid4().hex, **seen), _describe)


def _foretell(erasure: dict[str, Any]) -> str:
    kind = DidKind(erasure["type"])
    size = f"{output.plural(erasure['files'], 'file')}, {output.size(erasure['bytes'])}"
    lines = [f"This would erase the {kind} {erasure['did']}{f' ({size})' * (kind is not DidKind.CONTAINER)}."]
    lines += [WHAT_GOES[kind], *(f"It would end rule {rule}." for rule in erasure["ended_rules"])]
    lines += [f"It would wait for {one}." for one in erasure["waits_for"]]
    if not erasure["waits_for"]:
        lines.append(f"It could be undone until {datetime.fromisoformat(erasure['due']):%Y-%m-%d %H:%M} UTC.")
    return "\n".join(lines)


def _describe(erasure: dict[str, Any]) -> None:
    did = erasure["did"]
    for rule in erasure["ended_rules"]:
        output.say(f"Ended rule {rule}.")
    if erasure["ended_rules"]:
        output.say("Copies that no other rule wants go now, unless they are on tape or the last of their file.")
    if erasure["waits_for"]:
        output.say(f"The erasure of {did} waits for:\n" + "\n".join(f"  {one}" for one in erasure["waits_for"]))
    else:
        due = datetime.fromisoformat(erasure["due"])
        output.say(f"{did} will be erased for good {output.when(due)}, at {due:%Y-%m-%d %H:%M} UTC.")
    output.say(f"{WHAT_GOES[DidKind(erasure['type'])]}\nTo undo it: kestrel erase {did} --undo")


def _undo(did: Did) -> None:
    undone = connect().delete(route("v1", "erasures", *did))
    if threats := undone["threats"]:
        lines = [f"The erasure of {did} is undone, but it is not safe yet."] if undone["cancelled"] else []
        lines += threats
    else:
        lines = [f"{did} will not be erased." if undone["cancelled"] else f"{did} was not being erased."]
    for rule in undone["restored_rules"]:
        endless = f' Its "delete after" had run out, so it has no end now. See: kestrel rule update {rule} --lifetime'
        lines.append(f"Rule {rule} is back.{endless * (rule in undone.get('endless_rules', ()))}")
    output.show(undone, "\n".join(lines))
    for refusal in undone["refused_rules"]:
        output.warn(f"Could not state again the rule for {refusal}")
    if threats or undone["refused_rules"]:
        click.get_current_context().exit(Exit.FAILED)
