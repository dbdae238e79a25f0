//! `rille top`

mod model;
mod view;

use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use rille_client::proto::TeamStatus;
use rille_client::{Client, Status, Task};
use tokio::time::timeout;

use self::model::Model;
use super::client::Target;

const REFRESH: Duration = Duration::from_millis(500);
/// A frozen node accepts calls and never answers. The keys must still work.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// Watch the team's reach, and a node's links, debts, airtime and claims
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<ExitCode> {
    args.target.run(async |client| {
        ensure!(io::stdout().is_terminal(), "`rille top` needs a terminal; try `rille status`");
        let (status, team, tasks) = look(&client).await?;
        let model = Model::new(Instant::now(), status, team, tasks);
        let interruption = rille_program::interruption()?;
        let mut terminal = ratatui::try_init()?;
        let result = tokio::select! {
            result = watch(&client, model, &mut terminal) => result,
            () = interruption => Ok(()),
        };
        ratatui::restore();
        result.map(|()| ExitCode::SUCCESS)
    })
}

async fn look(client: &Client) -> rille_client::Result<(Status, TeamStatus, Vec<Task>)> {
    Ok((client.status().await?, client.team_status().await?, client.claims().await?))
}

async fn watch(client: &Client, mut model: Model, terminal: &mut DefaultTerminal) -> Result<()> {
    loop {
        terminal.draw(|frame| view::draw(frame, &model))?;
        // This blocks the runtime, which has nothing to do between looks.
        if event::poll(REFRESH)?
            && let Event::Key(key) = event::read()?
        {
            match key.code {
                KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                KeyCode::Char('c') if key.modifiers.contains(KeyModifiers::CONTROL) => return Ok(()),
                _ => {}
            }
        }
        match timeout(ANSWER_WITHIN, look(client)).await {
            Ok(Ok((status, team, tasks))) => model.update(Instant::now(), status, team, tasks),
            _ => model.is_stale = true,
        }
    }
}
