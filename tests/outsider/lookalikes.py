"""VMs between hosts, whose reports look like those of a VM that arrived and was deleted. Nothing fails in these."""

from itertools import product

from tests.outsider.estate import small

ARRIVES = 19
KINDS = list(product(["running", "stopped"], [False, True]))


class _Traveller:
    """It begins on `a`, and each step takes 0.4 s. A forgotten copy on `d` is deleted after the last."""

    def __init__(self, e, vm, subnet, power, copy):
        vm += f"-{power}" + "-with-a-copy" * copy
        self.e, self.vm, self.subnet, self.power, self.at = e, vm, subnet, power, 2
        self.ip = f"10.{3 if subnet == 'wide' else 4}.0.{10 + len(e.live['vms'])}"
        e.vm(vm, "a", subnet, self.ip, power=power, vcpus=1)
        if copy:
            e.change(5.5, "d", remove=e.vm(vm, "d", power="stopped", vcpus=1), why="deleted")

    def step(self, host, verb, tables=("vms", "ports", "ips"), power=None, **more):
        rows = self.e.rows(self.vm, host, self.subnet, self.ip, power or self.power, vcpus=1)
        self.at += 0.4
        self.e.change(self.at, host, **{verb: {table: rows[table] for table in tables}}, **more)
        return self

    def leaves(self, host, **more):
        return self.step(host, "remove", why="migrated", **more)

    def reaches(self, host):
        return self.step(host, "add")

    def is_rebuilt(self, host):
        return self.step(host, "remove", why="deleted").step(host, "add")

    def is_defined_and_undefined(self, host):
        return self.step(host, "add", ["vms"], "stopped").step(host, "remove", ["vms"], "stopped", why="deleted")

    def keeps_all_until_it_reaches(self, host, *kinds):
        for kind in kinds or ("vm", "port"):
            self.e.read(8, "unknown", **{kind: "p-" * (kind == "port") + self.vm})
        self.e.provision(8, "refused", f"rival-{self.vm}", self.subnet, ip=self.ip)
        self.e.change(ARRIVES, host, add=self.e.rows(self.vm, host, self.subnet, self.ip, self.power, vcpus=1))
        self.e.ends("vms", self.vm, "live", host=host)


def _begin(e):
    small(e)
    e.operator(7, "release --all")


def a_source_drops_the_definition_that_it_kept(e):
    _begin(e)
    for kind in KINDS:
        vm = _Traveller(e, "vm", "wide", *kind).leaves("a").is_defined_and_undefined("a")
        vm.reaches("b").leaves("b").keeps_all_until_it_reaches("c")


def a_rebuilt_vm_is_on_its_way_back(e):
    _begin(e)
    for kind in KINDS:
        for there, back in ({}, {}), ({"destination": "b"}, {"destination": "a"}):
            vm = _Traveller(e, "named" if back else "vm", "wide", *kind).is_rebuilt("a")
            vm.leaves("a", **there).reaches("b").leaves("b", **back).keeps_all_until_it_reaches("a")


def a_vm_that_was_once_deleted_leaves_with_no_cause(e):
    _begin(e)
    for kind in KINDS:
        vm = _Traveller(e, "here", "reg", *kind).is_rebuilt("a")
        vm.step("a", "remove").keeps_all_until_it_reaches("c")
        vm = _Traveller(e, "there", "reg", *kind).leaves("a").reaches("b").is_rebuilt("b")
        vm.step("b", "remove").keeps_all_until_it_reaches("c")
        vm = _Traveller(e, "defined", "reg", *kind).leaves("a").is_defined_and_undefined("a").reaches("b")
        vm.step("b", "remove").keeps_all_until_it_reaches("c")
        vm = _Traveller(e, "elsewhere", "reg", *kind).step("a", "remove").is_defined_and_undefined("b")
        vm.keeps_all_until_it_reaches("c")


def a_forgotten_copy_outlasts_a_departure_with_no_cause(e):
    """The copy has no port, and the VM's only trace is its binding, or its export."""
    _begin(e)
    for subnet in ("reg", "wide"):
        vm = _Traveller(e, subnet, subnet, "running", copy=False)
        e.change(ARRIVES - 1, "d", remove=e.vm(vm.vm, "d", power="stopped", vcpus=1), why="deleted")
        if subnet == "wide":
            e.volume("disk", "st", (vm.vm, "a"))
        attached = [cells for cells in e.live["attachments"] if cells["vm"] == vm.vm]
        e.change(2, "a", remove=e.rows(vm.vm, "a", subnet, vm.ip, vcpus=1) | {"attachments": attached})
        vm.keeps_all_until_it_reaches("c", "port")
