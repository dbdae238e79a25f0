//! Names each hold that follows a lost past, so that teammates can tell a disk which has gone back that it has ended since.
//!
//! A node's greetings have the name of its last hold. A teammate that takes a value from that boot notes that the hold has ended,
//! and the whole team learns of that. A boot that finds a hold on its disk asks about it in every frame, so the first greeting has the answer.
//!
//! Invariant: a hold is called ended only once its end has been durable, since no teammate can take a value before that.

use std::collections::BTreeMap;

use rille_store::{Section, Store};
use rille_types::{BootId, NodeId, PerNode};
use rille_wire::EndedHold;
use serde::{Deserialize, Serialize};

/// The key of the names, in the section of the running time.
const KEY: &[u8] = &[4];
/// The key of the name that a new log's hold will get.
const RESERVED_KEY: &[u8] = &[13];
/// A name takes three bytes in a frame, and is never 0.
const NAMES: u64 = (1 << 21) - 1;

#[derive(Default, Serialize, Deserialize)]
pub struct HoldNames {
    own: u32,
    earlier: Option<EarlierHold>,
    /// Format 5 has each teammate's last hold that has ended here, and the boot that has shown so.
    ended: BTreeMap<NodeId, (u32, BootId)>,
    /// The name that a new log's hold gets if it turns out to follow a lost past. It comes from the first boot that wrote.
    #[serde(skip)]
    reserved: Option<u32>,
    /// What each has last named, and in which boot.
    #[serde(skip)]
    heard: PerNode<(u32, Option<BootId>)>,
    /// The holds of earlier boots that this one asks about.
    #[serde(skip)]
    doubted: Vec<u32>,
    /// What each teammate's last boot to ask has asked about.
    #[serde(skip)]
    asked: PerNode<Option<(BootId, Vec<u32>)>>,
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
    pub fn load(store: &mut Store) -> Self {
        let mut names: Self = store.load(Section::UrgentBoots, KEY).unwrap_or_default();
        for (node, (name, _)) in std::mem::take(&mut names.ended) {
            store.versions.ended.learn(EndedHold { node, name });
        }
        names
    }

    /// Keeps one name through all the boots of a new log, so that the first frame has room to ask about it.
    pub fn reserve(&mut self, store: &mut Store) {
        self.reserved = store.load(Section::UrgentBoots, RESERVED_KEY).or_else(|| {
            let name = name_after(0, *store.boots_with_births(&[]).first()?);
            store.save(Section::UrgentBoots, RESERVED_KEY, &name);
            Some(name)
        });
    }

    /// The name of the hold on this disk.
    fn own_name(&self) -> Option<u32> {
        Some(self.own).filter(|name| *name != 0).or(self.reserved)
    }

    pub fn is_own(&self, name: u32) -> bool {
        self.own_name() == Some(name)
    }

    /// Notes that the hold on this disk has ended before, so that the next one gets another name.
    pub fn drop_reserved(&mut self) {
        self.reserved = None;
    }

    /// Notes what to ask about, at the start of a boot that is behind or on a new log. `is_continued`: whether its hold began earlier.
    pub fn doubt(&mut self, is_continued: bool) {
        self.doubted = self.own_name().into_iter().filter(|_| is_continued).collect();
        self.doubted.extend(self.earlier.iter().flat_map(|earlier| &earlier.names));
    }

    /// The names that the next frame asks about. With more than `most`, frames take turns.
    pub fn questions(&mut self, most: usize) -> &[u32] {
        let count = self.doubted.len().min(most);
        self.doubted.rotate_left(count);
        &self.doubted[..count]
    }

    pub fn take_question(&mut self, node: NodeId, boot: BootId, name: u32) {
        self.asked[node].take_if(|(asker, _)| *asker != boot);
        let (_, names) = self.asked[node].get_or_insert((boot, Vec::new()));
        if !names.contains(&name) {
            names.push(name);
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
        let reserved = self.reserved.take().filter(|_| self.own == 0);
        self.own = reserved.unwrap_or(name_after(self.own, store.boot));
        store.save(Section::UrgentBoots, KEY, self);
    }

    /// The names in a greeting for a teammate's boot.
    pub fn told_to(&self, store: &Store, node: NodeId, boot: BootId) -> [u32; 2] {
        let asked = self.asked[node].iter().filter(|(asker, _)| *asker == boot).flat_map(|(_, names)| names);
        let has_ended = |name: &u32| store.versions.ended.all().contains(&EndedHold { node, name: *name });
        [self.own, asked.copied().find(has_ended).unwrap_or(0)]
    }

    /// Takes the name in a teammate's greeting. [`take_boot`](Self::take_boot) must follow.
    pub fn take_name(&mut self, node: NodeId, name: u32) {
        self.heard[node] = (name, None);
    }

    pub fn take_boot(&mut self, node: NodeId, boot: BootId) {
        self.heard[node].1 = Some(boot);
    }

    /// Notes that a value has come in the feed of a `boot`.
    pub fn take_value(&mut self, store: &mut Store, origin: NodeId, boot: BootId) {
        let (name, named_by) = &mut self.heard[origin];
        if *name != 0 && named_by.take_if(|named_by| *named_by == boot).is_some() {
            store.versions.ended.learn(EndedHold { node: origin, name: *name });
        }
    }
}

fn name_after(last: u32, boot: BootId) -> u32 {
    ((boot.to_u64() * 31 + u64::from(last)) % NAMES) as u32 + 1
}
