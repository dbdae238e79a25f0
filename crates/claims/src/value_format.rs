//! How a proposed value is written in messages and in the saved state.

use rille_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::register::{Ballot, Proposal};
use crate::roster::Roster;
use crate::value::{Owner, Revoked, Value};

/// A ballot, an owner and a fencing number.
#[derive(Serialize, Deserialize)]
pub struct ProposalFormat(Ballot, EncodedOwner, u64);

/// A value takes the first of these that can hold it. Up to 0.6.0 there were four, and 0.7.0 had five.
#[derive(Serialize, Deserialize)]
enum EncodedOwner {
    Nobody,
    Holder(NodeId),
    Finisher(NodeId),
    Roster(Box<Roster>),
    AfterRevocations(Vec<(u64, NodeId)>, Owner),
    /// A grant that the proposal's own ballot makes.
    NewHolder(NodeId),
    Full {
        raised_by: u64,
        revocations: Vec<Revoked>,
        owner: Owner,
        made_by: Option<Ballot>,
    },
}

impl From<Proposal> for ProposalFormat {
    fn from(
        Proposal { ballot, value: Value { owner, fence, raised_by, revocations, made_by } }: Proposal,
    ) -> Self {
        let encoded = match owner {
            Owner::Holder(node) if made_by == Some(ballot) && raised_by == 0 && revocations.is_empty() => {
                EncodedOwner::NewHolder(node)
            }
            owner if made_by.is_some() || raised_by > 0 || revocations.iter().any(|it| it.was_completed) => {
                EncodedOwner::Full { raised_by, revocations, owner, made_by }
            }
            owner if !revocations.is_empty() => EncodedOwner::AfterRevocations(
                revocations.iter().map(|it| (it.first_fence, it.by)).collect(),
                owner,
            ),
            Owner::Nobody => EncodedOwner::Nobody,
            Owner::Holder(node) => EncodedOwner::Holder(node),
            Owner::Finisher(node) => EncodedOwner::Finisher(node),
            Owner::Roster(roster) => EncodedOwner::Roster(roster),
        };
        Self(ballot, encoded, fence)
    }
}

impl From<ProposalFormat> for Proposal {
    fn from(ProposalFormat(ballot, encoded, fence): ProposalFormat) -> Self {
        let plain = |owner| Value { owner, ..Value::free(fence) };
        let value = match encoded {
            EncodedOwner::Nobody => plain(Owner::Nobody),
            EncodedOwner::Holder(node) => plain(Owner::Holder(node)),
            EncodedOwner::Finisher(node) => plain(Owner::Finisher(node)),
            EncodedOwner::Roster(roster) => plain(Owner::Roster(roster)),
            EncodedOwner::AfterRevocations(revocations, owner) => {
                let revoked = |(first_fence, by)| Revoked { first_fence, by, was_completed: false };
                Value { revocations: revocations.into_iter().map(revoked).collect(), ..plain(owner) }
            }
            EncodedOwner::NewHolder(node) => Value { made_by: Some(ballot), ..plain(Owner::Holder(node)) },
            EncodedOwner::Full { raised_by, revocations, owner, made_by } => {
                Value { owner, fence, raised_by, revocations, made_by }
            }
        };
        Self { ballot, value }
    }
}
