//! Deletes prefixes in the middle of a case of another focus.

use rand::Rng;
use rand::seq::IteratorRandom;
use rille_scenario::Scenario;

use super::Focus;
use super::contacts::QUIET;
use super::draw::Draw;

impl Draw {
    pub fn focus_for_prefixes(&mut self) -> Focus {
        use Focus::*;
        self.one_of([
            Everything, Disks, Disks, Disks, Contacts, Contacts, Room, Conflicts, Roles, Guests, Full, Radios,
        ])
    }

    /// Some deletions come at any time, and some just after a fault, while their node may be holding its writes.
    /// `text` is the case's file.
    pub fn prefixes(&mut self, case: &Scenario, text: &str) {
        let is_compared = text.contains("\"compare\"") || text.contains("\"drained\"");
        let end = (case.duration.as_secs_f64() - if is_compared { QUIET } else { 0.1 }).max(0.0);
        let mut deletions = Vec::new();
        for _ in 0..self.rng.random_range(1..=16) {
            let node = case.readers().iter().choose(&mut self.rng);
            deletions.extend(node.map(|node| (self.uniform(0.0..=end), node)));
        }
        for fault in &case.faults {
            let at = (fault.at + fault.length - rille_types::Time::ZERO).as_secs_f64()
                + self.any_scale(0.002..=3.0);
            if self.chance(0.3) && at < end && case.readers().contains(fault.node) {
                deletions.push((at, fault.node));
            }
        }
        deletions.into_iter().for_each(|(at, node)| self.fault_table(at, node.index(), "delete-prefix", 0.0));
    }
}
