//! Where things are in a node's directory.

use std::path::{Path, PathBuf};

/// The directory of one node. It holds all that the node needs, so it can be copied to the robot whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeDir(PathBuf);

impl NodeDir {
    /// The name of the team file.
    pub const TEAM_FILE: &str = "team.toml";
    /// The name of the file with the team's key.
    pub const KEY_FILE: &str = "team.key";
    /// The name of the applications' socket.
    pub const SOCKET: &str = "rille.sock";

    /// Does not look at the disk.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// The directory itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// This node's copy of the team file.
    pub fn team_file(&self) -> PathBuf {
        self.0.join(Self::TEAM_FILE)
    }

    /// The nodes that were added to the running team, if any were.
    pub fn newcomer_file(&self) -> PathBuf {
        self.0.join("newcomers.toml")
    }

    /// The revision of the team's settings that the node runs on, if the team has had one.
    pub fn revision_file(&self) -> PathBuf {
        self.0.join("revision.toml")
    }

    /// Present until the first start of a node that has been added to a running team.
    pub fn first_start_file(&self) -> PathBuf {
        self.0.join("first-start")
    }

    /// The changes to the directories above that the node has seen while it ran.
    pub fn above_file(&self) -> PathBuf {
        self.0.join("above")
    }

    /// What the log's files were like when the node last stopped cleanly.
    pub fn stopped_file(&self) -> PathBuf {
        self.0.join("stopped")
    }

    /// The team's key, as 64 hexadecimal digits.
    pub fn key_file(&self) -> PathBuf {
        self.0.join(Self::KEY_FILE)
    }

    /// The key before that, while it is being changed.
    pub fn old_key_file(&self) -> PathBuf {
        self.key_file().with_added_extension("old")
    }

    /// The SHA-256 of each key that was given up here, one in each line.
    pub fn revoked_keys_file(&self) -> PathBuf {
        self.key_file().with_added_extension("revoked")
    }

    /// One line that says which of the team's nodes this is.
    pub fn name_file(&self) -> PathBuf {
        self.0.join("node.name")
    }

    /// All that the node has stored. If this is missing or empty, the node starts as on a replaced disk.
    pub fn log(&self) -> PathBuf {
        self.0.join("log")
    }

    /// The files that are on their way, or have arrived and wait to be fetched.
    pub fn files(&self) -> PathBuf {
        self.0.join("files")
    }

    /// Where applications connect while the node runs.
    pub fn socket(&self) -> PathBuf {
        self.0.join(Self::SOCKET)
    }
}
