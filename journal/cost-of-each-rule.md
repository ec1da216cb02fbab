# What each rule of evidence costs in availability

`python -m benchmarks.availability ESTATE --without RULE...` gives the ledger every first report of the Larkspur preset (seed 1), with one rule
taken out by the patch that the simulator uses. It is deterministic, and ran on 3ce3101.

With every rule and one rack dark, 392 of 414 subnets are complete, 17 open and 5 blocked. 95 of 100 racks are complete, and 7,144 VMs and
32,827 addresses read `unknown`. With no rack dark nothing is blocked, and 2 VMs and 13 addresses read `unknown`.

| Rule | What taking it out gains on the preset | Where it does cost |
| --- | --- | --- |
| 1. A whole list | Nothing | [A cloud with no cables](moved-hosts.md#what-the-rules-cost-in-availability): 202 subnets blocked until `roster confirm` |
| 2. A place | Nothing | [A silent host that the cables leave out](moved-hosts.md#what-the-rules-cost-in-availability): 199 more subnets blocked until one command |
| 3. A network | Nothing | [Every subnet made again since the backup](address-spaces.md): 199 closed beside a dark rack |
| 4. A cause or no trace | Nothing | [Each migration](flights.md#what-it-costs-on-the-larkspur-preset) reads `moving` for one roll call of one host |
| 5. Off is not empty | With a rack dark, 11,864 fewer addresses read `unknown`. With none dark, nothing | Their `release` waits for that rack. No free address is refused |
| 6. Never backwards | Nothing | A VM that has just moved reads `moving` until the host that it left has answered |
| 7. One outcome | Nothing | [A VM id that is not a random UUID](one-request-one-outcome.md) is refused while any hypervisor is silent |

No rule blocks a scope or adds a queue item on the preset. This measures the state before any event or request, so it cannot show the cost of
rule 6, rule 7 or a flight. The last column's figures are from the linked entries, on the commits that they name.

## The rules for what is unknown

These were not measured by taking them out. Each costs commands or settings on clouds of a certain shape, however large.

| Rule | Who pays | What |
| --- | --- | --- |
| [An unfiltered port leaves no address proven free](unfiltered-ports.md) | Nearly every plain libvirt cloud | One `seal --all` |
| [LLDP and scripts prove no list whole](bugs/what-nobody-knows.md) | Sites that read their switches | One `roster confirm` |
| [A volume's kind, and the volumes of a VM on no host](whose-volume.md) | Sites that share or reuse such a volume | One `volume kind`, or one `volume release` |
| [A disk that cannot be placed](unread-is-a-doubt.md) | Sites with file servers or LVM | One setting, or no volume is given out |
| [A made-up id that matches only by likeness](made-up-ids.md) | Backups with no UUIDs | One `match --all` |
| [What a reboot loses is held](bugs/clone-of-a-paused-host.md) | Sites with transient domains | One `abandon` after such reboots |
| [An unread header proves no volume raw](bugs/remote-volume-taken-as-raw.md) | Sites with qcow2 volumes, private secrets or no `qemu-io` | One setting |
| [An image that no agent could list is not absent](bugs/local-volume-reads-absent.md) | Sites with local volumes | They read `unknown`, and block no scope |
| [A folder with no domain may be a VM](bugs/nova-died-before-the-agent.md) | OpenStack on shared storage, with nova dead | That VM reads `unknown` until the folder is moved |
| [DHCP outranks a second-hand address](bugs/metadata-address-reads-live.md) | OpenStack with renumbered ports | The former address stays `reserved` while its host reports it |
