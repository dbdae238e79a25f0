//! No accepted load stops the rest: mission-critical records always keep a share of the air, and so do key records.
//!
//! No promise says how large a share. So the checker objects only if no teammate gets any record of a class for far
//! longer than its largest takes, while one waits at a neighbour.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time, Urgency};

use super::needless::{far_within, is_together};
use crate::Promise;
use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::{Violations, seconds};

/// Time enough for neighbours to learn what each lacks.
const LEAST_WAIT: Duration = Duration::from_secs(20);
/// A class is starved if it gets less than this share of the nominal rate.
const LEAST_SHARE: f64 = 0.01;

/// Mission-critical records, then key records.
#[derive(Default)]
pub struct Starvation([Class; 2]);

#[derive(Default)]
struct Class {
    largest_bytes: u32,
    last_delivery: Time,
}

impl Starvation {
    fn class(&mut self, facts: &Facts, entry: &Entry) -> &mut Class {
        &mut self.0[usize::from(facts.def(entry.kind).urgency == Urgency::Key)]
    }

    pub fn written(&mut self, facts: &Facts, entry: &Entry) {
        let class = self.class(facts, entry);
        class.largest_bytes = class.largest_bytes.max(entry.write.bytes);
    }

    pub fn delivered(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        node: NodeId,
        entry: &Entry,
    ) {
        if node == entry.origin {
            return;
        }
        let (Facts { setup, world, .. }, class) = (facts, self.class(facts, entry));
        let since = std::mem::replace(&mut class.last_delivery, at).max(entry.write.called);
        // A cursor may repeat a value.
        if entry.write.given.contains(node) && world.last_loss(node).is_none() {
            return;
        }
        // A node that has lost its disk gets records again, which it did not lack before. Nor did a relay.
        let since =
            since.max(world.last_loss(node).unwrap_or(Time::ZERO)).max(world.keepers.reads_since(node));
        // Every origin may be sending its largest record at once, to each teammate in turn.
        let copies = if setup.team.radio.broadcast { 1 } else { facts.team_size() };
        let bits = f64::from(class.largest_bytes) * (8 * facts.team_size() * copies) as f64;
        let limit = facts.allow(LEAST_WAIT)
            + Duration::from_secs_f64(bits / (LEAST_SHARE * setup.team.radio.rate_bps as f64));
        if at < since + limit {
            return;
        }
        let since = since.max(teammates_since(facts, at, entry.origin.min(node), entry.origin.max(node)));
        let spans = world.spans(at, |moment| {
            // After a lost disk, a stream may wait until each teammate has said what it lacks.
            let is_whole = || is_together(facts, moment, node);
            facts.near(moment, entry.kind, entry.origin).contains(node)
                && (world.losses.is_empty() || is_whole())
        });
        let spans = setup.spells.with_room(NodeSet::of(entry.origin) | NodeSet::of(node), spans);
        let has_room = |until| {
            let was_written = |entry: &Entry| entry.write.called <= until;
            facts.budget(node).is_none_or(|budget| far_within(facts, budget, was_written).is_some())
        };
        if let Some(&(from, until)) = spans.iter().find(|&&(from, until)| from.max(since) + limit <= until)
            && has_room(from.max(since) + limit)
        {
            violations.add(Promise::Service, until, node, || {
                let (record, from) = (facts.describe(entry), seconds(from.max(since)));
                format!(
                    "waited for {record} at a neighbour since {from:.3} s, while nothing of its urgency moved"
                )
            });
        }
    }
}

/// From when `older` lists a newcomer, or must: it has been connected for long with a node that has the roster. At most `now`.
fn teammates_since(facts: &Facts, now: Time, older: NodeId, newer: NodeId) -> Time {
    let (Facts { setup, world, .. }, wait) = (facts, facts.allow(LEAST_WAIT));
    let told = |node: NodeId, by: NodeId, knows: Time| {
        let spans = world.spans(now, |moment| moment.places[node.index()].group.contains(by));
        let long = spans.into_iter().map(|(from, until)| (from.max(knows) + wait, until));
        long.filter(|(at, until)| at <= until).map(|(at, _)| at).fold(now, Time::min)
    };
    let (team, listed) =
        (setup.team.everyone(), |node| world.listed_since(&setup.team, node, newer).min(now));
    // The newcomer and later ones list it from their files, and have the roster only from a teammate.
    let has_roster = |node: NodeId| match node < newer {
        true => listed(node),
        false => team.iter().take(newer.index()).map(|by| told(node, by, listed(by))).fold(now, Time::min),
    };
    team.iter().map(|by| told(older, by, has_roster(by))).fold(listed(older), Time::min)
}
