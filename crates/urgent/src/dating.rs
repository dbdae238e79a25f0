//! Dates this node's records from before a power cut by its teammates' clocks (P5).
//!
//! Births are noted on the node's own clock, which a power cut starts again. So the disk keeps its last clocks, each with its
//! boots, and with a *sighting* of each teammate: the least that the stamps of that one's boot can have been at a time on the
//! clock. A [`Date`] of any of those boots dates the clock. A session gives one, and neighbours [tell](super::inquiries) those
//! that they know, of their own earlier boots too. So any chain of overlapping uptimes will do. A clock that has sighted
//! nobody is dated *loosely*, by the end of the one before it.
//!
//! Invariant: a date is never later than the true moment. Each step from one clock to another takes off the most that they can drift,
//! and the error of each [suspend](super::suspends) on the way. So every reading comes with its clock's count of those.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rille_link::Session;
use rille_link::clock::{Anchor, DRIFT_DIVISOR, SUSPEND_ERROR};
use rille_store::{Section, Store};
use rille_types::{BootId, NodeId, PerNode, Time};
use rille_wire::{ClockState, Draft, Envelope, Item, PastItem};
use serde::{Deserialize, Serialize};

/// A sighting, and the clock's reading, get a commit when they are this old. A date loses a thousandth of a sighting's age.
const RENEWAL_GAP: Duration = Duration::from_secs(60);
/// A commit that is made anyway saves the reading when it is this old. A loose date loses all of that age.
const READING_GAP: Duration = Duration::from_secs(2);
/// A date is replaced by one that is later by this many microseconds. Each time its records are read again.
const LEAST_GAIN: i64 = 1_000_000;
/// The clocks that are kept without living records, at 35 bytes for each teammate. They are four days of a rover that sleeps every 90 minutes.
const MOST_CLOCKS: usize = 64;
/// A node asks for the dates of its last so many clocks, though it has written nothing on them. As a rule the first is enough.
const SOUGHT_CLOCKS: u32 = 2;
/// The boots that are kept of each clock, at 12 bytes each. It is a guess at a node's restarts while a teammate is away.
const MOST_CLOCK_BOOTS: usize = 32;
/// The boots whose dates stay in memory, at 32 bytes each. That is eight for each node of the largest team.
const MOST_KNOWN: usize = 1024;

/// Present in the section of the running time if the last boot's clock had no name.
const NAMELESS: &[u8] = &[9];

/// When one clock read `theirs`, another read `ours` at least. Both are in microseconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Date {
    pub theirs: i64,
    pub ours: i64,
    /// Whether no teammate can do much better.
    pub is_tight: bool,
    /// How often each of the two had been suspended by then. The disk has that behind the fields of format 4.
    #[serde(skip)]
    pub suspends: [u32; 2],
}

#[derive(Default, Serialize, Deserialize)]
struct OwnClock {
    name: u64,
    /// Its first and its last known reading.
    began: i64,
    ended: i64,
    /// How often it had been suspended by the last.
    #[serde(skip)]
    suspends: u32,
    /// Oldest first, each with the reading at which its stamps were zero.
    boots: Vec<(BootId, i64)>,
    /// Its date on a later clock, by that one's name. It outlasts the teammate that gave it.
    saved: Option<(u64, Date)>,
    /// Its date on the stamps of each teammate's last boot that is on its own disk, and with `true` of the last that was not yet.
    /// If that one's writes fail, nobody can date it later. Each has an entry of its own.
    #[serde(skip)]
    sightings: BTreeMap<(NodeId, bool), (BootId, Date)>,
}

#[derive(Default)]
pub struct Dating {
    /// The number of this boot's clock, if it has a name and some type outlasts a power cut.
    present: Option<u32>,
    /// By numbers that count this disk's clocks.
    clocks: BTreeMap<u32, OwnClock>,
    /// Their dates on the present clock.
    dates: BTreeMap<u32, Date>,
    /// The dates of boots' stamps on the present clock, as teammates have given them, the last given last.
    known: VecDeque<(BootId, Date)>,
    has_learned: bool,
    /// The last boot's clock, and a reading by which it had made its last commit.
    last_stop: Option<(u64, i64)>,
    /// Whether this boot has made a commit.
    is_saved: bool,
    /// How often the present clock has been suspended, and each teammate's by its last frame.
    suspends: u32,
    heard_suspends: PerNode<u32>,
}

