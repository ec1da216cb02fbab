# A reservation whose VM never ran read created

**Found by** an independent tester (a model). Fixed.

**How it showed.** A scheduler defined its VM, and removed it. The request was `created` if the removal gave only an id, or a cancel came before the next scan. Its volume went to another VM.

**Cause.** A blank power passed for a run, and after a cancel so did a stopped row of any age.

**Fix.** `has_run` decides the first. A stopped VM counts only once the roll call after the cancel has ended.

**Cost.** The cancel of a defined VM waits for that roll call, like any other.

**Tests.** tests/ledger/test_unseen_outcomes.py. The tester's `removed_definition_ends_reservation` and `cancel_answers_created` ran right afterwards, unadapted, and so did their controls.
