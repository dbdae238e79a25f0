//! Makes one call through one interface, and checks the size of its answer.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rille_client::{Client, Outcome, Sending, Start};
use tokio::task::spawn_blocking;

use crate::harness::{RILLE, Team};

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/benches/local/interfaces");

/// What a call sends is in the team's file `payload`. A file is received into the folder `got`.
pub struct Call {
    pub feature: &'static str,
    pub kind: &'static str,
    pub key: String,
    pub size: usize,
}

pub enum Interface {
    Rust(Client),
    /// It reads a call's four words from each line, and answers with the microseconds and the size. It ends with its input.
    Program(Option<Child>),
    Command,
}

impl Interface {
    pub fn all(team: &Team, client: &Client) -> [Self; 4] {
        let start = |command: &mut Command| {
            command.current_dir(team.path()).stdin(Stdio::piped()).stdout(Stdio::piped());
            Self::Program(Some(command.spawn().unwrap()))
        };
        let c = start(&mut Command::new(crate::c::compile(&format!("{HERE}/worker.c"), team)));
        let python = start(crate::calls::interpreter().arg(format!("{HERE}/worker.py")));
        [Self::Rust(client.clone()), c, python, Self::Command]
    }

    pub async fn time(&mut self, call: &Call, team: &Team) -> Duration {
        let (time, size) = match self {
            Self::Rust(client) => in_rust(client, call, team).await.unwrap(),
            Self::Program(program) => {
                let mut child = program.take().unwrap();
                let Call { feature, kind, key, size } = call;
                writeln!(child.stdin.as_mut().unwrap(), "{feature} {kind} {key} {size}").unwrap();
                let read = move || (BufReader::new(child.stdout.as_mut().unwrap()).lines().next(), child);
                let (line, child) = spawn_blocking(read).await.unwrap();
                *program = Some(child);
                let line = line.expect("the program has failed").unwrap();
                let (micros, size) = line.split_once(' ').unwrap();
                (Duration::from_micros(micros.parse().unwrap()), size.parse().unwrap())
            }
            Self::Command => as_command(call, team).await,
        };
        assert_eq!(size, call.size, "{}", call.feature);
        time
    }
}

async fn in_rust(client: &Client, call: &Call, team: &Team) -> rille_client::Result<(Duration, usize)> {
    let (&Call { feature, kind, ref key, size }, path) = (call, team.path().join("payload"));
    let (payload, start, mut got) = (fs::read(&path).unwrap(), Instant::now(), 0);
    match feature {
        "write" => got = client.write(kind, key, payload).await.map(|_| size)?,
        "get" => got = client.get(kind, key).await?.record.unwrap().payload.len(),
        "scan" => {
            let mut scan = client.scan(kind, key);
            while let Some(page) = scan.next_page().await? {
                got += page.records.len();
            }
        }
        "replay" => {
            let mut events = client.replay([kind], Start::beginning()).await?;
            while events.next().await?.is_some() {
                got += 1;
            }
        }
        "replicate" => {
            got = client.wait_replicated(&client.write(kind, key, payload).await?).await.map(|_| size)?
        }
        "fetch" => got = client.fetch(kind, key, 0).await?.payload.len(),
        "call" => got = client.call(kind, "b", payload, None).await?.len(),
        "claim" => {
            for task in 0..size {
                got += usize::from(matches!(
                    client.claim(&format!("{key}-{task}")).await?,
                    Outcome::Granted { .. }
                ));
            }
        }
        "send" => {
            let how = Sending { name: Some(key.clone()), offer: true, ..Default::default() };
            got = client.send_file(kind, path, how).await?.size as usize;
        }
        _ => got = client.receive_file(kind, key, None, team.path().join("got")).await?.size as usize,
    }
    Ok((start.elapsed(), got))
}

async fn as_command(Call { feature, kind, key, size }: &Call, team: &Team) -> (Duration, usize) {
    let lines = match *feature {
        "write" => vec![format!("put {kind} {key} --file payload")],
        "get" => vec![format!("get {kind} {key} --raw")],
        "scan" => vec![format!("scan {kind} {key} --json")],
        "replay" => vec![format!("sub {kind} --no-follow --json")],
        "replicate" => vec![format!("put {kind} {key} --file payload --replicated")],
        "fetch" => vec![format!("get {kind} {key} --fetch --raw")],
        "call" => vec![format!("call {kind} b --file payload")],
        "claim" => (0..*size).map(|task| format!("claim {key}-{task}")).collect(),
        "send" => vec![format!("send {kind} payload --name {key} --offer")],
        _ => vec![format!("receive {kind} {key} --into got --keep")],
    };
    let (start, mut printed) = (Instant::now(), Vec::new());
    for line in lines {
        let mut command = Command::new(RILLE);
        command.args(line.split(' ')).args(["--node", "a"]).current_dir(team.path());
        let output = spawn_blocking(move || command.output()).await.unwrap().unwrap();
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        printed = output.stdout;
    }
    let time = start.elapsed();
    match *feature {
        "get" | "fetch" => (time, printed.len()),
        "scan" | "replay" => (time, printed.lines().count()),
        _ => (time, *size),
    }
}
