//! Notes whether the application has given its node an input. As in the daemon, taking news and events is none.

use std::ops::{Deref, DerefMut};

use rille_core::{Event, Node, Notice, SubscriptionId};
use rille_types::Time;

/// Stands for the node. Every other call that can change it counts as an input.
pub struct Calls<'a> {
    node: &'a mut Node,
    has_input: bool,
}

impl<'a> Calls<'a> {
    pub fn to(node: &'a mut Node) -> Self {
        Self { node, has_input: false }
    }

    /// Whether there has been an input since the last call.
    pub fn take_input(&mut self) -> bool {
        std::mem::take(&mut self.has_input)
    }

    pub fn poll_notice(&mut self) -> Option<Notice> {
        self.node.poll_notice()
    }

    pub fn next_event(&mut self, now: Time, subscription: SubscriptionId) -> Option<Event> {
        self.node.next_event(now, subscription)
    }
}

impl Deref for Calls<'_> {
    type Target = Node;

    fn deref(&self) -> &Node {
        self.node
    }
}

impl DerefMut for Calls<'_> {
    fn deref_mut(&mut self) -> &mut Node {
        self.has_input = true;
        self.node
    }
}
