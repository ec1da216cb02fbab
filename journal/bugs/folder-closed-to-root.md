# A stopped VM in a file server's folder that root cannot enter keeps the cloud open for good

**Found by** an independent tester (a model), part: recent fixes.

**How it shows.** A stopped VM has a plain qcow2 volume on a healthy share that only its owner may enter, such as an export of mode 0750 with
`root_squash`. Its host is unsure of its attachments at every scan. The cloud and its rack stay `open`, and a provision with an unrelated volume
on storage that does not see every client is refused with `volume-unknown`. The doubt began with 74d8bbe.

**Promise.** 6, and machines.md: the header is read "as the file's owner if root is denied". The owner can read it.

**Cause.** `FileServers._run_as_owner` asks who the owner is with `stat`, as root. That is denied too. The owner of the nearest folder above that root
can `stat`, or libvirt's user, is never tried.

**Fix.** `header_reader` tries as the owner of the nearest thing on the path that it can `stat`, and repeats that with the groups that it has gained.
Under FUSE, root cannot even `stat` the mount point, so it starts from the mount's `user_id`. The first version wrote text after changing user, and failed
where that user could not load Python's codec.

**Cost.** One child for each owner in a scan, and at most 16 at once.

**Test.** tests/real/machines/test_folder_closed_to_root.py, where a FUSE mount of one user's stands for the share.
