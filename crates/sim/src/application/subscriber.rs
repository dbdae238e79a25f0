//! The application's one subscription to every type, resumed from a token or from a named cursor.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rille_check::Observation;
use rille_core::{CallId, Event, Order, RecordId, Start, Subscribe, SubscriptionId, Token};
use rille_types::{NodeId, Policy, Time, TypeId};

use super::Context;
use super::memory::{Memory, Progress};
use crate::recorder::{self, Path};

const ACKNOWLEDGE_EVERY: Duration = Duration::from_secs(2);

pub struct Subscriber {
    open: Option<SubscriptionId>,
    /// Whether the subscription may have events.
    pub readable: bool,
    /// A planted bug.
    pub withholds_token: bool,
    cursor: Option<Cursor>,
    /// How often the application has started afresh. A restored disk may hold the cursors of those before it.
    generation: u32,
}

fn cursor_name(generation: u32) -> String {
    format!("application-{generation}")
}

/// A named cursor repeats what was not acknowledged, so the application says what it takes for a repeat.
#[derive(Default)]
struct Cursor {
    /// Where the application started. A new cursor goes through that history, of which the checker is not told.
    start: Progress,
    handled: Progress,
    /// What this boot has handed over, which it has no reason to repeat.
    since_resuming: Progress,
    /// What the node has saved as acknowledged, and so must not repeat.
    acknowledged: Progress,
    acknowledging: Option<(CallId, Progress)>,
    /// For each time-sensitive stream, the highest version handled.
    newest: BTreeMap<(TypeId, NodeId), u64>,
    /// The versions that had been handled, but not acknowledged, when this boot began.
    unacknowledged: BTreeMap<(TypeId, NodeId), RangeInclusive<u64>>,
    /// When to acknowledge the events that have come since the last time.
    due: Option<Time>,
}

/// What an application with a named cursor takes an event for.
enum Novelty {
    New,
    /// The checker decides whether it is one.
    Repeat,
    History,
}

impl Subscriber {
    pub fn new(named_cursor: bool, start: &Token) -> Self {
        let cursor = named_cursor.then(|| Cursor { start: Progress::of(start), ..Cursor::default() });
        Self { open: None, readable: false, withholds_token: false, cursor, generation: 0 }
    }

    /// Starts afresh, under a new name.
    pub fn wipe(&mut self) {
        *self =
            Self { generation: self.generation + 1, ..Self::new(self.cursor.is_some(), &Token::default()) };
    }

    pub fn connect(&mut self, memory: &mut Memory, cx: &mut Context) {
        for earlier in (0..self.generation).filter(|_| self.cursor.is_some()) {
            if let Err(refusal) = cx.node.set_cursor(cx.local, &cursor_name(earlier), None) {
                cx.refused("to delete a cursor", &refusal);
            }
        }
        // As the API does.
        memory.token.0.retain(|(kind, ..), _| kind.index() < cx.team.types.len());
        let start = match self.cursor {
            Some(_) => Start::Cursor(cursor_name(self.generation)),
            None if self.withholds_token => Start::Now,
            None => Start::Token(memory.token.clone()),
        };
        let floors = memory.subscription_floors(cx.team);
        match cx.node.subscribe(cx.local, Subscribe { kinds: cx.team.type_ids().collect(), start, floors }) {
            Ok((id, token)) => {
                (self.open, self.readable) = (Some(id), true);
                if let Some(cursor) = &mut self.cursor {
                    cursor.resume(&token);
                    cx.observe(Observation::Rewound(cx.me));
                }
                memory.token = token;
            }
            Err(refusal) => cx.fail(format!("refused a subscription: {refusal}")),
        }
    }

    pub fn disconnect(&mut self) {
        (self.open, self.readable) = (None, false);
        if let Some(cursor) = &mut self.cursor {
            (cursor.acknowledging, cursor.due) = (None, None);
        }
    }

    /// The node's disk has gone back in time or is damaged, and the cursor may have gone back with it.
    pub fn forget_acknowledgements(&mut self) {
        if let Some(cursor) = &mut self.cursor {
            cursor.acknowledged = Progress::default();
        }
    }

    /// Reads until the subscription runs dry.
    pub fn drain(&mut self, memory: &mut Memory, cx: &mut Context) {
        self.readable = false;
        let Some(subscription) = self.open else { return };
        while let Some(event) = cx.node.next_event(cx.local, subscription) {
            memory.token.advance(&event);
            match self.cursor.as_mut().map_or(Novelty::New, |cursor| cursor.take(&event, cx)) {
                Novelty::New => handle(event, memory, cx),
                Novelty::Repeat if let Some(record) = event.record => {
                    observe_order(event.order, record.id, cx);
                    cx.observe(Observation::Repeated { node: cx.me, record: recorder::record(record) });
                }
                Novelty::Repeat | Novelty::History => {}
            }
        }
        if let Err(refusal) = cx.node.check_subscription(subscription) {
            cx.fail(format!("refused a token: {refusal}"));
        }
    }

