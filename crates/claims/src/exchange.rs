//! Taking messages apart, and putting the next one together.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Time};

use crate::register::{Owner, Value};
use crate::saved::Key;
use crate::wire::{Fact, Item, Link, Message, Position, Recovery, encode};
use crate::{Capacity, Claims, Output};

/// Snapshots are large and one serves every listener, so requests that come close together share one.
const SNAPSHOT_GAP: Duration = Duration::from_secs(2);

impl Claims {
    pub(crate) fn hear(&mut self, from: NodeId, boot: BootId, message: Message) {
        if let Some(roster) = message.roster().filter(|roster| roster.number > self.roster.number) {
            self.enter(roster.clone());
        }
        let was_current = self.peers.current(from).is_some();
        let own_boots = self.peers.own_boots();
        let linked = self.peers.follow(from, boot, &message);
        if self.peers.own_boots() > own_boots {
            self.note_foreign_boot();
        }
        if linked && !was_current {
            self.calls.stir_all(); // Votes that were in doubt may count again.
        }
        if linked && matches!(message.link, Link::Snapshot(_)) {
            self.capacities.learn(from, Capacity::default());
        }
        let votes = linked && message.recovery.is_done;
        let me = self.config.me;
        for item in message.items {
            match item {
                Item::Task(task, fact) => {
                    self.learn(&task, &fact);
                    // Only a round's owner is answered. Its stream soon tells if the round is over, so a node that
                    // is catching up stays quiet about the old votes of others.
                    if self.recovered && fact.ballot().node == from {
                        self.tasks.mark_due(&task);
                    }
                    if votes {
                        self.intents.hear_vote(&task, from, boot, &fact);
                    }
                    if let Some(job) = self.calls.jobs.get_mut(&task).and_then(|queue| queue.front_mut()) {
                        if votes {
                            job.hear_vote(from, boot, &fact);
                        }
                        self.calls.stirred.insert(task);
                    }
                }
                Item::Ack(node, acked, number) if linked && (node, acked) == (me, self.config.boot) => {
                    self.barriers.hear_ack(from, boot, number, votes);
                }
                Item::Retire(node, agreed) => self.retirements.agree(node, agreed.voters() | NodeSet::of(me)),
                Item::Resend(nodes) => self.snapshot_wanted |= nodes.contains(me),
                Item::Generation(node, generation) => self.generations.learn(node, generation),
                Item::Excused(node, boot) if (node, boot) == (me, self.config.boot) => {
                    self.excuse_lost_disk()
                }
                Item::Capacity(capacity) if linked => drop(self.capacities.learn(from, capacity)),
                Item::Ack(..)
                | Item::Capacity(_)
                | Item::Excused(..)
                | Item::Boot(..)
                | Item::Boots(..)
                | Item::Roster(_) => {}
            }
        }
    }

    /// Merges a fact, whether it is a teammate's or this node's.
    pub(crate) fn learn(&mut self, task: &str, fact: &Fact) {
        if let Fact::Chosen(..) = fact {
            self.note_view(task);
        }
        self.tasks.merge(self.config.me, task, fact);
        // An operator may have taken the task away.
        if let Some(&fence) = self.calls.confirmed.get(task)
            && self.tasks.get(task).chosen_value() != (Value { owner: Owner::Holder(self.config.me), fence })
        {
            self.calls.confirmed.remove(task);
        }
    }

    /// When a snapshot that somebody has asked for may go out.
    pub(crate) fn snapshot_at(&self) -> Time {
        if self.snapshot_wanted { self.next_snapshot } else { Time::NEVER }
    }

    /// Saves what has changed, and broadcasts what there is to say. `must_speak` sends even a bare header.
    pub(crate) fn speak(&mut self, must_speak: bool) {
        let snapshot = self.sent.is_none() || self.succession.just_entered || self.snapshot_at() <= self.now;
        let mut items = Vec::new();
        self.tasks.say_due(&mut items);
        if snapshot {
            items.clear();
            items.extend((self.roster.number > 0).then(|| Item::Roster(self.roster.clone())));
            self.tasks.say_all(&mut items);
        }
        self.peers.say(snapshot, &mut items);
        self.capacities.say(self.config.me, snapshot, &mut items);
        self.generations.say(snapshot, &mut items);
        items.extend(self.excused.drain(..).map(|(node, boot)| Item::Excused(node, boot)));
        self.retirements.say(snapshot, &mut items);
        self.barriers.say_acks(snapshot, self.recovered, &self.peers, &mut items);
        let speaks = must_speak || self.barriers.is_due() || !items.is_empty();
        let message = speaks.then(|| Message {
            link: self.next_link(snapshot),
            own_boots: self.peers.own_boots(),
            recovery: Recovery {
                is_done: self.recovered,
                disk_faults: Some(self.config.disk_faults as u8),
                has_lost_disk: self.past.is_lost(),
            },
            barrier: self.barriers.raise(!self.calls.changes.is_empty()),
            items,
        });

        // The position goes first. If a crash keeps only some of these outputs, the next boot then names a message
        // that nobody has, and its teammates ask for a snapshot instead of missing what it believes it has said.
        if let Some(message) = &message {
            let position = Position { boot: self.config.boot, number: message.link.number() };
            self.sent = Some(position);
            self.outputs.push_back(Key::Sent.save(&position));
        }
        self.tasks.save(&mut self.outputs);
        self.retirements.save(&mut self.outputs);
        self.capacities.save(&mut self.outputs);
        self.generations.save(&mut self.outputs);
        // A disk that has a roster also has what the rosters before it decided.
        self.save_roster();
        self.peers.save(&mut self.outputs);
        self.outputs.extend(message.map(|message| Output::Broadcast(encode(&message))));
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
