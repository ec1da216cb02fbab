# Four gaps around old daemons and nova's folders

**Found by** developers (models), who had listed each only as a limit. All are open, and no fix has been tried yet.

| When | What happens | Cause |
| --- | --- | --- |
| A hold ends with `unhold` or `handback --resume` | The daemon carries out orders that came meanwhile | Its socket goes on receiving. `handback` kills it by default for that reason |
| A daemon's container has neither the host's network nor its name | It is not found, and its host reads fenced | It passes for a process of another machine that shares the process table |
| A VM has only a folder on shared storage | It reads `unknown`, but the cloud can be `complete` | Scopes do not wait for [such a VM](nova-died-before-the-agent.md) |
| A deleted VM's id begins with the same eight digits as such a folder | It reads `unknown` needlessly | Hosts report only that much of each name |

**Tests.** tests/machines/test_known_gaps.py, each expected to fail.
