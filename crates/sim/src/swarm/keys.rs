//! Changes the team's key in the middle of a case of another focus.

use rille_scenario::Scenario;

use super::draw::Draw;

impl Draw {
    /// Each node gets the new key at a time of its own. In most cases all get it, and then forget the old one in the same way.
    pub fn change_of_key(&mut self, case: &Scenario) {
        let end = case.duration.as_secs_f64();
        let (all_have_it, is_finished) = (self.uniform(0.0..=end - 0.1), self.chance(0.7));
        for node in 0..case.nodes.len() {
            let (gets, forgets) = (self.uniform(0.0..=all_have_it), self.uniform(all_have_it + 0.01..=end));
            if is_finished || self.chance(0.7) {
                self.fault_table(gets, node, "change-key", 0.0);
            }
            if is_finished {
                self.fault_table(forgets, node, "end-key", 0.0);
            }
        }
    }
}
