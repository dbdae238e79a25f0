//! How commands and replays end when their output, their terminal or their node fails them.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use rille_client::{Client, Event, NewRecord, Start, proto};
use rustix::process::{Pid, Signal, kill_process};
use tokio::signal::unix::{SignalKind, signal};

use crate::commands::text;
use crate::team::{self, LONG, Node};

fn closed_pipe() -> Stdio {
    io::pipe().unwrap().1.into()
}

fn full_disk() -> Stdio {
    File::options().write(true).open("/dev/full").unwrap().into()
}

/// The exit status of a command that must end by itself.
fn status_of(mut command: Child) -> Option<i32> {
    let started = Instant::now();
    while command.try_wait().unwrap().is_none() && started.elapsed() < LONG {
        std::thread::sleep(Duration::from_millis(20));
    }
    command.kill().unwrap();
    command.wait().unwrap().code()
}

/// Saves more than a pipe holds of what `sub` prints.
async fn fill(node: &Node, count: usize, bytes: usize) {
    let records =
        (0..count).map(|number| NewRecord::new("diagnostics", number.to_string(), vec![b'x'; bytes]));
    node.client().write_batch(records).await.unwrap();
}

#[test]
fn the_exit_status_is_the_answer_whatever_becomes_of_the_output() {
    let (_team, [mut lander, rover, mut spare]) = team::running();
    text(&lander, &["claim", "pit"], 0);
    let check = |arguments: &[&str], status| {
        for output in [closed_pipe, full_disk] {
            let command = rover.command(arguments).stdout(output()).stderr(output()).spawn().unwrap();
            assert_eq!(status_of(command), Some(status), "{arguments:?}");
        }
    };
    check(&["claim", "pit"], 3);
    check(&["complete", "pit"], 3);
    check(&["claim", "ridge"], 0);
    check(&["put", "finding", "k", "v"], 0);
    check(&["get", "map.coarse", "k"], 3);
    check(&["get", "no such type", "k"], 1);
    lander.kill();
    spare.kill();
    check(&["claim", "crater", "--timeout", "100ms"], 4);
    check(&["put", "finding", "k", "v", "--replicated", "--timeout", "100ms"], 4);
}

#[tokio::test]
async fn a_cursor_passes_just_what_was_read_however_sub_ends() {
    // Under `nohup` the command would inherit that SIGHUP is ignored. A signal that is caught is not inherited.
    let _caught = signal(SignalKind::hangup()).unwrap();
    let (_team, node) = team::alone();
    fill(&node, 3000, 50).await;
    for (is_socket, signal) in
        [None, Some(Signal::HUP), Some(Signal::TERM)].into_iter().flat_map(|it| [(false, it), (true, it)])
    {
        let (reader, writer): (OwnedFd, OwnedFd) = match is_socket {
            true => UnixStream::pair().map(|(reader, writer)| (reader.into(), writer.into())).unwrap(),
            false => io::pipe().map(|(reader, writer)| (reader.into(), writer.into())).unwrap(),
        };
        let cursor = format!("{is_socket} {signal:?}");
        let arguments = ["sub", "diagnostics", "--cursor", &cursor];
        let sub = node.command(&arguments).stdout(writer).spawn().unwrap();
        let mut output = BufReader::new(File::from(reader));
        assert_eq!((&mut output).lines().take(100).count(), 100);
        // The next line is never read.
        while rustix::io::ioctl_fionread(output.get_ref()).unwrap() == 0 && output.buffer().is_empty() {
            std::thread::sleep(Duration::from_millis(5));
        }
        match signal {
            Some(signal) => kill_process(Pid::from_child(&sub), signal).unwrap(),
            None => drop(output),
        }
        assert_eq!(status_of(sub), Some(0), "{cursor}");
        let rest = text(&node, &[&arguments[..], &["--no-follow"]].concat(), 0);
        assert_eq!(rest.lines().count(), 2900, "{cursor}");
    }
}

#[test]
fn a_cursor_passes_a_record_only_once_its_program_has_succeeded() {
    let (_team, node) = team::alone();
    for key in ["a", "b", "c"] {
        text(&node, &["put", "finding", key, &key.to_uppercase()], 0);
    }
    let run = |options: &[&str], script, status| {
        let arguments = [&["sub", "finding", "--cursor", "log"], options, &["--", "sh", "-c", script]];
        text(&node, &arguments.concat(), status)
    };
    let failing = r#"echo $RILLE_EVENT $RILLE_TYPE $RILLE_ORIGIN $RILLE_KEY $(cat); test $RILLE_KEY != b"#;
    assert_eq!(run(&[], failing, 1), "record finding lander a A\nrecord finding lander b B\n");
    // One signal ends both, as at a shutdown.
    assert_eq!(run(&[], "cat; kill $PPID; sleep 0.5; kill $$", 0), "B");
    // A program that ends its work after the signal has had its record.
    assert_eq!(run(&[], "kill $PPID; sleep 2; cat", 0), "B");
    let rest: serde_json::Value = run(&["--json", "--no-follow"], "cat", 0).parse().unwrap();
    assert_eq!([&rest["key"], &rest["text"]], ["c", "C"]);
    assert_eq!(run(&["--no-follow"], "cat", 0), "");
}

