//! Records as they arrive, across restarts of the node.

use std::collections::BTreeSet;
use std::time::Duration;

use tonic::Response;

use crate::connection::{Repeat, receive, repeated};
use crate::floors::KEYS_IN_REQUEST;
use crate::given::Given;
use crate::plain::Streaming;
use crate::proto::{
    self, AcknowledgeRequest, DeleteCursorRequest, Floor, SubscribeRequest, subscribe_request,
};
use crate::{Client, Deletion, Error, Event, Policy, Record, Result, Token, clock};

/// Where a subscription starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Start {
    /// After what the token has passed.
    Token(Token),
    /// After what this named cursor has acknowledged. A new cursor starts at the beginning.
    Cursor(String),
    /// After what the node holds now.
    Now,
}

impl Start {
    /// With everything that the node holds.
    pub fn beginning() -> Self {
        Self::Token(Token::default())
    }
}

impl Client {
    /// Follows the records of some types, this node's own included. It waits out any restart of the node.
    pub async fn subscribe(
        &self,
        kinds: impl IntoIterator<Item: AsRef<str>>,
        start: Start,
    ) -> Result<Subscription> {
        Subscription::new(self, kinds, false).start(start).await
    }

    /// Like [`subscribe`](Self::subscribe), but ends once the node has no more to deliver.
    pub async fn replay(
        &self,
        kinds: impl IntoIterator<Item: AsRef<str>>,
        start: Start,
    ) -> Result<Subscription> {
        Subscription::new(self, kinds, true).start(start).await
    }

    /// Subscribes to, or replays, every type but those for files, for `rille sub`. That includes those which a revision adds.
    #[doc(hidden)]
    pub async fn subscribe_to_all(&self, start: Start, until_caught_up: bool) -> Result<Subscription> {
        Subscription { has_all_kinds: true, ..Subscription::new(self, [""; 0], until_caught_up) }
            .start(start)
            .await
    }

    /// Moves a named cursor to `token`, and returns once that is fsynced.
    pub async fn acknowledge(&self, cursor: &str, token: &Token) -> Result<()> {
        let acknowledge = self.connection.call_in_order(Repeat::Safe, |mut node, sent_us| async move {
            node.acknowledge(AcknowledgeRequest { cursor: cursor.into(), token: Some(token.into()), sent_us })
                .await
        });
        acknowledge.await?;
        Ok(())
    }

    /// Forgets a named cursor, so that it no longer keeps records from being pruned.
    pub async fn delete_cursor(&self, cursor: &str) -> Result<()> {
        let delete = |repeat| {
            self.connection.call_in_order(repeat, |mut node, sent_us| async move {
                node.delete_cursor(DeleteCursorRequest { cursor: cursor.into(), sent_us }).await
            })
        };
        repeated(delete, |_| false).await?;
        Ok(())
    }
}

/// A type, a key and an origin.
type Slot = (String, String, String);

/// An open subscription.
#[derive(Debug)]
pub struct Subscription {
    /// Has a connection of its own.
    client: Client,
    kinds: Vec<String>,
    /// Whether those are listed anew for each boot of the node.
    has_all_kinds: bool,
    until_caught_up: bool,
    /// Covers exactly the events that have left `received`.
    token: Token,
    received: std::vec::IntoIter<proto::Event>,
    /// `None` from the node's going away until it is back.
    stream: Option<Streaming<proto::Events>>,
    /// How many messages that has given, and the host's time in suspend before it began.
    messages: u64,
    suspended: Duration,
    /// The values that a replay has skipped because the client has seen newer ones. It asks for them in a second pass, and
    /// reads those that it has to skip again one by one.
    skipped: BTreeSet<Slot>,
    is_second_pass: bool,
    given: Given,
}

