"""Elections, and every change of role or of members."""

from dataclasses import dataclass, field
from functools import partial

from rollcall.replica.log.core import overrides, rehearsal
from rollcall.replica.log.core.configuration import Configuration
from rollcall.replica.log.core.disk import HUNG
from rollcall.replica.log.core.follower import Follower
from rollcall.replica.log.core.leader import Leader
from rollcall.replica.log.core.member import NEVER, Chase, Diverged, Member
from rollcall.replica.log.core.messages import (
    NO_STORE,
    Ack,
    Append,
    AskChange,
    AskRead,
    AskVote,
    Beat,
    Body,
    Changed,
    Chunk,
    ChunkAck,
    Configure,
    Envelope,
    Forward,
    Hello,
    Lineage,
    ReadAt,
    Rehearse,
    Rehearsed,
    Reject,
    Resign,
    Spreading,
    Standing,
    Vote,
    term_of,
)
from rollcall.replica.log.core.spares import Spares
from rollcall.replica.log.core.spread import Spread


@dataclass(slots=True)
class Campaign:
    term: int
    trial: bool
    override: bool  # It began under one, and so in a term above the history that is given up.
    votes: dict[int, Standing] = field(default_factory=dict)  # Each voter's standing when it voted.
    saved: set[int] = field(default_factory=set)  # The voters whose disks have the vote.
    no_longer: set[int] = field(default_factory=set)  # Those whose `Hello` of this term showed a log that may give way.


