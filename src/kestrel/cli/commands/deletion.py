from typing import Any

import click

from kestrel.cli import cli, connect, output


@cli.group()
def deletion() -> None:
    """Stop and restart all expiry, erasure and deletion."""


@deletion.command()
@click.option("--reason", help="Why, for the event feed.")
def pause(reason: str | None) -> None:
    """Stop all deletion, everywhere. Uploads and copies go on."""
    paused = connect().post("/v1/deletion/pause", {"reason": reason})
    output.show(
        {"paused": True, **paused},
        "All expiry, erasure and deletion is paused. Deletions that were already under way may still land; "
        f"the last of their tokens expires {output.when(paused['quiet_at'])}.\n"
        "To see what is waiting: kestrel deletion status",
    )


@deletion.command()
def resume() -> None:
    """Let deletion go on. See first what is due, with `kestrel deletion status`.

    After a restore into a new cluster, this takes the stores from the old one.
    """
    due = connect().get("/v1/deletion")
    connect().post("/v1/deletion/resume")
    output.show(due | {"paused": False}, _describe)


@deletion.command()
def status() -> None:
    """Show whether deletion is paused, and what is due."""
    output.show(connect().get("/v1/deletion"), _describe)


def _describe(now: dict[str, Any]) -> None:
    output.fields(
        {
            "Deletion": "paused" if now["paused"] else "running",
            "In doubt": now.get("doubt") if now["paused"] else None,
            "Can be resumed": output.when(now["resume_after"]),
            "Rules due to expire": now["expired_rules"],
            "Erasures due": now["erasures"],
            "Replicas queued": f"{now['replicas']:,} ({output.size(now['bytes'])})",
            "Dark files confirmed": now["dark_files"],
        }
    )
