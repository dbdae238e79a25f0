//! A checked `[[want]]` entry.

use std::ops::Range;
use std::time::Duration;

use rille_types::{NodeId, Time, TypeId};

/// A node's application needs some values of a bulk `latest` type.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedWant {
    /// When it does.
    pub window: Range<Time>,
    /// The asker.
    pub node: NodeId,
    /// The type.
    pub kind: TypeId,
    /// The writer of the values that are timed.
    pub of: NodeId,
    /// Their keys.
    pub keys: Vec<String>,
    /// What it asks for in place of those keys.
    pub prefix: Option<String>,
    /// A longer wait is a violation.
    pub within: Option<Duration>,
}

impl PlannedWant {
    /// The keys and the prefixes to ask for.
    pub fn request(&self) -> (Vec<String>, Vec<String>) {
        match &self.prefix {
            Some(prefix) => (Vec::new(), vec![prefix.clone()]),
            None => (self.keys.clone(), Vec::new()),
        }
    }

    /// Whether that request names a key.
    pub fn covers(&self, key: &str) -> bool {
        match &self.prefix {
            Some(prefix) => key.starts_with(prefix),
            None => self.keys.iter().any(|one| one == key),
        }
    }
}
