//! Keeps each of the scenario's wants open for its time, across restarts of the node.

use rille_check::Observation;
use rille_core::{Deferred, Refusal, SubscriptionId, Want};
use rille_scenario::{PlannedWant, Scenario};
use rille_types::{NodeId, Time};

use super::memory::Memory;
use super::{Context, observed};
use crate::recorder::Path;

/// Those that are not over, each with its place in the scenario and its stream in this boot.
pub struct Wants(Vec<(usize, PlannedWant, Option<SubscriptionId>)>);

impl Wants {
    pub fn new(scenario: &Scenario, me: NodeId) -> Self {
        let own = scenario.wants.iter().enumerate().filter(|(_, want)| want.node == me);
        Self(own.map(|(index, want)| (index, want.clone(), None)).collect())
    }

    pub fn poll_at(&self) -> Time {
        let times = self.0.iter().map(|(_, want, open)| open.map_or(want.window.start, |_| want.window.end));
        times.min().unwrap_or(Time::NEVER)
    }

    pub fn disconnect(&mut self) {
        self.0.iter_mut().for_each(|(.., open)| *open = None);
    }

    /// Opens and ends those that are due. Returns whether there were any.
    pub fn act(&mut self, memory: &Memory, cx: &mut Context) -> bool {
        let is_due = self.poll_at() <= cx.now;
        self.0.retain_mut(|(_, want, open)| {
            if want.window.end <= cx.now {
                open.iter().for_each(|id| cx.node.end_want(cx.local, *id));
                return false;
            } else if open.is_none() && want.window.start <= cx.now {
                let (kind, (keys, prefixes)) = (want.kind, want.request());
                let seen = memory.keys(kind).filter(|key| want.covers(key));
                let floors = seen.flat_map(|key| memory.read_floors(kind, key)).collect();
                match cx.node.want(cx.local, Want { kind, keys, prefixes, floors }) {
                    Ok(id) => *open = Some(id),
                    Err(Refusal::Retired) => {}
                    Err(refusal) => cx.fail(format!("refused a want: {refusal}")),
                }
                return open.is_some();
            }
            true
        });
        is_due
    }

    /// Reads until every stream runs dry.
    pub fn drain(&self, memory: &mut Memory, cx: &mut Context) {
        for &(want, _, open) in &self.0 {
            while let (Some(id), mut deferred) = (open, Deferred::default())
                && let Some(values) = cx.node.next_wanted(cx.local, id, &mut deferred)
            {
                let values = deferred.fill_values(values);
                memory.see_values(&values);
                cx.recorder.add(Path::WantAheadOfBacklog, u64::from(cx.node.early_values() > 0));
                cx.recorder.add(Path::DeletionWanted, values.deletions.len() as u64);
                for record in observed(values) {
                    cx.observe(Observation::Wanted { want, called: cx.now, record });
                }
            }
        }
    }
}
