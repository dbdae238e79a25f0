//! Keeps which of this node's commands it has released to their addressees.

use rille_types::{BootId, NodeId, Time, TypeId};
use serde::{Deserialize, Serialize};

use super::Node;
use crate::store::{Section, Stage};
use crate::{Refusal, Start, Subscribe, SubscriptionId, Token};

/// How far one boot's commands for one addressee have been released.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Released {
    /// The boot of this node that has sent them.
    pub boot: BootId,
    /// The sequence number of the last, and the addressee's boot that may hand it over.
    pub last: Option<(u64, BootId)>,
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

    fn released_key(&self, kind: TypeId, addressee: NodeId) -> Vec<u8> {
        [&self.store.type_prefix(kind)[..], &[addressee.0]].concat()
    }
}
