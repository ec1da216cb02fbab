import asyncio

from rollcall.client.aio import AsyncClient
from rollcall.model.requests import Seal


def test_a_decision_with_no_id_of_the_callers_says_when_it_was_made(replicas):
    async def decide(config):
        async with AsyncClient(config) as client:
            await client.decide(Seal())

    (client := replicas.client()).decide(Seal())
    asyncio.run(decide(client.config))
    assert {decision.after for decision, _ in replicas.got("decide")} == {client.status().index}
