# An agent that could not carry out orders was sent them all the same, and the queue did not name it

**Found by** an independent tester (a model), part: guards. The slow link was a limit in the manual.

**How it showed.** With a state file that could not be saved, half the requests that named no host were refused. With saves that
hung, every provision in a registrar's subnet stayed `uncertain`. Behind a link too slow for a lease, orders were refused for good.
Each time the host was `covered`, and the queue empty.

**Cause.** Only the order's outcome told of it, and a hung save had no deadline.

**Not chosen:** making the host blind. It still sees its machine, and a blind host closes every subnet that needs a roll call.

**Fix.** A report says why its agent is *unfit*, if it is: a save has failed or taken 15 s, or it has given up on an order for
want of a lease. The store sends it no orders, plans the request again, and names the host in the queue. The agent keeps trying,
and says when it is fit again.

**Tests.** `tests/agent/test_fitness.py`, and `test_a_request_goes_elsewhere_if_its_host_turns_out_to_be_unfit` in
`tests/ledger/test_sick_agents.py`.

**Cost.** A field in the report. A request that needs that very host is refused with `host-unfit`, as is one whose volume was
already exported to it.
