"""A map that names another's counter leaves the true one behind, and the application would reuse ids."""

import pytest

from examples.panel import story
from examples.panel.panel import Panel
from rollcall.maps.mapfile import read_map
from rollcall.maps.rehearsal import rehearse
from rollcall.model.errors import Refused
from tests.maps import hosting, servers
from tests.open_bugs import bug

NO_LEAP = "UPDATE counters SET last_id = r.last_volume FROM rc_leap r WHERE name = 'volumes';\n", ""


@pytest.fixture
def tried(request, tmp_path):
    engine = getattr(request, "param", "sqlite")
    with servers.installed(engine), servers.server(engine, tmp_path / "db") as server:
        story.first_day(app := Panel(server.url))
        earlier = server.dump(tmp_path / "earlier.sql")
        story.second_day(app)
        dump = server.dump(tmp_path / "nightly.sql")

        def run(*edits, earlier=earlier):
            return rehearse(read_map(hosting.map_for(engine, tmp_path, *edits)), dump, None, earlier, None)

        yield run


def test_a_counter_that_is_behind_the_ids_is_refused(tried):
    with pytest.raises(Refused, match=r"read volumes.*behind its ids"):
        tried("from counters.last_id", "from plans.id", *NO_LEAP, earlier=None)


def test_a_higher_counter_is_unproven_until_an_earlier_dump_shows_it_wrong(tried):
    edits = "from counters.last_id", "from addresses.id", *NO_LEAP
    assert any("addresses.id counts the ids of volumes" in line for line in tried(*edits, earlier=None).unproven)
    with pytest.raises(Refused, match=r"read volumes.*did not give out"):
        tried(*edits)


def test_the_right_counters_are_borne_out(tried):
    assert not any("counts the ids" in line for line in tried().unproven)
    assert [line.split()[3] for line in tried(earlier=None).unproven if "counts the ids" in line] == [
        "counters.last_id"
    ]


@pytest.mark.parametrize("tried", ["postgresql"], indirect=True)
def test_a_sequence_that_is_left_behind_the_new_rows_is_refused(tried):
    with pytest.raises(Refused, match=r"could reuse an id.*servers.id"):
        tried("from servers.id", "from addresses.id", earlier=None)


@pytest.mark.parametrize("named", ["plans.id", bug("volumes.id", "anothers-counter", pytest.fail.Exception)])
def test_a_map_that_leaves_a_counter_in_a_row_behind_is_refused(tried, named):
    """It inserts a row to raise the column that it names, as a right map does if that column is the counter."""
    row = "INSERT INTO volumes (id, path, size_gb) SELECT last_volume, 'leap' || last_volume, 0 FROM rc_leap"
    row += " WHERE last_volume NOT IN (SELECT id FROM volumes);\n"
    unread = "held AS locked FROM volumes;", "held AS locked FROM volumes WHERE path NOT LIKE 'leap%';"
    with pytest.raises(Refused):
        tried("from counters.last_id", f"from {named}", NO_LEAP[0], row, *unread, earlier=None)
