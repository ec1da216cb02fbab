# An unchanged route with a next hop in 169.254.0.0/16 stops the repair

**Found by** an independent tester (a model), part: security groups, routers and shared addresses.

**How it shows.** A router has a transit network in 169.254.0.0/16, and a route through it. Nothing changes after the dump. The repair is refused: "it would bring back the route …, unless that
is removed first". The route is there, and an operator who removes it cuts off its traffic.

**Promise.** journal/bugs/newer-routers.md: "Routers that are as in the dump need nothing."

**Cause.** `routes_in` on the agent drops every such next hop, and `_Dumped._of_routes` keeps the dump's. By reading, a newer route of this kind is therefore lost with no word.

**Seen once too.** Two unchanged routers with a gateway and a route for `0.0.0.0/0` were refused in the same words. Neutron had itself put the gateway's default route in its place.
That refusal is right. Three such routers were made in the lab. Two had the gateway's route in force, one of them although its own was set last, and just
those two were refused. A restart of the L3 agent moved both to their own route, and left the third as it was. neutron sets the gateway's route whenever
that port changes, and the router's own routes last when it starts. A first guess, that only the order of the two requests decides, failed as a test.

**Fix.** The agent leaves out the routes between neutron's own namespaces by their devices, `rfp-` and `fpr-`, and reports any other hop in 169.254.0.0/16.

**Cost.** None.

**Test.** `test_an_unchanged_route_needs_no_word` in tests/real/cloud/test_flags_unread.py.
