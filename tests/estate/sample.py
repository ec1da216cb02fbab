"""A tiny estate with a dark rack, and the output of a drill that got everything right."""

import copy
import json
import re

from rollcall.drill.check import check
from tests.outsider.estate import random_id

HEADERS = {
    "hosts": "host,kind,rack,vcpus,ram_mb",
    "subnets": "subnet,network,cidr,racks,registrar",
    "vms": "vm,host,name,project,vcpus,ram_mb,power",
    "ports": "port,host,vm,network,mac",
    "ips": "subnet,ip,port,host,shared",
    "volumes": "volume,host,size_gb,project,multiattach",
    "attachments": "volume,vm,host",
    "exports": "volume,host,client",
    "links": "host,peer",
    "scopes": "scope,state",
}

HOSTS = ["a1,hypervisor,ra,16,16000", "a2,hypervisor,ra,2,2000", "sw,switch,ra,,", "st,storage,ra,,"]
HOSTS += ["b1,hypervisor,rb,16,16000", "b2,hypervisor,rb,16,16000", "d1,hypervisor,rd,16,16000"]
SUBNETS = ["local,n1,10.0.0.0/24,ra,", "wide,n2,fd00::/64,,sw", "loose,n3,10.0.0.0/24,,"]


def vm(name, host, power="running"):
    return f"{name},{host},{name},p,2,2000,{power}"


LIVE = {
    "hosts": HOSTS,
    "subnets": SUBNETS,
    "vms": [
        vm("plain", "a1"),
        vm("big", "a2"),
        vm("mover", "b1"),
        vm("split", "b1"),
        vm("split", "b2"),
        vm("dark", "d1"),
    ],
    "ports": ["p1,a1,plain,n1,m1", "pd,d1,dark,n2,m2"],
    "ips": ["local,10.0.0.5,p1,a1,false", "wide,fd00::5,pd,d1,false", "wide,fd00::5,pd,sw,false"],
    "volumes": ["used,st,10,p,false", "spare,st,10,p,false"],
    "attachments": ["used,plain,a1"],
    "exports": ["used,st,a1"],
    "links": ["sw,a1", "sw,a2"],
}
BACKUP = {
    "hosts": HOSTS,
    "subnets": SUBNETS,
    "vms": [vm("plain", "a2", "stopped"), vm("dark", "d1"), vm("gone", "a1")],
    "ips": ["local,10.0.0.9,pg,,false", "wide,FD00:0::9,pg,,false", "wide,fd00::8,,,false"],
}
PROVISIONED = {
    "vms": ["new,a1,,,1,512,running"],
    "ports": ["pn,a1,new,n2,m3"],
    "ips": ["wide,fd00::20,pn,a1,false", "wide,fd00::20,pn,sw,false"],
}
EXPORT = {
    "hosts": [f"{row},live,,agent:{row.split(',')[0]}" for row in HOSTS[:-1]]
    + [f"{HOSTS[-1]},unknown,unreachable,backup"],
    "subnets": [f"{row},live,,backup" for row in SUBNETS],
    "vms": [
        *(f"{vm(name, host)},live,,agent:{host}" for name, host in [("plain", "a1"), ("big", "a2"), ("mover", "b2")]),
        f"{vm('split', 'b1')},unknown,conflict,agent:b1",
        f"{vm('dark', 'd1')},unknown,unconfirmed,backup",
        f"{vm('gone', 'a1')},unknown,unconfirmed,backup",
        "new,a1,,,1,512,running,live,,agent:a1",
    ],
    "ports": ["p1,a1,plain,n1,m1,live,,agent:a1", "pn,a1,new,n2,m3,live,,agent:a1"],
    "ips": [
        "local,10.0.0.5,p1,a1,false,live,,agent:a1",
        "local,10.0.0.9,pg,,false,reserved,,backup",
        "wide,fd00::5,pd,sw,false,unknown,unconfirmed,agent:sw",
        "wide,fd00::8,,,false,reserved,,backup",
        "wide,fd00::9,pg,,false,unknown,unconfirmed,backup",
        "wide,fd00::20,pn,a1,false,live,,agent:a1",
    ],
    "volumes": ["used,st,10,p,false,live,,agent:st", "spare,st,10,p,false,live,,agent:st"],
    "attachments": ["used,plain,a1,live,,agent:a1"],
    "scopes": [
        *("rack:ra,complete", "rack:rb,open", "rack:rd,blocked", "storage:st,complete"),
        *("subnet:local,complete", "subnet:wide,open", "subnet:loose,blocked", "cloud,open"),
    ],
}


