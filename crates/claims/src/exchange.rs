//! Taking messages apart, and putting the next one together.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Role, Time};

use crate::saved::Key;
use crate::succession::ROSTER;
use crate::wire::{Fact, Item, Link, Message, Position, Recovery, encode};
use crate::{Capacity, Claims, Output, Roster};

/// Snapshots are large and one serves every listener, so requests that come close together share one.
const SNAPSHOT_GAP: Duration = Duration::from_secs(2);
/// The next waits for up to this much longer, while as many bytes as the last had have yet to leave the node.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(60);
/// A node also sends one unasked, after this many bytes of messages or four times its last snapshot's. So the end of its stream
/// stands by itself, and older messages need not be kept for an absent teammate.
pub const SNAPSHOT_SPACING: u64 = 8 << 10;

impl Claims {
    pub(crate) fn hear(&mut self, from: NodeId, boot: BootId, message: Message) {
        let kept_tasks = self.keeps_tasks();
        let has_tasks =
            || message.items.iter().any(|item| matches!(item, Item::Task(task, _) if task == ROSTER));
        let leads = |roster: &&Roster| {
            roster.number > self.roster.number && (roster.roles.of(from) != Role::Relay || has_tasks())
        };
        if let Some(roster) = message.roster().filter(leads) {
            self.enter(roster.clone());
        }
        let was_current = self.peers.current(from).is_some();
        let linked = self.peers.follow(from, boot, &message);
        let foreign = self.peers.take_foreign();
        if !foreign.is_empty() {
            self.note_foreign_boots(foreign);
        }
        if linked && !was_current {
            self.calls.stir_all(); // Votes that were in doubt may count again.
        }
        if linked && matches!(message.link, Link::Snapshot(_)) {
            self.capacities.learn(from, Capacity::default());
        }
        let votes = linked && message.recovery.is_done;
        // The intent of a node without a vote counts, although its promise does not.
        let intends =
            votes || linked && !self.roster.voters().contains(from) && self.peers.newest(from).is_some();
        let me = self.config.me;
        for item in message.items {
            match item {
                Item::Task(..) if !kept_tasks && !self.keeps_tasks() => {}
                Item::Task(task, _) if self.is_closed(&task) => {}
                Item::Task(task, fact) => {
                    self.check_for_foreign_grant(&task, &fact);
                    self.learn(&task, &fact);
                    // Only a round's owner is answered. Its stream soon tells if the round is over, so a node that
                    // is catching up stays quiet about the old votes of others.
                    if self.votes() && fact.ballot().node == from {
                        self.tasks.mark_due(&task);
                    }
                    if intends {
                        self.intents.hear_vote(&task, from, boot, &fact);
                    }
                    if let Some(job) = self.calls.jobs.get_mut(&task).and_then(|queue| queue.front_mut()) {
                        if votes {
                            job.hear_vote(from, boot, &fact);
                        }
                        self.calls.stirred.insert(task);
                    }
                }
                Item::Ack(_, acked, number)
                    if acked == self.config.boot && !self.barriers.is_raised(number) =>
                {
                    self.note_twin()
                }
                Item::Ack(node, acked, number) if linked && (node, acked) == (me, self.config.boot) => {
                    self.barriers.hear_ack(from, boot, number, votes);
                }
                Item::Retire(node, agreed) => self.retirements.agree(node, agreed.voters() | NodeSet::of(me)),
                Item::Resend(nodes) => self.snapshot_wanted |= nodes.contains(me),
                Item::Generation(node, generation) => self.hear_generation(node, generation),
                Item::Excused(node, boot) if (node, boot) == (me, self.config.boot) => {
                    self.excuse_lost_disk()
                }
                Item::Capacity(capacity) if linked => drop(self.capacities.learn(from, capacity)),
                Item::Filled if linked => self.capacities.learn_filled(from),
                Item::RollCall(node, number) => self.hear_roll_call(node, (from, boot, number)),
                Item::Testimony(node, question, testimony) => {
                    self.hear_testimony(from, node, question, testimony)
                }
                Item::Hail(node, number) if node == me && !self.may_be_copy() && !self.has_copy() => {
                    self.witness.unsaid_presences.push((from, boot, number))
                }
                Item::Present((asker, asked, number)) if (asker, asked) == (me, self.config.boot) => {
                    self.hear_presence(from, number)
                }
                Item::Confirmers(node, boots) => {
                    boots.into_iter().for_each(|it| self.confirmers.learn(node, it))
                }
                Item::Notice(roster, prefix) => self.notices.hear(roster, &prefix),
                Item::Ack(..)
                | Item::Hail(..)
                | Item::Present(_)
                | Item::Capacity(_)
                | Item::Filled
                | Item::Excused(..)
                | Item::Boot(..)
                | Item::Boots(..)
                | Item::Roster(_) => {}
            }
        }
    }

