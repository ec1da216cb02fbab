"""Serves `rollcall.protocol.log` from this replica's member of an etcd cluster.

Each put holds a group of proposals, so that the order of revisions is the order of the log. Every adapter watches from
the first revision and numbers the entries alike. The adapter beside etcd's leader writes the term's `lead` entry.
"""

import asyncio
import contextlib
import os
import secrets
import subprocess
from collections import deque

import grpc
import msgspec
import uvloop

from benchmarks.peers.etcd import GO_HEAP_GROWTH, TUNING, _field, _parse, _varint
from benchmarks.peers.servers import find_program
from rollcall.log.admin import socket_address
from rollcall.log.wire import Paced
from rollcall.protocol import log

GROUP_BYTES = 8 << 20
POLL_S = 0.02
CLIENT_SOCKET = "etcd:0"  # etcd names a Unix socket like a host and port. Like ours, this local link has no TLS.


class Record(msgspec.Struct, array_like=True):
    lead: int  # The term that it begins, or 0 for a proposal.
    data: bytes


class Adapter:
    def __init__(self, config):
        self._config = config
        options = [("grpc.max_receive_message_length", -1), ("grpc.enable_http_proxy", 0)]
        options += [(f"grpc.{which}_reconnect_backoff_ms", 100) for which in ("initial", "min", "max")]
        self._channel = grpc.aio.insecure_channel(f"unix:{config.data / CLIENT_SOCKET}", options)
        self._status = log.LogStatus(config.replica, "rejoining", 0, None, False, "etcd")
        self._store, self._subscribed = None, asyncio.Event()
        self._index = self._term = self._after = 0
        self._revision = 1
        self._proposals, self._proposed, self._put = deque(), asyncio.Event(), None
        self._reads = []  # Ids, each with the revision that it waits for.

    async def run(self):
        (self._config.data / "log.sock").unlink(missing_ok=True)
        await asyncio.get_running_loop().create_unix_server(
            lambda: Paced(log.FromStore, log.MAX_ENTRY_BYTES, self._from_store), socket_address(self._config.data)
        )
        async with asyncio.TaskGroup() as self._tasks:
            for work in (self._follow_leader, self._write, self._watch):
                self._tasks.create_task(self._keep_trying(work))

    async def _keep_trying(self, work):
        await self._subscribed.wait()
        while True:
            with contextlib.suppress(grpc.RpcError):
                await work()
            await asyncio.sleep(POLL_S)

    def _call(self, method, request, timeout=None):
        return self._channel.unary_unary(f"/etcdserverpb.{method}")(request, timeout=timeout)

    def _from_store(self, link, message):
        match message:
            case log.Subscribe() if self._store:
                raise SystemExit("a new store replays from the first revision, so this process starts again too")
            case log.Subscribe(after):
                self._store, self._after = link, after
                link.send(self._status)
                self._subscribed.set()
            case log.Propose(data):
                self._propose(Record(0, data))
            case log.AskIndex(id):
                self._tasks.create_task(self._ask_index(id))
            case log.Compact(_, path):
                os.unlink(path)  # Not built: a snapshot would have to be stored in etcd, in pieces.

    def _propose(self, record):
        self._proposals.append(record)
        self._proposed.set()

    async def _write(self):
        """One put at a time, because etcd keeps no order between calls. What arrives meanwhile shares the next."""
        while await self._proposed.wait():
            group, size = [], 0
            while self._proposals and size < GROUP_BYTES:
                group.append(self._proposals.popleft())
                size += len(group[-1].data)
            if not self._proposals:
                self._proposed.clear()
            request = _field(1, b"log") + _field(2, msgspec.msgpack.encode(group))
            self._put = asyncio.ensure_future(self._call("KV/Put", request))
            await asyncio.gather(self._put, return_exceptions=True)  # The protocol lets a proposal be dropped.

    async def _watch(self):
        watch = self._channel.stream_stream("/etcdserverpb.Watch/Watch")()
        await watch.write(_field(1, _field(1, b"log") + _varint(3 << 3) + _varint(self._revision + 1)))
        while (response := await watch.read()) is not grpc.aio.EOF:
            for number, event in _parse(response):
                if number == 11:
                    pair = dict(_parse(dict(_parse(event))[2]))
                    self._revision = pair[3]
                    self._deliver(msgspec.msgpack.decode(pair[5], type=list[Record]))
            self._answer_reads()

    def _deliver(self, records):
        entries = []
        for record in records:
            if record.lead > self._term or not record.lead:
                self._index, self._term = self._index + 1, record.lead or self._term
                entries.append(log.Entry(self._index, self._term, "lead" if record.lead else "data", record.data))
        self._store.send(log.Committed([entry for entry in entries if entry.index > self._after]))

    async def _ask_index(self, id):
        with contextlib.suppress(grpc.RpcError):
            reply = await self._call("KV/Range", _field(1, b"nothing"), timeout=2)  # Linearizable by default.
            self._reads.append((id, dict(_parse(dict(_parse(reply))[1]))[3]))
            self._answer_reads()

    def _answer_reads(self):
        for id, revision in self._reads:
            if revision <= self._revision:
                self._store.send(log.IndexIs(id, self._index))
        self._reads = [read for read in self._reads if read[1] > self._revision]

    async def _follow_leader(self):
        members = [dict(_parse(m)) for n, m in _parse(await self._call("Cluster/MemberList", b"")) if n == 2]
        urls = [f"https://{peer.log}".encode() for peer in self._config.peers]
        numbers = {member[1]: urls.index(member[3]) for member in members}
        while True:
            reply = dict(_parse(await self._call("Maintenance/Status", b"")))
            leader, term, replica = numbers.get(reply.get(4)), reply.get(6, 0), self._config.replica
            if (leader, term) != (self._status.leader, self._status.term) and self._put:
                self._put.cancel()  # It went to the old leader, and etcd would wait 7 s for it.
            if leader == replica and term > self._term and not self._proposals and (not self._put or self._put.done()):
                self._propose(Record(term, secrets.token_bytes(16)))
            serving = leader is not None and term == self._term
            role = "leader" if leader == replica else "follower"
            status = log.LogStatus(replica, role, term, leader, serving, "" if serving else "a leader of etcd")
            if status != self._status:
                self._status = status
                self._store.send(status)
            await asyncio.sleep(POLL_S)


