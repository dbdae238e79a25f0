//! Makes teams, runs their nodes, and waits for what should happen.

use std::fmt::Debug;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rand::RngCore;
use rille_client::proto::peer::Link;
use rille_client::{Client, Event, Record, Start, Subscription};
use rille_types::NodeDir;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub const RILLE: &str = env!("CARGO_BIN_EXE_rille");
/// Only a fault takes this long, even on a busy machine. Speed is measured by the benchmarks.
const PATIENCE: Duration = Duration::from_secs(40);

/// Runs `rille` to its end.
pub fn rille(dir: &Path, args: &[&str]) -> Output {
    Command::new(RILLE).current_dir(dir).args(args).output().unwrap()
}

/// What `rille` says as it refuses `args`.
pub fn refusal(dir: &Path, args: &[&str]) -> String {
    let output = rille(dir, args);
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

pub fn random_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    <rand_pcg::Pcg64 as rand::SeedableRng>::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes
}

pub async fn in_time<T>(what: &str, future: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, future).await.unwrap_or_else(|_| panic!("timed out waiting for {what}"))
}

/// Looks again and again until `look` gives `Ok`.
pub async fn eventually<T, E: Debug>(what: &str, mut look: impl AsyncFnMut() -> Result<T, E>) -> T {
    let started = Instant::now();
    loop {
        match look().await {
            Ok(value) => return value,
            Err(seen) => {
                assert!(started.elapsed() < PATIENCE, "timed out waiting for {what}; last saw {seen:?}")
            }
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub async fn next_record(subscription: &mut Subscription) -> Record {
    match in_time("a record", subscription.next()).await.unwrap() {
        Some(Event::Record(record)) => record,
        other => panic!("expected a record, got {other:?}"),
    }
}

/// The directories that `rille init` made.
pub struct Team {
    root: TempDir,
}

impl Team {
    pub fn init(args: &[&str]) -> Self {
        let root = tempfile::tempdir().unwrap();
        let rate: &[_] = if args.contains(&"--rate-bps") { &[] } else { &["--rate-bps", "1000000"] };
        let output = rille(root.path(), &[&["init", "."], args, rate].concat());
        assert!(output.status.success(), "{output:?}");
        Self { root }
    }

    /// Nodes `a` and `b`, on loopback addresses that no other test uses.
    pub fn pair() -> Self {
        static TEAMS: AtomicU8 = AtomicU8::new(0);
        let [.., high, low] = std::process::id().to_be_bytes();
        let host = format!("127.{high}.{low}.{}", 2 + TEAMS.fetch_add(1, Ordering::Relaxed));
        let free = [(); 2].map(|()| UdpSocket::bind((host.as_str(), 0)).unwrap());
        let addresses = free.map(|socket| socket.local_addr().unwrap().to_string()).join(",");
        Self::init(&["--nodes", "a,b", "--addresses", &addresses, "--rate-bps", "20000000"])
    }

    pub fn path(&self) -> &Path {
        self.root.path()
    }

    pub fn dir(&self, node: &str) -> NodeDir {
        NodeDir::new(self.path().join(node))
    }

    /// Changes one node's copy of the team file.
    pub fn edit(&self, node: &str, change: impl FnOnce(String) -> String) {
        let path = self.dir(node).team_file();
        fs::write(&path, change(fs::read_to_string(&path).unwrap())).unwrap();
    }

    pub async fn start(&self, node: &str) -> Node {
        self.start_with(node, &[], &[]).await
    }

    /// Runs the node with `options`, under `wrapper`, which must end by executing its arguments.
    pub async fn start_with(&self, node: &str, wrapper: &[&str], options: &[&str]) -> Node {
        let node = Node::spawn(&self.dir(node), wrapper, options);
        node.client.status().await.unwrap();
        node
    }
}

/// A running node. Dropping it is a crash.
pub struct Node {
    pub client: Client,
    pub socket: PathBuf,
    process: Child,
    log: Arc<Mutex<Vec<String>>>,
}

impl Node {
    pub fn spawn(dir: &NodeDir, wrapper: &[&str], options: &[&str]) -> Self {
        let words = [wrapper, &[RILLE, "node", dir.path().to_str().unwrap()], options].concat();
        let mut command = Command::new(words[0]);
        let mut process =
            command.args(&words[1..]).env_remove("RILLE_LOG").stderr(Stdio::piped()).spawn().unwrap();
        let log = Arc::new(Mutex::new(Vec::new()));
        let (lines, kept) = (BufReader::new(process.stderr.take().unwrap()).lines(), log.clone());
        let name = dir.path().file_name().unwrap().to_owned();
        std::thread::spawn(move || {
            for line in lines.map_while(Result::ok) {
                println!("{}: {line}", name.display());
                kept.lock().unwrap().push(line);
            }
        });
        Self { client: Client::new(dir.socket()).with_patience(PATIENCE), socket: dir.socket(), process, log }
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.process)
    }

    /// Sends SIGTERM, and waits for the end.
    pub async fn stop(mut self) -> ExitStatus {
        kill_process(self.pid(), Signal::TERM).unwrap();
        eventually("the node to stop", async || self.process.try_wait().unwrap().ok_or("it still runs")).await
    }

    /// The lines logged with `words` in them, once there is one.
    pub async fn logged(&self, words: &str) -> Vec<String> {
        let look = async || {
            let log = self.log.lock().unwrap().clone();
            let lines: Vec<_> = log.iter().filter(|line| line.contains(words)).cloned().collect();
            if lines.is_empty() { Err(log) } else { Ok(lines) }
        };
        eventually(&format!("the log to say {words:?}"), look).await
    }

    /// Waits until status has a problem with `words` in it.
    pub async fn problem(&self, words: &str) -> String {
        let look = async || {
            let problems = self.client.status().await.unwrap().problems;
            problems.iter().find(|problem| problem.contains(words)).cloned().ok_or(problems)
        };
        eventually(&format!("a problem with {words:?}"), look).await
    }

    /// Waits until every link is up and status lists no problem.
    pub async fn healthy(&self) {
        let look = async || {
            let status = self.client.status().await.unwrap();
            let linked = status.peers.iter().all(|peer| peer.link() == Link::Up);
            if linked && status.problems.is_empty() { Ok(()) } else { Err((status.peers, status.problems)) }
        };
        eventually("a healthy status", look).await;
    }

    pub async fn follow(&self, kind: &str) -> Subscription {
        self.client.subscribe([kind], Start::beginning()).await.unwrap()
    }

    pub fn resident_bytes(&self) -> usize {
        let pages = fs::read_to_string(format!("/proc/{}/statm", self.process.id())).unwrap();
        pages.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * rustix::param::page_size()
    }

    pub fn peak_bytes(&self) -> usize {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id())).unwrap();
        let kibibytes = status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap();
        kibibytes.parse::<usize>().unwrap() << 10
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Writes a finding of several frames at `from`, and sees it reach `to`.
pub async fn carry(from: &Node, to: &Node, key: &str) {
    from.client.write("finding", key, random_bytes(5000)).await.unwrap();
    arrives(to, key).await;
}

/// Waits for the finding that was written with `key` and 5000 random bytes.
pub async fn arrives(at: &Node, key: &str) {
    let mut findings = at.follow("finding").await;
    loop {
        let record = next_record(&mut findings).await;
        if record.key == key {
            return assert_eq!(record.payload, random_bytes(5000));
        }
    }
}

/// Runs a system command. Its output on failure is the error.
pub fn system(words: &[&str]) -> Result<(), String> {
    let output = Command::new(words[0])
        .args(&words[1..])
        .output()
        .map_err(|error| format!("{}: {error}", words[0]))?;
    if output.status.success() {
        Ok(())
    } else {
        Err(String::from_utf8_lossy(&output.stderr).trim().to_owned())
    }
}

/// Says that a test cannot run here. It writes past the test harness, which hides the output of a pass.
pub fn skip(needs: &str, reason: &str) {
    let test = std::thread::current().name().unwrap_or("a test").to_owned();
    let line = format!("SKIPPED {test}: it needs root for {needs} ({reason})\n");
    let _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
}
