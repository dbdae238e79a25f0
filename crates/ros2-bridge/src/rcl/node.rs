//! A ROS node, and its view of the graph.

use std::ffi::{CStr, CString};
use std::mem::replace;
use std::ptr::null;
use std::slice;
use std::time::Duration;

use anyhow::Result;
use tokio::task::spawn_blocking;

use super::abi::{
    Allocator, EndpointInfo, EndpointList, Gid, Handle, INCOMPATIBLE, Profile, Rcl, TIMEOUT, text,
};

#[derive(Clone, Copy)]
pub enum Role {
    Publisher,
    Subscriber,
}

/// A publisher or a subscription in the graph.
pub struct Endpoint {
    pub gid: Gid,
    /// The full name of its node. That can become known a moment after the endpoint.
    pub node: Option<String>,
    pub message: String,
    pub qos: Profile,
}

pub struct Node {
    pub rcl: Rcl,
    pub(super) allocator: Allocator,
    context: Handle,
    pub(super) handle: Handle,
}

impl Node {
    pub fn new(rcl: Rcl, name: &CStr, domain: u16) -> Result<Self> {
        let (context, handle, options) = (Handle::new(), Handle::new(), Handle::new());
        unsafe {
            let allocator = (rcl.rcutils_get_default_allocator)();
            rcl.check((rcl.rcl_init_options_init)(options.at(), allocator))?;
            rcl.check((rcl.rcl_init_options_set_domain_id)(options.at(), domain.into()))?;
            rcl.check((rcl.rcl_init)(0, null(), options.at(), context.at()))?;
            rcl.check((rcl.rcl_init_options_fini)(options.at()))?;
            let options = (rcl.rcl_node_get_default_options)();
            rcl.check((rcl.rcl_node_init)(
                handle.at(),
                name.as_ptr(),
                c"/".as_ptr(),
                context.at(),
                &options,
            ))?;
            Ok(Self { rcl, allocator, context, handle })
        }
    }

    /// Blocks until `report` returns false. That is told whether the graph has changed, at least once in each `period`.
    pub fn watch(&self, period: Duration, mut report: impl FnMut(bool) -> bool) -> Result<()> {
        let (rcl, set, context) = (&self.rcl, Handle::new(), self.context.at());
        unsafe {
            // It has room for one guard condition, and nothing else.
            rcl.check((rcl.rcl_wait_set_init)(set.at(), 0, 1, 0, 0, 0, 0, context, self.allocator))?;
            let graph = (rcl.rcl_node_get_graph_guard_condition)(self.handle.at());
            loop {
                rcl.check((rcl.rcl_wait_set_clear)(set.at()))?;
                rcl.check((rcl.rcl_wait_set_add_guard_condition)(set.at(), graph, null()))?;
                if !report(self.is_in_time((rcl.rcl_wait)(set.at(), period.as_nanos() as i64))?) {
                    return rcl.check((rcl.rcl_wait_set_fini)(set.at()));
                }
            }
        }
    }

    /// Reads the return code of a wait.
    pub(super) fn is_in_time(&self, code: i32) -> Result<bool> {
        if code == TIMEOUT { Ok(false) } else { self.rcl.check(code).map(|()| true) }
    }

    /// A name without a leading slash is the middleware's own.
    pub fn endpoints(&self, topic: &str, role: Role) -> Result<Vec<Endpoint>> {
        let is_raw = !topic.starts_with('/');
        let (rcl, topic) = (&self.rcl, CString::new(topic)?);
        let get = match role {
            Role::Publisher => rcl.rcl_get_publishers_info_by_topic,
            Role::Subscriber => rcl.rcl_get_subscriptions_info_by_topic,
        };
        let mut list = EndpointList { length: 0, first: null() };
        unsafe {
            rcl.check(get(self.handle.at(), &self.allocator, topic.as_ptr(), is_raw, &mut list))?;
            let endpoints = if rcl.is_iron_or_later { read::<33, 0>(&list) } else { read::<0, 8>(&list) };
            rcl.check((rcl.rmw_topic_endpoint_info_array_fini)(&mut list, &self.allocator))?;
            Ok(endpoints)
        }
    }

    /// Why the two cannot match, in the middleware's words.
    pub fn conflict(&self, publisher: Profile, subscription: Profile) -> Option<String> {
        // The graph gives the default as an infinite time, which the check would take for a demand.
        let plain = |time: [u64; 2]| if time[0] >= i32::MAX as u64 { [0; 2] } else { time };
        let [publisher, subscription] = [publisher, subscription].map(|it| Profile {
            deadline: plain(it.deadline),
            lease: plain(it.lease),
            ..it
        });
        let (check, mut verdict, mut reason) = (self.rcl.rmw_qos_profile_check_compatible, 0, [0; 512]);
        unsafe {
            check(publisher, subscription, &mut verdict, reason.as_mut_ptr(), reason.len() - 1);
            (verdict == INCOMPATIBLE).then(|| text(reason.as_ptr()))
        }
    }
}

/// # Safety
/// ROS must have filled `list` with entries of this layout.
unsafe fn read<const HASH_BYTES: usize, const MORE_GID_BYTES: usize>(list: &EndpointList) -> Vec<Endpoint> {
    if list.length == 0 {
        return Vec::new();
    }
    let endpoint = |info: &EndpointInfo<HASH_BYTES, MORE_GID_BYTES>| {
        let [node, namespace, message] =
            [info.node, info.namespace, info.message].map(|it| unsafe { text(it) });
        let node =
            (node != "_NODE_NAME_UNKNOWN_").then(|| format!("{}/{node}", namespace.trim_end_matches('/')));
        Endpoint { gid: info.gid, node, message, qos: info.qos }
    };
    unsafe { slice::from_raw_parts(list.first.cast(), list.length) }.iter().map(endpoint).collect()
}

impl Drop for Node {
    /// Fast DDS now and then spins for ever as it destroys a participant, so that must not hold up this thread.
    fn drop(&mut self) {
        let [context, handle] = [&mut self.context, &mut self.handle].map(|it| replace(it, Handle::new()));
        let leaving = Leaving { rcl: self.rcl.clone(), context, handle };
        spawn_blocking(move || drop(leaving));
    }
}

/// Takes a node out of the graph when it is dropped, which a runtime that is shutting down does at once.
struct Leaving {
    rcl: Rcl,
    context: Handle,
    handle: Handle,
}

impl Drop for Leaving {
    fn drop(&mut self) {
        unsafe {
            (self.rcl.rcl_node_fini)(self.handle.at());
            (self.rcl.rcl_shutdown)(self.context.at());
            (self.rcl.rcl_context_fini)(self.context.at());
        }
    }
}
