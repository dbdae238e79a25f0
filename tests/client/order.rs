//! One node's calls on a task run in the order in which they were made, however they reach it.

use std::time::Duration;

use rille_client::{Client, Outcome};
use tokio::net::{UnixListener, UnixStream};
use tokio::time::timeout;

use crate::team;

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
        let mut from = listener.accept().await.unwrap().0;
        let mut to = UnixStream::connect(lander.path.join("rille.sock")).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut from, &mut to).await });
        match waits {
            true => assert_eq!(release.await.unwrap(), Outcome::Done),
            false => tokio::time::sleep(Duration::from_secs(1)).await,
        }
        let theirs = rover.client().claim(task).await.unwrap();
        assert_eq!(matches!(theirs, Outcome::Granted { .. }), waits, "{task}: {theirs:?}");
    }
}
