//! Verifies the folder `files/`, whether or not its node runs.

use std::io;

use anyhow::{Context, Result};
use rille_types::NodeDir;
use sha2::{Digest, Sha256};

use super::notes::{Stage, id_text};
use super::shelf::{Saved, Shelf, decode};

/// The id of each file whose state or whole copy fails its checksum, with its name if that is known. It changes nothing.
pub fn damaged_files(dir: &NodeDir) -> Result<Vec<(String, Option<String>)>> {
    let (shelf, mut damaged) = (Shelf(dir.files()), Vec::new());
    let unreadable = || format!("cannot read {}", dir.files().display());
    for id in shelf.ids().with_context(unreadable)? {
        let Some((state, bytes)) = shelf.open_with_state(id).with_context(unreadable)? else { continue };
        let manifest = match decode(&state, bytes.is_some()) {
            Some(Saved::Outgoing(file)) if file.is_emptied && bytes.is_some() => continue,
            Some(Saved::Outgoing(file)) if !file.is_cancelled => file.manifest,
            Some(Saved::Incoming(file)) if file.stage == Stage::Whole && bytes.is_some() => file.manifest,
            Some(_) => continue,
            None => {
                damaged.push((id_text(id), None));
                continue;
            }
        };
        let mut checksum = Sha256::new();
        let size =
            bytes.map(|mut file| io::copy(&mut file, &mut checksum)).transpose().with_context(unreadable)?;
        if size.is_none() || checksum.finalize()[..] != manifest.sha256 {
            damaged.push((id_text(id), Some(manifest.name)));
        }
    }
    Ok(damaged)
}
