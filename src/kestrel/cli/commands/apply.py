from pathlib import Path

import click

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import confirm, yes_option
from kestrel.model.errors import InvalidObject
from kestrel.model.grid_file import IN_USE, KEPT


@cli.command()
@click.argument("file", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--dry-run", is_flag=True, help="Only show the difference.")
@yes_option
def apply(file: Path, dry_run: bool, yes: bool) -> None:
    """Make stores, accounts, quotas and settings match a grid file.

    The difference is shown first. A key that the file leaves out stays as it is. A list or a table that it gives is
    whole: other members and quotas are removed, and other scopes pass to root.
    """
    try:
        grid = file.read_text(encoding="utf-8-sig")
    except UnicodeError:
        raise InvalidObject(f"{file} is not UTF-8 text. Save it as UTF-8.") from None
    changes = connect().post("/v1/apply", {"grid": grid, "dry_run": True})
    for change in changes:
        (output.warn if output.wants_json() else output.say)(f"{change['kind']:<18} {change['detail']}")
    if not changes:
        output.show(
            {"applied": False, "changes": []},
            "The cluster already matches the file.\n"
            "Keys that it leaves out were not compared. To take a right away, say so: admin = false, members = [].",
        )
    elif dry_run:
        output.show({"applied": False, "changes": changes}, "\nNothing was changed.")
    else:
        confirm(f"Make {_counted(changes)}?", yes, final=True)
        made = connect().call("POST", "/v1/apply", {"grid": grid, "agreed": None if yes else changes}, timeout=300)
        output.show({"applied": True, "changes": made}, f"\nMade {_counted(made)}.")


def _counted(differences: list[dict[str, str]]) -> str:
    return output.plural(sum(one["kind"] not in (KEPT, IN_USE) for one in differences), "change")
