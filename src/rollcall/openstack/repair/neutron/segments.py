"""Withholding the VLANs and tunnel ids that look free, while an unseen host may have a newer network on one.

neutron's tables have no room for a mark, and operators reserve numbers there by hand. So the rows that were free are
copied to a table of our own beside each, by which a later repair frees just those.
"""

from rollcall.backup.openstack import schema
from rollcall.openstack.repair.neutron.networks import SEGMENT_TABLES
from rollcall.openstack.repair.work import Topic, Work


class Segments:
    def __init__(self, work: Work) -> None:
        neutron = work.databases.one("neutron")
        self._work, self._sql = work, work.writer(neutron)
        self._were_withheld = schema.WithheldSegment.table in neutron.batches
        self._withholds = work.evidence.has_blind_spot
        self._tables = {
            kind: (self._sql.table(table), self._sql.table(f"rollcall_{table}"), column)
            for kind, (table, column) in SEGMENT_TABLES.items()
        }

    def prepare(self) -> None:
        """Before the transaction, which a new table would end."""
        self._work.script.about("Room to note which segments are withheld")
        for theirs, ours, _ in self._tables.values() if self._withholds else ():
            self._work.script.add(f"CREATE TABLE IF NOT EXISTS {ours} LIKE {theirs}")

    def lift(self) -> None:
        """Before any network is added. `withhold` then puts back what still applies."""
        if self._were_withheld and not self._withholds:
            self._work.note(Topic.LIFTED, "the segments for new networks")
        self._work.script.about("Forget which segments an earlier repair withheld")
        for kind, (theirs, ours, column) in self._tables.items():
            key = f"physical_network, {column}" if kind == "vlan" else column
            if self._were_withheld:
                self._work.script.add(f"UPDATE {theirs} SET allocated = 0 WHERE ({key}) IN (SELECT {key} FROM {ours})")
            if self._were_withheld or self._withholds:  # Restoring an older dump leaves our tables as they were.
                self._work.script.add(f"DELETE FROM {ours}")

    def withhold(self) -> None:
        if not self._withholds:
            return
        self._work.change(Topic.SEGMENTS, "every free VLAN and tunnel id")
        ports = self._work.evidence.ports.values()
        is_ovn = any(port["network_type"] == "geneve" and not port["segment"] for port in ports)
        for kind, (theirs, ours, _) in self._tables.items():
            if not (kind == "geneve" and is_ovn):  # OVN numbers its tunnels itself.
                self._work.script.add(f"INSERT INTO {ours} SELECT * FROM {theirs} WHERE allocated = 0")
                self._work.script.add(f"UPDATE {theirs} SET allocated = 1")

    def tidy(self) -> None:
        """After the transaction."""
        if self._were_withheld and not self._withholds:
            self._work.script.add(f"DROP TABLE {', '.join(ours for _, ours, _ in self._tables.values())}")
