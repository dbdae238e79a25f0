//! Each usual way of putting a backup back is noticed, and nothing that a node goes through by itself passes for one.

use std::fs;

use std::process::Command;

use rille_client::Error;
use rille_log::FileTimes;

use crate::harness::*;

/// Runs a line of shell beside the node's directory `a`.
fn shell(team: &Team, line: &str) {
    let output = Command::new("sh").args(["-ec", line]).current_dir(team.path()).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
}

async fn is_behind(node: &Node) -> bool {
    match node.client.get("map.coarse", "key").await {
        Err(Error::CatchingUp(_)) => true,
        other => other.map(|_| false).unwrap(),
    }
}

/// Whether a node that is alone notices. It is backed up while it runs, or else between two boots.
async fn notices(back_up: &str, restore: &str, is_running: bool) -> bool {
    let team = Team::pair();
    let mut node = team.start("a").await;
    node.client.write("map.coarse", "key", "old").await.unwrap();
    if is_running {
        shell(&team, back_up);
    } else {
        node.stop().await;
        shell(&team, back_up);
        node = team.start("a").await;
    }
    if restore.starts_with("rsync") {
        // It skips a file of the same size that was modified in the same second.
        tokio::time::sleep(std::time::Duration::from_millis(1100)).await;
    }
    node.client.write("map.coarse", "key", "new").await.unwrap();
    drop(node);
    shell(&team, restore);
    is_behind(&team.start("a").await).await
}

async fn assert_noticed(ways: &[(&str, &str)], is_running: bool) {
    for (back_up, restore) in ways {
        assert!(notices(back_up, restore, is_running).await, "{restore}; taken while running: {is_running}");
    }
}

const COPY: &str = "cp -a a/log backup";
/// As `rsync --checksum --inplace` does.
const PUT_BACK_BY_CHECKSUM: &str =
    "sleep 0.1; cd backup; for file in *; do cmp -s $file ../a/log/$file || cat $file > ../a/log/$file; done";

#[tokio::test]
async fn copies_that_cp_tar_or_mv_put_back_are_noticed() {
    let ways = [
        (COPY, "cp -a backup/. a/log"),
        (COPY, "cp backup/* a/log"),
        (COPY, "cp -a backup/*.log a/log"),
        (COPY, "rm -r a/log; cp -a backup a/log"),
        (COPY, "rm -r a/log; mv backup a/log"),
        ("cp -a a backup", "rm -r a; mv backup a"),
        ("tar cf backup.tar a/log", "tar xf backup.tar"),
        ("tar cf backup.tar a/log", "tar xmf backup.tar --overwrite"),
    ];
    assert_noticed(&ways, false).await;
    assert_noticed(&ways, true).await;
}

#[tokio::test]
async fn copies_that_rsync_puts_back_are_noticed() {
    if let Err(reason) = system(&["rsync", "--version"]) {
        return skip("installing rsync", &reason);
    }
    let ways = [
        (COPY, "rsync -a backup/ a/log"),
        (COPY, "rsync -a --delete backup/ a/log"),
        (COPY, "rsync -a --inplace backup/ a/log"),
        (COPY, "rsync -a --inplace --checksum --delete backup/ a/log"),
        (COPY, "rsync -r backup/ a/log"),
        (COPY, "rsync -r --inplace backup/ a/log"),
        (COPY, "rsync -r --inplace --checksum backup/ a/log"),
        (COPY, "rsync -r --checksum --delete backup/ a/log"),
    ];
    assert_noticed(&ways, false).await;
    assert_noticed(&ways, true).await;
}

#[tokio::test]
async fn only_the_bytes_that_differ_are_noticed_after_a_clean_stop() {
    let team = Team::pair();
    let node = team.start("a").await;
    node.client.write("map.coarse", "key", "old").await.unwrap();
    shell(&team, COPY);
    node.client.write("map.coarse", "key", "new").await.unwrap();
    node.stop().await;
    shell(&team, PUT_BACK_BY_CHECKSUM);
    assert!(is_behind(&team.start("a").await).await);
}

#[tokio::test]
async fn a_restore_that_leaves_no_sign_is_noticed_at_the_operators_word() {
    // As after a power cut within the second, and under version 0.4.0.
    for stamp in ["touch -r backup/stamp-* a/log/stamp-*", "rm backup/stamp-* a/log/stamp-*"] {
        let restore = format!("{stamp}; {PUT_BACK_BY_CHECKSUM}; '{RILLE}' restored ../a");
        assert_noticed(&[(COPY, &restore)], true).await;
    }
    let back_up = "mkdir robot; mv a robot; ln -s robot/a a; mv robot aside; cp -a aside robot";
    let restore = format!("rm -r robot; mv aside robot; sleep 1.1; chmod 750 robot; '{RILLE}' restored a");
    assert_noticed(&[(back_up, &restore)], false).await;
}

