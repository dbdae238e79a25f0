//! Subscriptions and claim watches. Both take from the node only as their client reads, so a stuck client
//! costs no more than its connection's buffer.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use rille_client::proto::{self, Events};
use rille_core::{Deferred, Event, Node, Refusal, Start, Subscribe, SubscriptionId, Token};
use rille_types::{BootId, Time};
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tonic::{Response, Result};

use super::outbox::{Outbox, Outlet};
use super::turns::Turns;
use super::{packing, replies};
use crate::shared::Shared;

/// A message is closed once it has this much. Making one takes well under a millisecond.
const BATCH_BYTES: usize = 64 << 10;
/// What an event takes beside its key and payload, roughly.
const EVENT_OVERHEAD_BYTES: usize = 96;

/// How often a subscription that waits for its turn with bulk records is given its time-sensitive ones.
const URGENT_GAP: Duration = Duration::from_millis(20);

/// How long a replay waits for records that the disk withholds. A read error has passed or become damage by then.
const STALL_PATIENCE: Duration = Duration::from_secs(15);

/// The least time between two checkpoints. Each costs the client a call.
const CHECKPOINT_GAP: Duration = Duration::from_millis(100);

/// How a client wants its subscription served.
pub struct Manner {
    pub until_caught_up: bool,
    /// Whether it says what it has handed over.
    pub has_checkpoints: bool,
}

/// These streams are sent by the [`Outbox`], so the generated code has nothing to send.
pub type Unsent<M> = tokio_stream::Empty<Result<M>>;

/// Closes the subscription when its client leaves.
struct Subscription {
    shared: Arc<Shared>,
    boot: BootId,
    id: SubscriptionId,
    turns: Turns,
    /// Whether it has events that are read and not yet sent, which no later ones may pass.
    has_read: AtomicBool,
    /// How many messages have been made.
    messages: AtomicU64,
}

/// The events of one message.
#[derive(Default)]
struct Batch {
    events: Vec<Event>,
    deferred: Deferred,
    /// Without the deferred payloads.
    bytes: usize,
    supply: Supply,
}

/// What follows a batch.
#[derive(Default)]
enum Supply {
    #[default]
    More,
    /// The node has no more for now.
    Dry,
    /// It has more, but cannot read it.
    Stalled,
    /// It cannot go on from this token.
    Refused(Refusal),
}

impl Batch {
    fn read(node: &mut Node, now: Time, id: SubscriptionId) -> Self {
        let batch = Self::gather(|deferred| node.next_event_deferring(now, id, deferred));
        match batch.supply {
            Supply::Dry if let Err(refusal) = node.check_subscription(id) => {
                Self { supply: Supply::Refused(refusal), ..batch }
            }
            Supply::Dry if node.is_stalled(id) => Self { supply: Supply::Stalled, ..batch },
            _ => batch,
        }
    }

    fn gather(mut next: impl FnMut(&mut Deferred) -> Option<Event>) -> Self {
        let mut batch = Self::default();
        while batch.bytes() < BATCH_BYTES {
            let Some(event) = next(&mut batch.deferred) else {
                return Self { supply: Supply::Dry, ..batch };
            };
            let content = event.record.as_ref().map_or(0, |record| record.key.len() + record.payload.len());
            batch.bytes += content + EVENT_OVERHEAD_BYTES;
            batch.events.push(event);
        }
        batch
    }

    fn bytes(&self) -> usize {
        self.bytes + self.deferred.bytes()
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let _ = self.shared.with_same_boot(self.boot, |boot, _| boot.unsubscribe(self.id));
    }
}

impl Subscription {
    /// The next message, with nothing but its number.
    fn blank(&self) -> Events {
        Events { number: Some(self.messages.fetch_add(1, Ordering::Relaxed)), ..Events::default() }
    }

    /// `suspended`: the host's time in suspend before the events were read.
    fn message(&self, suspended: Duration, events: Vec<Event>) -> Events {
        let events = events.into_iter().map(|event| replies::event(&self.shared, suspended, event));
        Events { events: events.collect(), ..self.blank() }
    }

    fn needs_checkpoint(&self) -> Result<bool> {
        Ok(self.shared.with_same_boot(self.boot, |boot, _| boot.node.needs_checkpoint(self.id))?)
    }

    /// Asks the client to say when it has handed over all that has been read.
    fn checkpoint(&self) -> Result<Events> {
        let number = self.shared.with_same_boot(self.boot, |boot, _| boot.node.set_checkpoint(self.id))?;
        let checkpoint = proto::Checkpoint { boot: self.boot.to_u64(), subscription: self.id.0, number };
        Ok(Events { checkpoint: Some(checkpoint), ..self.blank() })
    }

