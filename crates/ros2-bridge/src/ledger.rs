//! Which of a topic's messages the node has saved, so that none is written twice.
//!
//! When the node or the bridge stops during a write, the node's own stream says whether the batch is there.
//! Transient-local publishers offer their history to the next run of the bridge, and the [spool](crate::spool) offers its
//! messages. So how far each has been saved is kept in a file.

use std::collections::{BTreeSet, HashSet};
use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use bytes::Bytes;
use rille_client::{Client, Error, Event, NewRecord, Start, Token};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::time::{sleep, timeout};

use crate::bridge::Bridge;
use crate::drops::Drops;
use crate::latches;
use crate::outbox::Waiting;
use crate::positions::{Life, Position, Positions, PublisherId};
use crate::reach::{Reach, Reaches};
use crate::routes::Route;
use crate::state::{State, StateFile};

/// A node that takes longer to show a trace of the topic is believed to have one.
const SEARCH: Duration = Duration::from_secs(3);
/// The pause before a node is asked again about a write.
const RETRY: Duration = Duration::from_millis(200);

/// The boot and the number of one of the node's own records.
type Place = (u64, u64);

pub struct Ledger<'a> {
    client: Client,
    route: &'a Route,
    me: &'a str,
    file: Option<StateFile>,
    entries: Entries,
}

#[derive(Default, Serialize, Deserialize)]
struct Entries {
    saved: Positions,
    /// The turn of the last message that is saved.
    turn: u64,
    open: Option<Attempt>,
    /// A log that has all up to this record has all that is saved.
    #[serde(deserialize_with = "unless_missing")]
    last_record: Option<Place>,
    #[serde(deserialize_with = "unless_missing")]
    reaches: Option<Reaches>,
}

/// The file of version 0.7.0 ends before such a field.
fn unless_missing<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(file: D) -> Result<T, D::Error> {
    Ok(T::deserialize(file).unwrap_or_default())
}

impl Entries {
    /// Version 0.7.0 has noted none, so any stamp may be in its publishers' histories.
    fn reaches(&mut self) -> &mut Reaches {
        let positions = self.saved.iter().chain(self.open.iter().flat_map(|it| it.positions.iter().copied()));
        self.reaches
            .get_or_insert_with(|| positions.map(|it| (it.life.first, Reach::unknown(it.life))).collect())
    }

    /// Reads the file of version 0.6.0. That has no marks, so its own time stands in for them.
    fn upgraded(file: &StateFile) -> Self {
        type Old = Vec<(PublisherId, i64, Option<usize>)>;
        let Ok(metadata) = file.path().metadata() else { return Self::default() };
        let life = Life::at(0, (metadata.mtime() + 1).saturating_mul(1_000_000_000));
        let upgrade = |old: Old| {
            old.into_iter().map(|(publisher, number, place)| Position { publisher, number, place, life })
        };
        let (saved, open): (Old, Option<(Vec<u8>, u32, Old)>) = file.load();
        let open = open.map(|(after, first_checksum, old)| Attempt {
            after,
            first_place: 0,
            first_checksum,
            positions: upgrade(old).collect(),
            turn: 0,
            boot: None,
        });
        let mut entries = Self { open, ..Self::default() };
        entries.saved.extend(upgrade(saved));
        entries
    }
}

/// A write whose outcome is not known yet.
#[derive(Serialize, Deserialize)]
struct Attempt {
    /// The token of all that the node held before it.
    after: Vec<u8>,
    /// The only boot of the node that can have saved it.
    boot: Option<u64>,
    first_place: usize,
    first_checksum: u32,
    positions: Vec<Position>,
    turn: u64,
}

impl<'a> Ledger<'a> {
    pub async fn open(bridge: &'a Bridge, client: &Client, route: &'a Route) -> Self {
        let Bridge { me, state, owner, .. } = bridge;
        let [file, old] = ["ledger", "saved"].map(|it| state.file_of_type(&route.topic, &route.kind, it));
        let mut entries = file.find().unwrap_or_else(|| Entries::upgraded(&old));
        // A volatile topic keeps its positions too, since it may become transient-local.
        let file = (route.has_history() || route.has_backlog()).then_some(file);
        if file.is_none() {
            entries.saved = Positions::default();
        }
        let mut ledger = Self { client: client.clone(), route, me, file, entries };
        if route.is_guessed() {
            // The node has lost the log that could tell. A repeat is better than a loss.
            ledger.close(None).await;
            return ledger;
        }
        ledger.settle().await;
        // A node cannot tell when a refill has brought all of a backlog, so that one's absence proves no new team.
        if ledger.entries.saved.iter().next().is_some()
            && (owner.has_new_team || !route.has_backlog())
            && matches!(timeout(SEARCH, ledger.is_foreign()).await, Ok(Ok(true)))
        {
            ledger.entries.saved = Positions::default();
        }
        // This also sets its room aside, before the disk can fill.
        ledger.store().await;
        ledger
    }

