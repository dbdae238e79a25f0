//! The team's boots, and how far each teammate has been heard without a gap.
//!
//! Messages are deltas, so one means something only to a listener that has all those before it. Each message names
//! its predecessor, and this module follows that chain. Safety therefore rests on nothing that the host says about
//! order or loss.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};

use rille_types::{BootId, NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use crate::boots::Boots;
use crate::register::Ballot;
use crate::roster::Roster;
use crate::saved::Key;
use crate::wire::{Item, Link, Message, Position, Recovery};
use crate::{Config, Output};

/// The end of a teammate's unbroken chain of messages.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
pub struct Head {
    pub position: Position,
    pub own_boots: u32,
    pub recovered: bool,
    pub barrier: u32,
    /// The number of the roster that the chain's snapshot named. It is saved after the other fields.
    #[serde(skip)]
    pub roster: u32,
    /// As in its team file, if it has spoken since this boot began.
    #[serde(skip)]
    pub disk_faults: Option<u8>,
    /// Whether it has said, since this boot began, that its disk has lost some of its past.
    #[serde(skip)]
    pub has_lost_disk: bool,
    #[serde(skip)]
    pub may_lack_boots: bool,
}

/// The teammates that have voted for something, and the boots in which they did.
#[derive(Clone, Debug, Default, Hash)]
pub struct Votes(BTreeMap<NodeId, BootId>);

impl Votes {
    pub fn insert(&mut self, node: NodeId, boot: BootId) {
        self.0.insert(node, boot);
    }

    /// Those whose votes still count.
    pub fn voters(&self, peers: &Peers) -> NodeSet {
        self.0.iter().filter(|&(&node, &boot)| peers.counts(node, boot)).map(|(&node, _)| node).collect()
    }
}

#[derive(Clone, Debug, Default, Hash)]
struct Peer {
    boots: Boots,
    head: Option<Head>,
    /// The chain holds an acknowledgement of this node's present boot.
    knows_me: bool,
    /// The boot whose gap was last reported, so that it is reported once.
    gap_in: Option<BootId>,
    /// How many boots it was last [reminded](Peers::remind) of.
    reminded_of: usize,
}

#[derive(Clone, Debug, Hash)]
pub struct Peers {
    me: NodeId,
    boot: BootId,
    /// The number of this node's roster, and its voters.
    roster: u32,
    voters: NodeSet,
    /// The disk faults of this node's team file, and the most that the roster allows.
    disk_faults: usize,
    most_faults: usize,
    /// By place, up to the last that has been heard of.
    peers: Vec<Peer>,
    has_copy: bool,
    unsaid_boots: BTreeSet<(NodeId, BootId)>,
    /// The other boots of this node that have been news since they were last [taken](Self::take_foreign).
    foreign: Vec<BootId>,
    unsaved_heads: NodeSet,
    /// The teammates whose snapshots this node waits for.
    gaps: NodeSet,
    unsaid_gaps: NodeSet,
    #[cfg(test)]
    pub skip_boot_check: bool,
}

impl Peers {
    pub fn new(config: &Config) -> Self {
        Self {
            me: config.me,
            boot: config.boot,
            roster: 0,
            voters: NodeSet::EMPTY,
            disk_faults: config.disk_faults,
            most_faults: 0,
            peers: Vec::new(),
            has_copy: false,
            unsaid_boots: BTreeSet::new(),
            foreign: Vec::new(),
            unsaved_heads: NodeSet::EMPTY,
            gaps: NodeSet::EMPTY,
            unsaid_gaps: NodeSet::EMPTY,
            #[cfg(test)]
            skip_boot_check: false,
        }
    }

    /// From now on only the voters of `roster` count, and only what they say under it.
    pub fn enter(&mut self, roster: &Roster) {
        (self.roster, self.voters, self.most_faults) = (roster.number, roster.voters(), roster.most_faults());
    }

    fn peer_mut(&mut self, node: NodeId) -> &mut Peer {
        self.peers.resize_with(self.peers.len().max(node.index() + 1), Peer::default);
        &mut self.peers[node.index()]
    }

    /// Whether another boot of this node has been running at the same time as this one.
    pub fn has_copy(&self) -> bool {
        self.has_copy
    }

    /// A boot is said in the same step in which it is saved, so a saved one needs no saying.
    pub fn saved_boots(&mut self, node: NodeId) -> &mut Boots {
        &mut self.peer_mut(node).boots
    }

    pub fn restore_head(&mut self, node: NodeId, head: Head) {
        self.peer_mut(node).head = Some(head);
    }

    pub fn learn_boot(&mut self, node: NodeId, boot: BootId) {
        if self.peer_mut(node).boots.insert(boot) {
            self.unsaid_boots.insert((node, boot));
            self.foreign.extend((node == self.me && boot != self.boot).then_some(boot));
        }
    }

    pub fn take_foreign(&mut self) -> Vec<BootId> {
        take(&mut self.foreign)
    }

    pub fn own_boots(&self) -> u32 {
        self.peers[self.me.index()].boots.len() as u32
    }

    /// Learns the boots in a message, and tells whether it extends its sender's chain.
    pub fn follow(&mut self, from: NodeId, boot: BootId, message: &Message) -> bool {
        let mut knows_me = false;
        self.learn_boot(from, boot);
        for item in &message.items {
            let (node, boots) = match item {
                Item::Boot(node, boot) => (*node, std::slice::from_ref(boot)),
                Item::Boots(node, boots) => (*node, &boots[..]),
                _ => continue,
            };
            for &boot in boots {
                self.learn_boot(node, boot);
                knows_me |= (node, boot) == (self.me, self.boot);
            }
        }
        if from == self.me {
            // An earlier boot cannot have heard of this one.
            self.has_copy |= knows_me && boot != self.boot;
            return false;
        }

        let peer = &mut self.peers[from.index()];
        let position = Position { boot, number: message.link.number() };
        let last = peer.head.map(|head| head.position);
        if last.is_some_and(|last| last.boot == boot && last.number >= position.number) {
            return false;
        }
        let linked = match message.link {
            Link::Next(number) => last == Some(Position { boot, number: number.wrapping_sub(1) }),
            Link::After(previous) => last == Some(previous),
            // A snapshot from a lost past must not displace the boot that is known to be the newest.
            Link::Snapshot(_) => peer.newest_head().is_none_or(|head| head.position.boot == boot),
        };
        if !linked {
            // An older boot's gap does not matter, and a newer boot that lacks some boots will speak again.
            if message.own_boots as usize >= peer.boots.len() && peer.gap_in.replace(boot) != Some(boot) {
                self.report_gap(from);
            }
            return false;
        }

        let Message { own_boots, recovery, barrier, .. } = *message;
        let Recovery { is_done: recovered, disk_faults, has_lost_disk, may_lack_boots } = recovery;
        let roster = match message.link {
            Link::Snapshot(_) => message.roster().map_or(0, |roster| roster.number),
            Link::Next(_) | Link::After(_) => peer.head.map_or(0, |head| head.roster),
        };
        peer.head = Some(Head {
            position,
            own_boots,
            recovered,
            barrier,
            roster,
            disk_faults,
            has_lost_disk,
            may_lack_boots,
        });
        peer.knows_me |= knows_me;
        if let Link::Snapshot(_) = message.link {
            peer.knows_me = knows_me;
            if peer.gap_in == Some(boot) || peer.newest_head().is_some() {
                peer.gap_in = None;
                self.gaps.remove(from);
            }
        }
        self.unsaved_heads.insert(from);
        true
    }

    /// Asks `node` for a snapshot.
    pub fn report_gap(&mut self, node: NodeId) {
        self.gaps.insert(node);
        self.unsaid_gaps.insert(node);
    }

    /// The teammates' heads, whether or not a later boot has replaced them.
    pub fn heads(&self) -> impl Iterator<Item = (NodeId, Head)> {
        (0..).map(NodeId).zip(&self.peers).filter_map(|(node, peer)| Some((node, peer.head?)))
    }

    /// The check of boots: the head of `node`, unless that might be from a boot whose word a later one has forgotten.
    /// `None` too unless it has entered this node's roster, and recovers by the same rule.
    pub fn newest(&self, node: NodeId) -> Option<Head> {
        let peer = self.peers.get(node.index())?;
        let head = peer.newest_head();
        #[cfg(test)]
        let head = head.or(peer.head.filter(|_| self.skip_boot_check));
        head.filter(|head| head.roster == self.roster && !self.is_at_odds(head))
    }

    /// The same for a voter, and `None` for any other node.
    pub fn current(&self, node: NodeId) -> Option<Head> {
        self.newest(node).filter(|_| self.voters.contains(node))
    }

    /// The voters whose team files have them survive another number of disk faults. One that survives fewer may vote
    /// too early, so neither side counts the other.
    pub fn at_odds(&self) -> NodeSet {
        self.heads().filter(|(_, head)| self.is_at_odds(head)).map(|(node, _)| node).collect::<NodeSet>()
            & self.voters
    }

    fn is_at_odds(&self, head: &Head) -> bool {
        let capped = |faults: usize| faults.min(self.most_faults);
        head.disk_faults.is_some_and(|faults| capped(faults.into()) != capped(self.disk_faults))
    }

    /// Whether a vote from this boot of `node` still counts.
    pub fn counts(&self, node: NodeId, boot: BootId) -> bool {
        #[cfg(test)]
        if self.skip_boot_check {
            return self.current(node).is_some();
        }
        self.current(node).is_some_and(|head| head.position.boot == boot)
    }

    /// Whether the boot that owns `ballot`, or its roster, is known to have ended.
    pub fn abandoned(&self, ballot: Ballot) -> bool {
        if ballot.roster() < self.roster {
            return true;
        }
        if ballot.node == self.me {
            return ballot.boot != self.boot;
        }
        self.newest(ballot.node).is_some_and(|head| head.position.boot != ballot.boot)
    }

    /// The teammates whose current boots have acknowledged this one, and those of them that have recovered.
    pub fn repliers(&self) -> (NodeSet, NodeSet) {
        let replied = |node: &NodeId| self.peers[node.index()].knows_me && self.current(*node).is_some();
        let repliers: NodeSet = self.heads().map(|(node, _)| node).filter(replied).collect();
        let recovered = self.heads().filter(|(_, head)| head.recovered).map(|(node, _)| node).collect();
        (repliers, repliers & recovered)
    }

    /// The repliers that know that they have lost a disk, and have not recovered from that.
    pub fn lost_repliers(&self) -> NodeSet {
        let (repliers, recovered) = self.repliers();
        let lost: NodeSet =
            self.heads().filter(|(_, head)| head.has_lost_disk).map(|(node, _)| node).collect();
        lost & (repliers - recovered)
    }

    /// Whether [`say`](Self::say) would ask for a snapshot.
    pub fn has_unsaid_gaps(&self) -> bool {
        !self.unsaid_gaps.is_empty()
    }

    /// Announces the new boots of the nodes in `told`.
    pub fn say(&mut self, snapshot: bool, told: NodeSet, items: &mut Vec<Item>) {
        let mut unsaid = take(&mut self.unsaid_boots);
        unsaid.retain(|(node, _)| told.contains(*node));
        if snapshot {
            let peers = (0..).map(NodeId).zip(&self.peers).filter(|(_, peer)| peer.boots.len() > 0);
            items.extend(peers.map(|(node, peer)| Item::Boots(node, peer.boots.to_vec())));
        } else {
            items.extend(unsaid.into_iter().map(|(node, boot)| Item::Boot(node, boot)));
        }
        let gaps = take(&mut self.unsaid_gaps) | if snapshot { self.gaps } else { NodeSet::EMPTY };
        if !gaps.is_empty() {
            items.push(Item::Resend(gaps));
        }
    }

    /// Tells each voter its boots, if it may lack one and so does not count. A node that does not answer boots may be the
    /// only one left that knows of a lost one.
    pub fn remind(&mut self, items: &mut Vec<Item>) {
        for (node, peer) in
            (0..).map(NodeId).zip(&mut self.peers).filter(|(node, _)| self.voters.contains(*node))
        {
            if peer.newest_head().is_none()
                && replace(&mut peer.reminded_of, peer.boots.len()) < peer.boots.len()
            {
                items.push(Item::Boots(node, peer.boots.to_vec()));
            }
        }
    }

    /// Heads go last: a disk that has one also has everything that the messages up to it taught.
    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        for (node, peer) in (0..).map(NodeId).zip(&mut self.peers) {
            peer.boots.save(node, Key::Boots, outputs);
        }
        let unsaved = take(&mut self.unsaved_heads);
        let heads = self.heads().filter(|(node, _)| unsaved.contains(*node));
        outputs.extend(heads.map(|(node, head)| Key::Head(node).save(&(head, head.roster))));
    }
}

impl Peer {
    /// The chain has named every boot that its sender counts, so equal counts mean equal sets.
    fn newest_head(&self) -> Option<Head> {
        self.head.filter(|head| head.own_boots as usize == self.boots.len())
    }
}
