//! The subscription to every type, and reads of what it delivered.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rille_check::{ExpiryCheck, Observation};
use rille_client::{Change, Error, Event, Policy, Start, Subscription, Token};

use super::Session;

/// Often enough to catch a value that regresses, and rare enough to add little to a node's load.
const READ_GAP: Duration = Duration::from_secs(1);

impl Session<'_> {
    pub fn kinds(&self) -> impl Iterator<Item = &str> {
        self.scenario.team.types.iter().map(|def| def.name.as_str())
    }

    /// Follows every type from `token`. The subscription is kept in `slot`, where it outlives this future.
    pub async fn subscribe(&self, slot: &mut Option<Subscription>, token: &Token) -> Result<Infallible> {
        let subscription = self.client.subscribe(self.kinds(), Start::Token(token.clone())).await;
        self.take_events(slot.insert(subscription.context("it refused a subscription")?)).await?;
        bail!("it ended a subscription")
    }

    pub async fn take_events(&self, subscription: &mut Subscription) -> Result<()> {
        let Self { node, recorder, .. } = *self;
        loop {
            let (resumed, event) = recorder.clock.with_resumption(subscription.next()).await;
            let Some(event) = event.context("its subscription failed")? else { return Ok(()) };
            recorder.observe(match event {
                Event::Gap(place) => Observation::Gap { node, place: recorder.record_id(&place)? },
                Event::Deletion(deletion) => bail!("it gave {deletion:?}, though nothing is deleted"),
                Event::Record(record) => {
                    let is_latest = record.policy == Policy::Latest;
                    let (follows_break, is_late) = (record.follows_break, record.is_late);
                    if let Some(expires) = record.expires {
                        let passes_until = recorder.clock.when_client_reads(expires);
                        recorder.observe(Observation::Checked(ExpiryCheck { resumed, passes_until }));
                    }
                    let record = recorder.record(record)?;
                    if follows_break {
                        recorder.observe(Observation::AfterBreak(node, record.id));
                    }
                    if is_late {
                        recorder.observe(Observation::Late(node, record.id));
                    }
                    if is_latest {
                        self.to_read.set(Some((record.id.kind, record.key.clone())));
                    }
                    Observation::Delivered { node, record }
                }
            });
        }
    }

    /// Now and then, reads the `latest` key that was delivered last.
    pub async fn read_back(&self) -> Result<Infallible> {
        let Self { node, recorder, .. } = *self;
        loop {
            tokio::time::sleep(READ_GAP).await;
            let Some((kind, key)) = self.to_read.take() else { continue };
            let called = recorder.clock.now();
            let read = self.client.get_each_origin(&recorder.team.types[kind.index()].name, &key);
            let (resumed, answer) = recorder.clock.with_resumption(read).await;
            let values = match answer {
                Err(Error::CatchingUp(_)) => {
                    recorder.observe(Observation::CatchingUp { node, kind, for_floors: true });
                    continue;
                }
                answer => answer.context("it refused a read")?,
            };
            let in_step = values.in_step;
            let records = values.records.into_iter().map(|record| recorder.record(record));
            let records = records.collect::<Result<_>>()?;
            // Its applications delete no keys.
            let conflict = values.conflicts.into_iter().find_map(|conflict| match conflict {
                Change::Value(record) => Some(recorder.record(record)),
                Change::Deletion(_) => None,
            });
            recorder.observe(Observation::Checked(ExpiryCheck { resumed, passes_until: None }));
            recorder.observe(Observation::Read {
                node,
                called,
                kind,
                key,
                each_origin: true,
                records,
                conflict: conflict.transpose()?,
                in_step,
            });
        }
    }
}