#[tokio::test]
async fn a_replay_gives_up_on_a_dead_node_when_its_patience_ends() {
    let (_team, mut node) = team::alone();
    fill(&node, 16_000, 1000).await;
    let mut replay = team::rille();
    replay.args(["sub", "diagnostics", "--no-follow", "--patience", "1500ms", "--node"]).arg(&node.path);
    let mut replay = replay.stdout(Stdio::piped()).spawn().unwrap();
    let mut output = replay.stdout.take().unwrap();
    output.read_exact(&mut [0]).unwrap();
    node.kill();
    std::thread::spawn(move || io::copy(&mut output, &mut io::sink()));
    assert_eq!(status_of(replay), Some(1));
}

#[test]
fn a_timeout_holds_on_a_frozen_node() {
    let (_team, node) = team::alone();
    text(&node, &["status"], 0);
    node.pause();
    let mut claim =
        node.command(&["claim", "pit", "--timeout", "100ms"]).stdout(Stdio::piped()).spawn().unwrap();
    let output = claim.stdout.take().unwrap();
    assert_eq!(status_of(claim), Some(4));
    assert!(io::read_to_string(output).unwrap().contains("may not have begun"));
}

#[test]
fn a_revoke_needs_a_fence_and_is_then_safe_to_repeat() {
    let (_team, node) = team::alone();
    text(&node, &["revoke", "pit", "--timeout", "100ms"], 2);
    let advice = text(&node, &["revoke", "pit", "--timeout", "100ms", "--fence", "1"], 4);
    assert!(advice.contains("Repeat the command"));
}

#[test]
fn a_node_works_while_nobody_reads_its_log() {
    let (_team, [node, mut teammate, _]) = team::stopped();
    let (_reader, mut log) = io::pipe().unwrap();
    log.write_all(&vec![b'x'; rustix::pipe::fcntl_getpipe_size(&log).unwrap()]).unwrap();
    let process = team::rille().args(["--log", "info", "node"]).arg(&node.path).stderr(log).spawn().unwrap();
    teammate.start();
    let put = status_of(node.command(&["put", "finding", "k", "v", "--replicated"]).spawn().unwrap());
    kill_process(Pid::from_child(&process), Signal::TERM).unwrap();
    assert_eq!((put, status_of(process)), (Some(0), Some(0)));
}

#[tokio::test]
async fn a_replay_gives_a_key_whose_newer_value_its_client_has_seen_meanwhile() {
    let (_team, node) = team::alone();
    let client = node.client();
    client.write_batch(["a", "b"].map(|key| NewRecord::new("map.coarse", key, "old"))).await.unwrap();
    let mut replay = client.replay(["map.coarse"], Start::beginning()).await.unwrap();
    replay.next().await.unwrap();
    client.write("map.coarse", "b", "new").await.unwrap();
    assert!(matches!(replay.next().await.unwrap(), Some(Event::Record(tile)) if tile.payload == "new"));
    assert_eq!(replay.next().await.unwrap(), None);
}

#[tokio::test]
async fn a_subscription_presents_a_bounded_share_of_the_floors_of_all_its_types() {
    let (_team, node) = team::alone();
    let floor = |number: usize| proto::Floor {
        kind: "map.coarse".into(),
        key: format!("{:200}", number / 2),
        origin: format!("rover-{}", number % 2 + 1),
        version: 1,
    };
    let floors = proto::Floors { floors: (0..2048).map(floor).collect(), ..Default::default() };
    let floors = prost::Message::encode_to_vec(&floors);
    let client = node.client();
    client.restore_floors(&[&b"RF1"[..], &floors].concat()).unwrap();
    client.replay(["map.coarse"; 60], Start::beginning()).await.unwrap();
}

#[tokio::test]
async fn a_read_that_the_node_breaks_off_is_repeated_without_patience() {
    let (team, node) = team::alone();
    node.client().status().await.unwrap();
    let path = team.path().join("api");
    let listener = std::os::unix::net::UnixListener::bind(&path).unwrap();
    let client = Client::new(&path).with_patience(Duration::ZERO);
    let directory = node.path.clone();
    std::thread::spawn(move || {
        let _connection = listener.accept().unwrap();
        std::thread::sleep(Duration::from_secs(1));
        std::fs::remove_file(&path).unwrap();
        std::os::unix::fs::symlink(directory, path).unwrap();
    });
    client.get("map.coarse", "k").await.unwrap();
}

