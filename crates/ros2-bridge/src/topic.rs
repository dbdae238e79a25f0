//! The topic on which one teammate's messages appear, and what DDS says of its subscribers.

use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use ros2_client::dds::rustdds::dds::WriteError;
use ros2_client::dds::rustdds::{GUID, RTPSEntity, WriteOptionsBuilder};
use tokio::time::timeout;

use crate::drops::Drops;
use crate::matches::Subscribers;
use crate::opaque::Message;
use crate::ros::{Ros, Writer};
use crate::routes::Route;

/// Far longer than DDS takes to match a new writer with subscribers that it knows of, which needs no network.
const MATCHING: Duration = Duration::from_secs(5);

pub struct Topic<'a> {
    pub name: String,
    pub ros: &'a Ros,
    route: &'a Route,
    writer: Writer,
    pub drops: Drops,
}

impl<'a> Topic<'a> {
    pub fn advertise(ros: &'a Ros, name: &str, route: &'a Route) -> Result<Self> {
        Self::with_writer(ros, name, route, route.is_latched())
    }

    fn with_writer(ros: &'a Ros, name: &str, route: &'a Route, latched: bool) -> Result<Self> {
        let writer = ros.writer(name, route, latched)?;
        Ok(Self { name: name.into(), ros, route, writer, drops: Drops::default() })
    }

    /// Replaces the writer, and so its history.
    pub fn renew(&mut self) -> Result<()> {
        self.ros.forget(&self.writer);
        self.writer = self.ros.writer(&self.name, self.route, self.route.is_latched())?;
        Ok(())
    }

    /// Waits for as long as a reliable subscriber has fallen too far behind.
    pub async fn publish(&self, payload: Bytes) -> Result<()> {
        self.write(payload, None).await
    }

    /// Publishes to some of the subscribers.
    pub async fn publish_to(&self, subscribers: &Subscribers, payload: &Bytes) -> Result<()> {
        for &reader in subscribers {
            self.write(payload.clone(), Some(reader)).await?;
        }
        Ok(())
    }

    async fn write(&self, payload: Bytes, only_for: Option<GUID>) -> Result<()> {
        let mut message = match Message::from_payload(payload) {
            Ok(message) => message,
            Err(cause) => {
                self.drops.note(&self.name, cause);
                return Ok(());
            }
        };
        loop {
            let options =
                only_for.into_iter().fold(WriteOptionsBuilder::new(), WriteOptionsBuilder::to_single_reader);
            match self.writer.async_write_with_options(message, options.build()).await {
                Ok(_) => return Ok(()),
                Err(WriteError::WouldBlock { data }) => message = data,
                Err(error) => return Err(anyhow!("cannot publish on {}: {error}", self.name)),
            }
        }
    }

    /// Waits until the reliable subscribers have all that was published, or have left.
    pub async fn flush(&self) -> Result<()> {
        let flushed = self.writer.async_wait_for_acknowledgments().await;
        flushed.map(drop).map_err(|error| anyhow!("cannot publish on {}: {error}", self.name))
    }

    /// Waits until the reliable subscribers have found the bridge too.
    ///
    /// Each side of DDS finds the other by itself, and a volatile subscriber acknowledges unseen what was published
    /// before it did. So it is first made to acknowledge a message that is addressed to nobody.
    pub async fn greet(&self, subscribers: &Subscribers) -> Result<()> {
        self.repeat(subscribers, &[]).await
    }

    /// Greets some subscribers that came too late for `payloads`, and gives those to them alone.
    ///
    /// A latched writer would keep such messages and hand them to any late subscriber, so a volatile one stands in for it. Only
    /// volatile subscribers need them. Discovery is in order: whoever has found the stand-in has found the older writer.
    pub async fn repeat(&self, subscribers: &Subscribers, payloads: &[Bytes]) -> Result<()> {
        let mut subscribers = subscribers.clone();
        let stand_in = if self.route.is_latched() {
            subscribers.retain(|&reader| self.ros.is_volatile(reader));
            if subscribers.is_empty() {
                return Ok(());
            }
            let stand_in = Self::with_writer(self.ros, &self.name, self.route, false)?;
            // A subscriber may have left meanwhile.
            let _ = timeout(MATCHING, stand_in.subscribers_become(|all| all.is_superset(&subscribers))).await;
            Some(stand_in)
        } else {
            None
        };
        let topic = stand_in.as_ref().unwrap_or(self);
        topic.write(Message::empty().into_payload(), Some(GUID::GUID_UNKNOWN)).await?;
        topic.flush().await?;
        for payload in payloads {
            topic.publish_to(&subscribers, payload).await?;
        }
        topic.flush().await
    }

    pub fn subscribers(&self) -> Subscribers {
        self.ros.subscribers(self.writer.guid())
    }

    /// Waits until the subscribers are as wanted, and gives them.
    pub async fn subscribers_become(&self, wanted: impl Fn(&Subscribers) -> bool) -> Subscribers {
        loop {
            let subscribers = self.subscribers();
            if wanted(&subscribers) {
                return subscribers;
            }
            self.ros.next_match().await;
        }
    }
}

impl Drop for Topic<'_> {
    fn drop(&mut self) {
        self.ros.forget(&self.writer);
    }
}
