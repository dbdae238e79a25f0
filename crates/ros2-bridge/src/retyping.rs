//! A topic whose type is not yet known, or is another than in the last run.
//!
//! A node that has lost its disk may lack a type until it has the team's revision. The bridge then *guesses* that it is a bulk `all`
//! type, and only spools the topic. Invariant: under a guess nothing is written to the node, or read from it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::future::pending;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rille_client::{NewRecord, Policy, Status, clock};
use tokio::time::sleep;

use crate::backlog::cursor;
use crate::bridge::Bridge;
use crate::ledger::Ledger;
use crate::outbox::Outbox;
use crate::routes::{Route, sort_in};
use crate::spooler::Spooler;
use crate::state::has_entries;

/// How often a guess is checked.
const PAUSE: Duration = Duration::from_millis(200);

/// Waits until the route's type is known, and its policy and urgency are `wanted`.
pub async fn until_known(route: &Route, wanted: impl Fn(&Route) -> bool) {
    while !wanted(route) {
        sleep(PAUSE).await;
    }
}

/// Notes each guessed type as the node gets it. Returns once a guess has turned out wrong.
pub async fn wrong_guess(bridge: &Bridge) {
    let guessed = || bridge.routes.iter().filter(|route| route.is_guessed());
    for Route { topic, kind, .. } in guessed() {
        tracing::warn!(
            "{topic} waits in the spool until the node has the team's revision with the type {kind:?}"
        );
    }
    while guessed().next().is_some() {
        sleep(PAUSE).await;
        let Ok(status) = bridge.client.status().await else { continue };
        guessed().for_each(|route| route.true_sort.set(sort_in(&status, &route.kind)));
        if let Some(route) = bridge.routes.iter().find(|route| !route.is_guessed() && !route.fits()) {
            return tracing::info!("the node has the type {:?} now, so the bridge starts anew", route.kind);
        }
    }
    pending().await
}

/// Brings what an earlier run has left of a topic in line with its present type, or refuses the topic.
pub async fn adopt(bridge: &Bridge, route: &Route, status: &Status) -> Result<()> {
    let state = &bridge.state;
    settle_guess(bridge, route).await?;
    let (file, cursor) = (state.file(&route.topic, "type"), cursor(route));
    if let Some(kind) = file.load::<Option<String>>() {
        if kind == route.kind {
            return Ok(());
        }
        let [old, new] = [&kind, &route.kind].map(|kind| state.file_of_type(&route.topic, kind, "spool"));
        let is_replaced =
            route.has_backlog() && status.types.iter().any(|it| it.name == kind && it.read_only);
        if has_entries(old.path()) && !is_replaced {
            bail!(
                "{} had the type {kind:?}, for which this robot's messages still wait in the spool. Put that type back, and have \
                 it writable, or give them up by deleting {}",
                route.topic,
                old.path().display()
            );
        } else if status.cursors.contains(&cursor) {
            bail!(
                "{} had the type {kind:?}, whose messages may still wait for subscribers. Put that type back, or give them up with \
                 `rille sub --delete-cursor {cursor}`",
                route.topic
            );
        } else if has_entries(old.path()) {
            let cannot_move = || format!("cannot move {} to the type {:?}", old.path().display(), route.kind);
            let lock = File::open(old.path()).with_context(cannot_move)?;
            lock.try_lock().context("another bridge of this node has it").with_context(cannot_move)?;
            let former = Route { kind, ..route.clone() };
            Ledger::open(bridge, &bridge.client, &former)
                .await
                .pass_on(route, state)
                .await
                .with_context(cannot_move)?;
            fs::rename(old.path(), new.path())
                .and_then(|()| File::open(state.path())?.sync_all())
                .with_context(cannot_move)?;
            tracing::info!(
                "the spool of {} goes to {:?}, since {:?} is read-only",
                route.topic,
                route.kind,
                former.kind
            );
        }
    }
    if route.has_backlog() {
        file.store(&Some(&route.kind)).await;
    }
    Ok(())
}

/// Removes the spool of a wrong guess. Of a `latest` topic only the newest message counts, and time-sensitive ones have expired.
/// The ledger stays, since it says which of those were saved before, and may have been deleted since.
async fn settle_guess(bridge: &Bridge, route: &Route) -> Result<()> {
    let state = &bridge.state;
    let of_type = |extension| state.file_of_type(&route.topic, &route.kind, extension);
    let (guess, spool) = (of_type("guess"), of_type("spool"));
    if route.is_guessed() {
        guess.store(&true).await;
    } else if guess.load() {
        if !route.has_backlog() {
            if has_entries(spool.path()) {
                let Route { topic, kind, .. } = route;
                if !route.has_value() {
                    tracing::warn!("dropped the spool of {topic}, since {kind:?} has no backlog");
                } else if let Err(cause) = save_newest(bridge, route).await {
                    tracing::warn!("dropped the newest message in the spool of {topic}: {cause:#}");
                }
                fs::remove_dir_all(spool.path())
                    .with_context(|| format!("cannot remove {}", spool.path().display()))?;
            }
            state.file(&route.topic, "type").remove();
        }
        guess.remove();
    }
    Ok(())
}

/// Saves the newest message that a wrong guess has spooled of a `latest` topic, unless that run has.
async fn save_newest(bridge: &Bridge, route: &Route) -> Result<()> {
    let guessed = Route { policy: Policy::All, ..route.clone() };
    let spooler = Spooler::open(&guessed, &bridge.state).await?;
    let mut ledger = Ledger::open(bridge, &bridge.client, &guessed).await;
    let mut outbox = Outbox::new(&guessed, ledger.saved().clone(), ledger.turn(), BTreeMap::new(), None);
    spooler.recover(&mut outbox).await?;
    outbox.keep_newest();
    let outbox = outbox.into();
    spooler.fetch(&outbox).await;
    let batch = outbox.into_inner().oldest(1, clock::now());
    if let [newest] = &batch[..] {
        let record = NewRecord::new(&route.kind, &route.topic, newest.change.payload.clone());
        ledger.enter(&batch, vec![record]).await?;
    }
    Ok(())
}
