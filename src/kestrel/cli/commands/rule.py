import json
import time
from datetime import timedelta
from itertools import islice

import click
import msgspec

from kestrel.cli import cli, connect, output, threats
from kestrel.cli.arguments import DID, DURATION
from kestrel.cli.progress import Progress
from kestrel.cli.root import Exit
from kestrel.client.records import Rule, RuleProgress
from kestrel.model.directory import SHORT_ID as SHORT_ID
from kestrel.model.names import Did
from kestrel.model.units import format_duration

STATES = "ok", "replicating", "stuck", "suspended", "waiting_approval"
STILL_OPEN = "Its DID, or something beneath, is still open."

timeout_option = click.option("--timeout", type=DURATION, help="Give up waiting after this long, with exit code 75.")


@cli.group()
def rule() -> None:
    """State how many copies you want, and where.

    Wherever a rule's ID is asked for, its first four or more digits will do.
    """


@rule.command("list")
@click.argument("did", type=DID, metavar="[DID]", required=False)
@click.option("--account", help="Whose rules. Without a DID, the default is your own.")
@click.option("--all", "everyone", is_flag=True, help="Everyone's rules.")
@click.option("--state", type=click.Choice(STATES, case_sensitive=False))
@click.option("--limit", type=click.IntRange(min=1), help="Stop after this many.")
def list_rules(did: Did | None, account: str | None, everyone: bool, state: str | None, limit: int | None) -> None:
    """List your rules, or those on a DID."""
    client = connect()
    if not (did or account or everyone):
        account = client.whoami()
    rules = client.rules(did, account=account, state=state and state.upper())
    output.listing(
        islice(rules, limit),
        ["id", "did", "account", "copies", "where", "state", "done", "size", "expires"],
        lambda one: [
            one.id[:SHORT_ID],
            one.did,
            one.account,
            one.copies,
            one.where,
            one.state,
            f"{one.ok:,}/{one.ok + one.replicating + one.stuck:,}",
            output.size(one.bytes),
            output.when(one.expires_at),
        ],
        empty="No rules.",
    )
    if next(rules, None):
        output.warn(f"There are more: this is only the first {limit:,}.")


@rule.command()
@click.argument("rule_id", metavar="ID")
def show(rule_id: str) -> None:
    """Show a rule and how far it has got."""
    output.show(connect().rule(connect().rule_id(rule_id)), _describe)


def _describe(one: Rule) -> None:
    output.fields(
        {
            "Rule": one.id,
            "Wants": f"{output.plural(one.copies, 'copy', 'copies')} of {one.did} at {one.where}",
            "Clauses": None if one.wish == f"{one.copies} of {one.where}" else one.wish,
            "Media": f"{one.tapes} on tape, {one.copies - one.tapes} on disk" if one.tapes else None,
            "Heirs": f"{', '.join(one.heirs)}, for drained stores" if one.heirs else None,
            "State": one.state,
            "Paused": one.paused or None,
            "Rebalancing": f"off {', '.join(one.rebalancing)}" if one.rebalancing else None,
            "Why": one.error,
            "File copies": f"{one.ok:,} verified, {one.replicating:,} on their way, {one.stuck:,} stuck",
            "Size": output.size(one.bytes),
            "Account": one.account,
            "Grouping": one.grouping,
            "Activity": one.activity,
            "Locked": one.locked or None,
            "Comment": one.comment,
            "Meta": None if one.meta is None else json.dumps(one.meta, ensure_ascii=False),
            "Made": output.when(one.created_at),
            "Expires": f"{output.when(one.expires_at)}, on {one.expires_at:%F %R} UTC" if one.expires_at else "never",
            "Then": f"{one.did} is ERASED" if one.erases else None,
        }
    )
    if one.state not in ("OK", "WAITING_APPROVAL"):
        output.say(f"\nTo see what it waits for: kestrel rule explain {one.id[:SHORT_ID]}")


@rule.command()
@click.argument("rule_id", metavar="ID")
@click.option("--closed", is_flag=True, help="Also wait until its DID and everything beneath are closed.")
@timeout_option
def wait(rule_id: str, closed: bool, timeout: timedelta | None) -> None:
    """Wait until a rule is OK.

    A stuck rule is waited for too, since Kestrel keeps trying.
    """
    wait_and_show(connect().rule_id(rule_id), timeout, {}, closed=closed)


def wait_and_show(rule_id: str, timeout: timedelta | None, result: dict[str, object], *, closed: bool = False) -> None:
    """Shows progress, and then `result` with the rule's last state. Exits if the time runs out."""
    started = time.monotonic()
    with Progress("Verified", unit="copies") as line:

        def watch(now: RuleProgress) -> None:
            line.note = f"{now.state}: {now.error}" if now.error else ""
            if closed and now.state == "OK" and not now.complete:
                line.note = STILL_OPEN
            line.expect(now.ok + now.replicating + now.stuck, now.bytes)
            line.reach(now.ok, now.bytes_ok)

        last = connect().wait(
            rule_id, closed=closed, timeout=None if timeout is None else timeout.total_seconds(), watch=watch
        )
    waited = format_duration(timedelta(seconds=time.monotonic() - started))
    text = (
        f"Rule {rule_id[:SHORT_ID]} is {last.state} after {waited}: {last.ok:,} of "
        f"{output.plural(last.ok + last.replicating + last.stuck, 'file copy', 'file copies')} verified."
    )
    unclosed = closed and last.state == "OK" and not last.complete
    text = output.inline(f"{text} {STILL_OPEN if unclosed else last.error or ''}".rstrip())
    output.show(msgspec.structs.asdict(last) | result | {"id": rule_id}, text)
    if last.state != "OK":
        output.warn(f"Kestrel carries on. To see what it waits for: kestrel rule explain {rule_id[:SHORT_ID]}")
    if last.state != "OK" or unclosed:
        click.get_current_context().exit(Exit.TRY_AGAIN)


@rule.command()
@click.argument("rule_id", metavar="ID")
@click.option("--dry-run", is_flag=True, help="Only say what would be removed.")
def remove(rule_id: str, dry_run: bool) -> None:
    """End a rule.

    Copies that no other rule wants are deleted, but not a file's last copy. That goes later if it is in scratch space.
    """
    client = connect()
    one = client.rule(client.rule_id(rule_id))
    erased = threats.to_be_erased(one.did, beneath=True, but_for=one.id)
    rest = "".join(f"\n{line}" for line in erased) or f" {threats.last_copies()}"
    if not dry_run:
        client.remove_rule(one.id)
    output.show(
        {"id": one.id, "removed": not dry_run} | ({"threats": erased} if erased else {}),
        f"{'Would remove' if dry_run else 'Removed'} rule {one.id[:SHORT_ID]}: "
        f"{output.plural(one.copies, 'copy', 'copies')} of {one.did} at {one.where}, {output.size(one.bytes)}.\n"
        f"Copies that no other rule wants go.{rest}",
    )
