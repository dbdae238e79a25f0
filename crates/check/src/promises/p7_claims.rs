//! P7: a task is granted only with a majority, never twice, and every answer about it is true.
//!
//! A granted task is held *for certain* from the grant until the call to release it, and *possibly* from the
//! call to claim until the release is answered. Grants are judged against the first, refusals against the
//! second. Refusals wait until the end of the run, when it is known which of the claims beside them won.
//! A grant that an operator's call may take away is never certain, and is over once that call says so.
//! A claim that is given up may have held its task, but its node never lists that.
//! A claim of any of several tasks counts as a claim of each, of which at most one is won.
//! A name that has been closed is granted no more, and no name is closed that has been held since before anybody asked for that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rille_claims::{Change, Outcome, Request, Revision, Revocation};
use rille_types::{NodeId, NodeSet, Time};

use crate::facts::Facts;
use crate::violation::{Violations, seconds};
use crate::{NodeChange, Promise};

/// One call, and what became of it.
pub struct Call {
    pub node: NodeId,
    pub request: Request,
    pub called: Time,
    /// When it was answered or cut off. [`Time::NEVER`] while it is open.
    pub ended: Time,
    pub outcome: Option<Outcome>,
    /// The tasks that it is about and that its node held for certain when it called, with their fencing numbers.
    held: Vec<(String, u64)>,
    /// For a claim: how its task stood when it called.
    before: Standing,
    /// It stands for one task of a [`Request::ClaimAny`], whose call it follows.
    pub is_part: bool,
    /// For a claim: it could be given up.
    is_limited: bool,
}

impl Call {
    /// Whether it is a claim that may have made a grant. One that was given up does not keep that.
    fn may_have_won(&self) -> bool {
        matches!(self.request, Request::Claim(_))
            && matches!(
                self.outcome,
                None | Some(Outcome::Granted { .. } | Outcome::GivenUp | Outcome::Closed)
            )
    }

    fn gives_up(&self) -> bool {
        matches!(self.request, Request::Release(_) | Request::Complete(_))
    }

    /// Whether it may take away, or has taken away, the grant with this fencing number.
    fn may_revoke(&self, fence: u64) -> bool {
        match (&self.request, &self.outcome) {
            (_, Some(Outcome::Revoked { fence: taken, .. })) => fence == *taken,
            (Request::Revoke(_, terms), _) => terms.fence.is_none_or(|named| fence == named),
            _ => false,
        }
    }

    /// Whether its answer says that the grant with this fencing number is over.
    fn has_revoked(&self, fence: u64) -> bool {
        match (&self.request, &self.outcome) {
            (_, Some(Outcome::Revoked { fence: taken, .. })) => fence <= *taken,
            (Request::Revoke(..), Some(Outcome::Done)) => {
                self.before.last_grant.is_some_and(|last| fence <= last.fence)
            }
            // Only another grant than the named one is a reason to refuse.
            (Request::Revoke(_, terms), Some(Outcome::Refused { .. })) => {
                terms.fence == Some(fence) && self.before.last_grant.is_some_and(|last| fence <= last.fence)
            }
            _ => false,
        }
    }

    /// Whether it may have taken away what `claim` had won, before that was answered.
    fn may_have_undone(&self, claim: &Call) -> bool {
        let is_from_it = match (&self.request, &self.outcome) {
            (_, Some(Outcome::Revoked { from, .. })) => *from == claim.node,
            (request, outcome) => matches!(request, Request::Revoke(..)) && outcome.is_none(),
        };
        is_from_it && self.called <= claim.ended && self.ended >= claim.called
    }

    fn may_reopen_after(&self, time: Time) -> bool {
        matches!(self.request, Request::Revoke(_, Revocation { reopen: true, .. })) && self.ended >= time
    }
}

#[derive(Clone, Copy)]
struct Grant {
    node: NodeId,
    fence: u64,
    at: Time,
}

/// What the answers so far have said about a task.
#[derive(Clone, Copy, Default)]
struct Standing {
    /// The grant with the highest fencing number.
    last_grant: Option<Grant>,
    /// Whether its release has been answered.
    released: bool,
    completed: bool,
}

