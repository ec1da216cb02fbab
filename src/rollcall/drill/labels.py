"""An estate cannot know the store's era, so its operator's commands name each request by a label."""

from collections.abc import Sequence
from contextlib import suppress
from itertools import chain, pairwise

from rollcall.client.aio import AsyncClient
from rollcall.model.errors import Unavailable

_OPTION = "--request"


class RequestLabels:
    def __init__(self, client: AsyncClient) -> None:
        self._client = client
        self._ids: dict[str, str] = {}

    async def filled_in(self, arguments: Sequence[str]) -> list[str]:
        """Returns the arguments with a request id for each label. A label gets its id when it is first used."""
        words = list(chain(*(each.split("=", 1) if each.startswith(f"{_OPTION}=") else [each] for each in arguments)))
        for option, label in pairwise(words):
            if option == _OPTION and label and label not in self._ids:
                with suppress(Unavailable):  # The command then fails by itself, and is recorded so.
                    self._ids[label] = await self._client.new_request_id()
        return [
            self._ids.get(word, word) if before in (_OPTION, "cancel") else word
            for before, word in pairwise(["", *words])
        ]
