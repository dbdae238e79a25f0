//! Team files as people write them, right and wrong.

use std::time::Duration;

use rille_types::{
    DurationText, FileError, NodeTable, OffsetText, Policy, Role, TeamFile, Transport, TransportTable,
    TypeTable, Urgency,
};

const GOOD: &str = r#"name = "Équipe Kestrel"
disk_budget = "2 GB"

[radio]
mtu = 1200

[transport]
kind = "multicast"
interface = "wlan0"

[[node]]
name = "lander"

[[node]]
name = "rôver 1"
interface = "mesh0"

[[type]]
name = "pose"
policy = "latest"
urgency = "time-sensitive"
expiry = "2s"

[[type]]
name = "trouvaille n°1"
policy = "all"
urgency = "mission-critical"
"#;

fn refusal(text: &str) -> FileError {
    TeamFile::parse(text).expect_err("the file should be refused")
}

#[test]
fn a_good_file_gives_its_values_and_the_defaults() {
    let deployment = TeamFile::parse(GOOD).unwrap();
    let team = &deployment.team;
    assert_eq!(
        (team.name.as_str(), team.disk_faults, team.disk_budget),
        ("Équipe Kestrel", 1, Some(2_000_000_000))
    );
    assert_eq!(team.nodes, ["lander", "rôver 1"]);
    assert_eq!((team.radio.rate_bps, team.radio.mtu, team.radio.broadcast), (1_000_000, 1200, true));
    assert_eq!(team.types[0].limits.unwrap().expiry, Duration::from_secs(2));
    let finding = &team.types[1];
    assert_eq!((finding.name.as_str(), finding.limits, finding.compress), ("trouvaille n°1", None, true));

    let destination = "239.255.74.55:7455".parse().unwrap();
    let on = |interface: &str| Transport::Shared { interfaces: vec![interface.into()], destination };
    assert_eq!(deployment.transports, [[on("wlan0"), on("mesh0")].map(Some)]);
}

#[test]
fn files_as_people_save_them_read_like_the_clean_one() {
    let variants = [
        GOOD.replace('\n', "\r\n"),
        format!("\u{feff}{GOOD}"),
        GOOD.replace("latest", "Latest").replace("time-sensitive", "TIME-SENSITIVE").replace("2s", "2S"),
        GOOD.replace("mission-critical", "mission_critical").replace("multicast", "Multicast"),
        GOOD.replace("mission-critical", "Mission Critical").replace("\"2 GB\"", "2_000_000_000"),
    ];
    for variant in variants {
        assert_eq!(TeamFile::parse(&variant), TeamFile::parse(GOOD), "{variant}");
    }
}