#[derive(Default)]
struct Task {
    /// Who holds it for certain.
    holder: Option<Grant>,
    standing: Standing,
    /// The calls that name it, as places in [`Claims::calls`].
    calls: Vec<usize>,
}

/// Every call about tasks.
#[derive(Default)]
pub struct Claims {
    pub calls: Vec<Call>,
    /// Places in `calls`, by the driver's name for them. Those that were cut off may still be answered.
    names: BTreeMap<u64, usize>,
    open: BTreeMap<u64, usize>,
    tasks: BTreeMap<String, Task>,
    /// The nodes that somebody has asked to retire, and that so hold nothing for certain.
    retiring: NodeSet,
    /// The calls to close a prefix, as places in `calls`.
    closings: Vec<usize>,
}

impl Claims {
    pub fn called(&mut self, at: Time, name: u64, node: NodeId, request: Request) {
        self.cut_off(at, name);
        self.names.insert(name, self.calls.len());
        self.open.insert(name, self.calls.len());
        let is_limited = request.can_be_given_up();
        match request {
            Request::ClaimWithin(title, _) => self.add(at, node, Request::Claim(title)).is_limited = true,
            request => {
                let mut seen = BTreeSet::new();
                let parts = request.tasks().iter().filter(|title| is_limited && seen.insert(*title));
                let parts: Vec<_> = parts.cloned().map(Request::Claim).collect();
                self.add(at, node, request).is_limited = is_limited;
                parts.into_iter().for_each(|part| self.add(at, node, part).is_part = true);
            }
        }
    }

    /// The places of the parts of a call.
    fn parts(&self, index: usize) -> Range<usize> {
        index + 1..index + 1 + self.calls[index + 1..].iter().take_while(|call| call.is_part).count()
    }

    fn add(&mut self, at: Time, node: NodeId, request: Request) -> &mut Call {
        let holding = |title: &String, task: &Task| {
            task.holder.filter(|grant| grant.node == node).map(|grant| (title.clone(), grant.fence))
        };
        let (mut held, mut before) = (Vec::new(), Standing::default());
        match &request {
            Request::Claim(title) | Request::Release(title) | Request::Complete(title) => {
                let task = self.tasks.entry(title.clone()).or_default();
                task.calls.push(self.calls.len());
                before = task.standing;
                if let Some(holding) = holding(title, task).filter(|_| !matches!(request, Request::Claim(_)))
                {
                    held.push(holding);
                    task.holder = None;
                }
            }
            Request::Revoke(title, terms) => {
                let task = self.tasks.entry(title.clone()).or_default();
                task.calls.push(self.calls.len());
                before = task.standing;
                task.holder.take_if(|grant| terms.fence.is_none_or(|named| grant.fence == named));
                task.standing.completed &= !terms.reopen;
            }
            Request::Change(change) => self.closings.extend(change.close.as_ref().map(|_| self.calls.len())),
            Request::ClaimWithin(..) => {}
            Request::ClaimAny(titles, _) => {
                held.extend(titles.iter().filter_map(|title| holding(title, self.tasks.get(title)?)))
            }
            Request::Mine => held.extend(self.tasks.iter().filter_map(|(title, task)| holding(title, task))),
            Request::Retire(dead) => self.retire(*dead),
        }
        let (ended, is_part, is_limited) = (Time::NEVER, false, false);
        self.calls.push(Call {
            node,
            request,
            called: at,
            ended,
            outcome: None,
            held,
            before,
            is_part,
            is_limited,
        });
        self.calls.last_mut().expect("it has been added")
    }

    pub fn retire(&mut self, node: NodeId) {
        self.retiring.insert(node);
        for task in self.tasks.values_mut() {
            task.holder.take_if(|grant| grant.node == node);
        }
    }

    pub fn cut_off(&mut self, at: Time, name: u64) {
        if let Some(index) = self.open.remove(&name) {
            (index..self.parts(index).end).for_each(|index| self.calls[index].ended = at);
        }
    }

    pub fn cut_off_all(&mut self, at: Time, node: NodeId) {
        let names: Vec<u64> = self
            .open
            .iter()
            .filter(|(_, index)| self.calls[**index].node == node)
            .map(|(name, _)| *name)
            .collect();
        names.into_iter().for_each(|name| self.cut_off(at, name));
    }

