# One customer's volume goes to another

**Found by** an independent tester (a model), who used 0.4.0 as a hosting company would. Fixed.

**How it showed.** `provision --project acme --volume V` gave `Created`, though the store knew that V was bolt's.

**Cause.** A grant asked only whether the volume was free.

**Fix.** A request with no project takes its volume's. One with another project is refused, unless it names the volume's in `volume_project`. A plain flag would also have passed a volume
that belongs to a third project, after a typing error. The field enters a request's digest only if it is set, so a request of 0.4.0 can still be repeated.

**Cost.** One more option to move a volume between projects. A volume whose owner nobody knows is not protected.

**Test.** tests/ledger/test_volume_owners.py.
