"""The named sequences of events that can be played on any preset."""

from collections.abc import Callable

from rollcall.drill.generate import chaos, churn
from rollcall.drill.generate.clients import Clients
from rollcall.drill.generate.cloud import LOCAL_SUBNETS
from rollcall.drill.generate.planted import LEFTOVER_BINDINGS, LEFTOVER_EXPORTS, Planted
from rollcall.drill.generate.presets import Options
from rollcall.drill.generate.stage import Stage

Script = Callable[[Stage, Planted, Options], None]

SCAN_S = 3  # Changes to the data plane start within this time of the order.
STORM_PEAK_S = 0.4


def _dark_rack(stage: Stage) -> str:
    return stage.tables.rack_names[int(stage.cloud.dark_rack)]


def _calm_from(stage: Stage) -> float:
    """When the storm should be long over."""
    return 6 + stage.cloud.size.hypervisors / (80 if stage.cloud.plain else 1000)  # Joining ids takes most of that.


def _seal(stage: Stage, at: float) -> None:
    """Where guests have no filter, a subnet with no registrar needs the operator's word."""
    if stage.cloud.plain:
        stage.emit(at, operator=["seal", "--all"])


def quiet(stage: Stage, planted: Planted, options: Options) -> None:
    """Only the dark rack."""
    stage.emit(0, fault="cut", rack=_dark_rack(stage))