    /// The change of the team that a call asks for, if any.
    pub fn change_of(&self, name: u64) -> Option<&Change> {
        match &self.calls[*self.names.get(&name)?].request {
            Request::Change(change) => Some(change),
            _ => None,
        }
    }

    /// Returns the node that this answer retires, if any.
    pub fn answered(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        name: u64,
        outcome: Outcome,
    ) -> Option<NodeId> {
        self.open.remove(&name);
        let index = self.names.remove(&name)?;
        let call = &mut self.calls[index];
        (call.ended, call.outcome) = (at, Some(outcome.clone()));
        let (node, called) = (call.node, call.called);
        let (request, is_limited) = (call.request.clone(), call.is_limited);
        let mut objections = self.answer_parts(facts, index);
        match (request, outcome) {
            (_, Outcome::GivenUp) if is_limited => {}
            (request, Outcome::Closed) if request.task().is_some_and(|title| self.may_be_closed(title)) => {}
            (Request::Change(Change { close: Some(prefix), .. }), Outcome::Done) => {
                let tasks = self.tasks.iter().filter(|(title, _)| title.starts_with(&prefix));
                let held = tasks.filter_map(|(title, task)| Some((title, task.holder?)));
                objections.extend(held.map(|(title, grant)| {
                    format!("closed {title:?}, which {} holds", facts.name(grant.node))
                }));
            }
            (
                Request::Change(Change { close: Some(prefix), .. }),
                Outcome::StillHeld { task, holder, .. },
            ) if task.starts_with(&prefix) && self.calls_of(&task).any(|call| call.node == holder) => {}
            (Request::ClaimAny(..), Outcome::NoneFree) => {}
            (Request::ClaimAny(titles, _), Outcome::Picked { task, .. }) if titles.contains(&task) => {}
            (Request::Claim(title), Outcome::Granted { fence }) => {
                objections.extend(self.judge_grant(facts, index, &title, fence));
                objections.extend(self.hold(facts, index, &title, fence));
            }
            (Request::Mine, Outcome::Mine(listed)) => {
                for (title, fence) in &listed {
                    objections.extend(self.judge_listing(facts, index, title));
                    objections.extend(self.hold(facts, index, title, *fence));
                }
                let left_out = self
                    .held_throughout(index)
                    .filter(|title| listed.iter().all(|(listed, _)| listed != *title));
                objections.extend(
                    left_out.map(|title| format!("holds {title:?}, which its list of tasks left out")),
                );
            }
            (Request::Release(title) | Request::Complete(title), Outcome::Done) => {
                let is_reopened = self.calls_of(&title).any(|call| call.may_reopen_after(called));
                let call = &self.calls[index];
                let standing = &mut self.tasks.entry(title).or_default().standing;
                let fence = |standing: &Standing| standing.last_grant.map(|grant| (grant.node, grant.fence));
                standing.released |= !call.held.is_empty() && fence(standing) == fence(&call.before);
                standing.completed |= matches!(call.request, Request::Complete(_)) && !is_reopened;
            }
            (Request::Release(title) | Request::Complete(title), Outcome::NotHolder) => {
                let call = &self.calls[index];
                let fence = call.before.last_grant.map_or(0, |grant| grant.fence);
                let is_revoked =
                    self.calls_of(&title).any(|other| other.may_revoke(fence) && other.ended >= called);
                if !call.held.is_empty() && !self.retiring.contains(node) && !is_revoked {
                    objections
                        .push(format!("was told that it does not hold {title:?}, which it had been granted"));
                }
            }
            (
                Request::Change(Change { revise: Some(wanted), .. }),
                outcome @ (Outcome::Done | Outcome::Impossible(_)),
            ) => objections.extend(self.judge_revision(&wanted, outcome == Outcome::Done)),
            (Request::Change(Change { revise: Some(wanted), .. }), Outcome::Unknown)
                if self.revisions().any(|(other, _)| other.number > wanted.number) => {}
            (Request::Retire(dead), Outcome::Done) => return Some(dead),
            (Request::Change(change), Outcome::Done)
                if change.disk_faults <= Some(self.most_faults(facts, called)) => {}
            (Request::Revoke(title, _), Outcome::Done) => {
                objections.extend(self.tasks[&title].holder.filter(|grant| grant.at < called).map(|grant| {
                    format!("was told that {title:?} was free, which {} holds", facts.name(grant.node))
                }));
            }
            (Request::Change(change), Outcome::Impossible(_))
                if change.disk_faults > Some(self.least_faults(facts)) => {}
            (Request::Revoke(title, terms), Outcome::Revoked { from, fence }) => {
                let has_claimed = self
                    .calls_of(&title)
                    .any(|call| call.node == from && matches!(call.request, Request::Claim(_)));
                if !has_claimed || terms.fence.is_some_and(|named| fence != named) {
                    objections.push(format!(
                        "was wrongly told that it took {title:?} number {fence} away from {}",
                        facts.name(from)
                    ));
                }
            }
            (Request::Revoke(_, terms), Outcome::Refused { .. }) if terms.fence.is_some() => {}
            (
                Request::Claim(title)
                | Request::Release(title)
                | Request::Complete(title)
                | Request::Revoke(title, _),
                Outcome::AlreadyCompleted { by },
            ) => {
                let completes =
                    |call: &&Call| call.node == by && matches!(call.request, Request::Complete(_));
                if !self.calls_of(&title).any(|call| completes(&call)) {
                    objections.push(format!(
                        "was told that {} completed {title:?}, which it did not",
                        facts.name(by)
                    ));
                }
            }
            (Request::Claim(_), Outcome::Refused { .. }) => {}
            (_, Outcome::Retired | Outcome::Unknown) if self.retiring.contains(node) => {}
            (
                Request::Release(title) | Request::Complete(title) | Request::Revoke(title, _),
                Outcome::Unknown,
            ) if self.revocations_beside(index, &title) >= rille_claims::MOST_REVOCATIONS => {}
            (request, outcome) => objections.push(format!("asked {request:?} and was answered {outcome:?}")),
        }
        objections.into_iter().for_each(|evidence| violations.add(Promise::P7, at, node, || evidence));
        None
    }

