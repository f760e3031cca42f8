"""Finds the route for a raw path. Rucio's client encodes slashes in names, so paths are split before being decoded."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from urllib.parse import unquote_plus

from kestrel.api.table import Route
from kestrel.model.errors import MethodNotAllowed, NotFound

_ANY = "/"  # No segment can equal it.


@dataclass
class _Node:
    route: Route | None = None
    children: dict[str, "_Node"] = field(default_factory=dict)

    def find(self, segments: list[str]) -> Route | None:
        """A fixed word wins over a parameter, and no parameter is empty."""
        if not segments:
            return self.route
        for key in (segments[0], _ANY) if segments[0] else ("",):
            if key in self.children and (route := self.children[key].find(segments[1:])):
                return route
        return None


def _with_slashes_in_name(segments: list[str]) -> Iterator[list[str]]:
    """Other readings of /dids/SCOPE/a/b/files and /replicas/SCOPE/a/b. Some programs do not encode a name's slashes."""
    if segments[0] in ("dids", "replicas") and len(segments) > 4:
        yield [*segments[:2], "%2F".join(segments[2:-1]), segments[-1]]
    if segments[0] == "replicas" and len(segments) > 3 and segments[-1] != "datasets_vp":  # A route that we lack.
        yield [*segments[:2], "%2F".join(segments[2:])]


class Router:
    def __init__(self, routes: Sequence[Route]) -> None:
        self._root = _Node()
        self._fixed = {(route.method, route.path): route for route in routes if not route.parameters}
        for route in routes:
            node = self._root
            for segment in (route.method, *route.segments):
                node = node.children.setdefault(_ANY if segment.startswith("{") else segment, _Node())
            if node.route:
                raise ValueError(f"{route.method} {route.path} cannot be told from {node.route.path}.")
            node.route = route

    def find(self, method: str, raw_path: str) -> tuple[Route, list[str]]:
        """The route, and the values of its parameters."""
        if fixed := self._fixed.get((method, raw_path)):
            return fixed, []
        segments = raw_path.strip("/").split("/")
        route = self._root.find(["GET" if method == "HEAD" else method, *segments])
        if route is None and method == "GET":
            for joined in _with_slashes_in_name(segments):
                if (route := self._root.find([method, *joined])) is not None:
                    segments = joined
                    break
        if route is None:
            message = f"Kestrel does not support {method} {raw_path[:300]}. /openapi.json lists what it does."
            if others := [other for other, node in self._root.children.items() if node.find(segments)]:
                raise MethodNotAllowed(message, allow=sorted(others + ["HEAD"] * ("GET" in others)))
            raise NotFound(message)
        pairs = zip(route.segments, segments, strict=True)
        return route, [unquote_plus(given) for declared, given in pairs if declared.startswith("{")]
