import math
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Any, cast

import click
import msgspec

from kestrel.cli import connect, output, threats
from kestrel.cli.arguments import DID, DURATION_TEXT, confirm, sentence_argument, will_ask, yes_option
from kestrel.cli.commands.rule import SHORT_ID, rule, timeout_option, wait_and_show
from kestrel.client import route
from kestrel.client.records import Placement
from kestrel.model.errors import DuplicateRule
from kestrel.model.names import Did
from kestrel.model.units import format_duration, parse_duration


def _meta(context: click.Context, option: click.Parameter, text: str | None) -> object:
    try:
        return msgspec.json.decode(text) if text and text.lstrip().startswith(("{", "[")) else text
    except (ValueError, RecursionError) as error:
        raise click.BadParameter(f"It begins like JSON, and is not: {error}") from None


def term_options(command: Callable[..., None]) -> Callable[..., None]:
    """The options that adding and changing a rule share."""
    groupings = click.Choice(["ALL", "DATASET", "NONE"], case_sensitive=False)
    for option in (
        yes_option,
        timeout_option,
        click.option("--wait", is_flag=True, help="Wait until the rule is OK."),
        click.option("--dry-run", is_flag=True, help="Show the stores, the bytes and the quota, and change nothing."),
        click.option("--meta", callback=_meta, help="A JSON object, or text, that the event rule.complete carries."),
        click.option("--comment"),
        click.option("--purge/--no-purge", default=None, help="Delete released copies even at caches."),
        click.option(
            "--locked/--unlocked",
            default=None,
            help="Protect the rule from removal and expiry. Only an administrator unlocks it.",
        ),
        click.option("--priority", type=click.IntRange(1, 5), help="5 is the most urgent, and 3 the default."),
        click.option("--activity", help="A label for the kind of work."),
        click.option("--source", metavar="EXPRESSION", help="Copy only from these stores."),
        click.option("--weight", metavar="ATTRIBUTE", help="Choose stores in proportion to this attribute."),
        click.option("--account", help="Whose quota pays, if not yours."),
        click.option("--grouping", type=groupings, help="What stays together."),
        click.option("--where", metavar="EXPRESSION", help="The stores, such as 'type=disk&continent=asia'."),
        click.option("--copies", type=click.IntRange(min=1), help="For a new rule, 1 unless given."),
    ):
        command = option(command)
    return command


def check_options(sentence: str | None, wait: bool, timeout: timedelta | None, options: dict[str, Any]) -> None:
    if options["dry_run"] and wait:
        raise click.UsageError("A dry run makes nothing to --wait for.")
    if timeout is not None and not wait:
        raise click.UsageError("--timeout goes with --wait. To end the rule after some time, use --lifetime.")
    if sentence is not None and any(options[name] is not None for name in ("where", "copies", "lifetime")):
        raise click.UsageError("A sentence says the copies, the stores and the lifetime, so give no option for them.")


def confirm_deleting(sentence: str | None, yes: bool, foresee: Callable[[], Placement]) -> str | None:
    """If it has asked, returns the name of the state that it showed."""
    if not (sentence and "delete" in sentence.lower() and will_ask(yes)):
        return None
    confirm("\n".join([*(foreseen := foresee()).understood, *foreseen.notes, "Go on?"]), yes)
    return foreseen.seen


def report(placed: Placement, headline: str, dry_run: bool, wait: bool, timeout: timedelta | None) -> None:
    lines = [headline, *(f"  {line}" for line in placed.understood), *placed.notes]
    if placed.stores:
        to_move = "at most " * placed.at_most + output.size(placed.bytes_to_move)
        lines.append(f"Stores: {', '.join(placed.stores)}, with {to_move} to move.")
    if left := [f"{output.size(size)} of {limit}" for limit, size in placed.quota_left.items() if size is not None]:
        lines.append(f"Quota left: {', '.join(left)}.")
    text, result = "\n".join(lines), msgspec.structs.asdict(placed)
    del result["seen"]
    if dry_run or placed.id is None:
        output.show(result, f"{text}\nNothing was changed.")
    elif wait:
        (output.warn if output.wants_json() else output.say)(text)
        wait_and_show(placed.id, timeout, result)
    else:
        output.show(result, f"{text}\nTo follow it: kestrel rule wait {placed.id[:SHORT_ID]}")


@rule.command()
@click.argument("did", type=DID, metavar="DID")
@sentence_argument
@click.option(
    "--lifetime", type=DURATION_TEXT, help="End the rule after this long. The last copy stays, except in scratch."
)
@click.option("--ask-approval", is_flag=True, default=None, help="Wait for that even if no store requires it.")
@term_options
def add(did: Did, sentence: str | None, wait: bool, timeout: timedelta | None, yes: bool, **options: Any) -> None:
    """Ask for copies of a file, dataset or container.

    Give --where, or a sentence such as "two copies on tape at different sites, one on disk in Asia, delete after
    180 days". If you own the data, "delete after" erases it, and at a terminal it asks first. "For 180 days" only ends
    the rule.
    """
    check_options(sentence, wait, timeout, options)
    if sentence is None and options["where"] is None:
        raise click.UsageError('Say where: give --where, or a sentence such as "two copies on disk".')
    state = partial(connect().add_rule, did, sentence=sentence, **options)
    try:
        placed = state(seen=confirm_deleting(sentence, yes or options["dry_run"], partial(state, dry_run=True)))
    except DuplicateRule as twin:
        if not (wait and twin.details.get("same_request")):
            raise
        # A wait that ran out has exit code 75, which asks for the same command again.
        earlier = connect().rule(str(twin.details["rule"]))
        lifetime = timedelta(seconds=cast(float, twin.details.get("lifetime", 0)))
        if twin.details.get("renew"):
            connect().put(route("v1", "rules", earlier.id), {"renew": sentence})
            earlier = connect().rule(earlier.id)
        elif lifetime and earlier.expires_at and earlier.expires_at < datetime.now(UTC) + lifetime:
            # This may be a later job, which counts on the whole lifetime.
            connect().put(route("v1", "rules", earlier.id), {"lifetime": f"{math.ceil(lifetime.total_seconds())}s"})
            earlier = connect().rule(earlier.id)
        ends = f"ends {output.when(earlier.expires_at)}" if earlier.expires_at else "never ends"
        nothing_new = Placement(earlier.id, [], 0, 0, 0, notes=threats.to_be_erased(did, beneath=True))
        report(nothing_new, f"Rule {earlier.id} was stated so before, and {ends}.", False, wait, timeout)
        return
    if options["dry_run"]:
        placed.id = None
    subject = f"Rule {placed.id} {'asks to keep' if placed.waits else 'keeps'}" if placed.id else "Would keep"
    if sentence is None:
        until = f", for {format_duration(parse_duration(options['lifetime']))}" if options["lifetime"] else ""
        copies = output.plural(options["copies"] or 1, "copy", "copies")
        headline = f"{subject} {copies} of {did} at {options['where']}{until}."
    else:
        headline = f"{subject} {did}:"
    report(placed, headline, options["dry_run"], wait, timeout)
