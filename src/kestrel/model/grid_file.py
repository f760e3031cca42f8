"""The grid file: stores, accounts with their scopes and quotas, and settings.

A key that it leaves out stays as it is. A key that it gives is the whole value, even if that is a list or a table.
"""

import io
import re
import tomllib
from collections.abc import Iterator, Mapping
from typing import Annotated, Any, Literal, TypeVar
from urllib.parse import urlsplit

import msgspec

from kestrel.model.access_keys import AccessKeys
from kestrel.model.accounts import Kind
from kestrel.model.errors import InvalidObject
from kestrel.model.settings import check_setting
from kestrel.model.spelling import suggestion
from kestrel.model.stores import Store, StoreKind
from kestrel.model.units import check_point, parse_limit, read_duration

T = TypeVar("T", bound=msgspec.Struct)
Scalar = str | bool | int | float
Count = Annotated[int, msgspec.Meta(ge=1, le=1_000_000)]
KEPT = "setting.kept"  # The kind of a difference that applying the file leaves as it is.
IN_USE = "store.in_use"  # Of a dry run's note on the data that a change concerns.
_CHOICES = {
    "StoreEntry": {"type": "disk or tape", "seal": "move or copy", "kind": f"one of {', '.join(StoreKind)}"},
    "AccountEntry": {"kind": "user, group or service"},
}


class StoreEntry(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    url: str | None = None  # Without one, the store is a stand-in, and the launcher fills it in.
    read_urls: list[str] | None = None
    readers: list[str] | None = None
    type: Literal["disk", "tape"] | None = None
    kind: StoreKind | None = None
    token_base: str | None = None  # An empty one is removed.
    keys: AccessKeys | None = None
    site: str | None = None  # This and `continent` are attributes with keys of their own. An empty one is removed.
    continent: str | None = None
    attributes: dict[str, Scalar] | None = None  # If given, replaces all the others.
    capacity: str | None = None
    space_report: str | None = None  # An empty one is removed.
    cache: bool | None = None
    settling: str | None = None
    seal: Literal["move", "copy", ""] | None = None  # An empty one is removed.
    sync: Literal["trusted", "off", ""] | None = None  # So is this.
    fresh_sums: bool | None = None
    exclusive: bool | None = None
    max_inbound: Count | None = None
    max_outbound: Count | None = None
    standin: dict[str, Any] | None = None  # The launcher reads it, and leaves an empty table in each stand-in's entry.

    def changes(self, old: Store | None) -> dict[str, Any]:
        """The fields of `Store` that this sets."""
        settling, exclusive = self.settling, self.exclusive
        if self.standin is not None:
            if old is None:
                settling = settling or "0s"  # A stand-in syncs before it answers.
                exclusive = exclusive is not False
            elif self.url and urlsplit(old.url).hostname != urlsplit(self.url).hostname:
                raise InvalidObject(f"With no url, a stand-in would replace {old.url}. Give the url.")
        fields = {
            "url": self.url,
            "read_urls": self.read_urls,
            "readers": self.readers,
            "space_report": self.space_report,
            "tape": self.type and self.type == "tape",
            "attributes": self._attributes(old.attributes if old else {}),
            "kind": self.kind,
            "keys": self.keys,
            "cache": self.cache,
            "fresh_sums": self.fresh_sums,
            "exclusive": exclusive,
            "settling": None if settling is None else read_duration(settling),
            "max_inbound": self.max_inbound,
            "max_outbound": self.max_outbound,
        }
        capacity = {} if self.capacity is None else {"capacity": parse_limit(self.capacity)}
        base = {} if self.token_base is None else {"token_base": self.token_base or None}
        ways = {name: way or None for name, way in (("seal", self.seal), ("sync", self.sync)) if way is not None}
        return {name: value for name, value in fields.items() if value is not None} | capacity | base | ways

    def _attributes(self, old: Mapping[str, str]) -> dict[str, str]:
        own_keys = {"site": self.site, "continent": self.continent}
        new = {key: text for key, text in old.items() if self.attributes is None or key in own_keys}
        new |= {key: as_text(value) for key, value in (self.attributes or {}).items()}
        new |= {key: text for key, text in own_keys.items() if text}
        return {key: text for key, text in new.items() if own_keys.get(key) != ""}


class AccountEntry(msgspec.Struct, forbid_unknown_fields=True, omit_defaults=True):
    kind: Kind | None = None
    admin: bool | None = None
    email: str | None = None
    share: Annotated[float, msgspec.Meta(ge=0.001, le=1_000_000)] | None = None
    password: str | None = None  # The first password of the person who has the account's name.
    members: list[str] | None = None  # Other identities that may act as the account.
    scopes: list[str] | None = None
    quotas: dict[str, str] | None = None  # From a store expression to a size, or "unlimited".

    def changes(self) -> dict[str, Any]:
        """The fields of `Account` that this sets."""
        fields = {"kind": self.kind, "admin": self.admin, "email": self.email, "share": self.share}
        return {name: value for name, value in fields.items() if value is not None}


class GridFile(msgspec.Struct, forbid_unknown_fields=True):
    stores: dict[str, StoreEntry] = {}
    accounts: dict[str, AccountEntry] = {}
    settings: dict[str, str] = {}


class _Tables(msgspec.Struct, forbid_unknown_fields=True):
    stores: dict[str, Any] = {}
    accounts: dict[str, Any] = {}
    settings: dict[str, Any] = {}


def as_text(value: Scalar) -> str:
    return str(value).lower() if isinstance(value, bool) else str(value)


def parse_grid_file(content: bytes) -> GridFile:
    try:
        tables = _convert(
            tomllib.loads(io.TextIOWrapper(io.BytesIO(content), "utf-8-sig").read()), _Tables, "the top level"
        )
    except UnicodeDecodeError:
        raise InvalidObject("The grid file is not UTF-8 text. Save it as UTF-8.") from None
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        raise InvalidObject(f"The grid file is not valid TOML: {error}.") from None
    grid = GridFile(
        {name: _convert(entry, StoreEntry, f"[stores.{name}]") for name, entry in tables.stores.items()},
        {name: _convert(entry, AccountEntry, f"[accounts.{name}]") for name, entry in tables.accounts.items()},
        dict(flattened(tables.settings)),
    )
    for key, text in grid.settings.items():
        check_setting(key, text)
    for name, store in grid.stores.items():
        check_point(store.settling or "")
        if store.url is not None and store.standin is not None:
            raise InvalidObject(f"In the grid file, [stores.{name}] has both a url and a standin table. Keep one.")
    return grid


def _convert(table: Any, kind: type[T], place: str) -> T:
    options = _CHOICES.get(kind.__name__, {})
    if isinstance(table, dict):
        table = table | {key: table[key].lower() for key in options if isinstance(table.get(key), str)}
    try:
        return msgspec.convert(table, kind, strict=False)
    except msgspec.ValidationError as error:
        if unknown := re.search(r"unknown field `(.*)`", str(error)):
            hint = suggestion(unknown[1], kind.__struct_fields__)
            raise InvalidObject(f"In the grid file, {place} has the unknown key {unknown[1]!r}.{hint}") from None
        choices = "".join(f" Use {words}." for key, words in options.items() if str(error).endswith(f"`$.{key}`"))
        raise InvalidObject(f"In the grid file, {place}: {error}.{choices}") from None


def flattened(table: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, str]]:
    """TOML reads `audit.grace = ...` as a table within a table."""
    for key, value in table.items():
        if isinstance(value, dict):
            yield from flattened(value, f"{prefix}{key}.")
        else:
            yield prefix + key, as_text(value)
