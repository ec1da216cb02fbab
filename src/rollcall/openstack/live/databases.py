"""OpenStack's databases on the operator's server, each known by a table that only it has."""

from collections.abc import Collection, Sequence
from functools import cached_property
from typing import Literal

import numpy as np
from numpy.typing import NDArray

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
COMPUTE, VOLUME = "nova-compute", "cinder-volume"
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

    def having(self, kind: Literal["table", "trigger"], name: str) -> list[str]:
        """Returns those of its databases that have the table or the trigger of this name now."""
        rows = self.server.select([f"{kind}_schema"], f"information_schema.{kind}s WHERE {kind}_name = '{name}'")
        return sorted({each for each, _ in self._tables if (each,) in rows})

    def select(self, service: str, columns: Sequence[str], source: str) -> list[tuple[str, ...]]:
        """Returns the rows of each, as text that is empty for NULL."""
        texts = [f"CAST(COALESCE({column}, '') AS CHAR)" for column in columns]
        return [row for name in self.of(service) for row in self.server.select(texts, source, name)]

    def numbers(self, service: str, query: str) -> NDArray[np.int64]:
        """Returns every value of a query of whole numbers, row after row."""
        scripts = ([*sql.SESSION, f"USE {sql.name(name)};\n", f"{query};"] for name in self.of(service))
        rows = "".join(self.server.execute(each, f"reading {service}'s records").partition("\n")[2] for each in scripts)
        return np.fromstring(rows, np.int64, sep=" ")


def among(column: str, values: Collection[str]) -> str:
    """Returns the condition that the column has one of these values."""
    return f"{column} IN ({', '.join(map(sql.literal, values))})" if values else "FALSE"
