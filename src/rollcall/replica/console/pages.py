"""Serves the console's files. The store and the proxy both mount them."""

from importlib.resources import files
from pathlib import PurePath

from aiohttp import web

_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
# Trusted types make the browser refuse any string as markup, so a slip in our scripts cannot run a user's text.
_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"
)
_HEADERS = {
    "Content-Security-Policy": _POLICY,
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def routes(prefix: str = "") -> list[web.RouteDef]:
    """PREFIX/console/ and its files. They call the API at ../v1/, so they work under any prefix."""
    contents = {
        file.name: (file.read_bytes(), kind)
        for file in (files("rollcall.replica.console") / "static").iterdir()
        if (kind := _TYPES.get(PurePath(file.name).suffix))
    }

    async def page(request: web.Request) -> web.Response:
        if not (found := contents.get(request.match_info.get("name", "index.html"))):
            raise web.HTTPNotFound
        return web.Response(body=found[0], content_type=found[1], charset="utf-8", headers=_HEADERS)

    async def home(_: web.Request) -> web.Response:
        raise web.HTTPFound(f"{prefix}/console/")

    return [
        web.get(f"{prefix}/", home),
        web.get(f"{prefix}/console", home),
        web.get(f"{prefix}/console/", page),
        web.get(f"{prefix}/console/{{name}}", page),
    ]
