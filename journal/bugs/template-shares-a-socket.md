# Every VM of a template gets the same console file, socket or shared memory

**Found by** an independent tester (a model), as a lead. Fixed.

**How it showed.** Such a template was accepted. It was not booted.

**Cause.** Only storage was checked.

**Fix.** A template is refused if any device names a path, a socket, a log or shared memory that another domain on the host has, running or defined. Exempt are virtiofs's program, /dev/null, a pty, a socket's client, and sockets that libvirt makes anew for each guest.

**First attempt.** It refused every such template, even for a host's first VM, and took virtiofs's `<binary>` for a file that is written to.

**Cost.** Such a template serves one VM on each host, and a create from it reads every domain's definitions.

**Test.** tests/machines/test_shared_by_mistake.py.
