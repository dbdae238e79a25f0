//! Asking the team to send some values first.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rille_types::Version;
use tonic::Response;

use crate::connection::{Repeat, check_size, receive};
use crate::floors::{KEYS_IN_REQUEST, retain_under};
use crate::plain::Streaming;
use crate::proto::{self, WantRequest};
use crate::{Client, Deletion, Event, Record, RecordId, Result};

/// A write of a key: what a wanted one has come to be, or a [conflict](crate::Value::conflict).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// A value.
    Value(Record),
    /// It has been deleted. A want gives the deletion of a prefix once for all its keys.
    Deletion(Deletion),
}

impl Change {
    /// The key.
    pub fn key(&self) -> &str {
        let (Self::Value(Record { key, .. }) | Self::Deletion(Deletion { key, .. })) = self;
        key
    }
}

impl From<Change> for Event {
    fn from(change: Change) -> Self {
        match change {
            Change::Value(record) => Self::Record(record),
            Change::Deletion(deletion) => Self::Deletion(deletion),
        }
    }
}

impl Client {
    /// Has the team send the values of `keys` first, in that order, until the [`Want`] is dropped.
    ///
    /// The type must be `latest`, and not time-sensitive. A node may want 256 keys and prefixes at once, in 4 KiB.
    pub async fn want(&self, kind: &str, keys: impl IntoIterator<Item: Into<String>>) -> Result<Want> {
        self.want_all(kind, keys.into_iter().map(Into::into).collect(), Vec::new()).await
    }

    /// The same for the keys that start with `prefix`. Their newest value comes first.
    pub async fn want_prefix(&self, kind: &str, prefix: &str) -> Result<Want> {
        self.want_all(kind, Vec::new(), vec![prefix.into()]).await
    }

    /// The same for `keys`, and after those for the keys that start with any of `prefixes`.
    pub async fn want_all(&self, kind: &str, keys: Vec<String>, prefixes: Vec<String>) -> Result<Want> {
        let request = WantRequest { kind: kind.into(), keys, prefixes, floors: Vec::new() };
        let (stream, received, given) = Default::default();
        let mut want = Want { client: self.separate(), request, stream, received, given };
        want.open().await?;
        want.client.connection.patience = Duration::MAX;
        Ok(want)
    }

    /// Wants one key until it has a value whose version is above `newer_than`. With 0, any value will do.
    ///
    /// Nothing can show that a key does not exist, so give this a timeout.
    pub async fn fetch(&self, kind: &str, key: &str, newer_than: u64) -> Result<Record> {
        let mut want = self.want_all(kind, vec![key.into()], Vec::new()).await?;
        // The copy of a coarse value has a higher number, and is no newer.
        let is_newer = |version| Version::from(version).refined() > Version::from(newer_than).refined();
        loop {
            match want.next().await? {
                Change::Value(record) if is_newer(record.version) => return Ok(record),
                _ => {}
            }
        }
    }
}

/// An open want. It waits out any restart of the node, and asks again while [`next`](Self::next) is being called.
#[derive(Debug)]
pub struct Want {
    /// Has a connection of its own.
    client: Client,
    request: WantRequest,
    /// `None` from the node's going away until it is back.
    stream: Option<Streaming<proto::Values>>,
    received: VecDeque<Change>,
    /// The version and origin that each key was last given with, and whether deleted. A node that has restarted sends them again.
    given: BTreeMap<String, (u64, String, bool)>,
}

impl Want {
    /// The next value or deletion: first those that the node holds, and then each change. Cancelling this call loses nothing.
    pub async fn next(&mut self) -> Result<Change> {
        loop {
            if let Some(change) = self.received.pop_front() {
                if self.is_news(&change) {
                    return Ok(change);
                }
            } else if self.stream.is_none() {
                self.open().await?;
            } else if let Some(proto::Values { records, deletions, .. }) = receive(&mut self.stream).await? {
                let values = records.into_iter().map(|record| record.try_into().map(Change::Value));
                let deletions =
                    deletions.into_iter().map(|deletion| deletion.try_into().map(Change::Deletion));
                self.received = values.chain(deletions).collect::<Result<_>>()?;
            } else {
                self.stream = None;
            }
        }
    }

    /// Applies the client's floors, and raises them.
    fn is_news(&mut self, change: &Change) -> bool {
        let (Change::Value(Record { id, key, version, .. })
        | Change::Deletion(Deletion { id, key, version, .. })) = change;
        let (RecordId { kind, origin, .. }, mut floors) = (id, self.client.floors());
        if let Change::Deletion(deletion @ Deletion { is_prefix: true, .. }) = change {
            floors.note_deletion(kind, &deletion.stored_key(), origin, *version);
            retain_under(&mut self.given, key, |given| given.0 >= *version);
            let rank = (*version, origin.clone(), true);
            return self.given.insert(deletion.stored_key(), rank.clone()) != Some(rank);
        }
        if floors.highest(kind, key) > *version || !floors.raise(kind, key, origin, *version) {
            return false;
        } else if matches!(change, Change::Deletion(_)) {
            floors.note_deletion(kind, key, origin, *version);
        }
        let rank = (*version, origin.clone(), matches!(change, Change::Deletion(_)));
        self.given.insert(key.clone(), rank.clone()) != Some(rank)
    }

    async fn open(&mut self) -> Result<()> {
        check_size(&self.request)?;
        let request = &WantRequest { floors: self.floors_to_present(), ..self.request.clone() };
        let open = self.client.connection.call(Repeat::Safe, |mut node| async move {
            let mut stream = node.want(request.clone()).await?.into_inner();
            stream.message().await?.ok_or_else(|| tonic::Status::unavailable("it is stopping"))?;
            Ok(Response::new(stream))
        });
        self.stream = Some(open.await?);
        Ok(())
    }

    /// A bounded share of the floors. `is_news` applies all of them.
    fn floors_to_present(&self) -> Vec<proto::Floor> {
        let (WantRequest { kind, keys, prefixes, .. }, floors) = (&self.request, self.client.floors());
        let of_keys = keys.iter().flat_map(|key| floors.of_key(kind, key));
        let of_prefixes =
            prefixes.iter().flat_map(|prefix| floors.of_page(kind, prefix, "", KEYS_IN_REQUEST).0);
        of_keys.chain(of_prefixes).take(KEYS_IN_REQUEST).collect()
    }
}
