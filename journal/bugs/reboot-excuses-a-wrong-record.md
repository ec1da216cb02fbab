# A customer's reboot excused whatever nova built

**Found by** reading the watch's own rules. Fixed.

**How it showed.** During a watch a VM came back from a hard reboot with another size, another MAC or no volume, and the batch passed.

**Cause.** nova undefines the domain, and defines it anew from its record. The watch asked about each step, and took an answer for a new starting point. The VM's going was the reboot's doing, and so was its coming. Nothing compared the two.

| Option | Outcome |
| --- | --- |
| Compare each record's hardware with the guest before the release | Dropped. `verify` does that, and the operator may have signed for a difference that matters only at a reboot. It would not help other control planes |
| Answer the first question only once the request has ended | Dropped. A rebuild takes minutes, and an unanswered question stops the batch |
| **Remember what the thing was before its first excuse, and ask again if it stays otherwise** | Built. A new leader finds the same from the log |

The second question has `lasts`. It comes after a minute, or at the watch's end. Under OpenStack only a resize then excuses a size, and only an attachment or detachment a device.
A VM's name and project are left out, since nova writes the current ones at any start. Devices that come or go with their whole VM are judged with it.

At first only columns were compared, so a wrong volume path or card model passed.

| Option for attributes | Outcome |
| --- | --- |
| All of them | Dropped. A reboot rightly changes a card's `index`, a volume's `servers` and nova's metadata, and a script may report a process id |
| **Those that say what the guest is built of** | Built, in replica/rules/hardware.py. A device that the kernel numbers, and a machine type's version, are left out, since each start may change those |

The second question lists just the hardware that differs. Under OpenStack each request has the fields that it is meant to change, and the requests must cover all of them. So a rebuild excuses a card's model, but no size or path.

**Tests.** tests/handback/test_control_plane.py, and nova's answers in tests/real/machines/test_openstacks_word.py.
