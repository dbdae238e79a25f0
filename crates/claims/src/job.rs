//! The proposer: one call's way to an answer about one task.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Time};

use crate::barrier::Barriers;
use crate::endings::Ending;
use crate::peers::{Peers, Votes};
use crate::register::{Ballot, Proposal, Register};
use crate::roster::Roster;
use crate::value::{Ender, Owner, Value};
use crate::wire::Fact;
use crate::withdrawals::Withdrawal;
use crate::{Config, Outcome, Revocation};

/// Added to each round trip that a node grants a rival. With it, one wait outlasts a round on a connected mesh.
const PAUSE: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Goal {
    Claim,
    Release,
    Complete,
    /// Carry out a saved release or completion, whose call has ended.
    End(Ending),
    /// End any grant of a claim that has been given up.
    Withdraw(Withdrawal),
    /// Find out for certain whether the task is this node's.
    Confirm,
    Revoke(Revocation),
    /// Have a next roster chosen. The job ends with its own roster.
    NextRoster,
}

/// What a job sees of its node.
pub struct Context<'a> {
    pub now: Time,
    pub config: &'a Config,
    pub roster: &'a Roster,
    /// The next roster that this node wants.
    pub proposal: Option<&'a Roster>,
    /// Whether this node's own vote counts.
    pub votes: bool,
    /// Whether a copy or an old disk of this node would hear of this boot, and where it runs.
    pub may_hold: bool,
    /// Whether it is the task's [turn](crate::turns) to start a round.
    pub has_turn: bool,
    /// Whether the next roster may close the task's name.
    pub may_soon_close: bool,
    /// The highest fencing number with which a copy of this node may hold the task, or 0.
    pub shared_fence: u64,
    pub retired: NodeSet,
    /// Retired, or about to be.
    pub leaving: NodeSet,
    pub peers: &'a Peers,
    pub barriers: &'a mut Barriers,
}

pub enum Step {
    /// Until a message comes, or this time.
    Wait(Time),
    /// Until the next roster, which this node must see to.
    AwaitRoster,
    /// Until it may start a round.
    AwaitTurn,
    /// Merge and broadcast this, then step again.
    Say(Fact),
    Finish(Outcome),
}

/// This node's attempt to have one ballot chosen.
#[derive(Clone, Debug, Hash)]
struct Round {
    ballot: Ballot,
    /// The fencing number of the free value that its intent builds on, if it made one. It may then propose from no other.
    intent: Option<u64>,
    /// `None` while it collects promises.
    value: Option<Value>,
    promises: Votes,
    acceptances: Votes,
}

/// Time left to another node's round. It is counted in barriers, so it stretches with the mesh's delay, and a node
/// that cannot reach a majority stays silent.
#[derive(Clone, Debug, Hash)]
struct Patience {
    rival: Ballot,
    barriers_left: u32,
    barrier: u32,
    pause_until: Option<Time>,
}

#[derive(Clone, Debug, Hash)]
pub struct Job {
    pub goal: Goal,
    /// `None` if no application asked.
    pub call: Option<u64>,
    /// Its caller is not content to hear that it is saved.
    pub needs_majority: bool,
    barrier: Option<u32>,
    /// A chosen value can answer the call if its ballot reaches this. It is then recent enough, and no proposal of
    /// this node, from this boot or a dead one, can still replace it. Unknown until a majority has been heard.
    least_ballot: Option<Option<Ballot>>,
    round: Option<Round>,
    patience: Option<Patience>,
    rounds_started: u32,
    /// The first fencing number of the grant to this node that one of its rounds has found.
    held: Option<u64>,
    /// One of its rounds has proposed a change, which teammates may carry through without this node.
    pub has_proposed: bool,
    /// The grant that one of its rounds proposed to take away. It takes away no later one.
    taken: Option<Value>,
    /// The rounds that it has started.
    rounds: Option<Withdrawal>,
}

impl Job {
    pub fn new(goal: Goal, call: Option<u64>) -> Self {
        Self {
            goal,
            call,
            needs_majority: true,
            barrier: None,
            least_ballot: None,
            round: None,
            patience: None,
            rounds_started: 0,
            held: None,
            has_proposed: false,
            taken: None,
            rounds: None,
        }
    }

