from collections.abc import Mapping
from typing import Any

import click
import msgspec

from kestrel.cli import cli, connect, output
from kestrel.cli.arguments import PAIR
from kestrel.client import route
from kestrel.model.access_keys import read_credentials
from kestrel.model.errors import Duplicate
from kestrel.model.stores import StoreKind

STORE_HEADINGS = ["store", "type", "site", "files", "size", "full", "state", "why"]
GRID_KEYS = (
    *("kind", "keys", "token_base", "read_urls", "readers", "capacity", "space_report"),
    *("cache", "settling", "max_inbound", "max_outbound", "seal", "sync", "fresh_sums", "exclusive"),
)
SWITCHES = ("read", "write", "delete")
SPACE_REPORT = click.option(
    "--space-report", metavar="URL", help="Its WLCG storage resource report, as URL or URL#SHARE. Or none, or ''."
)
READ_URLS = click.option(
    "--read-url",
    "read_urls",
    metavar="URL",
    multiple=True,
    callback=lambda _, __, urls: [url for url in urls if url] if urls else None,
    help="The same folder for jobs, as root://HOST:PORT//PATH/. Give all that it has, or '' for none.",
)
READERS = click.option(
    "--reader",
    "readers",
    metavar="URL",
    multiple=True,
    callback=lambda _, __, urls: [url for url in urls if url] if urls else None,
    help="A `kestrel run reader` at its site, on whose word other copies are deleted. Give all, or '' for none.",
)
KIND = click.option(
    "--kind",
    type=click.Choice([str(kind) for kind in StoreKind]),
    help="The storage system, which says how it is spoken to and how far it is believed. Without one: least.",
)
KEYS = click.option(
    "--keys",
    type=click.File("rb"),
    metavar="FILE",
    callback=lambda _, __, file: file and msgspec.structs.asdict(read_credentials(file.read(1 << 20))),
    help="An S3 store's keys, in a file like AWS's credentials file.",
)
TOKEN_BASE = click.option(
    "--token-base", metavar="PATH", help="The base path that the site gave Kestrel's issuer, if not the URL's path."
)
EXCLUSIVE = click.option(
    "--exclusive/--no-exclusive",
    default=None,
    help="Only Kestrel writes there, and it holds no link and no other store. Kestrel may then delete adopted and "
    "dark files.",
)


@cli.group()
def store() -> None:
    """List and manage disk and tape stores."""


def store_row(one: dict[str, Any]) -> list[object]:
    known = one["capacity"] and one["used_bytes"] is not None
    full = f"{100 * one['used_bytes'] // one['capacity']}%" if known else None  # So that 100% means full.
    size = output.size(one["bytes"])
    return [one["name"], one["type"], one["site"], one["files"], size, full, one["state"], one["reason"] or ""]


@store.command("list")
@click.option("--where", metavar="EXPRESSION", help="Only the stores that match.")
def list_stores(where: str | None) -> None:
    """List the stores with their fill and health."""
    stores = connect().get("/v1/stores")
    if where:
        matching = {one["rse"] for one in connect().get("/rses/", expression=where)}
        stores = [one for one in stores if one["name"] in matching]
    output.listing(stores, STORE_HEADINGS, store_row, empty="No stores.")
    for cell in stores[0].get("silent_cells", ()) if stores else ():
        output.warn(f"Cell {cell} is not answering, so the stores' totals are unknown.")


@store.command()
@click.argument("name", metavar="STORE")
def show(name: str) -> None:
    """Show a store and its attributes."""
    one = connect().store(name)
    holds, passing = f"unknown while a cell is silent ({', '.join(map(str, one.get('silent_cells', ())))})", 0
    if one["files"] is not None:
        holds = f"{output.plural(one['files'], 'file')}, {output.size(one['bytes'])}"
        passing = one["used_bytes"] - one["bytes"]
    shown = {
        "Store": one["name"],
        "URL": one["url"],
        "Also read at": " ".join(one.get("read_urls", ())) or None,
        "Type": one["type"],
        "Kind": one["kind"] or "not stated, so it is believed least",
        "Token base": one.get("token_base"),
        "Uploads": uploads_at(one),
        "Checksums": "read afresh each time" if one["fresh_sums"] else None,
        "Readers": "; ".join(map(_reader, one.get("readers", {}).items())) or None,
        "Exclusive": "yes" if one.get("exclusive") else "no, so Kestrel deletes only paths that it named",
        "State": one["state"],
        "Why": one["reason"],
        "Holds": holds,
        "On the way in or out": output.size(passing) if passing else None,
        "Capacity": "unlimited" if one["capacity"] is None else output.size(one["capacity"]),
        "Scrubbing": None if one["files"] is None else _scrubbing(one),
        "Space report": _space_report(one),
        "Attributes": " ".join(f"{key}={value}" for key, value in sorted(one["attributes"].items())) or None,
    }
    output.show(one, lambda _: output.fields(shown))


