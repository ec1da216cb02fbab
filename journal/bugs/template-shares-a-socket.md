# Every VM of a template gets the same console file, socket or shared memory

**Found by** an independent tester (a model), as a lead. Fixed.

**How it showed.** Such a template was accepted. It was not booted.

**Cause.** Only storage was checked.

**Fix.** A template is refused if any device names a path, a socket, a log or shared memory. Exempt are /dev/null, a pty, a socket's client, and sockets that libvirt makes anew for each guest.

**Cost.** Such a template must be edited.

**Test.** tests/machines/test_shared_by_mistake.py.
