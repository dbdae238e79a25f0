//! Time-sensitive records arrive within 500 ms where that takes more than a repeat or two. Most cases are played with their rate declared, and on `"auto"`.

use rille_check::Report;

use crate::common::*;

/// The `body` of a scenario, and the same with the default rate.
fn both_rates(body: &str) -> [String; 2] {
    let measured = match body.contains("radio = {") {
        true => body.replace("radio = {", "radio = { declared = false,"),
        false => format!("radio.declared = false\n{body}"),
    };
    [body.into(), measured]
}

/// Plays both, which must keep every promise, and pass the `check`.
#[track_caller]
fn play_both(nodes: &str, body: &str, check: impl Fn(&Report) -> bool) {
    for body in both_rates(body) {
        let report = play(&scenario(nodes, &body));
        assert!(check(&report), "{body}\n{report}");
    }
}

#[test]
fn new_warnings_behind_those_that_outlived_a_one_way_cut() {
    let body = r#"
        duration = "30s"
        load = [
          { type = "warning", nodes = ["a", "b", "c", "d", "e", "f", "g"], every = "100ms", bytes = 96 },
          { type = "tile", nodes = ["b", "c"], every = "300ms", bytes = 20000 },
        ]
        topology = [
          { at = "5s", block = [{ from = "a", to = "b" }, { from = "c", to = "d" }], groups = [["a", "b", "c", "d"], ["e", "f", "g"]] },
          { at = "13s" },
        ]"#;
    play_both("abcdefg", body, |report| report.urgent.count > 5000);
}

#[test]
fn large_warnings_on_a_link_that_keeps_returning() {
    let body = r#"
        duration = "60s"
        radio = { rate_bps = 6_000_000, mtu = 600, loss = 0.2 }
        outages = { up = 0.5, mean_up = "3s" }
        load = [
          { type = "warning", nodes = ["a"], every = "100ms", arrivals = "periodic", bytes = 1200 },
          { type = "tile", nodes = ["b", "c"], every = "100ms", bytes = 20000 },
        ]"#;
    assert!(play(&scenario("abc", body)).urgent.count > 300);
}

#[test]
fn values_of_many_parts_that_are_replaced_before_all_have_arrived() {
    let body = r#"
        duration = "30s"
        radio = { rate_bps = 5_000_000, mtu = 250, loss = 0.2 }
        load = [{ type = "pose", nodes = ["a", "b"], every = "110ms", arrivals = "periodic", bytes = 3000 }]"#;
    assert!(play(&scenario("abc", body)).urgent.count > 1000);
}

#[test]
fn long_bursts_of_loss_on_a_fast_radio() {
    let body = r#"
        duration = "60s"
        radio = { rate_bps = 20_000_000, loss = 0.25, loss_burst = 6.0 }
        load = [
          { type = "pose", nodes = ["a", "b", "c"], every = "300ms", bytes = 56 },
          { type = "warning", nodes = ["a", "d"], every = "100ms", bytes = 20 },
        ]"#;
    assert!(play(&scenario("abcd", body)).urgent.count > 4000);
}

#[test]
fn senders_that_hear_only_a_hub_do_not_all_take_the_channel() {
    for seed in 1..=12 {
        let body = format!(
            r#"seed = {seed}
            duration = "2m"
            topology = [{{ groups = [["a", "b"], ["a", "c"], ["a", "d"], ["a", "e"], ["a", "f"], ["a", "g"]] }}]
            load = [
              {{ type = "pose", nodes = ["b", "c", "d", "e"], every = "100ms", arrivals = "periodic", bytes = 56 }},
              {{ type = "tile", nodes = ["b", "c", "d", "e", "f", "g"], every = "1s", bytes = 20000 }},
            ]"#
        );
        play_both("abcdefg", &body, |report| report.urgent.count > 4000);
    }
}

#[test]
fn a_replaced_value_that_is_nearly_whole_is_finished() {
    let body = r#"
        duration = "10s"
        radio = { rate_bps = 5_000_000, mtu = 250, loss = 0.2 }
        load = [{ type = "pose", nodes = ["a", "b"], every = "110ms", arrivals = "periodic", bytes = 3000 }]"#;
    let report = play(&scenario("abc", body));
    assert!(report.urgent.received_share > 0.93, "{report}");
}

#[test]
fn a_crowd_that_writes_poses_does_not_jam_the_channel() {
    let nodes = "abcdefghijklmnopqrstuvwxyzABCDEF";
    let writers: Vec<_> = nodes.chars().take(24).map(String::from).collect();
    let body = format!(
        r#"duration = "10s"
        check_deadline = false
        load = [
          {{ type = "pose", nodes = {writers:?}, from = "4s", every = "100ms", arrivals = "periodic", bytes = 56 }},
          {{ type = "finding", nodes = {writers:?}, from = "4s", every = "60ms", bytes = 80 }},
        ]"#
    );
    play_both(nodes, &body, |report| report.urgent.late * 1000 < report.urgent.count);
}

/// The late deliveries in all `seeds` at the worse of both rates, where luck alone makes a few. Every other promise must hold.
fn late_deliveries(nodes: &str, seeds: u64, body: &str) -> u64 {
    let late = |seed, body: &str| {
        let urgent = play(&scenario(nodes, &format!("seed = {seed}\ncheck_deadline = false\n{body}"))).urgent;
        assert!(urgent.count > 0);
        urgent.late
    };
    let [declared, measured] =
        both_rates(body).map(|body| (1..=seeds).map(|seed| late(seed, &body)).sum::<u64>());
    println!("{declared} are late with the rate declared, and {measured} without");
    declared.max(measured)
}

