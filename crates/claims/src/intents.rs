//! Granting a free task in three one-way trips instead of four.
//!
//! A claimant's intent says what it will propose if the task turns out to be free. Everybody overhears the promises, so
//! each node can count them and vote at once, without waiting to be asked. This is for speed only: a node that misses
//! something here is asked by the claimant one trip later.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use rille_types::{BootId, NodeId};

use crate::peers::Votes;
use crate::register::{Ballot, Proposal};
use crate::value::Value;
use crate::wire::Fact;
use crate::{Claims, Closed};

/// The promises for a task's highest ballot, which may be heard before the intent itself.
#[derive(Clone, Debug, Hash)]
struct Count {
    ballot: Ballot,
    fence: Option<u64>,
    promises: Votes,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Intents {
    counts: BTreeMap<String, Count>,
    stirred: BTreeSet<String>,
}

impl Intents {
    pub fn forget(&mut self, closed: &Closed) {
        self.counts.retain(|task, _| !closed.covers(task));
        self.stirred.retain(|task| !closed.covers(task));
    }

    /// Takes a fact that a recovered voter, or a teammate of another role, said in an unbroken chain.
    pub fn hear_vote(&mut self, task: &str, from: NodeId, boot: BootId, fact: &Fact) {
        let fresh = Count { ballot: fact.ballot(), fence: None, promises: Votes::default() };
        let count = self.counts.entry(task.into()).or_insert(fresh.clone());
        if count.ballot < fresh.ballot {
            *count = fresh;
        }
        if count.ballot == fact.ballot() {
            count.promises.insert(from, boot);
            if let Fact::Intent(_, fence) = fact {
                count.fence = Some(*fence);
            }
        }
        self.stirred.insert(task.into());
    }
}

impl Claims {
    /// Votes for each intent that has a majority's promises, if the task is as free as its claimant thought.
    pub(crate) fn accept_intents(&mut self) {
        for task in take(&mut self.intents.stirred) {
            let register = self.tasks.get(&task);
            let Count { ballot, fence, ref promises } = self.intents.counts[&task];
            if register.promised != Some(ballot) || register.accepted_ballot() == Some(ballot) {
                self.intents.counts.remove(&task);
                continue;
            }
            let Some(fence) = fence else { continue };
            // The claimant's next boot relies on finding every claim of this one that can still succeed. A promise
            // that it has not seen comes after the news of that next boot, and then the intent is dropped here.
            if self.votes()
                && self.is_open()
                && !self.may_soon_close(&task)
                && ballot.roster() == self.roster.number
                && self.peers.newest(ballot.node).is_some_and(|head| head.position.boot == ballot.boot)
                && promises.voters(&self.peers).len() + 1 >= self.roster.majority()
                && register.accepted_value() == Value::free(fence)
            {
                let value = register.accepted_value().granted_by(ballot);
                self.learn(&task, &Fact::Accepted(Proposal { ballot, value }));
                self.tasks.mark_due(&task);
                self.intents.counts.remove(&task);
            }
        }
    }
}
