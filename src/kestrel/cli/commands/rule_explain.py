from datetime import timedelta
from typing import Any

import click

from kestrel.cli import connect, output
from kestrel.cli.commands.rule import SHORT_ID, rule
from kestrel.client import route
from kestrel.model.rules import shown_state
from kestrel.model.units import format_duration

MOST_GROUPS = 20


@rule.command()
@click.argument("rule_id", metavar="ID")
def explain(rule_id: str) -> None:
    """Say what a rule is waiting for, and who can act."""
    client = connect()
    output.show(client.get(route("v1", "rules", client.rule_id(rule_id), "explanation")), _describe)


def _describe(why: dict[str, Any]) -> None:
    total = output.plural(why["ok"] + why["unfinished"], "file copy", "file copies")
    state = shown_state(why["state"], paused=why.get("paused", False))
    output.say(f"Rule {why['id'][:SHORT_ID]} is {state}: {why['ok']:,} of {total} verified.")
    if why["pending"]:
        output.say("More copies are still being worked out.")
    if why["stuck_since"] and why["state"] != "OK":
        output.say(f"It first got stuck {output.when(why['stuck_since'])}. Kestrel keeps trying.")
    if why["seconds_left"]:
        left = format_duration(timedelta(seconds=max(1, why["seconds_left"])))
        output.say(f"About {left} left{' for what is not stuck' * (why['state'] == 'STUCK')}, at the recent rate.")
    for group in why["groups"][:MOST_GROUPS]:
        where = f" for {group['store']}" if group["store"] else ""
        output.heading(
            f"{output.plural(group['files'], 'file')} ({output.size(group['bytes'])}){where}: {group['cause']}"
        )
        on_return = "as soon as the store is back" if group["at_fault"] else None
        output.fields(
            {
                "Since": output.when(group["since"]),
                "Rate": group.get("rate") and f"{output.size(round(group['rate']))}/s",
                "Limit": group.get("limit"),
                "Expected start": output.when(group.get("expected_start")),
                "At fault": group["at_fault"],
                "Error": group["error"],
                "Attempts": group["attempts"] or None,
                "Next attempt": output.when(group["next_attempt"]) or on_return,
                "Who can act": group["who_can_act"],
            }
        )
    if more := why["groups"][MOST_GROUPS:]:
        output.say(f"\nAnd {output.plural(len(more), 'smaller group')}, which --json shows.")
