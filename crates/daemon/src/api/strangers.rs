//! Names in calls, tokens and floors that are not in this node's team.
//!
//! They may be newcomers, which a node forgets with its disk or misses while it is away. So they are a mistake only
//! once the node knows that its team is whole. Until then it serves nothing of such a node, and when it learns of one it
//! starts a new boot, to which clients present their tokens and floors again.
//!
//! The same goes for types that a revision has added, but only while the node [doubts its settings](rille_core::Node::settings_doubt): one
//! that is merely alone must name a typo.

use std::time::Duration;

use rille_client::proto::{self, subscribe_request::Start};
use rille_core::Refusal;
use rille_types::{MAX_NAME_BYTES, Policy, TypeDef};
use tonic::{Code, Result};

use super::replies;
use crate::shared::Shared;

const PAUSE: Duration = Duration::from_millis(100);

/// Whether `name` is not in this node's team, and may yet turn out to be.
fn may_join(shared: &Shared, name: &str) -> bool {
    shared.team().node_id(name).is_none()
        && shared.with_boot(|boot, _| boot.node.may_lack_nodes()).unwrap_or(true)
}

/// Has a call that depends on one of these nodes try again later.
pub fn defer<'a>(shared: &Shared, names: impl IntoIterator<Item = &'a String>) -> Result<()> {
    let Some(name) = names.into_iter().find(|name| may_join(shared, name)) else { return Ok(()) };
    let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES + 1)];
    let cause =
        format!("this node knows no node {name:?}, and has yet to hear whether the team has added it");
    Err(replies::refusal(Refusal::CatchingUp(cause)))
}

/// Has a call try again later if it names a type that this node lacks, and may be about to get.
pub fn defer_types<'a>(shared: &Shared, names: impl IntoIterator<Item = &'a String>) -> Result<()> {
    let Some(name) = names.into_iter().find(|name| shared.team().type_id(name).is_none()) else {
        return Ok(());
    };
    let why = shared.with_boot(|boot, _| boot.node.settings_doubt())?;
    let name = &name[..name.floor_char_boundary(MAX_NAME_BYTES + 1)];
    let cause = why.map(|why| format!("this node knows no type {name:?}, and {why}"));
    cause.map_or(Ok(()), |cause| Err(replies::refusal(Refusal::CatchingUp(cause))))
}

/// Waits for that instead, for a call that outlasts restarts.
pub async fn await_types<'a>(
    shared: &Shared,
    names: impl IntoIterator<Item = &'a String> + Copy,
) -> Result<()> {
    while_deferred(|| defer_types(shared, names)).await
}

/// The same for the type of a receipt.
pub async fn await_type_of(shared: &Shared, receipt: Option<&proto::Receipt>) -> Result<()> {
    await_types(shared, receipt.and_then(|receipt| Some(&receipt.id.as_ref()?.kind))).await
}

/// Waits until the node has no doubt of its settings. If it gets others, a new boot ends the wait.
pub async fn await_settings(shared: &Shared) -> Result<()> {
    while shared.with_boot(|boot, _| boot.node.settings_doubt().is_some())? {
        tokio::time::sleep(PAUSE).await;
    }
    Ok(())
}

/// Repeats a check for as long as it says to try again later.
pub async fn while_deferred(check: impl Fn() -> Result<()>) -> Result<()> {
    loop {
        match check() {
            Err(refusal) if refusal.code() == Code::Aborted => tokio::time::sleep(PAUSE).await,
            outcome => return outcome,
        }
    }
}

/// Takes their marks out of a token.
fn take_marks(shared: &Shared, token: &mut proto::Token) -> Vec<proto::Mark> {
    token.marks.extract_if(.., |mark| may_join(shared, &mark.origin)).collect()
}

/// Takes their floors and marks out of a request, and the marks of types that the team file lacks just now. The subscriber
/// must get the marks back, or records would repeat.
pub fn take_from(shared: &Shared, request: &mut proto::SubscribeRequest) -> Vec<proto::Mark> {
    request.floors.retain(|floor| !may_join(shared, &floor.origin));
    match &mut request.start {
        Some(Start::Token(token)) => {
            // A place in a `latest` stream counts only on the disk that gave it out, which knew the stream's origin.
            let counts = |def: &TypeDef| def.policy != Policy::Latest || def.limits.is_some();
            let is_left_out = |mark: &mut proto::Mark| shared.team().type_id(&mark.kind).is_none();
            let left_out: Vec<_> = token.marks.extract_if(.., is_left_out).collect();
            let mut marks = take_marks(shared, token);
            marks.retain(|mark| shared.team().types.iter().any(|def| def.name == mark.kind && counts(def)));
            marks.extend(left_out);
            marks
        }
        _ => Vec::new(),
    }
}
