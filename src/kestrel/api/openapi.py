"""The OpenAPI description of the route table."""

import inspect
from collections.abc import AsyncIterator, Sequence
from typing import Any, get_args, get_origin

import msgspec

import kestrel
from kestrel.api.replies import JSON, JSON_LINES, Failure
from kestrel.api.table import Route, Who
from kestrel.net.server import Response


def describe(routes: Sequence[Route]) -> dict[str, Any]:
    kinds = [Failure]
    for route in routes:
        kinds += [*route.parameters.values(), *(one.type for one in _query(route)), route.body, _reply(route)[1]]
    schemas, components = msgspec.json.schema_components(kinds, ref_template="#/components/schemas/{name}")
    schema_of = dict(zip(kinds, schemas, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, schema_of)
    token = {"type": "apiKey", "in": "header", "name": "X-Rucio-Auth-Token"}
    return {
        "openapi": "3.1.0",
        "info": {"title": "Kestrel", "version": kestrel.__version__},
        "paths": dict(sorted(paths.items())),
        "components": {"schemas": components, "securitySchemes": {"token": token}},
    }


def _query(route: Route) -> tuple[msgspec.structs.FieldInfo, ...]:
    return msgspec.structs.fields(route.query) if route.query else ()


def _reply(route: Route) -> tuple[str | None, Any]:
    """The content type, if the route declares one, and the type of each value."""
    if get_origin(route.reply) is AsyncIterator:
        (page,) = get_args(route.reply)
        return JSON_LINES, get_args(page)[0]
    if route.reply in (type(None), Response):
        return None, None
    return JSON, route.reply


def _operation(route: Route, schema_of: dict[Any, Any]) -> dict[str, Any]:
    def content(content_type: str | None, kind: Any) -> dict[str, Any]:
        return {"content": {content_type: {"schema": schema_of[kind]}}} if content_type else {}

    parameters = [(name, "path", True, kind) for name, kind in route.parameters.items()]
    parameters += [(one.encode_name, "query", one.required, one.type) for one in _query(route)]
    operation = {
        "description": inspect.getdoc(route.handler) or route.handler.__name__.replace("_", " ").capitalize() + ".",
        "tags": [route.handler.__module__.rpartition(".")[2]],
        "x-access": route.who,
        "security": [] if route.who is Who.PUBLIC else [{"token": []}],
        "parameters": [
            {"name": name, "in": place, "required": required, "schema": schema_of[kind]}
            for name, place, required, kind in parameters
        ],
        "responses": {
            str(route.status): {"description": "Done.", **content(*_reply(route))},
            "default": {"description": "Refused or failed.", **content(JSON, Failure)},
        },
    }
    return operation | ({"requestBody": content(JSON, route.body)} if route.body else {})
