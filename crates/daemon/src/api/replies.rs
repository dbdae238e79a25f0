//! From the node's values to the API's messages and error codes.

use std::time::Duration;

use rille_claims::{Outcome, TaskState, TaskView};
use rille_client::proto::{self, outcome, task};
use rille_core::{Conflict, Deletion, Event, Order, Receipt, Record, RecordId, Refusal, Token, Values};
use rille_types::{NodeId, Policy, Team, TypeId, prefix_in};
use tonic::{Code, Status};

use super::status::micros;
use crate::shared::{Down, Shared};

impl From<Down> for Status {
    fn from(Down(reason): Down) -> Self {
        Self::unavailable(reason)
    }
}

pub fn refusal(refusal: Refusal) -> Status {
    let code = match refusal {
        Refusal::Invalid(_) => Code::InvalidArgument,
        Refusal::TooLarge(_) => Code::OutOfRange,
        Refusal::OverRate(_) => Code::ResourceExhausted,
        Refusal::DiskFull(_) => Code::FailedPrecondition,
        Refusal::CatchingUp(_) => Code::Aborted,
        Refusal::Retired => Code::PermissionDenied,
    };
    Status::new(code, refusal.to_string())
}

/// The node answered a call with the answer to another kind of call.
pub fn mismatch(answer: impl std::fmt::Debug) -> Status {
    Status::internal(format!("the node gave an answer that does not fit the call: {answer:?}"))
}

pub fn node_name(team: &Team, node: NodeId) -> String {
    team.nodes[node.index()].clone()
}

pub fn type_name(team: &Team, kind: TypeId) -> String {
    team.types[kind.index()].name.clone()
}

pub fn policy(team: &Team, kind: TypeId) -> i32 {
    let policy = match team.types[kind.index()].policy {
        Policy::None => proto::Policy::None,
        Policy::Latest => proto::Policy::Latest,
        Policy::All => proto::Policy::All,
    };
    policy.into()
}

fn record_id(team: &Team, RecordId { kind, origin, boot, seq }: RecordId) -> proto::RecordId {
    proto::RecordId { kind: type_name(team, kind), origin: node_name(team, origin), boot: boot.to_u64(), seq }
}

pub fn receipt(team: &Team, Receipt { id, key, version }: Receipt) -> proto::Receipt {
    proto::Receipt { id: Some(record_id(team, id)), key, version, policy: policy(team, id.kind) }
}

/// How a write is answered.
#[derive(Clone, Copy)]
pub enum Form {
    Receipts,
    Groups { with_keys: bool },
}

impl Form {
    pub fn asked_by(request: &proto::WriteRequest) -> Self {
        let with_keys = request.groups.is_empty();
        if with_keys && !request.group_receipts { Self::Receipts } else { Self::Groups { with_keys } }
    }
}

pub fn saved(team: &Team, mut receipts: Vec<Receipt>, form: Form) -> proto::WriteReply {
    let mut reply = proto::WriteReply::default();
    match form {
        Form::Receipts => reply.receipts = receipts.into_iter().map(|each| receipt(team, each)).collect(),
        Form::Groups { with_keys } => {
            let alike = receipts.chunk_by_mut(|left, right| left.id.kind == right.id.kind);
            reply.groups = alike.map(|receipts| receipt_group(team, receipts, with_keys)).collect();
        }
    }
    reply
}

/// Takes the keys out of some receipts of one write and one type.
fn receipt_group(team: &Team, receipts: &mut [Receipt], with_keys: bool) -> proto::ReceiptGroup {
    let first = receipts[0].id;
    let proto::RecordId { kind, origin, boot, .. } = record_id(team, first);
    proto::ReceiptGroup {
        kind,
        origin,
        boot,
        policy: policy(team, first.kind),
        seqs: receipts.iter().map(|receipt| receipt.id.seq).collect(),
        versions: receipts.iter().map(|receipt| receipt.version).collect(),
        keys: receipts
            .iter_mut()
            .take_while(|_| with_keys)
            .map(|receipt| std::mem::take(&mut receipt.key))
            .collect(),
    }
}

/// `suspended`: the host's time in suspend before the record was read.
fn record(
    shared: &Shared,
    suspended: Duration,
    Record { id, key, version, payload, expires }: Record,
) -> proto::Record {
    let team = shared.team();
    let expires_us = expires.map(|time| shared.clock.expiry_on_host(time));
    proto::Record {
        id: Some(record_id(team, id)),
        key,
        version,
        payload,
        expires_us,
        suspended_us: expires.map(|_| suspended.as_micros() as u64),
        policy: policy(team, id.kind),
    }
}

