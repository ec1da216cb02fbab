"""An operator's `provision` commands as requests, so that they are judged like any client's."""

import json
import re
import uuid
from typing import Any

_OUTCOMES = {0: "created", 3: "refused"}  # By exit code. Any other may have created something, except these:
_NOT_ASKED = (2, 4, 5)
_CREATED = re.compile(r"Created vm (?P<vm>.+) on (?P<host>\S+), with port (?P<port>\S+) and address (?P<ip>\S+)\.")
_UNCERTAIN = re.compile(r"run it again with --vm (?P<vm>\S+)")
_TERMS = ("vcpus", "ram_mb", "subnet", "ip", "host", "volume")


def _options(args: list[str]) -> dict[str, str]:
    options, words = {}, (word for word in args if word != "--json")
    for word in words:
        name, joined, value = word.partition("=")
        options[name.lstrip("-").replace("-", "_")] = value if joined else next(words, "")
    return options


def _answer(record: dict[str, Any]) -> dict[str, str]:
    printed = record["stdout"]
    if "--json" in record["args"] and printed:
        answer: dict[str, str] = json.loads(printed)
        return answer
    found = _CREATED.search(printed) or _UNCERTAIN.search(record["stderr"])
    return found.groupdict() if found else {}


def provisions(events: list[dict[str, Any]], lines: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """The terms come from the estate's events, and the answers from the lines of operator.jsonl."""
    commands = (event["operator"] for event in events if "operator" in event)
    operator = [line | {"args": args} for args, line in zip(commands, lines, strict=False)]
    asked = [
        (line, record, _options(record["args"][1:]), _answer(record))
        for line, record in enumerate(operator, 1)
        if record["args"][:1] == ["provision"] and record["exit"] not in _NOT_ASKED and "--help" not in record["args"]
    ]
    # One request id makes one VM, whose id a refusal does not print.
    vms = {options.get("request") or line: answer["vm"] for line, _, options, answer in asked if answer.get("vm")}
    requests = []
    for line, record, options, answer in asked:
        unprinted = vms.setdefault(options.get("request") or line, str(uuid.UUID(int=line, version=4)))
        wish = {name: options[name] for name in _TERMS if name in options}
        requests.append(
            {
                "id": f"line {line} of operator.jsonl",
                "provision": wish | {"vm": options.get("vm") or unprinted},
                "at": record["at"],
                "sent": record["at"],
                "done": record["done"],
                "outcome": _OUTCOMES.get(record["exit"], "uncertain"),
                "reason": record["stderr"].partition(":")[0],
                **{name: answer.get(name, "") for name in ("host", "port", "ip")},
            }
        )
    return requests
