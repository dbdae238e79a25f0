//! Whose a state directory is, so that it follows a node whose own directory moves.
//!
//! Names prove nothing, as another team on the host may have the same. Boots are random, so one that both know does.
//! So does the team's key, which is all that a node on a new disk has.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use rille_client::{Client, Error, Start, proto};
use rille_types::NodeDir;
use sha2::{Digest, Sha256};
use tokio::time::{sleep, timeout};

use crate::routes::Route;
use crate::state::{State, StateFile};

/// How often the note is brought up to date.
const PERIOD: Duration = Duration::from_secs(5);
/// How long that waits for the node.
const PATIENCE: Duration = Duration::from_secs(1);

pub struct Owner {
    client: Client,
    kinds: BTreeSet<String>,
    node: NodeDir,
    /// Whether the node has another key than the last run's, and none of its records.
    pub has_new_team: bool,
    file: StateFile,
    noted: RefCell<BTreeSet<u64>>,
}

impl Owner {
    /// If `state` has no directory yet, it gets that which the node had at another path.
    pub async fn claim(client: &Client, node: NodeDir, routes: &[Route], state: &State) -> Result<Self> {
        let kinds =
            routes.iter().filter(|route| !route.is_guessed()).map(|route| route.kind.clone()).collect();
        let mut owner = Self {
            client: client.clone(),
            kinds,
            node,
            has_new_team: false,
            file: file(state),
            noted: RefCell::default(),
        };
        for other in state.namesakes() {
            if !state.path().exists() && !owner.boots().await?.is_disjoint(&file(&other).load()) {
                state.take_over(&other)?;
            } else if other.has_idle_spool() {
                tracing::warn!(
                    "messages of a node with this name wait in {}, and nothing shows that it was this node; if it was, stop \
                     the bridge and put that directory in the place of {}",
                    other.path().display(),
                    state.path().display()
                );
            }
        }
        let noted: BTreeSet<u64> = owner.file.load();
        owner.has_new_team =
            key_hash(&owner.node).is_some() && !noted.is_empty() && owner.boots().await?.is_disjoint(&noted);
        Ok(owner)
    }

    /// Never returns.
    pub async fn keep_noted(&self) {
        loop {
            self.note().await;
            sleep(PERIOD).await;
        }
    }

    pub async fn note(&self) {
        if let Ok(Ok(boots)) = timeout(PATIENCE, self.boots()).await
            && !boots.is_subset(&self.noted.borrow())
        {
            self.file.store(&boots).await;
            self.noted.replace(boots);
        }
    }

    /// Those in which the records of the bridged types were written, and the hash of the key.
    async fn boots(&self) -> Result<BTreeSet<u64>, Error> {
        if self.kinds.is_empty() {
            return Ok(key_hash(&self.node).into_iter().collect());
        }
        let events = self.client.replay(&self.kinds, Start::Now).await?;
        let marks = proto::Token::from(events.token()).marks;
        // The others are the node's own notes.
        Ok(marks
            .iter()
            .filter(|mark| mark.boot > 0 && mark.seq > 0)
            .map(|mark| mark.boot)
            .chain(key_hash(&self.node))
            .collect())
    }
}

/// There is none if the bridge's user may not read the key.
fn key_hash(node: &NodeDir) -> Option<u64> {
    let mut digits = std::fs::read(node.key_file()).ok()?.to_ascii_lowercase();
    digits.retain(u8::is_ascii_hexdigit);
    Sha256::digest(digits).first_chunk().copied().map(u64::from_le_bytes)
}

fn file(state: &State) -> StateFile {
    state.file("/node", "boots")
}
