//! Names each hold that follows a lost past, so that teammates can tell a disk which has gone back that it has ended since.
//!
//! A node's greetings have the name of its last hold. A teammate that takes a value from that boot saves the name, and gives it
//! back to later boots. The team's [`Standing`] brings the last few to the nodes that were too far for that.
//!
//! Invariant: a hold is called ended only once its end has been durable, since no teammate can take a value before that.

use std::collections::BTreeMap;

use rille_store::{Section, Store};
use rille_types::{BootId, NodeId, PerNode, VERSIONS_PER_EPOCH};
use rille_wire::{EndedHold, Standing};
use serde::{Deserialize, Serialize};

/// The key of the names, in the section of the running time.
const KEY: &[u8] = &[4];
/// A name takes three bytes in a frame, and is never 0.
const NAMES: u64 = (1 << 21) - 1;

#[derive(Default, Serialize, Deserialize)]
pub struct HoldNames {
    own: u32,
    earlier: Option<EarlierHold>,
    /// Each teammate's last hold that has ended, and the boot that has shown so.
    ended: BTreeMap<NodeId, (u32, BootId)>,
    /// What each has last named, and in which boot.
    #[serde(skip)]
    heard: PerNode<(u32, Option<BootId>)>,
}

/// The holds that were on the disk when a restore was noticed.
#[derive(Serialize, Deserialize)]
pub struct EarlierHold {
    pub names: Vec<u32>,
    /// The first version of the oldest, and its final values.
    pub held: (u64, BTreeMap<Vec<u8>, u64>),
    /// The disk's highest version then.
    pub top: u64,
}

impl HoldNames {
    pub fn load(store: &Store) -> Self {
        store.load(Section::UrgentBoots, KEY).unwrap_or_default()
    }

    /// Whether the hold that this disk is in has a name. A new log's gets one only from the boot that ends it.
    pub fn is_own(&self, store: &Store, name: u32) -> bool {
        match self.own {
            0 => {
                name != 0 && store.boots_with_births(&[]).into_iter().any(|boot| name_after(0, boot) == name)
            }
            own => own == name,
        }
    }

    pub fn earlier(&self) -> Option<&EarlierHold> {
        self.earlier.as_ref()
    }

    /// Stages the name of a new hold. `restored`: what the one on a restored disk held.
    pub fn begin(&mut self, store: &mut Store, restored: Option<(u64, BTreeMap<Vec<u8>, u64>)>) {
        let before = self.earlier.take();
        self.earlier = restored.map(|held| {
            let (mut names, held) = before.map_or((Vec::new(), held), |before| (before.names, before.held));
            names.extend(Some(self.own).filter(|name| *name != 0));
            EarlierHold { names, held, top: store.saved_top() }
        });
        self.own = name_after(self.own, store.boot);
        store.save(Section::UrgentBoots, KEY, self);
    }

    /// The names in a greeting for a teammate's boot.
    pub fn told_to(&self, store: &Store, node: NodeId, boot: BootId) -> [u32; 2] {
        let (taken, told) = (self.ended.get(&node), store.versions.standing().ended.into_iter().flatten());
        let ended =
            told.filter(|hold| hold.node == node).map(|hold| hold.name).chain(taken.map(|it| it.0)).next();
        [self.own, ended.filter(|name| taken != Some(&(*name, boot))).unwrap_or(0)]
    }

    /// Takes the name in a teammate's greeting. [`take_boot`](Self::take_boot) must follow.
    pub fn take_name(&mut self, node: NodeId, name: u32) {
        self.heard[node] = (name, None);
    }

    pub fn take_boot(&mut self, node: NodeId, boot: BootId) {
        self.heard[node].1 = Some(boot);
    }

    /// Notes that a value has come in the feed of a `boot`.
    pub fn take_value(&mut self, store: &mut Store, origin: NodeId, boot: BootId, version: u64) {
        let (name, named_by) = self.heard[origin];
        if name != 0
            && named_by == Some(boot)
            && self.ended.insert(origin, (name, boot)) != Some((name, boot))
        {
            store.save(Section::UrgentBoots, KEY, self);
            // A wrong floor must not keep this name above those of later holds.
            let version = version.min(store.versions.at(0) + VERSIONS_PER_EPOCH - 1);
            let mut news = Standing::default();
            news.ended[0] = Some(EndedHold { version, node: origin, name });
            if !store
                .versions
                .standing()
                .ended
                .iter()
                .flatten()
                .any(|it| (it.node, it.name) == (origin, name))
            {
                store.versions.learn(news);
            }
        }
    }
}

fn name_after(last: u32, boot: BootId) -> u32 {
    ((boot.to_u64() * 31 + u64::from(last)) % NAMES) as u32 + 1
}
