//! Every hold of time-sensitive values that is known to have ended. Neighbours pass them on with the team's epoch.
//!
//! None is dropped, because an image from within a hold can be put back at any time.

use rille_log::Log;
use rille_types::NodeId;
use rille_wire::EndedHold;

use crate::table;

#[derive(Default)]
pub struct EndedHolds {
    /// In the order of their coming.
    holds: Vec<EndedHold>,
    /// How many of them are in a commit.
    saved: usize,
    digest: u32,
}

impl EndedHolds {
    pub(super) fn load(log: &Log) -> Self {
        let mut ended = Self::default();
        for (key, _) in table::tagged(log, table::STANDING) {
            if let [node, name @ ..] = key
                && let Ok(name) = name.try_into()
            {
                ended.learn(EndedHold { node: NodeId(*node), name: u32::from_be_bytes(name) });
            }
        }
        Self { saved: ended.holds.len(), ..ended }
    }

    pub(super) fn save(&mut self, log: &mut Log) {
        for EndedHold { node, name } in &self.holds[self.saved..] {
            log.put(&[&[table::STANDING, node.0][..], &name.to_be_bytes()].concat(), &[]);
        }
        self.saved = self.holds.len();
    }

    pub(super) fn is_unsaved(&self) -> bool {
        self.saved < self.holds.len()
    }

    pub fn learn(&mut self, hold: EndedHold) {
        if !self.holds.contains(&hold) {
            let bytes = [&[hold.node.0][..], &hold.name.to_be_bytes()].concat();
            self.digest = self.digest.wrapping_add(xxhash_rust::xxh3::xxh3_64(&bytes) as u32);
            self.holds.push(hold);
        }
    }

    /// The newest is the last.
    pub fn all(&self) -> &[EndedHold] {
        &self.holds
    }

    /// The same on nodes that know the same ones, and 0 for none.
    pub fn digest(&self) -> u32 {
        self.digest
    }
}
