//! Keeps which of this node's commands it has released to their addressees, and which of its teammates' it has asked for.

use rille_types::{BootId, NodeId, Time, TypeId};
use serde::{Deserialize, Serialize};

use super::Node;
use crate::store::{Section, Stage};
use crate::{Refusal, Start, Subscribe, SubscriptionId, Token};

/// The key of the boots that have asked for a command and have stopped cleanly, the last first.
const STOPPED: &[u8] = &[0];
/// How many of them are kept.
const MOST_STOPPED: usize = 32;

/// This node's last question for one caller's commands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    /// The boot and sequence number of the last command that has been asked for.
    pub command: (BootId, u64),
    /// The boot that has asked.
    pub asker: BootId,
    /// Those that had asked before it, the last first.
    pub earlier: Vec<BootId>,
}

/// How far one boot's commands for one addressee have been released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Released {
    /// The boot of this node that has sent them.
    pub boot: BootId,
    /// The first and last sequence numbers of the latest release, and the addressee's boot that may hand those over.
    pub last: Option<(u64, u64, BootId)>,
}

impl Node {
    /// This boot.
    pub fn boot(&self) -> BootId {
        self.store.boot
    }

    /// Subscribes the node itself, for this boot, to all living records of a type.
    pub fn subscribe_itself(&mut self, now: Time, kind: TypeId) -> Result<SubscriptionId, Refusal> {
        let start = Start::Token(Token::default());
        let (id, _) = self.subscribe(now, Subscribe { kinds: vec![kind], start, floors: Vec::new() })?;
        self.own_subscriptions.push(id);
        Ok(id)
    }

    /// Stages the releases to an addressee. They are durable before any record that is written afterwards leaves.
    pub fn set_released(&mut self, kind: TypeId, addressee: NodeId, released: &[Released]) {
        let key = self.released_key(kind, addressee);
        self.store.save(Section::Releases, &key, &(self.store.incarnation(), released));
    }

    /// What has been [staged](Self::set_released). After a disk fault, that of earlier boots may be outdated and is left out.
    pub fn released(&self, kind: TypeId, addressee: NodeId) -> Vec<Released> {
        let (incarnation, mut released): (u64, Vec<Released>) =
            self.store.load(Section::Releases, &self.released_key(kind, addressee)).unwrap_or_default();
        // The new incarnation begins only at the next poll.
        let is_behind = matches!(self.store.hold_stage(), Some(Stage::Behind | Stage::Copying(_)));
        if is_behind || incarnation != self.store.incarnation() {
            released.retain(|each| each.boot == self.store.boot);
        }
        released
    }

    /// Stages a question. It is durable before any record that is written afterwards leaves.
    pub fn set_last_question(&mut self, kind: TypeId, caller: NodeId, question: &Question) {
        self.has_asked = true;
        self.store.save(Section::Releases, &self.question_key(kind, caller), question);
    }

    /// What has been [staged](Self::set_last_question), by this boot or an earlier one.
    pub fn last_question(&self, kind: TypeId, caller: NodeId) -> Option<Question> {
        self.store.load(Section::Releases, &self.question_key(kind, caller))
    }

    /// Whether this disk is known to have all the cursors of a boot that has asked.
    pub fn has_stopped_cleanly(&self, asker: BootId) -> bool {
        !self.store.opened_damaged() && self.stopped().contains(&asker)
    }

    /// Whether this boot has been [flushed](Self::flush), and so must hand over no more commands.
    pub fn is_stopping(&self) -> bool {
        self.has_asked && self.stopped().first() == Some(&self.boot())
    }

    pub(super) fn note_clean_stop(&mut self) {
        if self.has_asked && !self.is_stopping() {
            let stopped: Vec<_> =
                [self.boot()].into_iter().chain(self.stopped()).take(MOST_STOPPED).collect();
            self.store.save(Section::Releases, STOPPED, &stopped);
        }
    }

    fn stopped(&self) -> Vec<BootId> {
        self.store.load(Section::Releases, STOPPED).unwrap_or_default()
    }

    fn question_key(&self, kind: TypeId, caller: NodeId) -> Vec<u8> {
        [self.released_key(kind, caller), vec![0]].concat()
    }

    fn released_key(&self, kind: TypeId, addressee: NodeId) -> Vec<u8> {
        [&self.store.type_prefix(kind)[..], &[addressee.0]].concat()
    }
}
