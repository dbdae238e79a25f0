//! Wrong files are refused with the line and the cause.

use rille_scenario::{Scenario, builtin_names};

const HEAD: &str = r#"name = "test"
duration = "1m"
node = [{ name = "a" }, { name = "b" }, { name = "c" }]
type = [{ name = "tile", policy = "all", urgency = "key" }]
"#;

#[test]
fn the_built_in_scenarios_load_by_name() {
    for name in builtin_names() {
        assert_eq!(Scenario::load(name).unwrap().name, name);
    }
    assert!(Scenario::load("kestral").unwrap_err().to_string().contains("kestrel-short"));
}

#[test]
fn each_mistake_is_named_at_its_line() {
    let load = "[[load]]\ntype = \"tile\"\nnodes = [\"a\"]\nevery = \"1s\"\n";
    let fault = "[[fault]]\nat = \"5s\"\nnode = \"a\"\n";
    // The last line of each is the wrong one.
    let mistakes = [
        ("sed = 4".to_owned(), "unknown field `sed`"),
        ("settle = 30".into(), "duration in quotes"),
        ("[radio]\nloss = 10".into(), "`loss` cannot be 10"),
        ("[radio]\nloss = nan".into(), "`loss` cannot be NaN"),
        ("[radio]\nmtu = 9000".into(), "MTU of 9000"),
        ("[outages]\nup = 0.4\nmean_up = \"0s\"".into(), "`mean_up` cannot be 0s"),
        ("[[topology]]\ngroups = [[\"a\", \"z\"]]".into(), "no node is named \"z\""),
        ("[[topology]]\nat = \"2s\"\n[[topology]]\nat = \"1s\"".into(), "no later than the one before"),
        (
            "[[topology]]\ngroups = [[\"a\", \"b\"]]\nloss = [{ between = [\"a\", \"c\"], loss = 0.5 }]"
                .into(),
            "no link between",
        ),
        ("[[load]]\nnodes = []\nbytes = 1\ntype = \"tyle\"".into(), "no type is named \"tyle\""),
        (format!("{load}bytes = [9, 3]"), "first size is above the second"),
        (format!("{load}bytes = 16777217"), "`bytes` cannot be 16777217"),
        (format!("{load}bytes = \"big\""), "a number of bytes"),
        (format!("{load}bytes = 8000\nbacklog = 1_000_000_000"), "more than 100.0 GB"),
        (format!("{load}bytes = 1\nkeys = 0"), "`keys` cannot be 0"),
        (format!("{fault}kind = \"kill\""), "needs `for`"),
        (format!("{fault}kind = \"melt\""), "unknown variant `melt`"),
        (format!("{fault}kind = \"kill\"\nfor = \"1s\"\nto = \"1s\""), "has no `to`"),
        (format!("{fault}kind = \"rollback\"\nfor = \"1s\"\nto = \"6s\""), "to the future"),
        ("[radio]\nrouting = \"Hub\"".into(), "needs `hub`"),
        ("[radio]\nrouting = \"hub\"\nhub = \"z\"".into(), "no node is named \"z\""),
        ("[radios.lte]\nnodes = [\"a\", \"b\"]\nrouting = \"hub\"\nhub = \"c\"".into(), "does not have this radio"),
        ("[radio]\nrouting = \"mesh\"\nhub = \"a\"".into(), "has no `hub`"),
        ("[radio]\nrouting = \"mesh\"\nflood_copies = 9".into(), "`flood_copies` cannot be 9"),
        (
            "settle = \"1m\"\nradio = { routing = \"hub\", hub = \"a\" }\n[[fault]]\nat = \"5s\"\nkind = \"retire\"\nnode = \"a\"".into(),
            "once its hub has gone",
        ),
        ("[radio]\nflood_copies = 2".into(), "has no `flood_copies`"),
        ("[radio]\nhop_latency = \"1ms\"".into(), "has no `hop_latency`"),
        ("[radio]\nheader_bytes = 900".into(), "`header_bytes` cannot be 900"),
        ("[radio]\nnodes = [\"a\", \"b\"]".into(), "\"c\" has no radio"),
        ("[radio]\nnodes = [\"a-*\"]".into(), "no node is named \"a-*\""),
        ("[radio]\noutages = { up = 0.5, mean_up = \"1s\" }".into(), "a table of their own"),
        ("[radios.modem]\ntypes = [\"tyle\"]".into(), "no type is named \"tyle\""),
        ("[radios.modem.outages]\nmean_up = \"1s\"\nup = 2".into(), "`up` cannot be 2"),
        ("[[topology]]\nradio = \"cable\"".into(), "no radio is named \"cable\""),
        (
            "[radios.cable]\nnodes = [\"a\", \"b\"]\n[[topology]]\nradio = \"cable\"\nlines = [[\"b\", \"c\"]]".into(),
            "\"c\" does not have this radio",
        ),
        ("[[topology]]\ngrid = { nodes = [\"a\", \"b\"], columns = 0 }".into(), "`grid.columns` cannot be 0"),
        ("[[topology]]\nrates = [{ between = [\"a\", \"b\"], rate_bps = 0 }]".into(), "`rate_bps` cannot be 0"),
        ("[[topology]]\ngroups = []\nrates = [{ between = [\"a\", \"b\"], rate_bps = 900 }]".into(), "no link between"),
    ];
    for (tail, cause) in mistakes {
        let text = format!("{HEAD}{tail}");
        let error = Scenario::parse(&text).unwrap_err();
        assert!(error.cause.contains(cause), "{tail}\n{error}");
        assert_eq!(error.line.as_ref().unwrap().0, text.lines().count(), "{tail}\n{error}");
    }
}

