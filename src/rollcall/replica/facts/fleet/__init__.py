"""Who is there: gateways, their agents' connections, and the hosts and subnets that anybody has named.

A *source* is one agent's place in the ledger, and outlives its connections. A *session* is one unbroken chain of its
reports, which begins with a *baseline* of everything that it runs. A host has several sources only if it was cloned.
"""
