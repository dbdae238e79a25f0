//! Changing the key of a running team.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::commands::{finish, objects, text};
use crate::team::{self, Node};

fn key(action: &str, dir: &Path, to: Option<&Path>, status: i32) -> String {
    let mut command = team::rille();
    command.args(["key", action]).arg(dir).args(to.map(|file| format!("--to={}", file.display())));
    finish(&mut command, status).1
}

fn keys(dir: &Path) -> [Option<Vec<u8>>; 2] {
    ["team.key", "team.key.old"].map(|name| fs::read(dir.join(name)).ok())
}

fn send(from: &Node, to: &str, timeout: &str, status: i32) {
    text(from, &["put", "finding", "ice", "here", "--received-by", to, "--timeout", timeout], status);
}

#[test]
fn a_rover_that_missed_the_change_is_heard_until_the_operator_ends_it() {
    let (team, [lander, rover, mut away]) = team::running();
    text(&away, &["claim", "pit"], 0);
    away.kill();
    let new = team.path().join("team.key");
    key("change", team.path(), None, 0);
    for node in [&lander, &rover] {
        key("change", &node.path, Some(&new), 0);
    }

    away.start();
    send(&away, "lander", "60s", 0);
    assert!(text(&lander, &["status"], 0).contains(r#"The new key is missing on "rover-2","#));
    let nodes = &objects(&lander, &["status", "--team", "--wait", "60s"], 0)[0]["nodes"];
    assert_eq!(nodes[0]["keys"], nodes[1]["keys"]);
    assert_eq!(nodes[2]["keys"].as_array().unwrap()[..], nodes[0]["keys"].as_array().unwrap()[1..]);

    for node in [&lander, &rover] {
        key("end", &node.path, None, 0);
    }
    send(&rover, "lander", "60s", 0);
    send(&away, "lander", "2s", 4);
    send(&lander, "rover-2", "2s", 4);

    key("change", &away.path, Some(&new), 0);
    send(&away, "lander", "60s", 0);
    text(&away, &["complete", "pit"], 0);
}

#[test]
fn a_change_can_be_repeated_and_a_bad_one_leaves_the_keys_alone() {
    let (team, [lander, rover, _]) = team::stopped();
    let [first, _] = keys(team.path());
    key("change", team.path(), None, 0);
    let changed = keys(team.path());
    assert!(changed[0] != first && changed[1] == first);

    key("change", team.path(), Some(&team.path().join("team.key")), 0);
    assert!(key("change", team.path(), None, 1).contains("nothing has changed"));
    key("change", &rover.path, None, 0);
    assert!(key("change", team.path(), Some(&rover.path.join("team.key")), 1).contains("still changing"));
    assert!(key("change", team.path(), Some(&rover.path.join("node.name")), 1).contains("64 hexadecimal"));
    assert_eq!(keys(team.path()), changed);

    assert!(finish(team::rille().arg("init").arg(team.path()), 1).1.contains("another key"));
    assert_eq!(keys(&lander.path), [first, None]);
    fs::rename(rover.path.join("team.key.old"), rover.path.join("team.key")).unwrap();
    finish(team::rille().arg("init").arg(team.path()), 0);
    assert_eq!([keys(&lander.path), keys(&rover.path)], [changed.clone(), changed]);
}

#[test]
fn no_command_brings_a_revoked_key_back() {
    let (team, [lander, rover, _]) = team::stopped();
    let new = team.path().join("team.key");
    key("change", team.path(), None, 0);
    key("change", &rover.path, Some(&new), 0);
    key("end", team.path(), None, 0);
    assert!(key("change", team.path(), Some(&lander.path.join("team.key")), 1).contains("given that key up"));

    finish(team::rille().arg("init").arg(team.path()), 0);
    for node in [lander, rover] {
        assert_eq!(keys(&node.path), [fs::read(&new).ok(), None]);
    }
}

#[test]
fn a_change_ends_by_itself_once_every_node_has_the_key() {
    let (team, nodes) = team::running();
    key("change", team.path(), None, 0);
    for node in &nodes {
        key("change", &node.path, Some(&team.path().join("team.key")), 0);
    }
    let start = Instant::now();
    while nodes
        .iter()
        .any(|node| keys(&node.path)[1].is_some() || text(node, &["status"], 0).contains("old key"))
    {
        assert!(start.elapsed() < Duration::from_secs(90), "the old key is still there");
        std::thread::sleep(Duration::from_millis(200));
    }
    send(&nodes[1], "lander", "60s", 0);
}