    /// The tasks that a call is about and that its node has held for certain all the while.
    fn held_throughout(&self, index: usize) -> impl Iterator<Item = &String> {
        let Call { node, called, ref held, .. } = self.calls[index];
        let is_kept = move |(title, fence): &&(String, u64)| {
            let has_ended = |call: &Call| {
                call.called >= called && (call.may_revoke(*fence) || call.node == node && call.gives_up())
            };
            self.tasks[title].holder.is_some_and(|grant| grant.node == node)
                && !self.calls_of(title).any(has_ended)
        };
        held.iter().filter(is_kept).map(|(title, _)| title)
    }

    /// The tasks that `node` holds for certain.
    pub fn held_by(&self, node: NodeId) -> impl Iterator<Item = &String> {
        let held = self.tasks.iter().filter(move |(_, task)| task.holder.is_some_and(|it| it.node == node));
        held.map(|(title, _)| title)
    }

    /// Whether `node` may have won a task, and has not been told since that it has ended it. It may not know of a revocation.
    pub fn may_list(&self, facts: &Facts, node: NodeId, title: &str) -> bool {
        let own_calls = self.calls_of(title).filter(|call| call.node == node);
        let endings = own_calls.clone().filter(|call| call.gives_up() && call.outcome.is_some());
        let ended = endings.map(|call| call.called).max();
        // A disk fault may lose a withdrawal.
        let is_withdrawn = |claim: &Call| {
            claim.outcome == Some(Outcome::GivenUp) && facts.world.last_loss(node) < Some(claim.called)
        };
        own_calls
            .into_iter()
            .any(|claim| claim.may_have_won() && Some(claim.ended) > ended && !is_withdrawn(claim))
    }

    /// The claims but `claim` by which its node may have held a task since then.
    fn other_claims(&self, facts: &Facts, title: &str, claim: &Call) -> impl Iterator<Item = &Call> {
        let holds = self.possible_holds(facts, title, claim.node);
        holds
            .filter(move |(other, until)| *until >= claim.called && !std::ptr::eq(*other, claim))
            .map(|(other, _)| other)
    }

