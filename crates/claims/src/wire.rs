//! The messages, and the encoding that they share with the saved state.

use rille_types::{BootId, MAX_VOTERS, NodeId, NodeSet};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::copies::Generation;
use crate::register::{Ballot, Proposal};
use crate::retirements::Agreed;
use crate::roll_call::{Question, Testimony};
use crate::roster::Roster;
use crate::value::Owner;
use crate::{Capacity, Config};

/// The first byte of every message and of every saved value. Enums may gain variants at their ends without a new one.
const VERSION: u8 = 1;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, vec![VERSION]).expect("plain data always fits a growing buffer")
}

/// `None` for another version, and for bytes that are damaged, missing or left over.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes.strip_prefix(&[VERSION])?).ok()?;
    rest.is_empty().then_some(value)
}

/// One broadcast: all that a node has to say at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    pub link: Link,
    /// How many boots of its own node the sender knows, this one included.
    pub own_boots: u32,
    pub recovery: Recovery,
    /// The newest barrier that the sender waits for, or 0.
    pub barrier: u32,
    pub items: Vec<Item>,
}

/// How the sender's boot recovers. It travels in one byte.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Recovery {
    /// Only a recovered sender's items are votes.
    pub is_done: bool,
    /// The `disk_faults` of its team file. Versions up to 0.4.0 did not say, and met only nodes that had the same.
    pub disk_faults: Option<u8>,
    /// The sender knows that its disk has lost some of its past.
    pub has_lost_disk: bool,
    /// That may be more than the end of its last boot.
    pub may_lack_boots: bool,
}

// The byte has five bits for the disk faults, which can be half of the voters.
const _: () = assert!(MAX_VOTERS / 2 < 31);

impl From<u8> for Recovery {
    fn from(byte: u8) -> Self {
        Self {
            is_done: byte & 1 == 1,
            disk_faults: (byte >> 1 & 31).checked_sub(1),
            has_lost_disk: byte >> 7 == 1,
            may_lack_boots: byte >> 6 & 1 == 1,
        }
    }
}

impl From<Recovery> for u8 {
    fn from(Recovery { is_done, disk_faults, has_lost_disk, may_lack_boots }: Recovery) -> Self {
        let faults = disk_faults.map_or(0, |faults| faults + 1);
        u8::from(has_lost_disk) << 7 | u8::from(may_lack_boots) << 6 | faults << 1 | u8::from(is_done)
    }
}

/// Names one message of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    pub boot: BootId,
    /// Counts from 0 in each boot.
    pub number: u32,
}

/// What a listener must have heard before a message, to know all that its sender has said.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Link {
    /// The same boot's previous message. This one has the given number.
    Next(u32),
    /// The last message that the sender's disk remembers. This one is its boot's first.
    After(Position),
    /// Nothing: this message holds the sender's whole state, and has the given number.
    Snapshot(u32),
}

impl Link {
    pub fn number(self) -> u32 {
        match self {
            Self::Next(number) | Self::Snapshot(number) => number,
            Self::After(_) => 0,
        }
    }
}

/// One statement. Hearing it again, late or out of order is harmless.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    /// About the task with this name.
    Task(String, Fact),
    /// The sender knows of this boot, which is also its reply to that boot's recovery.
    Boot(NodeId, BootId),
    /// The sender has heard this boot's barrier with this number.
    Ack(NodeId, BootId, u32),
    /// These nodes agree to retire that one.
    Retire(NodeId, Agreed),
    /// The sender has a gap in these nodes' messages, and needs their snapshots.
    Resend(NodeSet),
    /// The sender's roster, for the chain that this snapshot starts. It comes first, and is left out for roster 0.
    Roster(Roster),
    /// As a [`Boot`](Self::Boot) for each.
    Boots(NodeId, Vec<BootId>),
    /// Where this node has last run.
    Generation(NodeId, Generation),
    /// An operator has told the sender to go on after lost disks, and that holds for this boot too.
    Excused(NodeId, BootId),
    /// What the sender can store. A snapshot leaves it out if there is no limit.
    Capacity(Capacity),
    /// The sender's question with this number: does anybody hear this node?
    RollCall(NodeId, u32),
    /// The sender's answer to such a question about this node.
    Testimony(NodeId, Question, Testimony),
    /// This node, which has no vote, is to answer the sender's barrier with this number.
    Hail(NodeId, u32),
    /// The answer to that: the sender is running, and could vote.
    Present(Question),
    /// The roster that follows the one with this number may close this prefix.
    Notice(u32, String),
    /// These boots of this node may have confirmed grants of earlier ones.
    Confirmers(NodeId, Vec<BootId>),
    /// Follows a [`Capacity`](Self::Capacity) whose disk is filled.
    Filled,
}

