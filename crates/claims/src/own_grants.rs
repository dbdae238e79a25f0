//! Tells the grants that this disk has asked for from those that a copy of its node may be working on.
//!
//! A clone of a running virtual machine has its original's fingerprint, and knows its boot. Only a later grant shows it that it
//! lacks some of that boot.
//!
//! Invariants, for a boot that cannot show that its node's last run has ended:
//! - It answers no call about tasks while its node has a grant that its disk has not asked for.
//! - It asks for none before it has *taken over*: a majority has its new generation. It has then heard of every grant of a copy that
//!   has not heard of it. And a copy that does hear of it forgets what it has asked for, and must take over in turn.

use std::collections::BTreeMap;

use crate::Claims;
use crate::saved::Key;
use crate::value::Value;
use crate::wire::Fact;

#[derive(Clone, Debug, Hash)]
pub struct OwnGrants {
    /// For each task, the highest fencing number that this disk may have asked for.
    asked: BTreeMap<String, u64>,
    takeover: Takeover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Takeover {
    Due,
    Begun,
    Done,
}

impl OwnGrants {
    pub fn new(asked: BTreeMap<String, u64>) -> Self {
        Self { asked, takeover: Takeover::Due }
    }

    /// Tells whether it needs a new generation, which then counts as started.
    pub fn begin_takeover(&mut self) -> bool {
        let is_due = self.takeover == Takeover::Due;
        if is_due {
            self.takeover = Takeover::Begun;
        }
        is_due
    }
}

impl Claims {
    /// Starts to watch for foreign grants, unless this boot can show that the last one has ended, and that one had taken over.
    pub(crate) fn watch_grants(&mut self) {
        if self.own_grants.is_none() && self.last_run_may_be_elsewhere() {
            // The registers show the other grants at each start.
            let open = self.tasks.iter().filter(|(_, register)| register.open_ballot().is_some());
            let asked = open.map(|(task, it)| (task.clone(), it.accepted_value().fence.saturating_add(1)));
            self.expect_only(asked.collect());
        }
        let Some(OwnGrants { asked, .. }) = &mut self.own_grants else { return };
        for (task, register) in self.tasks.iter() {
            if let Some(fence) = register.accepted_value().grant_of(self.config.me) {
                asked.entry(task.clone()).or_insert(fence);
            }
        }
    }

    /// Takes all new grants but these for foreign until this disk has taken over, across restarts too.
    pub(crate) fn expect_only(&mut self, asked: BTreeMap<String, u64>) {
        self.outputs.push_back(Key::Asked.save(&asked));
        self.own_grants = Some(OwnGrants::new(asked));
    }

    pub(crate) fn finish_takeover(&mut self) {
        if self.own_grants.as_ref().is_some_and(|it| it.takeover == Takeover::Begun)
            && self.is_fingerprint_known()
            && let Some(grants) = &mut self.own_grants
        {
            grants.takeover = Takeover::Done;
            self.outputs.push_back(Key::Asked.remove());
            self.calls.stir_all();
        }
    }

    /// Whether a copy's next majority would tell it where this boot runs.
    pub(crate) fn is_fingerprint_known(&self) -> bool {
        self.recovered
            && !self.may_be_copy()
            && self.barriers.has_passed(self.fingerprint_barrier)
            && !self.takeover_lacks_listeners()
    }

    /// A copy has this node's vote too. So its majorities are met only by as many teammates as a recovery takes.
    pub(crate) fn takeover_lacks_listeners(&self) -> bool {
        // A boot that was vouched for has recovered with fewer.
        let most = if self.is_vouched_for { self.peers.repliers().0 } else { self.teammates() };
        let needed = self.roster.replies_needed(&self.config, 0).min(most.len());
        self.votes() && self.barriers.listeners(self.fingerprint_barrier, &self.peers).len() < needed
    }

    pub(crate) fn is_taking_over(&self) -> bool {
        self.own_grants.as_ref().is_some_and(|it| it.takeover != Takeover::Done)
            || self.shared_fences.is_incomplete()
    }

    /// Notes a step of this boot, if that is of a claim or proposes a renewal.
    pub(crate) fn note_own_step(&mut self, task: &str, fact: &Fact, is_claim: bool) {
        let Some(OwnGrants { asked, .. }) = &mut self.own_grants else { return };
        let base = self.tasks.get(task).accepted_value();
        let proposed =
            fact.proposal().filter(|it| it.value != base).and_then(|it| it.value.grant_of(self.config.me));
        if let Some(fence) = proposed.max(is_claim.then(|| base.fence.saturating_add(1))) {
            let most = asked.entry(task.into()).or_default();
            *most = fence.max(*most);
        }
    }

    /// Looks at a fact that has been heard, before it is merged.
    pub(crate) fn check_for_foreign_grant(&mut self, task: &str, fact: &Fact) {
        if fact.ballot().boot == self.config.boot && Some(fact.ballot()) > self.tasks.get(task).promised {
            self.note_twin();
        }
        let Some(OwnGrants { asked, .. }) = &self.own_grants else { return };
        let (me, register, ballot) = (self.config.me, self.tasks.get(task), fact.ballot());
        // A disk has promised each of its own ballots.
        let is_foreign_round = ballot.node == me && Some(ballot) > register.promised;
        let grant = fact.proposal().and_then(|proposal| proposal.value.grant_of(me));
        let is_foreign_grant = Some(ballot) > register.accepted_ballot() && grant > asked.get(task).copied();
        if is_foreign_round || is_foreign_grant {
            self.note_unknown_run(true);
        }
    }

    /// Notes that this very boot has done something which it does not know of. Its memory has been copied or put back.
    pub(crate) fn note_twin(&mut self) {
        self.hear_copy(self.now);
        self.note_unknown_run(true);
    }

    /// Whether a task is this node's, or has been proposed to be.
    pub(crate) fn may_hold_tasks(&self) -> bool {
        let is_mine = |value: Value| value.grant_of(self.config.me).is_some();
        self.tasks.iter().any(|(_, it)| is_mine(it.accepted_value()) || is_mine(it.chosen_value()))
    }
}