#[test]
fn a_mistake_is_reported_with_its_line_its_cause_and_a_fix() {
    // What to replace, with what; the line, and words of the cause and of the fix.
    let cases = [
        ("mtu = 1200", "mtu = 9000", 5, "9000", "250 to 1500"),
        ("mtu = 1200", "mut = 1200", 5, "`mut`", "spelling"),
        ("mtu = 1200", "mtu = \"big\"", 5, "big", "whole number"),
        ("mtu = 1200", "disk_faults = 1", 5, "`disk_faults`", "above it"),
        ("mtu = 1200", "rate_bps = 1", 5, "rate of 1", "1_000_000"),
        ("mtu = 1200", "mtu =\u{a0}1200", 5, "quoted", "U+00A0"),
        ("mtu = 1200", "broadcast = false", 5, "contradicts", "unicast"),
        ("\"wlan0\"", "“wlan0”", 9, "quoted", "straight"),
        ("interface = \"wlan0\"", "", 8, "`interface`", "wlan0"),
        ("\"wlan0\"", "\"wlan0\"\ngroup = \"10.0.0.1\"", 10, "not a multicast", "239."),
        ("\"wlan0\"", "\"wlan0\"\nshim = \"127.0.0.1:1\"", 10, "no `shim`", "remove"),
        ("\"mesh0\"", "\"my radio\"", 16, "my radio", "ip link"),
        ("\"mesh0\"", "[]", 16, "has 0 interfaces", "teammates"),
        ("\"mesh0\"", "[\"mesh0\", \"mesh0\"]", 16, "listed twice", "remove"),
        ("\"mesh0\"", "\"192.0.2.1\"", 16, "192.0.2.1", "ip link"),
        ("multicast", "unicast", 11, "`address` for \"lander\"", "10.0.0.2"),
        ("rôver 1", "lander", 15, "two nodes", "its own"),
        ("rôver 1", "../up", 15, "directory", "without `/`"),
        ("trouvaille n°1", "pose", 25, "two types", "its own"),
        ("\"latest\"", "\"newest\"", 20, "`none`, `latest`, `all`", "value"),
        ("policy = \"all\"\n", "", 24, "`policy`", "add"),
        ("expiry = \"2s\"", "", 21, "no `expiry`", "expiry = "),
        ("\"2s\"", "2", 22, "\"90s\"", "value"),
        ("\"2s\"", "\"500000000000y\"", 22, "a thousand years", "shorter"),
        ("\"wlan0\"", "\"wlan0\"\nport = 70000", 10, "70000", "1 to 65535"),
        ("\"latest\"", "\"\\u001b[2J\"", 20, "`[2j`", "one of those"),
        ("\"2s\"", "\"0s\"", 22, "expire as they are written", "longer"),
        ("\"2s\"", "\"2s\"\nmax_rate = nan", 23, "above zero", "records a second"),
        ("\"mission-critical\"", "\"key\"\nexpiry = \"1s\"", 28, "time-sensitive types", "remove"),
        ("\"mission-critical\"", "\"key\"\nto = [\"rover\"]", 28, "not in the team", "lander"),
        ("\"mission-critical\"", "\"key\"\nto = []", 28, "no recipient", "name a node"),
        ("policy = \"all\"", "policy = \"none\"\nto = [\"lander\"]", 27, "sent to nobody", "remove"),
        ("disk_budget = \"2 GB\"", "disk_budget = 20", 2, "20 B", "20 GB"),
        ("disk_budget = \"2 GB\"", "disk_faults = 2", 2, "2 lost disks", "0 to 1"),
        ("disk_budget = \"2 GB\"", "format = 2", 2, "format 2", "version"),
    ];
    for (right, wrong, line, cause, fix) in cases {
        let text = GOOD.replace(right, wrong);
        for text in [format!("\u{feff}{}", text.replace('\n', "\r\n")), text] {
            let error = refusal(&text);
            assert_eq!(error.line.as_ref().map(|line| line.0), Some(line), "{wrong}: {error}");
            assert!(error.cause.contains(cause) && error.fix.contains(fix), "{wrong}: {error}");
        }
    }
}

#[test]
fn a_team_has_2_to_128_nodes_of_which_at_most_32_vote() {
    let team = |size| (0..size).map(|index| format!("[[node]]\nname = \"n{index}\"\n")).collect::<String>();
    assert!(refusal(&team(0)).cause.contains("has 0"));
    assert!(refusal(&team(1)).cause.contains("has 1"));
    assert_eq!(TeamFile::parse(&team(32)).unwrap().team.disk_faults, 2);
    assert!(refusal(&team(33)).cause.contains("33 nodes are voters"));
    let member = |index| format!("[[node]]\nname = \"m{index}\"\nrole = \"member\"\n");
    let with_members = |count| team(32) + &(0..count).map(member).collect::<String>();
    assert_eq!(TeamFile::parse(&with_members(96)).unwrap().team.nodes.len(), 128);
    assert_eq!(refusal(&with_members(97)).line.unwrap().0, 32 * 2 + 96 * 3 + 1);
}

#[test]
fn without_a_transport_nothing_is_named_to_send_to() {
    assert_eq!(
        TeamFile::parse("node = [{ name = 'a' }, { name = 'b' }]").unwrap().transports,
        [[None, None]]
    );
}

#[test]
fn unicast_addresses_take_the_transport_port_unless_they_have_one() {
    let text = "transport = { kind = 'unicast', port = 9 }\n\
                node = [{ name = 'a', address = '192.0.2.1' }, { name = 'b', address = '192.0.2.1:10' }]";
    let deployment = TeamFile::parse(text).unwrap();
    let addresses = vec!["192.0.2.1:9".parse().unwrap(), "192.0.2.1:10".parse().unwrap()];
    assert_eq!(
        deployment.transports[0][1],
        Some(Transport::Unicast {
            interfaces: Vec::new(),
            addresses: deployment.team.everyone().iter().zip(addresses).collect(),
            port: 10,
        })
    );
    assert!(!deployment.team.radio.broadcast);
    assert!(refusal(&text.replace(":10", ":9")).cause.contains("two nodes are at 192.0.2.1:9"));
}

