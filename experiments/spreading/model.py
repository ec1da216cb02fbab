"""The ways of spreading on simulated links of 100 MB/s: `python -m experiments.spreading.model WAY`."""

import runpy
import sys
from dataclasses import replace

from tests.log import test_spread
from tests.log.test_spread import LINK, Storm, started

if (way := sys.argv[1]) == "leader":
    test_spread.TUNING = replace(test_spread.TUNING, payload_bytes=1 << 30)
elif way != "swap":
    runpy.run_module(f"experiments.spreading.{way}")

CASES = {  # The places of the proposers, with the leader at 0, and of a replica with a tenth of the bandwidth.
    "all propose": ([0, 1, 2, 3, 4], None),
    "one proposes": ([1], None),
    "one is slow": ([0, 2, 3, 4], 1),
    "one proposes, another is slow": ([2], 1),
    "one is slow and proposes": ([0, 1, 2, 3, 4], 1),
}
for name, (proposers, slow) in CASES.items():
    cluster, (leader, *_) = started()
    machines = cluster.machines[leader.number :] + cluster.machines[: leader.number]
    if slow:
        cluster.network.bytes_per_s[machines[slow].number] = LINK / 10
    storm = Storm(cluster, [machines[place] for place in proposers], 1400)
    seconds = storm.run(120)
    print(f"{way}, {name}: {seconds:.1f} s, busiest sends {max(cluster.network.sent_bytes.values()) / storm.size:.2f}")
