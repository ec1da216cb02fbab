"""Ways in which the data plane changes by itself. Each starts `at`, takes a few `step`s, and leaves no conflict."""

from rollcall.drill.generate.cloud import FUTURE
from rollcall.drill.generate.stage import Guest, Rows, Stage


def _powered(rows: Rows, power: str) -> Rows:
    return {"vms": [rows["vms"][0] | {"power": power}]}


def migrate(stage: Stage, guest: Guest, at: float, step: float) -> None:
    """On both hosts for a while, as a migration pair or as two plain copies, or on neither."""
    host = stage.another_host(guest)
    old, new = guest.rows_on(stage.name(guest.host)), guest.rows_on(stage.name(host))
    exports = guest.exports_to(stage.name(host))
    stage.change(at, add={"exports": exports})
    style = stage.random.choice(("pair", "pair", "gap", "gap", "copies"))
    # Some machines know a migration's id, some also where it leads, and some neither.
    known = stage.random.randrange(3)
    named = {"migration": stage.new_id()} if known else {}
    aimed = named | ({"destination": stage.name(host)} if known == 2 else {})
    if style == "pair":
        leaving, arriving = _powered(old, "migrating-out"), _powered(new, "migrating-in")
        stage.change(at, remove={"vms": old["vms"]}, add=leaving)
        stage.change(at + step, add=new | arriving, flight=named)
        stage.change(at + 2 * step, remove=old | leaving, why="migrated", flight=aimed)
        stage.change(at + 3 * step, remove=arriving, add={"vms": new["vms"]})
    else:
        leaves, arrives = (1, 3) if style == "gap" else (3, 1)
        stage.change(at + leaves * step, remove=old, why="migrated", flight=aimed)
        stage.change(at + arrives * step, add=new, flight=named)
    stage.change(at + 4 * step, remove={"exports": guest.exports})
    guest.host, guest.exports = host, exports
    guest.rows.update(new)


def switch_power(stage: Stage, guest: Guest, at: float, step: float) -> None:
    new = _powered(guest.rows, "stopped" if guest.rows["vms"][0]["power"] == "running" else "running")
    stage.change(at, remove={"vms": guest.rows["vms"]}, add=new)
    guest.rows.update(new)


def create(stage: Stage, guest: Guest, at: float, step: float) -> None:
    stage.change(at, add={"ips": stage.bindings(guest.rows["ips"])})
    stage.change(at + step, add=guest.rows)


def delete(stage: Stage, guest: Guest, at: float, step: float) -> None:
    stage.change(at, remove=guest.rows, why="deleted")
    stage.change(at + step, remove={"ips": stage.bindings(guest.rows["ips"]), "exports": guest.exports})


def detach(stage: Stage, guest: Guest, at: float, step: float) -> None:
    if not guest.exports:
        switch_power(stage, guest, at, step)
        return
    stage.change(at, remove={"attachments": [guest.rows["attachments"].pop()]}, why="detached")
    stage.change(at + step, remove={"exports": [guest.exports.pop()]})


def hand_over_address(stage: Stage, guest: Guest, at: float, step: float) -> None:
    """A new port takes over one of the VM's addresses, so that two ports claim it for a while."""
    old = guest.rows["ips"][0]
    port = stage.new_port(old["host"], guest.id, old["subnet"])
    new = old | {"port": port["port"]}
    stage.change(at, add={"ports": [port], "ips": [new]})
    stage.change(at + step, remove={"ips": stage.bindings([old])}, add={"ips": stage.bindings([new])})
    stage.change(at + 2 * step, remove={"ips": [old]})
    guest.rows["ips"][0] = new
    guest.rows["ports"].append(port)


def during_the_scan(stage: Stage, seconds: float) -> list[Guest]:
    """Change one VM in two hundred, with all that it holds."""
    cloud = stage.cloud
    born = stage.cast(cloud.vm_story == FUTURE, cloud.size.changing)
    guests = stage.cast(cloud.vm_live, cloud.size.changing - len(born))
    kinds = (migrate, delete, migrate, hand_over_address, migrate, switch_power, migrate, detach, hand_over_address)
    plan = [(create, guest) for guest in born] + [(kinds[n % len(kinds)], guest) for n, guest in enumerate(guests)]
    for act, guest in plan:
        act(stage, guest, 0.01 + seconds * stage.random.random() ** 2, stage.random.uniform(0.02, 0.4))
    return born + guests


def keep_moving(stage: Stage, guests: list[Guest], start: float, end: float) -> None:
    for guest in guests:
        at = start + stage.random.uniform(0, 3)
        while at < end:
            step = stage.random.choice((0.01, 0.1, 0.5))
            stage.random.choice((migrate, migrate, migrate, hand_over_address, switch_power))(stage, guest, at, step)
            at += 5 * step + stage.random.expovariate(1 / 6)
