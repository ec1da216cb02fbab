# A daemon acted on a wrong database before the watch held it again

**Found by** the developer (a model) of the [hand-back](../handback.md), as its limit. Fixed.

**How it showed.** The reloaded database said that a running VM was stopped, and the operator passed `--no-compare` or `--accept N`. The first daemon that was released stopped the VM.

**Cause.** Both options let through differences that nobody had seen. A dark rack gives over a thousand findings, so `--accept N` was needed in the very case that the product is for,
and one wrong record hid among them. A count also covered any other findings of that number.

**The wrong guess.** This file once said that no fix was possible, since a right database and a wrong one look the same until a daemon acts. That holds only without the database, and nothing made us do without it.

**Fix.** Both options are gone. `--accept FILE` takes the lines of the findings themselves, as `verify` does for OpenStack.

| For like findings | Why not, or why |
| --- | --- |
| A pattern, such as all that are unknown on a host | It would also cover one that turns up later |
| Only single lines | Nobody reads 60,000, so they would copy the file whole |
| **A heading with the digest of its lines** | A dark rack is a few lines, and a finding of another kind stands apart |

**A second try.** At first a heading was a plain line. An independent tester (a model) copied the file and deleted the one finding that was wrong, and the heading above it still signed for that.
Now a heading is written as a comment, and counts only where none of its own lines is given.

**Cost.** A script that used either option must now give a backup, and a file.

**Tests.** tests/handback/test_command.py. The expected failure in test_batches.py had no database and no command, so no fix could have reached it. Those tests replace it.
