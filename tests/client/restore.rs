//! Backups that are put back, on a real file system.

use std::fs;

use rille_client::{Event, Start};

use crate::commands::text;
use crate::team::{self, Node};

fn is_catching_up(node: &Node) -> bool {
    let output = node.command(&["get", "map.coarse", "key"]).output().unwrap();
    String::from_utf8_lossy(&output.stderr).contains("catching up")
}

#[test]
fn a_node_knows_that_its_files_are_copies_or_is_told_that_they_are_a_backup() {
    for is_copied in [true, false] {
        let (_team, [mut lander, mut rover, _]) = team::stopped();
        lander.start();
        for value in ["first", "second"] {
            text(&lander, &["put", "map.coarse", "key", value], 0);
        }
        let restored = |node: &Node| team::rille().arg("restored").arg(&node.path).output().unwrap();
        assert!(String::from_utf8_lossy(&restored(&lander).stderr).contains("already running"));
        lander.copy("log", "backup");
        lander.start();
        assert!(!is_catching_up(&lander));
        lander.kill();
        if is_copied && fs::metadata(&lander.path).unwrap().created().is_ok() {
            lander.copy("backup", "log");
        } else {
            assert!(restored(&lander).status.success());
        }
        lander.start();
        assert!(is_catching_up(&lander));
        rover.start();
        text(&lander, &["put", "map.coarse", "key", "third", "--replicated"], 0);
        assert_eq!(text(&rover, &["get", "map.coarse", "key", "--raw"], 0), "third");
    }
}

#[test]
fn two_emptied_nodes_exchange_values_once_the_operator_resumes() {
    let (_team, mut nodes) = team::stopped();
    for node in &mut nodes[..2] {
        fs::remove_dir_all(node.path.join("log")).unwrap();
        node.start();
    }
    let [lander, rover, _] = &nodes;
    text(lander, &["put", "finding", "", "records of other types flow", "--replicated"], 0);
    text(lander, &["put", "map.coarse", "key", "held", "--replicated", "--timeout", "2s"], 4);
    assert!(text(lander, &["resume", "--claims"], 0).contains("was not waiting"));
    assert_eq!(text(lander, &["resume"], 0), "resumed\n");
    assert!(text(rover, &["sub", "map.coarse", "--count", "1"], 0).contains("held"));
    assert!(text(lander, &["resume"], 0).contains("was not waiting"));
}

#[tokio::test]
async fn a_subscription_that_outlives_its_nodes_disk_gives_no_value_or_deletion_again() {
    let (_team, [mut lander, rover, _spare]) = team::running();
    let mut tiles = lander.client().subscribe(["map.coarse"], Start::beginning()).await.unwrap();
    rover.client().write("map.coarse", "old", "").await.unwrap();
    rover.client().delete("map.coarse", "gone").await.unwrap();
    assert!(matches!(tiles.next().await.unwrap(), Some(Event::Record(_))));
    assert!(matches!(tiles.next().await.unwrap(), Some(Event::Deletion(_))));
    lander.kill();
    fs::remove_dir_all(lander.path.join("log")).unwrap();
    lander.start();
    rover.client().write("map.coarse", "new", "").await.unwrap();
    let next = tiles.next().await.unwrap();
    assert!(matches!(&next, Some(Event::Record(tile)) if tile.key == "new"), "{next:?}");
}

#[test]
fn an_export_of_a_log_without_segments_is_no_success() {
    let (_team, [lander, ..]) = team::stopped();
    let export = || team::rille().arg("export").arg(&lander.path).output().unwrap().status.code();
    assert_eq!(export(), Some(0));
    let files = fs::read_dir(lander.path.join("log")).unwrap().map(|file| file.unwrap().path());
    files
        .filter(|file| file.extension() == Some("log".as_ref()))
        .for_each(|file| fs::remove_file(file).unwrap());
    assert_eq!(export(), Some(3));
}
