//! A want's stream. Like a subscription, it takes from the node only as its client reads.

use std::sync::Arc;

use rille_client::proto;
use rille_core::{Deferred, SubscriptionId, Want};
use rille_types::BootId;
use tonic::{Response, Result};

use super::outbox::Outbox;
use super::streams::Unsent;
use super::turns::Turns;
use super::{packing, replies};
use crate::shared::Shared;

/// Ends the want when its client leaves.
struct OpenWant {
    shared: Arc<Shared>,
    boot: BootId,
    id: SubscriptionId,
}

impl Drop for OpenWant {
    fn drop(&mut self) {
        let _ = self.shared.with_same_boot(self.boot, |boot, now| {
            boot.node.end_want(now, self.id);
            boot.unsubscribe(self.id);
        });
    }
}

impl OpenWant {
    async fn next(&self, turns: &Turns) -> Result<Option<proto::Values>> {
        let mut deferred = Deferred::default();
        let read = |shared: &Shared| {
            let values = shared
                .with_same_boot(self.boot, |boot, now| boot.node.next_wanted(now, self.id, &mut deferred));
            let records = values.iter().flatten().flat_map(|values| &values.records);
            let bytes: usize = records.map(|record| record.payload.len()).sum();
            (values, bytes + deferred.bytes())
        };
        let Some(values) = turns.take(read).await? else { return Ok(None) };
        let values = packing::inflate(values, deferred, Deferred::fill_values).await?;
        Ok(Some(replies::values(&self.shared, self.shared.clock.suspended(), values)))
    }
}

pub fn open(
    shared: Arc<Shared>,
    turns: Turns,
    outbox: Outbox,
    want: Want,
) -> Result<Response<Unsent<proto::Values>>> {
    let (boot, id, mut readiness) = shared.give_input(|boot, now| {
        let id = boot.node.want(now, want).map_err(replies::refusal)?;
        Result::<_>::Ok((boot.id, id, boot.readiness_of(id)))
    })??;
    let want = OpenWant { shared, boot, id };
    Ok(outbox.clone().stream(tokio_stream::empty(), async move |outlet| {
        outlet.send(proto::Values::default(), None).await?;
        loop {
            outlet.ready().await;
            let share = outbox.reserve().await;
            if let Some(values) = want.next(&turns).await? {
                outlet.send(values, Some(share)).await?;
            } else {
                drop(share);
                // The node may have stopped only to let others have a turn.
                want.shared.wake_driver();
                readiness.changed().await.map_err(|_| want.shared.why_ended())?;
            }
        }
    }))
}
