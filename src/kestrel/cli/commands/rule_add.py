from datetime import timedelta

import click
import msgspec

from kestrel.cli import connect, output
from kestrel.cli.arguments import DID, DURATION_TEXT
from kestrel.cli.commands.rule import SHORT_ID, rule, timeout_option, wait_and_show
from kestrel.model.names import Did


@rule.command()
@click.argument("did", type=DID, metavar="DID")
@click.option("--copies", type=click.IntRange(min=1), default=1, show_default=True)
@click.option("--where", metavar="EXPRESSION", required=True, help="The stores, such as 'type=disk&continent=asia'.")
@click.option("--lifetime", type=DURATION_TEXT, help="End the rule after this long. The last copy stays.")
@click.option(
    "--grouping", type=click.Choice(["ALL", "DATASET", "NONE"], case_sensitive=False), help="What stays together."
)
@click.option("--account", help="Whose quota pays, if not yours.")
@click.option("--weight", metavar="ATTRIBUTE", help="Choose stores in proportion to this attribute.")
@click.option("--source", metavar="EXPRESSION", help="Copy only from these stores.")
@click.option("--activity", help="A label for the kind of work.")
@click.option("--priority", type=click.IntRange(1, 5), help="5 is the most urgent, and 3 the default.")
@click.option("--locked", is_flag=True, help="Protect the rule from removal and expiry.")
@click.option("--comment")
@click.option("--dry-run", is_flag=True, help="Show the stores and the bytes, and change nothing.")
@click.option("--wait", is_flag=True, help="Wait until the rule is OK.")
@timeout_option
def add(
    did: Did,
    copies: int,
    where: str,
    lifetime: str | None,
    dry_run: bool,
    wait: bool,
    timeout: timedelta | None,
    **options: object,
) -> None:
    """Ask for copies of a file, dataset or container."""
    if dry_run and wait:
        raise click.UsageError("A dry run makes nothing to --wait for.")
    if timeout is not None and not wait:
        raise click.UsageError("--timeout goes with --wait. To end the rule after some time, use --lifetime.")
    placed = connect().add_rule(did, where=where, copies=copies, lifetime=lifetime, dry_run=dry_run, **options)
    result = msgspec.structs.asdict(placed)
    terms = (
        f"{output.plural(copies, 'copy', 'copies')} of {did} at {', '.join(placed.stores or [where])}, "
        f"{f'for {lifetime}, ' if lifetime else ''}with {output.size(placed.bytes_to_move)} to move."
    )
    if dry_run or placed.id is None:
        output.show(result | {"id": None}, f"Would keep {terms}\nNothing was changed.")
    elif wait:
        (output.warn if output.wants_json() else output.say)(f"Rule {placed.id} keeps {terms}")
        wait_and_show(placed.id, timeout, result)
    else:
        output.show(result, f"Rule {placed.id} keeps {terms}\nTo follow it: kestrel rule wait {placed.id[:SHORT_ID]}")
