//! Subscriptions. Each is a place to read from, not a queue, so one that stops reading costs nothing.

mod breaks;
mod checkpoints;
pub mod cursors;
mod dead_marks;
mod early;
mod floors;
mod hindmost;
mod keys;
mod links;
mod marks;
pub mod meaning;
mod posts;
mod repeats;
mod runs;
pub mod stamps;
mod streams;

use rille_log::RunNo;
use rille_store::{Current, Store};
use rille_types::{Policy, Time, TypeId};
use rille_urgent::Board;

use self::checkpoints::{Checkpoints, RunProgress};
pub use self::dead_marks::DeadMarks;
pub use self::floors::Floors;
pub use self::hindmost::Hindmost;
use self::keys::KeyMarks;
pub use self::keys::mark_of_key;
pub use self::links::MAY_BE_REPLACED;
use self::posts::PostCursor;
pub use self::runs::RunCursor;
use crate::{Deferred, Event, Floor, Token};

pub struct Subscription {
    runs: RunCursor,
    posts: PostCursor,
    floors: Floors,
    /// For each origin, the highest version that the node had met when the subscription began.
    first_tops: Vec<u64>,
    /// Whether its reader waits to be told of more.
    dry: bool,
    /// Whether it has been dry since [`keeps_up`](Self::keeps_up) was last asked.
    was_dry: bool,
    /// If its client says what it has handed over.
    checkpoints: Option<Checkpoints>,
}

/// Who has had all that there was, at some time since the last pruning.
#[derive(Clone, Copy)]
pub struct KeepsUp {
    /// Whatever reads from the node.
    reader: bool,
    /// The application behind that.
    pub client: bool,
}

impl Subscription {
    pub fn new(
        now: Time,
        store: &Store,
        posts: (&Board, &mut DeadMarks),
        kinds: &[TypeId],
        token: &Token,
        floors: Vec<Floor>,
    ) -> Self {
        let (urgent_kinds, run_kinds): (Vec<_>, _) =
            kinds.iter().partition(|kind| store.schema.is_urgent(**kind));
        let mut subscription = Self {
            runs: RunCursor::new(store, run_kinds, token),
            posts: PostCursor::new(now, store, posts, urgent_kinds, token),
            floors: Floors::default(),
            first_tops: store.versions.tops().to_vec(),
            dry: false,
            was_dry: true,
            checkpoints: None,
        };
        for floor in floors {
            // A deletion that the token has passed may have made the subscriber drop a value that it has yet to pass.
            let deletion = store.tombstone(floor.kind, &floor.key);
            match deletion.is_some_and(|it| subscription.runs.passed(store, it.run) >= it.end) {
                true => subscription.floors.bar(floor),
                false => subscription.floors.present(floor),
            }
        }
        subscription
    }

    /// Whether it may have given a current value, or one that this has replaced.
    pub fn may_have_had(&self, store: &Store, value: Current) -> bool {
        self.first_tops[store[value.run].name.origin.index()] < value.version.refined()
            || self.runs.passed(store, value.run) >= value.end
    }

    /// Takes out of its first token the debts of values that are no longer owed.
    pub fn settle_debts(&mut self, store: &mut Store, token: &mut Token) {
        self.runs.settle_debts(store, &mut self.floors, token);
    }

    /// Withholds the values of a key that are below a version.
    pub fn bar(&mut self, floor: Floor) {
        self.floors.bar(floor);
    }

    /// The token of a subscriber that has read all that is here.
    pub fn token_of_all(
        now: Time,
        store: &mut Store,
        posts @ (board, _): (&Board, &DeadMarks),
        kinds: &[TypeId],
    ) -> Token {
        let run_kinds: Vec<_> = kinds.iter().copied().filter(|kind| !store.schema.is_urgent(*kind)).collect();
        let mut token = RunCursor::token_of_all(store, &run_kinds);
        streams::pass_present(&mut token, posts, kinds);
        for &kind in kinds.iter().filter(|kind| store.schema[**kind].policy == Policy::Latest) {
            KeyMarks::pass(&store.schema, &mut token, board.values(now, kind, ""));
        }
        token
    }

    pub fn runs(&self) -> &RunCursor {
        &self.runs
    }

    /// Call it once for each pruning.
    pub fn keeps_up(&mut self) -> KeepsUp {
        let reader = std::mem::replace(&mut self.was_dry, self.dry);
        KeepsUp { reader, client: self.checkpoints.as_mut().is_none_or(Checkpoints::keeps_up) && reader }
    }

    /// From where pruning must leave its records, if at all. `is_spared`: whether there is room for those who lag.
    pub fn kept_from(&self, keeps_up: KeepsUp, is_spared: bool) -> Option<RunProgress> {
        match &self.checkpoints {
            Some(behind) if !behind.are_passed() && (keeps_up.client || is_spared) => {
                Some(behind.progress.clone())
            }
            _ => (keeps_up.reader || is_spared).then(|| self.runs.progress()),
        }
    }

    pub fn expect_checkpoints(&mut self) {
        self.checkpoints = Some(Checkpoints::new(self.runs.progress()));
    }

    pub fn needs_checkpoint(&self) -> bool {
        self.checkpoints.as_ref().is_some_and(Checkpoints::lack_one)
    }

    pub fn set_checkpoint(&mut self) -> u64 {
        self.checkpoints.as_mut().map_or(0, |all| all.set(self.runs.progress(), self.dry))
    }

    pub fn pass_checkpoint(&mut self, number: u64) {
        self.checkpoints.iter_mut().for_each(|all| all.pass(number));
    }

    /// Passes over the time-sensitive records that are here already.
    pub fn skip_posts(&mut self) {
        self.posts.skip_old();
    }

    /// Keeps its token as short as a named cursor is.
    pub fn serve_cursor(&mut self) {
        self.runs.serve_cursor();
    }

    /// Notes what has changed. Returns whether the reader must be told.
    pub fn wake(&mut self, store: &Store, board: &Board, grown: &[RunNo]) -> bool {
        let news = grown.iter().filter(|no| self.runs.grown(store, **no)).count() > 0
            || self.runs.follow_queries(store)
            || self.posts.has_news(board);
        news && std::mem::take(&mut self.dry)
    }

    pub fn next(
        &mut self,
        now: Time,
        store: &mut Store,
        posts: (&Board, &mut DeadMarks),
        deferred: &mut Deferred,
    ) -> Option<Event> {
        let post = self.posts.next(now, &store.schema, posts, &self.floors);
        let event = post.or_else(|| {
            let event = self.runs.next(store, deferred, &mut self.floors)?;
            self.checkpoints.iter_mut().for_each(Checkpoints::note_event);
            Some(event)
        });
        self.dry = event.is_none();
        self.was_dry |= self.dry;
        event
    }
}