#[tokio::test]
async fn an_original_that_was_set_aside_and_is_moved_back_is_noticed() {
    let ways = [
        ("mv a/log aside", "rm -r a/log; mv aside a/log"),
        ("mv a/log a/aside; cp -a a/aside a/log", "rm -r a/log; mv a/aside a/log"),
        ("mv a aside; cp -a aside a", "rm -r a; mv aside a"),
    ];
    assert_noticed(&ways, false).await;
}

#[tokio::test]
async fn an_original_that_is_moved_back_is_noticed_although_it_gets_a_new_team_file() {
    let restore = format!("rm -r a; mv aside a; '{RILLE}' init .");
    assert_noticed(&[("mv a aside; cp -a aside a", &restore)], false).await;
}

#[tokio::test]
async fn a_directory_above_that_is_moved_back_is_noticed() {
    let back_up = "mkdir robot; mv a robot; ln -s robot/a a; mv robot aside; cp -a aside robot";
    assert_noticed(&[(back_up, "rm -r robot; mv aside robot")], false).await;
}

#[tokio::test]
async fn a_mount_hides_no_move() {
    if let Err(reason) = system(&["unshare", "--mount", "true"]) {
        return skip("mount namespaces", &reason);
    }
    // The systemd unit mounts the directory on itself. A container has it elsewhere, here on the same file system.
    let cases = [
        (["a", "a"], "mv a aside; mv aside a; chmod -R g-w a", true),
        (["a", "a"], "chmod -R g-w a", false),
        (["first/volume", "second/volume"], "mv a aside; mv aside a", true),
        (["first/volume", "second/volume"], "chmod -R g-w a", false),
    ];
    for (places, change, is_sign) in cases {
        let team = Team::pair();
        shell(&team, "mkdir -p first/volume second/volume");
        let start = async |place| {
            let home = team.path().display();
            let line = format!("cd '{home}'; mount --bind a {place} && exec '{RILLE}' node {place}");
            team.start_with("a", &["unshare", "--mount", "sh", "-c", &line], &[]).await
        };
        let (a, b) = (start(places[0]).await, team.start("b").await);
        eventually("catching up", async || a.client.get("map.coarse", "key").await).await;
        a.client.write("map.coarse", "key", "saved after it").await.unwrap();
        drop(b);
        a.stop().await;
        shell(&team, &format!("sleep 0.1; {change}"));
        assert_eq!(is_behind(&start(places[1]).await).await, is_sign, "{places:?}: {change}");
    }
}

#[tokio::test]
async fn new_modes_hide_no_move_of_a_directory_above() {
    let team = Team::pair();
    shell(&team, "mkdir robot; mv a robot; ln -s robot/a a");
    let (a, b) = (team.start("a").await, team.start("b").await);
    eventually("catching up", async || a.client.get("map.coarse", "key").await).await;
    a.client.write("map.coarse", "key", "saved after it").await.unwrap();
    drop(b);
    a.stop().await;
    shell(&team, "mv robot aside; mv aside robot; sleep 1.1; chmod -R g-w robot");
    assert!(is_behind(&team.start("a").await).await);
}

#[tokio::test]
async fn a_mode_from_before_the_stop_and_a_write_to_the_parent_pass_for_no_move() {
    let team = Team::pair();
    shell(&team, "mkdir robot; mv a robot; ln -s robot/a a; sleep 0.1; chmod g-w robot");
    let (a, b) = (team.start("a").await, team.start("b").await);
    eventually("catching up", async || a.client.get("map.coarse", "key").await).await;
    a.client.write("map.coarse", "key", "saved after it").await.unwrap();
    drop(b);
    a.stop().await;
    shell(&team, "sleep 0.1; touch notes");
    assert!(!is_behind(&team.start("a").await).await);
}

#[tokio::test]
async fn a_start_that_a_reader_of_the_log_keeps_out_hides_no_move() {
    let restore = format!("rm -r a; mv aside a; flock --shared a/log sh -c \"! '{RILLE}' node a\"");
    assert_noticed(&[("mv a aside; cp -a aside a", &restore)], false).await;
}

