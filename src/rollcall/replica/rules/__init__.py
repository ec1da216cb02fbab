"""What the facts mean. A rule takes a `World` and answers a question: it changes no fact, and has no clock.

No answer is stored, so each follows the evidence at once. Rules keep caches, which differ between replicas, and must
never change an answer. Where the evidence is missing, a rule says `unknown` or names the obstacle.
"""
