"""The version of each kind of link. Both ends must have the same, and every frame begins with it.

Each rises alone, so an upgrade stops only the processes whose link has changed. No number is used twice, since 0.4.0
and earlier releases gave 1 to 3 to all links alike.
"""

from typing import NamedTuple


class Version(NamedTuple):
    number: int
    ends: str  # Which processes must agree on it.


# Between the processes of one replica, which are forks of one program.
LOCAL = Version(0, "this replica")
# Raise it when `model.protocol.agent`, or the rows in its reports, change their form or meaning.
AGENTS = Version(11, "every gateway and agent")
# Agents are upgraded first, so they also speak to the last release's gateways. Those pass over the fields that have
# been added since, none of which is a doubt. One that is must be told to them as `unsure`. See journal/agents-first.md.
EARLIER_AGENTS = AGENTS._replace(number=7)
# A gateway names its version in the TLS handshake, as this protocol. One of the last release names none.
AGENTS_PROTOCOL = f"rollcall-agents/{AGENTS.number}"
# Raise it when `model.protocol.gateway` changes, or a message of an agent that it carries.
GATEWAYS = Version(12, "every replica and gateway")
# Raise it with any change to the log's messages or to an entry. Rules are compared apart: see `log.rulebook`.
REPLICAS = Version(10, "every replica")
