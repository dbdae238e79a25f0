//! Reads of current values (P4), subscriptions and named cursors.

use std::collections::BTreeMap;

use rille_store::values::Keyed;
use rille_store::{Current, PAGE_BYTES, PAGE_KEYS, Store, refined};
use rille_types::{BootId, NodeId, Policy, Time, TypeId, Version};
use rille_urgent::DiskId;

use super::Node;
use super::write::check_name;
use crate::subscription::meaning::{self, MarkMeaning};
use crate::subscription::{Subscription, cursors, stamps};
use crate::{
    CallId, Conflict, Deferred, Deletion, Event, Floor, Mark, Notice, Read, Record, RecordId, Refusal, Start,
    Subscribe, SubscriptionId, Token, Values,
};

impl Node {
    /// Reads current values.
    pub fn read(&mut self, now: Time, read: &Read) -> Result<Values, Refusal> {
        let mut deferred = Deferred::default();
        self.read_deferring(now, read, &mut deferred).map(|values| deferred.fill_values(values))
    }

    /// The same, but payloads that are slow to inflate are left in `deferred`.
    pub fn read_deferring(
        &mut self,
        now: Time,
        read: &Read,
        deferred: &mut Deferred,
    ) -> Result<Values, Refusal> {
        let def = self.type_def(read.kind)?;
        if def.policy == Policy::All {
            return Err(Refusal::Invalid(format!(
                "{:?} has policy `all`, so it has no current values: subscribe to it",
                def.name
            )));
        }
        let is_urgent = def.limits.is_some();
        self.take_floors(now, &read.floors)?;
        let (first, wanted) = (read.keys.first(), |key: &str| read.keys.covers(key));
        check_name("a key", first)?;
        let values = if is_urgent {
            Ok(self.read_board(now, read, first, wanted))
        } else {
            self.read_table(now, read, first, wanted, deferred)
        };
        self.follow_store(now);
        values
    }

    fn read_board(&mut self, now: Time, read: &Read, first: &str, wanted: impl Fn(&str) -> bool) -> Values {
        let mut floors: BTreeMap<&str, Vec<&Floor>> = BTreeMap::new();
        for floor in read.floors.iter().filter(|floor| floor.kind == read.kind) {
            floors.entry(&floor.key).or_default().push(floor);
        }
        let (mut records, mut bytes, mut next) = (Vec::<Record>::new(), 0, None);
        let mut below_floors = Vec::new();
        for record in self.urgent.board.values(now, read.kind, first).take_while(|record| wanted(&record.key))
        {
            let is_full = records.len() >= PAGE_KEYS || bytes >= PAGE_BYTES;
            if is_full && records.last().is_some_and(|last| last.key != record.key) {
                next = Some(record.key.clone());
                break;
            }
            bytes += record.payload.len() as u64;
            let outranks = |floor: &Floor| match read.each_origin {
                true => floor.origin == record.id.origin && refined(floor.version) > record.version,
                false => {
                    (refined(floor.version), floor.origin) > (record.version, record.id.origin)
                        && (floor.origin == record.id.origin || self.dead_marks.may_live(now, floor))
                }
            };
            if floors.get(&*record.key).is_some_and(|floors| floors.iter().copied().any(outranks)) {
                below_floors.push((&*record.key, true));
                continue;
            }
            match records.last_mut().filter(|last| !read.each_origin && last.key == record.key) {
                Some(last) if record.version >= last.version => *last = record.clone(),
                Some(_) => {}
                None => records.push(record.clone()),
            }
        }
        let found = records.len();
        records.retain(|record| read.each_origin || !self.urgent.may_have_lost(now, record));
        records.iter().for_each(|record| self.dead_marks.note_read(now, record));
        let on_page = |(key, _): &(&str, _)| wanted(key) && next.as_deref().is_none_or(|next| *key < next);
        let is_missing = |key: &str| {
            read.each_origin || records.binary_search_by(|record| record.key.as_str().cmp(key)).is_err()
        };
        let has_refused = (self.urgent.board.refusals(now, read.kind, first).take_while(on_page))
            .chain(below_floors)
            .any(|(key, is_refused)| is_refused && is_missing(key));
        let in_step = records.len() == found && !has_refused && self.urgent.is_level(now, read.kind);
        let keys = records.chunk_by(|one, other| one.key == other.key).map(|alike| &alike[0].key);
        let conflicts = keys.filter_map(|key| self.urgent.board.conflict(now, &self.store, read.kind, key));
        let conflicts = conflicts.cloned().map(Conflict::Record).collect();
        Values { records, deletions: Vec::new(), conflicts, next, in_step, level_with: Vec::new() }
    }

