//! The `keep` keys of a team file.

use std::time::Duration;

use rille_types::{Keep, NodeId, NodeSet, TeamFile, parse_toml};

fn file(of_node: &str, of_type: &str) -> String {
    format!(
        r#"node = [{{ name = "lander", {of_node} }}, {{ name = "earth", role = "observer" }}, {{ name = "rover" }}]
        type = [{{ name = "science", {of_type} }}]"#
    )
}

const ADDRESSED: &str = r#"policy = "all", urgency = "key", to = ["lander", "earth"]"#;

#[test]
fn a_node_overrides_its_type_and_the_lanes_of_files_keep_nothing() {
    let text =
        file(r#"keep = { science = "Delivered" }"#, &format!(r#"{ADDRESSED}, keep = "7d", files = true"#));
    let team = TeamFile::parse(&text).unwrap().team;
    let keeps = [0, 2].map(|node| team.types[0].retention.of(NodeId(node)));
    assert_eq!(keeps, [Some(Keep::Delivered), Some(Keep::For(Duration::from_hours(7 * 24)))]);
    assert_eq!(team.types[0].custodians(), NodeSet::of(NodeId(0)));
    assert!(team.types[1..].iter().all(|def| def.retention == Default::default()));
    let written = parse_toml(&text, |file: TeamFile| Ok(file.to_toml())).unwrap();
    assert_eq!(TeamFile::parse(&written).unwrap().team, team);
}

#[test]
fn a_keep_that_cannot_work_is_refused_with_its_cause() {
    let member = r#"role = "member""#;
    for (of_node, of_type, cause) in [
        (member, r#"policy = "all", urgency = "key", keep = "forever""#, "no value of `keep`"),
        (member, r#"policy = "all", urgency = "key", keep = "3M""#, "months or minutes"),
        (r#"keep = { science = "0" }"#, ADDRESSED, "at once or never"),
        (r#"keep = { science = "1y 6 M" }"#, ADDRESSED, "months or minutes"),
        (member, r#"policy = "latest", urgency = "key", keep = "7d""#, "no history"),
        (member, r#"policy = "all", urgency = "key", keep = "delivered""#, "has no `to`"),
        (
            member,
            r#"policy = "all", urgency = "time-sensitive", expiry = "2s", keep = "always""#,
            "time-sensitive",
        ),
        (r#"keep = { science = "1h" }"#, r#"policy = "latest", urgency = "key""#, "no history"),
        (r#"keep = { map.fine = "always" }"#, ADDRESSED, "has a dot"),
        (r#"keep = { sience = "always" }"#, ADDRESSED, "not a type"),
        (r#"role = "relay", keep = { science = "always" }"#, r#"policy = "all", urgency = "key""#, "relay"),
    ] {
        let error = TeamFile::parse(&file(of_node, of_type)).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn a_keep_is_read_in_any_letter_case_and_as_it_is_printed() {
    assert_eq!("While Room".parse(), Ok(Keep::WhileRoom));
    for (text, seconds) in [("3m", 180), ("3 MIN", 180), ("7D", 7 * 86_400), ("3 Months", 3 * 2_630_016)] {
        let keep = Keep::For(Duration::from_secs(seconds));
        assert_eq!((text.parse(), keep.to_string().parse()), (Ok(keep), Ok(keep)), "{text}");
    }
}
