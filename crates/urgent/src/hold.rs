//! Keeps a boot's time-sensitive `latest` values to itself until a teammate has greeted it (P4).
//!
//! A node that has lost its past cannot know which versions it has used. The first [`Greeting`] tells it, and lets it start an
//! epoch as the bulk hold (`store/values/hold`) does. The held values are then written again, above that past, and keep their times.
//!
//! A new log does not wait, or a team's first meeting would take a round longer. Its echoes say that it is new, and a teammate
//! that has met its node before opens no session on those.
//!
//! Invariants:
//! - No teammate can take a held value. Until this boot has sent an echo none has a session with it, so the parts leave as
//!   usual, which hastens the greetings.
//! - A value that a teammate may have is final, unless only retired nodes have greeted this disk. Its copy then passes only the lost
//!   past, and no reply.
//! - The hold of a node that has lost a past outlasts a restart, and ends in the commit that writes its values again.
//! - A hold on a backup or an image may have ended since, and its values been replaced. They keep their versions if a teammate
//!   [knows of that](names). After a noticed restore they rise only above a past that was written before them by the clock.
//! - Its end outdates every backup from before. So on a disk that is not outdated, as after `chown -R`, it goes on as after a restart.

mod names;

use std::collections::{BTreeMap, BTreeSet};

use rille_link::Links;
use rille_store::values::clock::Stamp;
use rille_store::{Section, Stage, Store, epoch_of, refined};
use rille_types::{BootId, NodeId, PerNode, Time, TypeId, Version};
use rille_wire::{Draft, Envelope, Greeting, Item, Record, ValueItem};

use self::names::{EarlierHold, HoldNames};
use super::Urgent;
use super::feed::Feed;
use super::floors::floor_key;

/// The length of a type's prefix. The keys of that length in the hold's section are those of [doubts](super::doubts).
const PREFIX_BYTES: usize = size_of::<u16>();

/// The size of the item that asks about a hold.
const QUESTION_BYTES: usize = 4;

pub struct ValueHold {
    stage: ValueStage,
    /// How many commits must end before the disk is sure to have what the first greeting has changed.
    commits_to_save: u8,
    is_committing: bool,
    /// The own values from this version on are held.
    first_version: u64,
    /// But not those from before the hold whose keys were that far ahead. These are their floors, by their keys in the table.
    finals: BTreeMap<Vec<u8>, u64>,
    /// The same two for this boot's values alone.
    this_boot: (u64, BTreeMap<Vec<u8>, u64>),
    pub(super) names: HoldNames,
    tops: PerNode<OriginTop>,
    /// Whether the values that are written again have been sent to retired nodes.
    was_misled: bool,
    /// The highest version of the lost past that the teammate had whose greeting ends the hold.
    past_top: u64,
    /// The held values that need no other version.
    standing: BTreeSet<(TypeId, u64)>,
}

/// The highest versions that have come from an origin: of the boot that wrote the last, and of any before that.
#[derive(Clone, Copy, Default)]
struct OriginTop {
    boot: Option<BootId>,
    last: u64,
    before: u64,
}

impl OriginTop {
    fn hear(&mut self, boot: Option<BootId>, version: u64) {
        let last = if self.boot == boot { self.last.max(version) } else { version };
        *self = Self { boot, last, before: self.beside(boot) };
    }