    /// Waits for its next `batch`, and sends time-sensitive events until that has been read.
    async fn sending_urgent<T>(&self, outlet: &Outlet, batch: impl Future<Output = Result<T>>) -> Result<T> {
        self.has_read.store(false, Ordering::Relaxed);
        let mut batch = pin!(batch);
        loop {
            let is_due = async {
                tokio::time::sleep(URGENT_GAP).await;
                outlet.ready().await;
            };
            tokio::select! {
                biased;
                batch = &mut batch => return batch,
                () = is_due => {}
            }
            if self.has_read.load(Ordering::Relaxed) {
                return batch.await;
            }
            let suspended = self.shared.clock.suspended();
            let Batch { events, .. } = self.shared.with_same_boot(self.boot, |boot, now| {
                Batch::gather(|_| boot.node.next_urgent_event(now, self.id))
            })?;
            if !events.is_empty() {
                outlet.send(self.message(suspended, events), None).await?;
            }
        }
    }

    /// The next events, and what follows them.
    async fn batch(&self) -> Result<(Vec<Event>, Supply)> {
        let (boot, id) = (self.boot, self.id);
        let read = move |shared: &Shared| {
            let batch = shared.with_same_boot(boot, |boot, now| Batch::read(&mut boot.node, now, id));
            self.has_read.store(true, Ordering::Relaxed);
            let bytes = batch.as_ref().map_or(0, Batch::bytes);
            (batch, bytes)
        };
        let Batch { events, deferred, supply, .. } = self.turns.take(read).await?;
        let fill = |deferred: &Deferred, events: Vec<_>| {
            events.into_iter().map(|each| deferred.fill_event(each)).collect()
        };
        Ok((packing::inflate(events, deferred, fill).await?, supply))
    }
}

/// Opens subscriptions and watches. Subscriptions to time-sensitive types alone do not wait for the others.
pub struct Subscriber {
    shared: Arc<Shared>,
    urgent_turns: Turns,
    bulk_turns: Turns,
    pub outbox: Outbox,
}

impl Subscriber {
    pub fn new(shared: Arc<Shared>) -> Self {
        let turns = || Turns::new(shared.clone());
        Self { urgent_turns: turns(), bulk_turns: turns(), outbox: Outbox::new(), shared }
    }

    fn is_urgent(&self, request: &Subscribe) -> bool {
        request.kinds.iter().all(|kind| self.shared.team().types[kind.index()].limits.is_some())
    }

    /// Also gives where it starts, and what changes when it may have events again.
    fn open(&self, request: Subscribe) -> Result<(Subscription, Token, watch::Receiver<()>)> {
        let turns = if self.is_urgent(&request) { &self.urgent_turns } else { &self.bulk_turns }.clone();
        let (boot, id, start, readiness) = self.shared.give_input(|boot, now| {
            let (id, start) = boot.node.subscribe(now, request).map_err(replies::refusal)?;
            Result::<_>::Ok((boot.id, id, start, boot.readiness_of(id)))
        })??;
        Ok((
            Subscription {
                shared: self.shared.clone(),
                boot,
                id,
                turns,
                has_read: false.into(),
                messages: 0.into(),
            },
            start,
            readiness,
        ))
    }

    /// Ends once the cursor that a subscription has made, or has given more types, is fsynced.
    fn save_cursor(&self, of: &Subscription, name: &str) -> Result<impl Future<Output = Result<()>> + use<>> {
        let shared = self.shared.clone();
        self.shared.give_input(|boot, now| {
            if boot.id != of.boot {
                return Err(tonic::Status::unavailable("the node has restarted"));
            }
            let call = boot.node.set_cursor(now, name, Some(&Token::default())).map_err(replies::refusal)?;
            let answer = boot.answer_to(call, None);
            Ok(async move { Ok(answer.await.map(drop).map_err(|_| shared.why_ended())?) })
        })?
    }

    /// Follows a subscription until `pick` makes something of an event. Also gives the host's time in suspend before that was read.
    pub async fn find<T>(
        &self,
        request: Subscribe,
        pick: impl Fn(Event) -> Option<T>,
    ) -> Result<(Duration, T)> {
        let (subscription, _, mut readiness) = self.open(request)?;
        loop {
            let suspended = self.shared.clock.suspended();
            let (events, supply) = subscription.batch().await?;
            if let Some(found) = events.into_iter().find_map(&pick) {
                return Ok((suspended, found));
            }
            if !matches!(supply, Supply::More) {
                readiness.changed().await.map_err(|_| self.shared.why_ended())?;
            }
        }
    }

