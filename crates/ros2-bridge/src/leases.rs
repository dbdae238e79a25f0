//! Notices a ROS program that DDS has wrongly given up for dead.
//!
//! A program that is paused, or one of whose announcements is lost, outstays its lease. RustDDS then takes its later
//! announcements for repeats, and never hears it again. Only a new participant does.

use std::collections::BTreeSet;
use std::future::pending;

use anyhow::{Context, Result};
use futures_util::{Stream, StreamExt};
use ros2_client::dds::rustdds::{
    DomainParticipant, DomainParticipantStatusEvent as Event, LostReason, StatusEvented,
};

/// Returns once a program that `participant` has given up is found to be alive. `events` are its own.
pub async fn wrongly_expired(
    participant: &DomainParticipant,
    events: impl Stream<Item = Event> + Unpin,
) -> Result<()> {
    let mut expired = BTreeSet::new();
    let mut losses = events.filter_map(|event| {
        std::future::ready(match event {
            Event::ParticipantLost { id, reason: LostReason::Timeout { .. } } => Some(id),
            _ => None,
        })
    });
    loop {
        // Each loss gets a new scout, since the last may have given up the same program.
        let scout = async {
            if expired.is_empty() {
                return pending().await;
            }
            let scout = DomainParticipant::new(participant.domain_id())?;
            let is_back = async |event| matches!(event, Event::ParticipantDiscovered { dpd } if expired.contains(&dpd.guid.prefix));
            scout.status_listener().as_async_status_stream().any(is_back).await;
            Ok(())
        };
        let lost = tokio::select! {
            found = scout => return found,
            lost = losses.next() => lost.context("DDS has closed the domain")?,
        };
        expired.insert(lost);
    }
}
