//! Has a neighbour acknowledge at once, while an application waits for that and the air is idle.
//!
//! Otherwise the writer gathers records, and its listeners put off their commits and summaries. That saves air and wear, and
//! takes half a second. A *prompt* skips all three. If it is lost, the wait ends in the usual time.

use std::time::Duration;

use rille_types::{NodeSet, Time};
use rille_wire::bucket::Bucket;
use rille_wire::{Draft, Item};

/// The share of the air that one node's prompts and their answers may take, and for how many seconds it can save that up.
/// A program that waits more often is better served by full frames.
const AIR_SHARE: f64 = 0.1;
const BURST_SECONDS: f64 = 2.0;

pub struct Prompts {
    /// Whether the air was idle at the last write. By the wait, the record itself may have made it busy.
    pub was_idle: bool,
    /// The neighbours of which any one is to be prompted, and those that are named.
    any: NodeSet,
    named: NodeSet,
    /// The neighbours whose prompts have had their commit, and wait for a frame.
    pub unanswered: NodeSet,
    air: Bucket,
}

impl Prompts {
    pub fn new(now: Time) -> Self {
        let (nobody, air) = (NodeSet::EMPTY, Bucket::new(AIR_SHARE, AIR_SHARE * BURST_SECONDS, now));
        Self { was_idle: false, any: nobody, named: nobody, unanswered: nobody, air }
    }

    /// Notes a new wait that these neighbours could end.
    pub fn note_wait(&mut self, now: Time, neighbours: NodeSet, is_named: bool) {
        if self.was_idle && self.air.solvent_at() <= now {
            *if is_named { &mut self.named } else { &mut self.any } |= neighbours;
        }
    }

    /// Notes that no wait is left.
    pub fn cancel(&mut self) {
        (self.any, self.named) = Default::default();
    }

    pub fn is_due(&self, listeners: NodeSet) -> bool {
        !((self.any | self.named) & listeners).is_empty()
    }

    /// Adds a prompt, if one is due, to a frame that has the last of the bulk. `airtime` is that of a short frame.
    pub fn fill(&mut self, now: Time, listeners: NodeSet, airtime: Duration, draft: &mut Draft) {
        if self.is_due(listeners) {
            draft.push(&Item::Prompt);
            self.air.spend(now, 2.0 * airtime.as_secs_f64());
            self.named -= listeners;
            if !(self.any & listeners).is_empty() {
                self.any = NodeSet::EMPTY;
            }
        }
    }
}