    pub fn poll_at(&self) -> Time {
        let idle = self.cursor.as_ref().filter(|cursor| cursor.acknowledging.is_none());
        idle.and_then(|cursor| cursor.due).unwrap_or(Time::NEVER)
    }

    /// Moves the named cursor, if that is due.
    pub fn acknowledge(&mut self, memory: &Memory, cx: &mut Context) {
        let is_due = self.poll_at() <= cx.now;
        let Some(cursor) = self.cursor.as_mut().filter(|_| is_due) else { return };
        let call = cx.node.set_cursor(cx.local, &cursor_name(self.generation), Some(&memory.token));
        cursor.due = call.is_err().then(|| cx.now + ACKNOWLEDGE_EVERY);
        match call {
            Ok(call) => cursor.acknowledging = Some((call, Progress::of(&memory.token))),
            Err(refusal) => cx.refused("to move a cursor", &refusal),
        }
    }

    pub fn cursor_saved(&mut self, call: CallId) {
        if let Some(cursor) = &mut self.cursor
            && let Some((_, progress)) = cursor.acknowledging.take_if(|(open, _)| *open == call)
        {
            cursor.acknowledged = progress;
        }
    }
}

impl Cursor {
    fn resume(&mut self, token: &Token) {
        let range = |(&stream, &newest)| {
            let marks = token.0.iter().filter(|((kind, origin, _), _)| (*kind, *origin) == stream);
            (stream, marks.map(|(_, mark)| mark.version + 1).max().unwrap_or(0)..=newest)
        };
        self.unacknowledged = self.newest.iter().map(range).collect();
        self.since_resuming = Progress::default();
    }

    fn take(&mut self, event: &Event, cx: &mut Context) -> Novelty {
        self.due.get_or_insert(cx.now + ACKNOWLEDGE_EVERY);
        let place = event.place;
        // Floors keep `latest` values from repeating.
        if cx.team.types[place.kind.index()].policy == Policy::Latest {
            return Novelty::New;
        }
        if self.acknowledged.has_passed(place) {
            cx.fail(format!("a named cursor repeated {place:?}, which had been acknowledged"));
        }
        if self.start.has_passed(place) {
            return Novelty::History;
        }
        let mut repeat = self.handled.has_passed(place);
        let definition = &cx.team.types[place.kind.index()];
        if let Some(record) = event.record.as_ref().filter(|_| definition.limits.is_some()) {
            // What is repeated may include a record of an earlier boot, in place of the gap that stood for it.
            let stream = (place.kind, place.origin);
            repeat |= definition.policy == Policy::All
                && self
                    .unacknowledged
                    .get(&stream)
                    .is_some_and(|versions| versions.contains(&record.version));
            let newest = self.newest.entry(stream).or_default();
            *newest = record.version.max(*newest);
        }
        repeat &= !self.since_resuming.has_passed(place);
        cx.recorder.add(Path::CursorRepeat, repeat.into());
        self.handled.reach(place);
        self.since_resuming.reach(place);
        if repeat { Novelty::Repeat } else { Novelty::New }
    }
}

fn handle(event: Event, memory: &mut Memory, cx: &mut Context) {
    let definition = &cx.team.types[event.place.kind.index()];
    if let Some(deletion) = event.deletion {
        memory.see(deletion.id, &deletion.key, deletion.version, true);
        cx.recorder.count(Path::DeletionDelivered);
        return cx.observe(Observation::Delivered { node: cx.me, record: recorder::deletion(deletion) });
    }
    let Some(record) = event.record else {
        let urgent = definition.limits.is_some();
        cx.recorder.count(if urgent { Path::GapInUrgentStream } else { Path::GapInBulkStream });
        return cx.observe(Observation::Gap { node: cx.me, place: recorder::record_id(event.place) });
    };
    if definition.policy != Policy::All {
        memory.see(record.id, &record.key, record.version, true);
    }
    match record.payload.len() {
        0 => cx.recorder.count(Path::EmptyRecordDelivered),
        0x10_0000.. => cx.recorder.count(Path::MebibyteRecordDelivered),
        _ => {}
    }
    observe_order(event.order, record.id, cx);
    let is_lasting = definition.limits.is_some_and(|limits| limits.expiry > rille_core::BRIEF);
    if let Some(expires) = record.expires.filter(|_| is_lasting) {
        cx.observe(Observation::Lives(cx.me, recorder::record_id(record.id), expires - cx.local));
    }
    cx.observe(Observation::Delivered { node: cx.me, record: recorder::record(record) });
}

fn observe_order(order: Order, id: RecordId, cx: &mut Context) {
    if matches!(order, Order::AfterBreak | Order::Unknown) {
        cx.observe(Observation::AfterBreak(cx.me, recorder::record_id(id)));
    }
    if matches!(order, Order::Late | Order::Unknown) {
        cx.observe(Observation::Late(cx.me, recorder::record_id(id)));
    }
}