    /// A relay keeps none, and so its snapshots lead nobody into a roster. One that has had another role goes on keeping
    /// them: it may be the only node that has entered its roster.
    fn keeps_tasks(&self) -> bool {
        self.role() != Role::Relay || self.tasks.has(ROSTER)
    }

    /// Merges a fact, whether it is a teammate's or this node's.
    pub(crate) fn learn(&mut self, task: &str, fact: &Fact) {
        if let Fact::Chosen(..) = fact {
            self.note_view(task);
            self.endings.stir(task);
        }
        let (me, known) = (self.config.me, self.tasks.get(task).chosen_value());
        self.tasks.merge(me, task, fact);
        if self.is_unsettled(task, &self.tasks.get(task)) {
            self.note_view(task);
        }
        // The grant may be a copy's. Its fingerprint need not have come along, but it precedes a majority's next acknowledgements.
        let grant = self.tasks.get(task).chosen_value().grant_of(me);
        if grant.is_some() && grant != known.grant_of(me) && fact.ballot().boot != self.config.boot {
            self.fingerprint_barrier = self.barriers.request();
        }
        // An operator may have taken the task away.
        if let Some(&fence) = self.calls.confirmed.get(task)
            && grant != Some(fence)
        {
            self.calls.confirmed.remove(task);
        }
    }

    /// When a snapshot that somebody has asked for may go out.
    pub(crate) fn snapshot_at(&self) -> Time {
        let is_queued = self.until_snapshot > 0 && self.unsent_bytes >= self.snapshot_bytes;
        match self.snapshot_wanted {
            true if is_queued => self.next_snapshot + SNAPSHOT_PATIENCE,
            true => self.next_snapshot,
            false => Time::NEVER,
        }
    }

    /// Takes how many bytes of this node's messages it has yet to send to anybody.
    pub fn note_unsent(&mut self, bytes: u64) {
        self.unsent_bytes = bytes;
    }

    /// Takes the size of the largest message that the disk has room for. A larger snapshot waits, unless it begins a chain.
    pub fn note_room(&mut self, bytes: u64) {
        self.largest_message = bytes;
    }

