//! Changing the team, and taking tasks away.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs;
use std::net::UdpSocket;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use rille_client::{Client, Error, Event, Outcome, Start};

use crate::commands::{finish, objects, text};
use crate::team::{self, LONG, Node};

fn add(operator: &Node, name: &str, into: &Path) -> Command {
    let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut command = operator.command(&["team", "change", "--add", &format!("{name}={address}")]);
    command.arg("--into").arg(into);
    command
}

#[test]
fn a_stuck_rovers_task_is_taken_away_and_the_rover_is_told_later() {
    let (_team, [lander, stuck, spare]) = team::running();
    for (node, task) in [(&lander, "a"), (&spare, "b"), (&stuck, "pit")] {
        text(node, &["claim", task], 0);
    }
    while [&lander, &spare].iter().any(|node| text(node, &["status"], 0).contains("not yet voting")) {}
    stuck.pause();
    let answer = text(&lander, &["revoke", "pit", "--fence", "1"], 0);
    assert!(answer.contains("Until rover-1 is next in range, it still believes"), "{answer}");
    assert_eq!(text(&spare, &["claim", "pit"], 0), "granted pit, with fencing number 2\n");
    assert!(text(&lander, &["revoke", "pit", "--fence", "1"], 3).contains("by another grant"));
    stuck.resume();
    assert_eq!(text(&stuck, &["complete", "pit"], 3), "refused: this node does not hold pit\n");

    text(&spare, &["complete", "pit"], 0);
    assert!(text(&lander, &["revoke", "pit", "--fence", "2"], 3).contains("--reopen"));
    text(&lander, &["revoke", "pit", "--fence", "2", "--reopen"], 0);
    assert_eq!(text(&stuck, &["claim", "pit"], 0), "granted pit, with fencing number 3\n");
}

#[test]
fn a_newcomer_starts_no_epoch_until_its_disk_is_replaced() {
    let (team, [lander, _rover, _spare]) = team::running();
    let mut first = add(&lander, "new", &team.path().join("first"));
    let mut again = lander.command(&["team", "change", "--add", "new"]);
    let epoch_of_newcomer = |command: &mut Command, into: &str| {
        finish(command, 0);
        let mut new = Node::at(team.path().join(into).join("new"));
        new.start();
        text(&new, &["put", "map.coarse", into, "tile", "--received-by", "lander"], 0);
        objects(&lander, &["get", "map.coarse", into], 0)[0]["version"].as_u64().unwrap()
            / rille_types::VERSIONS_PER_EPOCH
    };
    assert_eq!(epoch_of_newcomer(&mut first, "first"), 0);
    let refusal = finish(&mut add(&lander, "new", &team.path().join("moved")), 1).1;
    assert!(refusal.contains("has been added at"), "{refusal}");
    assert_eq!(epoch_of_newcomer(again.arg("--into").arg(team.path().join("again")), "again"), 1);
}

#[test]
fn a_list_without_a_checksum_starts_only_a_newcomer_with_a_log_and_gains_one_from_the_roster() {
    let (team, [mut lander, _rover, _spare]) = team::running();
    finish(&mut add(&lander, "new", team.path()), 0);
    let mut new = Node::at(team.path().join("new"));
    let [landers, own] = [&lander, &new].map(|node| node.path.join("newcomers.toml"));
    let list = fs::read_to_string(&own).unwrap();
    let as_in_0_4_0: String =
        list.split_inclusive('\n').filter(|line| !line.starts_with("checksum")).collect();
    let assert_refused = |node: &Node| {
        fs::write(&own, &as_in_0_4_0).unwrap();
        let errors = finish(team::rille().arg("node").arg(&node.path), 1).1;
        assert!(errors.contains("rille team change --add new"), "{errors}");
    };
    assert_refused(&new);

    lander.kill();
    fs::write(&landers, &as_in_0_4_0).unwrap();
    lander.start();
    finish(lander.command(&["team", "change", "--add", "new"]).arg("--into").arg(team.path()), 0);
    assert_eq!([&landers, &own].map(|path| fs::read_to_string(path).unwrap()), [&*list; 2]);
    new.start();
    text(&new, &["claim", "pit"], 0);

    new.kill();
    fs::write(&own, &as_in_0_4_0).unwrap();
    new.start();
    text(&new, &["claim", "pit"], 0);
    assert_eq!(fs::read_to_string(&own).unwrap(), list);

    new.kill();
    fs::remove_dir_all(new.path.join("log")).unwrap();
    fs::create_dir(new.path.join("log")).unwrap();
    assert_refused(&new);
    fs::copy(&landers, &own).unwrap();
    new.start();
    text(&new, &["put", "finding", "site", "basalt", "--received-by", "lander"], 0);
}