class Raft:
    def __init__(self, member: Member) -> None:
        self.member = member
        self.spread = Spread(member)
        self._spares = Spares(member)
        self.slow = False
        self._disk, self._store = Chase(), Chase()
        self.store_moves = True
        self.behind_s = 0.0  # How long the entries that others have committed take to get here.
        self.leading: Leader | None = None
        self.following: Follower | None = None  # Kept for the whole term, even while its leader is silent.
        self.campaign: Campaign | None = None
        self.answers: list[ReadAt | Changed] = []
        self._campaign_at = 0.0
        self._heartbeat_at = self._near_at = 0.0
        self._fruitless = 0  # Terms since there was a leader. Each waits longer, in case disks are slow.

    @property
    def leader(self) -> int | None:
        if self.leading:
            return self.member.id
        if self.following and self.member.now - self.following.heard_at < self.member.tuning.silence:
            return self.following.leader
        return None

    def tick(self) -> None:
        member = self.member
        self.spread.tick()
        if member.now >= self._heartbeat_at:
            self._heartbeat_at = member.now + member.tuning.heartbeat
            member.resume_if_needed()
            member.broadcast(member.hello())
            self._pass_configuration_on()
            self.spread.heartbeat()
            self._watch_speed()
            self._watch_disk()
            self._spares.watch()
            if self.leading:
                self.leading.heartbeat()
        if self.leading:
            self.leading.leases.tick()
        if self.leading and not self.leading.has_quorum():
            self._stop_leading()
        if self.leading and self._should_resign(self.leading):
            self._resign()
        if self.leader is None and member.now >= self._campaign_at:
            self._wait(member.tuning.retry)
            if self._may_campaign():
                override = member.overridden() and not self._warm_possible()
                self._start(Campaign(member.term + 1, True, override))  # Retries share a term, so late votes count.

    def lose(self, number: int) -> None:
        """A hint that a peer has died. If it is wrong, the others refuse the pre-vote and nothing changes."""
        if peer := self.member.peers.get(number):
            peer.heard_at = NEVER
        if self.following and self.leader == number:
            self._succeed(self.following)

    def receive(self, envelope: Envelope) -> None:
        member, sender, body = self.member, envelope.sender, envelope.body
        if isinstance(body, Configure) and not self._estrangement(envelope):
            self._on_configure(sender, body, envelope.standing)
        if sender not in member.peers:
            if isinstance(body, Hello) and sender in member.configuration.removed:
                self._configure_if_behind(sender, body)
            return
        if isinstance(body, Configure) and self._is_disowned_by(body, envelope.standing):
            member.peers[sender].stranger = "missed this replica's override, and has it as removed"
            return
        if not self._admit(envelope):
            return
        if isinstance(body, Hello):
            member.peers[sender].greet(body)
            if (sent := body.echoes.get(member.boot)) is not None:
                member.peers[sender].round_trip_s = member.clock - sent
        if envelope.term > member.term:
            self._enter_term(envelope.term, sender if self._deserves_vote(envelope) else None)
        if envelope.to_boot != member.boot:
            return
        if isinstance(body, Hello):
            member.peers[sender].has_quorum = body.has_quorum  # Not before: it could be a dead process's last word.
            if body.has_quorum and envelope.term == member.term and not overrides.is_apart(member, body):
                member.override_until = NEVER
            if member.lineage in body.gives_up and not member.hello().gives_up:  # Or two orders could leave no log.
                raise Diverged(f"an operator chose to keep the history of replica {sender}")
            self._compare(envelope, body)
        elif isinstance(body, AskVote):
            self._on_ask_vote(envelope, body)
        elif isinstance(body, Vote):
            self._count(sender, envelope.standing, body)
        elif isinstance(body, ReadAt | Changed):
            self.answers.append(body)
        elif isinstance(body, Rehearse):
            rehearsal.take_part(member, body, partial(member.send, sender))
        elif isinstance(body, Spreading):
            self.spread.receive(sender, body)
        elif isinstance(body, Forward):
            if self.leading:
                self.leading.intake.add(sender, body)
        elif isinstance(body, Resign):
            if envelope.term == member.term and self.following and self.leader == sender:
                self.following.resigned = True
                self._succeed(self.following)
        elif envelope.term == member.term and isinstance(body, Beat | Append | Chunk) and member.belongs:
            self._from_leader(envelope, body)
        elif envelope.term == member.term and self.leading:
            self._from_follower(self.leading, sender, body)

    def flush(self) -> None:
        if self.leading:
            self.leading.flush()
            self.answers += self.leading.own_reads
            self.leading.own_reads.clear()
            if self.member.votes:
                self._change_members(self.leading)
        elif self.following:
            self.following.flush()
        self.spread.flush()
        member = self.member
        led = self.leader is not None and member.current
        member.has_quorum = led and term_of(member.log.run_at(member.commit)[1]) == member.term
        if member.has_quorum:
            member.override_until = NEVER

    def _change_members(self, leading: Leader) -> None:
        member, changes = self.member, leading.changes
        following = changes.step(leading.stalled)
        for asker, answer in changes.answers:
            if asker == member.id:
                self.answers.append(answer)
            else:
                member.send(asker, answer)
        changes.answers.clear()
        if following:
            self._configure(following)
            if member.votes:
                leading.flush()
            else:
                self._resign()

    def _on_configure(self, sender: int, told: Configure, standing: Standing) -> None:
        """A quorum that runs goes on, so its replicas take none from a rival history.

        Among restored replicas, the site's members outrank any that have missed a change, whatever their version."""
        member, configuration, own = self.member, told.configuration, self.member.configuration
        if told.is_restored and own.is_the_sites and own.knows_more_than(configuration):
            return self._tell_members(sender, own)
        if told.is_restored and self._is_restored and configuration.is_the_sites and configuration.knows_more_than(own):
            return self._configure(own.caught_up_with(configuration))
        if configuration.version <= member.configuration.version:
            return
        if (term := term_of(configuration.stamp)) > member.term:
            self._enter_term(term, None)
        if self.leading:
            self.leading.changes.is_contested = True
        elif self._is_of_a_rival(told, standing):
            return
        elif not (member.current and self._warm_possible()) or overrides.knows_of(told.overrides, member.lineage):
            self._configure(configuration)

    def _is_of_a_rival(self, told: Configure, standing: Standing) -> bool:
        """A replica that has lost its log knows of no override, but its members may well be from after this one's."""
        last = overrides.last_of(self.member.lineage)
        if last and standing is Standing.EMPTY and told.configuration.stamp >= last.stamp:
            return False
        return overrides.holds_out_against(self.member, told.overrides)

    def _is_disowned_by(self, told: Configure, standing: Standing) -> bool:
        """The sender will say nothing else to this replica, so it counts as absent."""
        return self.member.id in told.configuration.removed and self._is_of_a_rival(told, standing)

    def _configure(self, configuration: Configuration) -> None:
        member, self.campaign = self.member, None  # Its votes were asked for under another.
        staying = configuration.numbers if member.id in configuration.numbers else []
        for number in [number for number in member.peers if number not in staying]:
            self._tell_members(number, configuration)
            self.lose(number)
            if self.leading:
                self.leading.part_with(number)
        member.configure(configuration)
        self.spread.follow_peers()
        self._pass_configuration_on()

    def _pass_configuration_on(self) -> None:
        member = self.member
        for number, peer in member.peers.items() if member.state.changed else ():
            if member.belongs or member.hears(number):
                self._configure_if_behind(number, peer.hello if member.hears(number) else None)  # It may be a new disk.

    def _configure_if_behind(self, number: int, hello: Hello | None) -> None:
        member = self.member
        if hello is None or hello.configured < member.configuration.version:
            self._tell_members(number, member.configuration)

    def _tell_members(self, number: int, configuration: Configuration) -> None:
        self.member.send(number, Configure(configuration, self.member.state.overrides, self._is_restored))

    @property
    def _is_restored(self) -> bool:
        return self.member.state.is_restored and not (self.leading or self.following)

    def _resign(self) -> None:
        self._stop_leading()
        self.member.broadcast(Resign())
        self._wait(2 * self.member.tuning.silence)  # Until the others have had their turn.

    def _should_resign(self, leading: Leader) -> bool:
        """Heartbeats show that a leader is there, not that it gets anything done."""
        member = self.member
        if not member.votes and leading.can_be_spared():  # It has lent its log.
            return True
        if member.disk_trouble == HUNG and leading.disk_holds_others_up() and not member.is_alone:
            return True
        if member.disk_full and not leading.is_opening and not member.is_alone:
            return True
        if member.outside.trouble and not member.current and leading.can_be_spared():  # It cannot rejoin.
            return True
        if leading.unreached() and leading.can_be_spared():
            member.slow_at = member.now
            return True
        return leading.pace.own_store_lags() or (self.slow and leading.can_be_spared())

    def _watch_disk(self) -> None:
        member = self.member
        member.outside.watch(member.now, member.tuning.hung)
        if not member.jobs.busy:
            member.disk_moved_at = member.now
        elif member.now > member.disk_moved_at + member.tuning.hung:
            member.disk_trouble = member.disk_trouble or HUNG

    def _stands_last(self) -> bool:
        return self.member.was_slow or not self.store_moves

    def _turn(self, after: int) -> int:
        """This replica's place among the voters, counted from the first whose number is above `after`."""
        voting = self.member.configuration.voting
        place = sum(number < self.member.id for number in voting) - sum(number <= after for number in voting)
        return place % len(voting) + len(voting) * self._stands_last()

    def _succeed(self, following: Follower) -> None:
        """Survivors stand one by one, so as not to split the vote, and last those that are slow or lack a store."""
        member = self.member
        following.heard_at = NEVER
        self._campaign_at = member.now + member.tuning.retry * (0.1 + self._turn(following.leader) / 2)

    def _watch_speed(self) -> None:
        member, tuning = self.member, self.member.tuning
        self.behind_s = self.following.lag() if self.following else 0
        link = self.leading.intake.lag() if self.leading else self.behind_s / 2
        faster = sum(hello.pull_rate > tuning.slower * member.pull_rate for hello in member.hellos())
        if faster <= len(member.configuration.voting) // 2:
            link = 0  # Among equals a queue gathers somewhere too, and moving the work would only move it.
        disk = self._disk.lag(member.log.synced, member.commit, member.now)
        is_far = self._stays_far()
        if member.current and self.leader is not None and (link > tuning.slow or disk > tuning.slow_disk or is_far):
            member.slow_at = member.now
        self.slow = member.now < member.slow_at + tuning.slow_disk
        store = self._store.lag(member.store.applied, member.released, member.now)
        self.store_moves = member.store.applied != NO_STORE and store < tuning.store_hung

    def _nearer(self) -> list[Hello]:
        """Returns the others that are much nearer to a majority than this replica, if most are."""
        member, tuning, own_s = self.member, self.member.tuning, self.member.round_trip_s()
        hellos = member.hellos() if own_s > tuning.far else ()
        nearer = [hello for hello in hellos if 0 < tuning.slower * hello.round_trip_s < own_s]
        return nearer if len(nearer) > len(member.configuration.voting) // 2 else []

    def _stays_far(self) -> bool:
        """A follower's read takes two of the leader's round trips, so a far leader would make all reads time out."""
        if not (self.leading and self._nearer()):
            self._near_at = self.member.now
        return self.member.now > self._near_at + self.member.tuning.slow

    def _leaves_it_to_a_nearer_one(self) -> bool:
        """A cold start needs every vote, and a far candidate would keep splitting them. It holds back for a while."""
        member = self.member
        if (
            self._warm_possible()
            or member.overridden()
            or member.now > member.last_boot_seen_at + member.tuning.dead_after
        ):
            return False
        return any(hello.last >= member.log.position and not hello.disk_trouble for hello in self._nearer())

    def _estrangement(self, envelope: Envelope) -> str:
        state = self.member.state
        if envelope.size != state.size:
            return f"is configured for {envelope.size} replicas, not {state.size}"
        if envelope.cluster and state.cluster and envelope.cluster != state.cluster:
            return f"belongs to cluster {envelope.cluster}, not {state.cluster}"
        return ""

    def _admit(self, envelope: Envelope) -> bool:
        """Screens a message, and notes what it shows of its sender."""
        member, sender = self.member, envelope.sender
        peer = member.peers[sender]
        if estrangement := self._estrangement(envelope):
            peer.stranger = estrangement
            return False
        if envelope.boot != peer.boot:
            self.lose(sender)
            self.spread.part_with(sender)
            peer.boot, peer.standing, peer.hello, peer.has_quorum = envelope.boot, envelope.standing, None, False
            member.last_boot_seen_at = member.now
            member.send(sender, member.hello())
            if self.leading:
                self.leading.meet(sender)
        peer.standing = max(peer.standing, envelope.standing)
        peer.heard_at, peer.cluster, peer.stranger = member.now, envelope.cluster, ""
        return True

    def _may_be_apart(self, leader: int, body: Beat | Append | Chunk) -> bool:
        """Entries do not say of which history they are, and may overtake the first heartbeat."""
        member = self.member
        if isinstance(body, Beat):
            return overrides.is_apart(member, body)
        if hello := member.peers[leader].hello:
            return overrides.is_apart(member, hello)
        return not self.following and overrides.holds_out_against(member, ())

    def _from_leader(self, envelope: Envelope, body: Beat | Append | Chunk) -> None:
        member = self.member
        if self._may_be_apart(envelope.sender, body):
            return None
        if self.leading or (self.following and self.following.leader != envelope.sender):
            # Two leaders of one term: only an override or a majority of bad disks leads here. Start a fresh term.
            return self._enter_term(member.term + 1, None)
        if not member.state.cluster:
            member.save(cluster=envelope.cluster)
        following = self.following = self.following or Follower(member, envelope.sender, self.spread)
        if not following.resigned:
            following.heard_at = member.now
            self.campaign, self._fruitless = None, 0
            turn = 1 + self._turn(-1)
            self._campaign_at = member.now + member.tuning.silence + member.tuning.retry * turn / 2
        if isinstance(body, Beat):
            following.on_beat(body)
        elif isinstance(body, Append):
            following.on_append(body)
        else:
            following.on_chunk(body)

    def _from_follower(self, leading: Leader, sender: int, body: Body) -> None:
        progress = leading.followers[sender]
        if isinstance(body, Ack):
            progress.on_ack(body)
        elif isinstance(body, Reject):
            progress.on_reject(body)
        elif isinstance(body, ChunkAck):
            progress.on_chunk_ack(body)
        elif isinstance(body, AskRead | AskChange):
            leading.ask(sender, body)
        elif isinstance(body, Rehearsed) and leading.changes.rehearsal:
            leading.changes.rehearsal.note(sender, body)

    def _enter_term(self, term: int, vote: int | None) -> None:
        self._stop_leading()
        self.following = self.campaign = None
        self.member.save(term=term, vote=vote)
        self._fruitless += 1
        self._wait_for_election()

    def _stop_leading(self) -> None:
        if self.leading:
            for number in self.member.peers:
                self.leading.part_with(number)
            self.leading = None
            self._wait(self.member.tuning.retry)

    def _wait(self, seconds: float) -> None:
        self._campaign_at = self.member.now + seconds * self.member.random.uniform(1, 2)

    def _wait_for_election(self) -> None:
        """A cold start needs the vote of even the furthest replica, and a new election would make that void."""
        member, tuning = self.member, self.member.tuning
        self._wait(tuning.retry * 2 ** min(self._fruitless, 4))
        furthest_s = max((member.peers[n].round_trip_s for n in member.present() if n != member.id), default=0)
        if furthest_s > tuning.far and not self._warm_possible():
            self._campaign_at += min(furthest_s, tuning.hung)

    def _warm_possible(self) -> bool:
        return self.member.warm(self.member.present())

    def _may_campaign(self) -> bool:
        member = self.member
        if member.installing or not member.state.cluster or self._leaves_it_to_a_nearer_one():
            return False
        if not (self._has_the_log_to_keep() if member.overridden() and not self._warm_possible() else member.votes):
            return False
        if member.saving or member.disk_trouble:
            return self._must_lend_its_log()
        if self._warm_possible():
            return member.current
        settled = member.is_alone or member.now >= member.last_boot_seen_at + member.tuning.settle
        return settled and all(hello.last <= member.log.position for hello in self._contenders())

    def _contenders(self) -> list[Hello]:
        member = self.member
        return [hello for hello in member.hellos() if not overrides.outvotes(member, member.lineage, hello.lineage)]

    def _has_the_log_to_keep(self) -> bool:
        """Under an override, a replica with no vote leads if its log is the longest, until the voters have a copy."""
        member, logs = self.member, overrides.present_logs(self.member)
        stands = {
            n: not any(overrides.outvotes(member, each, log) for each in logs.values()) for n, log in logs.items()
        }
        ranks = {n: (stands[n], log.last, n in member.configuration.voting) for n, log in logs.items()}
        return member.belongs and ranks[member.id] == max(ranks.values())

    def _must_lend_its_log(self) -> bool:
        """A cold start needs the longest log. If its disk cannot write, it leads until the others have a copy."""
        member = self.member
        if not member.disk_trouble or member.is_alone or self._warm_possible() or member.overridden():
            return False
        hellos, unheard = self._contenders(), [number for number, peer in member.peers.items() if not peer.hello]
        able = [hello for hello in hellos if not hello.disk_trouble]
        longest = all(h.last <= member.log.position for h in hellos) and all(h.last < member.log.position for h in able)
        return longest and member.configuration.is_majority(
            member.present().keys() - {member.id, *member.stuck(), *unheard}
        )

    def _start(self, campaign: Campaign) -> None:
        member = self.member
        own_vote = partial(self._count, member.id, member.standing, Vote(campaign.term, campaign.trial))
        if member.disk_trouble and not campaign.trial:
            campaign.votes[member.id] = member.standing
        if not campaign.trial:
            self._enter_term(campaign.term, member.id)
        self.campaign, version, own = campaign, member.configuration.version, member.lineage
        member.broadcast(AskVote(campaign.term, campaign.trial, own.last, own.overrides, version, own.cold_starts))
        if campaign.trial:
            own_vote()
        else:
            member.save(own_vote)

    def _deserves_vote(self, envelope: Envelope) -> bool:
        ask = envelope.body
        return isinstance(ask, AskVote) and not ask.trial and self._is_fit(ask)

    def _is_fit(self, ask: AskVote) -> bool:
        member = self.member
        has_the_log = overrides.may_replace(member, Lineage(ask.last, ask.overrides, ask.cold_starts), member.lineage)
        return has_the_log and ask.configured >= member.configuration.version

    def _on_ask_vote(self, envelope: Envelope, ask: AskVote) -> None:
        member, candidate = self.member, envelope.sender

        def vote() -> None:
            # While the vote was being synced, the election may have ended or its candidate restarted.
            peer = member.peers.get(candidate)
            if member.term == ask.term and peer and peer.boot == envelope.boot and not self.following:
                member.send(candidate, Vote(ask.term, trial=False))
                self._wait_for_election()

        if ask.trial:
            if ask.term > member.term and self.leader is None and self._is_fit(ask):
                member.send(candidate, Vote(ask.term, trial=True))
                if self.campaign is None or not self.campaign.trial or candidate < member.id:
                    self._give_way()
        elif ask.term == member.term and member.state.vote in (None, candidate) and self._deserves_vote(envelope):
            member.save(vote, vote=candidate)
            member.send(candidate, Vote(ask.term, trial=False, saved=False))

    def _give_way(self) -> None:
        if self.campaign and self.campaign.trial:
            self.campaign = None
        self._campaign_at = max(self._campaign_at, self.member.now + self.member.tuning.retry)

    def _compare(self, envelope: Envelope, hello: Hello) -> None:
        """A `Hello` of the campaign's term cannot be stale: its sender takes no more entries from earlier leaders."""
        member, campaign = self.member, self.campaign
        if campaign and campaign.term == envelope.term and overrides.may_replace(member, member.lineage, hello.lineage):
            campaign.no_longer.add(envelope.sender)
            self._decide(campaign)

    def _count(self, voter: int, standing: Standing, vote: Vote) -> None:
        campaign = self.campaign
        if campaign and (campaign.term, campaign.trial) == (vote.term, vote.trial):
            campaign.votes[voter] = standing
            if vote.saved:
                campaign.saved.add(voter)
            self._decide(campaign)

    def _decide(self, campaign: Campaign) -> None:
        member = self.member
        if member.id not in campaign.votes or not member.configuration.is_majority(campaign.saved):
            return
        cold = not member.warm(campaign.votes)
        override = cold and campaign.override and member.overridden()
        if cold and (self._warm_possible() or not member.cold_quorum(campaign.votes, override)):
            return
        if campaign.trial and self._leaves_it_to_a_nearer_one():
            self.campaign = None
        elif campaign.trial:
            term = overrides.next_term(member) if campaign.override else campaign.term
            self._start(Campaign(term, False, campaign.override))
        elif not override or member.override_among() <= {*campaign.votes, *campaign.no_longer}:
            # An override's majority may be all bad disks, so it proves nothing of the logs outside it.
            self.campaign, self._fruitless = None, 0
            self.leading = Leader(member, self.spread, self._spares, cold, override)
