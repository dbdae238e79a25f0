//! Finds how far all named cursors have come, in steps of bounded work.
//!
//! Invariant: the result lies beyond no cursor's place in any run. A cursor only moves on, so an old result will do, once
//! the cursors that have changed since are counted in.

use rille_store::Store;

use super::checkpoints::RunProgress;
use super::cursors;

/// How many marks one step places, give or take a cursor. A cursor counts as so many beside its own.
const STEP_MARKS: usize = 10_000;
const CURSOR_MARKS: usize = 10;

#[derive(Default)]
pub struct Hindmost {
    /// The result of the last round over all cursors, if that has taken several steps.
    known: Option<RunProgress>,
    /// The round that is under way, and the name with which it goes on.
    round: Option<(RunProgress, String)>,
}

impl Hindmost {
    /// Call it after a cursor has been saved. It may be new, or have a new type.
    pub fn note(&mut self, store: &Store, name: &str) {
        if self.known.is_some() || self.round.is_some() {
            let (place, _) = cursors::place(store, name);
            let results = self.known.iter_mut().chain(self.round.iter_mut().map(|(least, _)| least));
            results.for_each(|least| least.lower_to(store, &place));
        }
    }

    /// Takes a step. `None` until a first round has ended.
    pub fn find(&mut self, store: &Store) -> Option<RunProgress> {
        let (mut least, from) = self.round.take().unwrap_or_default();
        let mut marks = 0;
        for name in cursors::names(store).into_iter().filter(|name| *name >= from) {
            if marks >= STEP_MARKS {
                self.round = Some((least, name));
                return self.known.clone();
            }
            let (place, count) = cursors::place(store, &name);
            least.lower_to(store, &place);
            marks += count + CURSOR_MARKS;
        }
        self.known = (!from.is_empty()).then(|| least.clone());
        Some(least)
    }
}
