# The baseline

The first version that rebuilt Larkspur with no violation is commit `a6bc1205865271dd9ce0294426afb56c92505e52`.
It needs `pip install httptools` beside its listed dependencies. Later versions are measured against it.

`rollcall drill --preset larkspur`, a fresh seed each time, on 32 otherwise idle AMD EPYC cores: 4,200 agent processes,
three replicas with five gateways each, TLS and fsync on. Every promise was kept in each run: the zombie's commands were
refused, the dark rack's VMs read `unknown`, and VMs were provisioned while it was dark.

| Seed | Settled | Backup saved | First provision | Export | Memory of a replica |
| --- | --- | --- | --- | --- | --- |
| 394342 | 16.1 s | 13.0 s | 15.8 s | 9.7 s | 1,510 MiB |
| 240157 | 11.1 s | 8.6 s | 11.0 s | 7.3 s | 1,408 MiB |
| 616084 | 11.0 s | 8.4 s | 10.9 s | 7.3 s | 1,385 MiB |

The first run on a fresh machine is the slowest, here and in every later series.

It had wrong answers that the drill did not show. They are in [simulation.md](simulation.md) and
[claims-and-verdicts.md](claims-and-verdicts.md).
