//! When a boot may vote, given what its disk is known to have been through.
//!
//! `disk_faults` bounds the faults that nobody notices. Those that nodes know of are counted, however many they are.
//!
//! A majority that has lost its disks may have lost a growth with them, and the newcomers may hold tasks. Nothing at hand
//! need show that, so it waits for a later roster or for an operator's word. It need not if each disk is from its node's last boot, as
//! after `chown -R`: such a disk knows each roster that its node has closed, and a change takes a majority that has.
//!
//! A first log says that its node has no past. If the team knows of one all the same, the directory has been handed out
//! twice, and the robot with the other copy may be working on this node's tasks.

use rille_types::{BootId, NodeSet, Role};
use serde::{Deserialize, Serialize};

use crate::saved::Key;
#[cfg(test)]
use crate::tests::Mistake;
use crate::wire::Position;
use crate::{Claims, DiskState, Obstacle};

/// What is known of a disk. It outlasts restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Past {
    /// The disk looks intact.
    #[default]
    Whole,
    /// It lacks some of what its node has said.
    Lost,
    /// It is the first log of its node, as far as it has heard.
    First,
    /// It was made as that, and another log has run in its name. Only an operator ends this.
    SecondFirst,
    /// An earlier version has left it with retired nodes among the voters.
    Upgraded,
    /// It may lack some of what its node has said, but only in its last boot.
    LostInLastBoot,
    /// It lacks some of its node's last run, which may be going on elsewhere.
    Unplaced,
}

impl Past {
    pub fn is_lost(self) -> bool {
        self.may_lack_boots() || self == Self::LostInLastBoot
    }

    pub fn may_lack_boots(self) -> bool {
        self == Self::Lost || self.may_be_shared()
    }

    /// Whether another robot may be running its node.
    pub fn may_be_shared(self) -> bool {
        matches!(self, Self::SecondFirst | Self::Unplaced)
    }
}

/// The last message of a boot that had recovered. It must be kept only in memory, which no restore brings back.
#[derive(Clone, Copy, Debug)]
pub struct Handover(Position);

impl Claims {
    /// What lets the next boot of the same process [go on voting](Self::take_over).
    pub fn handover(&self) -> Option<Handover> {
        self.sent.filter(|_| self.votes() && self.recovered_while_open).map(Handover)
    }

    /// Spares this boot its recovery if its disk has all that the last one has said.
    pub fn take_over(&mut self, Handover(last): Handover) {
        (self.is_vouched_for, self.woken) = (self.sent_before == Some(last), true);
    }

    /// Takes an operator's word that this disk has all that its node has ever said. Returns whether that has ended a wait.
    pub fn vouch_for_disk(&mut self) -> bool {
        let was_waiting = self.past == Past::Whole
            && !self.is_found_behind
            && matches!(self.obstacle(), Some(Obstacle::Recovering(..) | Obstacle::NoRecovery));
        self.is_vouched_for |= was_waiting;
        self.woken |= was_waiting;
        was_waiting
    }

    /// Takes in what the host has found out about the disk, before the boot says anything.
    pub(crate) fn examine_disk(&mut self) {
        match (self.config.disk, self.past) {
            (DiskState::Upgraded, Past::Whole) if !(self.retired & self.roster.voters()).is_empty() => {
                self.set_past(Past::Upgraded)
            }
            (_, Past::SecondFirst | Past::Unplaced) | (DiskState::Used | DiskState::Upgraded, _) => {}
            (DiskState::OfLastBoot, Past::Whole | Past::LostInLastBoot) => {
                self.set_past(Past::LostInLastBoot)
            }
            (DiskState::Behind | DiskState::OfLastBoot, _) => self.set_past(Past::Lost),
            (DiskState::New, _) => self.set_past(Past::First),
        }
    }

    /// The host has found that this node has done more than its disk shows. A boot that has recovered has made up for that.
    pub fn find_behind(&mut self) {
        if !self.recovered && !std::mem::replace(&mut self.is_found_behind, true) {
            self.outputs.push_back(Key::Behind.save(&()));
            self.woken = true;
        }
    }

    /// Notes that boots of this node have been heard of which did not run on this disk.
    pub(crate) fn note_foreign_boots(&mut self, boots: Vec<BootId>) {
        self.find_behind();
        self.note_missed(boots);
        if self.past == Past::First {
            self.set_past(Past::SecondFirst);
        }
    }

    /// Notes the newest run of this node that its disk lacks. One on this machine has itself ruled out the copies before it.
    pub(crate) fn note_unknown_run(&mut self, may_be_elsewhere: bool) {
        match (self.past, may_be_elsewhere) {
            (Past::Unplaced, false) => self.set_past(Past::Lost),
            (Past::SecondFirst, _) | (_, false) => {}
            (_, true) => self.set_past(Past::Unplaced),
        }
    }

    /// A copy can be working only on a task that the node holds. Its later grants would be foreign.
    pub(crate) fn end_needless_doubt(&mut self) {
        if self.past == Past::Unplaced && self.recovered && !self.may_hold_tasks() {
            self.expect_only(Default::default());
            self.set_past(Past::Lost);
            self.calls.stir_all();
        }
    }

    /// Whether calls about tasks wait, because another robot may be taking this node's for its own.
    pub fn may_be_copy(&self) -> bool {
        self.past.may_be_shared() || !self.differences().is_empty()
    }

