//! Directories that released versions wrote, which every later version must open whole.
//!
//! `cargo test --test client -- --ignored store_a_fixture` adds one for the present version. Never change an old one.
//!
//! `0.3.0-faults` is from a lander that was emptied, wrote with its clock set back, and was damaged twice, beside a rover
//! that was restored from a backup. It has that version's records between nodes, and values that only a copy holds.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use rille_core::{Config, Keys, Read, Record, Start, Subscribe, Token};
use rille_daemon::Identity;
use rille_log::{Disk, Log, SimDisk};
use rille_types::{BootId, NodeDir, Time};

use crate::commands::text;
use crate::team::{self, Node};

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn tar(mode: &str, archive: &Path, node: &Node, members: &[&str]) {
    let status = Command::new("tar").arg(mode).arg(archive).arg("-C").arg(&node.path).args(members).status();
    assert!(status.unwrap().success());
}

/// A stopped team with the types that every fixture has. `rille init` has made `map.fine` a `latest` type since.
fn old_team() -> (tempfile::TempDir, [Node; 3]) {
    let (team, nodes) = team::stopped();
    for file in nodes.iter().map(|node| node.path.join("team.toml")) {
        let text = fs::read_to_string(&file).unwrap();
        fs::write(file, text.replace("\"map.fine\"\npolicy = \"latest\"", "\"map.fine\"\npolicy = \"all\""))
            .unwrap();
    }
    (team, nodes)
}

/// From 0.4.0 on a log knows its files, so an unpacked one waits for a teammate, as a restored backup does.
fn notices_copies(fixture: &Path) -> bool {
    !["0.1.0", "0.2.0", "0.3.0", "0.3.0-faults"].iter().any(|old| fixture.starts_with(fixtures().join(old)))
}

/// All that a node shows of its directory.
fn contents(node: &Node) -> String {
    let questions: [&[&str]; 5] = [
        &["sub", "finding", "map.fine", "diagnostics", "--no-follow"],
        &["scan", "map.coarse", "--each-origin"],
        &["scan", "map.coarse"],
        &["claims"],
        &["sub", "finding", "--cursor", "planner", "--no-follow"],
    ];
    let answer = |question: &[&str]| {
        let mut lines: Vec<_> =
            text(node, &[question, &["--json"]].concat(), 0).lines().map(String::from).collect();
        // Streams may interleave in any way.
        lines.sort_by_key(|line| {
            ["type", "origin"].map(|field| line.parse::<serde_json::Value>().unwrap()[field].to_string())
        });
        format!("# {}\n{}\n", question.join(" "), lines.join("\n"))
    };
    questions.map(answer).concat()
}

/// Starts a lander on an archive's log, with no teammate running, and returns what it shows.
fn open(archive: &Path) -> String {
    let (_team, [mut lander, ..]) = old_team();
    fs::remove_dir_all(lander.path.join("log")).unwrap();
    tar("-xzf", archive, &lander, &[]);
    assert!(team::rille().arg("check").arg(&lander.path).output().unwrap().status.success());
    lander.start();
    if notices_copies(archive) {
        text(&lander, &["resume"], 0);
    }
    contents(&lander)
}

#[test]
fn every_released_directory_opens_whole() {
    let versions: Vec<_> = fs::read_dir(fixtures()).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!versions.is_empty());
    for version in versions {
        let expected = fs::read_to_string(version.join("contents.txt")).unwrap();
        assert_eq!(open(&version.join("log.tar.gz")), expected, "{}", version.display());
    }
}

#[test]
fn an_upgrade_from_0_4_0_asks_whether_the_node_was_a_recipient_of_what_its_cursor_has_not_read() {
    for (word, records) in [("--was-recipient", 2), ("--was-carrier", 0)] {
        let (_team, [mut lander, ..]) = old_team();
        fs::remove_dir_all(lander.path.join("log")).unwrap();
        tar("-xzf", &fixtures().join("0.4.0/log.tar.gz"), &lander, &[]);
        let (file, finding) = (lander.path.join("team.toml"), "name = \"finding\"\n");
        let addressed = format!("{finding}to = [\"rover-2\"]\n");
        fs::write(&file, fs::read_to_string(&file).unwrap().replace(finding, &addressed)).unwrap();
        lander.start();
        let unread =
            || text(&lander, &["sub", "finding", "--cursor", "planner", "--no-follow"], 0).lines().count();
        let status = || text(&lander, &["status", "--json"], 0);
        assert!(unread() == 0 && status().contains(&format!("rille resume {word} finding")));
        assert_eq!(text(&lander, &["resume", word, "finding"], 0).trim(), "resumed");
        assert!(unread() == records && !status().contains(word));
    }
}

/// What a node has stored.
#[derive(Debug, PartialEq)]
struct Stored {
    values: Vec<Record>,
    /// The streams of its `all` and `none` types. `None` is a gap.
    history: Vec<Option<Record>>,
    /// What its cursor has yet to pass.
    unread: Vec<Option<Record>>,
    tasks: Vec<String>,
}