#[tokio::test]
async fn tokens_and_floors_that_name_a_newcomer_outlast_a_directory_that_is_made_anew() {
    let (team, [mut lander, rover, spare]) = team::running();
    finish(&mut add(&rover, "new", team.path()), 0);
    let mut new = Node::at(team.path().join("new"));
    new.start();
    for kind in ["finding", "map.coarse"] {
        text(&new, &["put", kind, "first", "basalt", "--received-by", "lander"], 0);
    }
    let client = lander.client();
    let mut findings = client.subscribe(["finding"], Start::beginning()).await.unwrap();
    findings.next().await.unwrap();
    assert!(client.get("map.coarse", "first").await.unwrap().record.is_some());

    lander.kill();
    [&rover, &spare, &new].into_iter().for_each(Node::pause);
    fs::remove_dir_all(lander.path.join("log")).unwrap();
    fs::remove_file(lander.path.join("newcomers.toml")).unwrap();
    lander.start();
    assert!(matches!(client.get("map.coarse", "first").await, Err(Error::CatchingUp(_))));
    let mut findings = client.subscribe(["finding"], Start::Token(findings.token().clone())).await.unwrap();
    [&rover, &spare, &new].into_iter().for_each(Node::resume);
    text(&new, &["put", "finding", "second", "water"], 0);
    assert!(matches!(findings.next().await, Ok(Some(Event::Record(record))) if record.key == "second"));
}

/// Returns once a node's status has these words.
fn await_status(node: &Node, words: &str) {
    let deadline = Instant::now() + LONG;
    while !text(node, &["status"], 0).contains(words) {
        assert!(Instant::now() < deadline, "status does not say {words:?}");
    }
}

#[test]
fn a_growth_stops_no_node_that_cannot_take_it_up_and_reads_no_edited_file() {
    let (team, [mut lander, mut rover, mut spare]) = team::stopped();
    // One node's file has the newcomer's address for a teammate, which it hears anyway.
    let address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let file = fs::read_to_string(rover.path.join("team.toml")).unwrap();
    let line = file.lines().rfind(|line| line.starts_with("address = ")).unwrap();
    fs::write(rover.path.join("team.toml"), file.replace(line, &format!("address = '{address}'"))).unwrap();
    [&mut lander, &mut rover, &mut spare].into_iter().for_each(Node::start);
    // Another cannot write its list of newcomers, and has been handed a file for a later start.
    text(&spare, &["status"], 0);
    let obstacle = spare.path.join("newcomers.toml.new");
    fs::create_dir(&obstacle).unwrap();
    fs::write(spare.path.join("team.toml"), "half a file").unwrap();

    let mut change = lander.command(&["team", "change", "--add", &format!("new={address}")]);
    finish(change.arg("--into").arg(team.path()), 0);
    await_status(&rover, "its team file does not fit them");
    await_status(&spare, "cannot write");
    for node in [&rover, &spare] {
        text(node, &["put", "finding", "site", "basalt", "--replicated"], 0);
    }
    fs::remove_dir(obstacle).unwrap();
    let mut new = Node::at(team.path().join("new"));
    new.start();
    text(&new, &["put", "finding", "site", "water", "--received-by", "rover-2"], 0);
}

#[test]
fn a_change_that_cannot_work_is_refused_with_its_cause() {
    let (team, [lander, _rover, _spare]) = team::running();
    let changes: [(&[&str], &str); 5] = [
        (&["--add", "new=127.0.0.1:0"], "has no port from 1 to 65535"),
        (&["--add", "new=192.0.2"], "neither an IP address nor a host name"),
        (&["--add", "a/b=127.0.0.1:9"], "cannot be the name of a directory"),
        (&["--add", "rover-1=127.0.0.1:9"], "from the start"),
        (&["--disk-faults", "2"], "give 0 to 1"),
    ];
    for (options, cause) in changes {
        let mut command = lander.command(&["team", "change"]);
        let errors = finish(command.args(options).arg("--into").arg(team.path().join("new")), 1).1;
        assert!(errors.contains(cause), "{errors}");
    }
    fs::write(lander.path.join("team.key"), "5".repeat(64)).unwrap();
    let mut command = lander.command(&["team", "change", "--add", "new=127.0.0.1:9"]);
    let errors = finish(command.arg("--into").arg(team.path().join("new")), 1).1;
    assert!(errors.contains("finish the change of key first"), "{errors}");
    assert!(!team.path().join("new").exists());
    assert!(text(&lander, &["status"], 0).contains("2 of 3 decide, with disk_faults = 1"));
}

/// What the applications have been told.
#[derive(Default)]
struct Load {
    /// For each task that is held for certain, its holder.
    holders: RefCell<BTreeMap<String, String>>,
    fences: RefCell<BTreeMap<String, u64>>,
    grants: Cell<usize>,
}

impl Load {
    /// Claims and releases a few tasks for as long as it is polled. While its node is down, it waits.
    async fn work(&self, name: &str, client: Client) {
        for task in ["pit", "ridge", "pit", "rim"].into_iter().cycle() {
            if let Outcome::Granted { fence } = client.claim(task).await.unwrap() {
                assert_eq!(
                    self.holders.borrow_mut().insert(task.into(), name.into()),
                    None,
                    "{name} got {task}"
                );
                assert!(self.fences.borrow_mut().insert(task.into(), fence) < Some(fence));
                self.grants.set(self.grants.get() + 1);
                tokio::time::sleep(Duration::from_millis(20)).await;
                self.holders.borrow_mut().remove(task);
                while let Err(error) = client.release(task).await {
                    assert!(matches!(error, Error::OutcomeUnknown(_)), "{error}");
                }
            }
        }
    }

