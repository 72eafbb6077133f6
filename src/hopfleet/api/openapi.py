"""The OpenAPI 3.1 description, made from the routes' signatures."""

import re
from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec

from hopfleet.api.answers import Problem
from hopfleet.api.calls import Route

_VARIABLE = re.compile(r"\{(\w+):((?:[^{}]|\{[^}]*\})+)\}")
_REFERENCE = "#/components/schemas/{name}"


def describe(routes: Sequence[Route]) -> dict[str, Any]:
    components: dict[str, Any] = {}
    paths: dict[str, Any] = {}
    for route in routes:
        operations = paths.setdefault(_VARIABLE.sub(r"{\1}", route.path), {})
        operations[route.method.lower()] = _operation(route, components)
    return {
        "openapi": "3.1.0",
        "info": {"title": "hopfleet", "version": version("hopfleet")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _operation(route: Route, components: dict[str, Any]) -> dict[str, Any]:
    def content(kind: Any) -> dict[str, Any]:
        (schema,), found = msgspec.json.schema_components([kind], ref_template=_REFERENCE)
        components.update(found)
        return {"application/json": {"schema": schema}}

    in_path = [
        {"name": name, "in": "path", "required": True, "schema": _matching(pattern)}
        for name, pattern in _VARIABLE.findall(route.path)
    ]
    query = msgspec.json.schema(route.query)["$defs"]["Query"]
    in_query = [
        {"name": name, "in": "query", "required": name in query["required"], "schema": schema}
        for name, schema in query["properties"].items()
    ]
    answer = {each: {} for each in route.media} if route.media else content(route.answer)
    token: list[dict[str, list[str]]] = [{"token": []}]
    operation: dict[str, Any] = {
        "operationId": route.handler.__name__,
        "summary": route.handler.__doc__,
        "parameters": in_path + in_query,
        "security": [{}, *token] if route.only_reads else token,
        "responses": {
            "200": {"description": "The answer.", "content": answer},
            "default": {"description": "Why there is none.", "content": content(Problem)},
        },
    }
    if route.body:
        operation["requestBody"] = {"required": True, "content": content(route.body)}
    return operation


def _matching(pattern: str) -> dict[str, str]:
    return {"type": "string", "pattern": f"^({pattern})$"}