/// Starts a boot on a simulated disk, and makes its first commits as far as the disk lets it.
fn boot(identity: &Identity, disk: &SimDisk, boot: u64, is_noticed: bool) -> Option<Stored> {
    let Identity { team, me, .. } = identity;
    let config = Config {
        team: team.clone(),
        revision: 0,
        keys: rille_types::TeamKey([7; 32]).into(),
        me: *me,
        boot: BootId::from_u64(boot),
        clock: None,
        fingerprint: Default::default(),
    };
    let (mut node, later) =
        (rille_core::Node::open(config, Arc::new(disk.clone()), Time::ZERO).ok()?, Time(1 << 30));
    while let Some(commit) = node.poll_commit(later, 1) {
        node.handle_commit(later, commit.run()).ok()?;
    }
    if is_noticed {
        node.resume(later);
    }
    let (kind, keys) =
        (team.type_id("map.coarse").unwrap(), Keys::Prefix { prefix: String::new(), from: None });
    let values =
        node.read(later, &Read { kind, keys, each_origin: true, floors: Vec::new() }).unwrap().records;
    let mut replay = |name, start| {
        let request = Subscribe { kinds: vec![team.type_id(name).unwrap()], start, floors: Vec::new() };
        let (subscription, _) = node.subscribe(later, request).unwrap();
        Vec::from_iter(std::iter::from_fn(|| node.next_event(later, subscription)).map(|event| event.record))
    };
    let history =
        ["finding", "map.fine", "diagnostics"].map(|name| replay(name, Start::Token(Token::default())));
    let unread = replay("finding", Start::Cursor("planner".into()));
    let tasks = node.tasks().iter().map(|task| format!("{task:?}")).collect();
    Some(Stored { values, history: history.concat(), unread, tasks })
}

/// The lander of a fixture, and its log on a simulated disk.
fn unpack(version: &Path) -> (Identity, SimDisk) {
    let (_team, [lander, ..]) = old_team();
    fs::remove_dir_all(lander.path.join("log")).unwrap();
    tar("-xzf", &version.join("log.tar.gz"), &lander, &[]);
    let disk = SimDisk::new(1);
    for entry in fs::read_dir(lander.path.join("log")).unwrap().map(Result::unwrap) {
        let file = disk.create(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
        file.sync().unwrap();
    }
    disk.sync_names().unwrap();
    (Identity::read(&NodeDir::new(&lander.path)).unwrap(), disk)
}

#[test]
fn the_first_start_gives_a_directory_the_format_that_older_versions_refuse() {
    for version in fs::read_dir(fixtures()).unwrap().map(|entry| entry.unwrap().path()) {
        let (identity, disk) = unpack(&version);
        boot(&identity, &disk, 1, notices_copies(&version)).unwrap();
        assert_eq!(Log::open(Arc::new(disk), None).unwrap().get(b"I").unwrap()[0], 7, "{version:?}");
    }
}

#[test]
fn a_power_cut_at_any_step_of_an_upgrade_loses_nothing() {
    for version in fs::read_dir(fixtures()).unwrap().map(|entry| entry.unwrap().path()) {
        let (identity, old) = unpack(&version);
        let boot = |identity, disk: &SimDisk, number| boot(identity, disk, number, notices_copies(&version));
        let stored = boot(&identity, &old.snapshot(), 1).unwrap();
        let shown = fs::read_to_string(version.join("contents.txt")).unwrap();
        let lines: Vec<_> = shown.split("# ").skip(1).map(|answer| answer.matches("\n{").count()).collect();
        assert_eq!(
            [stored.history.len(), stored.values.len(), stored.tasks.len(), stored.unread.len()],
            [lines[0], lines[1], lines[3], lines[4]],
            "{version:?}"
        );
        let is_cut_short = |steps: &u64| {
            let cut = |seed| {
                let disk = old.snapshot();
                disk.halt_after(*steps);
                boot(&identity, &disk, 1);
                let was_cut = disk.halted();
                disk.crash(seed);
                assert_eq!(boot(&identity, &disk, 2).as_ref(), Some(&stored), "{version:?}, step {steps}");
                was_cut
            };
            (0..8).all(cut)
        };
        assert!((0..).take_while(is_cut_short).count() >= 2);
    }
}

#[test]
#[ignore = "writes to tests/fixtures"]
fn store_a_fixture() {
    let (_team, [mut lander, mut rover, mut spare]) = old_team();
    [&mut lander, &mut rover, &mut spare].into_iter().for_each(Node::start);
    for boot in ["first", "second"] {
        for node in [&lander, &rover] {
            text(node, &["put", "finding", boot, "basalt", "--replicated"], 0);
            text(node, &["put", "map.coarse", "3/4", boot, "--replicated"], 0);
            text(node, &["put", "map.coarse", boot, "", "--replicated"], 0);
            text(node, &["put", "map.fine", "", &boot.repeat(200), "--replicated"], 0);
            text(node, &["put", "diagnostics", "battery", boot], 0);
            text(node, &["put", "warning", "", boot], 0);
            text(node, &["put", "pose", "", boot], 0);
        }
        text(&rover, &["claim", boot], 0);
        text(&lander, &["sub", "finding", "--cursor", "planner", "--count", "1"], 0);
        for node in [&mut lander, &mut rover] {
            node.kill();
            node.start();
        }
    }
    text(&rover, &["complete", "first"], 0);
    text(&lander, &["claim", "third"], 0);
    text(&lander, &["sub", "finding", "map.fine", "map.coarse", "--count", "14"], 0);
    [&mut lander, &mut rover, &mut spare].into_iter().for_each(Node::kill);

    let version = fixtures().join(env!("CARGO_PKG_VERSION"));
    fs::create_dir(&version).expect("a version that has no fixture yet");
    tar("-czf", &version.join("log.tar.gz"), &lander, &["log"]);
    fs::write(version.join("contents.txt"), open(&version.join("log.tar.gz"))).unwrap();
}
