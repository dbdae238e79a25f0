//! The topic on which one teammate's messages appear, and what DDS says of its subscribers.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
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
use crate::rtps::{self, Heartbeat};

/// Far longer than DDS takes to match a new writer with subscribers that it knows of, which needs no network.
const MATCHING: Duration = Duration::from_secs(5);
/// The pause between the bridge's own heartbeats doubles from the one to the other.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(320);
/// More heartbeats than RustDDS sends in such a pause.
const COUNT_STEP: u32 = 100;
/// How long a subscriber of another message type may hold a writer up.
const EXCUSE: Duration = Duration::from_millis(50);
/// RustDDS may send a larger message in fragments.
const WHOLE_BYTES: usize = 1024;

pub struct Topic<'a> {
    pub name: String,
    pub ros: &'a Ros,
    route: &'a Route,
    writer: Writer,
    /// How many messages the writer has taken.
    written: Cell<u64>,
    /// The numbers of a latched writer's large messages for single subscribers. RustDDS neither sends those to a late
    /// subscriber nor tells it to skip them.
    private: RefCell<Vec<Range<u64>>>,
    /// Nobody needs the messages up to this one any more.
    settled: Cell<u64>,
    pub drops: Drops,
}

impl<'a> Topic<'a> {
    pub fn advertise(ros: &'a Ros, name: &str, route: &'a Route) -> Result<Self> {
        Self::with_writer(ros, name, route, route.is_latched())
    }

    fn with_writer(ros: &'a Ros, name: &str, route: &'a Route, latched: bool) -> Result<Self> {
        let writer = ros.writer(name, route, latched)?;
        Ok(Self {
            name: name.into(),
            ros,
            route,
            writer,
            written: 0.into(),
            private: RefCell::default(),
            settled: 0.into(),
            drops: Drops::default(),
        })
    }

    /// Replaces the writer, and so its history.
    pub fn renew(&mut self) -> Result<()> {
        self.ros.forget(&self.writer);
        self.writer = self.ros.writer(&self.name, self.route, self.route.is_latched())?;
        self.written.set(0);
        self.private.take();
        self.settled.set(0);
        Ok(())
    }

    /// Waits for as long as a reliable subscriber has fallen too far behind.
    pub async fn publish(&self, payload: Bytes) -> Result<()> {
        // For subscribers whose greeting was given up, or that have come since.
        if self.written.get() == 0 && self.route.is_latched() {
            let writer = self.writer.guid();
            rtps::beat(&[Heartbeat::first(writer)], &self.ros.addresses(writer));
        }
        self.write(payload, None).await
    }

    /// Publishes to some of the subscribers.
    pub async fn publish_to(&self, subscribers: &Subscribers, payload: &Bytes) -> Result<()> {
        for &reader in subscribers {
            let start = self.written.get() + 1;
            self.write(payload.clone(), Some(reader)).await?;
            let (mut private, end) = (self.private.borrow_mut(), self.written.get() + 1);
            if self.route.is_latched() && payload.len() > WHOLE_BYTES && start < end {
                match private.last_mut() {
                    Some(last) if last.end == start => last.end = end,
                    _ => private.push(start..end),
                }
            }
        }
        Ok(())
    }

    /// All that was published has reached those that it is owed to.
    pub fn settle(&self) {
        self.settled.set(self.written.get());
    }

    /// Lets late subscribers pass the messages that were for others.
    fn skip_private(&self) {
        let (writer, mut gaps) = (self.writer.guid(), self.private.borrow().clone());
        gaps.retain_mut(|gap| {
            gap.end = gap.end.min(self.settled.get() + 1);
            gap.start < gap.end
        });
        if !gaps.is_empty() {
            self.ros.addresses(writer).iter().for_each(|subscriber| rtps::skip(writer, &gaps, subscriber));
        }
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
            match self.excusing(self.writer.async_write_with_options(message, options.build())).await {
                Ok(_) => {
                    self.written.update(|count| count + 1);
                    return Ok(());
                }
                Err(WriteError::WouldBlock { data }) => message = data,
                Err(error) => return Err(anyhow!("cannot publish on {}: {error}", self.name)),
            }
        }
    }

    /// Waits until the reliable subscribers have all that was published, or have left.
    pub async fn flush(&self) -> Result<()> {
        let flushed = self.excusing(self.writer.async_wait_for_acknowledgments()).await;
        flushed.map(drop).map_err(|error| anyhow!("cannot publish on {}: {error}", self.name))
    }

    /// Lets DDS drop the replaced messages. It keeps all that some subscriber has not acknowledged, even one that never does.
    pub fn trim(&self) {
        self.ros.excuse_silent(self.writer.guid(), self.written.get());
    }

    /// RustDDS waits for every reliable subscriber of the topic, whatever its message type, and cannot drop one.
    async fn excusing<T>(&self, wait: impl Future<Output = T>) -> T {
        let mut wait = pin!(wait);
        loop {
            match timeout(EXCUSE, &mut wait).await {
                Ok(result) => return result,
                Err(_) => self.ros.excuse_mistyped(self.writer.guid(), self.written.get()),
            }
            self.skip_private();
        }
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
    /// It must then hear a heartbeat of that one too, since it skips to the first that it hears.
    pub async fn repeat(&self, subscribers: &Subscribers, payloads: &[Bytes]) -> Result<()> {
        if !self.route.is_latched() {
            return self.repeat_unlatched(subscribers, payloads).await;
        }
        let mut subscribers = subscribers.clone();
        subscribers.retain(|&reader| self.ros.is_volatile(reader));
        if subscribers.is_empty() {
            return Ok(());
        }
        let stand_in = Self::with_writer(self.ros, &self.name, self.route, false)?;
        // A subscriber may have left meanwhile.
        let _ = timeout(MATCHING, stand_in.subscribers_become(|all| all.is_superset(&subscribers))).await;
        if self.written.get() == 0 && payloads.is_empty() {
            return stand_in.introduce(self.writer.guid()).await;
        }
        stand_in.repeat_unlatched(&subscribers, payloads).await?;
        self.flush().await
    }

    async fn repeat_unlatched(&self, subscribers: &Subscribers, payloads: &[Bytes]) -> Result<()> {
        self.write_to_nobody().await?;
        self.flush().await?;
        for payload in payloads {
            self.publish_to(subscribers, payload).await?;
        }
        self.flush().await
    }

    /// Has the reliable subscribers hear a heartbeat of an older writer that is `empty`, and so can get no acknowledgement.
    ///
    /// It shares its datagrams with heartbeats of this writer, whose counts outrun those of RustDDS. A first acknowledgement
    /// shows that the subscribers know both writers, and a second that they have read such a datagram since.
    async fn introduce(&self, empty: GUID) -> Result<()> {
        let writer = self.writer.guid();
        let (addresses, mut count) = (self.ros.addresses(writer), 0);
        for _ in 0..2 {
            self.write_to_nobody().await?;
            let (mut flushed, mut pause) = (pin!(self.flush()), FIRST_PAUSE);
            loop {
                count = COUNT_STEP.wrapping_add(count);
                let own = Heartbeat { writer, last: self.written.get(), count };
                rtps::beat(&[Heartbeat::first(empty), own], &addresses);
                match timeout(pause, &mut flushed).await {
                    Ok(result) => break result?,
                    Err(_) => pause = LONGEST_PAUSE.min(pause * 2),
                }
            }
        }
        Ok(())
    }

    async fn write_to_nobody(&self) -> Result<()> {
        self.write(Message::empty().into_payload(), Some(GUID::GUID_UNKNOWN)).await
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