#[tokio::test]
async fn a_replay_that_meets_damage_gives_the_rest_before_it_ends() {
    let (_team, node) = team::alone();
    let client = node.client();
    let mut random = vec![0; 100_000];
    rand::fill(&mut random[..]);
    for payload in random.chunks(1000) {
        client.write("diagnostics", "k", payload.to_vec()).await.unwrap();
    }
    for path in std::fs::read_dir(node.path.join("log")).unwrap().map(|entry| entry.unwrap().path()) {
        let content = std::fs::read(&path).unwrap();
        if let Some(at) = content.windows(16).position(|window| window == &random[20_100..20_116]) {
            File::options().write(true).open(path).unwrap().write_all_at(&[!content[at]], at as u64).unwrap();
        }
    }
    let printed = text(&node, &["sub", "diagnostics", "--no-follow"], 0);
    assert!(printed.contains("gap") && printed.lines().count() > 90, "{printed}");
}

#[tokio::test]
async fn a_token_keeps_its_place_in_a_type_that_one_start_lacks() {
    let (_team, mut node) = team::alone();
    node.client().write("image", "k", "tile").await.unwrap();
    let file = node.path.join("team.toml");
    let whole = std::fs::read_to_string(&file).unwrap();
    let (mut token, mut events) = (Default::default(), 0);
    for kind in ["image", "map.other", "image"] {
        node.kill();
        std::fs::write(&file, whole.replace("image", kind)).unwrap();
        node.start();
        let mut replay = node.client().replay([kind], Start::Token(token)).await.unwrap();
        while replay.next().await.unwrap().is_some() {
            events += 1;
        }
        token = replay.token().clone();
    }
    assert_eq!(events, 1);
}

#[tokio::test]
async fn an_acknowledgement_counts_for_types_that_its_start_lacks() {
    const KINDS: [&str; 2] = ["image", "map.coarse"];
    let (_team, mut node) = team::alone();
    let replay = async |client: rille_client::Client| {
        let (mut replay, mut keys) =
            (client.replay(KINDS, Start::Cursor("lab".into())).await.unwrap(), vec![]);
        while let Some(Event::Record(tile)) = replay.next().await.unwrap() {
            keys.push(tile.key);
        }
        (keys, replay.token().clone())
    };
    let mut tokens = Vec::new();
    for key in ["a", "b", "c"] {
        node.client().write_batch(KINDS.map(|kind| NewRecord::new(kind, key, "tile"))).await.unwrap();
        tokens.push(replay(node.client()).await.1);
    }
    let file = node.path.join("team.toml");
    let whole = std::fs::read_to_string(&file).unwrap();
    node.kill();
    std::fs::write(&file, whole.replace("map.", "other.")).unwrap();
    node.start();
    // The earlier one does not move it back.
    for token in [&tokens[1], &tokens[0]] {
        node.client().acknowledge("lab", token).await.unwrap();
    }
    node.kill();
    std::fs::write(&file, whole).unwrap();
    node.start();
    assert_eq!(replay(node.client()).await.0, ["c", "c"]);
}

#[tokio::test]
async fn a_replay_ends_with_every_key_while_its_client_rewrites_them() {
    let (_team, node) = team::alone();
    let client = node.client();
    let rewrite = || client.write_batch(["a", "b", "c"].map(|key| NewRecord::new("map.coarse", key, "tile")));
    rewrite().await.unwrap();
    let (mut replay, mut keys) =
        (client.replay(["map.coarse"], Start::beginning()).await.unwrap(), Vec::new());
    while let Some(Event::Record(tile)) = replay.next().await.unwrap() {
        keys.push(tile.key);
        assert!(keys.len() < 10, "{keys:?}");
        rewrite().await.unwrap();
    }
    keys.dedup();
    assert_eq!(keys, ["a", "b", "c"]);
}

#[tokio::test]
async fn a_replays_token_passes_a_value_that_its_client_has_kept_rewriting() {
    let (_team, node) = team::alone();
    let client = node.client();
    let write = |key| client.write("map.coarse", key, "tile");
    for key in ["first", "index"] {
        write(key).await.unwrap();
    }
    let (mut token, mut given) = (rille_client::Token::default(), Vec::new());
    for _ in 0..3 {
        let mut replay = client.replay(["map.coarse"], Start::Token(token)).await.unwrap();
        while let Some(Event::Record(tile)) = replay.next().await.unwrap() {
            assert!(!given.contains(&tile), "{tile:?} has come twice");
            if tile.key == "first" {
                write("second").await.unwrap();
            }
            if tile.key != "index" {
                write("index").await.unwrap();
            }
            given.push(tile);
        }
        token = replay.token().clone();
    }
    assert_eq!(given.pop(), client.get("map.coarse", "index").await.unwrap().record);
    write("index").await.unwrap();
    let mut replay = client.replay(["map.coarse"], Start::Token(token)).await.unwrap();
    assert!(matches!(replay.next().await, Ok(Some(Event::Record(tile))) if tile.key == "index"));
}