def uploads_at(one: dict[str, Any]) -> str:
    if one["kind"] == StoreKind.S3:
        return f"sealed by completing them. {one.get('uploads_wait') or ''}".strip()
    synced = one["syncs"] or one.get("syncs_on_request") or (one.get("syncs_pulls") and one["seal"] == "copy")
    how = f"sealed by a {one['seal']}{' and synced' if synced else ''}."
    return " ".join(filter(None, (how, one["move_problem"], one.get("uploads_wait"))))


def _reader(found: tuple[str, str | None]) -> str:
    url, problem = found
    return f"{url}, not used: {problem}" if problem else url


def _scrubbing(one: dict[str, Any]) -> str:
    def every(days: float | None) -> str:
        if days is None:
            return "never"
        return f"every {days / 365:,.0f} years" if days > 1000 else f"every {days:.3g} days" if days != 1 else "daily"

    checked, read = every(one.get("checked_in_days")), every(one.get("read_in_days"))
    return (
        "never"
        if checked == "never"
        else f"each file is checked {checked}, and read {read}".replace("read never", "never read")
    )


def _space_report(one: dict[str, Any]) -> str | None:
    reported = one.get("reported_capacity")
    said = reported and f"room for {output.size(reported)} in all, as of {output.when(one['reported_at'])}."
    return " ".join(filter(None, (said, one.get("report_problem")))) or None


@store.command()
@click.argument("name", metavar="STORE")
@click.option("--url", required=True, help="The WebDAV folder or S3 bucket that Kestrel may use.")
@click.option("--type", type=click.Choice(["disk", "tape"]), default="disk", show_default=True)
@KIND
@KEYS
@TOKEN_BASE
@click.option("--site")
@click.option("--continent")
@click.option("--capacity", metavar="SIZE")
@SPACE_REPORT
@READ_URLS
@READERS
@EXCLUSIVE
def add(name: str, **entry: object) -> None:
    """Add a store. For many, use a grid file and `kestrel apply`."""
    if any(one["name"] == name for one in connect().get("/v1/stores")):
        raise Duplicate(f"There is a store {name} already. To change it: kestrel store set {name}")
    _apply(name, entry)
    output.show(connect().store(name), f"Added {name}. To try it: kestrel store test {name}")


@store.command("set")
@click.argument("name", metavar="STORE")
@KIND
@KEYS
@TOKEN_BASE
@click.option("--capacity", metavar="SIZE", help="A size, or unlimited.")
@SPACE_REPORT
@click.option("--cache/--no-cache", default=None, help="Keep unlocked replicas until their room is needed.")
@click.option("--settling", metavar="DURATION", help="How long after a write the store may still lose it.")
@click.option(
    "--seal",
    type=click.Choice(["move", "copy", "auto"]),
    callback=lambda _, __, how: "" if how == "auto" else how,
    help="How uploads are put out of their writers' reach. A store moves only if its kind and its trial allow.",
)
@click.option(
    "--sync",
    type=click.Choice(["trusted", "off", "auto"]),
    callback=lambda _, __, how: "" if how == "auto" else how,
    help="trusted: this dCache or EOS syncs the copies that it pulls. off: this XRootD is not asked to sync uploads.",
)
@click.option("--fresh-sums/--no-fresh-sums", default=None, help="It reads the file for each checksum that it gives.")
@EXCLUSIVE
@click.option("--max-inbound", type=int, help="Copies in flight to it.")
@click.option("--max-outbound", type=int, help="Copies in flight from it.")
@READ_URLS
@READERS
@click.option("--read/--no-read", default=None)
@click.option("--write/--no-write", default=None)
@click.option("--delete/--no-delete", default=None)
@click.option("--attribute", "attributes", type=PAIR, multiple=True, help="Set an attribute. No value removes it.")
def change(name: str, attributes: tuple[tuple[str, str], ...], **options: object) -> None:
    """Change a store's limits, switches or attributes."""
    given = {key: value for key, value in options.items() if value is not None}
    if not (given or attributes):
        raise click.UsageError("Give something to change.")
    connect().store(name)
    if entry := {key: given[key] for key in GRID_KEYS if key in given}:
        _apply(name, entry)
    # Only what is to change is sent, so that what others change meanwhile stays.
    switches = {f"availability_{key}": given[key] for key in SWITCHES if key in given}
    if switches or attributes:
        connect().put(route("rses", name), switches | {"attributes": {key: value or None for key, value in attributes}})
    output.show(connect().store(name), f"Changed {name}.")


def _apply(name: str, entry: Mapping[str, object]) -> None:
    connect().post("/v1/apply", {"grid": f"stores = {_toml({name: entry})}"})


def _toml(value: object) -> str:
    """TOML spells strings, numbers and booleans as JSON does."""
    if not isinstance(value, Mapping):
        return msgspec.json.encode(value).decode()
    return f"{{{', '.join(f'{_toml(key)} = {_toml(item)}' for key, item in value.items() if item is not None)}}}"
