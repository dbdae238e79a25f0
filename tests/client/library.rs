//! The Rust client.

use std::time::Duration;

use rille_client::proto::task::State;
use rille_client::{
    ClaimWatch, Client, Confirmation, Error, Event, NewRecord, Outcome, Replication, Start, Subscription,
    Token,
};
use tokio::time::{sleep, timeout};

use crate::team::{self, LONG, PAST_EXPIRY};

/// Long enough for a call that should stay unanswered to have been answered.
const MOMENT: Duration = Duration::from_millis(300);

async fn soon<T>(call: impl Future<Output = rille_client::Result<T>>) -> T {
    timeout(LONG, call).await.unwrap().unwrap()
}

async fn write_findings(client: &Client, keys: &str) {
    soon(client.write_batch(keys.chars().map(|key| NewRecord::new("finding", key, "x")))).await;
}

/// The keys of up to `count` events, joined. A gap is `_`.
async fn keys(subscription: &mut Subscription, count: usize) -> String {
    let mut keys = String::new();
    for _ in 0..count {
        match soon(subscription.next()).await {
            Some(Event::Record(record)) => keys += &record.key,
            Some(Event::Deletion(_)) => keys += "-",
            Some(Event::Gap(_)) => keys += "_",
            None => break,
        }
    }
    keys
}

async fn replay(client: &Client, start: Start) -> String {
    keys(&mut soon(client.replay(["finding"], start)).await, usize::MAX).await
}

/// A node may hear of a task, as free, before it learns of the grant.
async fn next_held(watch: &mut ClaimWatch) -> String {
    loop {
        let task = soon(watch.next()).await;
        if task.state() == State::Held {
            return task.name;
        }
    }
}

#[tokio::test]
async fn a_teammate_gets_each_record_once_across_restarts_of_both() {
    let (_team, [mut lander, mut rover, _]) = team::running();
    let (reader, writer) = (lander.client(), rover.client());
    let mut findings = soon(reader.subscribe(["finding"], Start::beginning())).await;
    write_findings(&writer, "abc").await;
    assert_eq!(keys(&mut findings, 2).await, "ab");
    lander.restart(&reader).await;
    rover.restart(&writer).await;
    write_findings(&writer, "de").await;
    assert_eq!(keys(&mut findings, 3).await, "cde");
    assert!(timeout(MOMENT, findings.next()).await.is_err());
    let receipt = soon(writer.write("finding", "f", "x")).await;
    assert_eq!(soon(writer.wait_replicated(&receipt)).await, Replication::Replicated);
    assert_eq!(soon(writer.confirm(&receipt, Some("lander"))).await, Confirmation::Received);
    assert_eq!(keys(&mut findings, 1).await, "f");
}

#[tokio::test]
async fn tokens_and_cursors_resume_after_what_was_handed_over() {
    let (_team, mut node) = team::alone();
    let client = node.client();
    write_findings(&client, "abcd").await;
    let mut findings = soon(client.subscribe(["finding"], Start::Cursor("planner".into()))).await;
    keys(&mut findings, 1).await;
    soon(client.acknowledge("planner", findings.token())).await;
    keys(&mut findings, 1).await;
    let stored = findings.token().to_bytes();
    node.restart(&client).await;
    assert_eq!(replay(&client, Start::Cursor("planner".into())).await, "bcd");
    assert_eq!(replay(&client, Start::Token(Token::from_bytes(&stored).unwrap())).await, "cd");
}

#[tokio::test]
async fn a_slow_subscriber_gets_a_gap_for_a_warning_and_nothing_for_a_pose() {
    let (_team, node) = team::alone();
    let client = node.client();
    let mut events = soon(client.subscribe(["pose", "warning"], Start::Now)).await;
    soon(client.write_batch(["pose", "warning"].map(|kind| NewRecord::new(kind, "stale", "x")))).await;
    sleep(PAST_EXPIRY).await;
    soon(client.write("warning", "fresh", "x")).await;
    assert_eq!(keys(&mut events, 2).await, "_fresh");
}

#[tokio::test]
async fn subscribers_that_do_not_read_hold_up_no_other_call() {
    let (_team, node) = team::alone();
    let client = node.client();
    let mut stalled = Vec::new();
    for _ in 0..4 {
        stalled.push(soon(client.subscribe(["diagnostics"], Start::beginning())).await);
    }
    let largest: Vec<u8> = (0..16 << 20).map(|index: u32| (index % 251) as u8).collect();
    soon(client.write("diagnostics", "dump", largest.clone())).await;
    assert!(soon(client.get("diagnostics", "dump")).await.record.unwrap().payload == largest);
    for size in [(16 << 20) + 1, 18 << 20] {
        assert!(matches!(client.write("diagnostics", "k", vec![0; size]).await, Err(Error::TooLarge(_))));
    }
}

