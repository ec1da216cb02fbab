# Files that went back to before a new signing key did not believe what the new key had signed

**Found by** an independent tester (a model). Fixed.

**How it showed.** The key was replaced and the epoch advanced. Then the replicas' whole folders and one agent's went back to before that,
with /run intact. The agent obeyed the older generation and created a VM.

**Cause.** The generation in /run had the new key's signature, and the restored agent knew only the old key.

**Fix.** A generation in /run that names the agent's own store bars older ones, whoever signed it, since this host checked it once. As
with an ended key, its number counts only up to 2^62.

**The rest.** The agent refused, but a gateway that knew only the old key could not check the generation that it showed. So the store did not
read `rolled-back`, and other hosts went on. The agent now keeps the root's latest word on the key in /run, and sends it with each refusal. The gateway checks that with
the root's certificate, which no restore changes. It then takes a generation of any key that the word names as a reason to stop, and never as one to obey.
That also serves a gateway which has the new key, but has not yet heard which keys ended.

The agent could have followed that word to the new key instead. It would then refuse the advance of an operator whose own key had gone back too.

**Cost.** Two checks of a signature for each refusal, at a site that has changed its key.

**Test.** tests/agent/test_succession.py, with a real agent and gateway.

**An agent with no memory** (found later by an independent tester, a model) has no store's name to compare, so one that was enrolled afresh with the old key ignored /run's generation.
It now checks the word in /run with the root's certificate, and heeds a generation of any key that the word names.
