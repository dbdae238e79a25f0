//! While there is bulk to send, the channel is used, and by everybody.

use crate::common::*;
use rille_types::NodeId;

#[test]
fn a_hub_that_runs_dry_hands_the_channel_to_the_node_that_feeds_it() {
    let star = scenario(
        "habcd",
        r#"duration = "20s"
        topology = [{ at = "0s", groups = [["h", "a"], ["h", "b"], ["h", "c"], ["h", "d"]] }]
        load = [
          { type = "pose", nodes = ["a", "b", "c"], every = "100ms", arrivals = "periodic", bytes = 56 },
          { type = "tile", nodes = ["a"], backlog = 100, bytes = 30000 },
        ]"#,
    );
    let report = play(&star);
    assert!(report.air.busy_share > 0.85, "{report}");
}

#[test]
fn groups_that_never_hear_each_other_both_get_air() {
    let apart = scenario(
        "abcdefgh",
        r#"duration = "60s"
        topology = [{ at = "0s", groups = [["a", "b", "c", "d"], ["e", "f", "g", "h"]] }]
        load = [
          { type = "pose", nodes = ["c", "d", "e", "f", "g", "h"], every = "100ms", arrivals = "periodic", bytes = 56 },
          { type = "tile", nodes = ["c", "d", "e", "f", "g", "h"], backlog = 100, bytes = 30000 },
        ]"#,
    );
    let mut simulation = start(&apart);
    let mut received_by = |second| {
        simulation.run_until(seconds(second));
        [0, 7].map(|node| simulation.status(NodeId(node)).unwrap().counters.bulk_useful)
    };
    let (early, late) = (received_by(40), received_by(59));
    let [first, second] = [0, 1].map(|group| late[group] - early[group]);
    assert!(first * 3 > second && second * 3 > first, "{first} and {second} bytes");
}

#[test]
fn no_pose_is_late_when_a_busy_team_splits_into_pairs() {
    let meetings = (0..5).map(|meeting| {
        format!(
            r#"{{ at = "{}s", groups = [["a", "b", "c", "d", "e", "f", "g", "h"]] }},
            {{ at = "{}s", groups = [["a", "b"], ["c", "d"], ["e", "f"], ["g", "h"]] }},"#,
            meeting * 12,
            meeting * 12 + 8
        )
    });
    let body = format!(
        r#"duration = "60s"
        topology = [{}]
        load = [
          {{ type = "pose", nodes = ["a", "c", "d", "e", "g", "h"], every = "100ms", arrivals = "periodic", bytes = 56 }},
          {{ type = "tile", nodes = ["a", "c", "e", "g"], backlog = 100, bytes = 30000 }},
        ]"#,
        meetings.collect::<String>()
    );
    let report = play(&scenario("abcdefgh", &body));
    assert!(report.air.busy_share > 0.85, "{report}");
}

#[test]
fn small_values_between_superseded_ones_keep_the_channel_busy() {
    let churn = scenario(
        "abcdef",
        r#"duration = "15s"
        [[load]]
        type = "overview"
        nodes = ["a", "b", "c", "d"]
        every = "5ms"
        bytes = [40, 200]
        keys = 5000
        zipf = 0.9
        backlog = 2000"#,
    );
    let report = play(&churn);
    assert!(report.air.busy_share > 0.85 && report.delivered_share > 0.7, "{report}");
}

#[test]
fn senders_do_not_fill_their_radios_during_an_outage() {
    let everybody = r#"["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o", "p"]"#;
    let body = format!(
        r#"duration = "60s"
        radio = {{ rate_bps = 500_000, mtu = 576 }}
        outages = {{ up = 0.4, mean_up = "3s" }}
        load = [{{ type = "tile", nodes = {everybody}, backlog = 20, bytes = 30000 }}]"#
    );
    let report = play(&scenario("abcdefghijklmnop", &body));
    assert!(report.air.busy_share > 0.75 && report.air.queue_drops == 0, "{report}");
}

#[test]
fn teammates_that_are_short_of_room_are_sent_only_what_they_can_take() {
    let cramped = scenario(
        "abc",
        r#"duration = "60s"
        disk_budget = "4 MiB"
        topology = [{ at = "0s", groups = [] }, { at = "30s" }]
        load = [{ type = "tile", nodes = ["a", "b", "c"], every = "50ms", bytes = 10000, until = "30s" }]"#,
    );
    let account = play(&cramped).air.account;
    assert!(account.useful > 0.65, "{account:?}");
}

/// Poses are lost here all the time, and their repeats must not keep the map off the air.
#[test]
fn a_poor_radio_still_carries_bulk() {
    for radio in ["loss = 0.3", "loss_burst = 2.0", "loss_burst = 3.0"] {
        let body = format!(
            r#"duration = "30s"
            radio = {{ {radio} }}
            load = [
              {{ type = "pose", nodes = ["a", "b", "c", "d"], every = "100ms", arrivals = "periodic", bytes = 56 }},
              {{ type = "tile", nodes = ["a", "b", "c", "d"], backlog = 100, bytes = 30000 }},
            ]"#
        );
        let report = play(&scenario("abcdef", &body));
        assert!(report.air.account.useful > 0.4, "{report}");
    }
}

#[test]
fn a_lone_sender_among_idle_teammates_keeps_a_fast_lossy_channel_busy() {
    let body = r#"
        duration = "10s"
        settle = "0s"
        radio = { rate_bps = 20000000, frame_overhead_us = 100 }
        load = [{ type = "tile", nodes = ["b"], bytes = 20000, backlog = 1200 }]"#;
    let report = play(&scenario("abcdefgh", body));
    assert!(report.air.busy_share > 0.75, "{report}");
}

/// No two neighbours have a helper here, and each hears three of the five others.
#[test]
fn missed_poses_leave_time_for_a_long_wait_on_a_busy_channel() {
    let crossed = scenario(
        "abcdef",
        r#"duration = "60s"
        topology = [{ at = "0s", groups = [
          ["a", "b"], ["a", "d"], ["a", "f"], ["c", "b"], ["c", "d"], ["c", "f"], ["e", "b"], ["e", "d"], ["e", "f"],
        ] }]
        load = [
          { type = "pose", nodes = ["a", "b", "c", "d", "e", "f"], every = "100ms", arrivals = "periodic", bytes = 56 },
          { type = "tile", nodes = ["a", "c", "e"], backlog = 100, bytes = 30000 },
        ]"#,
    );
    let report = play(&crossed);
    // Home frames alone, one a round at 10% loss, bring all but a thousandth in about 295 ms.
    assert!(report.urgent.delay_ms.p999.is_some_and(|millis| millis < 275.0), "{report}");
    assert!(report.air.busy_share > 0.95, "{report}");
}
