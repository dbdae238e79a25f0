//! The topic on which one teammate's messages appear, and what DDS says of its subscribers.

use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures_util::StreamExt;
use ros2_client::dds::rustdds::{DataWriterStatus, GUID, StatusEvented, WriteOptionsBuilder};
use tokio::time::timeout;

use crate::drops::Drops;
use crate::opaque::Message;
use crate::ros::{Ros, Writer};
use crate::routes::Route;

/// Far longer than DDS takes to match a new writer with subscribers that it knows of, which needs no network.
const MATCHING: Duration = Duration::from_secs(5);

pub struct Topic<'a> {
    pub name: &'a str,
    ros: &'a Ros,
    route: &'a Route,
    writer: Writer,
    drops: Drops,
}

impl<'a> Topic<'a> {
    pub fn advertise(ros: &'a Ros, name: &'a str, route: &'a Route) -> Result<Self> {
        Self::with_writer(ros, name, route, route.is_latched())
    }

    fn with_writer(ros: &'a Ros, name: &'a str, route: &'a Route, latched: bool) -> Result<Self> {
        Ok(Self { name, ros, route, writer: ros.writer(name, route, latched)?, drops: Drops::default() })
    }

    pub async fn publish(&self, payload: Bytes) {
        let write = async {
            let message = Message::from_payload(payload).map_err(|cause| anyhow!(cause))?;
            self.writer.async_write(message, None).await.map_err(|error| anyhow!("{error}"))
        };
        if let Err(cause) = write.await {
            self.drops.note(self.name, cause);
        }
    }

    /// Waits until the reliable subscribers have all that was published, or have left.
    pub async fn flush(&self, patience: Duration) {
        if timeout(patience, self.writer.async_wait_for_acknowledgments()).await.is_err() {
            self.drops.note(self.name, "a subscriber does not acknowledge");
        }
    }

    /// Waits until the reliable subscribers have found the bridge too.
    ///
    /// Each side of DDS finds the other by itself, and a volatile subscriber acknowledges unseen what was published
    /// before it did. So it is first made to acknowledge a message that is addressed to nobody.
    ///
    /// A latched writer would keep that message and hand it to a late subscriber, so a volatile one stands in for it.
    /// Discovery is in order: whoever has found the stand-in has found the older writer.
    pub async fn greet(&self, patience: Duration) -> Result<()> {
        if !self.route.is_latched() {
            self.address_nobody(patience).await?;
        } else if self.ros.has_volatile_subscriber(self.name) {
            let stand_in = Self::with_writer(self.ros, self.name, self.route, false)?;
            // The subscriber may have left meanwhile.
            if timeout(MATCHING, stand_in.subscribed(1)).await.is_ok() {
                stand_in.address_nobody(patience).await?;
            }
        }
        Ok(())
    }

    async fn address_nobody(&self, patience: Duration) -> Result<()> {
        let to_nobody = WriteOptionsBuilder::new().to_single_reader(GUID::GUID_UNKNOWN).build();
        let greeting = self.writer.async_write_with_options(Message::empty(), to_nobody);
        greeting.await.map_err(|error| anyhow!("cannot publish on {}: {error}", self.name))?;
        self.flush(patience).await;
        Ok(())
    }

    /// Waits until there are `wanted` subscribers.
    pub async fn subscribed(&self, wanted: u8) {
        self.subscribers_become(|count| count >= wanted.into()).await;
    }

    /// Waits until the last subscriber leaves.
    pub async fn deserted(&self) {
        self.subscribers_become(|count| count == 0).await;
    }

    async fn subscribers_become(&self, wanted: impl Fn(i32) -> bool) {
        let is_wanted = async |change| match change {
            DataWriterStatus::PublicationMatched { current, .. } => wanted(current.count()),
            _ => false,
        };
        self.writer.as_async_status_stream().any(is_wanted).await;
    }
}