    /// A confirmation that starts from a barrier which has just passed.
    pub fn confirm_after_barrier(register: &Register) -> Self {
        Self { least_ballot: Some(register.promised), ..Self::new(Goal::Confirm, None) }
    }

    /// Forgets its round and its barriers, but not what its proposals may have done.
    pub fn start_over(&mut self) {
        *self = Self {
            needs_majority: self.needs_majority,
            held: self.held,
            has_proposed: self.has_proposed,
            taken: self.taken.take(),
            rounds: self.rounds,
            ..Self::new(self.goal, self.call)
        };
    }

    /// Whether it has started a round, and no value has been chosen since.
    pub fn has_open_round(&self, register: &Register) -> bool {
        self.round.as_ref().is_some_and(|round| Some(round.ballot) > register.chosen_ballot())
    }

    pub fn has_barrier(&self) -> bool {
        self.barrier.is_some()
    }

    /// Takes a barrier that goes up after its call, while it waits behind other jobs.
    pub fn share_barrier(&mut self, barrier: u32) {
        self.barrier.get_or_insert(barrier);
    }

    /// Takes a fact that a recovered teammate said in an unbroken chain.
    pub fn hear_vote(&mut self, from: NodeId, boot: BootId, fact: &Fact) {
        let Some(round) = self.round.as_mut().filter(|round| round.ballot == fact.ballot()) else { return };
        match fact {
            Fact::Promised(_) => round.promises.insert(from, boot),
            Fact::Accepted(_) => round.acceptances.insert(from, boot),
            _ => {}
        }
    }

    /// The teammates that have answered what this job now waits for.
    pub fn answered(&self, peers: &Peers, barriers: &Barriers) -> NodeSet {
        match (&self.patience, &self.round, self.barrier) {
            (Some(patience), ..) => barriers.acks(patience.barrier, peers),
            (None, Some(round), _) => round.voters(peers),
            (None, None, Some(barrier)) => barriers.acks(barrier, peers),
            (None, None, None) => NodeSet::EMPTY,
        }
    }

    /// The node whose round this job is waiting out.
    pub fn rival(&self) -> Option<NodeId> {
        self.patience.as_ref().map(|patience| patience.rival.node)
    }

    /// Whether it has proposed to let go of the task, which may have taken effect unseen.
    pub fn may_have_given_up(&self) -> bool {
        self.held.is_some()
            && matches!(self.goal, Goal::Release | Goal::Complete | Goal::End(_) | Goal::Revoke(_))
    }

    /// For a claim that may have made a grant: what would end that.
    pub fn withdrawal(&self) -> Option<Withdrawal> {
        self.rounds.filter(|_| self.has_proposed)
    }

    pub fn step(&mut self, register: &Register, context: &mut Context) -> Step {
        if let Some(step) = self.drive_round(register, context) {
            return step;
        }
        if self.least_ballot.is_none()
            && self.barrier.is_some_and(|barrier| context.barriers.has_passed(barrier))
        {
            self.least_ballot = Some(register.promised);
        }

        let value = register.chosen_value();
        let wants_change = self.change(&value, context) != value;
        if !wants_change
            && self.least_ballot.is_some_and(|least_ballot| register.chosen_ballot() >= least_ballot)
        {
            return self.outcome(&value, context).map_or(Step::Wait(Time::NEVER), Step::Finish);
        }
        // A round that this boot has given up is overtaken at once, so that teammates who hear of both never vote for it.
        let is_rival =
            |&ballot: &Ballot| !context.peers.abandoned(ballot) && ballot.boot != context.config.boot;
        let rival = register.open_ballot().filter(is_rival);
        if rival.is_none() {
            self.patience = None;
            if wants_change || register.open_ballot().is_some() {
                return self.start_round(register, context);
            }
        }
        self.barrier.get_or_insert_with(|| context.barriers.request());
        match rival.map_or(Some(Time::NEVER), |rival| self.wait_for(rival, context)) {
            Some(until) => Step::Wait(until),
            None => self.start_round(register, context),
        }
    }