    /// What is wrong with a list of tasks that has one which the node has not been left with. A disk fault may lose a withdrawal.
    fn judge_listing(&self, facts: &Facts, index: usize, title: &str) -> Option<String> {
        let list = &self.calls[index];
        let is_faulty =
            facts.world.last_loss(list.node).or(facts.world.last(list.node, NodeChange::Damage)).is_some();
        let has_right = self
            .other_claims(facts, title, list)
            .any(|claim| is_faulty || claim.outcome != Some(Outcome::GivenUp));
        let has_none = |claim: &Call| {
            claim.node == list.node && (claim.is_part || claim.outcome == Some(Outcome::GivenUp))
        };
        (!has_right && self.calls_of(title).any(has_none))
            .then(|| format!("is left with {title:?}, whose claim was given up or got another task"))
    }

    /// Passes the answer to a claim of any task on to its parts. Returns what is wrong with it.
    fn answer_parts(&mut self, facts: &Facts, index: usize) -> Vec<String> {
        let (Call { ended, outcome, .. }, mut objections) = (&self.calls[index], Vec::new());
        let (ended, outcome) = (*ended, outcome.clone());
        let mut is_new = matches!(outcome, Some(Outcome::Picked { .. } | Outcome::NoneFree));
        for part in self.parts(index) {
            let title = self.calls[part].request.tasks()[0].clone();
            (self.calls[part].ended, self.calls[part].outcome) = match &outcome {
                Some(Outcome::Picked { task, fence }) if *task == title => {
                    (ended, Some(Outcome::Granted { fence: *fence }))
                }
                Some(Outcome::Picked { .. }) => (ended, Some(Outcome::NotHolder)),
                other => (ended, other.clone()),
            };
            if let Some(Outcome::Granted { fence }) = self.calls[part].outcome {
                objections.extend(self.judge_grant(facts, part, &title, fence));
                objections.extend(self.hold(facts, part, &title, fence));
                is_new = self.other_claims(facts, &title, &self.calls[part]).next().is_none();
                // The tasks before a new grant have been found not to be free.
                (index + 1..part)
                    .filter(|_| is_new)
                    .for_each(|it| self.calls[it].outcome = Some(Outcome::NoneFree));
            }
        }
        let passed_over = self.held_throughout(index).filter(|_| is_new);
        objections.extend(
            passed_over.map(|title| format!("holds {title:?}, which its claim of any task passed over")),
        );
        objections
    }

    /// How many other calls may have taken a grant of the task away during the call `index`.
    fn revocations_beside(&self, index: usize, title: &str) -> usize {
        let others = self.tasks[title].calls.iter().filter(|&&other| other != index);
        others
            .map(|&other| &self.calls[other])
            .filter(|call| {
                matches!(call.request, Request::Revoke(..)) && call.ended >= self.calls[index].called
            })
            .filter(|call| matches!(call.outcome, None | Some(Outcome::Revoked { .. } | Outcome::Unknown)))
            .count()
    }

    /// The fewest disk faults that the team may survive by now, which no change can raise.
    fn least_faults(&self, facts: &Facts) -> usize {
        let team = &facts.setup.team;
        let asked = self.calls.iter().filter_map(|call| match &call.request {
            Request::Change(change) => change.disk_faults,
            _ => None,
        });
        asked.fold(team.disk_faults.min(facts.setup.cast.least_majority(team, self.retiring) - 1), usize::min)
    }

    /// The most that it may survive, going by the changes that were done before `time`.
    fn most_faults(&self, facts: &Facts, time: Time) -> usize {
        let set = self.calls.iter().filter_map(|call| match (&call.request, &call.outcome) {
            (Request::Change(change), Some(Outcome::Done)) if call.ended < time => change.disk_faults,
            _ => None,
        });
        set.fold(facts.setup.team.disk_faults, usize::min)
    }

    /// What each call for a revision has asked for, and its answer.
    fn revisions(&self) -> impl Iterator<Item = (&Revision, &Option<Outcome>)> {
        self.calls.iter().filter_map(|call| match &call.request {
            Request::Change(Change { revise: Some(wanted), .. }) => Some((wanted, &call.outcome)),
            _ => None,
        })
    }