#[test]
fn others_rescue_a_neighbour_whose_link_to_the_origin_is_nearly_dead_however_busy_they_are() {
    let body = r#"
        duration = "60s"
        radio = { rate_bps = 500_000, loss = 0.0 }
        topology = [{ loss = [{ between = ["a", "b"], loss = 0.8 }] }]
        load = [
          { type = "warning", nodes = ["a"], from = "5s", every = "500ms", bytes = 56 },
          { type = "pose", nodes = ["c", "d", "e"], every = "100ms", arrivals = "periodic", bytes = 700 },
        ]"#;
    let late = late_deliveries("abcde", 8, body);
    assert!(late < 20, "{late}");
}

#[test]
fn the_last_repeats_do_not_back_off_behind_bulk() {
    let body = r#"
        duration = "3m"
        radio = { rate_bps = 250_000, loss = 0.4 }
        topology = [{ groups = [["a", "b"], ["b", "c"], ["c", "d"]] }]
        load = [
          { type = "pose", nodes = ["a", "b", "c", "d"], every = "200ms", bytes = 56 },
          { type = "tile", nodes = ["a", "b", "c", "d"], every = "1s", bytes = 20000 },
        ]"#;
    let late = late_deliveries("abcd", 16, body);
    assert!(late < 9, "{late}");
}

#[test]
fn a_writer_that_meets_a_large_team_echoes_until_it_is_heard() {
    let body = r#"
        duration = "1s"
        radio = { rate_bps = 250_000, loss = 0.25 }
        load = [{ type = "pose", nodes = ["a"], until = "100ms", every = "60ms", arrivals = "periodic", bytes = 20 }]"#;
    let late = late_deliveries("abcdefghijklmnop", 200, body);
    assert!(late < 25, "{late}");
}

#[test]
fn bulk_moves_although_a_slow_disk_puts_every_record_in_danger() {
    let body = r#"
        duration = "30s"
        check_deadline = false
        radio = { loss = 0.3, loss_burst = 1.4 }
        disk = { sync = "150ms" }
        load = [
          { type = "pose", nodes = ["a", "b", "c", "d"], every = "200ms", arrivals = "periodic", bytes = 56 },
          { type = "tile", nodes = ["a", "b"], every = "1s", bytes = 20000 },
        ]"#;
    play_both("abcd", body, |report| {
        report.delivered_share > 0.7 && report.urgent.late * 500 < report.urgent.count
    });
}

#[test]
fn a_backlog_goes_first_to_the_neighbour_that_returned_first() {
    let body = r#"
        duration = "8s"
        radio = { loss = 0.0 }
        topology = [
          { at = "3s", groups = [] },
          { at = "6s", groups = [["a", "b"]] },
          { at = "6200ms", groups = [["a", "b"], ["a", "c"]] },
          { at = "6400ms", groups = [["a", "b"], ["a", "c"], ["a", "d"]] },
        ]
        load = [{ type = "warning", nodes = ["a"], every = "50ms", arrivals = "periodic", bytes = 700 }]"#;
    assert_eq!(late_deliveries("abcd", 4, body), 0);
}

#[test]
fn teammates_that_leave_together_do_not_slow_the_retries_on_a_lossy_link() {
    let loss = r#"loss = [{ between = ["a", "b"], loss = 0.35 }]"#;
    let turn = |at| {
        format!(r#"{{ at = "{at}s", {loss} }}, {{ at = "{}s", groups = [["a", "b"]], {loss} }},"#, at + 6)
    };
    let body = format!(
        r#"duration = "600s"
        radio = {{ broadcast = false, unicast_retries = 0 }}
        load = [{{ type = "warning", nodes = ["a"], every = "100ms", arrivals = "periodic", bytes = 40 }}]
        topology = [{}]"#,
        (0..600).step_by(10).map(turn).collect::<String>()
    );
    // Such a link makes a few records late in any case, so this judges the tail.
    let p99 = |seed| {
        let mut scenario = scenario("abcde", &body);
        scenario.seed = seed;
        start(&scenario).finish().report.urgent.delay_ms.p99.unwrap()
    };
    let mean = (1..=6).map(p99).sum::<f64>() / 6.0;
    assert!(mean < 117.0, "{mean} ms");
}

/// A few are still late. Over 30 of each seed are, if the step passes for a queue.
#[test]
fn a_step_of_100_ms_in_every_links_delay_makes_few_records_late() {
    let detours = [9, 23, 37, 51].into_iter().flat_map(|at| {
        ('a'..='h').map(move |node| {
            format!(r#"{{ at = "{at}s", node = "{node}", kind = "detour", for = "5s", latency = "50ms" }},"#)
        })
    });
    let (detours, rovers) = (detours.collect::<String>(), r#"["c", "d", "e", "f", "g", "h"]"#);
    let late = [1, 2, 3, 4].map(|seed| {
        let body = format!(
            r#"seed = {seed}
            duration = "58s"
            fault = [{detours}]
            load = [
              {{ type = "tile", nodes = {rovers}, bytes = 10_000, backlog = 150 }},
              {{ type = "pose", nodes = {rovers}, every = "100ms", arrivals = "periodic", bytes = 56 }},
              {{ type = "warning", nodes = {rovers}, every = "500ms", bytes = 56 }},
            ]"#
        );
        both_rates(&body).map(|body| {
            let urgent = rille_sim::simulate(&scenario("abcdefgh", &body)).unwrap().report.urgent;
            assert!(urgent.count > 28_000, "{}", urgent.count);
            urgent.late
        })
    });
    assert!((0..2).all(|rate| late.iter().map(|late| late[rate]).sum::<u64>() < 50), "{late:?}");
}
