//! Keeping a grant and the closing of its name apart.
//!
//! A roster may be chosen long after it was proposed, so what its proposer has seen must stay true. The closer
//! therefore gives *notice* of the prefix before the barrier by which it looks for held tasks. Voters repeat a notice
//! at once, and nobody who knows of one proposes a grant there until the next roster.
//!
//! The barrier and a claim's promises have a voter in common. If that promised first, the closer finds the claim's
//! round. Otherwise the claimant finds the notice, and has a next roster chosen: the closer's, or one that ends the notice.

use std::collections::BTreeSet;
use std::mem::take;

use crate::Output;
use crate::saved::Key;
use crate::wire::Item;

/// How far one call has come with its notice.
#[derive(Clone, Debug, Default, Hash)]
pub struct OwnNotice {
    pub is_given: bool,
    /// How many of its notices claims have ended, and how many barriers it still leaves to those.
    lost: u32,
    barriers_left: u32,
}

impl OwnNotice {
    /// Takes note of a roster that has changed nothing. Each such loss adds a barrier, so a claim and a close cannot undo each other for ever.
    pub fn lose(&mut self) {
        self.lost += u32::from(take(&mut self.is_given));
        self.barriers_left = self.lost;
    }

    /// Counts a barrier that has found no task held, and tells whether to give notice now.
    pub fn take_turn(&mut self) -> bool {
        self.is_given = self.barriers_left == 0;
        self.barriers_left = self.barriers_left.saturating_sub(1);
        self.is_given
    }
}

/// The prefixes that may be closed by the roster that follows one.
#[derive(Clone, Debug, Default, Hash)]
pub struct Notices {
    roster: u32,
    prefixes: BTreeSet<String>,
    unsaid: BTreeSet<String>,
    is_unsaved: bool,
}

impl Notices {
    pub fn restore(&mut self, (roster, prefixes): (u32, BTreeSet<String>)) {
        (self.roster, self.prefixes) = (roster, prefixes);
    }

    /// Ends those of any other roster.
    pub fn enter(&mut self, roster: u32) {
        if roster != self.roster {
            let is_unsaved = self.is_unsaved || !self.prefixes.is_empty();
            *self = Self { roster, is_unsaved, ..Self::default() };
        }
    }

    /// This node says it even if a teammate has, since its barrier vouches only for its own chain.
    pub fn give(&mut self, prefix: &str) {
        self.is_unsaved |= self.prefixes.insert(prefix.into());
        self.unsaid.insert(prefix.into());
    }

    pub fn hear(&mut self, roster: u32, prefix: &str) {
        if roster == self.roster && !self.prefixes.contains(prefix) {
            self.give(prefix);
        }
    }

    pub fn cover(&self, task: &str) -> bool {
        self.prefixes.iter().any(|prefix| task.starts_with(prefix))
    }

    /// A notice is said in the same step in which it is saved, so a saved one needs no saying.
    pub fn say(&mut self, snapshot: bool, items: &mut Vec<Item>) {
        let unsaid = take(&mut self.unsaid);
        let said = if snapshot { &self.prefixes } else { &unsaid };
        items.extend(said.iter().map(|prefix| Item::Notice(self.roster, prefix.clone())));
    }

    pub fn save(&mut self, outputs: &mut impl Extend<Output>) {
        if take(&mut self.is_unsaved) {
            outputs.extend([match self.prefixes.is_empty() {
                true => Key::Notices.remove(),
                false => Key::Notices.save(&(self.roster, &self.prefixes)),
            }]);
        }
    }
}
