//! Makes a file's damaged state anew from its manifest, since its bytes may be the only copy.

use anyhow::Result;

use super::notes::{FileId, Source};
use super::worker::Worker;

impl Worker {
    /// Does nothing unless the file's state is damaged and its manifest is here.
    pub fn repair(&mut self, id: FileId) -> Result<()> {
        let Some((manifest, source)) = self.catalog.manifests.get(&id).filter(|_| self.damaged.contains(&id))
        else {
            return Ok(());
        };
        match (self.shelf.has_bytes(id)?, manifest.origin == self.catalog.me) {
            (true, true) if *source == Source::Kept => {
                self.sender.add(&self.catalog, &self.shelf, id, manifest.clone())?
            }
            (true, false) => {
                // Nothing tells any longer whether a program has had a later file of its name.
                let is_superseded =
                    self.in_order(self.ids_named(&manifest.kind, &manifest.name)).last() != Some(&id);
                self.receiver.check_again(id, manifest, is_superseded);
            }
            _ => self.shelf.remove_all(id)?,
        }
        self.damaged.remove(&id);
        Ok(())
    }
}
