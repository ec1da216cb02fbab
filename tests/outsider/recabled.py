"""Drawn estates in which hosts have also moved or been scrapped since the backup, and cables are missing.

python -m tests.outsider.recabled FIRST COUNT FOLDER
"""

from tests.outsider import drawn
from tests.outsider.estate import row


class Recabled(drawn.Drawing):
    def fail(self):
        super().fail()
        live, listed = self.estate.live, (self.estate.backup or {}).get("hosts", [])
        if listed and self.chance(0.6):
            listed.append(row("hosts", "scrapped", "hypervisor", self.random.choice(listed)["rack"], 8, 8192))
        for rack, hosts in self.racks.items():
            cut = self.random.choice([[], [], hosts[:1], [*hosts, "st"]])
            live["links"] = [
                cable for cable in live["links"] if cable["host"] != f"sw-{rack}" or cable["peer"] not in cut
            ]
        if len(racks := sorted({cells["rack"] for cells in listed})) > 1 and self.chance(0.7):
            mover = self.random.choice([cells for cells in listed if cells["host"].startswith("r")])
            mover["rack"] = self.random.choice([rack for rack in racks if rack != mover["rack"]])
            self.estate.fault(0, "cut", mover["host"])


if __name__ == "__main__":
    drawn.main(Recabled)
