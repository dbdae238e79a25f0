//! Keeps each of the scenario's wants open for its time.

use std::convert::Infallible;

use anyhow::{Context, Result, bail};
use futures_util::future::try_join_all;
use rille_check::Observation;
use rille_client::Change;
use rille_scenario::PlannedWant;

use super::Session;

impl Session<'_> {
    pub async fn want(&self) -> Result<Infallible> {
        let own = self.scenario.wants.iter().enumerate().filter(|(_, want)| want.node == self.node);
        try_join_all(own.map(async |(index, want)| {
            tokio::select! {
                biased;
                () = self.recorder.clock.sleep_until(want.window.end) => Ok(()),
                ended = self.follow(index, want) => ended.map(drop),
            }
        }))
        .await?;
        std::future::pending().await
    }

    async fn follow(&self, index: usize, planned: &PlannedWant) -> Result<Infallible> {
        let Self { recorder, client, .. } = self;
        recorder.clock.sleep_until(planned.window.start).await;
        let (called, (keys, prefixes)) = (recorder.clock.now(), planned.request());
        let want = client.want_all(&recorder.team.types[planned.kind.index()].name, keys, prefixes).await;
        let mut want = want.context("it refused a want")?;
        loop {
            match want.next().await.context("its want failed")? {
                Change::Deletion(deletion) => bail!("it gave {deletion:?}, though nothing is deleted"),
                Change::Value(record) => {
                    recorder.observe(Observation::Wanted {
                        want: index,
                        called,
                        record: recorder.record(record)?,
                    });
                }
            }
        }
    }
}
