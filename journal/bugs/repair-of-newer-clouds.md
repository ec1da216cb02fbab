# Five things that the repair got wrong in newer or larger clouds

**Found by** an independent tester (a model), on 2025.1 to 2026.2, or by reading kolla's and libvirt's source.

| How it showed | Fix | Test |
| --- | --- | --- |
| nova 2026.1 gives every VM an I/O thread, so each new or moved VM was locked, and its host disabled | One thread is no feature. More still are | tests/machines/test_features.py |
| libvirt 9.1 lists q35's watchdog and its choice of firmware, with the same result | Neither is a feature. Another watchdog, or secure boot, still is | The same |
| nova-compute refused to start on a hypervisor that was newer than the dump and had guests | Its service and host mapping are written, and its compute node if the agent found its `compute_id` file. It is disabled, since placement lacks its VMs until they are healed | tests/openstack/test_ovn.py |
| cinder deleted a volume that had a newer snapshot | The `rbd` source lists snapshots, and the repair adds them. An encrypted volume's is in `error`, since its own key is lost | The same, and tests/real/machines/test_storage.py |
| A recovered volume had no `cluster_name`, and so depended on one host | It gets its backend's | tests/openstack/test_ovn.py |

The rows for a hypervisor and a snapshot were applied to MariaDB with Zed's schema. No newer release has been started on them.
A large pool's images are opened in turns, so a snapshot of the last minutes may be missing. cinder-volume is held by then.