impl Date {
    /// The earliest that a reading of the first clock can have been on the second, after so many `suspends` of each.
    fn earliest(&self, theirs: i64, suspends: [u32; 2]) -> i64 {
        let crossed = [0, 1].map(|side| i64::from(suspends[side].abs_diff(self.suspends[side])));
        Anchor { theirs: self.theirs, ours: self.ours }.earliest(theirs)
            - (crossed[0] + crossed[1]) * SUSPEND_ERROR.as_micros() as i64
    }

    /// The same on a third clock, on which `next` dates the second.
    pub fn then(self, next: Self) -> Self {
        Self {
            theirs: self.theirs,
            ours: next.earliest(self.ours, [self.suspends[1], next.suspends[1]]),
            is_tight: self.is_tight && next.is_tight,
            suspends: [self.suspends[0], next.suspends[1]],
        }
    }

    /// The better of the two at the reading `at`, unless `old` is about as good.
    fn improves(self, old: Option<Self>, at: i64, suspends: [u32; 2]) -> Option<Self> {
        let Some(old) = old else { return Some(self) };
        let gain = self.earliest(at, suspends) - old.earliest(at, suspends);
        let is_tight = self.is_tight || old.is_tight;
        (gain > LEAST_GAIN || is_tight != old.is_tight)
            .then_some(Self { is_tight, ..if gain > 0 { self } else { old } })
    }
}

impl OwnClock {
    /// Its key is its name, and those of its sightings add the node.
    fn save(&self, store: &mut Store, number: u32) {
        let saved_suspends = self.saved.map_or([0; 2], |(_, date)| date.suspends);
        store.save(
            Section::UrgentClocks,
            &self.name.to_be_bytes(),
            &(number, self, self.suspends, saved_suspends),
        );
    }

    fn load(store: &Store, key: &[u8]) -> Option<(u32, Self)> {
        let ((number, clock), (suspends, saved_suspends)): ((u32, Self), _) =
            store.load_extended(Section::UrgentClocks, key)?;
        let saved = clock.saved.map(|(name, date)| (name, Date { suspends: saved_suspends, ..date }));
        Some((number, Self { suspends, saved, ..clock }))
    }

    fn set_sighting(&mut self, store: &mut Store, slot: (NodeId, bool), sighting: (BootId, Date)) {
        let key = [&self.name.to_be_bytes()[..], &[slot.0.0], if slot.1 { &[0] } else { &[] }].concat();
        store.save(Section::UrgentClocks, &key, &(sighting, sighting.1.suspends));
        self.sightings.insert(slot, sighting);
    }

    /// Its dates on the stamps of its own boots and of those that it has sighted.
    fn ties(&self) -> impl Iterator<Item = (BootId, Date)> {
        let own = self.boots.iter().map(|&(boot, born)| {
            (boot, Date { theirs: born, ours: 0, is_tight: true, suspends: [self.suspends; 2] })
        });
        own.chain(self.sightings.values().copied())
    }
}

impl Dating {
    /// Loads the clocks and the store's birth notes, and adds this boot.
    pub fn load(now: Time, store: &mut Store, name: Option<u64>) -> Self {
        let mut dating = Self::default();
        let entries = || {
            store.section(Section::UrgentClocks).filter_map(|(key, _)| Some((key, key.split_first_chunk()?)))
        };
        let clocks = entries().filter(|(_, (_, node))| node.is_empty());
        dating.clocks = clocks.filter_map(|(key, _)| OwnClock::load(store, key)).collect();
        for (key, (name, node)) in entries() {
            let clock = dating.clocks.values_mut().find(|clock| clock.name.to_be_bytes() == *name);
            if let ([node, former @ ..], Some(clock)) = (node, clock) {
                let slot = (NodeId(*node), !former.is_empty());
                let sighting = store.load_extended(Section::UrgentClocks, key);
                clock.sightings.extend(
                    sighting.map(|((boot, date), suspends)| (slot, (boot, Date { suspends, ..date }))),
                );
            }
        }
        store.load_births(now, name, |name| dating.clocks.values().any(|clock| clock.name == name));
        let last = dating.clocks.values().next_back().filter(|_| !store.opened_damaged());
        dating.last_stop = last
            .filter(|_| store.load::<()>(Section::UrgentBoots, NAMELESS).is_none())
            .map(|clock| (clock.name, clock.ended + READING_GAP.as_micros() as i64));
        match name {
            _ if !store.schema.ids().any(|kind| store.schema.is_lasting(kind)) => {}
            Some(name) => dating.begin(now.0 as i64, store, name),
            None => store.save(Section::UrgentBoots, NAMELESS, &()),
        }
        dating
    }

