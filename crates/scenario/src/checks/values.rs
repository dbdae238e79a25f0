//! Checks of single values. Each takes the value's key, so that a mistake can be found in the file.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::time::Duration;

use rille_types::{DurationText, Mistake, NodeId, NodeSet, Team, Time, TypeId};

const LONGEST: Duration = Duration::from_secs(366 * 86_400);
/// The real rates that a radio or a link may have.
pub const RATES: RangeInclusive<u64> = 100..=10_000_000_000;

/// Checks each entry of the array at `key`.
pub fn each<Table, Value>(
    key: &str,
    tables: &[Table],
    check: impl Fn(&Table) -> Result<Value, Mistake>,
) -> Result<Vec<Value>, Mistake> {
    let check =
        |(index, table)| check(table).map_err(|mistake| mistake.within(format_args!("{key}.{index}")));
    tables.iter().enumerate().map(check).collect()
}

pub fn within<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Result<T, Mistake> {
    if range.contains(&value) {
        return Ok(value);
    }
    let fix = format!("give a value from {} to {}", range.start(), range.end());
    Err(Mistake::new(key, format!("`{key}` cannot be {value}"), fix))
}

pub fn length(key: &str, value: DurationText) -> Result<Duration, Mistake> {
    if value.0 > LONGEST {
        return Err(Mistake::new(key, format!("`{key}` is longer than a year"), "give a shorter time"));
    }
    Ok(value.0)
}

/// A length that makes the clock move.
pub fn period(key: &str, value: DurationText) -> Result<Duration, Mistake> {
    if value.0 < Duration::from_micros(10) {
        return Err(Mistake::new(key, format!("`{key}` cannot be {value}"), "give at least \"10us\""));
    }
    length(key, value)
}

pub fn instant(key: &str, value: DurationText) -> Result<Time, Mistake> {
    Ok(Time::ZERO + length(key, value)?)
}

pub fn node(team: &Team, key: &str, name: &str) -> Result<NodeId, Mistake> {
    team.node_id(name).ok_or_else(|| {
        Mistake::new(
            key,
            format!("no node is named {name:?}"),
            format!("name one of {}", team.nodes.join(", ")),
        )
    })
}

pub fn type_id(team: &Team, key: &str, name: &str) -> Result<TypeId, Mistake> {
    team.type_id(name).ok_or_else(|| {
        Mistake::new(key, format!("no type is named {name:?}"), "name one of the [[type]] tables, or add one")
    })
}

pub fn nodes(team: &Team, key: &str, names: &[String]) -> Result<NodeSet, Mistake> {
    names.iter().map(|name| node(team, key, name)).collect()
}
