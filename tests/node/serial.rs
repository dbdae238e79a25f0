//! The serial transport, over pseudo-terminals that stand for modems.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rille_client::Outcome;
use rustix::pty::{OpenptFlags, openpt, ptsname, unlockpt};
use rustix::termios::{Action, ControlModes, OptionalActions, tcflow, tcgetattr, tcsetattr};

use crate::harness::{Team, arrives, carry, in_time, next_record, random_bytes, rille};

const FLAGS: OpenptFlags = OpenptFlags::RDWR.union(OpenptFlags::NOCTTY).union(OpenptFlags::CLOEXEC);

/// Each passes what its node writes to all the others, a few bytes at a time.
struct Modems {
    folder: PathBuf,
    plugged: Arc<Mutex<BTreeMap<&'static str, File>>>,
}

impl Modems {
    fn new(team: &Team, nodes: &[&'static str]) -> Self {
        let modems = Self { folder: team.path().to_owned(), plugged: Arc::default() };
        nodes.iter().for_each(|node| modems.plug(node));
        let plugged = Arc::downgrade(&modems.plugged);
        std::thread::spawn(move || {
            while let Some(plugged) = plugged.upgrade() {
                std::thread::sleep(Duration::from_millis(1));
                let (plugged, mut bytes) = (plugged.lock().unwrap(), [0; 64]);
                for (from, mut modem) in plugged.iter() {
                    let Ok(length) = modem.read(&mut bytes) else { continue };
                    for (_, mut other) in plugged.iter().filter(|(to, _)| *to != from) {
                        let _ = other.write_all(&bytes[..length]);
                    }
                }
            }
        });
        modems
    }

    fn device(&self, node: &str) -> PathBuf {
        self.folder.join(format!("modem-{node}"))
    }

    /// The keys of a node's transport.
    fn keys(&self, node: &str) -> String {
        format!("kind = \"serial\"\ndevice = {:?}\nbaud = 115_200\n", self.device(node))
    }

    fn plug(&self, node: &'static str) {
        let modem = File::from(openpt(FLAGS).unwrap());
        unlockpt(&modem).unwrap();
        rustix::io::ioctl_fionbio(&modem, true).unwrap();
        // Until its node has opened it, a terminal would echo.
        let mut modes = tcgetattr(&modem).unwrap();
        modes.local_modes -= rustix::termios::LocalModes::ECHO;
        tcsetattr(&modem, OptionalActions::Now, &modes).unwrap();
        let path = ptsname(&modem, []).unwrap();
        std::os::unix::fs::symlink(path.to_str().unwrap(), self.device(node)).unwrap();
        self.plugged.lock().unwrap().insert(node, modem);
    }

    fn unplug(&self, node: &str) {
        // The link goes first, since another program may get the terminal's number.
        fs::remove_file(self.device(node)).unwrap();
        self.plugged.lock().unwrap().remove(node);
    }

    fn give_noise(&self, node: &str) {
        (&self.plugged.lock().unwrap()[node]).write_all(&random_bytes(4000)).unwrap();
    }

    /// Stops or resumes taking the node's bytes.
    fn set_flow(&self, node: &str, action: Action) {
        let terminal = rustix::pty::ioctl_tiocgptpeer(&self.plugged.lock().unwrap()[node], FLAGS).unwrap();
        tcflow(terminal, action).unwrap();
    }
}

/// A team whose only radio is a modem.
fn team_on_modems(nodes: &[&'static str]) -> (Team, Modems) {
    let team = Team::init(&["--nodes", &nodes.join(",")]);
    let modems = Modems::new(&team, nodes);
    for node in nodes {
        team.edit(node, |text| format!("{text}\n[transport]\n{}", modems.keys(node)));
    }
    (team, modems)
}

#[tokio::test]
async fn three_nodes_share_records_and_claims_through_modems() {
    let (team, _modems) = team_on_modems(&["a", "b", "c"]);
    let (a, b, c) = (team.start("a").await, team.start("b").await, team.start("c").await);
    carry(&a, &b, "from a").await;
    arrives(&c, "from a").await;
    carry(&c, &a, "from c").await;
    assert!(matches!(in_time("a grant", b.client.claim("ridge")).await, Ok(Outcome::Granted { .. })));

    let mut warnings = c.follow("warning").await;
    b.client.write("warning", "rock", b"ahead".to_vec()).await.unwrap();
    assert_eq!(next_record(&mut warnings).await.key, "rock");
    assert_eq!(a.client.status().await.unwrap().rate_bps, 92_160);
}

#[tokio::test]
async fn a_newcomers_address_serves_a_unicast_radio_that_is_not_the_first() {
    let (team, _modems) = team_on_modems(&["a", "b"]);
    let [.., high, low] = std::process::id().to_be_bytes();
    let [at_a, at_b, at_c] = [251, 252, 253].map(|host| format!("127.{high}.{low}.{host}"));
    let cable = format!("kind = \"unicast\"\nport = 7457\naddresses = {{ a = {at_a:?}, b = {at_b:?} }}");
    for node in ["a", "b"] {
        team.edit(node, |text| format!("{text}\n[radios.cable]\n{cable}"));
    }
    let (_a, b) = (team.start("a").await, team.start("b").await);
    let added = rille(
        &team.path().join("a"),
        &["team", "change", "--node", ".", "--add", &format!("c={at_c}"), "--into", ".."],
    );
    assert!(added.status.success(), "{added:?}");
    team.edit("c", |text| text.replace("modem-a", "no-modem"));
    carry(&team.start("c").await, &b, "from the newcomer").await;
}

#[tokio::test]
async fn a_modem_that_was_unplugged_is_used_again() {
    let (team, modems) = team_on_modems(&["a", "b"]);
    modems.unplug("a");
    let (a, b) = (team.start("a").await, team.start("b").await);
    for key in ["before the start", "while running"] {
        assert!(a.problem("No such file").await.contains("modem-a"));
        a.client.write("finding", key, random_bytes(5000)).await.unwrap();
        modems.plug("a");
        arrives(&b, key).await;
        a.healthy().await;
        modems.unplug("a");
    }
}

#[tokio::test]
async fn a_modem_that_gives_noise_or_hangs_costs_no_other_radio() {
    let team = Team::pair();
    let modems = Modems::new(&team, &["a", "b"]);
    for node in ["a", "b"] {
        let line = format!("[radios.line]\nshared = false\nnodes = [\"a\", \"b\"]\n{}", modems.keys(node));
        team.edit(node, |text| text.replace("\n[radio]\n", "\n[radio]\ntypes = [\"finding\"]\n") + &line);
    }
    let (a, b) = (team.start("a").await, team.start("b").await);
    let mut maps = b.follow("map.coarse").await;
    a.client.write("map.coarse", "before", random_bytes(3000)).await.unwrap();
    assert_eq!(next_record(&mut maps).await.key, "before");

    modems.set_flow("a", Action::OOff);
    modems.give_noise("a");
    a.problem("gives noise").await;
    a.client.write("map.coarse", "after", random_bytes(3001)).await.unwrap();
    carry(&a, &b, "while it hangs").await;
    a.problem("takes no data").await;
    carry(&b, &a, "back").await;

    modems.set_flow("a", Action::OOn);
    assert_eq!(next_record(&mut maps).await.payload, random_bytes(3001));
    a.healthy().await;
    modems.unplug("a");
    a.problem("Cannot use the serial device").await;
    carry(&a, &b, "without it").await;
    assert!(a.stop().await.success());
}

#[tokio::test]
async fn a_port_that_was_left_to_hang_up_with_the_carrier_is_set_to_ignore_it() {
    let (team, modems) = team_on_modems(&["a", "b"]);
    let modes = || tcgetattr(&modems.plugged.lock().unwrap()["a"]).unwrap().control_modes;
    assert!(!modes().contains(ControlModes::CLOCAL));
    let (a, b) = (team.start("a").await, team.start("b").await);
    carry(&a, &b, "from a").await;
    assert!(modes().contains(ControlModes::CLOCAL | ControlModes::CREAD));
}
