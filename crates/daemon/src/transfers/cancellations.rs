//! Keeps the note of a cancelled file until its recipients have it.
//!
//! One that got only the note's deletion would go on giving the file by its name.

use std::collections::BTreeSet;

use rille_client::{Error, Receipt};
use rille_types::FILE_NOTES;
use tokio::task::JoinSet;

use super::catalog::Catalog;
use super::notes::{FileId, Manifest, id_text};

/// For so many files at once the recipients are waited for.
const MOST_WAITS: usize = 64;

#[derive(Default)]
pub struct Cancellations {
    /// Each gives its file, and whether all have the note.
    waits: JoinSet<(FileId, bool)>,
    awaited: BTreeSet<FileId>,
    told: BTreeSet<FileId>,
}

impl Cancellations {
    /// Whether each node that may have the file is known to have the note. If not, it starts to find out.
    pub async fn is_told(&mut self, catalog: &Catalog, id: FileId, file: &Manifest) -> bool {
        while let Some(ended) = self.waits.try_join_next() {
            let (id, is_told) = ended.expect("a wait neither panics nor is aborted");
            self.awaited.remove(&id);
            self.told.extend(is_told.then_some(id));
        }
        let nodes: Vec<_> = catalog.possible_holders(id, file).map(String::from).collect();
        if self.told.remove(&id) || nodes.is_empty() {
            return true;
        }
        if self.awaited.len() < MOST_WAITS
            && !self.awaited.contains(&id)
            && let Ok(notes) = catalog.client.get_each_origin(FILE_NOTES, &id_text(id)).await
            && let Some(note) = notes.records.into_iter().find(|note| note.id.origin == catalog.me)
        {
            let (client, receipt) =
                (catalog.client.clone(), Receipt { id: note.id, key: note.key, version: note.version });
            self.awaited.insert(id);
            self.waits.spawn(async move {
                for node in nodes {
                    // A relay gets no notes, and gives no file.
                    if !matches!(client.wait_received(&receipt, &node).await, Ok(_) | Err(Error::Invalid(_)))
                    {
                        return (id, false);
                    }
                }
                (id, true)
            });
        }
        false
    }
}