fn deletion(team: &Team, Deletion { id, key, version }: Deletion) -> proto::Deletion {
    let (is_prefix, key) = prefix_in(&key).map(|prefix| (true, prefix.to_owned())).unwrap_or((false, key));
    proto::Deletion { id: Some(record_id(team, id)), key, version, is_prefix }
}

pub fn values(shared: &Shared, suspended: Duration, values: Values) -> proto::Values {
    let Values { records, deletions, conflicts, next, in_step, level_with } = values;
    let conflict = |conflict| match conflict {
        Conflict::Record(it) => proto::conflict::Write::Record(record(shared, suspended, it)),
        Conflict::Deletion(it) => proto::conflict::Write::Deletion(deletion(shared.team(), it)),
        Conflict::PrefixDeletion(key, it) => {
            proto::conflict::Write::Deletion(deletion(shared.team(), Deletion { key, ..it }))
        }
    };
    let level = |(node, age)| proto::Level { node: node_name(shared.team(), node), age_us: micros(age) };
    proto::Values {
        records: records.into_iter().map(|each| record(shared, suspended, each)).collect(),
        deletions: deletions.into_iter().map(|each| deletion(shared.team(), each)).collect(),
        conflicts: conflicts
            .into_iter()
            .map(|each| proto::Conflict { write: Some(conflict(each)) })
            .collect(),
        next,
        in_step,
        level_with: level_with.into_iter().map(level).collect(),
        key_mark: None,
    }
}

pub fn event(shared: &Shared, suspended: Duration, event: Event) -> proto::Event {
    proto::Event {
        place: Some(record_id(shared.team(), event.place)),
        replaces: event.replaces.into_iter().map(|boot| boot.to_u64()).collect(),
        record: event.record.map(|each| record(shared, suspended, each)),
        deletion: event.deletion.map(|each| deletion(shared.team(), each)),
        link: event.link,
        follows_break: matches!(event.order, Order::AfterBreak | Order::Unknown),
        is_late: matches!(event.order, Order::Late | Order::Unknown),
    }
}

pub fn token(team: &Team, Token(marks): Token) -> proto::Token {
    let marks = marks.into_iter().map(|((kind, origin, boot), mark)| proto::Mark {
        kind: type_name(team, kind),
        origin: node_name(team, origin),
        boot: boot.to_u64(),
        seq: mark.seq,
        version: mark.version,
    });
    proto::Token { marks: marks.collect() }
}

pub fn outcome(team: &Team, outcome: Outcome) -> tonic::Result<proto::Outcome> {
    let task = match &outcome {
        Outcome::Picked { task, .. } | Outcome::StillHeld { task, .. } => task.clone(),
        _ => String::new(),
    };
    let (kind, fence, node) = match outcome {
        Outcome::Granted { fence } | Outcome::Picked { fence, .. } => (outcome::Kind::Granted, fence, None),
        Outcome::StillHeld { holder, fence, .. } => (outcome::Kind::Refused, fence, Some(holder)),
        Outcome::Closed => (outcome::Kind::Closed, 0, None),
        Outcome::GivenUp => (outcome::Kind::GivenUp, 0, None),
        Outcome::NoneFree => (outcome::Kind::NoneFree, 0, None),
        Outcome::Refused { holder } => (outcome::Kind::Refused, 0, Some(holder)),
        Outcome::AlreadyCompleted { by } => (outcome::Kind::AlreadyCompleted, 0, Some(by)),
        Outcome::Revoked { from, fence } => (outcome::Kind::Revoked, fence, Some(from)),
        Outcome::Done => (outcome::Kind::Done, 0, None),
        Outcome::Saved => (outcome::Kind::Saved, 0, None),
        Outcome::NotHolder => (outcome::Kind::NotHolder, 0, None),
        other => return Err(mismatch(other)),
    };
    let node = node.map(|node| node_name(team, node)).unwrap_or_default();
    Ok(proto::Outcome { kind: kind.into(), fence, node, task, overtaken_us: None })
}

pub fn tasks(shared: &Shared, views: impl IntoIterator<Item = TaskView>) -> proto::Tasks {
    let task = |TaskView { task: name, state, fence }| {
        let (state, node) = match state {
            TaskState::Free => (task::State::Free, None),
            TaskState::Closed => (task::State::Closed, None),
            TaskState::Held(holder) => (task::State::Held, Some(holder)),
            TaskState::Unconfirmed => (task::State::Unconfirmed, Some(shared.identity.me)),
            TaskState::Completed(by) => (task::State::Completed, Some(by)),
        };
        let node = node.map(|node| node_name(shared.team(), node)).unwrap_or_default();
        proto::Task { name, state: state.into(), node, fence }
    };
    proto::Tasks { tasks: views.into_iter().map(task).collect(), closed: Vec::new() }
}
