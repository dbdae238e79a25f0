//! The plan that a scenario stands for.

use rille_scenario::{Scenario, builtin_names};

#[test]
fn every_builtin_scenario_loads() {
    for name in builtin_names() {
        assert_eq!(Scenario::load(name).unwrap().name, name);
    }
}
