"""The OpenAPI 3.1 document, from the route table and msgspec's schemas."""

from typing import Any

import msgspec

from rollcall.model.views import Problem, Provisioned
from rollcall.replica.api.routes import OUTCOME_STATUS, ROUTES, Route

_ERRORS = {
    "400": "The request is malformed.",
    "403": "The certificate's role, or a signature, does not allow this.",
    "409": "The evidence does not allow this. Nothing was changed.",
    "413": "The body is too large.",
    "415": "The body has the wrong Content-Type.",
    "429": "Shed for load, with no effect. Ask again after Retry-After.",
    "503": "No quorum. Ask another replica, or again after Retry-After.",
}


def document() -> dict[str, Any]:
    used = [Problem, *(kind for route in ROUTES for kind in (route.query, route.body, route.answer))]
    kinds = [kind for kind in dict.fromkeys(used) if kind not in (None, bytes)]
    references, components = msgspec.json.schema_components(kinds, ref_template="#/components/schemas/{name}")
    components["Provision"]["required"].insert(0, "request")  # Its default is for the Python clients, which make one.
    del components["Provision"]["properties"]["request"]["default"]
    schemas = dict(zip(kinds, references, strict=True))
    return {
        "openapi": "3.1.0",
        "info": {"title": "Rollcall", "version": "1"},
        "security": [{"certificate": []}],
        "paths": {route.path: {route.method.lower(): _operation(route, schemas, components)} for route in ROUTES},
        "components": {"schemas": components, "securitySchemes": {"certificate": {"type": "mutualTLS"}}},
    }


def _operation(route: Route, schemas: dict[Any, Any], components: dict[str, Any]) -> dict[str, Any]:
    def content(kind: Any) -> dict[str, Any]:
        return {"application/octet-stream": {}} if kind is bytes else {"application/json": {"schema": schemas[kind]}}

    responses: dict[str, Any] = {
        status: {"description": meaning, "content": content(Problem)} for status, meaning in _ERRORS.items()
    }
    if route.answer is None:
        responses["204"] = {"description": "Saved."}
    else:
        outcomes = OUTCOME_STATUS if route.answer is Provisioned else {"The answer.": 200}
        for status in outcomes.values():
            meaning = " or ".join(outcome for outcome in outcomes if outcomes[outcome] == status)
            responses[str(status)] = {"description": meaning, "content": content(route.answer)}
    operation: dict[str, Any] = {
        "operationId": route.path.rpartition("/")[2],
        "summary": route.summary,
        "description": f"Needs at least the role `{route.role}`.",
        "responses": dict(sorted(responses.items())),
    }
    if route.query:
        fields = components[route.query.__name__]
        operation["parameters"] = [
            {"name": name, "in": "query", "required": name in fields["required"], "schema": schema}
            for name, schema in fields["properties"].items()
        ]
    if route.body:
        limit = f"At most {route.max_bytes} bytes."
        operation["requestBody"] = {"required": True, "description": limit, "content": content(route.body)}
    return operation