    /// Makes this the ledger of a route that has the same topic and another type.
    pub async fn pass_on(self, route: &Route, state: &State) -> anyhow::Result<()> {
        let file = state.file_of_type(&route.topic, &route.kind, "ledger");
        file.store(&Entries { last_record: None, ..self.entries }).await;
        anyhow::ensure!(!file.is_failing(), "cannot write {}", file.path().display());
        Ok(())
    }

    /// Whether the node has never had a message of the topic, as in a team that was made anew.
    async fn is_foreign(&self) -> Result<bool, Error> {
        if self.client.status().await?.catching_up.contains(&self.route.kind) {
            return Ok(false);
        }
        let is_topic = |key: &str| latches::place(&self.route.topic, key).is_some();
        let mut events = self.client.replay([&self.route.kind], Start::beginning()).await?;
        while let Some(event) = events.next().await? {
            match event {
                Event::Record(record) if record.id.origin == self.me && is_topic(&record.key) => {
                    return Ok(false);
                }
                Event::Deletion(it) if !latches::deleted_places(&self.route.topic, &it).is_empty() => {
                    return Ok(false);
                }
                Event::Gap(place) if place.origin == self.me => return Ok(false),
                _ => {}
            }
        }
        Ok(true)
    }

    /// Whether the node's log proves that one of these payloads has never been saved. One with a gap or a break proves nothing.
    pub async fn lacks_one(&self, payloads: &[Bytes]) -> Result<bool, Error> {
        let Route { kind, topic, .. } = self.route;
        if !self.route.has_backlog() {
            return Ok(false);
        }
        let mut lacking: HashSet<_> = payloads.iter().collect();
        let (mut events, mut is_whole) = (self.client.replay([kind], Start::beginning()).await?, false);
        while !lacking.is_empty()
            && let Some(event) = events.next().await?
        {
            match event {
                Event::Gap(place) if place.origin == self.me => return Ok(false),
                Event::Record(record) if record.id.origin == self.me => {
                    if record.follows_break || record.is_late {
                        return Ok(false);
                    }
                    // A node that is being refilled may have only the start.
                    is_whole |=
                        self.entries.last_record.is_none_or(|it| it == (record.id.boot, record.id.seq));
                    if record.key == *topic {
                        lacking.remove(&record.payload);
                    }
                }
                _ => {}
            }
        }
        Ok(is_whole && !lacking.is_empty())
    }

    pub fn reaches(&mut self) -> &Reaches {
        self.entries.reaches()
    }

    /// They are stored with the next write.
    pub fn note_reaches(&mut self, reaches: &Reaches) {
        let firsts: BTreeSet<_> = self.entries.saved.iter().map(|it| it.life.first).collect();
        let noted = self.entries.reaches();
        noted.retain(|first, _| firsts.contains(first));
        noted.extend(reaches);
    }

    pub fn saved(&self) -> &Positions {
        &self.entries.saved
    }

    pub fn turn(&self) -> u64 {
        self.entries.turn
    }

