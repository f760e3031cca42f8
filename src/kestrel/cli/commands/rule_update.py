from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import Any

import click
import msgspec

from kestrel.cli import connect, output
from kestrel.cli.arguments import confirm, sentence_argument
from kestrel.cli.commands.rule import SHORT_ID, rule, timeout_option
from kestrel.cli.commands.rule_add import check_options, confirm_deleting, report, term_options
from kestrel.client import route
from kestrel.client.records import Placement, Rule
from kestrel.model.errors import UnsupportedOperation
from kestrel.model.units import parse_duration

_CLEARING = {"lifetime": "forever", "weight": "none", "source": "none"}


@rule.command()
@click.argument("rule_id", metavar="ID")
@sentence_argument
@click.option("--lifetime", metavar="DURATION", help="Counted from now, or `forever`.")
@term_options
def update(
    rule_id: str, sentence: str | None, wait: bool, timeout: timedelta | None, yes: bool, **options: Any
) -> None:
    """Change a rule. It keeps its id, and new copies are made before old ones go.

    A sentence replaces its copies, stores and lifetime. --weight and --source also take `none`.
    It asks before --lifetime brings a "delete after" forward, so a script needs --yes for that.
    """
    check_options(sentence, wait, timeout, options)
    given = {name: value for name, value in (options | {"sentence": sentence}).items() if value is not None}
    if given.keys() == {"dry_run"}:
        raise click.UsageError("Say what to change.")
    _change(
        rule_id, given | {name: None for name, word in _CLEARING.items() if given.get(name) == word}, wait, timeout, yes
    )


@rule.command()
@click.argument("rule_id", metavar="ID")
@click.argument("expression", required=False)
@click.option("--where", "--to", "where", metavar="EXPRESSION", help="The same as the argument.")
@click.option("--dry-run", is_flag=True, help="Show the stores, the bytes and the quota, and change nothing.")
@click.option("--wait", is_flag=True, help="Wait until the rule is OK.")
@timeout_option
def move(
    rule_id: str, expression: str | None, where: str | None, dry_run: bool, wait: bool, timeout: timedelta | None
) -> None:
    """Move a rule's copies to other stores. It keeps its id, and new copies are made before old ones go."""
    if (expression is None) == (where is None):
        raise click.UsageError("Name the new stores, once.")
    change = {"where": expression or where, "dry_run": dry_run}
    check_options(None, wait, timeout, change)
    _change(rule_id, change, wait, timeout)


@rule.command()
@click.argument("rule_id", metavar="ID")
def pause(rule_id: str) -> None:
    """Begin no more of a rule's copies, but for repairs. It keeps what it has, and its lifetime runs on."""
    _set_paused(rule_id, True)


@rule.command()
@click.argument("rule_id", metavar="ID")
def resume(rule_id: str) -> None:
    """Let a paused rule go on."""
    _set_paused(rule_id, False)


def _set_paused(rule_id: str, paused: bool) -> None:
    rule_id = connect().rule_id(rule_id)
    connect().put(route("v1", "rules", rule_id), {"paused": paused})
    output.show({"id": rule_id, "paused": paused}, f"Rule {rule_id[:SHORT_ID]} {'is paused' if paused else 'goes on'}.")


def _change(rule_id: str, change: dict[str, Any], wait: bool, timeout: timedelta | None, yes: bool = False) -> None:
    client = connect()
    rule_id = client.rule_id(rule_id)

    def put(**more: object) -> Placement:
        return msgspec.convert(client.put(route("v1", "rules", rule_id), change | more), Placement)

    if yes or change["dry_run"]:
        placed = put()
    elif change.get("lifetime"):
        placed = _give_lifetime(rule_id, change["lifetime"], put)
    else:
        seen = confirm_deleting(change.get("sentence"), yes, lambda: put(dry_run=True))
        placed = put(seen=seen) if seen else put()
    headline = f"{'Would change' if change['dry_run'] else 'Changed'} rule {rule_id[:SHORT_ID]}."
    if "lifetime" in change:
        headline += f" It ends in {change['lifetime']}." if change["lifetime"] else " It never ends."
        if change["lifetime"] and (now := client.rule(rule_id)).erases:
            headline += f" Then {now.did} is ERASED."
    report(placed, headline, change["dry_run"], wait, timeout)


def _give_lifetime(rule_id: str, lifetime: str, put: Callable[..., Placement], looks: int = 5) -> Placement:
    """Whether to ask also rests on what it sees. If that changes and nobody was asked, it looks again."""
    seen, old = put(dry_run=True).seen, connect().rule(rule_id)
    if asks := _is_erased_sooner(old, parse_duration(lifetime)):
        confirm(f'The rule says "delete after", so {old.did} would be ERASED in {lifetime}. Go on?', False, final=True)
    try:
        return put(seen=seen) if seen else put()
    except UnsupportedOperation as refusal:
        if asks or looks == 1 or not refusal.details.get("outdated"):
            raise
    return _give_lifetime(rule_id, lifetime, put, looks - 1)


def _is_erased_sooner(old: Rule, length: timedelta) -> bool:
    """A lifetime of 0 ends the rule, and cancels its erasure."""
    return bool(old.erases and length and not (old.expires_at and old.expires_at <= datetime.now(UTC) + length))
