//! Directories that released versions wrote, which every later version must open whole.
//!
//! `cargo test --test client -- --ignored store_a_fixture` adds one for the present version. Never change an old one.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::commands::text;
use crate::team::{self, Node};

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

fn tar(mode: &str, archive: &Path, node: &Node, members: &[&str]) {
    let status = Command::new("tar").arg(mode).arg(archive).arg("-C").arg(&node.path).args(members).status();
    assert!(status.unwrap().success());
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
    let (_team, [mut lander, ..]) = team::stopped();
    fs::remove_dir_all(lander.path.join("log")).unwrap();
    tar("-xzf", archive, &lander, &[]);
    assert!(team::rille().arg("check").arg(&lander.path).output().unwrap().status.success());
    lander.start();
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
#[ignore = "writes to tests/fixtures"]
fn store_a_fixture() {
    let (_team, [mut lander, mut rover, mut spare]) = team::running();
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
