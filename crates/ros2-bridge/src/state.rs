//! The little that the bridge remembers across its restarts, in files outside the node's directory.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use tokio::sync::Mutex;

/// The directory for one node's bridge.
pub struct State(PathBuf);

impl State {
    /// The bridges of several nodes may share `root`.
    pub fn new(root: Option<PathBuf>, node: &Path) -> Result<Self> {
        let root = root.or_else(|| Some(dirs::state_dir()?.join("rille-ros2")));
        let root = root.context("this user has no home directory, so name a directory with --state")?;
        let node = crc32fast::hash(node.canonicalize()?.as_os_str().as_bytes());
        Ok(Self(root.join(format!("{node:08x}"))))
    }

    /// `topic` is a ROS name, so it has no dots.
    pub fn file(&self, topic: &str, extension: &str) -> StateFile {
        let path = self.0.join(format!("{}.{extension}", topic[1..].replace('/', ".")));
        StateFile { path, writing: Arc::default() }
    }

    /// A file that means nothing once the topic has another type than `kind`.
    pub fn file_of_type(&self, topic: &str, kind: &str, extension: &str) -> StateFile {
        self.file(topic, &format!("{:08x}.{extension}", crc32fast::hash(kind.as_bytes())))
    }
}

/// One value. A fault of the file is logged, and stops no topic.
pub struct StateFile {
    path: PathBuf,
    /// A store that its caller has given up runs on, and must end before the next begins.
    writing: Arc<Mutex<()>>,
}

impl StateFile {
    pub fn load<T: DeserializeOwned + Default>(&self) -> T {
        let load = || match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
            bytes => anyhow::Ok(postcard::from_bytes(&bytes?)?),
        };
        load()
            .inspect_err(|cause| tracing::warn!("cannot read {}: {cause}", self.path.display()))
            .unwrap_or_default()
    }

    pub async fn store(&self, value: &impl Serialize) {
        let store = async {
            let (path, bytes) = (self.path.clone(), postcard::to_stdvec(value)?);
            let writing = self.writing.clone().lock_owned().await;
            tokio::task::spawn_blocking(move || {
                let _writing = writing;
                replace(&path, &bytes)
            })
            .await?
        };
        if let Err(cause) = store.await {
            tracing::warn!("cannot write {}, which --state can put elsewhere: {cause}", self.path.display());
        }
    }
}

fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    let directory = path.parent().context("it is in no directory")?;
    fs::create_dir_all(directory)?;
    let mut file = NamedTempFile::new_in(directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    Ok(File::open(directory)?.sync_all()?)
}
