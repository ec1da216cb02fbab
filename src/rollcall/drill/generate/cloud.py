"""The shape of a generated cloud, as columns of numbers.

Nothing here is text, and nothing has a row per address, so even the largest cloud is cheap to lay out whole. That lets
any machine work out the same cloud from the seed and then spell out only its own share.
"""

import math

import numpy as np
from numpy.typing import NDArray

from rollcall.drill.generate.presets import Size
from rollcall.drill.generate.text import Ints, Mask

# How a VM relates to the backup. The last two are not running at the start.
SAME, MOVED, ALTERED, CREATED, DELETED, FUTURE = range(6)
STOPPED = 1  # Among the powers.
FLAVORS = np.array([(1, 2048), (2, 4096), (4, 8192), (8, 32768), (16, 65536)])
LOCAL_SUBNETS = 4  # In each rack: IPv4 with a registrar, IPv4 without, IPv6 with, IPv6 without.
FIRST_OFFSET = 2  # Offset 1 is the router's.
TINY_SUBNET = 32


class Cloud:
    """Hosts are numbered hypervisors first, then each rack's switch, then each rack's storage node."""

    def __init__(self, size: Size, seed: int, hidden_hosts: bool, plain: bool = False) -> None:
        """With `hidden_hosts`, a host newer than the backup may be in the dark rack, which blocks far more.
        A `plain` cloud's guests are transient: one that has been stopped all along has no domain."""
        self.size, self.plain = size, plain
        self.random = np.random.default_rng(seed % 2**64)
        self.salts = dict(
            zip(
                ("vm", "port", "volume", "subnet", "network"), self.random.integers(2**62, size=5).tolist(), strict=True
            )
        )
        self._lay_hosts(hidden_hosts)
        self._lay_subnets()
        self._lay_vms()
        self._lay_backup_vms()
        self._lay_capacity()
        self._lay_ports()
        self._lay_addresses()
        self._lay_volumes()
        if plain:
            self.vm_live &= (self.vm_story != SAME) | (self.vm_power != STOPPED)

    def switch(self, rack: int) -> int:
        return self.size.hypervisors + rack

    def hypervisors(self, rack: int) -> range:
        return range(self.rack_start[rack], self.rack_start[rack + 1])

    def spare_offset(self, subnet: int) -> int:
        """An address of the subnet that nothing else was given."""
        self.used[subnet] += 1
        return int(self.used[subnet]) - 1

    def _chance(self, probability: float, count: int) -> Mask:
        return self.random.random(count) < probability

    def _spread(self, total: int, weights: NDArray[np.float64]) -> Ints:
        return self.random.multinomial(total, weights / weights.sum())

    def _at_least_one_each(self, total: int, weights: NDArray[np.float64], live: Mask) -> Ints:
        """Counts that add up to exactly `total` over the live items, and are alike for the others."""
        extra = total - int(live.sum())
        counts = self.random.poisson(weights * extra / weights[live].sum())
        counts[live] = self._spread(extra, weights[live])
        return np.asarray(counts + 1)

    def _lay_hosts(self, hidden_hosts: bool) -> None:
        count, racks = self.size.hypervisors, self.size.racks
        self.host_rack = np.concatenate([np.arange(count) * racks // count, np.arange(racks), np.arange(racks)])
        self.rack_start = np.searchsorted(self.host_rack[:count], np.arange(racks + 1))
        self.dark_rack, self.troubled_rack, *self.clean_racks = self.random.permutation(racks).tolist()
        self.host_is_new = np.zeros(len(self.host_rack), bool)
        self.host_is_new[self.random.choice(count, max(1, count // 400), replace=False)] = True
        if not hidden_hosts:
            self.host_is_new[self.host_rack == self.dark_rack] = False

    def _lay_subnets(self) -> None:
        """Each rack's own, then the fleet-wide ones, of which the last has no registrar, then two tiny empty ones."""
        racks = self.size.racks
        local = np.arange(racks * LOCAL_SUBNETS)
        wide = np.arange(max(4, math.ceil(racks * 0.12)))
        switches = self.size.hypervisors + np.array(self.clean_racks)
        self.wide_subnets = len(local) + wide
        self.tiny_subnets = len(local) + len(wide) + np.arange(2)
        self.subnet_rack = np.concatenate([local // LOCAL_SUBNETS, np.full(len(wide) + 1, -1), self.clean_racks[:1]])
        self.subnet_ipv6 = np.concatenate([local % LOCAL_SUBNETS >= 2, wide % 3 == 1, [False, False]])
        own_switch = np.where(local % 2 == 0, self.size.hypervisors + local // LOCAL_SUBNETS, -1)
        self.registrar = np.concatenate([own_switch, switches[wide[:-1] % len(switches)], [-1, switches[0], -1]])
        self.routed_subnets = np.flatnonzero((self.registrar < 0) & (self.subnet_rack >= 0))

    def _lay_vms(self) -> None:
        size, random = self.size, self.random
        weights = random.lognormal(0, 0.45, size.hypervisors)
        weights[random.choice(size.hypervisors, max(1, size.hypervisors // 200), replace=False)] *= 8
        weights[self.host_is_new[: size.hypervisors]] = 0.3
        dark = self.host_rack[: size.hypervisors] == self.dark_rack
        dark_vms = size.vms * int(dark.sum()) // size.hypervisors
        per_host = self._spread(dark_vms, weights * dark) + self._spread(size.vms - dark_vms, weights * ~dark)
        old_hosts = np.flatnonzero(~self.host_is_new[: size.hypervisors])
        third = size.differing // 3
        others = random.choice(old_hosts, third + size.changing // 6)
        self.vm_host = np.concatenate([np.repeat(np.arange(size.hypervisors), per_host), others])

        count = len(self.vm_host)
        self.vm_story = np.full(count, SAME)
        newest_first = np.argsort(random.random(size.vms) - self.host_is_new[self.vm_host[: size.vms]])
        self.vm_story[newest_first[: size.differing - third]] = ALTERED
        self.vm_story[newest_first[: third + third * 2 // 3]] = MOVED
        self.vm_story[newest_first[:third]] = CREATED
        self.vm_story[size.vms :] = FUTURE
        self.vm_story[size.vms : size.vms + third] = DELETED
        self.vm_live = self.vm_story < DELETED
        self.vm_in_backup = ~np.isin(self.vm_story, (CREATED, FUTURE))
        self.vm_flavor = random.choice(len(FLAVORS), count, p=[0.3, 0.35, 0.22, 0.1, 0.03])
        self.vm_power = random.choice(3, count, p=[0.93, 0.06, 0.01])
        self.vm_roams = self._chance(0.3, count)  # All its subnets are fleet-wide, so it can leave its rack.
        tenants = 1 / np.arange(1, size.hypervisors // 2 + 1) ** 1.1
        self.vm_project = random.choice(len(tenants), count, p=tenants / tenants.sum())

    def _lay_backup_vms(self) -> None:
        self.vm_old_host = self.vm_host.copy()
        moving = np.flatnonzero(self.vm_story == MOVED)
        while len(moving):
            rack = self.host_rack[self.vm_host[moving]]
            nearby = self.random.integers(self.rack_start[rack], self.rack_start[rack + 1])
            anywhere = self.random.integers(self.size.hypervisors, size=len(moving))
            self.vm_old_host[moving] = hosts = np.where(self.vm_roams[moving], anywhere, nearby)
            moving = moving[(hosts == self.vm_host[moving]) | self.host_is_new[hosts]]
        altered = self.vm_story == ALTERED
        resized = altered & self._chance(0.5, len(altered))
        self.vm_old_flavor = (self.vm_flavor + resized) % len(FLAVORS)
        self.vm_old_power = np.where(altered & ~resized, self.vm_power == 0, self.vm_power)

    def _lay_capacity(self) -> None:
        count = self.size.hypervisors
        used = np.zeros((count, 2), np.int64)
        np.add.at(used, self.vm_host[self.vm_live], FLAVORS[self.vm_flavor[self.vm_live]])
        unit = np.array([32, 131072])
        self.host_is_full = np.arange(count) % 19 == 3
        self.capacity = np.where(self.host_is_full[:, None], used, (used * 5 // 4 // unit + 3) * unit)

    def _lay_ports(self) -> None:
        total = self.size.ports - len(self.routed_subnets)
        self.vm_ports = self._at_least_one_each(total, self.random.lognormal(0, 0.6, len(self.vm_host)), self.vm_live)
        self.vm_first_port = np.cumsum(self.vm_ports) - self.vm_ports
        self.port_vm = np.repeat(np.arange(len(self.vm_host)), self.vm_ports)
        count = len(self.port_vm)
        weights = 1 / (1 + np.arange(len(self.wide_subnets)) % 12) ** 1.2
        weights[-1] = 0.05
        wide = self.random.choice(self.wide_subnets, count, p=weights / weights.sum())
        local = self.random.choice(LOCAL_SUBNETS, count, p=[0.3, 0.4, 0.1, 0.2])
        local += self.host_rack[self.vm_host[self.port_vm]] * LOCAL_SUBNETS
        self.port_subnet = np.where(self.vm_roams[self.port_vm] | self._chance(0.1, count), wide, local)

    def _lay_addresses(self) -> None:
        """Each port holds a run of addresses. Long runs are container hosts', mostly where no registrar is asked."""
        size, count, subnets = self.size, len(self.port_vm), len(self.registrar)
        story = self.vm_story[self.port_vm]
        weights = self._chance(0.3, count) * self.random.lognormal(0, 0.8, count)
        weights[self.registrar[self.port_subnet] >= 0] *= 0.25
        self.shared_addresses = size.hypervisors // 10
        claimed = size.addresses - size.reservations - len(self.routed_subnets) - self.shared_addresses
        self.port_addresses = self._at_least_one_each(claimed, weights, story < DELETED)

        order = self.random.permutation(count)
        order = order[np.lexsort((story[order] == FUTURE, self.port_subnet[order]))]
        totals = np.bincount(self.port_subnet, self.port_addresses, subnets).astype(np.int64)
        self.port_offset = np.empty(count, np.int64)
        self.port_offset[order] = np.cumsum(self.port_addresses[order]) - self.port_addresses[order]
        self.port_offset += FIRST_OFFSET - (np.cumsum(totals) - totals)[self.port_subnet]

        self.first_reservation = FIRST_OFFSET + totals
        self.reservations = self._spread(size.reservations, np.where(self.registrar >= 0, totals, 0.0))
        self.used = self.first_reservation + self.reservations
        self.subnet_size = 2 ** np.ceil(np.log2(self.used * 1.5 + 2048)).astype(np.int64)
        self.subnet_size[self.tiny_subnets] = TINY_SUBNET
        # VMs that appear during the scan take the top of the range, away from where requests ask.
        headroom = self.subnet_size - 2 - self.first_reservation
        self.port_offset[story == FUTURE] += headroom[self.port_subnet[story == FUTURE]]
        self._reuse_addresses(story)

    def _reuse_addresses(self, story: Ints) -> None:
        """The backup gives some addresses to ports that are gone, and newer ports hold them now."""
        wide = self.subnet_rack[self.port_subnet] < 0
        gone, new = np.flatnonzero(wide & (story == DELETED)), np.flatnonzero(wide & (story == CREATED))
        count = min(len(gone), len(new)) // 3
        gone, new = gone[:count], self.random.choice(new, count, replace=False)
        self.port_subnet[gone], self.port_offset[gone] = self.port_subnet[new], self.port_offset[new]
        self.port_addresses[gone] = 1

    def _lay_volumes(self) -> None:
        size, random = self.size, self.random
        count = size.volumes + size.volumes // 50
        self.volume_live = np.arange(count) < size.volumes
        self.volume_in_backup = ~self.volume_live | self._chance(0.97, count)
        # One that belongs to a deleted VM is attached in the backup, and free now.
        self.volume_vm = random.integers(np.count_nonzero(self.vm_story != FUTURE) - 1, size=count)
        rack = self.host_rack[self.vm_host[self.volume_vm]]
        rack = np.where(self._chance(0.9, count), rack, random.integers(size.racks, size=count))
        self.volume_host = size.hypervisors + size.racks + rack
        self.volume_gb = 10 * 2 ** random.integers(8, size=count)
        self.volume_multi = self._chance(0.01, count)
        self.volume_attached = self.volume_live & self._chance(0.82, count)
        first, second = np.flatnonzero(self.volume_attached), np.flatnonzero(self.volume_attached & self.volume_multi)
        self.attachment_volume = np.concatenate([first, second])
        self.attachment_vm = np.concatenate([self.volume_vm[first], self.volume_vm[second] + 1])
