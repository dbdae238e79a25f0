//! Names, keys and paths with control and direction characters reach no terminal as they are.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};

/// A name may not have a control character, but it may have a change of direction.
const NAME: &str = "x\u{202e}y";
const TEXT: &str = "x\u{202e}\x1b[2J\u{9b}\r\u{200f}y";

fn rille(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rille"));
    command
        .args(arguments)
        .current_dir(directory)
        .env_remove("RILLE_LOG")
        .env("RILLE_NODE", TEXT.to_owned() + "/a");
    command
}

/// The text must be there, spelled out.
#[track_caller]
fn assert_spelled_out(printed: &[u8]) {
    let printed = str::from_utf8(printed).unwrap();
    assert!(
        printed.contains("202e") && !printed.contains(['\u{202e}', '\x1b', '\u{9b}', '\r', '\u{200f}']),
        "{printed:?}"
    );
}

/// Returns what it prints on standard output.
#[track_caller]
fn run(directory: &Path, arguments: &[&str]) -> Vec<u8> {
    let output = rille(directory, arguments).output().unwrap();
    assert_spelled_out(&[&output.stdout[..], &output.stderr].concat());
    output.stdout
}

#[test]
fn a_node_and_its_commands() {
    let root = tempfile::tempdir().unwrap();
    let (root, dir) = (root.path(), &format!("{TEXT}/a"));
    run(root, &["init", TEXT, "--nodes", &format!("a,{NAME}")]);
    let node = rille(root, &["node", dir]).stderr(Stdio::piped()).spawn().unwrap();
    let saved = rille(root, &["put", "map.coarse", TEXT, TEXT, "--patience", "60s"]).output().unwrap();
    let commands = [
        &["get", "map.coarse", TEXT][..],
        &["scan", "map.coarse"],
        &["sub", "map.coarse", "--count", "1"],
        &["status"],
    ];
    let forms = commands.into_iter().flat_map(|command| [command.to_vec(), [command, &["--json"]].concat()]);
    let outputs: Vec<_> = forms.map(|arguments| rille(root, &arguments).output().unwrap()).collect();
    kill_process(Pid::from_child(&node), Signal::TERM).unwrap();
    assert_spelled_out(&node.wait_with_output().unwrap().stderr);
    assert!(saved.status.success());
    outputs.iter().for_each(|output| assert_spelled_out(&output.stdout));

    let exported: serde_json::Value = serde_json::from_slice(&run(root, &["export", dir])).unwrap();
    assert_eq!(exported["key"], TEXT);
    run(root, &["export", dir, "--type", TEXT]);
    run(root, &["init", TEXT]);
}

#[test]
fn reports_and_traces() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let demo = include_str!("../scenarios/demo.toml").replace("\"lander", &format!("\"{NAME}"));
    let name = format!("name = {}", serde_json::Value::from(TEXT));
    fs::write(root.join("s.toml"), demo.replace("name = \"demo\"", &name).replace("finding", NAME)).unwrap();
    run(root, &["sim", "s.toml", "--trace", "rille_sim=debug"]);
    fs::write(root.join("r.json"), run(root, &["sim", "s.toml", "--json"])).unwrap();
    run(root, &["merge", "r.json"]);
    run(root, &["merge", "r.json", "--json"]);
}

#[test]
fn errors() {
    let root = tempfile::tempdir().unwrap();
    fs::write(root.path().join("wrong.toml"), format!("\"{NAME}\" = 1")).unwrap();
    for command in ["node", "sim", "merge", "check", "export", "up", "run", "status"] {
        run(root.path(), &[command, TEXT]);
    }
    run(root.path(), &[TEXT]);
    run(root.path(), &["sim", "wrong.toml"]);
    run(root.path(), &["init", "team", "--from", "wrong.toml"]);
}
