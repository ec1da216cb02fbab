"""Drives `rollcall recover` as a script does."""

import json
import re


def question(cloud, *arguments):
    """Returns the answer that the recovery stops for, as its refusal offers it."""
    problem = json.loads(cloud.cli("recover", *arguments, "--json", codes=(3,)))
    assert problem["code"] == "needs-answer", problem
    return re.search(r"--answer (\S+)", problem["next_step"])[1]


def due(cloud, *arguments):
    """Returns the first step that is not done, with its state."""
    lines = json.loads(cloud.cli("recover", *arguments, "--show", "--json"))
    return next((line["step"], line["state"]) for line in lines if line["state"] != "done")


def answering(*answers):
    return [f"--answer={answer}" for answer in answers]