    fn start_round(&mut self, register: &Register, context: &Context) -> Step {
        if !context.has_turn {
            return Step::AwaitTurn;
        }
        let Some(round) = Ballot::next_round(context.roster.number, register.promised) else {
            return Step::Wait(Time::NEVER);
        };
        let ballot = Ballot { round, node: context.config.me, boot: context.config.boot };
        let base = register.accepted_value();
        // An intent names its value by the fencing number alone.
        let intent = (self.goal == Goal::Claim
            && base == Value::free(base.fence)
            && base.fence >= context.shared_fence)
            .then_some(base.fence);
        let (promises, acceptances) = Default::default();
        self.round = Some(Round { ballot, intent, value: None, promises, acceptances });
        self.least_ballot = self.least_ballot.and(Some(Some(ballot)));
        self.patience = None;
        self.rounds_started += 1;
        self.rounds = Some(Withdrawal::through(self.rounds, ballot.boot, round));
        self.has_proposed |= intent.is_some();
        Step::Say(intent.map_or(Fact::Promised(ballot), |fence| Fact::Intent(ballot, fence)))
    }

    /// `None` if this node has no round that is still the highest.
    fn drive_round(&mut self, register: &Register, context: &Context) -> Option<Step> {
        let base = register.accepted_value();
        let next = self.change(&base, context);
        let round = self.round.as_mut().filter(|round| Some(round.ballot) > register.chosen_ballot())?;
        let (ballot, me) = (round.ballot, context.config.me);
        let highest = register.promised == Some(ballot);
        let mut voters = round.voters(context.peers);
        if highest && context.votes {
            voters.insert(me);
        }
        // Teammates may have counted the promises for an intent before this node could.
        let intent_taken = round.value.is_none() && register.accepted_ballot() == Some(ballot);
        if voters.len() < context.roster.majority() && !intent_taken {
            return highest.then_some(Step::Wait(Time::NEVER));
        }
        match round.value.clone() {
            Some(value) => Some(Step::Say(Fact::Chosen(Proposal { ballot, value }, voters))),
            None if !highest => None,
            None if !intent_taken && round.intent.is_some_and(|fence| base != Value::free(fence)) => {
                Some(self.start_round(register, context))
            }
            None if self.goal == Goal::Claim && next != base && context.may_soon_close => {
                Some(Step::AwaitRoster)
            }
            None => {
                round.value = Some(next.clone());
                self.least_ballot = Some(Some(ballot));
                self.has_proposed |= next != base;
                self.held = base.grant_of(me).map(|_| base.first_fence()).or(self.held);
                // A retired node's tasks are free already.
                let is_free = matches!(base.owner, Owner::Holder(holder) if context.retired.contains(holder));
                if matches!(self.goal, Goal::Revoke(_)) && next != base && !is_free {
                    self.taken = Some(base);
                }
                Some(Step::Say(Fact::Accepted(Proposal { ballot, value: next })))
            }
        }
    }

    /// When to look again, or `None` if `rival` has had its time. Each lost round adds a barrier, so duels end.
    fn wait_for(&mut self, rival: Ballot, context: &mut Context) -> Option<Time> {
        self.patience.take_if(|patience| patience.rival != rival);
        let patience = self.patience.get_or_insert_with(|| Patience {
            rival,
            barriers_left: self.rounds_started,
            barrier: context.barriers.request(),
            pause_until: None,
        });
        if !context.barriers.has_passed(patience.barrier) {
            return Some(Time::NEVER);
        }
        let until = *patience.pause_until.get_or_insert(context.now + PAUSE);
        if context.now < until {
            return Some(until);
        }
        patience.barriers_left = patience.barriers_left.checked_sub(1)?;
        (patience.barrier, patience.pause_until) = (context.barriers.request(), None);
        Some(Time::NEVER)
    }