    fn begin(&mut self, now: i64, store: &mut Store, name: u64) {
        if store.load::<()>(Section::UrgentBoots, NAMELESS).is_some() {
            store.delete(Section::UrgentBoots, NAMELESS);
        }
        let number =
            self.clocks.last_key_value().map_or(0, |(last, clock)| last + u32::from(clock.name != name));
        let clock = self.clocks.entry(number).or_insert(OwnClock { name, began: now, ..OwnClock::default() });
        clock.boots.drain(..clock.boots.len().saturating_sub(MOST_CLOCK_BOOTS - 1));
        clock.boots.push((store.boot, now));
        (clock.ended, self.suspends) = (now, clock.suspends);
        clock.save(store, number);
        let oldest = number.saturating_sub(MOST_CLOCKS as u32 - 1);
        self.clocks.retain(|number, clock| *number >= oldest || store.has_births_on(clock.name));
        let is_kept =
            |key: &[u8]| self.clocks.values().any(|clock| key.starts_with(&clock.name.to_be_bytes()));
        let stale = store.section(Section::UrgentClocks).filter(|(key, _)| !is_kept(key));
        for key in stale.map(|(key, _)| key.to_vec()).collect::<Vec<_>>() {
            store.delete(Section::UrgentClocks, &key);
        }
        self.dates
            .insert(number, Date { theirs: now, ours: now, is_tight: true, suspends: [self.suspends; 2] });
        (self.present, self.has_learned) = (Some(number), true);
        self.redate(store);
    }

    pub fn check_invariants(&self) {
        let Some(present) = self.present else { return };
        assert!(self.clocks.keys().next_back() == Some(&present));
        let began = self.clocks[&present].began;
        for (number, date) in self.dates.range(..present) {
            let OwnClock { ended, suspends, .. } = self.clocks[number];
            assert!(date.earliest(ended, [suspends, 0]) <= began, "clock {number} is dated too late");
        }
    }

    /// Notes a fresh frame of a teammate.
    pub fn sight(
        &mut self,
        now: Time,
        store: &mut Store,
        Envelope { sender, boot, stamp }: Envelope,
        items: &[Item],
    ) {
        let state = items.iter().find_map(|item| match item {
            Item::Past(PastItem::Clock(state)) => Some(*state),
            _ => None,
        });
        let ClockState { is_unsaved, suspends: theirs } = state.unwrap_or_default();
        self.heard_suspends[sender] = theirs;
        let suspends = [self.suspends, theirs];
        let Some((_, clock)) = self.present_clock() else { return };
        let is_recent = |(old, date): &(BootId, Date)| {
            (*old, date.suspends) == (boot, suspends) && now < Time(date.theirs as u64) + RENEWAL_GAP
        };
        if !clock.sightings.get(&(sender, is_unsaved)).is_some_and(is_recent) {
            let date = Date { theirs: now.0 as i64, ours: stamp.0 as i64, is_tight: true, suspends };
            clock.set_sighting(store, (sender, is_unsaved), (boot, date));
        }
    }

    /// Adds what a teammate must know to [sight](Self::sight) this frame.
    pub fn fill_state(&self, store: &Store, draft: &mut Draft) {
        let state = ClockState { is_unsaved: !self.is_saved, suspends: self.suspends };
        if state != ClockState::default() && store.schema.ids().any(|kind| store.schema.is_lasting(kind)) {
            draft.push(&Item::Past(PastItem::Clock(state)));
        }
    }

    pub(super) fn note_commit(&mut self) {
        self.is_saved = true;
    }

