//! Without broadcast, bulk uses the channel well and makes no time-sensitive record late.

use crate::common::*;

#[test]
fn bulk_for_a_node_that_has_left_does_not_pile_up_in_the_radio() {
    let body = r#"
        duration = "60s"
        radio = { broadcast = false, rate_bps = 2_000_000, unicast_retries = 4 }
        outages = { scope = "link", up = 0.7, mean_up = "5s" }
        load = [
          { type = "warning", nodes = ["a", "b"], every = "500ms", bytes = 30 },
          { type = "tile", nodes = ["a"], backlog = 500, bytes = 20_000 },
        ]"#;
    for seed in 1..=10 {
        assert!(play(&scenario("abcde", &format!("seed = {seed}\n{body}"))).urgent.count > 400);
    }
}

#[test]
fn teammates_do_not_repeat_what_the_origin_sends() {
    let body = r#"
        duration = "60s"
        radio = { broadcast = false }
        load = [{ type = "tile", nodes = ["a", "b"], backlog = 200, bytes = 20_000 }]"#;
    let account = play(&scenario("abcdef", body)).air.account;
    assert!(account.duplicate < 0.01 && account.useful > 0.6, "{account:?}");
}

#[test]
fn bulk_leaves_time_for_the_many_copies_of_a_record() {
    let body = r#"
        duration = "60s"
        radio = { broadcast = false, damage = 0.1 }
        load = [
          { type = "warning", nodes = ["a"], every = "1s", bytes = 30 },
          { type = "tile", nodes = ["b", "c"], backlog = 100, bytes = 20_000 },
        ]"#;
    for seed in 1..=4 {
        assert!(play(&scenario("abcdefghij", &format!("seed = {seed}\n{body}"))).urgent.count > 300);
    }
}

#[test]
fn tries_do_not_feed_the_collisions_of_a_crowded_channel() {
    let body = r#"
        duration = "40s"
        check_deadline = false
        radio = { broadcast = false, rate_bps = 400_000, loss = 0, unicast_retries = 0, access = "carrier-sense" }
        load = [{ type = "warning", nodes = ["a", "b", "c", "d", "e", "f"], every = "240ms", bytes = 15 }]"#;
    let late =
        [1, 2, 3].map(|seed| play(&scenario("abcdefgh", &format!("seed = {seed}\n{body}"))).urgent.late);
    // Of 21,000. Without a gap for the crowd, 1,100 are late.
    assert!(late.iter().sum::<u64>() < 800, "{late:?}");
}

#[test]
fn relays_do_not_wait_for_an_origin_whose_link_is_far_worse() {
    let settle = |seed| {
        let body = format!(
            r#"seed = {seed}
            duration = "20s"
            settle = "300s"
            radio = {{ loss = 0.0, broadcast = false, unicast_retries = 0 }}
            topology = [{{ loss = [{{ between = ["a", "d"], loss = 0.8 }}] }}]
            load = [{{ type = "overview", nodes = ["a"], from = "5s", every = "1s", arrivals = "periodic", bytes = 100000 }}]"#
        );
        play(&scenario("abcd", &body)).settle_s
    };
    let times = [1, 2, 3, 4, 5, 6, 7, 8].map(settle);
    assert!(times.iter().sum::<f64>() / 8.0 < 70.0, "{times:?}");
}

#[test]
fn idle_nodes_on_a_slow_radio_meet_within_six_seconds() {
    let body = r#"
        duration = "80s"
        radio = { broadcast = false, rate_bps = 100_000, loss = 0 }
        topology = [
          { lines = [["a", "b", "c", "d", "e", "f", "g", "h"]] },
          { at = "60s", lines = [["a", "c", "e", "g", "b", "d", "f", "h"]] },
        ]"#;
    let mut simulation = start(&scenario("abcdefgh", body));
    simulation.run_until(seconds(66));
    for pair in [0, 2, 4, 6, 1, 3, 5, 7].map(rille_types::NodeId).windows(2) {
        let peers = simulation.status(pair[0]).unwrap().peers;
        assert!(peers.iter().any(|peer| peer.node == pair[1] && peer.last_heard.is_some()), "{pair:?}");
    }
}
