"""The [machine] table of an agent's configuration."""

from typing import Annotated, Literal
from xml.etree.ElementTree import Element

import msgspec
from msgspec import Meta

from rollcall.model.machine import DEFAULT_GAP_S, MAX_GAP_S
from rollcall.model.signed import Action

AbsolutePath = Annotated[str, Meta(pattern="^/")]
Command = Annotated[list[str], Meta(min_length=1)]
Seconds = Annotated[float, Meta(gt=0, le=3600)]
Amount = Annotated[int, Meta(ge=0, lt=10**12)]
# A script must ask for any other. It might take an action that it does not know for a removal.
_ON_ROWS: tuple[Action, ...] = (
    "create", "bind", "export", "stop", "delete", "detach", "unplug", "unassign", "unbind", "unexport",
)  # fmt: skip


class Table(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class SourceTable(Table, frozen=True, kw_only=True, tag=str.lower):
    timeout_s: Seconds = 5  # For each program that the source runs.
    gap_s: Annotated[float, Meta(ge=0, le=MAX_GAP_S)] | None = None  # See `Machine.gap_s`.


class Exec(SourceTable, frozen=True, kw_only=True):
    command: Command
    act: Command | None = None
    act_timeout_s: Seconds = 3600  # Long, since what a killed script has asked of a daemon may still happen.
    whole_cables: bool = False  # The operator's word that its `links` lead to every host and switch, on or off.
    actions: tuple[Action, ...] = _ON_ROWS


class Database(Table, frozen=True, kw_only=True):
    """An OVSDB server, and what an ssl: address needs."""

    database: str
    private_key: str = ""
    certificate: str = ""
    ca_cert: str = ""


class Listener(Database, frozen=True, kw_only=True):
    database: Annotated[str, Meta(pattern=r"^(ssl|tcp):.+:\d+$")]


class Switch(Table, frozen=True, kw_only=True):
    database: Annotated[str, Meta(pattern="^unix:/")] = "unix:/run/openvswitch/db.sock"
    # Under OVN, only these tell a port's network: an `ovn` source's relay, or else the database itself.
    relay: Database | None = None
    southbound: Database | None = None


class Ovs(SourceTable, frozen=True, kw_only=True):
    database: Annotated[str, Meta(pattern="^unix:/")] = "unix:/run/openvswitch/db.sock"


class VolumeAccess(Table, frozen=True, kw_only=True):
    """How a new VM reaches a volume."""

    protocol: Literal["rbd", "iscsi", "block", "file"]
    source: Annotated[str, Meta(pattern=r"\{volume\}")]
    format: Literal["raw", "qcow2"] | None = None  # The operator's word for every volume.
    servers: list[Annotated[str, Meta(pattern=r".:[0-9]+$")]] = []  # HOST:PORT
    initiator: str = ""
    user: str = ""
    secret: str = ""  # The UUID of a libvirt secret.


class RootDisks(Table, frozen=True, kw_only=True):
    images: AbsolutePath  # Has NAME.qcow2 or NAME.raw. Root disks rest on these, so none may change.
    folder: AbsolutePath  # For the root disks.


def values_at(root: Element, path: str) -> list[str]:
    """For an ElementTree path, which may end in `/@ATTRIBUTE`. Its tags are those of any namespace."""
    elements, _, attribute = path.partition("/@")
    found = root.iterfind(elements, {"": "*"})
    return [(each.get(attribute, "") if attribute else each.text or "").strip() for each in found]


class Metadata(Table, frozen=True, kw_only=True):
    """Where the site's own control plane notes these in a domain's XML. Each is a path below `<domain>`."""

    name: str = ""
    project: str = ""
    port: Annotated[str, Meta(pattern=r"^$|\{mac\}")] = ""

    def __post_init__(self) -> None:
        for path in filter(None, (self.name, self.project, self.port)):
            try:
                values_at(Element("domain"), path)
            except (SyntaxError, LookupError, TypeError) as error:
                raise ValueError(f"{path!r} is not a path such as `metadata/server/owner/@id`") from error


class Libvirt(SourceTable, frozen=True, kw_only=True):
    uri: str = "qemu:///system"
    ovs: Switch | None = None  # None: the usual place, if Open vSwitch runs here.
    networks: dict[str, str] = {}  # Bridge or libvirt network -> network id.
    unlisted_addresses: Literal["blind", "witnessed"] = "blind"
    neutron_removed: bool = False  # The operator's word that neutron's Open vSwitch agent will never start here again.
    no_autodestroy: bool = False  # Likewise, that no old daemon starts guests with libvirt's AUTODESTROY.
    volumes: VolumeAccess | None = None
    root_disks: RootDisks | None = None
    templates: AbsolutePath | None = None  # Has NAME.xml, each a domain that a new VM may be modelled on.
    plain_disks: list[str] = []  # Patterns. The operator's word that such a disk is no volume and rests on none.
    metadata: Metadata = Metadata()
    shutdown_s: Annotated[float, Meta(ge=0, le=3600)] = 20  # How long `stop` lets a guest shut itself down.


class Witness(SourceTable, frozen=True, kw_only=True):
    registrar: bool | str = False  # True: this agent. A second witness of the same subnets gives that one's name.
    racks: list[str] = []  # The reach of its subnets. Empty: any rack.

    def registrar_for(self, host: str) -> str:
        return host if self.registrar is True else self.registrar or ""

    def is_registrar(self, host: str) -> bool:
        return self.registrar_for(host) == host


class Dnsmasq(Witness, frozen=True, kw_only=True):
    directory: AbsolutePath | None = None  # None: /var/lib/neutron/dhcp, or that of the DHCP agent's container.


class Ovn(Witness, frozen=True, kw_only=True):
    northbound: Database = Database(database="unix:/run/ovn/ovnnb_db.sock")
    southbound: Database | None = None  # None: the usual socket, if it is here.
    relay: Listener | None = None  # Where hypervisors ask for their ports' bindings.


class Lldp(SourceTable, frozen=True, kw_only=True):
    pass


class Daemons(SourceTable, frozen=True, kw_only=True):
    """For a controller, which has nothing to report but its old management daemons."""


class Storage(SourceTable, frozen=True, kw_only=True):
    prefix: str = "volume-"  # Of the names that are volumes. The rest of the name is the volume's id.
    clients: dict[str, str] = {}  # Address or initiator name -> agent name.
    resolve: Literal["no", "short", "full"] = "no"  # Name other addresses by reverse lookup.


class Rbd(Storage, frozen=True, kw_only=True):
    pool: str
    conf: AbsolutePath = "/etc/ceph/ceph.conf"
    user: str = "admin"
    python: str = "/usr/bin/python3"  # Ceph's bindings come with the distribution, for its own Python.
    timeout_s: Seconds = 30


class Tgt(Storage, frozen=True, kw_only=True):
    group: str = "cinder-volumes"
    devices: AbsolutePath | None = None  # The folder of the group's block devices. None: /dev/GROUP.
    iqn_prefix: str = "iqn.2010-10.org.openstack:"


class Folder(SourceTable, frozen=True, kw_only=True):
    path: AbsolutePath
    name: Annotated[str, Meta(pattern=r"^[^{}/][^{}]*\{volume\}[^{}]*$|^\{volume\}[^{}]*$")] = (
        "{volume}"  # Below `path`.
    )
    mounted_at: AbsolutePath | None = None  # Where hypervisors have it. None: at `path`, if that is a mount here too.
    format: Literal["raw", "qcow2"] | None = None  # The operator's word for every volume.
    timeout_s: Seconds = 30


AnySource = Exec | Libvirt | Ovs | Dnsmasq | Ovn | Lldp | Daemons | Rbd | Tgt | Folder


class Machine(Table, frozen=True, kw_only=True):
    kind: Literal["hypervisor", "switch", "storage"]
    sources: Annotated[list[AnySource], Meta(min_length=1)]  # With none, a full machine would read as empty.
    rack: str = ""
    vcpus: Amount | None = None
    ram_mb: Amount | None = None
    poll_s: Seconds = 3
    legacy: list[str] | None = None  # Names of the old management daemons. None: OpenStack's.

    def gap_s(self, source: SourceTable) -> float:
        """How long what leaves it may be on no host. Under libvirt a migration's destination has the VM first."""
        default = DEFAULT_GAP_S if isinstance(source, Exec) and self.kind == "hypervisor" else 0
        return default if source.gap_s is None else source.gap_s

    @property
    def gap_is_assumed(self) -> bool:
        return any(source.gap_s is None and self.gap_s(source) for source in self.sources)