def _command(config):
    flags = TUNING | {
        "name": f"m{config.replica}",
        "data-dir": "etcd",
        "election-timeout": int(os.environ.get("ELECTION_MS", 1000)),
        "heartbeat-interval": int(os.environ.get("ELECTION_MS", 1000)) // 10,
        "pre-vote": "true",
        "enable-grpc-gateway": "false",
        "initial-cluster": ",".join(f"m{n}=https://{peer.log}" for n, peer in enumerate(config.peers)),
        "peer-cert-file": config.credentials / "cert.pem",
        "peer-key-file": config.credentials / "key.pem",
        "peer-trusted-ca-file": config.credentials / "ca.pem",
        "peer-client-cert-auth": "true",
    }
    flags |= dict.fromkeys(("listen-client-urls", "advertise-client-urls"), f"unix://{CLIENT_SOCKET}")
    flags |= dict.fromkeys(("listen-peer-urls", "initial-advertise-peer-urls"), f"https://{config.listen_log}")
    program = find_program("etcd", [])
    dies_with_us = ["setpriv", "--pdeathsig", "KILL", "env", GO_HEAP_GROWTH]
    return [*dies_with_us, program, *(f"--{name}={value}" for name, value in flags.items())]


async def _serve(config):
    await Adapter(config).run()


def run(config):
    config.data.mkdir(mode=0o700, parents=True, exist_ok=True)
    (config.data / CLIENT_SOCKET).unlink(missing_ok=True)
    member = subprocess.Popen(_command(config), cwd=config.data)
    try:
        uvloop.run(_serve(config))
    finally:
        member.kill()
