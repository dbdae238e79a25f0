//! Changing the settings of a running team.

use rille_types::RIVAL_REVISION;

use crate::connection::{Repeat, repeated};
use crate::plain::Stub;
use crate::proto::{ApplyTeamRequest, Empty, TeamRevision};
use crate::{Client, Error, Result};

impl Client {
    /// The team file that the node runs on, with the number of its revision.
    pub async fn show_team(&self) -> Result<String> {
        let show = |mut node: Stub| async move { node.show_team(Empty {}).await };
        Ok(self.connection.call(Repeat::Safe, show).await?.text)
    }

    /// What [`apply_team`](Self::apply_team) would change, or why it would refuse. It asks no teammate.
    pub async fn check_team(&self, text: &str) -> Result<TeamRevision> {
        self.revise(ApplyTeamRequest { text: text.into(), check_only: true }).await
    }

    /// Has a majority choose an edit of [`show_team`](Self::show_team) as the next revision. It is safe to repeat.
    ///
    /// Each node restarts when it learns of that. An edit of an earlier revision is [`Error::Invalid`],
    /// and so is one that a node might be the worse for.
    pub async fn apply_team(&self, text: &str) -> Result<TeamRevision> {
        self.revise(ApplyTeamRequest { text: text.into(), check_only: false }).await
    }

    async fn revise(&self, request: ApplyTeamRequest) -> Result<TeamRevision> {
        let request = &request;
        let apply = |mut node: Stub| async move { node.apply_team(request.clone()).await };
        let has_lost =
            |error: &Error| matches!(error, Error::Invalid(cause) if cause.starts_with(RIVAL_REVISION));
        repeated(|repeat| self.connection.call(repeat, apply), has_lost).await
    }
}
