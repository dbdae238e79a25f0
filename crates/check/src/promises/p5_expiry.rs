//! P5: a time-sensitive record past its expiry is never delivered.

use rille_types::{NodeId, Time};

use crate::Promise;
use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::Violations;

/// `node`'s application got `entry`, from its subscription or a read. The age counts from the call to `write`.
pub fn handed_over(facts: &Facts, violations: &mut Violations, at: Time, node: NodeId, entry: &Entry) {
    let age = at - entry.write.called;
    if let Some(expiry) = facts.expiry(entry.kind).filter(|&expiry| age > expiry) {
        violations.add(Promise::P5, at, node, || {
            format!("got {} at an age of {age:?}, past its expiry of {expiry:?}", facts.describe(entry))
        });
    }
}
