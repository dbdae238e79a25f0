//! Verifies the folder `files/` of a stopped node.

use anyhow::{Context, Result};
use rille_types::NodeDir;

use super::notes::{Stage, id_text};
use super::shelf::{Saved, Shelf};

/// The id of each file whose state or whole copy fails its checksum, with its name if that is known. It changes nothing.
pub fn damaged_files(dir: &NodeDir) -> Result<Vec<(String, Option<String>)>> {
    let (shelf, mut damaged) = (Shelf(dir.files()), Vec::new());
    let unreadable = || format!("cannot read {}", dir.files().display());
    for id in shelf.ids().with_context(unreadable)? {
        if !shelf.has_state(id)? {
            continue;
        }
        let manifest = match shelf.state(id).with_context(unreadable)? {
            Some(Saved::Outgoing(file)) if !file.is_cancelled => file.manifest,
            Some(Saved::Incoming(file)) if file.stage == Stage::Whole && shelf.has_bytes(id)? => {
                file.manifest
            }
            Some(_) => continue,
            None => {
                damaged.push((id_text(id), None));
                continue;
            }
        };
        if !shelf.has_bytes(id)? || shelf.checksum(id).with_context(unreadable)? != manifest.sha256 {
            damaged.push((id_text(id), Some(manifest.name)));
        }
    }
    Ok(damaged)
}