    /// The highest of the other boots. That leaves most greetings at a team's first meeting without a version.
    fn beside(self, boot: Option<BootId>) -> u64 {
        if self.boot == boot { self.before } else { self.before.max(self.last) }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum ValueStage {
    /// The disk looks intact, and its earlier boots have given out no version above this.
    Intact(u64),
    NewLog,
    Behind,
    /// The values are being written again.
    Ending,
    Ended,
}

impl ValueHold {
    /// Begins this boot's hold, or goes on with a saved one.
    pub fn begin(store: &mut Store) -> Self {
        // Older versions saved no such hold, and raised what they had written during the bulk one.
        let was_behind = store.stored_format < 4 && store.hold_stage() == Some(Stage::Behind);
        let was_new = store.is_suspected_new_log();
        // A damaged disk revives no value, and its floors must still rise.
        let is_restored =
            store.first_stage() == Some(Stage::Behind) && !store.is_only_suspected && !store.opened_damaged();
        let saved = store.load(Section::UrgentHold, &[]).or((was_behind || was_new).then_some(0));
        let (restored, saved) = if is_restored { (saved, None) } else { (None, saved) };
        let (stage, first_version) = match [store.first_stage(), store.hold_stage()] {
            _ if store.schema.urgent_latest().next().is_none() => (ValueStage::Ended, 0),
            _ if let Some(first_version) = saved => (ValueStage::Behind, first_version),
            [Some(Stage::Behind), _] => (ValueStage::Behind, store.clock.lowest()),
            [Some(Stage::NewLog), _] | [_, Some(Stage::NewLog | Stage::Newcomer)] => (ValueStage::NewLog, 0),
            _ => (ValueStage::Intact(store.clock.top()), store.clock.lowest()),
        };
        let finals_in = |section, first_version| {
            let is_own =
                |key: &[u8]| stage != ValueStage::NewLog && key.get(PREFIX_BYTES) == Some(&store.me.0);
            let floors = store.section(section).filter(|(key, _)| is_own(key));
            let floors =
                floors.filter_map(|(key, _)| Some((key.to_vec(), refined(store.load(section, key)?))));
            (first_version, floors.filter(|(_, floor)| *floor >= first_version).collect::<BTreeMap<_, _>>())
        };
        let section = if saved.is_some() { Section::UrgentHold } else { Section::UrgentFloors };
        let ((_, finals), this_boot) =
            (finals_in(section, first_version), finals_in(Section::UrgentFloors, store.clock.lowest()));
        let restored = restored.map(|first_version| finals_in(Section::UrgentHold, first_version));
        let names = HoldNames::load(store);
        let mut hold = Self {
            stage,
            commits_to_save: 0,
            is_committing: false,
            first_version,
            finals,
            this_boot,
            names,
            tops: PerNode::default(),
            was_misled: false,
            past_top: 0,
            standing: BTreeSet::new(),
        };
        if stage == ValueStage::Behind {
            if saved.is_none() || was_new {
                hold.names.begin(store, restored);
            }
            hold.save(store);
        }
        if stage == ValueStage::NewLog {
            hold.names.reserve(store);
        }
        if matches!(stage, ValueStage::Behind | ValueStage::NewLog) {
            hold.names.doubt(stage == ValueStage::NewLog || saved.is_some() && !was_new);
        }
        hold
    }

    /// Asks whether the holds on the disk have ended, until a greeting has answered that.
    pub fn ask(&mut self, draft: &mut Draft) {
        if matches!(self.stage, ValueStage::Behind | ValueStage::NewLog) {
            for name in self.names.questions(draft.room() / 2 / QUESTION_BYTES) {
                draft.push(&Item::Value(ValueItem::AskEnded(*name)));
            }
        }
    }

    /// Takes such questions. They come before any session, since the first greeting must answer them.
    pub fn take_questions(&mut self, Envelope { sender, boot, .. }: Envelope, items: &[Item]) {
        for item in items {
            if let Item::Value(ValueItem::AskEnded(name)) = item {
                self.names.take_question(sender, boot, *name);
            }
        }
    }

    /// The version under which a value that was `held` under another is written again, or `None` if that one stands.
    pub fn restamp(
        &mut self,
        store: &mut Store,
        (kind, key): (TypeId, &str),
        held: u64,
        born: Option<Time>,
    ) -> Option<Stamp> {
        let stamp = match self.was_misled {
            true => Some(store.restamp_sent(kind, key)),
            false => store.restamp_urgent(kind, key, held, born, self.past_top),
        };
        self.standing.extend(stamp.is_none().then_some((kind, held)));
        stamp
    }

    /// Settles which values of earlier boots are held, by the first greeting.
    fn settle_earlier(&mut self, store: &mut Store, Greeting { top, holds: [_, ended], .. }: Greeting) {
        let is_lost = |earlier: &EarlierHold| {
            top > earlier.top && Version::from(top).time() < Version::from(earlier.top).time()
        };
        let held = match self.names.earlier() {
            _ if self.names.is_own(ended) => self.this_boot.clone(),
            Some(earlier) if is_lost(earlier) && !earlier.names.contains(&ended) => earlier.held.clone(),
            _ => return,
        };
        (self.first_version, self.finals) = held;
        Self::stage_end(store);
        self.names.drop_reserved();
        self.names.begin(store, None);
    }

    pub(super) fn has_ended(&self) -> bool {
        self.stage == ValueStage::Ended
    }

    /// Whether it would stay ended through a crash.
    pub(super) fn has_ended_durably(&self) -> bool {
        self.has_ended() && self.commits_to_save == 0
    }

    pub(super) fn begin_commit(&mut self) {
        self.is_committing = true;
    }

    pub(super) fn settle(&mut self) {
        (self.is_committing, self.commits_to_save) = (false, self.commits_to_save.saturating_sub(1));
    }

    fn save(&self, store: &mut Store) {
        store.save(Section::UrgentHold, &[], &self.first_version);
        self.finals.iter().for_each(|(key, floor)| store.save(Section::UrgentHold, key, floor));
    }

    /// Whether an own value is among those that are held.
    pub(super) fn covers(&self, store: &Store, kind: TypeId, key: &str, version: u64) -> bool {
        version >= self.first_version
            && self.finals.get(&floor_key(store, kind, key, store.me)).is_none_or(|floor| version > *floor)
    }

    /// Notes the version of a value that has come, or without a `boot` that of a floor.
    pub fn hear(&mut self, origin: NodeId, boot: Option<BootId>, version: u64) {
        self.tops[origin].hear(boot, version);
    }

    /// What this node tells a boot that may be in a hold.
    pub fn greeting(&self, store: &Store, node: NodeId, boot: BootId) -> Greeting {
        let top = self.tops[node].beside(Some(boot));
        Greeting {
            is_new: self.stage == ValueStage::NewLog,
            holds: self.names.told_to(store, node, boot),
            ..store.greeting(node, top)
        }
    }

    /// Stages the end, in the commit that completes the values which are written again.
    pub fn stage_end(store: &mut Store) {
        let keys = store.section(Section::UrgentHold).filter(|(key, _)| key.len() != PREFIX_BYTES);
        for key in keys.map(|(key, _)| key.to_vec()).collect::<Vec<_>>() {
            store.delete(Section::UrgentHold, &key);
        }
    }
}

impl Urgent {
    /// Whether a feed's parts must stay out of frames.
    pub(super) fn is_held(&self, links: &Links, feed: &Feed) -> bool {
        let is_value_held =
            feed.is_latest && !matches!(self.hold.stage, ValueStage::NewLog | ValueStage::Ended);
        let awaits_survivors = || {
            self.undated.as_ref().is_some_and(|kinds| kinds.contains(&feed.kind))
                || self.revivals.has(feed.kind)
        };
        links.has_echoed && feed.is_own && (is_value_held || !feed.is_latest && awaits_survivors())
    }

    /// Takes a teammate's greeting. If it ends the hold of a node that has lost a past, returns the values to write again.
    /// `unposted`: the own records that are on their way to the disk.
    pub fn take_greeting<'a>(
        &'a mut self,
        now: Time,
        store: &mut Store,
        (from, greeting): (NodeId, Greeting),
        unposted: impl Iterator<Item = &'a Record>,
    ) -> Option<Vec<Record>> {
        self.doubts.take_top(store, greeting.top);
        self.hold.names.take_name(from, greeting.holds[0]);
        let stage = self.hold.stage;
        if matches!(stage, ValueStage::Behind | ValueStage::NewLog) {
            self.hold.settle_earlier(store, greeting);
            store.end_lease();
        }
        let top = if let ValueStage::Intact(top) = stage { top } else { store.clock.top() };
        if greeting.top > top {
            store.clock.outrank(greeting.top);
        }
        let shows_past = |first: &u64| greeting.top > top || epoch_of(greeting.top) > epoch_of(*first);
        let (misled_from, mut held_from) = (store.misled_from(from, greeting).filter(shows_past), None);
        // Later greetings start no epoch, or two robots that run one node would use them all up.
        if !matches!(stage, ValueStage::Ending | ValueStage::Ended) {
            let is_behind = store.take_first_greeting(from, greeting, greeting.top > top);
            // A newcomer that is still taken for one has no past to beat.
            if store.is_past_bounded()
                || stage == ValueStage::Behind && store.hold_stage() == Some(Stage::Newcomer)
            {
                ValueHold::stage_end(store);
            } else if stage == ValueStage::Behind
                || is_behind && (stage != ValueStage::NewLog || greeting.has_met)
            {
                held_from = Some(self.hold.first_version);
            }
            if is_behind || !matches!(stage, ValueStage::Intact(_)) {
                self.hold.commits_to_save = 1 + u8::from(self.hold.is_committing);
            }
            self.hold.stage = ValueStage::Ended;
            self.unsaved.review();
        }
        store.note_greeter(from, greeting);
        let first_version = misled_from.into_iter().chain(held_from).min()?;
        (self.hold.stage, self.hold.first_version) = (ValueStage::Ending, first_version);
        (self.hold.was_misled, self.hold.past_top) = (misled_from.is_some(), greeting.top);
        if self.hold.was_misled {
            self.hold.finals.clear();
        }
        if stage != ValueStage::Behind {
            self.hold.names.begin(store, None);
        }
        self.hold.save(store);
        // Only a teammate that has met a new log can date its survivors. The disk may then be an image from before that meeting.
        self.raise_lone_floors(now, store, stage != ValueStage::NewLog);
        let posted = self.schema.urgent_latest().flat_map(|kind| self.board.values(now, kind, ""));
        let is_held = |record: &&Record| {
            self.schema.is_urgent_latest(record.id.kind)
                && record.id.origin == self.me
                && self.hold.covers(store, record.id.kind, &record.key, record.version)
        };
        let lasts: BTreeMap<_, _> = posted
            .chain(unposted)
            .filter(is_held)
            .map(|value| ((value.id.kind, &value.key), value))
            .collect();
        let mut values: Vec<_> = lasts.into_values().cloned().collect();
        values.sort_by_key(|value| (value.id.kind, value.expires));
        Some(values)
    }

    /// Ends the hold. The held values of `rewritten` types never leave, since their copies are about to be published, unless they stand.
    pub fn end_hold(&mut self, now: Time, rewritten: &[TypeId]) {
        self.hold.stage = ValueStage::Ended;
        let standing = std::mem::take(&mut self.hold.standing);
        for (kind, thinning) in self.thinning.iter_mut().filter(|(kind, _)| rewritten.contains(kind)) {
            thinning.start_again(|version| standing.contains(&(*kind, version)));
        }
        let finals: BTreeSet<_> = self.hold.finals.values().collect();
        let own = self.feeds.iter_mut().filter(|feed| feed.is_own && rewritten.contains(&feed.kind));
        for (kind, part) in own.flat_map(|feed| std::iter::repeat(feed.kind).zip(&mut feed.parts)) {
            if part.record_seq >= self.hold.first_version
                && !standing.contains(&(kind, part.record_seq))
                && (part.record_boot == self.boot || !finals.contains(&part.record_seq))
            {
                (part.superseded, part.expires) = (true, part.expires.min(now));
            }
        }
    }

    /// Panics if a teammate could be heard before the first greeting, since its versions would then pass for held ones.
    pub(super) fn check_hold(&self) {
        let is_waiting = !matches!(self.hold.stage, ValueStage::Ending | ValueStage::Ended);
        assert!(
            !is_waiting || self.feeds.iter().all(|feed| feed.is_own || feed.updated <= self.born),
            "parts came before a greeting"
        );
    }
}
