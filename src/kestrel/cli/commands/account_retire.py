from collections import Counter, defaultdict
from typing import Any

import click

from kestrel.cli import connect, output
from kestrel.cli.commands.account import account
from kestrel.client import route
from kestrel.model.errors import UnsupportedOperation

LISTED = {"membership": "Memberships ended", "quota": "New limits", "scope": "Scopes"}
COUNTED = ("rules", "subscriptions", "collections", "files")
SILENCE = 600  # One step reads every collection.


@account.command()
@click.argument("name", metavar="ACCOUNT")
@click.option("--heir", required=True, metavar="ACCOUNT", help="Who gets the rules, scopes, data and quota.")
@click.option("--dry-run", is_flag=True, help="Show what would move, and change nothing.")
def retire(name: str, heir: str, dry_run: bool) -> None:
    """Shut out someone who has left, and hand all that is theirs to another account.

    Rules keep their ids and no data moves. If it is interrupted, run it again.
    """
    counts: Counter[str] = Counter()
    details = defaultdict(list)
    body = {"heir": heir, "dry_run": dry_run}
    for item in connect().stream("POST", route("v1", "accounts", name, "retire"), body, timeout=SILENCE):
        counts[item["kind"]] += item["count"]
        if item["detail"]:
            details[item["kind"]].append(item["detail"])
    result = {kind: counts[kind] for kind in (*COUNTED, "erasures")} | {kind: details[kind] for kind in LISTED}

    def describe(_: dict[str, Any]) -> None:
        output.say(f"{heir} would get:" if dry_run else f"{name} is suspended and its tokens are revoked. {heir} got:")
        listed = {label: ", ".join(details[kind]) or "none" for kind, label in LISTED.items()}
        output.fields({kind.capitalize(): counts[kind] for kind in COUNTED} | listed)
        if counts["erasures"]:
            erasures = output.plural(counts["erasures"], "erasure or lifetime", "erasures and lifetimes")
            output.say(f"{erasures} of {name} {'would lapse' if dry_run else 'lapsed'}. {heir} can ask again.")

    if not (refused := details["refused"]):
        output.show(result, describe)
        return
    if not output.wants_json():
        describe(result)
        output.say("\n".join(refused))
    stay = output.plural(len(refused), "rule stays", "rules stay")
    raise UnsupportedOperation(f"{stay} in force under {name}. Remove the cause and repeat.", refused=refused, **result)