def _night(stage: Stage, planted: Planted, options: Options, seconds: float) -> Clients:
    """The dark rack, changes during the scan, the zombie and clients."""
    quiet(stage, planted, options)
    clients = Clients(stage, planted, churn.during_the_scan(stage, SCAN_S))
    racks = zip(stage.tables.host_names, stage.cloud.host_rack.tolist(), strict=True)
    lit = [name for name, rack in racks if rack != stage.cloud.dark_rack]
    stage.emit(STORM_PEAK_S, fault="zombie", rack=_dark_rack(stage), seconds=2)
    stage.emit(STORM_PEAK_S, fault="zombie", hosts=sorted(stage.random.sample(lit, 2 + len(lit) // 100)), seconds=2)
    stage.emit(max(seconds - 3, SCAN_S), fault="zombie", seconds=2)
    _seal(stage, _calm_from(stage) - 2)
    provisions, reads = options.rates(provisions=10, reads=50)
    clients.stream("provision", clients.provision, provisions, 0.05, seconds)
    clients.stream("read", clients.read, reads, 0.02, seconds)
    return clients


def default(stage: Stage, planted: Planted, options: Options) -> None:
    _night(stage, planted, options, options.seconds or (_calm_from(stage) + 6 if stage.cloud.plain else 12))


def _kill_leader(stage: Stage, at: float) -> None:
    stage.emit(at, fault="kill_replica", replica="leader")


def leader_kill(stage: Stage, planted: Planted, options: Options) -> None:
    default(stage, planted, options)
    _kill_leader(stage, options.kill_ms / 1000 or STORM_PEAK_S)


def restart(stage: Stage, planted: Planted, options: Options) -> None:
    at = _calm_from(stage)
    _night(stage, planted, options, options.seconds or at + 12)
    stage.emit(at, fault="kill_replica", replica="all")
    stage.emit(at + 0.5, fault="start_replica", replica="all", disk="keep")


def load(stage: Stage, planted: Planted, options: Options) -> None:
    quiet(stage, planted, options)
    clients = Clients(stage, planted, churn.during_the_scan(stage, SCAN_S))
    start = _calm_from(stage)
    end = start + (options.seconds or 10)
    _seal(stage, start - 2)
    provisions, reads = options.rates(provisions=100, reads=2000)
    clients.stream("provision", clients.provision_hot, provisions, start, end)
    clients.stream("read", clients.read, reads, start, end)
    if options.kill:
        _kill_leader(stage, (start + end) / 2)


def recovery(stage: Stage, planted: Planted, options: Options) -> None:
    """An operator takes the night all the way to a complete cloud."""
    at, rack = _calm_from(stage) + 4, _dark_rack(stage)
    clients = _night(stage, planted, options, at - 1)
    stage.emit(at, operator=["attest", "--rack", rack])
    # The attested rack is not really off, so "any address" could be one of its own. These ask for unused ones.
    clients.stream("provision", clients.provision_unregistered, 4, at + 2, at + 3)
    _, reads = options.rates(provisions=0, reads=50)
    clients.stream("read", clients.read, reads, at - 1, at + 35)
    stage.emit(at + 4, fault="heal", rack=rack)
    stage.emit(at + 4, operator=["readmit", "--rack", rack])
    at += 15  # A healed rack has ten seconds to be heard.
    drafts = [(["plan", "leftovers"], ["--count", str(LEFTOVER_BINDINGS + LEFTOVER_EXPORTS)])]
    for conflict in planted.conflicts:
        within = ["--subnet", conflict["subnet"]] if "subnet" in conflict else []
        draft = ["resolve", conflict["kind"], conflict["id"], *within, "--keep", conflict["keep"]]
        if stage.cloud.plain and within:  # libvirt cannot take an address from a guest.
            draft = ["plan", "delete", planted.intruders[conflict["subnet"], conflict["id"]]]
        drafts.append((draft, []))
    for number, (draft, count) in enumerate(drafts, 1):
        file = f"plan-{number}.json"
        for arguments in ([*draft, "--out", file], ["approve", file, "--yes", *count], ["apply", file]):
            stage.emit(at := at + 0.4, operator=arguments)
    _seal(stage, at + 0.5)
    stage.emit(at + 1, operator=["release", "--all"])
    clients.stream("provision", clients.provision, 5, at + 2, at + 4)
    planted.conflicts = [conflict | {"resolved": True} for conflict in planted.conflicts]


def incident(stage: Stage, planted: Planted, options: Options) -> None:
    """From standby through `leader-kill`. The drill then plays the way back."""
    leader_kill(stage, planted, options)
    stage.emit(SCAN_S + 1, fault="start_replica", disk="keep")
    cloud = stage.cloud
    guests = stage.cast(cloud.vm_live & (stage.vm_rack != cloud.dark_rack), 60)
    deleted, stopped, *rest = (guest for guest in guests if guest.rows["vms"][0]["power"] == "running")
    hosts = sorted({stage.name(guest.host) for guest in rest})
    stage.handback = {
        "format": 1,
        "subnet": stage.subnet_id(cloud.clean_racks[0] * LOCAL_SUBNETS + 1),
        "deleted": deleted.id,
        "stopped": stopped.id,
        "read": [guest.id for guest in rest],
        "harmful": hosts[2],
        "late": max(stage.name(each.host) for each in rest if cloud.host_rack[each.host] != cloud.clean_racks[0]),
    }


def chaos_script(stage: Stage, planted: Planted, options: Options) -> None:
    cloud, seconds = stage.cloud, options.seconds or 60
    quiet(stage, planted, options)
    if stage.random.random() < 0.6:
        stage.emit(stage.random.uniform(0.2, 0.7) * seconds, fault="heal", rack=_dark_rack(stage))
    changing = churn.during_the_scan(stage, SCAN_S)
    restless = stage.cast(cloud.vm_live & (stage.vm_rack == cloud.clean_racks[0]), 8) + stage.cast(cloud.vm_live, 8)
    clients = Clients(stage, planted, restless + changing[:8])
    churn.keep_moving(stage, restless, 0.1, seconds - 5)
    chaos.replica_faults(stage, options.replicas, stage.random.uniform(0.1, 4), seconds - 8)
    chaos.agent_faults(stage, 0.1, seconds - 8)
    stage.emit(stage.random.uniform(1, seconds), fault="zombie", seconds=2)
    _contend(clients, options, 0, seconds)
    # Disks hang in an act of their own: a hang that held up a rejoin could make two lost disks count as one fault.
    start = seconds + chaos.REJOIN_S
    end = chaos.stalled_disks(stage, start) + chaos.CALM_S
    churn.keep_moving(stage, restless, start, end - 5)
    _contend(clients, options, seconds, end)


def members(stage: Stage, planted: Planted, options: Options) -> None:
    """The store loses a machine, moves one, grows, and is restored from a snapshot, while clients contend."""
    quiet(stage, planted, options)
    restless = stage.cast(stage.cloud.vm_live, 8)
    clients = Clients(stage, planted, restless + churn.during_the_scan(stage, SCAN_S)[:8])
    end = chaos.changes_of_members(stage, options.replicas, _calm_from(stage))
    churn.keep_moving(stage, restless, 0.1, end - 5)
    _contend(clients, options, 0, max(end, options.seconds))


def _contend(clients: Clients, options: Options, start: float, end: float) -> None:
    vias = options.replicas
    provisions, reads = options.rates(provisions=15, reads=150)
    clients.stream("provision", clients.provision_contended, provisions, start + 0.05, end, vias)
    clients.stream("read", clients.read, reads, start + 0.02, end, vias)
    clients.stream("read", clients.read_scope, 20, start + 0.03, end, vias)


SCRIPTS: dict[str, Script] = {
    "default": default,
    "quiet": quiet,
    "leader-kill": leader_kill,
    "restart": restart,
    "load": load,
    "recovery": recovery,
    "incident": incident,
    "chaos": chaos_script,
    "members": members,
}
