import click

from kestrel.cli import connect, output
from kestrel.cli.commands.store import store, uploads_at
from kestrel.cli.root import Exit
from kestrel.client import route

PATIENCE = 300.0


@store.command("test")
@click.argument("name", metavar="STORE")
@click.option("--with", "peer", metavar="STORE", help="Also copy to and from this store.")
def try_store(name: str, peer: str | None) -> None:
    """Try each operation on a store, and say what is wrong."""
    checks = connect().call("POST", route("v1", "stores", name, "test"), {"peer": peer}, timeout=PATIENCE)
    output.listing(
        checks,
        ["check", "result", "problem"],
        lambda check: [check["name"], *_result(check)],
        empty="Nothing was tried.",
    )
    if any(check["problem"] for check in checks):
        click.get_current_context().exit(Exit.FAILED)
    if not any(check["name"] == "upload" and check["untried"] for check in checks):
        click.echo(f"Uploads are {uploads_at(connect().store(name))}", err=True)


def _result(check: dict[str, str]) -> tuple[str, str]:
    if check["problem"]:
        return "FAILED", check["problem"]
    return ("NOT TESTED", check["untried"]) if check["untried"] else ("OK", "")
