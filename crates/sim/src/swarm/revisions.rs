//! Has operators apply revisions in the middle of a case of another focus.

use rille_scenario::Scenario;

use super::draw::Draw;

impl Draw {
    /// Some come from two operators at once.
    pub fn revisions(&mut self, case: &Scenario) {
        for _ in 0..self.one_of([1, 2, 4]) {
            let at = self.uniform(0.0..=case.duration.as_secs_f64() - 0.1);
            for _ in 0..self.one_of([1, 1, 2]) {
                let node = self.uniform(0.0..=case.team.founders().len() as f64 - 0.01) as usize;
                self.fault_table(at, node, "revise", 0.0);
            }
        }
    }
}
