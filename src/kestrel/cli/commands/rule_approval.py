import click

from kestrel.cli import connect, output
from kestrel.cli.commands.rule import SHORT_ID, rule
from kestrel.client import route


@rule.command()
@click.option("--mine", is_flag=True, help="Only those that you may approve.")
def approvals(mine: bool) -> None:
    """List the rules that wait for approval."""
    output.listing(
        connect().stream("GET", "/v1/approvals", query={"mine": mine}),
        ["id", "did", "account", "wants", "for", "size", "asked", "approvers", "comment"],
        lambda one: [
            *(one["id"][:SHORT_ID], one["did"], one["account"], one["wish"], one["lifetime"] or "ever"),
            *(output.size(one["bytes"]), output.when(one["asked_at"]), ", ".join(one["approvers"]), one["comment"]),
        ],
        empty="No rule waits for approval.",
    )


@rule.command()
@click.argument("rule_id", metavar="ID")
def approve(rule_id: str) -> None:
    """Let a waiting rule begin.

    Its quota is checked now. If that is too small, the rule goes on waiting.
    """
    connect().put(route("rules", id_ := connect().rule_id(rule_id)), {"options": {"approve": True}})
    text = f"Rule {id_[:SHORT_ID]} is approved.\nTo follow it: kestrel rule wait {id_[:SHORT_ID]}"
    output.show({"id": id_, "approved": True}, text)


@rule.command()
@click.argument("rule_id", metavar="ID")
@click.option("--reason", help="For its owner, who finds it in the history of the DID.")
def deny(rule_id: str, reason: str | None) -> None:
    """Turn a waiting rule down, which removes it."""
    connect().put(route("rules", id_ := connect().rule_id(rule_id)), {"options": {"approve": False, "comment": reason}})
    output.show({"id": id_, "approved": False}, f"Rule {id_[:SHORT_ID]} is denied.")
