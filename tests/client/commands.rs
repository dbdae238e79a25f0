//! The commands that talk to a node.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rand::{RngCore, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::team::{self, Node};

/// Runs a command that must exit with `status`, and returns its output and its errors.
pub fn finish(command: &mut Command, status: i32) -> (String, String) {
    let output = command.output().unwrap();
    let [out, errors] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(output.status.code(), Some(status), "{command:?}\n{out}{errors}");
    (out, errors)
}

pub fn text(node: &Node, arguments: &[&str], status: i32) -> String {
    finish(&mut node.command(arguments), status).0
}

pub fn objects(node: &Node, arguments: &[&str], status: i32) -> Vec<Value> {
    let lines = finish(node.command(arguments).arg("--json"), status).0;
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_binary_file_reaches_a_teammate_intact() {
    let (team, [lander, rover, other]) = team::running();
    let file = team.path().join("tile.bin");
    fs::write(&file, b"\x89PNG\0\xff").unwrap();
    let put =
        objects(&rover, &["put", "map.coarse", "3/4", "--file", file.to_str().unwrap(), "--replicated"], 0);
    assert_eq!(put[0]["state"], "replicated");
    assert_eq!(
        text(&rover, &["put", "finding", "k", "ice", "--received-by", "lander"], 0),
        "replicated finding k\n"
    );
    drop(other);
    let absent = ["put", "finding", "k", "ice", "--received-by", "rover-2", "--timeout", "1s"];
    assert_eq!(text(&rover, &absent, 4), "saved finding k\n");

    let heard = objects(&lander, &["sub", "map.coarse", "--count", "1"], 0);
    assert_eq!((&heard[0]["base64"], &heard[0]["origin"]), (&json!("iVBORwD/"), &json!("rover-1")));
    assert_eq!(
        lander.command(&["get", "map.coarse", "3/4", "--raw"]).output().unwrap().stdout,
        b"\x89PNG\0\xff"
    );
    assert_eq!(
        text(&lander, &["scan", "map.coarse", "3/"], 0),
        "map.coarse  3/4  rover-1  0x89504e4700ff (6 B)\n"
    );
    assert_eq!(text(&lander, &["get", "map.coarse", "3/5"], 3), "");
}

#[test]
fn users_text_cannot_drive_the_terminal() {
    let (_team, node) = team::alone();
    let hostile = "é\x1b[2J\u{9b}\r";
    let mut printed = text(&node, &["put", "map.coarse", hostile, hostile], 0);
    printed += &text(&node, &["sub", "--no-follow", "--cursor", hostile], 0);
    printed += &text(&node, &["claim", hostile, "--timeout", "100ms"], 4);
    for command in
        [&["get", "map.coarse", hostile][..], &["scan", "map.coarse"], &["status"], &["status", "--json"]]
    {
        printed += &text(&node, command, 0);
    }
    printed += &finish(&mut node.command(&["get", hostile, "k"]), 1).1;
    assert!(printed.contains('é') && !printed.contains(['\x1b', '\u{9b}', '\r']), "{printed:?}");
    assert_eq!(objects(&node, &["get", "map.coarse", hostile], 0)[0]["text"], hostile);
}

#[test]
fn a_lone_node_says_that_a_missing_value_may_exist_elsewhere() {
    let (_team, node) = team::alone();
    let (_, errors) = finish(&mut node.command(&["get", "map.coarse", "3/4"]), 3);
    assert!(errors.contains("not been level with a peer"), "{errors}");
}

#[test]
fn a_read_names_the_teammates_that_it_was_level_with() {
    let (_team, [lander, ..]) = &team::running();
    text(lander, &["put", "map.coarse", "3/4", "rock"], 0);
    let deadline = Instant::now() + Duration::from_secs(120);
    while !objects(lander, &["get", "map.coarse", "3/4"], 0)[0]["level_with_ms_ago"]["rover-1"].is_u64() {
        assert!(Instant::now() < deadline, "it is never level");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn sigterm_leaves_a_cursor_after_what_was_printed() {
    let (_team, node) = team::alone();
    text(&node, &["put", "finding", "a", "basalt"], 0);
    let mut sub = node.command(&["sub", "--cursor", "log"]).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(sub.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    kill_process(Pid::from_child(&sub), Signal::TERM).unwrap();
    assert!(sub.wait().unwrap().success());
    assert_eq!(text(&node, &["sub", "--cursor", "log", "--no-follow"], 0), "");
}

#[test]
fn a_cursor_goes_on_where_it_stopped() {
    let (_team, node) = team::alone();
    for key in ["a", "b", "c"] {
        text(&node, &["put", "finding", key, "-1.5"], 0);
    }
    assert_eq!(
        text(&node, &["sub", "finding", "--cursor", "log", "-c", "1"], 0),
        "finding  a  lander  -1.5\n"
    );
    let rest = objects(&node, &["sub", "finding", "--cursor", "log", "--no-follow"], 0);
    assert_eq!(rest.iter().map(|record| &record["key"]).collect::<Vec<_>>(), ["b", "c"]);
    assert_eq!(objects(&node, &["status"], 0)[0]["cursors"], json!(["log"]));
    text(&node, &["sub", "--delete-cursor", "log"], 0);
    assert_eq!(objects(&node, &["status"], 0)[0]["cursors"], json!([]));
}

#[test]
fn sub_follows_across_a_restart() {
    let (_team, mut node) = team::alone();
    let mut sub = node.command(&["sub", "finding", "--count", "2"]).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(sub.stdout.take().unwrap()).lines();
    for key in ["a", "b"] {
        text(&node, &["put", "finding", key, "x"], 0);
        assert_eq!(lines.next().unwrap().unwrap(), format!("finding  {key}  lander  x"));
        node.kill();
        node.start();
    }
    assert!(sub.wait().unwrap().success());
}

#[test]
fn a_task_changes_hands() {
    let (_team, [lander, rover, _spare]) = team::running();
    let first = objects(&lander, &["claim", "pit"], 0)[0]["fence"].as_u64().unwrap();
    assert_eq!(text(&rover, &["claim", "pit"], 3), "refused: lander holds pit\n");
    assert_eq!(objects(&rover, &["complete", "pit"], 3)[0]["outcome"], "not-holder");
    assert_eq!(text(&lander, &["release", "pit"], 0), "released pit\n");
    let second = objects(&rover, &["claim", "pit"], 0)[0]["fence"].as_u64().unwrap();
    assert!(second > first);
    let held = json!({"task": "pit", "state": "held", "node": "rover-1", "fence": second});
    assert_eq!(objects(&rover, &["claims", "--mine"], 0), [held]);
    assert_eq!(text(&rover, &["complete", "pit"], 0), "completed pit\n");
    assert!(text(&rover, &["claims"], 0).contains("pit   completed  rover-1"));
}

#[test]
fn retiring_a_dead_node_frees_its_task() {
    let (_team, [lander, rover, mut dead]) = team::running();
    for (node, task) in [(&lander, "a"), (&rover, "b"), (&dead, "pit")] {
        text(node, &["claim", task], 0);
    }
    dead.kill();
    assert!(finish(&mut lander.command(&["retire", "rover-2"]), 1).1.contains("--yes"));
    assert_eq!(text(&lander, &["retire", "rover-2", "--yes"], 0), "retired rover-2\n");
    assert_eq!(objects(&lander, &["claim", "pit"], 0)[0]["outcome"], "granted");
    assert_eq!(objects(&lander, &["status"], 0)[0]["peers"][1]["link"], "retired");
}

#[test]
fn a_running_node_is_retired_only_by_force() {
    let (_team, [lander, rover, _spare]) = team::running();
    text(&rover, &["put", "finding", "pit", "deep"], 0);
    text(&lander, &["sub", "finding", "--count", "1"], 0);
    for name in ["rover-1", "lander"] {
        assert!(finish(&mut lander.command(&["retire", name, "--yes"]), 1).1.contains("is running"));
    }
    assert_eq!(objects(&lander, &["status"], 0)[0]["peers"][0]["link"], "up");
    assert_eq!(text(&lander, &["retire", "rover-1", "--yes", "--force"], 0), "retired rover-1\n");
}

#[tokio::test]
async fn a_node_whose_records_would_become_gaps_is_retired_only_by_force() {
    let (_team, [mut lander, _, mut away]) = team::stopped();
    away.start();
    // This takes over a minute of the radio. A new neighbour is told how long each run is.
    let mut payload = vec![0; 10 << 20];
    rand_pcg::Pcg64::seed_from_u64(1).fill_bytes(&mut payload);
    away.client().write("finding", "survey", payload).await.unwrap();
    lander.start();
    let is_announced = async { while lander.client().status().await.unwrap().peers[1].missing == 0 {} };
    tokio::time::timeout(team::LONG, is_announced).await.unwrap();
    away.kill();
    assert!(
        finish(&mut lander.command(&["retire", "rover-2", "--yes", "--timeout", "5s"]), 1)
            .1
            .contains("would become gaps")
    );
    assert_eq!(objects(&lander, &["status"], 0)[0]["roster"]["number"], 0);
}

#[tokio::test]
async fn nor_is_one_that_dies_while_its_record_streams_over_a_clean_link() {
    let (_team, [lander, _rover, mut away]) = team::running();
    let receipt = away.client().write("finding", "hello", "").await.unwrap();
    away.client().wait_received(&receipt, "lander").await.unwrap();
    let mut payload = vec![0; 10 << 20];
    rand_pcg::Pcg64::seed_from_u64(1).fill_bytes(&mut payload);
    away.client().write("finding", "survey", payload).await.unwrap();
    let useful = || objects(&lander, &["status"], 0)[0]["counters"]["bulk_useful"].as_u64().unwrap();
    let began = std::time::Instant::now();
    while useful() < 100_000 {
        assert!(began.elapsed() < team::LONG);
    }
    away.kill();
    let (_, complaint) = finish(&mut lander.command(&["retire", "rover-2", "--yes", "--timeout", "5s"]), 1);
    assert!(complaint.contains("would become gaps"), "{complaint}");
}

#[test]
fn two_survivors_of_three_vote_after_a_restart_once_disk_faults_is_zero() {
    let (_team, [mut lander, mut rover, mut dead]) = team::running();
    for (node, task) in [(&lander, "a"), (&rover, "b")] {
        assert_eq!(objects(node, &["claim", task], 0)[0]["outcome"], "granted");
    }
    // Only a node that votes can agree to a retirement.
    while [&lander, &rover].iter().any(|node| objects(node, &["status"], 0)[0]["voting"] == false) {}
    dead.kill();
    text(&lander, &["retire", "rover-2", "--yes"], 0);
    for node in [&mut lander, &mut rover] {
        node.kill();
        let file = node.path.join("team.toml");
        fs::write(&file, format!("disk_faults = 0\n{}", fs::read_to_string(&file).unwrap())).unwrap();
        node.start();
    }
    assert_eq!(objects(&lander, &["claim", "c", "--timeout", "60s"], 0)[0]["outcome"], "granted");
    assert_eq!(objects(&lander, &["claim", "b", "--timeout", "60s"], 3)[0]["holder"], "rover-1");
}

#[test]
fn without_teammates_waits_time_out_and_status_shows_the_debt() {
    let (_team, node) = team::alone();
    let put = ["put", "finding", "k", "ice", "--replicated", "--timeout", "200ms"];
    assert_eq!(text(&node, &put, 4), "saved finding k\n");
    assert_eq!(text(&node, &["put", "warning", "k", "stop", "--replicated"], 4), "unknown warning k\n");
    assert_eq!(objects(&node, &["claim", "pit", "--timeout", "200ms"], 4)[0]["outcome"], "pending");
    let status = &objects(&node, &["status"], 0)[0];
    assert_eq!(status["pending_claims"][0]["subject"], "pit");
    assert_eq!(status["peers"][0]["link"], "down");
    assert!(status["peers"][0]["owed_bytes"]["mission_critical"].as_u64().unwrap() > 0);
}

#[test]
fn errors_say_what_to_do() {
    let (team, [mut node, ..]) = team::stopped();
    let status = |path| finish(team::rille().args(["status", "--node"]).arg(path), 1).1;
    assert!(status(node.path.clone()).contains(&format!("rille node {}", node.path.display())));
    assert!(status(team.path().join("nowhere")).contains("--node or RILLE_NODE"));

    node.start();
    assert!(finish(&mut node.command(&["put", "posee", "k", "x"]), 1).1.contains("pose, warning"));
    assert!(
        finish(&mut node.command(&["put", "finding", "k", "--file", "/dev/zero"]), 1).1.contains("16 MiB")
    );
    assert!(finish(&mut node.command(&["top"]), 1).1.contains("needs a terminal"));
}

#[test]
fn a_directory_too_deep_for_a_socket_address_works() {
    let (team, [mut node, ..]) = team::stopped();
    let deep = team.path().join("deep é ".repeat(20));
    fs::rename(&node.path, &deep).unwrap();
    node.path = deep;
    node.start();
    assert_eq!(objects(&node, &["status"], 0)[0]["node"], "lander");
}

#[test]
fn status_shows_what_waits_on_a_teammate() {
    let (_team, [mut lander, mut rover, _absent]) = team::stopped();
    lander.start();
    rover.start();
    text(&rover, &["put", "finding", "k", "ice", "--replicated"], 0);
    let waiting = || objects(&lander, &["status"], 0)[0]["peers"][0]["waiting"].clone();
    let start = std::time::Instant::now();
    while !(waiting()["mission_critical"].as_u64() > Some(0) && waiting()["for_this_node"] == 0) {
        assert!(start.elapsed().as_secs() < 60, "{}", waiting());
        std::thread::sleep(std::time::Duration::from_millis(200));
    }
    assert!(text(&lander, &["status"], 0).contains("FOR THIS NODE"));
}
