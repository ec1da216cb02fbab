"""A real dump, export and northbound database of one scene (tests/real/cloud/tenants.py), and ways to vary them."""

import gzip
import hashlib
import json
import uuid
from functools import cache

from rollcall.openstack.ovn.running import Running
from tests.openstack.samples import DATA, Export

DUMP = DATA / "tenants.sql.gz"
IDS = json.loads((DATA / "tenants/ids.json").read_text())


@cache
def dump_text():
    return gzip.decompress(DUMP.read_bytes()).decode()


class Tenants(Export):
    def __init__(self, folder):
        super().__init__("tenants", folder)
        self.copy = folder / "northbound.db"
        self.copy.write_bytes(gzip.decompress((folder / "northbound.db.gz").read_bytes()))
        _, self._schema, _, rows = self.copy.read_text().splitlines()
        self.ovn = json.loads(rows)
        self.change("hosts", {"host": "controller"}, default_dns="192.0.2.53")  # The sample is older than this.

    def list_members(self):
        """No host lists them under OVN."""

    def in_ovn(self, table, *words):
        """The one row whose name or ids have these words."""
        named = ((row, json.dumps([row.get("name"), row["external_ids"]])) for row in self.ovn[table].values())
        (row,) = (row for row, text in named if all(word in text for word in words))
        return row

    def port(self, label):
        return self.in_ovn("Logical_Switch_Port", IDS[label])

    def add_to_ovn(self, table, row, *holders):
        """Each holder is a row, and its column that is to list the new one. Returns a reference."""
        rows = self.ovn.setdefault(table, {})
        key = str(uuid.uuid5(uuid.NAMESPACE_OID, f"{table} {len(rows)}"))
        rows[key] = row
        for holder, column in holders:
            if holder[column][0] != "set":
                holder[column] = ["set", [holder[column]]]
            holder[column][1].append(["uuid", key])
        return ["uuid", key]

    def reword(self, old, new):
        text = json.dumps(self.ovn)
        assert old in text
        self.ovn = json.loads(text.replace(old, new))

    def save(self, vouch=True):
        """Copy the northbound database anew, and have its agent report."""
        with self.copy.open("wb") as file:
            for text in (self._schema, json.dumps(self.ovn)):
                body = f"{text}\n".encode()
                file.write(f"OVSDB JSON {len(body)} {hashlib.sha1(body).hexdigest()}\n".encode() + body)
        if vouch:
            self.change("hosts", {"host": "ovn"}, northbound=Running(self.copy).digest)

    def darken(self, host):
        """As if it had never reported."""
        self.change("hosts", {"host": host}, state="unknown", source="backup")
        self.remove("ips", source=f"agent:{host}")
        for table, key in (("vms", "vm"), ("ports", "port")):
            for row in self.rows(table, host=host):
                if row[key] in dump_text():
                    self.change(table, {key: row[key]}, state="unknown", reason="silent", source="backup")
                else:
                    self.remove(table, **{key: row[key]})
