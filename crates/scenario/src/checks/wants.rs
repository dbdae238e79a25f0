//! Checks a `[[want]]` table.

use rille_types::{Mistake, Policy, Team};

use super::values::{instant, length, node, period, type_id};
use crate::PlannedWant;
use crate::file::{LoadTable, WantTable};
use crate::traffic::key_prefix;

/// The most keys that a node may want at once.
const MOST_KEYS: u64 = 256;
/// The most keys that are timed under a prefix.
const MOST_TIMED: u64 = 100_000;

impl WantTable {
    pub(super) fn check(&self, team: &Team, loads: &[LoadTable]) -> Result<PlannedWant, Mistake> {
        let (kind, of) = (type_id(team, "type", &self.kind)?, node(team, "of", &self.of)?);
        let def = &team.types[kind.index()];
        if def.policy != Policy::Latest || def.limits.is_some() {
            let cause = format!("values of {:?} cannot be wanted", self.kind);
            return Err(Mistake::new("type", cause, "name a `latest` type that is not time-sensitive"));
        }
        let Some(load) = loads.iter().find(|load| load.kind == self.kind && load.nodes.contains(&self.of))
        else {
            let cause = format!("{:?} writes no {:?}", self.of, self.kind);
            return Err(Mistake::new("of", cause, "name a node of one of that type's [[load]] tables"));
        };
        let ([first, last], most) = (self.keys, if self.prefix { MOST_TIMED } else { MOST_KEYS });
        if first > last {
            return Err(Mistake::new("keys", "the first key is above the last", "write [first, last]"));
        } else if last - first >= most {
            return Err(Mistake::new("keys", format!("this want can name {most} keys"), "name fewer"));
        }
        let (at, prefix) = (instant("at", self.at)?, key_prefix(load.shared_keys, of));
        Ok(PlannedWant {
            window: at..at + period("for", self.length)?,
            node: node(team, "node", &self.node)?,
            kind,
            of,
            keys: (first..=last).map(|number| format!("{prefix}{number}")).collect(),
            prefix: self.prefix.then_some(prefix),
            within: self.within.map(|within| length("within", within)).transpose()?,
        })
    }
}
