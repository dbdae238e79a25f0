//! The state that outlives a boot.

use rille_types::{BootId, NodeId};
use serde::{Deserialize, Serialize};

use crate::own_grants::OwnGrants;
use crate::peers::Head;
use crate::roster::Roster;
use crate::wire::{decode, encode};
use crate::{Claims, Output, SNAPSHOT_SPACING, notes};

/// Names an entry of the saved state.
#[derive(Debug, Serialize, Deserialize)]
pub enum Key {
    /// The position of this node's last message, followed by the bytes until its next snapshot. Up to 0.6.0 there was no such number.
    Sent,
    /// A task's register, followed by its [notes](crate::notes) if it has any.
    Task(String),
    /// A boot that this node knows of, up to 0.3.0. The value is empty.
    Boot(NodeId, BootId),
    /// The head of a teammate's chain, followed by the number of its roster. Up to 0.3.0 there was no such number.
    Head(NodeId),
    /// The nodes that agree to retire this one.
    Retirement(NodeId),
    /// The roster that this node has entered. Without it, that is roster 0.
    Roster,
    /// One page of the boots of a node that this node knows of.
    Boots(NodeId, u32),
    /// What is known of this disk, unless it looks intact.
    Past,
    /// Where a node has last run.
    Generation(NodeId),
    /// What a node can store, followed by whether names fill its disk. Up to 0.8.0 there was no such flag.
    Capacity(NodeId),
    /// The newcomers that may have run, though this node has not heard of that.
    Unwitnessed,
    /// The grants that may still come of this disk's claims. It is there until the disk has taken over.
    Asked,
    /// The release or completion of a task that has yet to reach a majority, in 0.8.0.
    Ending(String),
    /// While tasks have yet to be renewed: the boots that have known that from their start. 0.8.0 listed the tasks instead.
    SharedFences,
    /// The rounds of a claim that has been given up, until a majority has that, in 0.8.0.
    Withdrawal(String),
    /// The number of a roster, and the prefixes that the next may close.
    Notices,
    /// One page of the [confirmers](crate::confirmers) of a node.
    Confirmers(NodeId, u32),
    /// The boots that this disk has heard of too late for its endings.
    Missed,
    /// The disk has been found to be behind after a start, and has yet to recover. The value is empty.
    Behind,
}

impl Key {
    pub fn save(&self, value: &impl Serialize) -> Output {
        Output::Save(encode(self), Some(encode(value)))
    }

    pub fn remove(&self) -> Output {
        Output::Save(encode(self), None)
    }
}

impl Claims {
    /// Whether the host must keep an entry through damage to its disk. It records a doubt, and stands by itself.
    pub fn outlasts_damage(key: &[u8]) -> bool {
        matches!(
            decode(key),
            Some(Key::Past | Key::Generation(_) | Key::Unwitnessed | Key::Asked | Key::SharedFences)
        )
    }

    /// The node whose retirement an entry is about, if it is.
    pub fn retiree(key: &[u8]) -> Option<NodeId> {
        if let Key::Retirement(node) = decode(key)? { Some(node) } else { None }
    }

    /// Takes back one entry. `None` if it is unreadable or does not fit the team.
    pub(crate) fn restore(&mut self, key: &[u8], value: &[u8]) -> Option<()> {
        match decode(key)? {
            Key::Sent => {
                let (position, left) = decode(value).or_else(|| Some((decode(value)?, SNAPSHOT_SPACING)))?;
                (self.sent, self.until_snapshot) = (Some(position), left);
            }
            Key::Task(task) => {
                let (register, notes) = notes::parse(value)?;
                register.facts().all(|fact| fact.fits(&self.config, NodeId::PLACES)).then_some(())?;
                self.tasks.restore(task.clone(), register);
                self.restore_notes(&task, notes);
            }
            Key::Boot(node, _)
            | Key::Boots(node, _)
            | Key::Confirmers(node, _)
            | Key::Head(node)
            | Key::Retirement(node)
            | Key::Generation(node)
            | Key::Capacity(node)
                if !node.is_valid() =>
            {
                return None;
            }
            Key::Boot(node, boot) => self.peers.saved_boots(node).restore_loose(boot),
            Key::Boots(node, page) => self.peers.saved_boots(node).restore_page(page, decode(value)?),
            Key::Head(node) => {
                let (head, roster) = decode(value).or_else(|| Some((decode(value)?, 0)))?;
                self.peers.restore_head(node, Head { roster, ..head });
            }
            Key::Retirement(node) => self.retirements.restore(node, decode(value)?),
            Key::Generation(node) => self.generations.restore(node, decode(value)?),
            Key::Capacity(node) => {
                self.capacities.restore(node, decode(value).or_else(|| Some((decode(value)?, false)))?)
            }
            Key::Unwitnessed => self.unwitnessed = decode(value)?,
            Key::Asked => self.own_grants = Some(OwnGrants::new(decode(value)?)),
            Key::Ending(task) => {
                self.endings.restore(task.clone(), decode(value)?);
                self.apart.insert(task);
            }
            Key::Withdrawal(task) => {
                self.withdrawals.open.insert(task.clone(), decode(value)?);
                self.apart.insert(task);
            }
            Key::Confirmers(node, page) => self.confirmers.restore_page(node, page, decode(value)?),
            Key::Missed => self.confirmers.restore_missed(decode(value)?),
            Key::Behind => self.is_found_behind = true,
            Key::SharedFences => self.shared_fences.restore(decode(value).unwrap_or_default()),
            Key::Notices => self.notices.restore(decode(value)?),
            Key::Past => self.past = decode(value)?,
            Key::Roster => self.roster = decode(value).filter(|roster: &Roster| roster.fits(&self.config))?,
        }
        Some(())
    }
}