impl Subscription {
    fn new(client: &Client, kinds: impl IntoIterator<Item: AsRef<str>>, until_caught_up: bool) -> Self {
        Self {
            client: client.separate(),
            kinds: kinds.into_iter().map(|kind| kind.as_ref().to_owned()).collect(),
            has_all_kinds: false,
            until_caught_up,
            token: Token::default(),
            received: Vec::new().into_iter(),
            stream: None,
            messages: 0,
            suspended: Duration::ZERO,
            skipped: BTreeSet::new(),
            is_second_pass: false,
            given: Given::default(),
        }
    }

    async fn start(mut self, start: Start) -> Result<Self> {
        self.open(start).await?;
        if !self.until_caught_up {
            self.client.connection.patience = Duration::MAX;
        }
        Ok(self)
    }

    /// The next event. Only a [`replay`](Client::replay) ends, with `None`. Cancelling this call loses nothing.
    pub async fn next(&mut self) -> Result<Option<Event>> {
        loop {
            if let Some(event) = self.next_received()? {
                return Ok(Some(event));
            }
            if self.stream.is_none() {
                self.open(Start::Token(self.token.clone())).await?;
                continue;
            }
            match receive(&mut self.stream).await? {
                Some(message) if message.number.is_some_and(|number| number != self.messages) => {
                    self.stream = None
                }
                Some(message) => {
                    self.messages += 1;
                    self.received = message.events.into_iter();
                    if let Some(checkpoint) = message.checkpoint {
                        self.pass(checkpoint);
                    }
                }
                None if self.until_caught_up && self.stream.is_some() => {
                    if self.is_second_pass || self.skipped.is_empty() {
                        return self.read_skipped().await;
                    }
                    (self.is_second_pass, self.stream) = (true, None);
                }
                None => self.stream = None,
            }
        }
    }

    /// The current value of the next key that is still skipped. It lies beyond the replay's end, so the token gets a mark of its key.
    async fn read_skipped(&mut self) -> Result<Option<Event>> {
        while let Some((kind, key, origin)) = self.skipped.first() {
            let values = match self.client.ask_for_key(kind, key, true).await {
                // A subscription skips what is below a floor.
                Err(Error::CatchingUp(_)) => proto::Values::default(),
                values => values?,
            };
            let (key_mark, values) = (values.key_mark, self.client.hand_over(values)?.records);
            let value = values.into_iter().find(|value| value.id.origin == *origin);
            self.skipped.pop_first();
            if let Some(value) = value {
                if let Some(boot) = key_mark {
                    let (kind, origin) = (value.id.kind.clone(), value.id.origin.clone());
                    self.token.advance(&proto::RecordId { kind, origin, boot, seq: 0 }, &[], value.version);
                }
                return Ok(Some(Event::Record(value)));
            }
        }
        Ok(None)
    }

    /// Lets the node prune what has been handed over. No event waits for the answer, and a failure only keeps records for longer.
    fn pass(&self, checkpoint: proto::Checkpoint) {
        let mut connection = self.client.connection.clone();
        connection.patience = Duration::ZERO;
        tokio::spawn(async move {
            connection
                .call(Repeat::Never, |mut node| async move { node.pass_checkpoint(checkpoint).await })
                .await
        });
    }

