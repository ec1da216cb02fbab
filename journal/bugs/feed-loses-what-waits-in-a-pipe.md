# A reader of the feed lost what waited in its pipe

**Found by** an independent tester (a model), on real processes. Fixed.

**How it showed.** `changes --follow --cursor-file F | reader` saved the cursor once a page was written. The reader was paused and then killed, and never heard of a deletion.
A power cut could do the same to a file, since only the cursor was synced.

**Options.** The command cannot know that a reader has handled a page. Waiting until the pipe is empty would show only that it was read, and would hang a caller that reads at the end.
At first only the manual changed, which left the loss to anyone who had not read it. Terminals are no exception, as `ssh -t` and `docker -t` make a pipe look like one.

**Fix.** `--cursor-file` refuses any output but a regular file, and syncs that file and its name before the cursor. A crash can also cut a line short. The page that was then repeated
joined that line, so that neither could be parsed. The command now ends such a line first.

**Cost.** One more sync for each page. A script that pipes must append to a file, or save each page's cursor itself.

**Test.** tests/outsider/test_feed_through_a_pipe.py.

## A short write

An independent tester (a model) then filled the output's disk within a page, under `PYTHONUNBUFFERED=1`. The command exited with 0 and saved its
cursor, and 40 of 40 new VMs never reached the file. Unbuffered, stdout is a raw file, whose short write only returns a count. With
`--cursor-file` the output is now always buffered, so that the flush fails. The same test covers it.
