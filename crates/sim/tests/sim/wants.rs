//! Wanted values come within their limits, and the backlog keeps moving.

use rille_scenario::Scenario;

use crate::common::{play, scenario};

fn meets_every_limit(name: &str) {
    let report = play(&Scenario::load(name).unwrap());
    assert!(
        report.wants.len() == 6 && report.wants.iter().all(|want| want.values > 0 && want.seconds.is_some()),
        "{report}"
    );
}

#[test]
fn in_range() {
    meets_every_limit("wants");
}

#[test]
fn over_relays() {
    meets_every_limit("wants-tube");
}

#[test]
fn the_backlog_keeps_a_tenth_under_a_standing_want() {
    for broadcast in [true, false] {
        let body = format!(
            r#"duration = "60s"
            radio = {{ broadcast = {broadcast} }}
            load = [{{ type = "overview", nodes = ["a"], bytes = 20000, versions = 1, backlog = 800 }}]
            "#
        );
        let want = r#"want = [{ at = "0s", for = "60s", node = "b", type = "overview", of = "a", prefix = true, keys = [600, 799] }]"#;
        let [without, with] = [body.clone(), body + want].map(|body| play(&scenario("abc", &body)));
        assert!(with.wants[0].seconds.is_some(), "{with}");
        let share = with.delivered_share / without.delivered_share;
        assert!((0.07..0.25).contains(&share), "{share} with broadcast = {broadcast}");
    }
}

#[test]
fn values_take_the_mesh_when_the_shortest_way_does_not_carry_them() {
    let body = r#"duration = "40s"
        radios.modem = { rate_bps = 57600, types = ["finding"] }
        topology = [{ lines = [["a", "b", "c", "d"]] }]
        load = [{ type = "overview", nodes = ["a"], bytes = 20000, versions = 1, backlog = 800 }]
        want = [{ at = "20s", for = "20s", node = "d", type = "overview", of = "a", keys = [700, 700] }]"#;
    let report = play(&scenario("abcd", body));
    assert!(report.wants[0].seconds.is_some(), "{report}");
}
