//! What the last disk fault that this node has noticed may have made it forget of commands.

use std::collections::BTreeSet;
use std::time::Duration;

use rille_store::{Section, Stage, Store};
use rille_types::{BootId, Policy, Time, TypeId};
use serde::{Deserialize, Serialize};

use crate::{Node, RecordId};

const KEY: &[u8] = &[0];
/// Of a node that keeps restarting after a fault, so many boots are noted.
const MOST_BOOTS: usize = 64;
/// All that format 4 noted of a fault: its incarnation, and the uptime of a boot since.
const OLD_UPTIME: &[u8] = &[];

pub struct FaultWatch {
    last: Option<LastFault>,
    /// This node's boots since that, oldest first. The disk has them behind it.
    later_boots: Vec<BootId>,
    /// At the last look. `None` if the start has shown a fault that is yet to be noted.
    seen: Option<FaultSigns>,
}

#[derive(Clone, Copy)]
struct FaultSigns {
    incarnation: u64,
    /// This begins a moment before the new incarnation.
    is_held: bool,
    is_catching_up: bool,
}

impl FaultSigns {
    fn of(store: &Store) -> Self {
        let is_held = matches!(store.hold_stage(), Some(Stage::Behind | Stage::Copying(_)));
        Self { incarnation: store.incarnation(), is_held, is_catching_up: store.is_behind() }
    }

    /// Catching up outlasts restarts, and begins further incarnations. Those are no further fault.
    fn show_fault_since(self, before: Self) -> bool {
        !before.is_held && (self.is_held || self.incarnation != before.incarnation && !before.is_catching_up)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct LastFault {
    /// The running time by which all commands from before it have expired, and how long after it that is.
    ends: Duration,
    span: Duration,
    /// This node's boots from before it whose commands may live. Their releases are not known.
    boots: BTreeSet<BootId>,
}

impl FaultWatch {
    pub fn load(store: &mut Store) -> Self {
        let saved: Option<(LastFault, Vec<BootId>)> = store.load_extended(Section::Commands, KEY);
        let ((mut last, later_boots), signs) = (saved.unzip(), FaultSigns::of(store));
        let seen = match store.first_stage() {
            // As after `chown -R`, it lacks no question and no release, so the hold that begins now is no fault.
            Some(Stage::Behind) if store.has_last_lease() => {
                store.save(
                    Section::Commands,
                    KEY,
                    &(last.get_or_insert_with(LastFault::default), later_boots.clone().unwrap_or_default()),
                );
                Some(FaultSigns { is_held: true, ..signs })
            }
            Some(Stage::Behind) => None,
            _ => Some(signs),
        };
        Self { last, later_boots: later_boots.unwrap_or_default(), seen }
    }
}

impl Node {
    /// Whether this disk may have lost the hand-over of a command so old, which was made after this node's boot `made_after` had begun.
    pub fn may_have_forgotten(&mut self, now: Time, age: Duration, made_after: BootId) -> bool {
        self.command_memory(now).is_some_and(|memory| age > memory)
            && !self.commands.faults.later_boots.contains(&made_after)
    }

    /// The same for an earlier boot, whose hand-over a disk that has gone back unnoticed would not show.
    pub fn may_precede_boot(&self, now: Time, age: Duration, made_after: BootId) -> bool {
        age >= now - self.links.born && made_after != self.store.boot
    }

    /// For how far back this disk knows its hand-overs, if a command may be older than that. Only running time counts.
    pub(super) fn command_memory(&mut self, now: Time) -> Option<Duration> {
        self.watch_command_faults(now);
        let FaultWatch { last, later_boots, .. } = &mut self.commands.faults;
        let fault @ LastFault { ends, span, .. } = last.as_ref()?;
        let left = Some(self.urgent.boots.time_left(now, *ends)).filter(|left| !left.is_zero())?;
        if later_boots.last() != Some(&self.store.boot) {
            later_boots.drain(..later_boots.len().saturating_sub(MOST_BOOTS - 1));
            later_boots.push(self.store.boot);
            self.store.save(Section::Commands, KEY, &(fault, later_boots));
        }
        Some(span.saturating_sub(left))
    }

    /// Whether a neighbour has yet to say if this disk has lost the time of a command so old.
    pub fn awaits_word_on_past(&self, now: Time, age: Duration) -> bool {
        age >= now - self.links.born
            && matches!(self.store.hold_stage(), Some(Stage::Start | Stage::NewLog | Stage::Newcomer))
    }

    /// This node's boots whose commands may be released, oldest first.
    pub(super) fn releasing_boots(&mut self, now: Time, kind: TypeId) -> Vec<BootId> {
        self.watch_command_faults(now);
        let is_known =
            |boot: &_| self.commands.faults.last.as_ref().is_none_or(|it| !it.boots.contains(boot));
        let known = self.earlier_boots(now, kind).into_iter().filter(is_known);
        known.chain([self.store.boot]).collect()
    }

    fn earlier_boots(&self, now: Time, kind: TypeId) -> Vec<BootId> {
        let next = RecordId { kind, origin: self.store.me, boot: self.store.boot, seq: u64::MAX };
        self.urgent.boots.before(now, next).iter().flat_map(|boots| boots.iter().map(|it| it.0)).collect()
    }

    /// Stages a fault that has just been noticed. No commit may have the fault without this.
    fn watch_command_faults(&mut self, now: Time) {
        let signs @ FaultSigns { incarnation, .. } = FaultSigns::of(&self.store);
        let is_new = self.commands.faults.seen.replace(signs).is_none_or(|seen| signs.show_fault_since(seen));
        if !is_new && (incarnation == 0 || self.commands.faults.last.is_some()) {
            return;
        }
        let kinds = || self.schema.ids().filter(|kind| self.schema[*kind].policy == Policy::All);
        let Some(span) = kinds().filter_map(|kind| Some(self.schema[kind].limits?.expiry)).max() else {
            return;
        };
        let (boots, ago) = if is_new {
            (kinds().flat_map(|kind| self.earlier_boots(now, kind)).collect(), Duration::ZERO)
        } else {
            let uptime: Option<(u64, Duration)> = self.store.load(Section::Commands, OLD_UPTIME);
            (BTreeSet::new(), uptime.filter(|it| it.0 == incarnation).unwrap_or_default().1)
        };
        let fault =
            LastFault { ends: self.urgent.boots.deadline(now, span.saturating_sub(ago)), span, boots };
        self.store.save(Section::Commands, KEY, &fault);
        self.commands.faults.last = Some(fault);
        self.commands.faults.later_boots.clear();
    }
}
