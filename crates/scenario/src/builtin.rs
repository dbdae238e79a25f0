//! Finds a scenario: in a file, or among those that come with the program.

use std::io;
use std::path::{Path, PathBuf};

use rille_types::{FileError, read_text_file};

use crate::Scenario;

/// Room for a topology that a program has written out for every second of a shift.
const MAX_FILE_BYTES: u64 = 64 << 20;

macro_rules! embed {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../scenarios/", $name, ".toml")))),*]
    };
}

const BUILTIN: &[(&str, &str)] = embed!(
    "access-point",
    "backlog",
    "cellular",
    "chain-wifi",
    "chatter",
    "demo",
    "fading",
    "faint",
    "faint-control",
    "full-budgets",
    "havoc",
    "jitter",
    "kestrel",
    "kestrel-short",
    "kestrel-unicast",
    "kestrel-wifi",
    "laggy",
    "old-warnings",
    "orchard",
    "overload",
    "pasture",
    "patchy",
    "patchy-short",
    "patchy-wifi",
    "platoon",
    "quarry",
    "quarry-wifi",
    "reunion",
    "ridge",
    "routed-mesh",
    "star-unicast",
    "star-wifi",
    "survey",
    "survey-tube",
    "three-lost",
    "throng",
    "tube",
    "tube-short",
    "tube-to-landers",
    "tube-wifi",
    "unicast",
    "wants",
    "wants-tube",
    "weak"
);

/// The names of the scenarios that come with the program.
pub fn builtin_names() -> Vec<&'static str> {
    BUILTIN.iter().map(|(name, _)| *name).collect()
}

/// Why a scenario could not be loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// There is no such file, and no built-in scenario of that name.
    #[error("there is no scenario {}. These need no file: {}", .0.display(), builtin_names().join(", "))]
    Missing(PathBuf),
    /// The file could not be read.
    #[error("cannot read the scenario {}: {cause}", path.display())]
    Unreadable {
        /// What was asked for.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The file is wrong.
    #[error("{}: {cause}", path.display())]
    Invalid {
        /// The file.
        path: PathBuf,
        /// Where, and why.
        cause: FileError,
    },
}

impl Scenario {
    /// Reads the file at `path`. If there is none, a bare name such as `kestrel` gives a built-in scenario.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, LoadError> {
        let path = path.as_ref();
        let text = match BUILTIN.iter().find(|(name, _)| Path::new(name) == path && !path.is_file()) {
            Some((_, text)) => (*text).to_owned(),
            None => read_text_file(path, MAX_FILE_BYTES).map_err(|cause| match cause.kind() {
                io::ErrorKind::NotFound => LoadError::Missing(path.to_owned()),
                _ => LoadError::Unreadable { path: path.to_owned(), cause },
            })?,
        };
        Self::parse(&text).map_err(|cause| LoadError::Invalid { path: path.to_owned(), cause })
    }
}
