//! The program that `sub` runs for each event.

use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rille_client::{Client, Deletion, Error, Event};

use super::program;

/// The pause before a node that is catching up is asked again.
const PAUSE: Duration = Duration::from_millis(200);

pub struct Handler {
    pub words: Vec<OsString>,
    pub is_json: bool,
    pub client: Client,
}

impl Handler {
    /// Returns once the event has been taken. `line` is how it would be printed.
    pub async fn run(self, event: Event, line: Vec<u8>) -> Result<()> {
        self.run_once(&event, &line).await?;
        match event {
            Event::Deletion(deletion) if deletion.is_prefix && !self.is_json => {
                let is_early =
                    |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Error::CatchingUp(_)));
                loop {
                    match self.repeat_survivors(&deletion).await {
                        Err(error) if is_early(&error) => tokio::time::sleep(PAUSE).await,
                        outcome => return outcome,
                    }
                }
            }
            _ => Ok(()),
        }
    }

    /// A deletion can come after later values. So the program may drop all under the prefix, as it may for a key.
    async fn repeat_survivors(&self, deletion: &Deletion) -> Result<()> {
        let mut survivors = self.client.scan(&deletion.id.kind, &deletion.key);
        while let Some(page) = survivors.next_page().await? {
            for record in page.records.into_iter().filter(|it| !it.is_expired()) {
                self.run_once(&Event::Record(record), &[]).await?;
            }
        }
        Ok(())
    }

    async fn run_once(&self, event: &Event, line: &[u8]) -> Result<()> {
        let (what, id, key, version, payload) = match event {
            Event::Record(it) => ("record", &it.id, &it.key[..], it.version, &it.payload[..]),
            Event::Deletion(it) if it.is_prefix => {
                ("prefix-deletion", &it.id, &it.key[..], it.version, &[][..])
            }
            Event::Deletion(it) => ("deletion", &it.id, &it.key[..], it.version, &[][..]),
            Event::Gap(place) => ("gap", place, "", 0, &[][..]),
        };
        let subject =
            format!("stopped at a {what} of {:?} from {:?} with the key {key:?}", id.kind, id.origin);
        let (fits, version) = (!key.contains('\0'), version.to_string());
        ensure!(fits || self.is_json, "{subject}: RILLE_KEY cannot hold that, so use --json");
        let variables = [
            ("RILLE_EVENT", what),
            ("RILLE_TYPE", &id.kind),
            ("RILLE_ORIGIN", &id.origin),
            ("RILLE_VERSION", &version),
        ];
        let mut program =
            program::start(&self.words, if self.is_json { line } else { payload }, |command| {
                command.envs(variables).env_remove("RILLE_KEY").envs(fits.then_some(("RILLE_KEY", key)))
            })?;
        program::demand_success(program.wait().await?).context(subject)
    }
}