    /// Stages that the present clock has been suspended once more.
    pub(super) fn count_suspends(&mut self, now: Time, store: &mut Store, new: u32) {
        self.suspends += new;
        let (now, suspends) = (now.0 as i64, self.suspends);
        let Some((number, clock)) = self.present_clock() else { return };
        (clock.ended, clock.suspends) = (now, suspends);
        clock.save(store, number);
        self.dates.insert(number, Date { theirs: now, ours: now, is_tight: true, suspends: [suspends; 2] });
    }

    /// The date of a teammate's stamps on the present clock.
    pub(super) fn of_session(&self, node: NodeId, session: &Session) -> Date {
        let (Anchor { theirs, ours }, suspends) =
            (session.anchor, [self.heard_suspends[node], self.suspends]);
        Date { theirs, ours, is_tight: session.slack_micros() < LEAST_GAIN, suspends }
    }

    /// Stages that the clock has run until now, if that is worth a commit or one `is_committing` anyway.
    pub(super) fn note_reading(&mut self, now: Time, store: &mut Store, is_committing: bool) {
        let Some((number, clock)) = self.present_clock() else { return };
        if now >= Time(clock.ended as u64) + if is_committing { READING_GAP } else { RENEWAL_GAP } {
            clock.ended = now.0 as i64;
            clock.save(store, number);
        }
    }

    fn present_clock(&mut self) -> Option<(u32, &mut OwnClock)> {
        self.present.zip(self.clocks.get_mut(&self.present?))
    }

    /// Takes a date of a boot's stamps on the present clock.
    pub(super) fn learn(&mut self, boot: BootId, date: Date) {
        let old = self.known(boot);
        let (at, suspends) =
            old.map_or((0, 0), |old| (old.theirs, old.suspends[0])).max((date.theirs, date.suspends[0]));
        if let Some(date) = date.improves(old, at, [suspends, self.suspends]) {
            self.known.retain(|(other, _)| *other != boot);
            self.known.drain(..self.known.len().saturating_sub(MOST_KNOWN - 1));
            self.known.push_back((boot, date));
            self.has_learned = true;
        }
    }

    fn known(&self, boot: BootId) -> Option<Date> {
        self.known.iter().rfind(|(other, _)| *other == boot).map(|(_, date)| *date)
    }

    /// Dates the earlier clocks by all that has been learned. Returns whether any record's date is new, or much better.
    pub(super) fn redate(&mut self, store: &mut Store) -> bool {
        let Some(present) = self.present.filter(|_| self.has_learned) else { return false };
        let (present_name, mut has_gained) = (self.clocks[&present].name, false);
        // A date can come down from a later clock, one step in each pass.
        for _ in 0..MOST_CLOCKS {
            if !std::mem::take(&mut self.has_learned) {
                break;
            }
            for number in self.clocks.range(..present).map(|(number, _)| *number).collect::<Vec<_>>() {
                let Some((date, is_told)) = self.better_date(number) else { continue };
                let clock = self.clocks.get_mut(&number).expect("a listed clock");
                if is_told && (date.is_tight || clock.saved.is_none_or(|(_, saved)| !saved.is_tight)) {
                    clock.saved = Some((present_name, date));
                    clock.save(store, number);
                }
                self.dates.insert(number, date);
                has_gained |= store.has_births_on(clock.name);
                self.has_learned = true;
            }
        }
        has_gained
    }

    /// A clock's best date if that is worth taking, and whether a teammate has told it.
    fn better_date(&self, number: u32) -> Option<(Date, bool)> {
        let clock = &self.clocks[&number];
        let after_last = self.clocks.range(..number).next_back().map(|(number, last)| {
            (
                *number,
                Date { theirs: clock.began, ours: last.ended, is_tight: false, suspends: [0, last.suspends] },
            )
        });
        let by_boots = clock.ties().filter_map(|(boot, tie)| Some((tie.then(self.known(boot)?), true)));
        let by_clocks = self.saved(clock).into_iter().chain(after_last);
        let by_clocks =
            by_clocks.filter_map(|(other, tie)| Some((tie.then(*self.dates.get(&other)?), false)));
        let (old, all) = (self.dates.get(&number).copied(), by_boots.chain(by_clocks));
        let suspends = [clock.suspends, self.suspends];
        all.filter_map(|(date, is_told)| Some((date.improves(old, clock.ended, suspends)?, is_told)))
            .max_by_key(|(date, _)| date.earliest(clock.ended, suspends))
    }

