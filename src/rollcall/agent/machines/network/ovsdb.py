"""OVSDB through `ovsdb-client`, which knows every transport and finds a cluster's leader."""

import json
from collections.abc import Sequence
from typing import Any

from rollcall.agent.machines import containers
from rollcall.agent.machines.programs import run
from rollcall.agent.machines.settings import Database
from rollcall.model.machine import Blind
from rollcall.model.northbound import Record, plain_row

Operation = dict[str, Any]

# For fetching a whole table by its UUIDs. The server has one thread, and all its clients wait while it writes a reply.
# With 100 rows in a query it also takes four times as long over each. See journal/reading-ovn.md.
ROWS_PER_QUERY = 20
QUERIES_AHEAD = 5  # All must fit in the socket's buffer, since a server that cannot send reads no request.


class Ovsdb:
    def __init__(self, server: Database, schema: str, timeout_s: float) -> None:
        files = {"private-key": server.private_key, "certificate": server.certificate, "ca-cert": server.ca_cert}
        self._client = ["ovsdb-client", *(f"--{option}={path}" for option, path in files.items() if path)]
        self._address = server.database
        self._schema = schema
        self._timeout_s = timeout_s

    def query(self, *selects: Operation) -> list[list[Record]]:
        """The rows of each select, all from one instant. The client aborts the transaction, so it cannot write."""
        return [list(map(plain_row, result["rows"])) for result in self._send("query", selects)]

    def transact(self, *operations: Operation) -> None:
        self._send("transact", operations)

    def _send(self, verb: str, operations: Sequence[Operation]) -> list[Record]:
        transaction = json.dumps([self._schema, *operations], separators=(",", ":"))
        command = [*self._client, verb, containers.address(self._address), transaction]
        results = json.loads(run(command, self._timeout_s))
        if not isinstance(results, list) or any(result is None or "error" in result for result in results):
            raise Rejected(f"{self._address} rejected a transaction: {str(results)[:300]}")
        return results


class Rejected(Blind):
    """The server answered, and applied nothing."""


def select(table: str, *columns: str, **equal: object) -> Operation:
    where = [[column, "==", value] for column, value in equal.items()]
    return {"op": "select", "table": table, "where": where, "columns": ["_uuid", *columns]}
