# A reading of a large RBD pool is up to 45 minutes old

**Found by** a developer (a model), as a limit. Open.

**How it shows.** In a pool of 90,000 images, a size or an export that has changed reads as before until the image's turn comes. docs/promises.md says 10 s.
A slow file server's last answer likewise stands for 60 s. No grant rests on it: an export opens its image afresh.

**Cause.** Ceph tells an image's watchers only when asked for that image, and a scan opens 250.

**Why it stays.** To meet 10 s an agent would open 9,000 images a second, on the cluster that serves the guests. Calling older readings `unknown` would leave such a pool
never `complete`. Neither was built.

**Test.** tests/machines/test_large.py has an expected failure.
