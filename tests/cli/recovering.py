"""Drives `rollcall recover` as a script does."""

import json
import re


def question(cloud, *arguments):
    """Returns the answer that the recovery stops for, as its refusal offers it."""
    problem = json.loads(cloud.cli("recover", *arguments, "--json", codes=(3,)))
    assert problem["code"] == "needs-answer", problem
    return re.search(r"--answer (\S+)", problem["next_step"])[1]


def due(cloud, *arguments):
    lines = json.loads(cloud.cli("recover", *arguments, "--show", "--json"))
    return [line["step"] for line in lines if line["state"] == "due"]


def answering(*answers):
    return [f"--answer={answer}" for answer in answers]