    fn read_table(
        &mut self,
        now: Time,
        read: &Read,
        first: &str,
        wanted: impl Fn(&str) -> bool,
        deferred: &mut Deferred,
    ) -> Result<Values, Refusal> {
        let name = &self.schema[read.kind].name;
        if self.bulk.level.catching_up().contains(&read.kind) {
            return Err(Refusal::CatchingUp(format!(
                "this node's disk is empty or old, and it has yet to regain {name:?} from a peer"
            )));
        }
        let unreadable = || Refusal::CatchingUp(format!("this node's disk fails to read {name:?} just now"));
        if self.store.has_unread_values(read.kind) {
            return Err(unreadable());
        }
        if self.store.may_have_shown_unentered(read.kind) {
            return Err(Refusal::CatchingUp(format!(
                "this node's disk has no room to list its {name:?} values"
            )));
        }
        let (page, mut next) = self.store.page_with_early(read.kind, first, &wanted);
        let rank = |value: &Current| self.store.rank(*value);
        let on_page =
            |key: &str| key >= first && wanted(key) && next.as_deref().is_none_or(|next| key < next);
        let is_local = self.schema[read.kind].policy == Policy::None;
        for floor in
            read.floors.iter().filter(|floor| floor.kind == read.kind && on_page(&floor.key) && !is_local)
        {
            let found =
                page.binary_search_by(|keyed| keyed.key.cmp(&floor.key)).ok().map(|index| &page[index]);
            let seen = Version::from(floor.version);
            let reaches =
                |value: &Current| value.version.reaches(seen) && rank(value) >= (seen, floor.origin);
            let meets =
                |value: &Current| reaches(value) && (!read.each_origin || rank(value).1 == floor.origin);
            if !found
                .is_some_and(|keyed| keyed.values.iter().any(meets) || keyed.tombstone.iter().any(reaches))
                && !self.store.prefix_deletion(read.kind, &floor.key).iter().any(reaches)
            {
                return Err(Refusal::CatchingUp(format!(
                    "this client has seen a newer {name:?} value of key {:?} than this node has. If that was lost with a \
                     disk, write the key again or forget its floor",
                    floor.key
                )));
            }
        }
        let (mut records, mut deletions, mut conflicts, mut bytes) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for Keyed { key, mut values, tombstone } in page {
            // The page was cut by its stored size, and may inflate to a thousand times that.
            if bytes + deferred.bytes() as u64 >= PAGE_BYTES {
                next = Some(key);
                break;
            }
            let store = &mut self.store;
            deletions.extend(
                tombstone
                    .filter(|_| read.each_origin || values.is_empty())
                    .map(|it| deletion(store, &key, it)),
            );
            let conflict = store.conflict(read.kind, &key);
            if let Some((tombstone, true)) = conflict {
                let deletion = deletion(store, store.key_deleted_by(read.kind, &key, tombstone), tombstone);
                conflicts.push(match deletion.key == key {
                    true => Conflict::Deletion(deletion),
                    false => Conflict::PrefixDeletion(key.clone(), deletion),
                });
            }
            if !read.each_origin {
                let winner = values.iter().copied().max_by_key(|value| store.rank(*value));
                values.retain(|value| Some(*value) == winner);
            }
            let mut fetch = |value: Current| match store.fetch(value) {
                Some(content) => {
                    let record = deferred.record(store[value.run].id_at(value.end), content);
                    bytes += record.payload.len() as u64;
                    Ok(Some(record))
                }
                None if store.has_failed_reads(value.run) => Err(unreadable()),
                None if is_local => Ok(None),
                None => Err(Refusal::CatchingUp(format!(
                    "a {name:?} value is damaged on this disk, and is being fetched again"
                ))),
            };
            for value in values {
                records.extend(fetch(value)?);
            }
            if let Some((value, false)) = conflict {
                conflicts.extend(fetch(value)?.map(Conflict::Record));
            }
        }
        let on_page = |key: &str| wanted(key) && next.as_deref().is_none_or(|next| key < next);
        let prefixes = self.store.prefix_deletions(read.kind, first, on_page);
        deletions.extend(prefixes.into_iter().map(|(key, it)| deletion(&self.store, &key, it)));
        let in_step = self.bulk.is_in_step(now, &self.store, read.kind);
        Ok(Values {
            records,
            deletions,
            conflicts,
            next,
            in_step,
            level_with: self.bulk.level.ages(now, read.kind),
        })
    }

