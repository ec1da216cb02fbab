"""Three members of etcd, with a blob for each report or a key for each record.

etcd only saves: it merges nothing and finds no conflicts or differences, so its time is a lower bound for anything
built on it. Requests are encoded before the clock starts, and go to the leader in large transactions. What was written
is read back from another member afterwards.
"""

import subprocess
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import msgspec

from benchmarks.peers.servers import Servers, find_program, servers, wait_for
from benchmarks.peers.workload import Result, Workload, compare
from rollcall.model.tables import KEY_WIDTH
from rollcall.replica.server.layout import LOOPBACK

IN_FLIGHT = 64
TRANSACTION_BYTES = 128 << 10
GO_HEAP_GROWTH = "GOGC=400"  # Trades memory for fewer collections.
PAGE_KEYS = 500_000
TUNING = {
    "max-txn-ops": 100_000,
    "max-request-bytes": 32 << 20,
    "quota-backend-bytes": 32 << 30,
    "election-timeout": 5000,  # A long commit must not cost it an election.
}


class Etcd:
    def __init__(self, workload: Workload, folders: list[Path], *, per_record: bool) -> None:
        self._program = find_program("etcd", folders)
        version = subprocess.check_output([self._program, "--version"], text=True).split()[2]
        self.name = f"etcd {version}, {'a key per record' if per_record else 'a blob per report'} (saving only)"
        self._pairs = dict(_records(workload) if per_record else _blobs(workload))
        self._transactions = list(_transactions(self._pairs.items()))

    def run(self) -> Result:
        with servers() as cluster:
            leader, follower, _ = self._start(cluster)
            with ThreadPoolExecutor(IN_FLIGHT) as pool:
                start = time.perf_counter()
                list(pool.map(leader.unary_unary("/etcdserverpb.KV/Txn"), self._transactions))
                seconds = time.perf_counter() - start
            intact = sum(self._pairs.get(key) == value for key, value in _read_all(follower))
        return Result(seconds, {"saved": seconds}, 1, compare({"intact": intact}, {"intact": len(self._pairs)}))

    def _start(self, cluster: Servers) -> list[grpc.Channel]:
        """The leader comes first."""
        urls = [f"https://{LOOPBACK}:{port}" for port in cluster.ports]
        tls = {
            "cert-file": cluster.cert,
            "key-file": cluster.key,
            "trusted-ca-file": cluster.ca,
            "client-cert-auth": "true",
        }
        for number in range(3):
            flags = TUNING | tls | {f"peer-{name}": value for name, value in tls.items()}
            flags |= dict.fromkeys(("listen-client-urls", "advertise-client-urls"), urls[number])
            flags |= dict.fromkeys(("listen-peer-urls", "initial-advertise-peer-urls"), urls[3 + number])
            flags |= {"name": f"m{number}", "initial-cluster": ",".join(f"m{n}={urls[3 + n]}" for n in range(3))}
            arguments = (f"--{name}={value}" for name, value in flags.items())
            cluster.start("env", GO_HEAP_GROWTH, self._program, *arguments)
        credentials = grpc.ssl_channel_credentials(*map(Path.read_bytes, (cluster.ca, cluster.key, cluster.cert)))
        options = [("grpc.max_receive_message_length", -1), ("grpc.enable_http_proxy", 0)]
        channels = [grpc.secure_channel(f"{LOOPBACK}:{port}", credentials, options) for port in cluster.ports[:3]]
        wait_for(lambda: any(list(map(_leads, channels))), "a leader", grpc.RpcError)
        return sorted(channels, key=_leads, reverse=True)


def _blobs(workload: Workload) -> Iterator[tuple[bytes, bytes]]:
    for source, blocks in (*workload.reports.items(), ("", workload.backup.blocks)):
        yield from ((f"blob/{source}/{number}".encode(), block) for number, block in enumerate(blocks))


def _records(workload: Workload) -> Iterator[tuple[bytes, bytes]]:
    for source, tables in (("live", workload.live), ("backup", workload.believed)):
        for table, rows in tables.items():
            width = KEY_WIDTH[table]
            for number, row in enumerate(rows):
                yield f"{source}/{table}/{'/'.join(row[:width])}/{number}".encode(), msgspec.msgpack.encode(row[width:])


def _transactions(pairs: Iterable[tuple[bytes, bytes]]) -> Iterator[bytes]:
    request = bytearray()
    for key, value in pairs:
        request += _field(2, _field(2, _field(1, key) + _field(2, value)))  # success { request_put { key, value } }
        if len(request) >= TRANSACTION_BYTES:
            yield bytes(request)
            request.clear()
    yield bytes(request)


def _leads(channel: grpc.Channel) -> bool:
    status = dict(_parse(channel.unary_unary("/etcdserverpb.Maintenance/Status")(b"", timeout=5)))
    return status.get(4) == dict(_parse(status[1]))[2]  # leader == header.member_id


def _read_all(channel: grpc.Channel) -> Iterator[tuple[bytes, bytes]]:
    after = b""
    while True:
        request = _field(1, after + b"\0") + _field(2, b"\0") + _varint(3 << 3) + _varint(PAGE_KEYS)
        reply = channel.unary_unary("/etcdserverpb.KV/Range")(request)
        if not (page := [dict(_parse(value)) for number, value in _parse(reply) if number == 2]):
            return
        yield from ((pair[1], pair[5]) for pair in page)
        after = page[-1][1]


# etcd publishes no Python client, and these three calls need only two kinds of Protocol Buffers field.
def _varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + _varint(number >> 7)


def _field(number: int, data: bytes) -> bytes:
    return _varint(number << 3 | 2) + _varint(len(data)) + data


def _parse(data: bytes) -> Iterator[tuple[int, int | bytes]]:
    at = 0
    while at < len(data):
        tag, value, shift = data[at], 0, 0
        while True:
            at += 1
            value |= (data[at] & 127) << shift
            shift += 7
            if data[at] < 128:
                break
        at += 1
        if tag & 7 == 2:
            value, at = data[at : at + value], at + value
        yield tag >> 3, value
