# Files that went back to before a new signing key did not believe what the new key had signed

**Found by** an independent tester (a model). Fixed at the agent, open at the gateway.

**How it showed.** The key was replaced and the epoch advanced. Then the replicas' whole folders and one agent's went back to before that,
with /run intact. The agent obeyed the older generation and created a VM.

**Cause.** The generation in /run had the new key's signature, and the restored agent knew only the old key.

**Fix.** A generation in /run that names the agent's own store bars older ones, whoever signed it, since this host checked it once. As
with an ended key, its number counts only up to 2^62.

**Open.** The agent refuses, but a gateway that knows only the old key cannot check the generation that it shows. So the store does not
read `rolled-back`, and other hosts go on. The same holds for a gateway that has the new key but has not yet heard which keys ended, and an
agent that has lost `state`. `rollcall epoch advance` ends it. A fix needs the succession in /run and in the agent's refusal. That was not tried.

**Test.** tests/agent/test_succession.py, with an expected failure for the open part.