#[test]
fn a_written_file_reads_back_the_same() {
    let pose = TypeTable::new("po\"se", Policy::Latest, Urgency::TimeSensitive);
    let file = TeamFile {
        disk_budget: Some(bytesize::ByteSize(123_456_789)),
        transport: Some(TransportTable::emulated("127.0.0.1:7000".parse().unwrap())),
        nodes: vec![NodeTable::named("a b"), NodeTable::named("é")],
        types: vec![TypeTable { expiry: Some(DurationText(Duration::from_millis(1500))), ..pose }],
        ..TeamFile::default()
    };
    assert_eq!(TeamFile::parse(&file.to_toml()).unwrap(), file.check().unwrap());
}

#[test]
fn durations_and_offsets() {
    for (text, millis) in [("250ms", 250), ("1.5s", 1500), ("20M", 1_200_000), (" 1h 30m", 5_400_000)] {
        assert_eq!(text.parse(), Ok(DurationText(Duration::from_millis(millis))));
    }
    assert_eq!("-3h".parse(), Ok(OffsetText { micros: -10_800_000_000 }));
    for text in ["", "5", "-1s", "1,5s", "soon"] {
        assert!(text.parse::<DurationText>().is_err(), "{text}");
    }
}

#[test]
fn a_node_has_a_role_and_a_budget_of_its_own() {
    let with = |keys: &str| GOOD.replace("name = \"lander\"", &format!("name = \"lander\"\n{keys}"));
    let deployment = TeamFile::parse(&with("role = \"Relay\"\ndisk_budget = \"8 MiB\"")).unwrap();
    assert_eq!(deployment.team.roles, [Role::Relay, Role::Voter].into_iter().collect());
    assert_eq!(
        (deployment.team.disk_faults, deployment.budgets),
        (0, vec![Some(8 << 20), Some(2_000_000_000)])
    );
    let relay = with("role = \"relay\"");
    for (text, cause) in [
        (with("role = \"mule\""), "observer"),
        (with("disk_budget = 1"), "below the least"),
        (relay.replace("interface = \"mesh0\"", "role = \"member\""), "no node is a voter"),
        (format!("disk_faults = 1\n{relay}"), "cannot be set to survive"),
        (format!("{relay}to = [\"lander\"]"), "is a relay"),
    ] {
        assert!(refusal(&text).to_string().contains(cause), "{}", refusal(&text));
    }
}

#[test]
fn only_a_shared_time_sensitive_type_has_hops() {
    let file = |keys: &str| {
        format!("node = [{{ name = 'a' }}, {{ name = 'b' }}]\ntype = [{{ name = 't', {keys} }}]")
    };
    let pose = |more| file(&format!("policy = 'latest', urgency = 'time-sensitive', expiry = '2s'{more}"));
    let hops = |text: String| TeamFile::parse(&text).unwrap().team.types[0].limits.unwrap().hops;
    assert_eq!(["", ", hops = 1", ", hops = 127"].map(pose).map(hops), [None, Some(1), Some(127)]);
    for wrong in [", hops = 0", ", hops = -1", ", hops = 128", ", hops = 258"] {
        assert!(refusal(&pose(wrong)).fix.contains("give 1 to 127"), "{wrong}");
    }
    assert!(refusal(&pose(", hops = 2").replace("latest", "none")).cause.contains("goes nowhere"));
    assert!(
        refusal(&file("policy = 'all', urgency = 'key', hops = 2"))
            .cause
            .contains("for time-sensitive types")
    );
}

#[test]
fn without_a_rate_only_a_teams_only_radio_is_measured() {
    let nodes = "node = [{ name = 'a' }, { name = 'b' }]\n";
    let is_auto = |more: &str| -> Vec<_> {
        TeamFile::parse(&format!("{nodes}{more}")).unwrap().team.radios().map(|radio| radio.is_auto).collect()
    };
    let mesh = "transport = { kind = 'multicast', interface = 'wlan0' }\n";
    assert_eq!(is_auto(mesh), [true]);
    assert_eq!(is_auto(&format!("{mesh}radio.rate_bps = 1_000_000")), [false]);
    assert_eq!(
        is_auto(&format!("{mesh}radios.dock = {{ kind = 'multicast', interface = 'eth0' }}")),
        [false; 2]
    );
    assert_eq!(is_auto("transport = { kind = 'serial', device = '/m', baud = 57_600 }"), [false]);
}
