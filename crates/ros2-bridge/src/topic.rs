//! The topic on which one teammate's messages appear, and what DDS says of its subscribers.

use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures_util::StreamExt;
use ros2_client::dds::rustdds::no_key::DataWriter;
use ros2_client::dds::rustdds::{DataWriterStatus, GUID, StatusEvented, WriteOptionsBuilder};
use tokio::time::timeout;

use crate::drops::Drops;
use crate::opaque::{Message, Opaque};
use crate::ros::Ros;
use crate::routes::Route;

pub struct Topic<'a> {
    pub name: &'a str,
    writer: DataWriter<Message, Opaque>,
    drops: Drops,
}

impl<'a> Topic<'a> {
    pub fn advertise(ros: &Ros, name: &'a str, route: &Route) -> Result<Self> {
        Ok(Self { name, writer: ros.writer(name, route)?, drops: Drops::default() })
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
    pub async fn greet(&self, patience: Duration) -> Result<()> {
        let to_nobody = WriteOptionsBuilder::new().to_single_reader(GUID::GUID_UNKNOWN).build();
        let greeting = self.writer.async_write_with_options(Message::empty(), to_nobody);
        greeting.await.map_err(|error| anyhow!("cannot publish on {}: {error}", self.name))?;
        self.flush(patience).await;
        Ok(())
    }

    /// Waits until a subscriber arrives.
    pub async fn subscribed(&self) {
        self.subscribers_become(|count| count > 0).await;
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