#[tokio::test]
async fn an_image_from_before_a_first_start_is_a_lost_disk_once_it_is_marked() {
    let team = Team::pair();
    shell(&team, &format!("rm -r a/log; touch a/first-start; '{RILLE}' restored a; test ! -e a/first-start"));
    assert!(is_behind(&team.start("a").await).await);
}

#[tokio::test]
async fn new_times_above_a_running_node_pass_for_no_restore() {
    let team = Team::pair();
    shell(&team, "mkdir -p robot/app; mv a robot/app; ln -s robot/app/a a");
    let (a, b) = (team.start("a").await, team.start("b").await);
    eventually("catching up", async || a.client.get("map.coarse", "key").await).await;
    a.client.write("map.coarse", "key", "saved after it").await.unwrap();
    drop(b);
    shell(&team, "touch -d 2020-01-01 robot/app; touch robot/notes");
    let changed = FileTimes::of(&team.path().join("robot/app")).unwrap().changed.to_le_bytes();
    let is_listed = || fs::read(team.dir("a").above_file()).unwrap().as_chunks().0.contains(&changed);
    eventually("a look", async || is_listed().then_some(()).ok_or(())).await;
    drop(a);
    assert!(!is_behind(&team.start("a").await).await);
}

#[tokio::test]
async fn marking_a_directory_as_restored_makes_nothing_that_the_node_must_own() {
    let team = Team::pair();
    team.start("a").await.stop().await;
    let list = "ls -l --full-time a/log/*.log a/log/synced";
    shell(&team, &format!("{list} > before; '{RILLE}' restored a; {list} | cmp - before"));
    assert!(is_behind(&team.start("a").await).await);
    shell(&team, &format!("rm -r a/log; '{RILLE}' restored a; test ! -e a/log"));
}

#[tokio::test]
async fn kills_stops_checks_and_taking_backups_pass_for_no_restore() {
    let team = Team::pair();
    let check = format!("'{RILLE}' check a");
    for (round, line) in [":", COPY, "tar cf backup.tar a/log", &check, ":", ":"].into_iter().enumerate() {
        let node = team.start("a").await;
        assert!(!is_behind(&node).await, "round {round}");
        // Enough for a new segment in every other round.
        node.client.write("map.coarse", "key", random_bytes(5 << 20)).await.unwrap();
        match round % 2 {
            0 => drop(node),
            _ => drop(node.stop().await),
        }
        shell(&team, line);
    }
}

#[tokio::test]
async fn new_modes_after_a_clean_stop_pass_for_no_restore_and_hide_none() {
    let team = Team::pair();
    shell(&team, "mkdir backup");
    if fs::metadata(team.path()).unwrap().created().is_err() {
        return skip("a file system with birth times", "this one has none");
    }
    team.start("a").await.stop().await;
    for line in ["chmod -R g-w a", "chown -R $(id -u) a", "cp -al a/log backup/links", ":"] {
        shell(&team, line);
        let node = team.start("a").await;
        assert!(!is_behind(&node).await, "{line}");
        node.stop().await;
    }
    let ways = [
        ("cp -a a backup", "cp -a backup/. a"),
        ("cp -al a backup", "rm -r a/log; cp -al backup/log a/log"),
        ("mv a/log aside", "rm -r a/log; mv aside a/log"),
        ("mv a aside; cp -a aside a", "rm -r a; mv aside a"),
    ];
    for (back_up, restore) in ways {
        assert!(notices(back_up, &format!("{restore}; chmod -R g-w a"), false).await, "{restore}");
    }
}

#[tokio::test]
async fn a_false_alarm_costs_one_meeting_and_no_write() {
    let team = Team::pair();
    let (a, b) = (team.start("a").await, team.start("b").await);
    a.healthy().await;
    drop(b);
    a.client.write("map.coarse", "key", "unsent").await.unwrap();
    drop(a);
    shell(&team, "chmod -R g-w a");
    let a = team.start("a").await;
    assert!(is_behind(&a).await);
    let b = team.start("b").await;
    for node in [&a, &b] {
        let look = async || match node.client.get("map.coarse", "key").await {
            Ok(found) if found.record.as_ref().is_some_and(|record| record.payload == "unsent") => Ok(()),
            other => Err(other),
        };
        eventually("the value", look).await;
    }
    // This write is saved after the end of catching up.
    a.client.write("map.coarse", "key", "later").await.unwrap();
    drop((a, b));
    assert!(!is_behind(&team.start("a").await).await);
}
