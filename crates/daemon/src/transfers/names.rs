//! Which of the teammates' files a name stands for.
//!
//! It is the last that was sent and not cancelled. A cancelled file that is whole has the name only if no other does.
//!
//! Invariant: once a program has been given a file, no earlier one has its name again, whatever becomes of the later one.

use std::collections::BTreeSet;

use anyhow::Result;
use rille_client::Transfer;
use rille_client::proto::transfer::State;
use tokio::task::coop::consume_budget;

use super::notes::{FileId, Place, name_hash, now_ms};
use super::worker::Worker;

impl Worker {
    /// Sets `superseded` in a list that has all files of its names, oldest first.
    pub fn find_superseded(&self, files: &mut [Transfer]) {
        let name = |file: &Transfer| (file.kind.clone(), file.name.clone());
        let is_cancelled = |file: &Transfer| self.is_cancelled(file.id);
        let files: Vec<_> = files.iter_mut().filter(|file| file.origin != self.catalog.me).collect();
        let uncancelled: BTreeSet<_> =
            files.iter().filter(|file| !is_cancelled(file)).map(|file| name(file)).collect();
        let place = |file: &Transfer| self.manifest(file.id).map(Place::of);
        let known: BTreeSet<_> =
            files.iter().filter(|file| self.is_taken(file)).map(|file| (name(file), place(file))).collect();
        // The list orders files better while it has the one that was taken.
        let is_before_forgotten = |file: &Transfer| {
            self.receiver.taken.last(name_hash(&file.kind, &file.name)).any(|last| {
                self.manifest(file.id).is_some_and(|it| last.is_after(Place::of(it)) && !it.follows(last))
                    && !known.contains(&(name(file), Some(last)))
            })
        };
        let mut passed = BTreeSet::new();
        for file in files.into_iter().rev() {
            let is_marked = self.receiver.files.get(&file.id).is_some_and(|it| it.is_superseded);
            let yields = is_cancelled(file) && uncancelled.contains(&name(file));
            file.superseded =
                is_marked || yields || passed.contains(&name(file)) || is_before_forgotten(file);
            if is_marked || self.is_taken(file) || file.state() == State::Whole && !yields {
                passed.insert(name(file));
            }
        }
    }

    /// Must succeed before a program gets any of a file.
    pub fn hand_over(&mut self, id: FileId) -> Result<()> {
        self.receiver.note_handed_over(&self.shelf, id);
        self.mark_superseded(id)
    }

    /// Saves which files of the same name as `id` have lost it for good, since the origin will forget the later one.
    pub fn mark_superseded(&mut self, id: FileId) -> Result<()> {
        let Some(named) = self.manifest(id) else { return Ok(()) };
        let files = self.list_all(self.ids_named(&named.kind, &named.name));
        let last_taken =
            files.iter().rposition(|file| file.origin != self.catalog.me && self.is_taken(file)).unwrap_or(0);
        files[..last_taken].iter().try_for_each(|file| self.receiver.supersede(&self.shelf, file.id))
    }

    /// Saves which files the notes show to have been taken, before those are forgotten. 0.7.0 saved none.
    pub async fn save_taken(&mut self) -> Result<()> {
        for (id, (file, _)) in self.catalog.manifests.iter() {
            if self.catalog.progress(*id, &self.catalog.me).is_some_and(|own| own.is_taken(file.size)) {
                self.receiver.taken.note(&self.shelf, file)?;
                consume_budget().await;
            }
        }
        Ok(())
    }

    /// Saves the times of those of these files that are ahead of the clock, before they are forgotten. Each review tries again.
    pub fn save_ahead(&mut self, ids: &[FileId]) {
        let (now_ms, files) = (now_ms(), ids.iter().filter_map(|id| self.catalog.manifests.get(id)));
        for (file, _) in files.filter(|(file, _)| file.sent_ms > now_ms && file.origin != self.catalog.me) {
            if self.receiver.taken.note_ahead(&self.shelf, file).is_err() {
                break;
            }
        }
    }

    /// Whether a program may have had it.
    pub fn is_taken(&self, file: &Transfer) -> bool {
        match self.receiver.files.get(&file.id) {
            Some(here) => here.is_handed_over,
            None => {
                self.catalog.progress(file.id, &self.catalog.me).is_some_and(|own| own.is_taken(file.size))
            }
        }
    }
}
