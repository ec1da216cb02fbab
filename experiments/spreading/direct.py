"""Every replica takes a payload from its proposer, and nobody passes one on."""

from rollcall.core.raft.pool import Pool
from rollcall.core.raft.spread import Spread

hear, choose = Pool.hear, Spread._choose
proposers = {}


def hear_and_note_the_proposer(self, holder, holding, now):
    hear(self, holder, holding, now)
    if holding.offered:
        proposers[self.known[holding.digest]] = holder


def choose_only_proposers(self):
    everyone = {known: known.holders for known in self._pool.wanted}
    for known, holders in everyone.items():
        known.holders = holders & {proposers.get(known)} or holders
    choose(self)
    for known, holders in everyone.items():
        known.holders = holders


Pool.hear, Spread._choose = hear_and_note_the_proposer, choose_only_proposers
