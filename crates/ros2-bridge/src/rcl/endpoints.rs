//! Publishers and subscriptions of serialized messages.

use std::ffi::{CString, c_char};
use std::mem::zeroed;
use std::ptr::null;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use tokio::sync::Notify;

use super::Node;
use super::abi::{Gid, Handle, MessageInfo, NOTHING_TO_TAKE, Options, Profile, Ptr, Serialized, TypeSupport};

/// Makes a publisher or a subscription, by ROS's two functions for that kind.
fn open(
    node: &Node,
    init: unsafe extern "C" fn(Ptr, Ptr, Ptr, *const c_char, &Options) -> i32,
    defaults: unsafe extern "C" fn() -> Options,
    topic: &str,
    message: TypeSupport,
    qos: Profile,
) -> Result<Handle> {
    let (handle, topic) = (Handle::new(), CString::new(topic)?);
    let options = Options { qos, ..unsafe { defaults() } };
    node.rcl.check(unsafe { init(handle.at(), node.handle.at(), message.0, topic.as_ptr(), &options) })?;
    Ok(handle)
}

pub struct Publisher {
    handle: Handle,
    node: Arc<Node>,
}

impl Publisher {
    pub fn new(node: &Arc<Node>, topic: &str, message: TypeSupport, qos: Profile) -> Result<Self> {
        let (init, defaults) = (node.rcl.rcl_publisher_init, node.rcl.rcl_publisher_get_default_options);
        let handle = open(node, init, defaults, topic, message, qos)?;
        Ok(Self { handle, node: node.clone() })
    }

    /// May block.
    pub fn publish(&self, payload: &[u8]) -> Result<()> {
        let (rcl, allocator, length) = (&self.node.rcl, self.node.allocator, payload.len());
        let message = Serialized { bytes: payload.as_ptr(), length, capacity: length, allocator };
        rcl.check(unsafe { (rcl.rcl_publish_serialized_message)(self.handle.at(), &message, null()) })
    }

    /// Whether the reliable subscribers have all that was published. Blocks for up to `limit`.
    pub fn is_acknowledged(&self, limit: Duration) -> Result<bool> {
        let wait = self.node.rcl.rcl_publisher_wait_for_all_acked;
        self.node.is_in_time(unsafe { wait(self.handle.at(), limit.as_nanos() as i64) })
    }

    /// How many subscribers the middleware sends to.
    pub fn matched(&self) -> Result<usize> {
        let (rcl, mut count) = (&self.node.rcl, 0);
        rcl.check(unsafe { (rcl.rcl_publisher_get_subscription_count)(self.handle.at(), &mut count) })?;
        Ok(count)
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        unsafe { (self.node.rcl.rcl_publisher_fini)(self.handle.at(), self.node.handle.at()) };
    }
}

/// A message that a subscription has received.
pub struct Sample {
    pub payload: Bytes,
    /// On Cyclone DDS this is a handle of this process, and not the GID in the graph.
    pub publisher: Gid,
    /// Counts the publisher's messages. Cyclone DDS gives none.
    pub number: Option<i64>,
    /// Nanoseconds on the publisher's wall clock.
    pub time: i64,
}

pub struct Subscription {
    handle: Handle,
    node: Arc<Node>,
    /// Notified by the middleware's threads at each arrival.
    pub ready: Arc<Notify>,
}

impl Subscription {
    pub fn new(node: &Arc<Node>, topic: &str, message: TypeSupport, qos: Profile) -> Result<Self> {
        extern "C" fn wake(ready: &Notify, _count: usize) {
            ready.notify_one();
        }
        let rcl = &node.rcl;
        let handle = open(
            node,
            rcl.rcl_subscription_init,
            rcl.rcl_subscription_get_default_options,
            topic,
            message,
            qos,
        )?;
        let it = Self { handle, node: node.clone(), ready: Arc::default() };
        let (call_back, ready) = (rcl.rcl_subscription_set_on_new_message_callback, Arc::as_ptr(&it.ready));
        rcl.check(unsafe { call_back(it.handle.at(), Some(wake), ready.cast()) })?;
        Ok(it)
    }

    /// The oldest message that waits.
    pub fn take(&self) -> Result<Option<Sample>> {
        let (rcl, allocator) = (&self.node.rcl, self.node.allocator);
        let mut message = Serialized { bytes: null(), length: 0, capacity: 0, allocator };
        unsafe {
            let mut info: MessageInfo = zeroed();
            match (rcl.rcl_take_serialized_message)(self.handle.at(), &mut message, &mut info, null()) {
                NOTHING_TO_TAKE => return Ok(None),
                code => rcl.check(code)?,
            }
            let payload = match message.length {
                0 => Bytes::new(),
                length => Bytes::copy_from_slice(slice::from_raw_parts(message.bytes, length)),
            };
            rcl.check((rcl.rcutils_uint8_array_fini)(&mut message))?;
            let number = info.number.try_into().ok();
            Ok(Some(Sample { payload, publisher: info.publisher, number, time: info.source_time }))
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let rcl = &self.node.rcl;
        unsafe {
            // `ready` is about to go.
            (rcl.rcl_subscription_set_on_new_message_callback)(self.handle.at(), None, null());
            (rcl.rcl_subscription_fini)(self.handle.at(), self.node.handle.at());
        }
    }
}
