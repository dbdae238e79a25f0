//! A listener that is dear to serve still gets a fair part, and a faint link takes little from the others.

use crate::common::*;

const BACKLOG: &str =
    r#"load = [{ type = "tile", nodes = ["c", "d", "e", "f"], backlog = 400, bytes = 30000 }]"#;

#[test]
fn a_listener_on_a_weak_link_keeps_up() {
    let weak =
        ["b", "c", "d", "e", "f"].map(|node| format!(r#"{{ between = ["a", "{node}"], loss = 0.3 }}"#));
    let body = format!(
        "duration = \"60s\"\n{BACKLOG}\ntopology = [{{ at = \"0s\", loss = [{}] }}]",
        weak.join(", ")
    );
    // Single seeds have ranged from 0.49 to 0.58, so the limit is for the first and the median, with a lower one for the worst.
    let mut scenario = scenario("abcdef", &body);
    let mut ratios: [f64; 9] = std::array::from_fn(|index| {
        scenario.seed = index as u64 + 1;
        let report = play(&scenario);
        report.worst_node_share / report.delivered_share
    });
    assert!(ratios[0] > 0.5, "{ratios:?}");
    ratios.sort_by(f64::total_cmp);
    assert!(ratios[4] > 0.5 && ratios[0] > 0.45, "{ratios:?}");
}

#[test]
fn a_hub_without_broadcast_passes_on_what_it_collects() {
    let star = ["b", "c", "d", "e", "f"].map(|node| format!(r#"["a", "{node}"]"#)).join(", ");
    let body = format!(
        "duration = \"60s\"\nradio = {{ broadcast = false }}\n{BACKLOG}\ntopology = [{{ at = \"0s\", groups = [{star}] }}]"
    );
    let report = play(&scenario("abcdef", &body));
    assert!(report.worst_node_share > 0.5 * report.delivered_share, "{report}");
}

#[test]
fn faint_links_beside_a_chain_cost_it_nothing() {
    let names = ["a", "b", "c", "d", "e", "f"];
    let delivered = |far_loss: f64| {
        let far = (0..6).flat_map(|left| (left + 2..6).map(move |right| (names[left], names[right])));
        let links: Vec<_> = far
            .map(|pair| format!("{{ between = [{:?}, {:?}], loss = {far_loss:?} }}", pair.0, pair.1))
            .collect();
        let body = format!(
            "duration = \"90s\"\ncheck_deadline = false\n{BACKLOG}\ntopology = [{{ at = \"0s\", loss = [{}] }}]",
            links.join(", ")
        );
        play(&scenario("abcdef", &body)).delivered_share
    };
    let (faint, none) = (delivered(0.85), delivered(1.0));
    assert!(faint >= none, "{faint} against {none}");
}

#[test]
fn faint_links_are_used_where_there_is_no_other() {
    let report = play(&scenario(
        "abcd",
        r#"duration = "90s"
        check_deadline = false
        load = [{ type = "tile", nodes = ["a"], backlog = 10, bytes = 30000 }]
        [[topology]]
        at = "0s"
        groups = [["a", "b"], ["b", "c", "d"]]
        loss = [{ between = ["b", "c"], loss = 0.8 }, { between = ["b", "d"], loss = 0.8 }]"#,
    ));
    assert_eq!(report.delivered_share, 1.0, "{report}");
}
