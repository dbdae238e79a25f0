//! Ends a change of the key once every unretired node has the new one.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;

use crate::clock::Alarm;
use crate::keys::{read_keys, revoke_old_key};
use crate::shared::Shared;

const INTERVAL: Duration = Duration::from_secs(5);

pub async fn end_once_all_have_it(shared: Arc<Shared>, mut alarm: Alarm) {
    while alarm.ring_at(shared.clock.now() + INTERVAL).await.is_ok() {
        if shared.with_boot(|boot, now| boot.node.is_old_key_needless(now)).unwrap_or(false)
            && let Err(error) = end(&shared).await
        {
            tracing::warn!("cannot end the change of the key: {error:#}");
        }
    }
}

/// Leaves alone what an operator has changed meanwhile.
async fn end(shared: &Shared) -> Result<()> {
    let (dir, keys) = (shared.dir().clone(), shared.identity.keys());
    let revoke =
        move || (read_keys(&dir)? == keys).then(|| revoke_old_key(&dir, &keys).map(|()| keys)).transpose();
    if let Some(keys) = tokio::task::spawn_blocking(revoke).await??
        && shared.identity.keys() == keys
        && shared.set_keys(keys.current.into()).is_ok()
    {
        tracing::info!("every node has the new key, so the old one is revoked");
    }
    Ok(())
}
