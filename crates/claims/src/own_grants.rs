//! Tells the grants that this disk has asked for from those that a copy of its node may be working on.
//!
//! A clone of a running virtual machine has its original's fingerprint, and knows its boot. Only a later grant shows it that it
//! lacks some of that boot.
//!
//! Invariant: a boot that cannot show that its node's last run has ended answers no call about tasks while its node has a grant
//! that its disk has not asked for.

use std::collections::BTreeMap;

use crate::Claims;
use crate::value::Value;
use crate::wire::Fact;

/// For each task, the highest fencing number that this disk may have asked for.
#[derive(Clone, Debug, Default, Hash)]
pub struct OwnGrants(BTreeMap<String, u64>);

impl Claims {
    /// Starts to watch for foreign grants, unless this boot can show that the last one has ended.
    pub(crate) fn watch_grants(&mut self) {
        let asked = self.tasks.iter().filter_map(|(task, register)| {
            let value = register.accepted_value();
            // A round that is open may have been this disk's.
            let next = register.open_ballot().map(|_| value.fence.saturating_add(1));
            Some((task.clone(), next.or(value.grant_of(self.config.me))?))
        });
        self.own_grants = self.last_run_may_go_on().then(|| OwnGrants(asked.collect()));
    }

    /// Notes a step of a claim of this boot.
    pub(crate) fn note_own_claim(&mut self, task: &str) {
        if let Some(OwnGrants(asked)) = &mut self.own_grants {
            let most = asked.entry(task.into()).or_default();
            *most = self.tasks.get(task).accepted_value().fence.saturating_add(1).max(*most);
        }
    }

    /// Looks at a fact that has been heard, before it is merged.
    pub(crate) fn check_for_foreign_grant(&mut self, task: &str, fact: &Fact) {
        let Some(OwnGrants(asked)) = &self.own_grants else { return };
        let (me, register, ballot) = (self.config.me, self.tasks.get(task), fact.ballot());
        // A disk has promised each of its own ballots.
        let is_foreign_round = ballot.node == me && Some(ballot) > register.promised;
        let grant = fact.proposal().and_then(|proposal| proposal.value.grant_of(me));
        let is_foreign_grant = Some(ballot) > register.accepted_ballot() && grant > asked.get(task).copied();
        if is_foreign_round || is_foreign_grant {
            self.note_unknown_run(true);
        }
    }

    /// Whether a task is this node's, or has been proposed to be.
    pub(crate) fn may_hold_tasks(&self) -> bool {
        let is_mine = |value: Value| value.grant_of(self.config.me).is_some();
        self.tasks.iter().any(|(_, it)| is_mine(it.accepted_value()) || is_mine(it.chosen_value()))
    }
}