    /// The earliest that it can have been on the present clock when an earlier one read `time`, as reckoned after its last suspend, and whether that is final.
    pub fn earliest(&self, name: u64, time: i64) -> Option<(i64, bool)> {
        let number = self.number(name)?;
        let suspends = [self.clocks[&number].suspends, self.suspends];
        self.dates.get(&number).map(|date| (date.earliest(time, suspends), date.is_tight))
    }

    /// By how much the loose date of an earlier clock can be too early. Each had ended before the next began.
    pub(super) fn slack(&self, name: u64) -> Duration {
        let (mut next_began, mut slack) = (0, 0);
        for (number, date) in self.dates.range(self.number(name).unwrap_or(u32::MAX)..).rev() {
            let clock = &self.clocks[number];
            let earliest = |time| date.earliest(time, [clock.suspends, self.suspends]);
            slack = if date.is_tight { 0 } else { (next_began - earliest(clock.ended)).max(0) };
            next_began = earliest(clock.began) + slack;
        }
        Duration::from_micros(slack as u64)
    }

    /// The time from the last boot's last commit to `born`, less what a tight date can be off by. Zero while that is unknown.
    pub(super) fn downtime(&self, born: Time) -> Duration {
        let stop = self.last_stop.and_then(|(name, time)| self.earliest(name, time));
        let micros = stop.filter(|(_, is_tight)| *is_tight).map_or(0, |(stop, _)| born.0 as i64 - stop);
        Duration::from_micros((micros - 2 * micros / DRIFT_DIVISOR - LEAST_GAIN).max(0) as u64)
    }

    fn number(&self, name: u64) -> Option<u32> {
        self.clocks.iter().rfind(|(_, clock)| clock.name == name).map(|(number, _)| *number)
    }

    fn saved(&self, clock: &OwnClock) -> Option<(u32, Date)> {
        clock.saved.and_then(|(name, date)| Some((self.number(name)?, date)))
    }

    /// The date of any boot's stamps on the present clock.
    pub(super) fn of_boot(&self, boot: BootId) -> Option<Date> {
        let own = self.dates.iter().find_map(|(number, date)| {
            let (_, born) = self.clocks[number].boots.iter().find(|(other, _)| *other == boot)?;
            Some(Date { theirs: date.theirs - born, ..*date })
        });
        own.or_else(|| self.known(boot))
    }

    /// Whether this disk had sighted no teammate by the end of an own boot's clock. None then has its records, or can date them.
    pub(super) fn was_unwitnessed(&self, boot: BootId) -> bool {
        let mut lone = self.clocks.values().take_while(|clock| clock.sightings.is_empty());
        lone.any(|clock| clock.boots.iter().any(|(other, _)| *other == boot))
    }

    /// Whether any record that may live is of a clock without a tight date.
    pub(super) fn has_undated_births(&self, store: &Store) -> bool {
        let is_open = |number| self.dates.get(number).is_none_or(|date| !date.is_tight);
        self.clocks.iter().any(|(number, clock)| is_open(number) && store.has_births_on(clock.name))
    }

    /// The boots whose dates could improve those of this node's records, or of its last clocks, by which teammates date theirs.
    pub(super) fn wanted(&self, store: &Store) -> BTreeSet<BootId> {
        let (mut boots, mut sought) = (BTreeSet::new(), BTreeSet::new());
        let Some(present) = self.present else { return boots };
        let matters =
            |number: &u32| number + SOUGHT_CLOCKS >= present || store.has_births_on(self.clocks[number].name);
        let mut next: Vec<_> = self.clocks.keys().copied().filter(matters).collect();
        while let Some(number) = next.pop() {
            let is_open = self.dates.get(&number).is_none_or(|date| !date.is_tight);
            if let Some(clock) = self.clocks.get(&number).filter(|_| is_open && sought.insert(number)) {
                boots.extend(clock.ties().map(|(boot, _)| boot));
                next.extend(number.checked_sub(1).filter(|_| clock.sightings.is_empty()));
                next.extend(self.saved(clock).map(|(later, _)| later));
            }
        }
        boots.retain(|boot| self.known(*boot).is_none_or(|date| !date.is_tight));
        boots
    }
}
