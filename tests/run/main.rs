//! `rille run`, `up`, `radio` and `merge`, as a user calls them.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rille_radio::datagram::{self, Usage};
use rille_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const FAULTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/run/faults.toml");
/// Only a fault takes this long, even on a busy machine.
const PATIENCE: Duration = Duration::from_secs(40);

/// A directory that is the working and the temporary directory of the commands under test.
struct Sandbox(TempDir);

/// A command that is killed when the test ends.
struct Running(Child, BufReader<ChildStdout>);

impl Sandbox {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rille"));
        command.args(args).current_dir(self.0.path()).env("TMPDIR", self.0.path());
        command
    }

    fn run(&self, args: &[&str]) -> Output {
        self.command(args).output().unwrap()
    }

    fn succeed(&self, args: &[&str]) -> String {
        let Output { status, stdout, stderr } = self.run(args);
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(status.success(), "{stdout}\n{stderr}");
        stdout
    }

    fn start(&self, args: &[&str]) -> Running {
        let mut child = self.command(args).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        Running(child, output)
    }

    /// The node processes whose directories are in here.
    fn nodes(&self) -> Vec<Pid> {
        let is_ours = |process: &PathBuf| {
            let command = fs::read_to_string(process.join("cmdline")).unwrap_or_default();
            command.split('\0').any(|word| Path::new(word).starts_with(self.0.path()))
        };
        let processes = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path()).filter(is_ours);
        processes.filter_map(|path| Pid::from_raw(path.file_name()?.to_str()?.parse().ok()?)).collect()
    }

    fn wait_for_nodes(&self, count: usize) {
        let started = Instant::now();
        while self.nodes().len() != count {
            assert!(started.elapsed() < PATIENCE, "there are {} nodes, not {count}", self.nodes().len());
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn is_empty(&self) -> bool {
        fs::read_dir(self.0.path()).unwrap().next().is_none()
    }
}

impl Running {
    fn line(&mut self) -> String {
        let mut line = String::new();
        self.1.read_line(&mut line).unwrap();
        line.trim().to_owned()
    }

    /// Returns whether it then succeeded.
    fn end_with(mut self, signal: Signal) -> bool {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        self.0.wait().unwrap().success()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_team_keeps_its_promises_through_every_fault() {
    let sandbox = Sandbox::new();
    let report: Value = serde_json::from_str(&sandbox.succeed(&["run", FAULTS, "--json"])).unwrap();
    assert_eq!(report["violations"], Value::Array(Vec::new()));
    for figure in
        ["/urgent/count", "/claims/granted", "/air/bytes", "/nodes/max_rss_mb", "/nodes/max_start_ms"]
    {
        assert!(report.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure} in {report}");
    }
    assert!(sandbox.nodes().is_empty() && sandbox.is_empty());
}

#[test]
fn records_cross_two_radios_and_each_has_its_figures() {
    let cable = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/run/cable.toml");
    let report = rille_check::Report::from_json(&Sandbox::new().succeed(&["run", cable, "--json"])).unwrap();
    assert_eq!(report.violations, []);
    assert!(report.air.bytes > 0 && report.radios["cable"].bytes > 0, "{report}");
}

#[test]
fn records_and_claims_cross_relays_that_are_killed_and_wiped() {
    let relays = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/run/relays.toml");
    let report = rille_check::Report::from_json(&Sandbox::new().succeed(&["run", relays, "--json"])).unwrap();
    assert!(report.violations.is_empty() && report.claims.granted > 0, "{report}");
}

#[test]
fn claims_go_on_after_a_majority_has_lost_its_disks() {
    let scenario = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/run/lost-majority.toml");
    let report =
        rille_check::Report::from_json(&Sandbox::new().succeed(&["run", scenario, "--json"])).unwrap();
    assert!(report.claims.granted > 0 && report.claims.pending == 0, "{report}");
}

#[test]
fn wanted_values_pass_a_backlog() {
    let wants = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/run/wants.toml");
    let report = rille_check::Report::from_json(&Sandbox::new().succeed(&["run", wants, "--json"])).unwrap();
    assert!(report.wants[0].values == 3 && report.wants[0].seconds.is_some(), "{report}");
}

#[test]
fn teams_of_mixed_sizes_from_two_hosts_make_one_report() {
    let sandbox = Sandbox::new();
    for (first, teams, file) in [("0", "2", "a.json"), ("2", "1", "b.json")] {
        let args = ["run", FAULTS, "--json", "--team-sizes=2-3", "--first-team", first, "--teams", teams];
        fs::write(sandbox.0.path().join(file), sandbox.succeed(&args)).unwrap();
    }
    let merged = sandbox.succeed(&["merge", "a.json", "b.json", "--json", "--html", "page.html"]);
    let report = rille_check::Report::from_json(&merged).unwrap();
    assert_eq!(report.each_team().iter().map(|team| team.seed).collect::<Vec<_>>(), [1, 2, 3]);
    assert!(fs::read_to_string(sandbox.0.path().join("page.html")).unwrap().contains("faults"));

    fs::write(sandbox.0.path().join("all.json"), merged).unwrap();
    let Output { status, stderr, .. } = sandbox.run(&["merge", "all.json", "b.json"]);
    let stderr = String::from_utf8(stderr).unwrap();
    assert!(!status.success() && stderr.contains("all.json and b.json: both hold team 2"), "{stderr}");
}

#[test]
fn a_node_of_many_teams_confirms_writes_only_in_its_turn_at_the_disk() {
    let sandbox = Sandbox::new();
    let _runner = sandbox.start(&["run", "kestrel-short", "--teams", "2", "--dir", "teams"]);
    let root = sandbox.0.path().join("teams");
    let put = |team: &str| {
        let node = root.join(team).join("lander-a");
        let args = ["put", "finding", "key", "value", "--patience=40s", "-n", node.to_str().unwrap()];
        sandbox.start(&args)
    };
    assert!(put("team-0").0.wait().unwrap().success());

    let turn = fs::File::open(root.join("disk-turns/0")).unwrap();
    turn.lock().unwrap();
    let mut held_up = put("team-0");
    assert!(put("team-1").0.wait().unwrap().success());
    std::thread::sleep(Duration::from_millis(500));
    assert!(held_up.0.try_wait().unwrap().is_none());
    turn.unlock().unwrap();
    assert!(held_up.0.wait().unwrap().success());
}

#[test]
fn an_interrupted_run_leaves_nothing_behind() {
    for signal in [Signal::INT, Signal::TERM] {
        let sandbox = Sandbox::new();
        let runner = sandbox.start(&["run", "tube"]);
        sandbox.wait_for_nodes(8);
        assert!(!runner.end_with(signal));
        assert!(sandbox.nodes().is_empty() && sandbox.is_empty());
    }
}

#[test]
fn a_node_that_dies_by_itself_fails_the_run() {
    let sandbox = Sandbox::new();
    let scenario = "name = 'pair'\nduration = '8s'\nnode = [{ name = 'a' }, { name = 'b' }]\n\
                    type = [{ name = 'note', policy = 'all', urgency = 'key' }]";
    fs::write(sandbox.0.path().join("pair.toml"), scenario).unwrap();
    let output = std::thread::scope(|scope| {
        let runner = scope.spawn(|| sandbox.run(&["run", "pair.toml"]));
        sandbox.wait_for_nodes(2);
        kill_process(sandbox.nodes()[0], Signal::KILL).unwrap();
        runner.join().unwrap()
    });
    // Before time 0 it is an error, and later a violation in the report. Both name the cause.
    assert!(!output.status.success());
    assert!(String::from_utf8(output.stderr).unwrap().contains("its process ended (signal: 9"));
}

#[test]
fn nodes_die_with_a_killed_runner_even_when_frozen() {
    let sandbox = Sandbox::new();
    let mut runner = sandbox.start(&["up"]);
    assert_eq!(runner.line(), "8 nodes are running:");
    kill_process(sandbox.nodes()[0], Signal::STOP).unwrap();
    runner.end_with(Signal::KILL);
    sandbox.wait_for_nodes(0);
}

#[test]
fn links_and_power_follow_what_is_typed_to_up() {
    let sandbox = Sandbox::new();
    let mut team = sandbox.start(&["up", "--dir", sandbox.0.path().join("team").to_str().unwrap()]);
    while !team.line().starts_with("Ctrl-C") {}
    let mut keyboard = team.0.stdin.take().unwrap();
    for (line, running, down) in [
        ("cut rover-9\nfly rover-1", 8, &[][..]),
        ("Cut lander-a rover-1\r", 8, &["rover-1"]),
        ("sleep rover-2", 7, &["rover-1", "rover-2"]),
        ("join rover-1\nwake rover-2", 8, &[]),
    ] {
        std::io::Write::write_all(&mut keyboard, format!("{line}\n").as_bytes()).unwrap();
        // The runner names the directory too.
        sandbox.wait_for_nodes(running + 1);
        let started = Instant::now();
        loop {
            let status = sandbox.succeed(&["status", "--json", "--node", "team/lander-a"]);
            let status: serde_json::Value = serde_json::from_str(&status).unwrap();
            let unheard = status["peers"].as_array().unwrap().iter().filter(|peer| peer["link"] != "up");
            if unheard.map(|peer| &peer["node"]).eq(down) {
                break;
            }
            assert!(started.elapsed() < PATIENCE, "after {line:?}: {status}");
            std::thread::sleep(Duration::from_millis(200));
        }
    }
    assert!(team.end_with(Signal::INT));
}

#[test]
fn the_commands_that_up_suggests_work() {
    let sandbox = Sandbox::new();
    let mut team = sandbox.start(&["up", "--dir", "a team"]);
    let suggestions =
        std::iter::repeat_with(|| team.line()).skip_while(|line| !line.ends_with("try:")).skip(1);
    let commands: Vec<_> = suggestions.take(5).map(|line| shell_words::split(&line).unwrap()).collect();
    let run =
        |words: &Vec<String>| sandbox.succeed(&words[1..].iter().map(String::as_str).collect::<Vec<_>>());
    let outputs: Vec<_> = commands.iter().map(run).collect();
    assert!(commands[2][1] == "get" && outputs[2].ends_with("basalt\n"), "{outputs:?}");
    assert!(team.end_with(Signal::INT));
    assert!(sandbox.0.path().join("a team/rover-1/node.log").exists());
}

#[test]
fn up_has_the_types_of_init_unless_its_directory_has_the_demos() {
    let sandbox = Sandbox::new();
    sandbox.succeed(&["init", "made"]);
    let types = |dir: &str| {
        let text = std::fs::read_to_string(sandbox.0.path().join(dir).join("rover-1/team.toml")).unwrap();
        rille_types::TeamFile::parse(&text).unwrap().team.types
    };
    for words in [&["up", "--dir", "new"][..], &["up", "demo", "--dir", "old"], &["up", "--dir", "old"]] {
        let mut team = sandbox.start(words);
        assert_eq!(team.line(), "8 nodes are running:");
        assert!(team.end_with(Signal::INT));
    }
    assert_eq!(types("new"), types("made"));
    assert_eq!(types("old"), rille_scenario::Scenario::load("demo").unwrap().team.types);
}

#[test]
fn up_goes_on_with_a_team_that_has_added_a_node() {
    let sandbox = Sandbox::new();
    for command in [["team", "change", "--add", "new"].as_slice(), &["put", "finding", "pit", "deep"]] {
        let mut team = sandbox.start(&["up", "--dir", "team"]);
        assert_eq!(team.line(), "8 nodes are running:");
        sandbox.succeed(&[command, &["--node", "team/rover-1"]].concat());
        assert!(team.end_with(Signal::INT));
    }
}

#[test]
fn up_goes_on_with_its_own_stopped_team_and_with_no_other() {
    let sandbox = Sandbox::new();
    let refusal = |args: &[&str]| String::from_utf8(sandbox.run(args).stderr).unwrap();
    for command in [["put", "map.coarse", "pit", "deep"].as_slice(), &["get", "map.coarse", "pit"]] {
        let mut team = sandbox.start(&["up", "--dir", "team"]);
        assert_eq!(team.line(), "8 nodes are running:");
        sandbox.succeed(&[command, &["--node", "team/rover-1"]].concat());
        assert!(refusal(&["up", "--dir", "team"]).contains("still running"));
        assert!(team.end_with(Signal::INT));
    }
    assert!(refusal(&["up", "tube", "--dir", "team"]).contains("is not empty"));
}

#[test]
fn the_radio_alone_passes_bare_frames_and_ignores_rubbish() {
    let sandbox = Sandbox::new();
    let mut radio = sandbox.start(&["radio", "--listen", "127.0.0.1:0"]);
    let address = radio.line().rsplit(' ').next().unwrap().to_owned();
    let [sender, listener] = [0, 1].map(|_| UdpSocket::bind("127.0.0.1:0").unwrap());
    listener.set_read_timeout(Some(PATIENCE)).unwrap();
    listener.send_to(&datagram::encode(0, NodeId(1), None, Usage::default(), b""), &address).unwrap();
    sender.send_to(b"not a datagram of this format", &address).unwrap();
    // One frame in ten is lost.
    for _ in 0..20 {
        sender.send_to(&datagram::encode(0, NodeId(0), None, Usage::default(), b"frame"), &address).unwrap();
    }
    let mut buffer = [0; 100];
    let length = listener.recv(&mut buffer).unwrap();
    assert_eq!(&buffer[..length], b"frame");
    assert!(radio.end_with(Signal::TERM));
}

#[test]
fn what_cannot_work_is_refused_at_the_start() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.0.path().join("precious"), "").unwrap();
    let refusals: [(&[&str], &str); 5] = [
        (&["run", "demo", "--dir", "."], "is not empty"),
        (&["run", "demo", "--team-sizes", "9"], "2 to 8 nodes, not 9"),
        (&["run", "demo", "--html", "missing/page.html"], "cannot write missing/page.html"),
        (&["run", "demo", "--teams", "65000"], "run fewer teams"),
        (&["merge", "precious"], "cannot read precious"),
    ];
    for (args, cause) in refusals {
        let Output { status, stderr, .. } = sandbox.run(args);
        let stderr = String::from_utf8(stderr).unwrap();
        assert!(!status.success() && stderr.contains(cause), "{args:?} said: {stderr}");
    }
}

#[test]
fn poses_of_many_writers_share_frames_without_broadcast() {
    let hub = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/run/hub.toml");
    let report = rille_check::Report::from_json(&Sandbox::new().succeed(&["run", hub, "--json"])).unwrap();
    let account = &report.air.account;
    assert!(report.violations.is_empty() && account.urgent > account.frame_overhead * 0.45, "{report}");
}
