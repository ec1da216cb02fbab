# A provision stays `uncertain` for good once its storage node or registrar is retired, although no hypervisor had an
order

Found by an independent tester (a model), whose part was the record of clients' requests.

**How it showed.** A storage node dies while it exports the volume, and is retired. The job ends, and no VM can have
been made. Yet every repeat gets 202 `uncertain`, which docs/api.md says to send again, so a scheduler never learns
that it may try elsewhere. Two earlier testers had this as a lead.

**Cause.** `jobs.abandon_tasks` fails every task with `host-retired`, whatever its action, and `jobs.outcome` shows
that code as `uncertain`. Only a `create` can leave a doubt.

Shown by `tests/outsider/test_retire_leaves_request_uncertain.py`.

**Fix.** Only a `create` in hand leaves the request uncertain. After any other order the job is tried afresh, and so is granted or refused.
That came with the change that stopped outcomes from being guessed.

**Cost.** None.
