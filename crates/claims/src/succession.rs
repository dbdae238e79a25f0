//! Going from one roster to the next.
//!
//! 1. **Choose.** The next roster is the value of one more register, which an ordinary round sets.
//! 2. **Close.** A node that knows it to be chosen says so in its next message, and from then on counts no vote and
//!    answers no call. Whoever follows its chain is closed too, so nothing that it says later counts as a vote.
//! 3. **Collect.** A closed node raises a barrier. When that passes, the node has every promise and value that has a
//!    majority under the old roster, or ever will. This is the first phase of Paxos for all tasks at once.
//! 4. **Enter.** It takes up the new roster and sends a snapshot. Whoever reads that has all it had, and does the same.
//!
//! So every chain of a roster starts with a snapshot that holds all that earlier rosters decided.

use rille_types::{NodeId, NodeSet, Role, Time};

use crate::closing::Clearance;
use crate::job::{Goal, Job};
use crate::notices::OwnNotice;
use crate::roster::{Change, Newcomer, Roster};
use crate::saved::Key;
#[cfg(test)]
use crate::tests::Mistake;
use crate::{Claims, Outcome, Output};

/// The register that holds the newest roster. No task has this name.
pub const ROSTER: &str = "";

/// A [`Request::Change`](crate::Request::Change).
#[derive(Clone, Debug, Hash)]
pub struct ChangeCall {
    pub call: u64,
    pub change: Change,
    /// Shows that this node's roster is the newest, and who is running.
    pub barrier: u32,
    /// The change has been found to be due, so a later roster that has it is an answer.
    pub is_due: bool,
    pub notice: OwnNotice,
    /// The future voters that it has hailed, and those that have answered.
    hailed: NodeSet,
    pub present: NodeSet,
}

impl ChangeCall {
    pub fn new(call: u64, change: Change, barrier: u32) -> Self {
        Self {
            call,
            change,
            barrier,
            is_due: false,
            notice: OwnNotice::default(),
            hailed: NodeSet::EMPTY,
            present: NodeSet::EMPTY,
        }
    }

    /// Forgets who has been heard.
    pub fn start_over(&mut self, barrier: u32) {
        (self.barrier, self.hailed, self.present) = (barrier, NodeSet::EMPTY, NodeSet::EMPTY);
    }
}

/// This boot's way out of its present roster.
#[derive(Clone, Debug, Default, Hash)]
pub struct Succession {
    /// What this node proposes, unless it finds another's proposal.
    pub proposal: Option<Roster>,
    /// A notice holds up a claim of this node, and any next roster will do.
    pub is_awaited: bool,
    /// The barrier that it has raised since it closed.
    pub collection: Option<u32>,
    /// The present roster has yet to be saved, and to be said in a snapshot.
    pub just_entered: bool,
    /// Hails, as the node and a barrier's number.
    pub unsaid_hails: Vec<(NodeId, u32)>,
}

impl Claims {
    /// The roster that has been chosen to follow this node's. While there is one, the node is *closed*.
    pub(crate) fn successor(&self) -> Option<Roster> {
        self.tasks.get(ROSTER).chosen_value().roster_after(self.roster.number).cloned()
    }

    /// Whether this node may count votes and answer calls.
    pub(crate) fn is_open(&self) -> bool {
        let is_open = self.successor().is_none();
        #[cfg(test)]
        let is_open = is_open || self.mistake == Some(Mistake::VoteWhenClosed);
        is_open && self.takes_part()
    }

    /// Starts a round for the next roster if one is due. Every voter does so for a retirement, and for a proposal that
    /// it has overheard, so that neither waits for a caller that has died.
    pub(crate) fn propose_roster(&mut self) {
        let any = self.succession.is_awaited.then(|| self.roster.without(self.retired));
        let asked = self.review_changes().or(any);
        if self.succession.proposal.is_some() || asked.is_none() && self.role() != Role::Voter {
            return;
        }
        let overheard = self.tasks.get(ROSTER).accepted_value().roster_after(self.roster.number).cloned();
        let smaller = Some(self.roster.without(self.retired)).filter(|next| self.roster.differs_from(next));
        self.succession.proposal = overheard.or(asked).or(smaller);
        if self.succession.proposal.is_some() {
            self.calls.push(ROSTER.into(), Job::new(Goal::NextRoster, None));
        }
    }

