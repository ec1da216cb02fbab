# A hung file server blinds a host that reaches it through a link

**Found by** an independent tester (a model), part: recent fixes on real machines.

**How it shows.** A running VM's qcow2 disk is under a local link to a file server's mount, as when a folder of instances has been moved there.
While that server hangs, the host is blind ("the scan has taken over 5 s"), and every VM on it reads `unknown`. libvirt still answers.
Under the mount's own path, the host stays covered.

**Promise.** Scans do not touch a file server ([the fix for links](disks-by-other-names.md)). No answer is wrong.

**Cause.** `overlays._has_header` asks `is_local_file` about the path as it is written, and `_data_file` then opens it, through the link.
Since the fix for links, that happens for running VMs too. By the code, a server that denies root the file blinds the host for good.

**Fix.** `overlays._on_server` follows the links first. A running VM's header on a file server is not read, and a stopped VM's is read by another process. It costs nothing more.

**Test.** tests/real/machines/test_file_servers.py.
