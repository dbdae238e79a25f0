//! Keeps a call about a task, a key, a cursor, a file or a role from running after one that was made later.
//!
//! The node reads its connections in any order, as after a pause. A release that had timed out would then undo a later
//! claim, and a write a later write. So an overtaken call goes back to its client, which sends it again only if it still
//! waits. The two calls then overlap, and may run in either order, unless they are [one client's commands](Arrivals).

use std::collections::{BTreeSet, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Mutex;
use std::time::Duration;

use rille_types::TypeId;
use tokio::sync::watch;
use tonic::Status;

/// At least this many subjects are remembered. A call that is older than those is at worst sent again for nothing.
const SUBJECTS: usize = 50_000;
/// The longest that a call about every subject waits for one that is to be sent again.
const LONGEST_WAIT_US: u64 = 2_000_000;
/// How many commands are remembered, and how long one waits for the one that it follows.
const ARRIVALS: usize = 4096;
const FOLLOWING: Duration = Duration::from_millis(100);

/// A task, a cursor, a node, or a type and a key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Subject(u64);

impl Subject {
    pub fn of(name: impl Hash) -> Self {
        let mut hasher = DefaultHasher::new();
        name.hash(&mut hasher);
        Self(hasher.finish())
    }

    /// Any key of a type.
    pub fn keys(kind: TypeId) -> Self {
        Self::of((kind, 0u8))
    }

    /// Any prefix of a type.
    pub fn prefixes(kind: TypeId) -> Self {
        Self::of((kind, 1u8))
    }
}

#[derive(Default)]
pub struct Order(Mutex<Latest>);

/// When the latest call that has begun was made, in microseconds of the host's clock.
#[derive(Default)]
struct Latest {
    recent: HashMap<Subject, u64>,
    older: HashMap<Subject, u64>,
    /// For every subject.
    all: u64,
    /// Until when a call that this has overtaken is expected back.
    awaited_until: u64,
}

impl Order {
    /// Notes a call that is to begin now. If it has been overtaken, returns the time to send it again with.
    pub fn begin(&self, subjects: &[Subject], called_us: Option<u64>) -> Result<(), u64> {
        let (mut latest, now) = (self.latest(), now_us());
        let called = called_us.map_or(now, |called| called.min(now));
        if latest.recent.len() >= SUBJECTS {
            latest.all = latest.older.values().copied().fold(latest.all, u64::max);
            latest.older = std::mem::take(&mut latest.recent);
        }
        let Latest { recent, older, all, awaited_until } = &mut *latest;
        if called < *all {
            *awaited_until = (now + ((now - called) * 2).min(LONGEST_WAIT_US)).max(*awaited_until);
        }
        let mut newest = 0;
        for subject in subjects {
            let time = recent.entry(*subject).or_insert_with(|| older.get(subject).copied().unwrap_or(0));
            *time = called.max(*time).max(*all);
            newest = newest.max(*time);
        }
        if newest <= called { Ok(()) } else { Err(now) }
    }

    /// The same for a call that is refused if it has been overtaken. Only one with `sent_us` has a client that can take that.
    pub fn admit(
        &self,
        subjects: &[Subject],
        sent_us: Option<u64>,
        called_us: Option<u64>,
    ) -> Result<(), Status> {
        match self.begin(subjects, sent_us.or(called_us)) {
            Err(_) if sent_us.is_some() => Err(overtaken()),
            _ => Ok(()),
        }
    }

    /// The same for a call on the subject `own` that only calls on an `other` overtake, as those on keys and on prefixes do.
    pub fn admit_across(
        &self,
        own: Subject,
        other: Subject,
        sent_us: Option<u64>,
        called_us: Option<u64>,
    ) -> Result<(), Status> {
        _ = self.begin(&[own], sent_us.or(called_us));
        if sent_us.is_some() && self.may_be_overtaken(&[other], sent_us) { Err(overtaken()) } else { Ok(()) }
    }

    /// Whether a later call on one of these subjects may have begun.
    pub fn may_be_overtaken(&self, subjects: &[Subject], called_us: Option<u64>) -> bool {
        let Latest { recent, older, all, .. } = &*self.latest();
        let newest = |subject| recent.get(subject).or_else(|| older.get(subject)).unwrap_or(all);
        subjects.iter().any(|subject| called_us < Some(*newest(subject)))
    }

    /// Notes a call about every subject. It first gives the calls that the last one has overtaken twice the time that they took
    /// to come, or polling would keep them out for ever.
    pub async fn begin_for_all(&self) {
        loop {
            let left = self.latest().awaited_until.saturating_sub(now_us());
            if left == 0 {
                break;
            }
            tokio::time::sleep(Duration::from_micros(left)).await;
        }
        self.latest().all = now_us();
    }

    fn latest(&self) -> std::sync::MutexGuard<'_, Latest> {
        self.0.lock().expect("nothing panics while it holds the lock")
    }
}

/// Keeps the order of one client's commands, although it sends each without waiting for the last one's save.
#[derive(Default)]
pub struct Arrivals(watch::Sender<BTreeSet<u64>>);

impl Arrivals {
    /// Notes that the command with this `called_us` has its place, or has been refused for good.
    pub fn note(&self, called_us: u64) {
        self.0.send_modify(|calls| {
            if calls.len() >= ARRIVALS {
                calls.pop_first();
            }
            calls.insert(called_us.min(now_us()));
        });
    }

    /// Waits for that. Only the client can tell whether a command that stays away has been given up.
    pub async fn follow(&self, called_us: u64) -> Result<(), Status> {
        let mut calls = self.0.subscribe();
        let arrival = tokio::time::timeout(FOLLOWING, calls.wait_for(|calls| calls.contains(&called_us)));
        let refusal = |_| Status::already_exists("an earlier command has yet to come; send this one again");
        arrival.await.map(drop).map_err(refusal)
    }
}

/// For clients that cannot be asked whether they still wait: a call whose cancellation has come along with it ends here.
pub async fn heed_cancellation(sent_us: Option<u64>) {
    if sent_us.is_none() {
        tokio::task::yield_now().await;
    }
}

fn overtaken() -> Status {
    Status::already_exists(
        "a later call on the same key, cursor, file or role has come first; send this one again",
    )
}

fn now_us() -> u64 {
    rille_client::clock::now().as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_call_about_every_subject_waits_for_one_that_the_last_has_overtaken() {
        let (order, task) = (Order::default(), [Subject::of("task")]);
        order.begin_for_all().await;
        let again = order.begin(&task, Some(0)).unwrap_err();
        let next = tokio::time::timeout(Duration::from_millis(1), order.begin_for_all()).await;
        assert!(next.is_err() && order.begin(&task, Some(again)).is_ok());
    }

    #[test]
    fn a_later_call_overtakes_those_of_its_subjects_however_many_follow() {
        let (order, [first, other]) = (Order::default(), ["first", "other"].map(Subject::of));
        assert!(order.begin(&[first], Some(2)).is_ok() && order.begin(&[other], Some(1)).is_ok());
        for round in 0..4 {
            assert!(order.begin(&[other, first], Some(1)).is_err());
            let others: Vec<_> = (0..SUBJECTS).map(|number| Subject::of((round, number))).collect();
            assert!(order.begin(&others, Some(3)).is_ok());
        }
        assert!(order.latest().older.len() <= SUBJECTS + 2);
    }
}