    /// Answers the changes that need no round, and gives the roster for the first of the others that is safe to make.
    /// It also has the roles and prefixes of as many later ones as it safely can, since each roster costs a snapshot from every node.
    fn review_changes(&mut self) -> Option<Roster> {
        let (mut asked, mut joint, mut cleared) = (None, None::<Change>, Vec::new());
        // An ended call's proposal may yet be chosen in such a round. Only the next roster rules that out.
        let is_unsettled =
            self.tasks.get(ROSTER).open_ballot().is_some_and(|open| open.roster() == self.roster.number);
        for mut call in std::mem::take(&mut self.calls.changes) {
            let is_queued = self.calls.changes.iter().any(|earlier| earlier.change.contradicts(&call.change));
            let is_final = !is_unsettled || call.change.roles.is_empty();
            match self.roster.changed(&self.config, self.retired, &call.change) {
                _ if is_queued => self.calls.changes.push(call),
                Ok(next) if !self.roster.differs_from(&next) && self.confirm_adding(&call) => {
                    self.calls.answer(call.call, Outcome::Done)
                }
                _ if !self.barriers.has_passed(call.barrier) => self.calls.changes.push(call),
                Err(_) if call.is_due && self.succession.proposal.is_some() => self.calls.changes.push(call),
                // It may have been chosen and replaced since.
                Err(_)
                    if call.is_due
                        && call
                            .change
                            .revise
                            .as_ref()
                            .is_some_and(|it| it.number < self.roster.revision.number) =>
                {
                    self.calls.answer(call.call, Outcome::Unknown)
                }
                Err(cause) => self.calls.answer(call.call, Outcome::Impossible(cause)),
                Ok(next) if !self.roster.differs_from(&next) && is_final => {
                    self.calls.answer(call.call, Outcome::Done)
                }
                Ok(_) if call.change.close.is_some() && self.succession.proposal.is_some() => {
                    self.calls.changes.push(call)
                }
                Ok(_) => {
                    match self.clear_prefix(&mut call) {
                        Clearance::Clear => cleared.extend(call.change.close.clone()),
                        Clearance::Awaited => {
                            self.calls.changes.push(call);
                            continue;
                        }
                        Clearance::Refused(refusal) => {
                            self.calls.answer(call.call, refusal);
                            continue;
                        }
                    }
                    call.is_due = true;
                    let change =
                        joint.as_ref().map_or(call.change.clone(), |first| first.with_roles_of(&call.change));
                    if let Ok(next) = self.roster.changed(&self.config, self.retired, &change)
                        && self.could_decide(&next, &mut call)
                    {
                        (asked, joint) = (Some(next), Some(change));
                    }
                    self.calls.changes.push(call);
                }
            }
        }
        let with_prefix = |next: Roster, prefix: String| {
            let mut closed = next.closed.clone();
            if closed.insert(&prefix).is_ok() { Roster { closed, ..next } } else { next }
        };
        asked.map(|next| cleared.into_iter().fold(next, with_prefix))
    }

    /// Whether enough of the voters of `next` have been heard since the call. Hails those that acknowledge no barriers yet.
    fn could_decide(&mut self, next: &Roster, call: &mut ChangeCall) -> bool {
        let promoted = self.roster.promoted_needed_for(next, &self.config);
        self.succession.unsaid_hails.extend((promoted - call.hailed).iter().map(|node| (node, call.barrier)));
        call.hailed |= promoted;
        call.present.covers(promoted)
            && (self.running(call.barrier) & next.voters()).len()
                >= self.roster.needed_for(next, &self.config)
    }

    /// Takes the answer to a hail, which went out after `barrier` was asked for.
    pub(crate) fn hear_presence(&mut self, node: NodeId, barrier: u32) {
        let calls = self.calls.changes.iter_mut().filter(|call| call.barrier <= barrier);
        calls.for_each(|call| call.present |= NodeSet::of(node));
    }

    /// Ends, without an answer, a change of roles that its caller has given up. What it has proposed may still be chosen,
    /// but not after the answer to a later change of roles.
    pub fn withdraw_roles(&mut self, now: Time, call: u64) {
        self.wake(now);
        if self.calls.changes.extract_if(.., |open| open.call == call).any(|open| open.is_due) {
            self.succession.proposal = None;
            self.calls.jobs.remove(ROSTER);
        }
    }

