# Applying the repair aside, with the rename as its commit

The repair was one transaction on one connection, after the dump had been given its true names. That had three faults.

- It took 73 to 84 s at Larkspur's size, with one core busy. An independent tester (a model) applied each database by itself in 21 s.
- Group Replication refuses a transaction of over 150 MB. **A tenth of Larkspur, with four dark hosts, makes 144 MB**, a size that the tester had estimated for nearly three times as many VMs.
- Between the restore and the commit, a service that someone started too soon found the dump's rows.

No service finds what is loaded aside. So `backup restore --repair` applies the script there, in as many transactions as it likes, and one `RENAME TABLE` commits all databases at once.

## Choices

| Question | Chosen | Others |
| --- | --- | --- |
| How does the script reach the other names? | They are rewritten as it is sent. Our literals double their quotes, so counting quotes tells a name from a tenant's text. An operator's mending goes through a slower tokenizer | A script for each database would have had to be verified and signed as a set, and `mariadb < verified.sql` would have stopped working |
| What may run side by side? | Databases that no statement joins. One statement joins nova_api to each cell, so those share a connection | The prototype counted no such statement, and the script has gained one since. Tables side by side would need the foreign keys' order |
| How large is a transaction? | 16 statements. An update of every row goes in ranges of 20,000 keys | Raising the server's limit for a while could leave a setting behind. Minimal row images would change what others read from the logs |
| After an interruption? | A table that only one command can create marks the databases as spoilt, and they are loaded again | Going on from a mark would need it in each transaction, for a gain of two minutes in a rare case |

The guards run before that mark, so the wrong repair spoils nothing. A dump with views cannot be moved by a rename, and a database that has survived is not aside. Both fall back on the one transaction.

## MySQL

Run on MySQL 8.0.33, a group of one, with `sql_require_primary_key` on and the limit cut to 50 MB, at a tenth of Larkspur:

| | Outcome |
| --- | --- |
| One transaction | Refused, at 143.8 MB |
| Side by side | Applied, in 370 transactions. The largest had 7.1 MB |

The first try failed earlier than expected. The repair's own tables already had keys, but three of neutron's have none in 2025.1: `qos_fip_policy_bindings`, `qos_network_policy_bindings` and `qos_port_policy_bindings`.
Where the server requires keys, the restore now has it generate invisible ones, for its own connection only. Turning the requirement off would have overruled the operator, and Group Replication takes no rows for such a table anyway.
That needs MySQL 8.0.30, and the right to set a session's variables.

## Measured

A tenth of Larkspur, already loaded aside, in turns, on 4 cores that other tests shared. All six runs left the same checksums in 442 tables.

| | Seconds |
| --- | --- |
| Rename, then one transaction | 9.1, 9.4, 8.7 |
| Side by side, then rename | 7.5, 6.7, 6.5 |

That is far less than the tester's gain of 3.5 times, which was at full size on 8 cores. Ours has not been measured there.
