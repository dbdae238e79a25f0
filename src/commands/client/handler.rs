//! The program that `sub` runs for each event.
//!
//! A prefix's deletion can come after later values. Those are then given again, so that the program may drop all under the prefix.

use std::collections::HashMap;
use std::ffi::OsString;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use rille_client::{Client, Deletion, Event, Start, Subscription, Token, proto};
use tokio::task::JoinHandle;

use super::program;

pub struct Handler {
    runner: Arc<Runner>,
    /// For each type, the highest version that the program may have had, in this run or an earlier one.
    highest: HashMap<String, u64>,
}

struct Runner {
    words: Vec<OsString>,
    is_json: bool,
    client: Client,
    is_stopping: AtomicBool,
}

impl Handler {
    /// `start` is where the subscription begins.
    pub fn new(words: Vec<OsString>, is_json: bool, client: Client, start: &Token) -> Self {
        let runner = Arc::new(Runner { words, is_json, client, is_stopping: false.into() });
        let mut handler = Self { runner, highest: HashMap::new() };
        proto::Token::from(start).marks.iter().for_each(|mark| handler.note(&mark.kind, mark.version));
        handler
    }

    fn note(&mut self, kind: &str, version: u64) {
        let highest = self.highest.entry(kind.to_owned()).or_default();
        *highest = version.max(*highest);
    }

    /// The task ends once the event has been taken. `line` is how that would be printed.
    pub fn start(
        &mut self,
        event: Event,
        line: Vec<u8>,
        source: &mut Subscription,
    ) -> JoinHandle<Result<()>> {
        if let Event::Record(record) = &event {
            self.note(&record.id.kind, record.version);
        }
        let is_late = |it: &Deletion| it.is_prefix && self.highest.get(&it.id.kind) >= Some(&it.version);
        let repeats = !self.runner.is_json && matches!(&event, Event::Deletion(it) if is_late(it));
        if repeats && let Event::Deletion(deletion) = &event {
            // A node that is being refilled may lack survivors that the program has had.
            source.forget_under(&deletion.id.kind, &deletion.key);
        }
        let runner = self.runner.clone();
        tokio::spawn(async move {
            runner.run(&event, &line).await?;
            match event {
                Event::Deletion(deletion) if repeats => runner.repeat_survivors(&deletion).await,
                _ => Ok(()),
            }
        })
    }

    /// Has a task fail that would start the program once more.
    pub fn stop(&self) {
        self.runner.is_stopping.store(true, Ordering::Relaxed);
    }
}

impl Runner {
    /// A scan would be refused while the node catches up.
    async fn repeat_survivors(&self, deletion: &Deletion) -> Result<()> {
        let mut values = self.client.replay([&deletion.id.kind], Start::beginning()).await?;
        while let Some(event) = values.next().await? {
            ensure!(!self.is_stopping.load(Ordering::Relaxed), "it was stopped");
            if matches!(&event, Event::Record(it) if it.key.starts_with(&deletion.key) && it.version >= deletion.version)
            {
                self.run(&event, &[]).await?;
            }
        }
        Ok(())
    }

    async fn run(&self, event: &Event, line: &[u8]) -> Result<()> {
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
