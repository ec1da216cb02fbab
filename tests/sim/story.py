"""For finding a failure's cause: one seed, with what happened to one VM and what the store made of it."""

from tests.sim.owed import Violation


def tell(chaos, vm):
    sim, said = chaos.sim, {}

    def say(topic, text):
        if said.get(topic) != text:
            said[topic] = text
            print(f"{sim.clock.now:7.3f} #{sim.promises.answers.index:<4} {topic}: {text}")

    def before(owner, name, note):
        original = getattr(owner, name)
        setattr(owner, name, lambda *arguments, **named: (note(*arguments), original(*arguments, **named))[1])

    def changed(box, change, *_):
        ours = {key[0] for table, key in _names(sim, vm) if table in ("vms", "ports", "attachments")}
        parts = [
            f"{sign}{table}{row[6:7] if table == 'vms' else row[:3]}"
            for sign, tables in (("-", change.removed), ("+", change.added))
            for table, listed in tables.items()
            for row in listed
            if ours.intersection(row) and (table == "vms" or box.kind != "hypervisor")
        ]
        if parts:
            said.pop(f"TRUTH {box.host}", None)
            say(f"TRUTH {box.host}", " ".join([*parts, change.why, change.migration]))

    def audited(reader):
        say("store", f"{(status := reader.status()).phase} {status.generation} {sim.promises.history.era.hex()[:6]}")
        say("hosts", {h: v.status + "+off" * v.attested for h, v in reader.hosts().items() if v.status != "covered"})
        for name in _names(sim, vm):
            each = reader.explain(name)
            say(f"  {name[0]}", f"{each.reading.state} {each.reading.reason} {each.reading.host}: {each.because}")
        claims = reader.explain(("vms", (vm,))).claims
        say("  claims", [f"{c.source} {c.fields['power']} {c.index}-{c.ended_index} {c.ended_why}" for c in claims])

    before(sim.truth, "change", changed)
    before(sim.promises.answers, "_audit", audited)
    before(
        sim.promises, "history_lost", lambda since, _: say("ROLLBACK", f"to the copy of {since:.3f} at {sim.clock.now}")
    )
    before(
        sim.promises.receipts,
        "sending",
        lambda request: request.vm == vm and say(f"ASKS {request.request}", (request, sim.promises.history.number)),
    )
    before(
        sim.promises.receipts,
        "telling",
        lambda request, answer: request.vm == vm and say(f"TOLD {request.request}", answer),
    )
    before(sim, "breach", lambda promise, detail: say(f"BREACH {promise}", detail))
    before(sim.plane, "forget", lambda box, start: say("FORGETS", f"{box.host} from {start} of {len(box.journal)}"))
    before(sim.operator, "decide", lambda what, *_: say("OPERATOR", repr(what)[:90]))
    for agent in sim.agents.values():
        before(agent, "swap_disk", lambda _, agent=agent: say("LOSES ITS DISK", f"{agent.host} {sim.clock.now:.1f}"))
        before(agent, "start", lambda agent=agent: sim.clock.now and say("STARTS", f"{agent.host} {sim.clock.now:.1f}"))
    print(chaos.kinds, "cables", [row[:2] for box in sim.truth.boxes.values() for row in box.table("links")])
    print(
        "backup", [row[:3] for table, listed in sim.backup.items() for row in listed if table == "hosts" or vm in row]
    )
    print("truth", [(box.host, rows) for box in sim.truth.boxes.values() if (rows := box.vm(vm))])
    try:
        chaos.run()
    except Violation as violation:
        say("VIOLATION", violation)


def _names(sim, vm):
    rows = [(name, stay.row) for name, stays in sim.truth.known.items() for stay in stays]
    ours = {vm, f"{vm}-port"} | {name[1][0] for name, row in rows if name[0] == "ports" and row[2] == vm}
    return list(dict.fromkeys([("vms", (vm,)), *(name for name, row in rows if ours.intersection(row))]))