    /// Starts catching up if a client has seen more of this node than its disk has. A floor changes no version.
    pub(super) fn take_floors(&mut self, now: Time, floors: &[Floor]) -> Result<(), Refusal> {
        for floor in floors {
            self.check_stream(floor.kind, floor.origin)?;
            self.check_version(floor.version)?;
        }
        floors.iter().for_each(|floor| self.store.heed_floor(floor));
        self.follow_store(now);
        Ok(())
    }

    fn check_stream(&self, kind: TypeId, origin: NodeId) -> Result<(), Refusal> {
        self.type_def(kind)?;
        match origin.index() < self.schema.team.nodes.len() {
            true => Ok(()),
            false => Err(Refusal::Invalid(format!("the team has no node number {}", origin.0))),
        }
    }

    fn check_token(&self, token: &Token) -> Result<(), Refusal> {
        token.0.iter().try_for_each(|(key @ &(kind, origin, _), mark)| {
            self.check_stream(kind, origin)?;
            let (seq, version) = match MarkMeaning::of(&self.schema, key, mark) {
                MarkMeaning::Offset { place, .. } => {
                    (place.seq, mark.version & !crate::subscription::MAY_BE_REPLACED)
                }
                MarkMeaning::Record(place) => (place.seq, DiskId::of_mark(mark.version).1),
                MarkMeaning::Stamp { incarnation, .. } => (incarnation, mark.version),
                // The sequence of a time-sensitive value is its version.
                MarkMeaning::Key { .. } | MarkMeaning::OldBoot { .. } => {
                    return self.check_version(mark.seq.max(mark.version));
                }
            };
            match seq >> meaning::OFFSET_BITS {
                0 => self.check_version(version),
                _ => Err(Refusal::Invalid(format!(
                    "{} is not a sequence number that a node has given out",
                    mark.seq
                ))),
            }
        })
    }

