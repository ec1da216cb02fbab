"""The differences between the lost listing and the repaired one that report.json does not state."""

from dataclasses import dataclass, field

from tests.real.oracle.listing import fixed_ips, in_order, of_kind
from tests.real.oracle.report import Report

# Any write moves these.
_BOOKKEEPING = {"created", "updated", "created_at", "updated_at", "launched_at", "revision_number", "progress"}
_NAMED = ("network", "subnet", "port", "security-group", "router")
# The fields that no machine shows, each with its column. report.json must say that it keeps that as dumped.
_UNSHOWN = {
    ("server", "name"): "nova.instances.display_name",
    ("server", "description"): "nova.instances.display_description",
    ("server", "hostname"): "nova.instances.hostname",
    ("server", "reservation_id"): "nova.instances.reservation_id",
    ("server", "tags"): "nova.tags.*",
    ("server", "metadata"): "nova.instance_metadata.value",
    ("volume", "name"): "cinder.volumes.display_name",
    ("volume", "user_id"): "cinder.volumes.user_id",
    ("volume", "bootable"): "cinder.volumes.bootable",
    ("volume", "volume_image_metadata"): "cinder.volume_glance_metadata.*",
    ("snapshot", "name"): "cinder.snapshots.display_name",
    ("snapshot", "user_id"): "cinder.snapshots.user_id",
    **{(kind, "name"): f"neutron.{kind.replace('-', '')}s.name" for kind in _NAMED},
    **{(kind, "description"): "neutron.standardattributes.description" for kind in (*_NAMED, "floatingip")},
}