    /// Writes the `records` of `batch`. After an error the batch is not saved, or is safe to write again.
    pub async fn enter(&mut self, batch: &[Waiting], records: Vec<NewRecord>) -> Result<(), Error> {
        if self.file.is_none() {
            return self.client.write_batch_made_at(records, batch[0].arrived).await.map(drop);
        }
        let after = self.client.replay([&self.route.kind], Start::Now).await?.token().to_bytes();
        // A stream ends with its boot, whereas a call would wait for the next.
        let (writer, mut receipts) = self.client.write_stream().await?;
        let mut positions = Positions::default();
        if self.route.has_hidden_value() {
            // A wrong guess knows no places, and writes over the first. So the next run takes all histories anew, in their order.
            self.entries.saved = Positions::default();
        } else {
            positions.extend(batch.iter().filter_map(|waiting| waiting.change.position));
        }
        self.entries.open = Some(Attempt {
            after,
            boot: Some(self.client.status().await?.boot),
            first_place: batch[0].change.place,
            first_checksum: crc32fast::hash(&records[0].payload),
            positions: positions.iter().collect(),
            turn: batch[batch.len() - 1].turn,
        });
        self.store().await;
        let write = async {
            // Teammates publish the places in the order of their versions.
            let places = (0..latches::MAX_PUBLISHERS).filter(|_| self.route.has_latches());
            writer
                .send_above(
                    records,
                    &Vec::from_iter(places.map(|place| latches::key(&self.route.topic, place))),
                )
                .await?;
            receipts.next().await.unwrap_or_else(|| Err(Error::OutcomeUnknown("the node has stopped".into())))
        };
        let outcome = write.await;
        let last = outcome.iter().flatten().last().map(|it| (it.id.boot, it.id.seq));
        let outcome = outcome.map(drop);
        if let Err(Error::OutcomeUnknown(_)) = outcome {
            return if self.settle().await { Ok(()) } else { outcome };
        }
        self.close(last).await;
        outcome
    }

    /// Waits until the node says whether the open attempt was saved.
    async fn settle(&mut self) -> bool {
        let Some(attempt) = &self.entries.open else { return false };
        let drops = Drops::default();
        let last = loop {
            match self.last_if_saved(attempt).await {
                Ok(last) => break last,
                Err(cause) => drops.note_delay(&self.route.topic, "bridge", cause),
            }
            sleep(RETRY).await;
        };
        self.close(last).await;
        last.is_some()
    }

    async fn last_if_saved(&self, attempt: &Attempt) -> Result<Option<Place>, Error> {
        // A replay has only what is saved, and an empty batch waits for that.
        if let Err(cause @ Error::OutcomeUnknown(_)) = self.client.write_batch([]).await {
            return Err(cause);
        }
        match self.search(attempt).await {
            // If the node has the type, the token is a former team's or the log is damaged. A repeat is better than a loss.
            Err(_) => self.client.replay([&self.route.kind], Start::Now).await.map(|_| None),
            answer => answer,
        }
    }

    /// The node's last record, if it has the batch. That is saved whole or not at all, so its first message stands for it.
    async fn search(&self, attempt: &Attempt) -> Result<Option<Place>, Error> {
        let key = latches::key(&self.route.topic, attempt.first_place);
        let start = Start::Token(Token::from_bytes(&attempt.after)?);
        let (mut events, mut last) = (self.client.replay([&self.route.kind], start).await?, None);
        // An error after the first message changes nothing.
        while let Some(event) = events.next().await.or_else(|cause| last.map(|_| None).ok_or(cause))? {
            // A node that is being refilled gets its earlier boots' messages, which may have the same payload.
            if let Event::Record(record) = event
                && record.id.origin == self.me
                && attempt.boot.is_none_or(|boot| boot == record.id.boot)
                && (last.is_some()
                    || record.key == key && crc32fast::hash(&record.payload) == attempt.first_checksum)
            {
                last = Some((record.id.boot, record.id.seq));
            }
        }
        Ok(last)
    }

    /// The attempt is saved if there is a `last` record.
    async fn close(&mut self, last: Option<Place>) {
        if let Some(attempt) = self.entries.open.take().filter(|_| last.is_some()) {
            self.entries.saved.extend(attempt.positions);
            (self.entries.turn, self.entries.last_record) = (attempt.turn, last);
        }
        self.store().await;
    }

    async fn store(&self) {
        if let Some(file) = &self.file {
            file.store(&self.entries).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_of_version_0_7_0_opens() {
        let mut saved = Positions::default();
        saved.advance(Position { publisher: [1; 16], number: 4, place: None, life: Life::at(4, 40) });
        let file = postcard::to_stdvec(&(saved, 9_u64, None::<Attempt>)).unwrap();
        let mut entries: Entries = postcard::from_bytes(&file).unwrap();
        assert_eq!((entries.saved.of([1; 16]), entries.turn, entries.last_record), (Some(4), 9, None));
        assert!(Reach::of(Life::at(4, 40), entries.reaches()).has(Life::at(2, 90).last));
    }
}
