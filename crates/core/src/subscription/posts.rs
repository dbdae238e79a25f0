//! A subscriber's place among the time-sensitive records on the board, which it reads in the order of their arrival.
//!
//! An `all` or `none` type has [marks of its boots](super::streams), and a `latest` type [marks of its keys](super::keys).

use rille_store::Store;
use rille_types::{Time, TypeId};
use rille_urgent::{Board, Post};
use rille_wire::schema::Schema;

use super::keys::KeyMarks;
use super::meaning::{MarkMeaning, select};
use super::stamps::has_travelled;
use super::streams::StreamCursor;
use super::{DeadMarks, Floors};
use crate::{Event, Token};

pub struct PostCursor {
    kinds: Vec<TypeId>,
    /// The next post to look at, and the first that came after the subscription began.
    next: u64,
    first_new: u64,
    streams: StreamCursor,
    keys: KeyMarks,
    /// The marks that version 0.4.0 gave for the boots of `latest` types, as presented and as the token still has them. Each
    /// is a floor for other boots.
    old_floors: Token,
    old_marks: Token,
}

impl super::Subscription {
    /// The next event of a time-sensitive type.
    pub fn next_post(
        &mut self,
        now: Time,
        schema: &Schema,
        posts: (&Board, &mut DeadMarks),
    ) -> Option<Event> {
        self.posts.next(now, schema, posts, &self.floors)
    }
}

impl PostCursor {
    pub fn new(
        now: Time,
        store: &Store,
        (board, dead): (&Board, &mut DeadMarks),
        kinds: Vec<TypeId>,
        token: &Token,
    ) -> Self {
        let (schema, mut marks) = (&store.schema, token.clone());
        marks.0.retain(|(kind, ..), _| kinds.contains(kind));
        let keys = KeyMarks::new(now, schema, board, &marks);
        let old_marks = select(schema, &marks, |it| matches!(it, MarkMeaning::OldBoot { .. }));
        let travelled = kinds.iter().copied().filter(|kind| has_travelled(store, token, *kind)).collect();
        let streams = StreamCursor::new(
            now,
            store.boot,
            dead,
            select(schema, &marks, |it| matches!(it, MarkMeaning::Record(_))),
            travelled,
        );
        Self {
            kinds,
            next: 0,
            first_new: board.next(),
            streams,
            keys,
            old_floors: old_marks.clone(),
            old_marks,
        }
    }

    /// Passes over the records that were here when the subscription began.
    pub fn skip_old(&mut self) {
        self.next = self.first_new;
    }

    pub fn has_news(&self, board: &Board) -> bool {
        board.next() > self.next && !self.kinds.is_empty()
    }

    /// The next record or gap. Of a `latest` type, only values that `floors` admit.
    pub fn next(
        &mut self,
        now: Time,
        schema: &Schema,
        (board, dead): (&Board, &mut DeadMarks),
        floors: &Floors,
    ) -> Option<Event> {
        for (number, post) in board.posts_from(self.next) {
            let kind = post.record.id.kind;
            let event = match () {
                () if !self.kinds.contains(&kind) || !post.lives(now) => None,
                () if !schema.is_urgent_latest(kind) => self.streams.next(now, board, dead, post),
                () if post.superseded && number < self.first_new => None,
                () => self.give_value(now, schema, floors, post),
            };
            if let Some(event) = event {
                let is_given = event.record.as_ref().is_some_and(|record| record.id == post.record.id);
                self.next = number + u64::from(is_given);
                return Some(event);
            }
        }
        self.next = board.next();
        self.streams.resume(now, board, dead)
    }

    fn give_value(&mut self, now: Time, schema: &Schema, floors: &Floors, post: &Post) -> Option<Event> {
        let (value, id) = (&post.record, post.record.id);
        if self.keys.has_passed(value)
            || self.old_floors.others(id.boot_key()).any(|(_, mark)| mark.version >= value.version)
            || !floors.admit(id.kind, id.origin, &value.key, value.version)
        {
            return None;
        }
        let (place, mut replaces) = self.keys.give(now, schema, post);
        let old =
            self.old_marks.0.extract_if(.., |&(kind, origin, _), _| (kind, origin) == (id.kind, id.origin));
        replaces.extend(old.map(|((.., boot), _)| boot));
        Some(Event::new(place, replaces, Some(value.clone())))
    }
}
