//! A team whose nodes reach each other by UDP on the loopback interface.

use std::fs;
use std::net::UdpSocket;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rille_client::Client;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tempfile::TempDir;

/// After this a test has hung. It is no speed target.
pub const LONG: Duration = Duration::from_secs(60);
/// After this a pose or a warning of the default team file has expired.
pub const PAST_EXPIRY: Duration = Duration::from_millis(2200);

pub fn rille() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rille"));
    command.env_remove("RILLE_NODE").env("RILLE_LOG", "error");
    command
}

/// Makes a team of lander, rover-1 and rover-2, with none running. It lasts as long as the directory.
pub fn stopped() -> (TempDir, [Node; 3]) {
    let directory = TempDir::new().unwrap();
    let sockets = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let addresses = sockets.map(|socket| socket.local_addr().unwrap().to_string()).join(",");
    let mut init = rille();
    init.arg("init")
        .arg(directory.path())
        .args(["--addresses", &addresses, "--rate-bps", "1000000"])
        .stdout(Stdio::null());
    assert!(init.status().unwrap().success());
    let nodes = ["lander", "rover-1", "rover-2"].map(|name| Node::at(directory.path().join(name)));
    (directory, nodes)
}

/// The whole team, running.
pub fn running() -> (TempDir, [Node; 3]) {
    let (directory, mut nodes) = stopped();
    nodes.iter_mut().for_each(Node::start);
    (directory, nodes)
}

/// The lander, with no teammate running.
pub fn alone() -> (TempDir, Node) {
    let (directory, [mut lander, ..]) = stopped();
    lander.start();
    (directory, lander)
}

pub struct Node {
    pub path: PathBuf,
    process: Option<Child>,
}

impl Node {
    /// A node that is not running.
    pub fn at(path: PathBuf) -> Self {
        Self { path, process: None }
    }

    /// Returns at once. Clients wait for the node themselves.
    pub fn start(&mut self) {
        self.start_with(&[]);
    }

    pub fn start_with(&mut self, options: &[&str]) {
        self.process = Some(rille().arg("node").arg(&self.path).args(options).spawn().unwrap());
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    /// Returns once `client` has reached the new process, so that its next write cannot meet the old connection.
    pub async fn restart(&mut self, client: &Client) {
        self.kill();
        self.start();
        client.status().await.unwrap();
    }

    /// Freezes the process.
    pub fn pause(&self) {
        let process = Pid::from_child(self.process.as_ref().unwrap());
        kill_process(process, Signal::STOP).unwrap();
        waitpid(Some(process), WaitOptions::UNTRACED).unwrap();
    }

    pub fn resume(&self) {
        kill_process(Pid::from_child(self.process.as_ref().unwrap()), Signal::CONT).unwrap();
    }

    /// Kills the node, and replaces one of its subdirectories with a copy of another.
    pub fn copy(&mut self, from: &str, to: &str) {
        self.kill();
        let _ = fs::remove_dir_all(self.path.join(to));
        assert!(
            Command::new("cp").args(["-a", from, to]).current_dir(&self.path).status().unwrap().success()
        );
    }

    pub fn client(&self) -> Client {
        Client::new(self.path.join("rille.sock")).with_patience(LONG)
    }

    /// A command that talks to this node.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = rille();
        command.args(arguments).args(["--patience", "60s"]).env("RILLE_NODE", &self.path);
        command
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}