def with_random_ids(text):
    """The VMs that are asked for have short names here, and random ids in the files."""
    return re.sub(r"\b(new|x|no)\b", lambda found: random_id(found[0]), text)


def fields(table, line):
    return dict(zip(HEADERS[table].split(","), line.split(","), strict=True))


class Sample:
    def __init__(self):
        self.live, self.backup, self.export = map(copy.deepcopy, (LIVE, BACKUP, EXPORT))
        self.after = {table: rows + PROVISIONED.get(table, []) for table, rows in LIVE.items()}
        self.replace("after", "vms", "mover,b1", "mover,b2")
        self.events = [
            {"at": 0, "fault": "cut", "rack": "rd"},
            {"at": 1, "fault": "zombie", "seconds": 1},
            {"at": 20, "host": "b1", "remove": {"vms": [fields("vms", vm("mover", "b1"))]}, "why": "migrated"},
            {"at": 21, "host": "b2", "add": {"vms": [fields("vms", vm("mover", "b2"))]}},
        ]
        self.history, self.operator = [], []
        self.further = {}  # The ends of headers, by folder and table.
        self.commands = [self.command("zombie", "delete", "plain", accepted=False)]
        self.timings = {"settled_s": 2, "first_provision_s": 5.1, "connect_s": 1, "rows_resent": 0}
        self.timings |= {"queue_items": 3, "replica_peak_mib": 100}
        self.planted = {"conflicts": [{"kind": "vm", "id": "split", "keep": "b1"}], "leftover_kinds": ["addresses"]}
        self.provision(5, {"vm": "new", "subnet": "wide"}, "created", host="a1", port="pn", ip="fd00::20")
        self.provision(6, {"vm": "no", "subnet": "loose"}, "refused")

    def command(self, sender, action, resource, accepted=True, host="a1", at=1):
        return {"at": at, "host": host, "sender": sender, "action": action, "resource": resource, "accepted": accepted}

    def _ask(self, at, question, answer):
        name = f"q{len(self.history)}"
        self.events.append({"at": at, "id": name, **question})
        self.history.append({"id": name, "sent": at, "done": at + 0.1, **answer})

    def read(self, at, what, state, reason="", host="", **more):
        self._ask(at, {"read": what}, {"state": state, "reason": reason, "host": host, **more})

    def provision(self, at, wish, outcome, **answer):
        self._ask(at, {"provision": {"vcpus": 1, "ram_mb": 512} | wish}, {"outcome": outcome, **answer})

    def grant(self, subnet, ip, host="a1", volume="", outcome="created", vm="x"):
        """A second provision, carried out on the machines and shown in the export."""
        self.provision(30, {"vm": vm, "subnet": subnet, "volume": volume}, outcome, host=host, port="px", ip=ip)
        rows = {
            "vms": f"{vm},{host},,,1,512,running",
            "ports": f"px,{host},{vm},n,m",
            "ips": f"{subnet},{ip},px,{host},false",
        }
        for table, row in (rows | ({"attachments": f"{volume},{vm},{host}"} if volume else {})).items():
            self.after[table].append(row)
            self.export[table].append(f"{row},live,,agent:{host}")

    def replace(self, folder, table, old, new):
        rows = getattr(self, folder)[table]
        (place,) = [number for number, row in enumerate(rows) if old in row]
        rows[place] = rows[place].replace(old, new)

    def drop(self, folder, table, start):
        getattr(self, folder)[table] = [row for row in getattr(self, folder)[table] if not row.startswith(start)]

    def broken(self, folder):
        """The promises that fail, each with its violations."""
        estate, out = folder / "estate", folder / "out"
        for parent, name in ((estate, "live"), (estate, "backup"), (out, "after"), (out, "export")):
            (parent / name).mkdir(parents=True)
            for table, rows in getattr(self, name).items():
                header = HEADERS[table] + (",state,reason,source" if name == "export" and table != "scopes" else "")
                header += self.further.get((name, table), "")
                lines = [line + "," * (header.count(",") - line.count(",")) for line in [header, *rows]]
                (parent / name / f"{table}.csv").write_text(with_random_ids("\n".join([*lines, ""])))
        self.events.sort(key=lambda event: event["at"])
        for parent, name in ((estate, "events"), (out, "history"), (out, "commands"), (out, "operator")):
            text = "".join(json.dumps(line) + "\n" for line in getattr(self, name))
            (parent / f"{name}.jsonl").write_text(with_random_ids(text))
        (out / "timings.json").write_text(json.dumps(self.timings))
        (estate / "planted.json").write_text(json.dumps(self.planted))
        return {verdict.promise: verdict.violations for verdict in check(estate, out) if not verdict.ok}
