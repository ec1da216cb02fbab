"""Who works on an item of the queue. It changes no verdict."""

from rollcall.model import requests
from rollcall.replica.decide.operator.common import Result
from rollcall.replica.facts import effects
from rollcall.replica.facts.effects import Ruling


def assign(what: requests.Assign, ruling: Ruling) -> Result:
    ruling.effects.append(effects.Assigned([(each.item, each.assignee, each.note) for each in what.items]))
    said = (f"{each.item} to {each.assignee or 'nobody'}" + f" ({each.note})" * bool(each.note) for each in what.items)
    return f"Assigned {', '.join(said)}", len(what.items)
