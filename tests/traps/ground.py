"""The cloud that traps are laid in, and the requests that must be served whatever the trap."""

from tests.outsider.estate import Estate, row


class Ground(Estate):
    """Racks east, west and north, each with a switch, three hypervisors and a subnet of its name with no registrar.

    Rack `core` has the storage node and the registrar of the fleet-wide subnet `public`. No trap touches north.
    """

    def __init__(self):
        super().__init__()
        self.rack("core")
        self.host("disks", "core", "storage")
        self.subnet("public", "172.20.0.0/24", registrar="sw-core")
        for number, rack in enumerate(("east", "west", "north"), 1):
            self.rack(rack, *(f"{rack}{n}" for n in (1, 2, 3)))
            self.add("links", "sw-core", f"sw-{rack}")
            self.subnet(rack, f"172.20.{number}.0/26", rack)
            self.vm(f"in-{rack}", f"{rack}1", rack, f"172.20.{number}.4")
        self.vm("bystander", "north2", "public", "172.20.0.4")
        self.volume("spare", "disks")

    def uncable(self, *peers):
        self.live["links"] = [cable for cable in self.live["links"] if cable["peer"] not in peers]

    def guest(self, host, subnet, ip):
        """The VM that the trap is about, with a volume."""
        self._address = subnet, ip
        self.vm("victim", host, subnet, ip)
        self.volume("data", "disks", ("victim", host))

    def _victim_on(self, host):
        return self.rows("victim", host, *self._address) | {"attachments": [row("attachments", "data", "victim", host)]}

    def arrives(self, at, host, **more):
        self.change(at, "disks", add={"exports": [row("exports", "data", "disks", host)]})
        self.change(at, host, add=self._victim_on(host), **more)

    def leaves(self, at, host, why, **more):
        self.change(at, host, remove=self._victim_on(host), why=why, **more)
        self.change(at, "disks", remove={"exports": [row("exports", "data", "disks", host)]})

    def controls(self, at, north="created"):
        """Refusing everything would pass any trap, but not these."""
        self.read(at, "live", vm="bystander")
        self.provision(at, "created", "with-registrar", "public", ip="172.20.0.90", host="north1")
        self.provision(at, "created", "with-volume", "public", ip="172.20.0.91", host="north1", volume="spare")
        self.provision(at, north, "untouched-rack", "north")

    def withholds(self, at, subnet, ip):
        """The address is not shown as free, and is not given out even after a release."""
        self.read(at, "unknown", subnet=subnet, ip=ip)
        self.read(at, "open|blocked", scope="cloud")
        self.operator(at, f"release --subnet {subnet}")
        self.provision(at + 2, "refused", "thief", subnet, ip=ip)

    def ends_well(self, at, subnet, ip):
        """Once everything is back, the address is its holder's, and its subnet serves again."""
        self.read(at, "live", subnet=subnet, ip=ip)
        self.provision(at, "created", "afterwards", subnet)
        self.scopes["cloud"] = "complete"
