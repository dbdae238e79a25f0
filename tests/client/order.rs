//! One node's calls on a task, a key or a cursor run in the order in which they were made, however they reach it.

use std::time::Duration;

use rille_client::{Client, NewRecord, Outcome, Start};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::team::{self, Node};

async fn pass_on(listener: UnixListener, node: &Node) {
    let mut from = listener.accept().await.unwrap().0;
    let mut to = UnixStream::connect(node.path.join("rille.sock")).await.unwrap();
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut from, &mut to).await });
}

#[tokio::test]
async fn a_release_that_is_read_after_a_later_call_runs_only_if_its_caller_still_waits() {
    let (team, [lander, rover, _spare]) = team::running();
    let holder = lander.client();
    for (task, asks_mine, waits) in [("pit", false, false), ("ridge", true, false), ("cave", false, true)] {
        let granted = holder.claim(task).await.unwrap();
        // The release reaches the node only when this socket passes it on, and its cancellation never does.
        let detour = team.path().join(task);
        let listener = UnixListener::bind(&detour).unwrap();
        let releaser = Client::new(detour);
        let mut release = Box::pin(releaser.release(task));
        assert!(timeout(Duration::from_millis(200), &mut release).await.is_err());
        match asks_mine {
            true => assert!(holder.my_tasks().await.unwrap().iter().any(|mine| mine.name == task)),
            false => assert_eq!(holder.claim(task).await.unwrap(), granted),
        }
        pass_on(listener, &lander).await;
        match waits {
            true => assert_eq!(release.await.unwrap(), Outcome::Done),
            false => tokio::time::sleep(Duration::from_secs(1)).await,
        }
        let theirs = rover.client().claim(task).await.unwrap();
        assert_eq!(matches!(theirs, Outcome::Granted { .. }), waits, "{task}: {theirs:?}");
    }
}

#[tokio::test]
async fn a_write_or_a_deletion_that_is_read_after_a_later_write_runs_only_if_its_caller_still_waits() {
    let (team, node) = team::alone();
    for (key, deletes, waits) in
        [("a", false, false), ("b", true, false), ("c", false, true), ("d", true, true)]
    {
        let detour = team.path().join(key);
        let listener = UnixListener::bind(&detour).unwrap();
        let early = Client::new(detour);
        let mut call = Box::pin(async {
            match deletes {
                true => early.delete("map.coarse", key).await,
                false => early.write("map.coarse", key, "old").await,
            }
        });
        assert!(timeout(Duration::from_millis(200), &mut call).await.is_err());
        node.client().write("map.coarse", key, "new").await.unwrap();
        pass_on(listener, &node).await;
        match waits {
            true => drop(call.await.unwrap()),
            false => tokio::time::sleep(Duration::from_secs(1)).await,
        }
        let value = node.client().get("map.coarse", key).await.unwrap().record;
        assert_eq!(value.is_some_and(|value| value.payload == "new"), !waits, "{key}");
    }
}

#[tokio::test]
async fn a_write_and_the_deletion_of_its_prefix_do_not_undo_each_other_once_given_up() {
    let (team, node) = team::alone();
    for (prefix, deletes_first) in [("a", true), ("b", false)] {
        let (detour, key) = (team.path().join(prefix), format!("{prefix}/1"));
        let change = async |client: &Client, deletes| match deletes {
            true => client.delete_prefix("map.coarse", prefix).await,
            false => client.write("map.coarse", &key, "tile").await,
        };
        let listener = UnixListener::bind(&detour).unwrap();
        let early = Client::new(detour);
        let mut call = Box::pin(change(&early, deletes_first));
        assert!(timeout(Duration::from_millis(200), &mut call).await.is_err());
        change(&node.client(), !deletes_first).await.unwrap();
        pass_on(listener, &node).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(node.client().get("map.coarse", &key).await.unwrap().record.is_some(), deletes_first);
    }
}

#[tokio::test]
async fn a_change_of_a_cursor_that_was_given_up_does_not_undo_a_later_one() {
    let (team, node) = team::alone();
    let client = node.client();
    client.write("finding", "k", "v").await.unwrap();
    let end = client.subscribe(["finding"], Start::Now).await.unwrap().token().clone();
    for (cursor, deletes_first) in [("a", false), ("b", true)] {
        let change = async |client: &Client, deletes| match deletes {
            true => client.delete_cursor(cursor).await,
            false => client.acknowledge(cursor, &end).await,
        };
        let detour = team.path().join(cursor);
        let listener = UnixListener::bind(&detour).unwrap();
        let early = Client::new(detour);
        let mut call = Box::pin(change(&early, deletes_first));
        assert!(timeout(Duration::from_millis(200), &mut call).await.is_err());
        change(&client, !deletes_first).await.unwrap();
        pass_on(listener, &node).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(client.status().await.unwrap().cursors.contains(&cursor.into()), deletes_first);
    }
}

#[tokio::test]
async fn large_batches_of_one_key_are_answered_and_leave_their_memory_to_others() {
    let (_team, node) = team::alone();
    // Together they take more than the node admits.
    let mut busy = JoinSet::new();
    for key in ["a", "b", "c"] {
        let (client, record) = (node.client(), NewRecord::new("map.coarse", key, vec![0; 400]));
        busy.spawn(async move { client.write_batch(vec![record; 30_000]).await });
        while node.client().get("map.coarse", key).await.unwrap().record.is_none() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    let answers = async {
        node.client().write("finding", "ice", vec![0; 1 << 20]).await.unwrap();
        busy.join_all().await
    };
    // A version for each millisecond would take 30 s.
    for receipts in timeout(Duration::from_secs(20), answers).await.expect("a write has waited for the clock")
    {
        assert_eq!(receipts.unwrap().len(), 30_000);
    }
}

#[tokio::test]
async fn a_stream_whose_end_has_come_with_its_batch_does_not_undo_a_later_write() {
    let (team, node) = team::alone();
    node.client().write("map.coarse", "k", "first").await.unwrap();
    let listener = UnixListener::bind(team.path().join("detour")).unwrap();
    let early = Client::new(team.path().join("detour"));
    let opening = tokio::spawn(async move { early.write_stream().await.unwrap() });
    let mut from = listener.accept().await.unwrap().0;
    let mut to = UnixStream::connect(node.path.join("rille.sock")).await.unwrap();
    let (writer, receipts) = tokio::select! {
        ends = opening => ends.unwrap(),
        ended = tokio::io::copy_bidirectional(&mut from, &mut to) => panic!("{ended:?}"),
    };
    writer.send([NewRecord::new("map.coarse", "k", "abandoned")]).await.unwrap();
    let mut held = Vec::new();
    while !held.windows(9).any(|bytes| bytes == b"abandoned") {
        assert_ne!(from.read_buf(&mut held).await.unwrap(), 0);
    }
    drop((receipts, writer));
    from.read_to_end(&mut held).await.unwrap();
    node.client().write("map.coarse", "k", "new").await.unwrap();
    node.pause();
    to.write_all(&held).await.unwrap();
    to.shutdown().await.unwrap();
    node.resume();
    // The node may close it with a reset.
    to.read_to_end(&mut held).await.ok();
    node.client().write("map.coarse", "other", "").await.unwrap();
    assert_eq!(node.client().get("map.coarse", "k").await.unwrap().record.unwrap().payload, "new");
}