/// What a node can say about a task. A ballot's owner asks for votes by casting its own.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub enum Fact {
    /// The sender will accept no lower ballot.
    Promised(Ballot),
    /// The sender votes for this.
    Accepted(Proposal),
    /// This was proposed, but the sender has promised a higher ballot.
    Overtaken(Proposal),
    /// This majority voted for it.
    Chosen(Proposal, NodeSet),
    /// A promise by the ballot's owner, who will claim the task with it if that is free at this fencing number, and
    /// will otherwise propose nothing with it.
    Intent(Ballot, u64),
}

impl Fact {
    pub fn ballot(&self) -> Ballot {
        match self {
            Self::Promised(ballot) | Self::Intent(ballot, _) => *ballot,
            Self::Accepted(proposal) | Self::Overtaken(proposal) | Self::Chosen(proposal, _) => {
                proposal.ballot
            }
        }
    }

    pub fn proposal(&self) -> Option<&Proposal> {
        match self {
            Self::Promised(_) | Self::Intent(..) => None,
            Self::Accepted(proposal) | Self::Overtaken(proposal) | Self::Chosen(proposal, _) => {
                Some(proposal)
            }
        }
    }

    /// Whether it names only the first `places` nodes, and no roster that this team cannot have.
    pub fn fits(&self, config: &Config, places: usize) -> bool {
        let owner_fits = match self.proposal().map(|proposal| &proposal.value.owner) {
            None | Some(Owner::Nobody) => true,
            Some(Owner::Holder(node) | Owner::Finisher(node)) => node.index() < places,
            Some(Owner::Roster(next)) => next.fits(config),
        };
        owner_fits && self.ballot().node.index() < places
    }
}

impl Message {
    /// `None` unless it is well formed and names only places that can exist.
    ///
    /// Facts of a roster that is later than both `known` and the message's own are left out. They can only come after a
    /// gap, and the snapshot that closes it has them.
    pub fn parse(bytes: &[u8], config: &Config, known: &Roster) -> Option<Self> {
        let mut message = decode::<Self>(bytes)?;
        let roster = message.roster().filter(|roster| roster.number > known.number).unwrap_or(known).clone();
        let is_early =
            |item: &Item| matches!(item, Item::Task(_, fact) if fact.ballot().roster() > roster.number);
        message.items.retain(|item| !is_early(item));
        let fits = |item: &Item| match item {
            Item::Task(_, fact) => fact.fits(config, roster.size),
            Item::Boot(node, _)
            | Item::Boots(node, _)
            | Item::Confirmers(node, _)
            | Item::Ack(node, ..)
            | Item::Retire(node, _)
            | Item::Generation(node, _)
            | Item::Hail(node, _)
            | Item::RollCall(node, _)
            | Item::Testimony(node, ..)
            | Item::Excused(node, _) => node.is_valid(),
            Item::Resend(_) | Item::Capacity(_) | Item::Filled | Item::Present(_) | Item::Notice(..) => true,
            Item::Roster(roster) => roster.fits(config),
        };
        (roster.size >= known.size && message.items.iter().all(fits)).then_some(message)
    }

    /// The roster that a snapshot names.
    pub fn roster(&self) -> Option<&Roster> {
        match (self.link, self.items.first()) {
            (Link::Snapshot(_), Some(Item::Roster(roster))) => Some(roster),
            _ => None,
        }
    }
}