    /// Saves what has changed, and broadcasts what there is to say. `must_speak` sends even a bare header.
    pub(crate) fn speak(&mut self, must_speak: bool) {
        if self.snapshot_at() <= self.now && self.tasks.said_bytes() > self.largest_message {
            self.next_snapshot = self.now + SNAPSHOT_GAP;
        }
        let is_winding_up = self.takes_part() || self.tasks.has_announcements();
        let (is_voter, is_relay) = (self.role() == Role::Voter, self.role() == Role::Relay && !is_winding_up);
        let is_due = self.snapshot_at() <= self.now || self.succession.just_entered && self.keeps_tasks();
        // A relay speaks only to mend a chain or to testify. It has left out much by then, so it starts its own afresh.
        let is_mute = is_relay && !is_due && !self.peers.has_unsaid_gaps() && !self.witness.has_unsaid();
        let has_spoken =
            self.sent.is_some_and(|it| it.boot == self.config.boot || self.role() != Role::Relay);
        let snapshot = !is_mute && (is_relay || !has_spoken || is_due);
        let mut items = Vec::new();
        self.tasks.say_due(&mut items);
        if snapshot {
            items.clear();
            items.extend((self.roster.number > 0).then(|| Item::Roster(self.roster.clone())));
            self.tasks.say_all(&mut items);
        }
        // A voter's new boot may have forgotten a gap in this node's chain, which only another message shows it.
        let is_waiting = !is_relay && (!self.recovered || self.calls.are_open());
        let told = if is_voter { NodeSet::ANYBODY } else { NodeSet::of(self.config.me) };
        self.peers.say(snapshot, if is_waiting { told | self.roster.voters() } else { told }, &mut items);
        self.capacities.say(self.config.me, snapshot, &mut items);
        self.generations.say(snapshot, told, &mut items);
        self.confirmers.say(snapshot, told, &mut items);
        items.extend(self.excused.drain(..).map(|(node, boot)| Item::Excused(node, boot)));
        self.retirements.say(snapshot, &mut items);
        self.notices.say(snapshot, &mut items);
        self.witness.say(&mut items);
        items.extend(self.succession.unsaid_hails.drain(..).map(|(node, number)| Item::Hail(node, number)));
        if is_voter {
            self.barriers.say_acks(snapshot, self.recovered, &self.peers, &mut items);
        } else if is_waiting {
            self.peers.remind(&mut items);
        }
        let speaks = !is_mute && (must_speak || self.barriers.is_due() || !items.is_empty());
        let message = speaks.then(|| Message {
            link: self.next_link(snapshot),
            own_boots: self.peers.own_boots(),
            recovery: Recovery {
                is_done: self.votes(),
                disk_faults: Some(self.config.disk_faults as u8),
                has_lost_disk: self.past.is_lost(),
                may_lack_boots: self.past.may_lack_boots(),
            },
            barrier: self.barriers.raise(!self.calls.changes.is_empty() || self.is_taking_over()),
            items,
        });

        // The position goes first. If a crash keeps only some of these outputs, the next boot then names a message
        // that nobody has, and its teammates ask for a snapshot instead of missing what it believes it has said.
        let bytes = message.as_ref().map(encode);
        if let Some((message, size)) = message.zip(bytes.as_ref().map(|bytes| bytes.len() as u64)) {
            self.until_snapshot = match snapshot {
                true => SNAPSHOT_SPACING.max(size * 4),
                false => self.until_snapshot.saturating_sub(size),
            };
            if snapshot && is_due {
                self.snapshot_bytes = size;
            }
            self.snapshot_wanted |= self.until_snapshot == 0;
            let position = Position { boot: self.config.boot, number: message.link.number() };
            self.sent = Some(position);
            self.outputs.push_back(Key::Sent.save(&(position, self.until_snapshot)));
        }
        // A disk that has a boot or a generation has also drawn the consequences for its grants.
        self.save_endings();
        self.save_tasks();
        self.confirmers.save(&mut self.outputs);
        self.shared_fences.save(&mut self.outputs);
        self.retirements.save(&mut self.outputs);
        self.capacities.save(&mut self.outputs);
        self.generations.save(&mut self.outputs);
        // A disk that has a roster also has what the rosters before it decided.
        self.save_roster();
        self.notices.save(&mut self.outputs);
        self.peers.save(&mut self.outputs);
        self.outputs.extend(bytes.map(Output::Broadcast));
    }

    fn next_link(&mut self, snapshot: bool) -> Link {
        let this_boot = self.sent.filter(|sent| sent.boot == self.config.boot);
        let number = this_boot.map_or(0, |sent| sent.number + 1);
        match self.sent {
            Some(_) if !snapshot && number > 0 => Link::Next(number),
            Some(previous) if !snapshot => Link::After(previous),
            _ => {
                if std::mem::take(&mut self.snapshot_wanted) {
                    self.next_snapshot = self.now + SNAPSHOT_GAP;
                }
                Link::Snapshot(number)
            }
        }
    }
}