@dataclass
class Comparison:
    lost: dict
    now: dict
    dumps: list  # The backup's listing, and then that of each later dump that was repaired.
    report: Report
    up: set  # The ports that were up on a switch.
    dark: list = field(default_factory=list)
    in_flight: set = field(default_factory=set)  # The ids of what a call was changing when the loss came.

    def unnamed(self):
        silent = []
        for difference, is_named in self._differences():
            print("named:" if is_named else "UNNAMED:", difference)
            silent += [difference] * (not is_named)
        return silent

    def _differences(self):
        for key in sorted(self.lost.keys() | self.now.keys()):
            (kind, resource), old, new = key, self.lost.get(key), self.now.get(key)
            about = f"{kind} {resource} ({(old or new).get('name') or (old or new).get('device_owner')})"
            if self.in_flight.intersection(resource.split("/")):
                continue
            if not new:
                yield f"{about} is lost", self._is_loss_named(key, old)
            elif not old:
                yield f"{about} is extra", self._is_stated(key, "exists", True)
            elif kind == "security-group":
                yield from self._of_rules(about, resource, old["rules"], new["rules"])
            for name in sorted((old.keys() | new.keys()) - _BOOKKEEPING - {"rules"}) if old and new else ():
                if (was := old.get(name)) != (value := new.get(name)):
                    is_named = self._is_stated(key, name, value) or self._follows(key, name, value)
                    yield f"{about}: {name} was {was}, and is {value}", is_named

    def _is_stated(self, key, name, value):
        """Whether an entry has this very value, or says `dumped` of the value that a dump has."""
        for entry in self.report.entries(*key, name):
            stated = in_order(entry.get("value", ...))
            if entry["standing"] == "dumped":
                is_true = any(key in dump for dump in self.dumps) if name == "exists" else self._is_dumped(key, name)
            elif entry["standing"] == "seen" and key[0] not in ("port", "security-group"):
                is_true = False  # Only groups are seen in another form than they had.
            elif isinstance(stated, dict):
                is_true = value == self.lost[key][name] | stated
            else:
                is_true = value == stated or (stated is ... and name == "instance_name")
            if is_true:
                return True
        column = _UNSHOWN.get((key[0], name))
        return self.report.keeps_column(column) and (key not in self.dumps[0] or self._is_dumped(key, name))

    def _is_dumped(self, key, name):
        value = self.now[key].get(name)
        return any(value == dump[key].get(name) if key in dump else not value for dump in self.dumps)

    def _follows(self, key, name, value):
        """Whether it is a true copy of what is compared elsewhere. The lost copy may have lagged behind its source."""
        (kind, resource), old, new = key, self.lost[key], self.now[key]
        if (kind, name) == ("port", "status") and (resource in self.up or old["device_owner"].startswith("compute:")):
            return value == ("ACTIVE" if resource in self.up else "DOWN")
        if (kind, name) == ("port", "security_groups"):  # The hosts show what its groups pass, and not their ids.
            has_the_same_rules = self._rules_of(self.lost, old) == self._rules_of(self.now, new)
            return has_the_same_rules and self.report.states("security-group", "*", "exists", False)
        if kind != "server":
            return False
        if name == "addresses":
            return value == in_order(self._addresses_of(resource))
        if name == "uses_dhcp":
            subnets = (
                self.now["subnet", ip["subnet_id"]] for port in self._ports(resource) for ip in port["fixed_ips"]
            )
            return value == {each["cidr"]: old[name].get(each["cidr"], each["enable_dhcp"]) for each in subnets}
        if name == "power_state":  # nova reads it on the host that the record names.
            return value == 0 and new["host"] != old["host"]
        if name in ("locked", "locked_reason"):
            if self.report.states(kind, resource, "locked", True):
                return new["locked"]
            return self.report.keeps_column("nova.instances.locked") and self._is_dumped(key, name)
        return False

    def _ports(self, vm):
        return [port for port in of_kind(self.now, "port").values() if port["device_id"] == vm]

    def _addresses_of(self, vm):
        floating = of_kind(self.now, "floatingip").values()
        return [
            [port["mac_address"], ip]
            for port in self._ports(vm)
            for ip in (*fixed_ips(port), *(it["floating_ip_address"] for it in floating if it["port_id"] == port["id"]))
        ]

    @staticmethod
    def _rules_of(listed, port):
        return {rule for group in port["security_groups"] for rule in listed["security-group", group]["rules"]}

    def _of_rules(self, about, group, old, new):
        key = "security-group", group
        dumped = self.dumps[0].get(key, {}).get("rules", {})
        is_unconfirmed = any(each["standing"] == "dumped" for each in self.report.entries(*key, "rules"))
        for rule in sorted(old.keys() - new.keys()):
            named = old[rule] if rule in dumped else "*"
            yield f"{about} has lost rule {rule}", self.report.states("security-group-rule", named, "exists", False)
        for rule in sorted(new.keys() - old.keys()):
            is_stated = self.report.states("security-group-rule", new[rule], "exists", True)
            yield f"{about} has gained rule {rule}", is_stated or (is_unconfirmed and rule in dumped)

    def _is_loss_named(self, key, row):
        """If neither the dump nor a machine that answers has its id, only its kind can be named."""
        kind = key[0]
        if any(
            each["standing"] != "seen" and each.get("value") is False for each in self.report.entries(*key, "exists")
        ):
            return kind != "port" or self._are_kept_out_of_use(row)
        if key in self.dumps[0] or not self.report.states(kind, "*", "exists", False):
            return False
        unseen = set(self.dark).intersection(self.report.silent_hosts)
        if kind == "attachment":
            volume = self.now.get(("volume", key[1].partition("/")[0]), {})
            return unseen.issuperset(row["host"]) and volume.get("status") == "maintenance"
        if kind == "port":
            return (not row["device_id"] or row["host_id"] in unseen) and self._are_kept_out_of_use(row)
        return {"server": row.get("host") in unseen, "floatingip": not row.get("port_id")}.get(kind, True)

    def _are_kept_out_of_use(self, port):
        """Whether no newer port can be given the addresses of this lost one."""
        stand_ins = (each for each in of_kind(self.now, "port").values() if each["mac_address"] == port["mac_address"])
        taken = {ip for each in stand_ins for ip in fixed_ips(each)}
        return all(
            each["ip_address"] in taken
            or ("address", f"{each['subnet_id']}/{each['ip_address']}", "is_free") in self.report.own
            or ("subnet", each["subnet_id"], "free_addresses") in self.report.own
            for each in port["fixed_ips"]
        )