    /// The next event if it has already arrived. Use it to work in batches, storing the token once for each.
    pub fn next_received(&mut self) -> Result<Option<Event>> {
        self.given.prune(|| self.client.floors());
        while let Some(event) = self.received.next() {
            let proto::Event { place, replaces, record, deletion, link, follows_break, is_late } = event;
            let place = place.ok_or(Error::BadAnswer("place for an event"))?;
            let record =
                record.map(Record::try_from).transpose()?.map(|it| Record { follows_break, is_late, ..it });
            // The node knows better how much life a suspend has left it.
            if record.as_ref().is_some_and(|it| it.expires.is_some())
                && !clock::missed_since(self.suspended).is_zero()
            {
                (self.received, self.stream) = Default::default();
                break;
            }
            self.token.advance(
                &place,
                &replaces,
                record.as_ref().map_or(0, |record| record.version).max(link),
            );
            if let Some(deletion) = deletion.map(Deletion::try_from).transpose()? {
                // Even below its origin's floor it removes the values of others.
                let key = deletion.stored_key();
                self.client.floors().note_deletion(&place.kind, &key, &place.origin, deletion.version);
                if self.given.is_news(&deletion.id, &key, deletion.version, true) {
                    return Ok(Some(Event::Deletion(deletion)));
                }
                continue;
            }
            match record {
                Some(record) if record.policy == Policy::Latest => {
                    let Record { id, key, version, .. } = &record;
                    let is_current = self.client.floors().raise(&id.kind, key, &id.origin, *version);
                    if self.until_caught_up && !(is_current && self.skipped.is_empty()) {
                        let slot = (id.kind.clone(), key.clone(), id.origin.clone());
                        if is_current {
                            self.skipped.remove(&slot);
                        } else if !self.is_second_pass {
                            self.skipped.insert(slot);
                        }
                    }
                    if is_current
                        && !record.is_expired()
                        && self.given.is_news(id, key, record.version, false)
                    {
                        return Ok(Some(Event::Record(record)));
                    }
                }
                Some(record) if !record.is_expired() => return Ok(Some(Event::Record(record))),
                _ => return Ok(Some(Event::Gap(place))),
            }
        }
        Ok(None)
    }

    /// For `rille sub`, whose program drops all under a deleted prefix. What a node gives again after a disk fault then counts as news.
    #[doc(hidden)]
    pub fn forget_under(&mut self, kind: &str, prefix: &str) {
        self.given.forget_under(kind, prefix);
    }

    /// The place just after the last event that was handed over.
    pub fn token(&self) -> &Token {
        &self.token
    }

    async fn open(&mut self, start: Start) -> Result<()> {
        let start = match start {
            Start::Token(token) => subscribe_request::Start::Token((&token).into()),
            Start::Cursor(name) => subscribe_request::Start::Cursor(name),
            Start::Now => subscribe_request::Start::Now(proto::Empty {}),
        };
        self.kinds = self.present_kinds().await?;
        let request = &SubscribeRequest {
            kinds: self.kinds.clone(),
            start: Some(start),
            floors: self.floors_to_present(),
            until_caught_up: self.until_caught_up,
            passes_checkpoints: true,
        };
        let open = self.client.connection.call(Repeat::Safe, |mut node| async move {
            let mut stream = node.subscribe(request.clone()).await?.into_inner();
            let first =
                stream.message().await?.ok_or_else(|| tonic::Status::unavailable("it is stopping"))?;
            Ok(Response::new((first, stream)))
        });
        let suspended = clock::suspended();
        let (first, stream) = open.await?;
        // A revision that comes after this look ends the stream.
        let stream = (self.kinds == self.present_kinds().await?).then_some(stream);
        self.token = first.start.ok_or(Error::BadAnswer("starting token"))?.into();
        self.received = first.events.into_iter();
        (self.stream, self.messages, self.suspended) = (stream, 1, suspended);
        Ok(())
    }

    async fn present_kinds(&self) -> Result<Vec<String>> {
        if !self.has_all_kinds {
            return Ok(self.kinds.clone());
        }
        // The subscription's own connection may be full of its events.
        let types = self.client.separate().status().await?.types;
        Ok(types.into_iter().filter(|kind| !kind.files).map(|kind| kind.name).collect())
    }

    /// A bounded share of the floors. `next_received` applies all of them.
    fn floors_to_present(&self) -> Vec<Floor> {
        let floors = self.client.floors();
        let share = KEYS_IN_REQUEST / self.kinds.len().max(1);
        let presented = self.kinds.iter().flat_map(|kind| floors.of_page(kind, "", "", share).0);
        // One lower, because a value that was only written or read through this client is still news to a
        // subscription. It is the token that keeps a value from coming twice.
        presented.map(|floor| Floor { version: floor.version.saturating_sub(1), ..floor }).collect()
    }
}
