//! One task's Paxos state at one node.

use rille_types::{BootId, NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use crate::value::Value;
use crate::value_format::ProposalFormat;
use crate::wire::Fact;

/// Orders the attempts to change a task. The boot keeps it unique when a disk forgets earlier attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// The roster's number in the upper 32 bits, so that every attempt outranks all those of earlier rosters.
    pub round: u64,
    pub node: NodeId,
    pub boot: BootId,
}

impl Ballot {
    /// The lowest round of `roster` that outranks `promised`, unless a forged ballot has used up its rounds.
    pub fn next_round(roster: u32, promised: Option<Self>) -> Option<u64> {
        let first = u64::from(roster) << 32;
        let round = promised.map_or(first, |ballot| ballot.round.saturating_add(1).max(first));
        (round >> 32 == first >> 32).then_some(round)
    }

    pub fn roster(self) -> u32 {
        (self.round >> 32) as u32
    }
}

/// A ballot and the only value that it ever carries.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "ProposalFormat", into = "ProposalFormat")]
pub struct Proposal {
    pub ballot: Ballot,
    pub value: Value,
}

/// The highest of everything heard about a task, from anyone.
///
/// Raising these is always safe, since it only makes this node refuse more and report more. They become votes when a
/// recovered node says them.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct Register {
    pub promised: Option<Ballot>,
    accepted: Option<Proposal>,
    chosen: Option<(Proposal, NodeSet)>,
    promised_unsaid: bool,
    accepted_unsaid: bool,
}

impl Register {
    /// Takes in a fact, and tells whether it was news.
    pub fn merge(&mut self, me: NodeId, fact: &Fact) -> bool {
        let ballot = Some(fact.ballot());
        let mut news = ballot > self.promised;
        if news {
            (self.promised, self.promised_unsaid) = (ballot, true);
        }
        if let Some(proposal) = fact.proposal()
            && ballot > self.accepted_ballot()
        {
            (self.accepted, self.accepted_unsaid, news) = (Some(proposal.clone()), true, true);
        }
        if let Fact::Chosen(proposal, voters) = fact
            && ballot > self.chosen_ballot()
        {
            (self.chosen, news) = (Some((proposal.clone(), *voters)), true);
            // A majority without this node stands behind it, so nobody depends on hearing it from here.
            if !voters.contains(me) {
                self.mark_said(fact);
            }
        }
        news
    }

    /// Its saved form, without what the chosen or the accepted proposal implies.
    pub fn packed(mut self) -> Self {
        let (accepted, chosen) = (self.accepted_ballot(), self.chosen_ballot());
        self.promised.take_if(|it| Some(*it) == accepted);
        self.accepted.take_if(|_| accepted == chosen);
        self
    }

    pub fn unpacked(mut self) -> Self {
        self.accepted = self.accepted.or_else(|| self.chosen.clone().map(|(proposal, _)| proposal));
        self.promised = self.promised.or(self.accepted_ballot());
        self
    }

    pub fn accepted_ballot(&self) -> Option<Ballot> {
        self.accepted.as_ref().map(|proposal| proposal.ballot)
    }

    pub fn chosen_ballot(&self) -> Option<Ballot> {
        self.chosen.as_ref().map(|(proposal, _)| proposal.ballot)
    }

    /// What a new proposal must build on.
    pub fn accepted_value(&self) -> Value {
        self.accepted.as_ref().map(|proposal| proposal.value.clone()).unwrap_or_default()
    }

    /// The newest value that is known to have had a majority.
    pub fn chosen_value(&self) -> Value {
        self.chosen.as_ref().map(|(proposal, _)| proposal.value.clone()).unwrap_or_default()
    }

    /// The highest ballot, unless it is known to have been chosen.
    pub fn open_ballot(&self) -> Option<Ballot> {
        self.promised.filter(|_| self.promised > self.chosen_ballot())
    }

    /// Nothing that `fact` covers needs saying any more.
    pub fn mark_said(&mut self, fact: &Fact) {
        let ballot = Some(fact.ballot());
        self.promised_unsaid &= self.promised > ballot;
        self.accepted_unsaid &= self.accepted_ballot() > fact.proposal().and(ballot);
    }

    pub fn has_unsaid(&self) -> bool {
        self.promised_unsaid || self.accepted_unsaid
    }

    /// Has the vote in the highest ballot said once more.
    pub fn repeat_vote(&mut self) {
        self.promised_unsaid = true;
        self.accepted_unsaid |= self.accepted_ballot() == self.promised;
    }

    /// The facts that this node has not said yet, which then count as said.
    pub fn take_unsaid(&mut self) -> impl Iterator<Item = Fact> + use<> {
        let accepted = self.accepted_fact().filter(|_| self.accepted_unsaid);
        let promised = self.promised_fact().filter(|_| self.promised_unsaid);
        (self.promised_unsaid, self.accepted_unsaid) = (false, false);
        accepted.into_iter().chain(promised)
    }

    /// Facts from which a listener can rebuild all of this.
    pub fn facts(&self) -> impl Iterator<Item = Fact> + use<> {
        let older = self.chosen_fact().filter(|_| self.chosen_ballot() < self.accepted_ballot());
        [older, self.accepted_fact(), self.promised_fact()].into_iter().flatten()
    }

    pub fn chosen_fact(&self) -> Option<Fact> {
        self.chosen.clone().map(|(proposal, voters)| Fact::Chosen(proposal, voters))
    }

    fn accepted_fact(&self) -> Option<Fact> {
        match self.accepted_ballot() {
            ballot if ballot == self.chosen_ballot() => self.chosen_fact(),
            ballot if ballot == self.promised => self.accepted.clone().map(Fact::Accepted),
            _ => self.accepted.clone().map(Fact::Overtaken),
        }
    }

    /// `None` if the accepted proposal implies it.
    fn promised_fact(&self) -> Option<Fact> {
        self.promised.filter(|_| self.promised > self.accepted_ballot()).map(Fact::Promised)
    }
}
