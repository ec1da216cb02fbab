from rollcall.model import views


def test_a_search_that_may_be_cut_short_picks_no_subnet(replicas, cli):
    states = ["reserved"] + ["live"] * (views.MAX_FOUND - 1)
    found = [views.Reading(kind="ip", id="10.0.0.5", within=f"s{n}", state=state) for n, state in enumerate(states)]
    replicas.script(search=found)
    ran = cli("release 10.0.0.5")
    assert ran.code == 2 and "--subnet" in ran.err
    assert not replicas.got("decide")