    /// Of the calls for one number, all that are done have the same settings. Only another's revision is a reason to refuse.
    fn judge_revision(&self, wanted: &Revision, is_done: bool) -> Option<String> {
        let others = || self.revisions();
        let is_later = |other: &Revision| other.number > wanted.number && other.packed == wanted.packed;
        let mut rivals =
            others().filter(|(other, _)| other.number >= wanted.number && other.packed != wanted.packed);
        let has_won = |(other, outcome): (&Revision, &Option<Outcome>)| {
            other.number == wanted.number
                && *outcome == Some(Outcome::Done)
                && !others()
                    .any(|(it, _)| is_later(it) || it.number > other.number && it.packed == other.packed)
        };
        match is_done {
            true => {
                rivals.any(has_won).then(|| format!("was given revision {}, as was another", wanted.number))
            }
            false => rivals
                .next()
                .is_none()
                .then(|| format!("was refused revision {}, which had no rival", wanted.number)),
        }
    }

    /// The calls that ask for a task's name to be closed.
    fn closings_of(&self, title: &str) -> impl Iterator<Item = &Call> {
        self.closings.iter().map(|&index| &self.calls[index]).filter(move |call| {
            matches!(&call.request, Request::Change(Change { close: Some(prefix), .. }) if title.starts_with(prefix))
        })
    }

    fn may_be_closed(&self, title: &str) -> bool {
        self.closings_of(title).next().is_some() && self.tasks[title].holder.is_none()
    }

    fn calls_of(&self, title: &str) -> impl Iterator<Item = &Call> + Clone {
        self.tasks.get(title).into_iter().flat_map(|task| &task.calls).map(|&index| &self.calls[index])
    }

    /// What is wrong with granting the claim `index`, apart from somebody else holding the task.
    fn judge_grant(&self, facts: &Facts, index: usize, title: &str, fence: u64) -> Option<String> {
        let Call { node, called, ended, before, .. } = self.calls[index];
        if before.completed && !self.calls_of(title).any(|call| call.may_reopen_after(called)) {
            return Some(format!("was granted {title:?}, which had been completed"));
        }
        let reused = |last: &Grant| last.fence == fence && last.node != node;
        let stale = |last: &Grant| last.fence > fence || last.fence == fence && before.released;
        let newest = self.tasks[title].standing.last_grant;
        if let Some(last) = before.last_grant.filter(stale).or(newest.filter(reused)) {
            let (holder, earlier) = (facts.name(last.node), last.fence);
            return Some(format!(
                "was granted {title:?} with fencing number {fence}, after {holder} had {earlier}"
            ));
        }
        // A claim that was made before may have gathered its majority then.
        let is_first =
            self.possible_holds(facts, title, node).filter(|&(_, until)| until >= called).count() == 1;
        let least_majority = facts.setup.cast.least_majority(&facts.setup.team, self.retiring);
        let hearers = facts.world.informed(node, called, ended) & facts.setup.cast.possible_voters;
        (is_first && hearers.len() < least_majority)
            .then(|| format!("was granted {title:?}, though no majority can have heard its claim"))
    }

    /// The answer to call `index` says that its node holds a task. Returns what is wrong with that.
    fn hold(&mut self, facts: &Facts, index: usize, title: &str, fence: u64) -> Option<String> {
        let Call { node, called, ended: at, .. } = self.calls[index];
        let own_calls = || self.calls_of(title).filter(|call| call.node == node);
        if own_calls().next().is_none() {
            return Some(format!("was told that it holds {title:?}, which it never claimed"));
        }
        if self.calls_of(title).any(|call| call.has_revoked(fence) && call.ended < called) {
            return Some(format!(
                "was told that it holds {title:?} with fencing number {fence}, which had been taken away"
            ));
        }
        if self.closings_of(title).any(|call| call.outcome == Some(Outcome::Done) && call.ended < called) {
            return Some(format!("was told that it holds {title:?}, which had been closed"));
        }
        let holds = self.possible_holds(facts, title, node).filter(|&(_, until)| until >= called);
        let since = holds.map(|(claim, _)| claim.called).min().unwrap_or(called);
        let giving_up = own_calls().any(|call| call.gives_up() && call.ended > called)
            || self.calls_of(title).any(|call| call.may_revoke(fence) && call.ended >= since);
        let task = self.tasks.get_mut(title).expect("it has calls");
        let grant = Grant { node, fence, at };
        if task.standing.last_grant.is_none_or(|last| last.fence < fence) {
            task.standing = Standing { last_grant: Some(grant), released: false, ..task.standing };
        }
        if giving_up || self.retiring.contains(node) {
            return None;
        }
        let other = task.holder.replace(grant).filter(|other| other.node != node)?;
        let (holder, since) = (facts.name(other.node), seconds(other.at));
        Some(format!("was granted {title:?}, which {holder} has held since {since:.3} s"))
    }

