# A reader of the feed loses what waits in its pipe

**Found by** an independent tester (a model), on real processes.

**How it shows.** `changes --follow --cursor-file F | reader` saves the cursor once a page is written. The reader was paused and then killed, and never heard of a deletion.

**Why only the manual changed.** The command cannot know that a reader has handled a page. Waiting until the pipe is empty would show only that it was read, and would hang a caller that reads at the end.
Each page has its cursor, so a reader can save that itself. The manual now says so, and its example appends to a file.

**Test.** An expected failure in tests/outsider/test_feed_through_a_pipe.py.