    async fn goes_on(&self) {
        let goal = self.grants.get() + 3;
        while self.grants.get() < goal {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

/// Runs a command beside the load.
async fn succeed(mut command: Command) {
    tokio::task::spawn_blocking(move || finish(&mut command, 0)).await.unwrap();
}

#[tokio::test]
async fn a_team_grows_and_shrinks_under_load_through_kills() {
    let (team, [mut lander, mut first, mut second]) = team::running();
    let [mut third, mut fourth] = ["rover-3", "rover-4"].map(|name| Node::at(team.path().join(name)));
    let load = Load::default();
    let work = |name, node: &Node| load.work(name, node.client().with_patience(Duration::MAX));
    let [a, b, c, d, e] = [
        ("lander", &lander),
        ("rover-1", &first),
        ("rover-2", &second),
        ("rover-3", &third),
        ("rover-4", &fourth),
    ]
    .map(|(name, node)| work(name, node));
    let workers = async { tokio::join!(a, b, c, d, e) };
    let operator = async {
        first.client().write("finding", "early", "before the change").await.unwrap();
        load.goes_on().await;
        // Each change meets kills at whatever stage it has reached, its caller's too.
        for (name, newcomer) in [("rover-3", &mut third), ("rover-4", &mut fourth)] {
            let command = add(&lander, name, team.path());
            let kills = async {
                for node in [&mut first, &mut lander, &mut second] {
                    tokio::time::sleep(Duration::from_millis(60)).await;
                    node.kill();
                    node.start();
                }
            };
            tokio::join!(succeed(command), kills);
            newcomer.start();
            assert!(matches!(newcomer.client().claim(name).await.unwrap(), Outcome::Granted { fence: 1 }));
            load.goes_on().await;
        }
        let mut findings = fourth.client().subscribe(["finding"], Start::beginning()).await.unwrap();
        assert!(
            matches!(findings.next().await.unwrap(), Some(Event::Record(record)) if record.key == "early")
        );

        for (name, dead) in [("rover-1", &mut first), ("rover-2", &mut second), ("lander", &mut lander)] {
            for node in [&third, &fourth] {
                while !node.client().status().await.unwrap().voting {}
            }
            dead.kill();
            // Its application may still be on its way to a release.
            tokio::time::sleep(Duration::from_millis(100)).await;
            succeed(third.command(&["retire", name, "--yes"])).await;
            fourth.kill();
            fourth.start();
            load.goes_on().await;
        }
        let roster = fourth.client().status().await.unwrap().roster.unwrap();
        assert_eq!((roster.voters, roster.majority), (vec!["rover-3".into(), "rover-4".into()], 2));
        assert_eq!(
            fourth.client().claim("rover-3").await.unwrap(),
            Outcome::Refused { holder: "rover-3".into() }
        );
    };
    tokio::select! {
        _ = workers => unreachable!("the load has no end"),
        ended = tokio::time::timeout(3 * LONG, operator) => ended.expect("the team has stopped granting tasks"),
    }
}

#[test]
fn a_relay_is_added_and_an_absent_voter_becomes_an_observer_that_starts_at_the_present() {
    let (team, [mut lander, rover, mut laptop]) = team::running();
    finish(add(&lander, "puck", team.path()).args(["--role", "relay"]), 0);
    let mut puck = Node::at(team.path().join("puck"));
    puck.start();
    assert!(finish(&mut puck.command(&["put", "finding", "key", "text"]), 1).1.contains("is a relay"));
    while [&lander, &rover].iter().any(|node| !text(node, &["status"], 0).contains("puck (relay)")) {}
    while [&lander, &rover].iter().any(|node| text(node, &["status"], 0).contains("not yet voting")) {}
    laptop.kill();
    let answer = text(&lander, &["team", "change", "--set", "rover-2", "--role", "observer"], 0);
    assert!(answer.contains("2 of 2 decide"), "{answer}");
    laptop.start();
    assert_eq!(text(&laptop, &["claim", "pit"], 0), "granted pit, with fencing number 1\n");
    assert_eq!(objects(&laptop, &["status"], 0)[0]["role"], "observer");

    laptop.kill();
    text(&rover, &["put", "finding", "old", "text", "--received-by", "lander"], 0);
    laptop.start_with(&["--from-now"]);
    text(&laptop, &["release", "pit"], 0);
    while objects(&rover, &["status"], 0)[0]["peers"][1]["owed_bytes"]["mission_critical"] != 0 {}
    text(&rover, &["put", "finding", "new", "text", "--received-by", "rover-2"], 0);
    let events = objects(&laptop, &["sub", "finding", "--no-follow"], 0);
    assert_eq!(events.iter().filter_map(|event| event["key"].as_str()).collect::<Vec<_>>(), ["new"]);
    lander.kill();
    let refusal = finish(team::rille().args(["node", "--from-now"]).arg(&lander.path), 1).1;
    assert!(refusal.contains("only an observer"), "{refusal}");
}
