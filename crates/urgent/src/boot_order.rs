//! Saves the order of a stream's boots where their records do not [name](super::lineage) it, as around a disk fault.
//!
//! Subscriptions go by the records' [places](Post::place) there. An export knows no age, and so goes by these entries.
//!
//! Invariant: two neighbouring boots whose records have lived here together have their entry by the commit that logs either.

use std::collections::{BTreeMap, BTreeSet};

use rille_store::{Section, Stage, Store};
use rille_types::{BootId, NodeId, Policy, Time, TypeId};
use rille_wire::Ancestry;

use super::lineage::{EarlierBoots, names};
use super::{DiskPlace, Post, Urgent};

/// Starts the key of a pair of boots, in the section of the running time.
const PAIR: u8 = 6;
/// Follows a type number in the key of the last boot that wrote it before the disk's last noticed fault.
const LAST_BEFORE_FAULT: u8 = 1;

type StreamName = (TypeId, NodeId);

#[derive(Default)]
pub struct BootOrder {
    living: BTreeMap<StreamName, BTreeMap<BootId, LivingBoot>>,
    /// The streams that have had a new boot since the last commit.
    changed: BTreeSet<StreamName>,
}

struct LivingBoot {
    /// Of its first post.
    place: DiskPlace,
    earlier: Option<EarlierBoots>,
    /// When its last record expires.
    ends: Time,
}

impl BootOrder {
    pub fn load(store: &mut Store) -> Self {
        let schema = store.schema.clone();
        let kinds =
            schema.ids().filter(|kind| schema.is_urgent(*kind) && schema[*kind].policy == Policy::All);
        if store.first_stage() == Some(Stage::Behind) {
            for kind in kinds {
                let last = own_boots(store, kind).next();
                store.save(Section::UrgentBoots, &fault_key(store, kind), &last);
            }
        }
        Self::default()
    }

    pub fn note(&mut self, post @ Post { record, earlier, .. }: &Post) {
        let (stream, ends) = ((record.id.kind, record.id.origin), record.expires.unwrap_or(Time::ZERO));
        let boot = self.living.entry(stream).or_default().entry(record.id.boot).or_insert_with(|| {
            self.changed.insert(stream);
            LivingBoot { place: post.place(), earlier: earlier.clone(), ends }
        });
        boot.ends = ends.max(boot.ends);
    }
}

impl Urgent {
    pub(super) fn save_boot_order(&mut self, now: Time, store: &mut Store) {
        // The own boots are not all here while they are being revived.
        let is_ready = |(kind, origin): &StreamName| *origin != self.me || !self.revivals.has(*kind);
        for stream in Vec::from_iter(self.boot_order.changed.extract_if(.., is_ready)) {
            let living = self.boot_order.living.entry(stream).or_default();
            living.retain(|_, boot| now < boot.ends);
            let mut boots = BTreeMap::from_iter(living.iter());
            boots.retain(|boot, _| stream.1 != self.me || !has_written(store, stream.0, **boot));
            for [(first, older), (second, younger)] in in_reading_order(boots).array_windows() {
                let is_named =
                    names(younger.earlier.as_ref(), **first) || names(older.earlier.as_ref(), **second);
                if !is_named && older.earlier.is_some() && younger.earlier.is_some() {
                    save_pair(store, stream, [**first, **second]);
                }
            }
            if stream.1 == self.me {
                self.place_lost_boots(store, stream.0);
            }
        }
    }

    /// Puts each own boot that this disk has lost behind the last one that it has written before, even if that has expired.
    fn place_lost_boots(&self, store: &mut Store, kind: TypeId) {
        let living = &self.boot_order.living[&(kind, self.me)];
        let fault: Option<Option<BootId>> = store.load(Section::UrgentBoots, &fault_key(store, kind));
        for (boot, lost) in living {
            if *boot == self.boot || has_written(store, kind, *boot) {
                continue;
            }
            let mut is_fresh = fault.is_some();
            let before = own_boots(store, kind).find(|own| {
                is_fresh &= fault != Some(Some(*own));
                match living.get(own) {
                    Some(own) => !is_fresh && own.place < lost.place,
                    None => *own != self.boot && !(is_fresh && self.undated_records.is_own(kind, *own)),
                }
            });
            before.into_iter().for_each(|before| save_pair(store, (kind, self.me), [before, *boot]));
        }
    }
}

/// As a subscription takes them: by their places, but each after those that it names. A restored disk gives its own id to the
/// records of its backup, whose place is then behind that of the lost boots which name them.
fn in_reading_order<'a>(
    mut boots: BTreeMap<&'a BootId, &'a LivingBoot>,
) -> Vec<(&'a BootId, &'a LivingBoot)> {
    let take_next = || {
        let oldest = *boots.iter().min_by_key(|(_, boot)| boot.place)?.0;
        let first_named = |boot: &&BootId| {
            boots[*boot].earlier.as_ref()?.iter().find_map(|(named, _)| Some(*boots.get_key_value(named)?.0))
        };
        let first = std::iter::successors(Some(oldest), first_named).take(boots.len()).last()?;
        boots.remove_entry(first)
    };
    std::iter::from_fn(take_next).collect()
}

/// The pairs of a stream's boots, each with the earlier first.
pub fn ordered_boots(store: &Store, stream: StreamName) -> Vec<[BootId; 2]> {
    let prefix = pair_prefix(store, stream);
    let keys = store.section(Section::UrgentBoots).filter(|(key, _)| key.starts_with(&prefix));
    keys.filter_map(|(key, _)| store.load(Section::UrgentBoots, key)).collect()
}

fn save_pair(store: &mut Store, stream: StreamName, pair @ [first, second]: [BootId; 2]) {
    let key = [&pair_prefix(store, stream)[..], &first.min(second).0, &first.max(second).0].concat();
    if store.load(Section::UrgentBoots, &key) != Some(pair) {
        store.save(Section::UrgentBoots, &key, &pair);
    }
}

fn pair_prefix(store: &Store, (kind, origin): StreamName) -> [u8; 4] {
    let [high, low] = store.type_prefix(kind);
    [PAIR, high, low, origin.0]
}

fn fault_key(store: &Store, kind: TypeId) -> [u8; 3] {
    let [high, low] = store.type_prefix(kind);
    [high, low, LAST_BEFORE_FAULT]
}

/// The boots that had written a type by the disk's last noticed fault.
pub(super) fn boots_before_fault(store: &Store, kind: TypeId) -> BTreeSet<BootId> {
    let last: Option<BootId> = store.load(Section::UrgentBoots, &fault_key(store, kind)).flatten();
    last.iter().flat_map(|last| own_boots(store, kind).skip_while(move |boot| boot != last)).collect()
}

fn has_written(store: &Store, kind: TypeId, boot: BootId) -> bool {
    own_boots(store, kind).any(|own| own == boot)
}

/// The boots that have written a type on this disk, the last first.
pub(super) fn own_boots(store: &Store, kind: TypeId) -> impl Iterator<Item = BootId> {
    let runs = BTreeSet::from_iter(store.stream(kind, store.me)).into_iter().rev().map(|no| &store[no]);
    runs.filter(|run| run.ancestry != Ancestry::Proxy)
        .flat_map(|run| (0..run.span_count()).rev().map(|index| run.span(index).name.boot))
}
