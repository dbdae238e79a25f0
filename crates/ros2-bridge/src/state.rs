//! The little that the bridge remembers across its restarts, in files outside the node's directory.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rille_client::Status;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Mutex;

use crate::slots;

/// The directory for one node's bridge.
pub struct State(PathBuf);

impl State {
    /// The bridges of several nodes may share `root`, even if each has its node at the same path in a container.
    pub fn new(root: Option<PathBuf>, node: &Path, status: &Status) -> Result<Self> {
        let root = root.or_else(|| Some(dirs::state_dir()?.join("rille-ros2")));
        let root = root.context("this user has no home directory, so name a directory with --state")?;
        let path = crc32fast::hash(node.canonicalize()?.as_os_str().as_bytes());
        let [team, name] = [&status.team, &status.node].map(|it| crc32fast::hash(it.as_bytes()));
        // Version 0.6.0 named it after the path alone.
        let [own, former] =
            [format!("{path:08x}{team:08x}-{name:08x}"), format!("{path:08x}")].map(|it| Self(root.join(it)));
        if !own.0.exists() && former.0.exists() {
            own.take_over(&former)?;
        }
        Ok(own)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The directories of nodes with the same name at other paths or in other teams.
    pub fn namesakes(&self) -> Vec<Self> {
        let name = |path: &Path| Some(path.file_name()?.to_str()?.split_once('-')?.1.to_owned());
        let paths = self.0.parent().into_iter().flat_map(entries);
        paths.filter(|path| *path != self.0 && name(path) == name(&self.0)).map(Self).collect()
    }

    /// Whether it has spooled messages that no bridge is saving.
    pub fn has_idle_spool(&self) -> bool {
        let is_idle = |spool: &Path| File::open(spool).is_ok_and(|it| it.try_lock().is_ok());
        entries(&self.0).any(|it| has_entries(&it) && is_idle(&it))
    }

    pub fn take_over(&self, other: &Self) -> Result<()> {
        fs::rename(&other.0, &self.0).with_context(|| format!("cannot rename {}", other.0.display()))
    }

    /// `topic` is a ROS name, so it has no dots.
    pub fn file(&self, topic: &str, extension: &str) -> StateFile {
        let path = self.0.join(format!("{}.{extension}", topic[1..].replace('/', ".")));
        StateFile { path, writing: Arc::default(), is_failing: Cell::default() }
    }

    /// A file that means nothing once the topic has another type than `kind`.
    pub fn file_of_type(&self, topic: &str, kind: &str, extension: &str) -> StateFile {
        self.file(topic, &format!("{:08x}.{extension}", crc32fast::hash(kind.as_bytes())))
    }
}

pub fn has_entries(directory: &Path) -> bool {
    entries(directory).next().is_some()
}

fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}

/// One value. A fault of the file is logged, and stops no topic.
pub struct StateFile {
    path: PathBuf,
    /// A store that its caller has given up runs on, and must end before the next begins.
    writing: Arc<Mutex<()>>,
    is_failing: Cell<bool>,
}

impl StateFile {
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn load<T: DeserializeOwned + Default>(&self) -> T {
        self.find().unwrap_or_default()
    }

    pub fn find<T: DeserializeOwned>(&self) -> Option<T> {
        let load = || anyhow::Ok(slots::read(&self.path)?.map(|it| postcard::from_bytes(&it)).transpose()?);
        load()
            .inspect_err(|cause| tracing::warn!("cannot read {}: {cause}", self.path.display()))
            .unwrap_or_default()
    }

    pub fn remove(&self) {
        slots::remove(&self.path);
    }

    /// Whether the last [`store`](Self::store) has failed.
    pub fn is_failing(&self) -> bool {
        self.is_failing.get()
    }

    pub async fn store(&self, value: &impl Serialize) {
        let store = async {
            let (path, bytes) = (self.path.clone(), postcard::to_stdvec(value)?);
            let writing = self.writing.clone().lock_owned().await;
            tokio::task::spawn_blocking(move || {
                let _writing = writing;
                slots::write(&path, &bytes)
            })
            .await?
        };
        let outcome = store.await;
        if !self.is_failing.replace(outcome.is_err())
            && let Err(cause) = outcome
        {
            tracing::warn!("cannot write {}, which --state can put elsewhere: {cause}", self.path.display());
        }
    }
}

/// Makes it and its parents so that they outlast a power cut.
pub fn make_directory(directory: &Path) -> Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing = directory.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&directory)?;
    for parent in directory.ancestors().skip(1).take(missing) {
        File::open(parent)?.sync_all()?;
    }
    Ok(())
}
