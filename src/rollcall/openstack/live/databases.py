"""OpenStack's databases on the operator's server, each known by a table that only it has."""

from collections.abc import Collection, Sequence
from functools import cached_property

from rollcall.database.mysql import sql
from rollcall.database.mysql.client import Server

_SIGNATURES = {
    "instance_actions": "nova",
    "instance_mappings": "nova_api",
    "resource_provider_traits": "placement",
    "ipallocations": "neutron",
    "volume_attachment": "cinder",
    "endpoint": "keystone",
}
CINDERS_HOST = "SUBSTRING_INDEX(host, '@', 1)"  # Of one of its services, without the backend's name.


class LiveDatabases:
    def __init__(self, server: Server) -> None:
        self.server = server

    @cached_property
    def _tables(self) -> list[tuple[str, ...]]:
        source = f"information_schema.tables WHERE {among('table_name', _SIGNATURES)}"
        return self.server.select(["table_schema", "table_name"], source)

    def of(self, service: str) -> list[str]:
        """Returns the names of that service's databases."""
        return [name for name, table in self._tables if _SIGNATURES.get(table) == service]

    def select(self, service: str, columns: Sequence[str], source: str) -> list[tuple[str, ...]]:
        """Returns the rows of each, as text that is empty for NULL."""
        texts = [f"CAST(COALESCE({column}, '') AS CHAR)" for column in columns]
        return [row for name in self.of(service) for row in self.server.select(texts, source, name)]


def among(column: str, values: Collection[str]) -> str:
    """Returns the condition that the column has one of these values."""
    return f"{column} IN ({', '.join(map(sql.literal, values))})" if values else "FALSE"
