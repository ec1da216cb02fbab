"""The model of a change of members passes under the chosen rule, and fails without any one part of it."""

import pytest

from tests.log import model
from tests.log.model import RULES, Model, Violation


class Story(Model):
    def lead(self, leader, voters):
        if self.elect(leader, voters):
            self.agree(leader, voters)

    def agree(self, leader, followers, **passed):
        for _ in range(3):
            if self.replicas[leader].lead:
                self.append(leader)
                self.exchange(leader, followers, **passed)

    def begin(self, leader, voters, followers):
        """Only the leader hears of the step, but for a new stamp on the configuration before it."""
        own = self.replicas[leader]
        if own.lead and self.rule.restamp and own.disk.configuration.term != own.disk.term:
            self.change(leader, voters)
            self.agree(leader, followers)
        if own.lead:
            self.change(leader, frozenset(voters))

    def move(self, leader, voters, followers):
        for _ in ("both", "the new alone"):
            self.begin(leader, voters, followers)
            self.agree(leader, followers)


def the_old_five_beside_the_new(rule):
    """{0..4} becomes {0, 1, 5, 6, 7} while 3 and 4 are away. Then 0 and 1 have old disks, and 2 an empty one."""
    story = Story(rule, 5, 3)
    story.lead(0, range(1, 8))
    copies = [(replica.disk, replica.record) for replica in story.replicas]
    story.move(0, {0, 1, 5, 6, 7}, [1, 2, 5, 6, 7])
    assert story.in_force.voters == {0, 1, 5, 6, 7} and not story.in_force.outgoing
    story.lead(5, [0, 1, 6, 7])
    for number, copy in enumerate([copies[0], copies[1], story.empty_disk(), None, None]):
        story.restart(number, copy)
    assert story.bad == {0, 1, 2}
    story.lead(3, [0, 1, 2, 4])


def a_change_that_two_leaders_left_behind(rule):
    story = Story(rule, 3, 4)
    story.lead(0, range(1, 7))
    story.begin(0, {0, 3, 4}, [1, 2])
    story.lead(1, [2])
    story.begin(1, {1, 5, 6}, [2])
    story.agree(1, [0], configuration=False)
    story.lead(0, [2, 3, 4])
    story.agree(0, [1], configuration=False)
    story.begin(0, {0, 3, 4}, [2, 3, 4])
    story.agree(0, [3, 4])
    story.lead(1, [2, 5, 6])


def a_rejoin_that_forgets_the_change(rule):
    story = Story(rule, 3, 1)
    story.lead(0, range(1, 4))
    story.move(0, {0, 1, 3}, [1, 3])
    story.restart(1, story.empty_disk(), whole=True)
    story.agree(0, [1, 3], configuration=False)
    story.agree(0, [3])
    story.lead(1, [2])


def a_swap_that_only_the_logs_saved(rule):
    story = Story(rule, 3, 3, spares=True)
    story.lead(0, range(1, 6))
    copies = [(replica.disk, replica.record) for replica in story.replicas[:3]]
    for replica in story.replicas[:3]:
        replica.record_hangs = True
    story.move(0, {3, 4, 5}, range(1, 6))
    for number in (3, 4, 5):
        story.tell(0, number)
    story.lead(3, [4, 5])
    for number, copy in enumerate(copies):
        story.restart(number, copy)
    story.lead(0, [1, 2])


@pytest.mark.parametrize(
    ("story", "rule"),
    [
        (the_old_five_beside_the_new, "0.4.0's cold start"),
        (the_old_five_beside_the_new, "without record"),
        (a_change_that_two_leaders_left_behind, "without restamp"),
        (a_rejoin_that_forgets_the_change, "without rejoin_takes_it"),
        (a_swap_that_only_the_logs_saved, "without record_counts"),
    ],
)
def test_a_story_loses_an_entry_only_under_a_weaker_rule(story, rule):
    story(RULES["chosen"])
    with pytest.raises(Violation):
        story(RULES[rule])


def test_random_walks_lose_nothing():
    counts, failed = model.check(RULES["chosen"], range(300))
    assert not failed
    assert all(counts[each] > 20 for each in ("changes", "cold starts in a change", "old disks", "lost folders"))


def test_random_walks_with_spares_lose_nothing():
    counts, failed = model.check(RULES["chosen"], range(300), spares=True)
    assert not failed
    assert all(counts[each] > 20 for each in ("sets of voters that recurred", "old disks", "empty disks"))


@pytest.mark.parametrize(
    ("rule", "seed"),
    [
        ("0.4.0's cold start", 629),
        ("without record", 209),
        ("without cold_needs_both", 550),
        ("without votes_compare", 52),
        ("without entries_first", 864),
    ],
)
def test_a_random_walk_finds_a_weaker_rule_out(rule, seed):
    assert model.check(RULES[rule], [seed])[1] and not model.check(RULES["chosen"], [seed])[1]
