# A UUID as a disk's serial ends all doubt about which volume the disk is

**Found by** an independent tester (a model). Fixed.

**How it showed.** A stopped plain guest has `/dev/rbd/volumes/volume-data` as a disk. With the serial `disk-1` its host is unsure, and the volume
`data` is refused. With a UUID of the site's own as the serial, the store shows a live attachment of a volume that no node or backup has, the cloud is
`complete`, the queue is empty, and `data` is `created` for another VM. The lab cannot map RBD, so the first guest was not started again.

**The promise.** No volume is given out twice; what a source cannot place is a doubt. docs/machines.md does say that "a disk is a volume by its
serial", but the agent itself marks this one as a guess (`made_up=volume`).

**Cause.** `Disk.identify` takes any UUID serial for the volume, and `disks.unmatched` skips a disk that has one. `own_ids.of_serial` knows that it is
a guess, but only lets a backup's path correct it.

**Fix.** The host lists such a serial in `bases`, after a `?`. While no node or backup has a volume of that id, and no path joins the disk,
`unproven_serial` refuses every volume and names the disk. Holding only the id in the disk's path lost: `/dev/sdb` has none.
Meanwhile the cloud is not `complete`, and the queue names the disk.

**Cost.** No volume is given out until such a disk is named. Each grant of a volume looks up every such serial.

**Test.** tests/real/machines/test_serial_hides_a_volume.py, with its control. tests/machines/test_names_that_mislead.py has further shapes.