#[test]
fn line_ends_a_byte_order_mark_and_letter_case_change_nothing() {
    let clean = include_str!("../scenarios/havoc.toml");
    let saved = clean.replace("mission-critical", "Mission_Critical").replace("\"poisson", "\"Poisson");
    let saved = format!("\u{feff}{}", saved.replace("\"wipe", "\"WIPE").replace('\n', "\r\n"));
    let [clean, saved] = [clean, &saved].map(|text| format!("{:?}", Scenario::parse(text).unwrap()));
    assert_eq!(clean, saved);
}

#[test]
fn a_mistake_after_a_counted_node_is_named_at_its_own_line() {
    let head = "name = \"test\"\nduration = \"1m\"\n[[node]]\nname = \"rover\"\ncount = 3\n[[node]]\n";
    for (tail, cause) in [
        ("name = \"base\"\nrole = \"mule\"", "mule"),
        (
            "name = \"puck\"\nrole = \"relay\"\n[[claims]]\nevery = \"1s\"\ntasks = 1\nhold = \"1s\"\nnodes = [\"puck\"]",
            "is a relay",
        ),
        ("name = \"base\"\ncount = 0", "`count` cannot be 0"),
        ("name = \"rover-2\"", "rover-2"),
    ] {
        let text = format!("{head}{tail}");
        let error = Scenario::parse(&text).unwrap_err();
        assert!(error.cause.contains(cause), "{error}");
        assert_eq!(error.line.as_ref().unwrap().0, text.lines().count(), "{error}");
    }
}

#[test]
fn counted_nodes_stand_in_groups_lines_and_a_grid_that_add_up() {
    let text = r#"name = "test"
        duration = "1m"
        node = [{ name = "base" }, { name = "hop", count = 2 }, { name = "drone", count = 8 }]
        type = [{ name = "tile", policy = "all", urgency = "key", to = ["hop-*"] }]
        [[topology]]
        groups = [["base", "drone-8"]]
        lines = [["base", "hop-*", "drone-1"]]
        grid = { nodes = ["drone-*"], columns = 3 }"#;
    let scenario = Scenario::parse(text).unwrap();
    let (team, loss) = (&scenario.team, &scenario.radios[0].topology[0].loss);
    let heard_by = |name: &str| {
        let links = team.nodes.iter().zip(&loss[team.node_id(name).unwrap().index()]);
        links.filter(|(_, loss)| loss.is_some()).map(|(name, _)| name.as_str()).collect::<Vec<_>>().join(" ")
    };
    assert_eq!(heard_by("base"), "hop-1 drone-8");
    assert_eq!(heard_by("drone-1"), "hop-2 drone-2 drone-4 drone-5");
    assert_eq!(heard_by("drone-3"), "drone-2 drone-5 drone-6");
    assert_eq!(heard_by("drone-5"), "drone-1 drone-2 drone-3 drone-4 drone-6 drone-7 drone-8");
    assert_eq!(team.types[0].to.unwrap().len(), 2);
}

#[test]
fn a_want_names_its_writers_keys_or_is_refused() {
    let parse = |policy: &str, rest: &str| {
        let load = r#"load = [{ type = "tile", nodes = ["b"], bytes = 9, backlog = 5 }]"#;
        let want = format!(r#"want = [{{ at = "1s", for = "2s", node = "a", type = "tile", {rest} }}]"#);
        Scenario::parse(&format!("{}{load}\n{want}", HEAD.replace("all", policy)))
    };
    assert_eq!(parse("latest", r#"of = "b", keys = [3, 4]"#).unwrap().wants[0].keys, ["1/3", "1/4"]);
    for (policy, rest, cause) in [
        ("all", r#"of = "b", keys = [3, 4]"#, "cannot be wanted"),
        ("latest", r#"of = "c", keys = [3, 4]"#, "\"c\" writes no \"tile\""),
        ("latest", r#"of = "b", keys = [4, 3]"#, "above the last"),
        ("latest", r#"of = "b", keys = [0, 256]"#, "can name 256 keys"),
    ] {
        assert!(parse(policy, rest).unwrap_err().cause.contains(cause), "{cause}");
    }
}
