//! Reading current values.

use std::time::Duration;

use crate::connection::Repeat;
use crate::floors::KEYS_IN_REQUEST;
use crate::proto::{self, GetRequest, ScanRequest};
use crate::{Change, Client, Deletion, Error, Policy, Record, Result};

/// The winning value of one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Value {
    /// `None` if the key has no value, or it has expired or been deleted.
    pub record: Option<Record>,
    /// A write that is later, and loses because of a disk fault, a power cut or a wrong clock. Write the key again to end that.
    pub conflict: Option<Change>,
    /// Whether the node has been level with a peer, for this type, since it booted, and knows of nothing that it lacks.
    pub in_step: bool,
    /// The teammates that it has been level with, the most recent first. Empty for a time-sensitive type.
    pub level_with: Vec<Level>,
}

/// The node has each value and deletion of a type that a teammate had some time ago, or a later one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Level {
    /// The teammate.
    pub node: String,
    /// How long before the read that was, at most.
    pub age: Duration,
}

/// Some current values.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Values {
    /// In order of key, then origin. Expired values are left out.
    pub records: Vec<Record>,
    /// In order of key, with one of each at most. See [`Value::conflict`].
    pub conflicts: Vec<Change>,
    /// See [`Value::in_step`].
    pub in_step: bool,
    /// See [`Value::level_with`].
    pub level_with: Vec<Level>,
}

impl From<Value> for Values {
    fn from(Value { record, conflict, in_step, level_with }: Value) -> Self {
        Self {
            records: record.into_iter().collect(),
            conflicts: conflict.into_iter().collect(),
            in_step,
            level_with,
        }
    }
}

impl TryFrom<proto::Conflict> for Change {
    type Error = Error;

    fn try_from(conflict: proto::Conflict) -> Result<Self> {
        match conflict.write.ok_or(Error::BadAnswer("conflicting write"))? {
            proto::conflict::Write::Record(record) => record.try_into().map(Self::Value),
            proto::conflict::Write::Deletion(deletion) => deletion.try_into().map(Self::Deletion),
        }
    }
}

impl Client {
    /// The value of a key that all nodes converge on, for a `latest` or `none` type.
    pub async fn get(&self, kind: &str, key: &str) -> Result<Value> {
        let Values { mut records, mut conflicts, in_step, level_with } =
            self.read_key(kind, key, false).await?;
        Ok(Value { record: records.pop(), conflict: conflicts.pop(), in_step, level_with })
    }

    /// Every origin's value of a key.
    pub async fn get_each_origin(&self, kind: &str, key: &str) -> Result<Values> {
        self.read_key(kind, key, true).await
    }

    /// Reads the winning values of the keys that start with `prefix`, a page at a time.
    pub fn scan(&self, kind: &str, prefix: &str) -> Scan {
        let request = ScanRequest { kind: kind.into(), prefix: prefix.into(), ..Default::default() };
        Scan { client: self.clone(), request, finished: false }
    }

    async fn read_key(&self, kind: &str, key: &str, each_origin: bool) -> Result<Values> {
        self.hand_over(self.ask_for_key(kind, key, each_origin).await?)
    }

    pub(crate) async fn ask_for_key(
        &self,
        kind: &str,
        key: &str,
        each_origin: bool,
    ) -> Result<proto::Values> {
        let get =
            self.connection.call(Repeat::Safe, |mut node| {
                let floors = self.floors().of_key(kind, key);
                async move {
                    node.get(GetRequest { kind: kind.into(), key: key.into(), each_origin, floors }).await
                }
            });
        get.await
    }

    pub(crate) fn hand_over(&self, values: proto::Values) -> Result<Values> {
        let mut records = values.records.into_iter().map(Record::try_from).collect::<Result<Vec<_>>>()?;
        let mut floors = self.floors();
        for record in records.iter().filter(|record| record.policy == Policy::Latest) {
            floors.raise(&record.id.kind, &record.key, &record.id.origin, record.version);
        }
        for deletion in values.deletions {
            let deletion @ Deletion { id, version, .. } = &deletion.try_into()?;
            floors.note_deletion(&id.kind, &deletion.stored_key(), &id.origin, *version);
        }
        // A node on an old disk may lack the deletion of a prefix, of which it is shown no floor.
        records.retain(|it| !it.is_expired() && it.version >= floors.of_prefixes(&it.id.kind, &it.key));
        let mut conflicts = values.conflicts.into_iter().map(Change::try_from).collect::<Result<Vec<_>>>()?;
        conflicts.retain(|conflict| !matches!(conflict, Change::Value(record) if record.is_expired()));
        let level = |proto::Level { node, age_us }| Level { node, age: Duration::from_micros(age_us) };
        let level_with = values.level_with.into_iter().map(level).collect();
        Ok(Values { records, conflicts, in_step: values.in_step, level_with })
    }
}

/// A scan in progress. Each page is current when it is read; the pages together are no snapshot.
#[derive(Debug)]
pub struct Scan {
    client: Client,
    request: ScanRequest,
    finished: bool,
}

impl Scan {
    /// Gives every origin's value of each key, rather than the winner.
    #[must_use]
    pub fn each_origin(mut self, each_origin: bool) -> Self {
        self.request.each_origin = each_origin;
        self
    }

    /// The next page, which may be empty, or `None` after the last. After an error, it asks for the same page.
    pub async fn next_page(&mut self) -> Result<Option<Values>> {
        if self.finished {
            return Ok(None);
        }
        let ScanRequest { kind, prefix, .. } = &self.request;
        let (floors, unchecked) =
            self.client.floors().of_page(kind, prefix, self.request.start(), KEYS_IN_REQUEST);
        let request = &ScanRequest { floors, ..self.request.clone() };
        let scan = self
            .client
            .connection
            .call(Repeat::Safe, |mut node| async move { node.scan(request.clone()).await });
        let mut page = scan.await?;
        // The page ends where the floors that the node has checked do.
        if let Some(unchecked) = &unchecked {
            page.records.retain(|record| record.key < *unchecked);
        }
        self.request.start = page.next.take().into_iter().chain(unchecked).min();
        self.finished = self.request.start.is_none();
        let mut page = self.client.hand_over(page)?;
        page.conflicts
            .retain(|conflict| self.request.start.as_deref().is_none_or(|next| conflict.key() < next));
        Ok(Some(page))
    }
}
