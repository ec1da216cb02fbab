# One replica that can speak but not hear stops the whole store for a minute at each large entry

Found by an independent tester (a model), whose part was 0.4.0's core: blocks that a bare majority holds, dying front and API
processes, and the rules of evidence. It breaks docs/promises.md: one-way partitions cost only time for those cut off, and a
minority that is cut off costs an election.

**How it showed.** Connections *to* one follower's log port are dropped, as by a firewall, while its own still work.

- Five replicas. The three other followers cannot dial it, and the leader can. An agent reports 200 kB through it. For 60 s no
  read or provision at the leader is answered. The leader stays, and every replica's `waiting_for` is empty.
- Three replicas. Nobody can dial it. It gets a roster of over 16 KiB before it misses its leader, and the client sends that again
  to the leader. The two sound replicas then do not get through that decision and one provision in 30 s.

Cut both ways (`ROLLCALL_CONTROL=1`), both cases pass. The tests are in tests/outsider/test_deaf_holder.py.

**Cause.** `Spread.heartbeat` takes a request back from a source only if that source is not *heard*. The deaf replica's `Have`
and heartbeats arrive, so the others ask it, and their `Want`s are lost, the empty ones too. `Known.asked` stays set, so they
never ask the leader, which holds the payload. The leader orders it after `patience`, and `Follower._take` parks that append and
all behind it, since `coming` is true. It ends only when the pool forgets the payload, after `known_for`.

**Fix.** A source is judged by what it delivers. One that owes payloads and sends nothing on that lane for 1.5 s, plus 1 s for each
MiB asked of it, loses them to any holder that does deliver. For 30 s, and for as long as its `Hello` says that it does not hear us, it is asked
only for what nobody else holds. That also covers a replica that hears but whose large packets are lost, which the `Hello` alone would
not. `test_a_holder_that_delivers_nothing_holds_up_no_entry` in `tests/log/test_sick_replicas.py` has both.

**Cost.** Over links below 1 MiB/s a payload may come from several holders. A first version forgot an overdue holder even if it was
the only one. On paper, a slow link was then asked again and again for what it was already sending, so that was taken out.