    /// Whether a majority has heard a call that adds nodes. They need not have recovered, since that can take the
    /// newcomers, which start only after the answer. A node of a pair is in every majority, so it is enough unless it has lost its disk.
    fn confirm_adding(&mut self, ChangeCall { change, barrier, .. }: &ChangeCall) -> bool {
        let listeners = self.barriers.listeners(*barrier, &self.peers);
        let (voters, majority) = (self.roster.voters(), self.roster.majority());
        let own = usize::from(voters.contains(self.config.me));
        let own_intact = if self.past.is_lost() { 0 } else { own };
        let knows_all = voters.len() == 2 && own_intact > 0;
        if change.add.is_empty() || !change.roles.is_empty() || !knows_all && listeners.len() + own < majority
        {
            return false;
        }
        // Only a voter that has kept its disk can say whether a newcomer has run. One of those must be in every majority.
        let intact = (listeners - self.peers.lost_repliers()).len() + own_intact;
        // Or nobody else is left to ask. Of two silent newcomers, each may be the only witness of the other.
        let silent = voters - listeners - NodeSet::of(self.config.me);
        let newcomers = self.roster.everyone() - NodeSet::all(self.config.founders);
        let is_named =
            |(_, newcomer): &(_, &Newcomer)| change.add.iter().any(|added| added.name == newcomer.name);
        let added: NodeSet =
            newcomers.iter().zip(&self.roster.newcomers).filter(is_named).map(|(node, _)| node).collect();
        if intact + majority > voters.len() || silent.len() <= 1 && added.covers(silent) {
            return true;
        }
        // Newcomers may be silent for want of the directories that this answer leads to. The doubt is saved before it.
        let is_stuck = newcomers.covers(silent);
        if is_stuck {
            self.unwitnessed |= added;
            self.outputs.push_back(Key::Unwitnessed.save(&self.unwitnessed));
        }
        is_stuck
    }

    /// The newcomers that may have run although no voter at hand knows of that. None may be given a first log.
    pub fn unwitnessed(&self) -> NodeSet {
        self.unwitnessed
    }

    /// The voters that have been heard since `barrier` went up, this node included.
    pub(crate) fn running(&self, barrier: u32) -> NodeSet {
        self.barriers.acks(barrier, &self.peers) | NodeSet::of(self.config.me)
    }

    /// Closes, and enters the next roster once the collection is complete. A node without a vote waits for a voter's snapshot.
    pub(crate) fn advance_succession(&mut self) {
        let Some(next) = self.successor().filter(|_| self.role() == Role::Voter) else { return };
        let barrier = *self.succession.collection.get_or_insert_with(|| {
            let chosen = self.tasks.get(ROSTER).chosen_fact().expect("a successor has been chosen");
            self.tasks.announce(ROSTER, chosen);
            self.barriers.request()
        });
        let is_collected = self.barriers.has_passed(barrier);
        #[cfg(test)]
        let is_collected = is_collected || self.mistake == Some(Mistake::NoCollection);
        // A crash while a snapshot was being saved can leave a roster from further on, without what led to it.
        if is_collected && next.number == self.roster.number + 1 {
            self.enter(next);
        }
    }

    /// Takes up a later roster. The registers must hold all that earlier ones decided before this node next ticks.
    pub(crate) fn enter(&mut self, roster: Roster) {
        // Version 0.4.0 let a roster survive more disk faults than the one before.
        self.recovered_while_open &= roster.faults(&self.config) <= self.disk_faults();
        self.peers.enter(&roster);
        self.notices.enter(roster.number);
        let before = std::mem::replace(&mut self.roster, roster);
        if before.closed != self.roster.closed {
            self.forget_closed(&before.closed);
        }
        self.succession = Succession { just_entered: true, ..Succession::default() };
        self.woken = true;

        let stays_recovered = self.recovered_while_open;
        #[cfg(test)]
        let stays_recovered =
            stays_recovered || self.recovered && self.mistake == Some(Mistake::StayRecovered);
        self.recovered = stays_recovered && self.takes_part();

        self.calls.start_over(|| self.barriers.request());
        let is_made = |call: &mut ChangeCall| {
            let next = self.roster.changed(&self.config, NodeSet::EMPTY, &call.change);
            call.is_due && next.is_ok_and(|next| !self.roster.differs_from(&next))
        };
        let made: Vec<_> = self.calls.changes.extract_if(.., is_made).collect();
        made.into_iter().for_each(|made| self.calls.answer(made.call, Outcome::Done));
        self.renew_notices(&before);
    }

    /// A node that the roster has dropped is retired in every answer that anybody gives to a later call.
    pub(crate) fn answer_retirements(&mut self) {
        let has_left = |&mut (_, node): &mut (u64, NodeId)| {
            self.roster.declares(node) && self.roster.retired.contains(node)
        };
        let done = self.calls.retirements.extract_if(.., has_left);
        self.calls.answers.extend(done.map(|(call, _)| Output::Answer(call, Outcome::Done)));
    }

    pub(crate) fn save_roster(&mut self) {
        if std::mem::take(&mut self.succession.just_entered) {
            self.outputs.push_back(Key::Roster.save(&self.roster));
        }
        self.outputs.extend(self.forgotten.drain(..));
    }
}