    /// What the goal makes of `value`. Applying it twice changes nothing more, so a round can be repeated.
    fn change(&self, value: &Value, context: &Context) -> Value {
        let me = context.config.me;
        let owned_by = |owner| value.owned_by(owner);
        let round = self.round.as_ref().map_or(0, |round| round.ballot.round);
        let granted = || value.granted_by(Ballot { round, node: me, boot: context.config.boot });
        let next = match (self.goal, &value.owner) {
            (Goal::Claim, Owner::Nobody) => granted(),
            (Goal::Claim, Owner::Holder(holder)) if context.retired.contains(*holder) => granted(),
            (Goal::Withdraw(withdrawal), _) if withdrawal.ends(value) => owned_by(Owner::Nobody),
            (Goal::End(ending), _) if ending.ends(me, value) => {
                owned_by(if ending.completes { Owner::Finisher(me) } else { Owner::Nobody })
            }
            (Goal::Release, Owner::Holder(holder)) if *holder == me => owned_by(Owner::Nobody),
            (Goal::Complete, Owner::Holder(holder)) if *holder == me => owned_by(Owner::Finisher(me)),
            (Goal::Revoke(_), Owner::Holder(holder)) if context.retired.contains(*holder) => {
                owned_by(Owner::Nobody)
            }
            (Goal::Revoke(terms), Owner::Holder(_)) if self.may_take(terms, value) => value.revoked_by(me),
            (Goal::Revoke(terms), Owner::Finisher(_)) if terms.reopen && self.may_take(terms, value) => {
                value.revoked_by(me)
            }
            (Goal::NextRoster, _) => match context.proposal {
                Some(next) if value.roster_after(context.roster.number).is_none() => {
                    owned_by(Owner::Roster(Box::new(next.clone())))
                }
                _ => value.clone(),
            },
            _ => value.clone(),
        };
        if next.grant_of(me).is_some() { next.renewed_above(context.shared_fence) } else { next }
    }

    fn may_take(&self, terms: Revocation, value: &Value) -> bool {
        terms.fence.is_none_or(|fence| value.fence == fence)
            && self.taken.as_ref().is_none_or(|taken| value.first_fence() <= taken.fence)
    }

    /// The answer, given a fresh value that the goal leaves alone. `None` while its holder's retirement is open, or this node may hold nothing yet.
    fn outcome(&self, value: &Value, context: &Context) -> Option<Outcome> {
        let me = context.config.me;
        // A grant that has been completed or renewed in the meantime has not been taken away.
        let taken =
            self.taken.as_ref().filter(|it| value.owner == Owner::Nobody || value.first_fence() > it.fence);
        if let Some((taken, from)) = taken.and_then(|it| Some((it, it.node()?))) {
            return Some(match value.ender(taken.first_fence()) {
                Ender::Revoker(node) | Ender::Reopener(node) if node == me => {
                    Outcome::Revoked { from, fence: taken.fence }
                }
                // Another call has freed the task during this one.
                Ender::Revoker(_) | Ender::Reopener(_) | Ender::Holder => Outcome::Done,
                Ender::Forgotten => Outcome::Unknown,
            });
        }
        let ender = self.held.map(|fence| value.ender(fence));
        Some(match (self.goal, value.owner.clone()) {
            (Goal::NextRoster, _) => return None,
            (_, Owner::Holder(holder)) if holder == me && !context.may_hold => return None,
            (Goal::Claim, Owner::Holder(holder)) if context.leaving.contains(holder) => return None,
            (Goal::Claim, Owner::Holder(holder)) if holder == me => Outcome::Granted { fence: value.fence },
            (Goal::Claim | Goal::Revoke(_), Owner::Holder(holder)) => Outcome::Refused { holder },
            (Goal::Complete, Owner::Finisher(by)) if by == me => Outcome::Done,
            (Goal::Complete, _) if matches!(ender, Some(Ender::Reopener(_))) => Outcome::Done,
            (Goal::Release | Goal::Complete, _) if ender == Some(Ender::Forgotten) => Outcome::Unknown,
            (Goal::Claim | Goal::Complete | Goal::Revoke(_), Owner::Finisher(by)) => {
                Outcome::AlreadyCompleted { by }
            }
            (Goal::Release, _) if ender == Some(Ender::Holder) => Outcome::Done,
            (Goal::Revoke(_), _) => Outcome::Done,
            _ => Outcome::NotHolder,
        })
    }
}

impl Round {
    /// The teammates that have answered its present phase.
    fn voters(&self, peers: &Peers) -> NodeSet {
        if self.value.is_some() { &self.acceptances } else { &self.promises }.voters(peers)
    }
}
