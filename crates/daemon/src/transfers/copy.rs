//! Reads the folder `files/` from another process than its node's.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};

use anyhow::Result;

use super::notes::{FileId, id_text};
use super::shelf::{STATE, Shelf};
use super::taken;

impl Shelf {
    /// A file's state, and its bytes if it has any, as they were at one moment. The bytes are those that the state speaks of, and
    /// perhaps more. `None` if it has no state.
    pub(super) fn open_with_state(&self, id: FileId) -> io::Result<Option<(Vec<u8>, Option<File>)>> {
        let state = || if_there(fs::read(self.state_path(id)));
        loop {
            let Some(before) = state()? else { return Ok(None) };
            let bytes = if_there(File::open(self.path(id)))?;
            if state()?.as_ref() == Some(&before) {
                return Ok(Some((before, bytes)));
            }
        }
    }

    /// Gives the name and the content of all that a copy of the folder needs.
    pub fn visit_files(&self, mut visit: impl FnMut(&str, &mut dyn Read) -> Result<()>) -> Result<()> {
        for id in self.ids()? {
            let Some((state, bytes)) = self.open_with_state(id)? else { continue };
            bytes.map_or(Ok(()), |mut file| visit(&id_text(id), &mut file))?;
            visit(&format!("{}.{STATE}", id_text(id)), &mut &state[..])?;
        }
        if_there(File::open(self.0.join(taken::FILE)))?
            .map_or(Ok(()), |mut file| visit(taken::FILE, &mut file))
    }

    /// The sum of its files' lengths.
    pub fn bytes(&self) -> io::Result<u64> {
        let entries = if_there(fs::read_dir(&self.0))?.into_iter().flatten().flatten();
        Ok(entries.flat_map(|entry| entry.metadata()).map(|found| found.len()).sum())
    }
}

fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
