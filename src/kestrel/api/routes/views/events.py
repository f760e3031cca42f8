"""The event feed, and the history of a file or collection."""

from collections.abc import AsyncIterator
from typing import Annotated

import msgspec

from kestrel.api.call import Call
from kestrel.api.table import Input, Who, route
from kestrel.catalogue.views import feed, history
from kestrel.catalogue.views.history import Happening
from kestrel.model.events import check_kinds
from kestrel.model.names import Did


class Following(Input):
    after: str = "start"  # A cursor, "start" or "now".
    kind: list[str] = msgspec.field(default_factory=list)  # Such as rule.ok, or rule for all of a noun's.
    limit: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 1000


class EventPage(msgspec.Struct, omit_defaults=True):
    events: list[Happening]
    cursor: str
    more: bool
    awaits_cell: bool = False  # Only a silent cell may have more.


class Reach(Input):
    files: bool = True


@route("GET", "/v1/events", Who.USER)
async def read_events(call: Call, query: Following) -> EventPage:
    """The limit counts events before they are filtered, so a page may be empty although `more` is true.

    Events about accounts, tokens and settings are shown to administrators only.
    """
    check_kinds(query.kind)
    if query.after == "now":
        return EventPage([], await feed.now(call.context.db), more=True)
    found, cursor, more = await feed.read(call.context.db, None if query.after == "start" else query.after, query.limit)
    kinds = set(query.kind)
    wanted = [one for one in found if not kinds or one.kind in kinds or one.kind.partition(".")[0] in kinds]
    shown = [one for one in wanted if call.caller.admin or one.did or one.rule or one.store]
    return EventPage(shown, cursor, more, awaits_cell=more and len(found) < query.limit)


@route("GET", "/v1/history/{scope}/{name}", Who.USER)
async def show_history(call: Call, scope: str, name: str, query: Reach) -> AsyncIterator[list[Happening]]:
    """A file's events come with those of the rules above it. A collection's are followed by each of its files'."""
    async for page in history.pages(call.context.db, Did(scope, name), with_files=query.files):
        yield page
