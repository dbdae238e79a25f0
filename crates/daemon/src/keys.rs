//! The key files of a node's or a team's directory.
//!
//! Invariants:
//! - Whenever the power fails, the directory still has the key that it had, until the change is ended.
//! - A directory never takes a key back that it has revoked.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Result, anyhow, bail, ensure};
use rille_types::{NodeDir, TeamKey, TeamKeys};
use sha2::{Digest, Sha256};

use crate::directory::{OWNER_ONLY, read_optional_text, read_text, remove_file, replace_file};

/// Draws a team's key from the system's random source.
pub fn new_key() -> Result<TeamKey> {
    let mut key = [0; 32];
    getrandom::fill(&mut key).map_err(|error| anyhow!("the system gave no random bytes: {error}"))?;
    Ok(TeamKey(key))
}

/// Reads a key file.
pub fn read_key(path: &Path) -> Result<TeamKey> {
    let mut key = [0; 32];
    if hex::decode_to_slice(read_text(path)?.trim(), &mut key).is_err() {
        bail!("{} is not 64 hexadecimal digits\n  fix: copy the team's key file again", path.display());
    }
    if fs::metadata(path)?.permissions().mode() & 0o077 != 0 {
        tracing::warn!("other users can read the team's key: run chmod 600 on {}", path.display());
    }
    Ok(TeamKey(key))
}

/// Reads a directory's keys, without an old one that it has given up.
pub fn read_keys(dir: &NodeDir) -> Result<TeamKeys> {
    let (current, old, revoked) = (read_key(&dir.key_file())?, dir.old_key_file(), Revoked::read(dir)?);
    let old = old.exists().then(|| read_key(&old)).transpose()?;
    Ok(TeamKeys { old: old.filter(|old| *old != current && !revoked.contains(old)), current })
}

/// The same for a node that is to speak them.
pub(crate) fn read_unrevoked_keys(dir: &NodeDir) -> Result<TeamKeys> {
    let keys = read_keys(dir)?;
    ensure!(
        !Revoked::read(dir)?.contains(&keys.current),
        "{} is a key that this directory has given up, so it may be in other hands\n  fix: copy the team's present team.key there",
        dir.key_file().display()
    );
    Ok(keys)
}

/// Writes a directory's keys, so that only its owner can read them.
pub fn write_keys(dir: &NodeDir, keys: &TeamKeys) -> Result<()> {
    let revoked = Revoked::read(dir)?;
    ensure!(
        !keys.old.iter().chain([&keys.current]).any(|key| revoked.contains(key)),
        "{} has given that key up, so it may be in other hands\n  fix: use the team's present team.key",
        dir.path().display()
    );
    let write = |path: &Path, key: &TeamKey| replace_file(path, hex::encode(key.0) + "\n", OWNER_ONLY);
    keys.old.iter().try_for_each(|old| write(&dir.old_key_file(), old))?;
    write(&dir.key_file(), &keys.current)?;
    if keys.old.is_none() { remove_file(&dir.old_key_file()) } else { Ok(()) }
}

/// Ends the change of a directory's key, also on a full disk.
pub fn revoke_old_key(dir: &NodeDir, keys: &TeamKeys) -> Result<()> {
    let (revoked, path) = (Revoked::read(dir)?, dir.revoked_keys_file());
    let list = || {
        keys.old
            .iter()
            .try_for_each(|old| replace_file(&path, format!("{}{}\n", revoked.0, hash(old)), OWNER_ONLY))
    };
    let listed = list();
    remove_file(&dir.old_key_file())?;
    // The removal has freed a block.
    if let Err(error) = listed.or_else(|_| list()) {
        tracing::warn!("the old key is gone, but nothing here will refuse it if it is put back: {error:#}");
    }
    Ok(())
}

/// The keys that a directory has given up.
pub struct Revoked(String);

impl Revoked {
    /// Reads a directory's list.
    pub fn read(dir: &NodeDir) -> Result<Self> {
        read_optional_text(&dir.revoked_keys_file()).map(Self)
    }

    /// Whether `key` is one of them.
    pub fn contains(&self, key: &TeamKey) -> bool {
        self.0.contains(&hash(key))
    }
}

fn hash(key: &TeamKey) -> String {
    hex::encode(Sha256::digest(key.0))
}
