import secrets
from datetime import timedelta
from pathlib import Path

import click

from kestrel.cli import cli, connect, output
from kestrel.client import route
from kestrel.client.private_files import write_private
from kestrel.model.units import format_duration

kinds_option = click.option(
    "--kind", "kinds", multiple=True, help="This kind, such as rule.complete, or this noun's, such as rule, or `all`."
)
secret_option = click.option(
    "--secret-file",
    type=click.Path(dir_okay=False, path_type=Path),
    help="The secret that signs the requests. If there is no such file, it is made with a new one.",
)


@cli.group()
def webhook() -> None:
    """Have the feed's events sent to a URL."""


def _kinds(given: tuple[str, ...]) -> list[str]:
    kinds = [one for kind in given for one in kind.split(",")]
    return [] if "all" in kinds else kinds


def _secret_in(file: Path) -> str:
    if not file.exists():
        write_private(file, f"{secrets.token_hex()}\n")
    return file.read_text(encoding="utf-8-sig", errors="replace").strip()


@webhook.command("list")
def list_webhooks() -> None:
    """List the webhooks, how far each is behind, and why."""
    output.listing(
        connect().get("/v1/webhooks"),
        ["id", "url", "kinds", "behind", "state"],
        lambda one: [
            one["id"],
            one["url"],
            ",".join(one["kinds"]) or "all",
            format_duration(timedelta(seconds=round(one["behind_seconds"]))),
            one["error"] or "ok",
        ],
        empty="No webhooks.",
    )


@webhook.command()
@click.argument("url")
@kinds_option
@secret_option
@click.option("--from-start", is_flag=True, help="Also send the past events that are kept.")
def add(url: str, kinds: tuple[str, ...], secret_file: Path | None, from_start: bool) -> None:
    """POST events to URL from now on, as signed JSON arrays, until it acknowledges them.

    Without --secret-file, a secret is made up and printed. Kestrel never shows it again.
    """
    secret = _secret_in(secret_file) if secret_file else secrets.token_hex()
    body = {"url": url, "kinds": _kinds(kinds), "secret": secret, "from_start": from_start}
    added = connect().post("/v1/webhooks", body)
    text = f"Added webhook {added['id']}."
    if secret_file:
        output.show(added, f"{text} Its secret is in {secret_file}.")
    else:
        output.show(added | {"secret": secret}, f"{text} Its secret is never shown again: {secret}")


@webhook.command("set")
@click.argument("id_", metavar="ID")
@click.option("--url")
@kinds_option
@secret_option
def set_webhook(id_: str, url: str | None, kinds: tuple[str, ...], secret_file: Path | None) -> None:
    """Change a webhook. It still gets the events that wait for it."""
    body = {"url": url, "kinds": _kinds(kinds) if kinds else None, "secret": secret_file and _secret_in(secret_file)}
    connect().put(route("v1", "webhooks", id_), body)
    output.show({"id": id_}, f"Changed webhook {id_}.")


@webhook.command()
@click.argument("id_", metavar="ID")
def remove(id_: str) -> None:
    """Remove a webhook. The events that wait for it are not sent."""
    connect().delete(route("v1", "webhooks", id_))
    output.show({"id": id_}, f"Removed webhook {id_}.")
