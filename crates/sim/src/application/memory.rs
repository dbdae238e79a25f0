//! What an application remembers of what it has seen. It survives everything but a wipe.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use rand::Rng;
use rille_core::{Floor, RecordId, Token, Values};
use rille_types::{BootId, NodeId, Policy, Team, TypeId, prefix_in};

/// The versions seen of one origin's value of one key.
#[derive(Clone, Copy)]
struct Seen {
    origin: NodeId,
    /// In any way: a receipt, a read or the subscription.
    highest: u64,
    /// In the subscription.
    delivered: u64,
}

pub struct Memory {
    /// How far the subscription has been read.
    pub token: Token,
    /// For each type that has values, each key in the order in which it was first seen.
    values: Vec<IndexMap<String, Vec<Seen>, foldhash::fast::FixedState>>,
    /// The highest deletion of each prefix. It presents no floor for those, and keeps the floors under them, which the node must meet.
    prefixes: BTreeMap<(TypeId, String), u64>,
}

impl Memory {
    pub fn new(types: usize, token: Token) -> Self {
        Self { token, values: vec![IndexMap::default(); types], prefixes: BTreeMap::new() }
    }

    pub fn lose_floors(&mut self) {
        self.values.iter_mut().flat_map(IndexMap::values_mut).for_each(Vec::clear);
        self.prefixes.clear();
    }

    /// Notes a version, and whether it was the subscription that gave it.
    pub fn see(&mut self, id: RecordId, key: &str, version: u64, delivered: bool) {
        if let Some(prefix) = prefix_in(key) {
            let highest = self.prefixes.entry((id.kind, prefix.to_owned())).or_default();
            return *highest = version.max(*highest);
        }
        let keys = &mut self.values[id.kind.index()];
        let index = keys.get_index_of(key).unwrap_or_else(|| keys.insert_full(key.to_owned(), Vec::new()).0);
        let origins = &mut keys[index];
        let index = origins.iter().position(|seen| seen.origin == id.origin).unwrap_or_else(|| {
            origins.push(Seen { origin: id.origin, highest: 0, delivered: 0 });
            origins.len() - 1
        });
        let seen = &mut origins[index];
        seen.highest = seen.highest.max(version);
        if delivered {
            seen.delivered = seen.delivered.max(version);
        }
    }

    /// Notes the answer of a read or a want.
    pub fn see_values(&mut self, values: &Values) {
        values.records.iter().for_each(|record| self.see(record.id, &record.key, record.version, false));
        values.deletions.iter().for_each(|it| self.see(it.id, &it.key, it.version, false));
    }

    pub fn keys(&self, kind: TypeId) -> impl Iterator<Item = &str> {
        self.values[kind.index()].keys().map(String::as_str)
    }

    /// What a read of this key must not fall below.
    pub fn read_floors(&self, kind: TypeId, key: &str) -> Vec<Floor> {
        let floor =
            |seen: &Seen| Floor { kind, key: key.to_owned(), origin: seen.origin, version: seen.highest };
        self.origins(kind, key).iter().map(floor).collect()
    }

    /// What a write of this key must beat. It may stand for a prefix.
    pub fn highest(&self, kind: TypeId, key: &str) -> u64 {
        let is_under = |other: &str| prefix_in(key).is_some_and(|prefix| other.starts_with(prefix));
        let deleted = self
            .prefixes
            .iter()
            .filter(|((of, prefix), _)| *of == kind && (key.starts_with(prefix) || is_under(prefix)));
        let under = prefix_in(key).into_iter().flat_map(|_| self.keys(kind)).filter(|other| is_under(other));
        let seen = under.chain([key]).flat_map(|key| self.origins(kind, key)).map(|seen| seen.highest);
        seen.chain(deleted.map(|(_, version)| *version)).max().unwrap_or(0)
    }

    /// What a subscription must stay above. A version that only a read or a receipt has shown is still due.
    pub fn subscription_floors(&self, team: &Team) -> Vec<Floor> {
        let mut floors = Vec::new();
        for kind in team.type_ids().filter(|kind| team.types[kind.index()].policy == Policy::Latest) {
            for (key, origins) in &self.values[kind.index()] {
                floors.extend(origins.iter().map(|seen| {
                    let version = seen.delivered.max(seen.highest.saturating_sub(1));
                    Floor { kind, key: key.clone(), origin: seen.origin, version }
                }));
            }
        }
        floors
    }

    /// A key that is known to have had a value.
    pub fn draw_key(&self, kind: TypeId, rng: &mut impl Rng) -> Option<&str> {
        let keys = &self.values[kind.index()];
        keys.get_index(rng.random_range(0..keys.len().max(1))).map(|(key, _)| key.as_str())
    }

    fn origins(&self, kind: TypeId, key: &str) -> &[Seen] {
        self.values[kind.index()].get(key).map_or(&[], Vec::as_slice)
    }
}

/// The furthest place reached in each boot of each stream. Unlike a token, it never forgets a boot.
#[derive(Clone, Default)]
pub struct Progress(BTreeMap<(TypeId, NodeId, BootId), u64>);

impl Progress {
    pub fn of(token: &Token) -> Self {
        Self(token.0.iter().map(|(&run, mark)| (run, mark.seq)).collect())
    }

    pub fn has_passed(&self, place: RecordId) -> bool {
        self.0.get(&(place.kind, place.origin, place.boot)).is_some_and(|&seq| place.seq <= seq)
    }

    pub fn reach(&mut self, place: RecordId) {
        let furthest = self.0.entry((place.kind, place.origin, place.boot)).or_default();
        *furthest = place.seq.max(*furthest);
    }
}