    /// Opens a subscription. Also returns the token of its starting place.
    pub fn subscribe(&mut self, now: Time, request: Subscribe) -> Result<(SubscriptionId, Token), Refusal> {
        let Subscribe { kinds, start, floors } = request;
        kinds.iter().try_for_each(|kind| self.type_def(*kind).map(drop))?;
        self.take_floors(now, &floors)?;
        let (starts_now, has_cursor) = (matches!(start, Start::Now), matches!(start, Start::Cursor(_)));
        let mut token = match start {
            Start::Token(token) => self.check_token(&token).map(|()| token)?,
            Start::Now => {
                let mut token = Token::default();
                let marks = Subscription::token_of_all(
                    now,
                    &mut self.store,
                    (&self.urgent.board, &self.dead_marks),
                    &kinds,
                );
                stamps::renew(&self.store, &mut token, &kinds);
                token.0.extend(marks.0);
                token
            }
            Start::Cursor(name) => {
                check_cursor_name(&name)?;
                cursors::save(&mut self.store, &name, &kinds, &Token::default());
                self.hindmost.note(&self.store, &name);
                self.commits.within(now, std::time::Duration::ZERO);
                let mut token = cursors::load(&self.store, &name).1;
                token.0.retain(|(kind, ..), _| kinds.contains(kind));
                token
            }
        };
        let is_vouched = stamps::is_vouched(&self.store, &token);
        stamps::renew(&self.store, &mut token, &kinds);
        for (place, _) in
            meaning::offsets(&self.schema.clone(), &token).filter(|(place, _)| kinds.contains(&place.kind))
        {
            self.seek_mark(place, is_vouched);
        }
        // The token itself may have shown a fault.
        self.follow_store(now);
        stamps::renew(&self.store, &mut token, &kinds);
        stamps::note_doubt(&self.store, &mut token, is_vouched);
        let (marks, floors) = self.refine_urgent(token.clone(), floors);
        let posts = (&self.urgent.board, &mut self.dead_marks);
        let mut subscription = Subscription::new(now, &self.store, posts, &kinds, &marks, floors);
        subscription.settle_debts(&mut self.store, &mut token);
        if starts_now {
            subscription.skip_posts();
        } else if has_cursor {
            subscription.serve_cursor();
        }
        let id = SubscriptionId(self.next_call().0);
        self.subscriptions.insert(id, subscription);
        Ok((id, token))
    }

    /// Gives a subscriber's time-sensitive values from before an upgrade the versions under which they have survived it.
    fn refine_urgent(&self, mut token: Token, mut floors: Vec<Floor>) -> (Token, Vec<Floor>) {
        let marks =
            token.0.iter_mut().filter(|(key, mark)| !MarkMeaning::of(&self.schema, key, mark).is_stamp());
        let marks = marks.map(|((kind, ..), mark)| (*kind, &mut mark.version));
        for (kind, version) in marks.chain(floors.iter_mut().map(|floor| (floor.kind, &mut floor.version))) {
            if self.schema.is_urgent_latest(kind) {
                *version = refined(*version);
            }
        }
        (token, floors)
    }

    /// Has teammates asked about a mark whose boot is not known here, or that shows a longer past of this node.
    fn seek_mark(&mut self, place: RecordId, is_vouched: bool) {
        let is_news = match place.origin == self.store.me {
            true => place.boot != self.store.boot,
            false => self.store.find(&place.into()).is_none(),
        };
        if is_news && self.schema.is_bulk(place.kind) {
            self.store.seek_vouched(place, is_vouched);
        }
    }

    /// The subscription's next event. After a `None`, [`Notice::Readable`] says when to ask again.
    pub fn next_event(&mut self, now: Time, subscription: SubscriptionId) -> Option<Event> {
        let mut deferred = Deferred::default();
        self.next_event_deferring(now, subscription, &mut deferred).map(|event| deferred.fill_event(event))
    }

    /// The same, but a payload that is slow to inflate is left in `deferred`.
    pub fn next_event_deferring(
        &mut self,
        now: Time,
        subscription: SubscriptionId,
        deferred: &mut Deferred,
    ) -> Option<Event> {
        let posts = (&self.urgent.board, &mut self.dead_marks);
        self.subscriptions.get_mut(&subscription)?.next(now, &mut self.store, posts, deferred)
    }

    /// A subscription's next event of a time-sensitive type.
    pub fn next_urgent_event(&mut self, now: Time, subscription: SubscriptionId) -> Option<Event> {
        let posts = (&self.urgent.board, &mut self.dead_marks);
        self.subscriptions.get_mut(&subscription)?.next_post(now, &self.schema, posts)
    }

    /// Whether a subscription that has no next event still owes records that damage or a failing disk withholds.
    pub fn is_stalled(&self, subscription: SubscriptionId) -> bool {
        self.subscriptions.get(&subscription).is_some_and(|subscription| subscription.runs().is_stalled())
    }

