//! Teams of two that are apart, in which boots, keys or waits have piled up on node 0.

use std::time::Duration;

use rille_core::Receipt;
use rille_types::{Policy, TypeDef, TypeId, Urgency, UrgentLimits};

use crate::team::*;

pub const SIGHTING: TypeId = TypeId(3);
pub const ALARM: TypeId = TypeId(4);

pub fn write_keys(script: &mut Script, kind: TypeId, count: usize) -> Vec<Receipt> {
    let keys: Vec<_> = (0..count).map(|number| format!("{number:06}")).collect();
    let records: Vec<_> = keys.iter().map(|key| (&**key, &b"value"[..])).collect();
    script.write_all(0, kind, &records).unwrap()
}

/// With time-sensitive types that live for an hour.
pub fn with_lasting_types() -> Script {
    let mut script = Script::new(2, None);
    let limits = UrgentLimits::new(Duration::from_secs(3600), None, Some(1e6), &script.team.radio);
    for (name, policy) in [("sighting", Policy::Latest), ("alarm", Policy::All)] {
        let kind = TypeDef::plain(name, policy, Urgency::TimeSensitive);
        script.team.types.push(TypeDef { limits: Some(limits), ..kind });
    }
    (0..2).for_each(|node| script.restart(node));
    script.in_range.fill(false);
    script
}

/// With a record from each boot. Without teammates to vouch for its chain, a token keeps a mark for each.
pub fn after_boots(boots: u32) -> Script {
    let mut script = Script::new(2, None);
    script.in_range.fill(false);
    for _ in 0..boots {
        script.restart(0);
        script.write(0, ALL, "", b"record");
    }
    script
}

pub fn full_with_local_keys(keys: usize) -> Script {
    let mut script = Script::new(2, BUDGET);
    script.in_range.fill(false);
    write_keys(&mut script, NONE, keys);
    script.fill(0);
    script.run(2);
    script
}

/// With so many `calls` waiting for each of the `records`. Also returns the first receipt.
pub fn with_waits(kind: TypeId, records: usize, calls: usize) -> (Script, Receipt) {
    let mut script = with_lasting_types();
    let receipts = write_keys(&mut script, kind, records);
    for receipt in receipts.iter().cycle().take(records * calls) {
        script.nodes[0].wait_replicated(script.now, receipt.clone()).unwrap();
    }
    (script, receipts[0].clone())
}
