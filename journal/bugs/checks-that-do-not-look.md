# Checks that pass what they have not looked at

**Found by** independent testers (models). Open. No fix has been tried.

| Script | How it showed | Cause |
| --- | --- | --- |
| `operator/ready_though_subnet_gives_no_address` | "Ready", although a registrar has no `act` | The store does not know who can bind |
| `suspects/ready_though_agents_would_decline` | "Ready", although an agent has another signing key | Agents do not tell which key they have |
| `record/list_omits_reserved_parts` | `list` lacks what only a reservation holds | `_select` only relabels the census |
| `suspects/export_disagrees_with_get` | An open provision's address is `absent` to `get`, and `unknown` in the export | Only the export adds open provisions |
| `operator/drift_misses_vm_that_is_power_cycled` | A wrong size stays "recent" for ever | It is dated by the VM's newest row |
| `clients/audit_hides_newest_provisions` | `audit` leaves out the newest provision, with no note | Provisions get only the room that other records leave |
| `store/doctor_misses_damaged_log` | `doctor` says nothing of a log that was set aside | It has no such check |

**Tests.** tests/standby/test_unchecked.py and tests/outsider/test_untrue_commands.py.