    /// Refuses a subscription that has no next event because its token may or may not have passed that.
    pub fn check_subscription(&self, subscription: SubscriptionId) -> Result<(), Refusal> {
        match self.subscriptions.get(&subscription).and_then(|it| it.runs().undecidable()) {
            Some((kind, origin)) => Err(Refusal::Invalid(format!(
                "every disk that knew this token's place in {:?} of {:?} has been lost or put back, so nobody can tell which \
                 records it has passed. Subscribe without it, or delete its cursor, and know the records by their ids",
                self.schema[kind].name,
                self.schema.team.nodes[origin.index()]
            ))),
            None => Ok(()),
        }
    }

    /// Has pruning take a subscription's events for read only once a later checkpoint is passed. Call it before the first.
    pub fn expect_checkpoints(&mut self, subscription: SubscriptionId) {
        self.subscriptions.get_mut(&subscription).into_iter().for_each(Subscription::expect_checkpoints);
    }

    /// Numbers the place after the events that have been read.
    pub fn set_checkpoint(&mut self, subscription: SubscriptionId) -> u64 {
        self.subscriptions.get_mut(&subscription).map_or(0, Subscription::set_checkpoint)
    }

    /// Whether key or mission-critical records have been read for a subscription since its last checkpoint.
    pub fn needs_checkpoint(&self, subscription: SubscriptionId) -> bool {
        self.subscriptions.get(&subscription).is_some_and(Subscription::needs_checkpoint)
    }

    /// Notes that the application has had the events before a checkpoint.
    pub fn pass_checkpoint(&mut self, subscription: SubscriptionId, number: u64) {
        self.subscriptions.get_mut(&subscription).into_iter().for_each(|it| it.pass_checkpoint(number));
    }

    /// Closes a subscription.
    pub fn unsubscribe(&mut self, subscription: SubscriptionId) {
        self.subscriptions.remove(&subscription);
    }

    /// Moves a named cursor to `token`, or deletes it. Answered by [`Notice::CursorSaved`].
    pub fn set_cursor(&mut self, now: Time, name: &str, token: Option<&Token>) -> Result<CallId, Refusal> {
        check_cursor_name(name)?;
        match token {
            Some(token) => self.move_cursor(now, name, token)?,
            None => cursors::delete(&mut self.store, name),
        }
        let call = self.next_call();
        self.commits.tell_after(now, Notice::CursorSaved(call));
        Ok(call)
    }

    /// Adds to a [`set_cursor`](Self::set_cursor) that has just been made the token's marks of a type that the team file
    /// lacks. They move the cursor when that is back.
    pub fn defer_marks(&mut self, name: &str, type_name: &str, marks: &[(NodeId, BootId, Mark)]) {
        cursors::defer(&mut self.store, name, type_name, marks);
    }

    pub(super) fn apply_deferred_marks(&mut self, now: Time) {
        for name in cursors::names(&self.store) {
            for token in cursors::take_deferred(&mut self.store, &name) {
                if let Err(refusal) = self.move_cursor(now, &name, &token) {
                    tracing::warn!(name, %refusal, "an acknowledgement from a start without its type is dropped");
                }
            }
        }
    }

    fn move_cursor(&mut self, now: Time, name: &str, token: &Token) -> Result<(), Refusal> {
        self.check_token(token)?;
        let token = stamps::with_doubts_of(&self.store, token, &cursors::load(&self.store, name).1);
        cursors::save(&mut self.store, name, &[], &token);
        cursors::drop_dead(now, &mut self.store, name, &token, (&self.urgent.board, &mut self.dead_marks));
        self.hindmost.note(&self.store, name);
        Ok(())
    }
}

/// What applications are told of a key's tombstone.
pub(super) fn deletion(store: &Store, key: &str, Current { run, end, version, .. }: Current) -> Deletion {
    Deletion { id: store[run].id_at(end), key: key.to_owned(), version: version.number() }
}

fn check_cursor_name(name: &str) -> Result<(), Refusal> {
    if name == cursors::CLAIMS {
        return Err(Refusal::Invalid("a cursor needs a name".into()));
    }
    check_name("a cursor's name", name)
}