    /// The token that it starts with has `other_marks` too.
    pub fn subscribe(
        &self,
        request: Subscribe,
        Manner { until_caught_up, has_checkpoints }: Manner,
        other_marks: Vec<proto::Mark>,
    ) -> Result<Response<Unsent<Events>>> {
        let (outbox, is_urgent) = (self.outbox.clone(), self.is_urgent(&request));
        let is_mixed = !is_urgent
            && request.kinds.iter().any(|kind| self.shared.team().types[kind.index()].limits.is_some());
        let cursor = if let Start::Cursor(name) = &request.start { Some(name.clone()) } else { None };
        let (subscription, start, mut readiness) = self.open(request)?;
        if has_checkpoints && !is_urgent {
            self.shared
                .with_same_boot(subscription.boot, |boot, _| boot.node.expect_checkpoints(subscription.id))?;
        }
        let cursor_saved = cursor.map(|name| self.save_cursor(&subscription, &name)).transpose()?;
        let mut start = replies::token(self.shared.team(), start);
        start.marks.extend(other_marks);
        Ok(self.outbox.stream(tokio_stream::empty(), async move |outlet| {
            if let Some(saved) = cursor_saved {
                saved.await?;
            }
            outlet.send(Events { start: Some(start), ..subscription.blank() }, None).await?;
            let (mut moved_at, mut checkpoint_at) = (Instant::now(), None);
            let mut rested_at = moved_at;
            loop {
                outlet.ready().await;
                let suspended = subscription.shared.clock.suspended();
                let batch = async {
                    let share = if is_urgent { None } else { Some(outbox.reserve().await) };
                    Ok((share, subscription.batch().await?))
                };
                let (share, (events, supply)) =
                    if is_mixed { subscription.sending_urgent(&outlet, batch).await? } else { batch.await? };
                if events.is_empty() {
                    drop(share);
                } else {
                    outlet.send(subscription.message(suspended, events), share).await?;
                    moved_at = Instant::now();
                    checkpoint_at = subscription.needs_checkpoint()?.then_some(rested_at);
                }
                if checkpoint_at.take_if(|at| *at <= Instant::now()).is_some() {
                    outlet.send(subscription.checkpoint()?, None).await?;
                    rested_at = Instant::now() + CHECKPOINT_GAP;
                }
                let woken = match supply {
                    Supply::More => continue,
                    Supply::Refused(refusal) => return Err(replies::refusal(refusal)),
                    Supply::Dry if until_caught_up => return Ok(()),
                    Supply::Stalled if until_caught_up => {
                        timeout_at(moved_at + STALL_PATIENCE, readiness.changed())
                            .await
                            .map_err(|_| incomplete())?
                    }
                    Supply::Dry | Supply::Stalled if let Some(at) = checkpoint_at => {
                        timeout_at(at, readiness.changed()).await.unwrap_or(Ok(()))
                    }
                    Supply::Dry | Supply::Stalled => readiness.changed().await,
                };
                woken.map_err(|_| subscription.shared.why_ended())?;
            }
        }))
    }

    pub fn pass_checkpoint(&self, proto::Checkpoint { boot, subscription, number }: proto::Checkpoint) {
        // That of an earlier boot has ended with it.
        let _ = self.shared.with_same_boot(BootId::from_u64(boot), |boot, _| {
            boot.node.pass_checkpoint(SubscriptionId(subscription), number)
        });
    }

    pub fn watch_claims(&self) -> Response<Unsent<proto::Tasks>> {
        let (shared, outbox) = (self.shared.clone(), self.outbox.clone());
        self.outbox.stream(tokio_stream::empty(), async move |outlet| {
            // A watcher that has missed changes starts over with the whole list.
            loop {
                outlet.ready().await;
                let share = outbox.reserve().await;
                let (tasks, closed, mut changes) = shared.with_boot(|boot, _| {
                    // Changes still in the node are older than the list, and must not follow it.
                    boot.hand_out_notices();
                    (
                        boot.node.tasks(),
                        boot.node.roster().closed.prefixes().cloned().collect(),
                        boot.task_changes(),
                    )
                })?;
                outlet.send(proto::Tasks { closed, ..replies::tasks(&shared, tasks) }, Some(share)).await?;
                loop {
                    match changes.recv().await {
                        Ok(view) if view.state == rille_claims::TaskState::Closed => break,
                        Ok(view) => outlet.send(replies::tasks(&shared, [view]), None).await?,
                        Err(RecvError::Lagged(_)) => break,
                        Err(RecvError::Closed) => return Err(shared.why_ended().into()),
                    }
                }
            }
        })
    }
}

fn incomplete() -> tonic::Status {
    let cause = "the replay is incomplete: some records are damaged or unreadable on this disk, and have yet to be fetched \
                 again or given up";
    replies::refusal(Refusal::CatchingUp(cause.into()))
}