    /// The claims that `node` may have won, and until when each may have held the task.
    fn possible_holds(
        &self,
        facts: &Facts,
        title: &str,
        node: NodeId,
    ) -> impl Iterator<Item = (&Call, Time)> {
        let calls = self.calls_of(title);
        let own_calls = calls.clone().filter(move |call| call.node == node);
        let retired = facts.world.last(node, NodeChange::Retire).unwrap_or(Time::NEVER);
        own_calls.filter(|call| call.may_have_won()).map(move |claim| {
            let ends_it = |call: &&Call| match claim.outcome {
                Some(Outcome::Granted { fence }) if call.has_revoked(fence) => true,
                _ => {
                    call.node == node
                        && call.gives_up()
                        && call.outcome.is_some()
                        && call.called >= claim.ended
                }
            };
            let ends = calls.clone().filter(ends_it).map(|call| call.ended);
            (claim, ends.fold(retired, Time::min))
        })
    }

    /// Whether `node` may have held a task at some moment of `call`.
    fn may_have_held(&self, facts: &Facts, title: &str, node: NodeId, call: &Call) -> bool {
        let undone = self.calls_of(title).filter(|claim| {
            let is_claim = claim.node == node && matches!(claim.request, Request::Claim(_));
            // A claim of any task goes on to the next if one is closed, whatever it has won.
            let is_passed = claim.is_part && self.closings_of(title).any(|call| call.called <= claim.ended);
            is_claim && (is_passed || self.calls_of(title).any(|call| call.may_have_undone(claim)))
        });
        let mut holds =
            self.possible_holds(facts, title, node).chain(undone.map(|claim| (claim, claim.ended)));
        holds.any(|(claim, until)| claim.called <= call.ended && until >= call.called)
    }

    pub fn is_settled(&self) -> bool {
        self.open.is_empty()
    }

    pub fn judge_refusals(&self, facts: &Facts, violations: &mut Violations) {
        for call in &self.calls {
            if let (Request::Claim(title), Some(Outcome::NoneFree)) = (&call.request, &call.outcome) {
                let takes = |other: &Call| match other.request {
                    Request::Complete(_) => other.called <= call.ended,
                    _ => other.node != call.node && self.may_have_held(facts, title, other.node, call),
                };
                if !self.calls_of(title).any(takes)
                    && self.closings_of(title).all(|it| it.called > call.ended)
                {
                    violations.add(Promise::P7, call.ended, call.node, || {
                        format!("passed over {title:?}, which was free")
                    });
                }
            }
            let (Request::Claim(title) | Request::Revoke(title, _), Some(Outcome::Refused { holder })) =
                (&call.request, &call.outcome)
            else {
                continue;
            };
            let is_own_claim = *holder == call.node && matches!(call.request, Request::Claim(_));
            if is_own_claim || !self.may_have_held(facts, title, *holder, call) {
                violations.add(Promise::P7, call.ended, call.node, || {
                    let (holder, called) = (facts.name(*holder), seconds(call.called));
                    format!("was refused {title:?} for {holder}, which has not held it since the call at {called:.3} s")
                });
            }
        }
    }

    /// The time to settle is over.
    pub fn demand_all(&self, violations: &mut Violations, end: Time) {
        for call in self.open.values().map(|&index| &self.calls[index]) {
            violations.add(Promise::P7, end, call.node, || {
                format!("has had no answer to {:?} since {:.3} s", call.request, seconds(call.called))
            });
        }
    }
}