#[tokio::test]
async fn a_write_of_unknown_outcome_is_not_repeated() {
    let (_team, mut node) = team::alone();
    let client = node.client();
    soon(client.status()).await;
    node.pause();
    let (outcome, ()) = tokio::join!(client.write("finding", "a", "x"), async {
        sleep(MOMENT).await;
        node.restart(&client).await;
    });
    assert!(matches!(outcome, Err(Error::OutcomeUnknown(_))), "{outcome:?}");
    assert_eq!(replay(&client, Start::beginning()).await, "");
}

#[tokio::test]
async fn a_value_ages_while_its_write_waits_for_a_frozen_node() {
    let (_team, node) = team::alone();
    let client = node.client();
    soon(client.status()).await;
    node.pause();
    tokio::join!(soon(client.write("pose", "lander", "long ago")), async {
        sleep(Duration::from_millis(2200)).await;
        node.resume();
    });
    assert!(soon(client.get("pose", "lander")).await.record.is_none());
    soon(client.write("pose", "lander", "now")).await;
    assert!(soon(client.get("pose", "lander")).await.record.is_some());
}

#[tokio::test]
async fn a_write_that_was_never_sent_waits_for_the_node() {
    let (_team, [mut node, ..]) = team::stopped();
    let client = node.client();
    let hasty = client.clone().with_patience(Duration::ZERO);
    assert!(matches!(hasty.write("finding", "a", "x").await, Err(Error::NodeDown { .. })));
    tokio::join!(write_findings(&client, "b"), async {
        sleep(MOMENT).await;
        node.start();
    });
    assert_eq!(replay(&client, Start::beginning()).await, "b");
}

#[tokio::test]
async fn an_old_disk_does_not_answer_below_stored_floors_even_far_into_a_scan() {
    let (_team, mut node) = team::alone();
    let client = node.client();
    let all_keys: Vec<_> = (0..3000).map(|index| format!("{index:04}")).collect();
    soon(client.write_batch(all_keys.iter().map(|key| NewRecord::new("map.coarse", key, "old")))).await;
    let scan = async |client: &Client| {
        let (mut scan, mut keys) = (client.scan("map.coarse", ""), Vec::new());
        while let Some(page) = scan.next_page().await? {
            keys.extend(page.records.into_iter().map(|record| record.key));
        }
        rille_client::Result::Ok(keys)
    };
    assert_eq!(soon(scan(&client)).await, all_keys);

    node.copy("log", "backup");
    node.restart(&client).await;
    let lost = soon(client.write("map.coarse", "2999", "lost")).await;
    node.copy("backup", "log");
    node.start();

    let successor = node.client();
    successor.restore_floors(&client.save_floors()).unwrap();
    assert!(matches!(scan(&successor).await, Err(Error::CatchingUp(_))));
    assert!(matches!(successor.get("map.coarse", "2999").await, Err(Error::CatchingUp(_))));
    assert!(soon(successor.write("map.coarse", "2999", "new")).await.version > lost.version);
}

#[tokio::test]
async fn a_claim_waits_out_a_restart_and_a_watch_does_not_repeat_itself() {
    let (_team, [mut lander, mut rover, mut spare]) = team::stopped();
    lander.start();
    let (claimant, watcher) = (lander.client(), rover.client());
    let (outcome, ()) = tokio::join!(soon(claimant.claim("pit")), async {
        sleep(MOMENT).await;
        lander.restart(&claimant).await;
        rover.start();
        spare.start();
    });
    assert!(matches!(outcome, Outcome::Granted { .. }), "{outcome:?}");

    let mut watch = soon(watcher.watch_claims()).await;
    assert_eq!(next_held(&mut watch).await, "pit");
    rover.restart(&watcher).await;
    assert!(matches!(soon(claimant.claim("ridge")).await, Outcome::Granted { .. }));
    assert_eq!(next_held(&mut watch).await, "ridge");
}

#[tokio::test]
async fn a_subscription_to_no_type_is_refused() {
    let (_team, lander) = team::alone();
    let (client, none) = (lander.client(), [""; 0]);
    assert!(matches!(client.subscribe(none, Start::Now).await, Err(Error::Invalid(_))));
    assert!(matches!(client.replay(none, Start::Cursor("idle".into())).await, Err(Error::Invalid(_))));
    assert!(client.status().await.unwrap().cursors.is_empty());
}
