//! The checks of nodes and of the radio, which team files and scenario files share.

use crate::{MAX_NODES, Mistake, Radio};

/// The longest name of a node or a type.
pub const MAX_NAME_BYTES: usize = 64;
/// The protocol needs packets of this size.
pub(crate) const LEAST_MTU: usize = 250;

/// Checks the names of a file's `[[node]]` tables.
pub fn check_nodes(names: &[String]) -> Result<(), Mistake> {
    if !(2..=MAX_NODES).contains(&names.len()) {
        let cause = format!("a team has 2 to {MAX_NODES} nodes, and this one has {}", names.len());
        let fix = "give each node one [[node]] table, and split a larger team";
        return Err(Mistake::new(format!("node.{MAX_NODES}"), cause, fix));
    }
    check_names("node", names.iter().map(String::as_str))?;
    // A node's name also names its directory.
    match names.iter().position(|name| name.contains('/') || name == "." || name == "..") {
        Some(index) => {
            let cause = format!("{:?} cannot be the name of a directory", names[index]);
            Err(Mistake::new(format!("node.{index}.name"), cause, "choose a name without `/`"))
        }
        None => Ok(()),
    }
}

/// Checks the `name` of each of the tables called `table`.
pub(crate) fn check_names<'a>(table: &str, names: impl Iterator<Item = &'a str>) -> Result<(), Mistake> {
    let mut seen = Vec::new();
    for (index, name) in names.enumerate() {
        let cause = if name.trim().is_empty() {
            format!("a {table}'s name is empty")
        } else if name.len() > MAX_NAME_BYTES {
            format!("a {table}'s name has {} bytes", name.len())
        } else if name.contains(char::is_control) {
            format!("the name {name:?} has a control character")
        } else if seen.contains(&name) {
            format!("two {table}s are named {name:?}")
        } else {
            seen.push(name);
            continue;
        };
        let fix = format!("give each {table} a name of its own, of 1 to {MAX_NAME_BYTES} bytes on one line");
        return Err(Mistake::new(format!("{table}.{index}.name"), cause, fix));
    }
    Ok(())
}

/// Checks the figures of a file's `[radio]` table.
pub fn check_radio(radio: &Radio) -> Result<(), Mistake> {
    if !(LEAST_MTU..=1500).contains(&radio.mtu) {
        let cause = format!("an MTU of {} is not supported", radio.mtu);
        return Err(Mistake::new("radio.mtu", cause, "give the largest IP packet, from 250 to 1500 bytes"));
    }
    if !(10_000..=10_000_000_000).contains(&radio.rate_bps) {
        let cause = format!("a rate of {} bits a second is not supported", radio.rate_bps);
        let fix = "give bits a second, from 10_000 to 10_000_000_000: 1 Mbps is 1_000_000";
        return Err(Mistake::new("radio.rate_bps", cause, fix));
    }
    Ok(())
}

/// The `disk_faults` of a team of `size` that does not state it: two, or as many as it can survive.
pub fn default_disk_faults(size: usize) -> usize {
    2.min(size / 2)
}
