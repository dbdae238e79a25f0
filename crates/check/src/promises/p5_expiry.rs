//! P5: a time-sensitive record past its expiry is never delivered.

use rille_types::{NodeId, Time};

use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::Violations;
use crate::{ExpiryCheck, Promise};

/// `node`'s application got `entry`, from its subscription or a read. The age counts from the call to `write`.
pub fn handed_over(
    facts: &Facts,
    violations: &mut Violations,
    (at, check): (Time, Option<ExpiryCheck>),
    node: NodeId,
    entry: &Entry,
) {
    let Some(expiry) = facts.expiry(entry.kind) else { return };
    let ExpiryCheck { resumed, passes_until } =
        check.unwrap_or(ExpiryCheck { resumed: at, passes_until: None });
    let mut ages = [("got", Some(resumed)), ("would have got", passes_until)]
        .into_iter()
        .filter_map(|(verb, time)| Some((verb, time? - entry.write.called)));
    if let Some((verb, age)) = ages.find(|&(_, age)| age > expiry) {
        violations.add(Promise::P5, at, node, || {
            format!("{verb} {} at an age of {age:?}, past its expiry of {expiry:?}", facts.describe(entry))
        });
    }
}
