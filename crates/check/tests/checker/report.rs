use rille_check::{Mismatch, Observation, ParseError, Phase, Report, RunIdentity, Setup};

use crate::story::*;

/// A team in which `receivers` of the two teammates get one record at once.
fn team(seed: u64, bytes: u32, receivers: usize) -> Report {
    let mut story = Story::with(Setup { seed, ..setup() });
    let record = story.write_sized(A, FINDING, bytes, Phase::Run);
    story.deliver(&record, &[A, B, C][..=receivers]);
    let mut report = story.finish();
    report.driver.insert("lag_ms".to_owned(), seed as f64);
    report
}

#[test]
fn merging_adds_the_teams_up() {
    let merged = Report::merge(vec![team(1, 100, 2), team(3, 300, 0), team(2, 100, 2)]).unwrap();
    assert_eq!((merged.teams, merged.picture_share, merged.median_picture_share), (3, 0.66667, 1.0));
    assert_eq!((merged.delivered_share, merged.worst_node_share), (0.4, 0.0));
    assert_eq!((merged.violation_count, merged.violations[0].seed, merged.driver["lag_ms"]), (2, 3, 3.0));
    assert_eq!(merged.goodput_bps, (400.0f64 * 8.0 / 300.0).round());
    let delay = merged.types["finding"].delay_ms;
    assert_eq!((delay.count, delay.p50, delay.max), (6, Some(0.0), None));
    assert_eq!(Report::merge(Vec::new()), None);
}

#[test]
fn merging_through_json_loses_nothing() {
    let teams = || vec![team(1, 100, 2), team(2, 300, 1), team(3, 700, 0), team(4, 100, 2)];
    let host = |teams: &[Report]| Report::merge(teams.to_vec()).unwrap().to_json();
    let outputs = [format!("\u{feff}starting\r\n{}\r\n", host(&teams()[..3])), host(&teams()[3..])];
    let merged =
        Report::merge(outputs.iter().map(|output| Report::from_json(output).unwrap()).collect()).unwrap();
    assert_eq!(merged.to_json(), host(&teams()));
    assert_eq!(merged.median_picture_share, 0.75);
}

#[test]
fn only_different_teams_of_one_run_complement_each_other() {
    let host = |seed, scenario_checksum, numbers: [u64; 2]| {
        let mut report = Report::merge(numbers.map(|number| team(seed + number, 100, 2)).into()).unwrap();
        report.run = Some(RunIdentity { seed, scenario_checksum });
        Report::from_json(&Report::merge(vec![report]).unwrap().to_json()).unwrap()
    };
    let (first, simulated) = (host(10, 7, [0, 1]), team(1, 100, 2));
    assert_eq!(first.check_complements(&host(10, 7, [2, 3])), Ok(()));
    assert_eq!(first.check_complements(&host(10, 7, [1, 2])), Err(Mismatch::Team(1)));
    assert_eq!(first.check_complements(&host(20, 7, [2, 3])), Err(Mismatch::Seed(10, 20)));
    assert!(matches!(first.check_complements(&host(10, 8, [2, 3])), Err(Mismatch::Settings(_))));
    assert_eq!(first.check_complements(&simulated), Err(Mismatch::Driver));

    let mut second = team(2, 100, 2);
    assert_eq!(simulated.check_complements(&second), Ok(()));
    assert_eq!(simulated.check_complements(&simulated), Err(Mismatch::TeamSeed(1)));
    second.scenario = "another".into();
    assert!(matches!(simulated.check_complements(&second), Err(Mismatch::Scenario(..))));
}

#[test]
fn other_json_is_refused() {
    assert!(matches!(Report::from_json("{\"format\": 2}"), Err(ParseError::Format(2))));
    for text in ["", "{}", "{\"format\": 1}", "picture share 0.9"] {
        assert!(matches!(Report::from_json(text), Err(ParseError::Json(_))), "{text}");
    }
}

#[test]
fn infinite_delays_are_null_in_json_and_never_in_text() {
    let report = team(1, 100, 1);
    let json: serde_json::Value = serde_json::from_str(&report.to_json()).unwrap();
    assert_eq!(json.pointer("/types/finding/delay_ms/max"), Some(&serde_json::Value::Null));
    assert_eq!(json["violations"][0]["promise"], "P3");
    let text = report.to_string();
    assert!(text.contains("max never") && text.contains("1 violation (P3: 1)"), "{text}");
}

#[test]
fn names_stay_text_in_the_page() {
    let hostile = "<script>\"Zoë\" & co";
    let mut setup = Setup { name: hostile.to_owned(), ..setup() };
    setup.team.nodes[0] = hostile.to_owned();
    setup.team.types[0].name = hostile.to_owned();
    let mut story = Story::with(setup);
    story.write(A, FINDING);
    story.wipe(B);
    story.observe(Observation::Failure(A, hostile.to_owned()));
    story.observe(Observation::Failure(A, "\u{202e}odd".to_owned()));
    let page = story.finish().to_html();
    assert!(!page.contains('\u{202e}') && page.contains(r"\u{202e}odd"));
    assert!(!page.contains("<script") && !page.contains("\"Zoë\""));
    assert!(page.contains("&lt;script&gt;&quot;Zoë&quot; &amp; co"));
}