    /// Takes an operator's word that no other robot runs this node. Returns whether calls were waiting for that.
    pub fn rule_out_copy(&mut self) -> bool {
        let was_waiting = self.may_be_copy();
        if self.past.may_be_shared() {
            self.set_past(Past::Lost);
        }
        if !self.differences().is_empty() {
            self.start_generation(self.config.fingerprint.clone());
        }
        if was_waiting {
            (self.has_ruled_out_copy, self.woken, self.own_grants) = (true, true, None);
            self.outputs.push_back(Key::Asked.remove());
            // The word may be mistaken, and the fencing numbers must guard the work even then.
            self.expect_shared_fences(true);
            self.calls.stir_all();
        }
        was_waiting
    }

    /// Whether this boot has had an operator's word. It takes no other, which may be the same one repeated.
    pub fn has_ruled_out_copy(&self) -> bool {
        self.has_ruled_out_copy
    }

    /// Has this node, and the teammates that have answered it and lost their disks too, count on `disk_faults` alone.
    /// Returns whether that has ended a wait.
    pub fn overlook_lost_disks(&mut self) -> bool {
        let was_waiting = !self.has_ruled_out_copy
            && matches!(self.obstacle(), Some(Obstacle::LostDisks(_) | Obstacle::LostMajority));
        if was_waiting {
            let lost = self.peers.lost_repliers();
            let heads = self.peers.heads().filter(|(node, _)| lost.contains(*node));
            self.excused = heads.map(|(node, head)| (node, head.position.boot)).collect();
            self.excuse_lost_disk();
        }
        was_waiting
    }

    /// Takes that word, from the operator or through a teammate.
    pub(crate) fn excuse_lost_disk(&mut self) {
        if matches!(self.past, Past::Lost | Past::LostInLastBoot) {
            self.find_behind();
            self.set_past(Past::Whole);
        }
    }

    fn set_past(&mut self, past: Past) {
        (self.past, self.woken) = (past, true);
        self.outputs.push_back(if past == Past::Whole { Key::Past.remove() } else { Key::Past.save(&past) });
    }

    /// Forgets the disk's past once it has ceased to matter. What the boot has learned must have been saved first.
    pub(crate) fn end_recovery(&mut self) {
        let has_ended = match self.past {
            Past::Whole | Past::SecondFirst | Past::Unplaced => false,
            Past::Lost | Past::LostInLastBoot | Past::First => self.recovered_while_open,
            Past::Upgraded => self.roster.number > 0,
        };
        if has_ended {
            self.set_past(Past::Whole);
        }
        if self.recovered_while_open && std::mem::take(&mut self.is_found_behind) {
            self.outputs.push_back(Key::Behind.remove());
            self.woken = true;
        }
    }

    pub(crate) fn advance_recovery(&mut self) {
        if !self.takes_part() {
            self.recovered = false;
        } else if !self.recovered && self.has_enough_replies() && !self.has_lost_majority() {
            self.recovered = true;
            if self.votes() {
                self.tasks.resume_voting(|ballot| self.peers.abandoned(ballot));
            }
            self.calls.stir_all();
        }
        self.recovered_while_open |= self.recovered && self.successor().is_none();
    }

    fn has_enough_replies(&self) -> bool {
        let (repliers, recovered) = self.peers.repliers();
        // It has no votes to regain, unless a later roster has made it a voter. A majority would tell of that.
        if self.role() != Role::Voter {
            #[cfg(test)]
            if self.mistake == Some(Mistake::TrustMembersDisk) {
                return true;
            }
            return recovered.len() >= self.roster.majority();
        }
        #[cfg(test)]
        match self.mistake {
            Some(Mistake::TrustDisk) if self.peers.own_boots() > 1 => return true,
            Some(Mistake::BareMajority) => return repliers.len() + 1 >= self.roster.majority(),
            _ => {}
        }
        self.is_vouched_for && self.past == Past::Whole || repliers.len() >= self.replies_needed()
    }

    /// How many teammates must answer this boot, going by those that have.
    pub(crate) fn replies_needed(&self) -> usize {
        self.replies_for_unnoticed_faults().max(self.replies_for_lost_disks())
    }

    pub(crate) fn replies_for_unnoticed_faults(&self) -> usize {
        let (repliers, recovered) = self.peers.repliers();
        let needed = |suspects: NodeSet| self.roster.replies_needed(&self.config, suspects.len());
        if self.past != Past::Upgraded || self.roster.number > 0 {
            return needed(repliers - recovered);
        }
        // An upgrade restarts every node. If those that are left are too few for that, they recover as if each had
        // restarted alone, unless a disk is known to be lost. They then shrink the roster.
        let left = self.roster.voters() - self.retired - NodeSet::of(self.config.me);
        needed(repliers - recovered).min(left.len().max(needed(self.peers.lost_repliers())))
    }

    /// Whether this node and the repliers that have lost their disks too are a majority, which may have lost a growth.
    pub(crate) fn has_lost_majority(&self) -> bool {
        let (lost, roster) = (self.peers.lost_repliers(), &self.roster);
        let may_lack_roster = self.past.may_lack_boots()
            || self.peers.heads().any(|(node, head)| lost.contains(node) && head.may_lack_boots);
        self.role() == Role::Voter
            && self.past.is_lost()
            && lost.len() + 1 >= roster.majority()
            && may_lack_roster
    }

    /// A node that has lost its disk needs teammates that have not, enough to meet every majority. Or it needs them all.
    fn replies_for_lost_disks(&self) -> usize {
        let (voters, lost) = (self.roster.voters().len(), self.peers.lost_repliers().len() + 1);
        if self.past.is_lost() { (voters - self.roster.majority() + lost).min(voters - 1) } else { 0 }
    }
}
