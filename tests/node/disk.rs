//! Disks that are replaced, fill up or fail.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use rille_client::Error;
use rustix::process::{Resource, Rlimit, getrlimit, prlimit};

use crate::harness::{Team, arrives, carry, eventually, in_time, next_record, random_bytes, skip, system};

#[tokio::test]
async fn a_node_without_its_log_catches_up_before_it_answers() {
    let team = Team::pair();
    let (a, b) = (team.start("a").await, team.start("b").await);
    let receipt = a.client.write("map.coarse", "tile", "ridge").await.unwrap();
    in_time("replication", a.client.wait_replicated(&receipt)).await.unwrap();
    drop((a, b));
    fs::remove_dir_all(team.dir("a").log()).unwrap();

    let a = team.start("a").await;
    assert!(matches!(a.client.get("map.coarse", "tile").await, Err(Error::CatchingUp(_))));
    let _b = team.start("b").await;
    let value = eventually("the refill", async || a.client.get("map.coarse", "tile").await).await;
    assert_eq!(value.record.unwrap().payload, "ridge");
}

#[tokio::test]
async fn a_log_that_is_deleted_under_a_node_fails_a_write_and_is_refilled() {
    let team = Team::pair();
    let (a, b) = (team.start("a").await, team.start("b").await);
    let receipt = a.client.write("map.coarse", "tile", "ridge").await.unwrap();
    in_time("replication", a.client.wait_replicated(&receipt)).await.unwrap();
    drop(b);
    fs::remove_dir_all(team.dir("a").log()).unwrap();

    // A commit of the node's own may find out first, and then this write goes to the new log.
    let is_saved = a.client.write("finding", "next", "x").await.is_ok();
    a.logged("deleted, moved or replaced").await;
    a.logged("the log is open again").await;
    a.client.write("finding", "last", "x").await.unwrap();
    drop(a);
    let (a, _b) = (team.start("a").await, team.start("b").await);
    let first = next_record(&mut a.follow("finding").await).await;
    assert_eq!(first.key, if is_saved { "next" } else { "last" });
    let value = eventually("the refill", async || a.client.get("map.coarse", "tile").await).await;
    assert_eq!(value.record.unwrap().payload, "ridge");
}

#[tokio::test]
async fn a_node_whose_directory_is_deleted_saves_nothing_more() {
    let team = Team::pair();
    let a = team.start("a").await;
    a.client.write("finding", "before", "x").await.unwrap();
    fs::remove_dir_all(team.dir("a").path()).unwrap();
    let (write, _) = tokio::join!(
        tokio::time::timeout(Duration::from_secs(2), a.client.write("finding", "after", "x")),
        a.logged("no longer a node's directory")
    );
    assert!(!matches!(write, Ok(Ok(_))) && !team.dir("a").path().exists());
}

/// A small file system in memory.
struct Tmpfs(PathBuf);

impl Drop for Tmpfs {
    fn drop(&mut self) {
        let _ = system(&["umount", "--lazy", self.0.to_str().unwrap()]);
    }
}

#[tokio::test]
async fn a_full_disk_refuses_bulk_first_and_recovers() {
    let team = Team::pair();
    let log = team.dir("a").log();
    if let Err(reason) = system(&["mount", "-t", "tmpfs", "-o", "size=96m", "tmpfs", log.to_str().unwrap()]) {
        return skip("a small file system", &reason);
    }
    let disk = Tmpfs(log);
    let ballast = disk.0.join("ballast");
    fs::write(&ballast, vec![1; 48 << 20]).unwrap();
    let a = team.start("a").await;
    let boot = a.client.status().await.unwrap().boot;

    let (tile, mut saved) = (random_bytes(256 << 10), 0);
    let refusal = loop {
        match a.client.write("image", &saved.to_string(), tile.clone()).await {
            Ok(_) => saved += 1,
            Err(refusal) => break refusal,
        }
    };
    assert!(matches!(refusal, Error::DiskFull(_)) && saved > 64, "{refusal:?} after {saved} tiles");
    a.client.write("pose", "a", "here").await.unwrap();
    a.client.write("warning", "a", "rock").await.unwrap();
    a.problem("disk").await;

    fs::remove_file(ballast).unwrap();
    eventually("room", async || a.client.write("image", &saved.to_string(), tile.clone()).await).await;
    let mut tiles = a.follow("image").await;
    for number in 0..=saved {
        assert_eq!(next_record(&mut tiles).await.key, number.to_string());
    }
    assert_eq!(a.client.status().await.unwrap().boot, boot, "no commit has failed");
}

#[tokio::test]
async fn a_failed_commit_fails_its_write_and_starts_a_new_boot() {
    let team = Team::pair();
    // With SIGXFSZ ignored, a limit on the size of files makes writes to them fail.
    let a = team.start_with("a", &["sh", "-c", "trap '' XFSZ; exec \"$@\"", "sh"], &[]).await;
    let b = team.start("b").await;
    carry(&a, &b, "before").await;
    let mut findings = a.follow("finding").await;
    let boot = a.client.status().await.unwrap().boot;

    let usual = getrlimit(Resource::Fsize);
    prlimit(Some(a.pid()), Resource::Fsize, Rlimit { current: Some(0), ..usual }).unwrap();
    assert!(matches!(a.client.write("finding", "lost", "x").await, Err(Error::OutcomeUnknown(_))));
    a.logged("keeps trying").await;
    prlimit(Some(a.pid()), Resource::Fsize, usual).unwrap();

    assert_ne!(a.client.status().await.unwrap().boot, boot);
    carry(&a, &b, "after").await;
    arrives(&a, "before").await;
    assert_eq!(
        [next_record(&mut findings).await.key, next_record(&mut findings).await.key],
        ["before", "after"]
    );
}
