//! Finds the values here that a teammate wants and that the way to it lacks, and puts them in order.
//!
//! Keys come first, each in the turn in which it was found, so a busy key holds up no other. Prefixes follow, the newest value
//! first. A prefix may cover millions of keys, so it is read a few pages at a time, and only the first values in that order are kept.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use rille_store::Current;
use rille_store::values::tombstone::tombstone_key;
use rille_types::{NodeId, Time, TypeId};
use rille_wire::{Keys, Wanted};

use super::{Asker, NextHops};
use crate::{Bulk, Context};

/// The keys that one step reads, which takes about a millisecond.
pub const STEP_KEYS: usize = 2000;
/// The most values that are kept in line. When they run out the search starts again.
const MOST_FOUND: usize = 2000;
/// It also starts again after this long, and this much more for each key that it has read, which keeps it under 1% of a core.
/// That finds the values that a neighbour has lost, or has made room for.
pub const REST: Duration = Duration::from_secs(1);
pub const REST_A_KEY: Duration = Duration::from_micros(100);
/// The turn of the values that only a prefix names.
pub const LAST_TURN: u64 = u64::MAX;

#[derive(Default)]
pub struct Lookup {
    wanted: Vec<Wanted>,
    /// What is left to read.
    unread: VecDeque<(TypeId, Keys)>,
    again_at: Time,
    /// The next to be sent comes last.
    found: Vec<Found>,
    has_more: bool,
    turns: u64,
}

pub struct Found {
    /// The record's type, key and origin.
    name: (TypeId, String, NodeId),
    pub turn: u64,
    pub value: Current,
}

impl Lookup {
    pub fn is_under_way(&self) -> bool {
        !self.unread.is_empty()
    }

    pub fn has_found(&self) -> bool {
        !self.found.is_empty()
    }

    /// The bytes of the next few values.
    pub fn waiting_bytes(&self) -> u64 {
        self.found.iter().rev().take(100).map(|found| found.value.end - found.value.start).sum()
    }

    /// Takes the next value, unless one of the turn `begun` goes first.
    pub fn take_before(&mut self, begun: Option<u64>) -> Option<Found> {
        self.found.pop_if(|found| begun.is_none_or(|turn| found.turn < turn))
    }

    /// Leaves the newest version of each value, in the earliest turn of any.
    fn sort(&mut self) {
        self.found
            .sort_by(|a, b| (&a.name, Reverse(a.value.version)).cmp(&(&b.name, Reverse(b.value.version))));
        self.found.dedup_by(|older, newer| {
            newer.turn = if older.name == newer.name { newer.turn.min(older.turn) } else { newer.turn };
            older.name == newer.name
        });
        self.found.sort_by_key(|found| (Reverse(found.turn), found.value.version, found.value.end));
        self.has_more |= self.found.drain(..self.found.len().saturating_sub(MOST_FOUND)).count() > 0;
    }
}

impl Bulk {
    /// Makes one step of the search for `node`.
    pub(super) fn look_up(
        &self,
        cx: &Context,
        node: NodeId,
        Asker { way, lookup, sought, newest, .. }: &mut Asker,
        wanted: &[Wanted],
        changes: &[(TypeId, String)],
    ) {
        let schema = &cx.store.schema;
        let kind_of = |it: &Wanted| schema.team.type_id(&it.kind).filter(|kind| schema.is_bulk_latest(*kind));
        let wants = || wanted.iter().filter_map(|wanted| Some((kind_of(wanted)?, wanted)));
        let has_moved = std::mem::replace(way, NextHops::to(cx, node)) != *way;
        let is_new = lookup.wanted != wanted;
        if is_new {
            *newest = (0, 0);
            *lookup = Lookup { wanted: wanted.into(), turns: lookup.turns, ..Lookup::default() };
            sought.retain(|it| {
                wants()
                    .any(|(kind, wanted)| kind == cx.store[it.place.run].name.kind && wanted.covers(&it.key))
            });
        }
        let is_due = lookup.again_at <= cx.now || lookup.has_more && lookup.found.len() < MOST_FOUND / 2;
        if is_new || !lookup.is_under_way() && (is_due || has_moved) {
            lookup.unread = wants().flat_map(|(kind, it)| it.reads().map(move |keys| (kind, keys))).collect();
            (lookup.again_at, lookup.has_more) = (cx.now + REST, false);
        } else if has_moved {
            lookup.again_at = Time::ZERO;
        }
        for (kind, key) in changes.iter().rev() {
            if wants().any(|(of, wanted)| of == *kind && wanted.covers(key)) {
                lookup.unread.push_front((*kind, Keys::One(key.clone())));
            }
        }
        if way.nodes.is_empty() {
            return (lookup.unread, lookup.found, lookup.has_more) = Default::default();
        }
        let (mut keys_read, before) = (0, lookup.found.len());
        while keys_read < STEP_KEYS
            && let Some((kind, keys)) = lookup.unread.pop_front()
        {
            let (page, next) = cx.store.page_with_early(kind, keys.first(), |key| keys.covers(key));
            keys_read += page.len() + 1;
            let is_named = |key| wants().any(|(of, wanted)| of == kind && wanted.keys.contains(key));
            lookup.turns += 1;
            let turn =
                if matches!(&keys, Keys::One(key) if is_named(key)) { lookup.turns } else { LAST_TURN };
            for keyed in page {
                let tombstone = keyed.tombstone.map(|value| (tombstone_key(&keyed.key), value));
                let values = keyed.values.iter().map(|value| (keyed.key.clone(), *value)).chain(tombstone);
                for (key, value) in
                    values.filter(|(_, it)| !self.takers(cx, node, *way, it.place()).is_empty())
                {
                    lookup.found.push(Found {
                        name: (kind, key, cx.store[value.run].name.origin),
                        turn,
                        value,
                    });
                }
            }
            lookup.unread.extend(keys.from(next).map(|keys| (kind, keys)));
        }
        lookup.again_at += REST_A_KEY * keys_read as u32;
        if lookup.found.len() > before {
            lookup.sort();
        }
    }
}

impl Found {
    /// The application's key.
    pub fn into_key(self) -> String {
        rille_wire::key::plain_key(&self.name.1).to_owned()
    }
}
