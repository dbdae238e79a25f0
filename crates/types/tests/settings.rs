//! What a revision makes of a node's own team file.

use rille_types::{Keep, NewcomerFile, NodeId, NodeTable, RevisionFile, TeamFile, TeamSettings, parse_toml};

const NODES: &str = r#"node = [{ name = "a" }, { name = "b" }]"#;
const MAP: &str = r#"{ name = "map", policy = "all", urgency = "key" }"#;
const POSE: &str =
    r#"{ name = "pose", policy = "latest", urgency = "time-sensitive", expiry = "1500ms", max_rate = 0.1 }"#;

fn file(top: &str, types: &[&str]) -> TeamFile {
    let nodes = if top.contains("node =") { "" } else { NODES };
    parse_toml(&format!("{nodes}\n{top}\ntype = [{}]", types.join(", ")), Ok).unwrap()
}

fn revision(of: &TeamFile) -> RevisionFile {
    RevisionFile { number: 1, left_out: Vec::new(), overridden: Vec::new(), settings: of.settings() }
}

#[test]
fn a_revision_wins_for_its_types_and_budgets_and_leaves_the_rest() {
    let private = r#"{ name = "own", policy = "none", urgency = "key" }"#;
    let own = file(
        r#"node = [{ name = "a", disk_budget = "9 MB", keep = { map = "1h" } }, { name = "b" }]
        radio.mtu = 900
        radios.modem = { types = ["own", "map"] }"#,
        &[private, MAP],
    );
    let revised = file(
        r#"disk_budget = "1 GB"
        node = [{ name = "a" }, { name = "b", keep = { map = "always" } }, { name = "new", disk_budget = "7 MB" }]
        radios.modem = { types = ["pose"] }"#,
        &[&MAP.replace(" }", ", priority = 3 }"), POSE],
    );
    let newcomers = NewcomerFile::of(vec![NodeTable::named("new")]);
    let run = revision(&revised).over(&own, &newcomers).check_with(&newcomers).unwrap();
    let types = Vec::from_iter(run.team.types.iter().map(|def| (&def.name[..], def.priority)));
    assert_eq!(types, [("map", 3), ("pose", 0), ("own", 0)]);
    assert_eq!(run.budgets, [1_000_000_000, 1_000_000_000, 7_000_000].map(Some));
    assert_eq!([0, 1].map(|node| run.team.types[0].retention.of(NodeId(node))), [None, Some(Keep::Always)]);
    let modem = run.team.radios().nth(1).unwrap();
    assert_eq!(Vec::from_iter(run.team.type_ids().map(|kind| modem.carries(kind))), [false, true, true]);
    assert_eq!((run.team.radio.mtu, run.team.founders().len()), (900, 2));

    // A node would restart for ever if its file did not read as what it has written.
    assert_eq!(RevisionFile::parse(&revision(&revised).to_toml()), Ok(revision(&revised)));
    assert_eq!(TeamSettings::parse(&revised.settings().to_toml()), Ok(revised.settings()));
    let changes = [
        r#"type "pose" is added"#,
        "disk_budget: unset -> 1000000000",
        r#"disk_budget of node "a": 9000000 -> unset"#,
        r#"disk_budget of node "new": unset -> 7000000"#,
        r#"keep of node "a": { map = "1h" } -> unset"#,
        r#"keep of node "b": unset -> { map = "always" }"#,
        r#"priority of type "map": 0 -> 3"#,
        r#"types of radio "modem": ["own", "map"] -> ["pose"]"#,
    ];
    assert_eq!(revised.settings().changes_since(&own.settings()), changes);
}

#[test]
fn a_node_keeps_its_own_policy_and_leaves_out_what_its_log_refuses() {
    let own = file("", &[&MAP.replace("all", "latest")]);
    let revision = RevisionFile { left_out: vec!["pose".into()], ..revision(&file("", &[MAP, POSE])) };
    assert!(revision.clashes(&own).eq(["map"]));
    assert_eq!(revision.over(&own, &NewcomerFile::default()).types, own.types);
}

#[test]
fn an_edit_that_a_log_could_refuse_is_refused_with_its_key() {
    let old = file("", &[MAP, POSE]).settings();
    let with = |table: &str, key: &str| table.replace(" }", &format!(", {key} }}"));
    for (map, pose, key) in [
        (MAP.replace("all", "latest"), POSE.into(), "type.0.policy"),
        (with(&MAP.replace("key", "time-sensitive"), r#"expiry = "1s""#), POSE.into(), "type.0.urgency"),
        (with(MAP, "files = true"), POSE.into(), "type.0.files"),
        (MAP.into(), POSE.replace("1500ms", "2s"), "type.1.expiry"),
        (MAP.replace("map", "renamed"), POSE.into(), ""),
    ] {
        assert_eq!(file("", &[&map, &pose]).settings().may_follow(&old).unwrap_err().key, key);
    }
    let harmless = [
        with(POSE, "hops = 2, max_bytes = 99"),
        with(&MAP.replace("key", "mission-critical"), r#"read_only = true, compress = false, to = ["b"]"#),
    ];
    assert_eq!(file("", &[&harmless[0], &harmless[1]]).settings().may_follow(&old), Ok(()));
}
