//! Each radio's first-in, first-out queue. It also holds the frames that are still on their way from the node.

use std::collections::VecDeque;
use std::sync::Arc;

use rille_types::{NodeId, NodeSet};

use crate::Frame;
use crate::routing::Journey;

pub(crate) struct Queued<Tag> {
    pub frame: Arc<Frame<Tag>>,
    /// When it reaches the radio, unless one before it is later.
    pub ready_ns: u64,
    /// The tries that have failed.
    pub retry: u32,
    /// On a radio that forwards, what this hop is part of.
    pub journey: Option<Arc<Journey<Tag>>>,
}

pub(crate) struct Queues<Tag> {
    queues: Vec<VecDeque<Queued<Tag>>>,
    /// The nodes whose queue is not empty.
    waiting: NodeSet,
}

impl<Tag> Queues<Tag> {
    pub fn new(nodes: usize) -> Self {
        Self { queues: (0..nodes).map(|_| VecDeque::new()).collect(), waiting: NodeSet::EMPTY }
    }

    pub fn depth(&self, node: NodeId) -> usize {
        self.queues[node.index()].len()
    }

    pub fn head(&self, node: NodeId) -> Option<&Queued<Tag>> {
        self.queues[node.index()].front()
    }

    pub fn of(&self, node: NodeId) -> impl Iterator<Item = &Queued<Tag>> {
        self.queues[node.index()].iter()
    }

    /// The first frame of every queue, in the order of the nodes.
    pub fn heads(&self) -> impl Iterator<Item = &Queued<Tag>> + Clone {
        self.waiting.iter().filter_map(|node| self.head(node))
    }

    pub fn push(&mut self, frame: Frame<Tag>, ready_ns: u64, journey: Option<Arc<Journey<Tag>>>) {
        self.waiting.insert(frame.from);
        self.queues[frame.from.index()].push_back(Queued {
            frame: Arc::new(frame),
            ready_ns,
            retry: 0,
            journey,
        });
    }

    /// Ends a try of the frame at `place` in the queue of `node`. A unicast frame stays for another, unless it is acknowledged or
    /// has had its `retries`. Returns whether it stays.
    pub fn end_try(&mut self, node: NodeId, place: usize, acknowledged: bool, retries: u32) -> bool {
        let queue = &mut self.queues[node.index()];
        let tried = &mut queue[place];
        if tried.frame.to.is_some() && !acknowledged && tried.retry < retries {
            tried.retry += 1;
            return true;
        }
        queue.remove(place);
        if queue.is_empty() {
            self.waiting.remove(node);
        }
        false
    }

    pub fn clear(&mut self, node: NodeId) {
        self.waiting.remove(node);
        self.queues[node.index()].clear();
    }
}
