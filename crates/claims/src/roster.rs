//! Who is in the team, who votes, and how many of them it takes.
//!
//! Places are only appended and never used again. A retirement is for good, and any role can be changed.
//!
//! No change raises the disk faults that the team survives. A lost disk takes the changes with it, and its node then
//! recovers by the rule of an earlier roster.

use rille_types::{Address, MAX_NODES, MAX_VOTERS, NodeId, NodeSet, Role, Roles};
use serde::{Deserialize, Serialize};

use crate::roster_format::RosterFormat;
use crate::{Closed, Config, MOST_CLOSED, Revision};

/// The team between two changes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "RosterFormat", into = "RosterFormat")]
pub struct Roster {
    /// The number of changes so far. Roster 0 is the team file's.
    pub number: u32,
    /// The places in use: the founders', then the newcomers'.
    pub size: usize,
    /// The role that each has now, or had when it was retired.
    pub roles: Roles,
    /// The relays and observers that have been voters or members, and so may hold the second copy of a record.
    pub demoted: NodeSet,
    /// The places that have left for good.
    pub retired: NodeSet,
    /// The most disk faults that the team survives, whatever its team files say, once a change has set a limit.
    pub disk_faults: Option<usize>,
    /// The nodes that changes have added, in the order of their places.
    pub newcomers: Vec<Newcomer>,
    /// The prefixes of the tasks that the team has forgotten.
    pub closed: Closed,
    /// The team's settings.
    pub revision: Revision,
}

/// A node that a change adds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Newcomer {
    /// Its name.
    pub name: String,
    /// Where a team without broadcast finds it.
    pub address: Option<Address>,
    /// The role with which it begins.
    pub role: Role,
}

impl Newcomer {
    /// A voter without an address.
    pub fn named(name: impl Into<String>) -> Self {
        Self { name: name.into(), address: None, role: Role::Voter }
    }
}

/// What an operator wants of the team. It describes the result, so asking for it twice changes nothing more.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Change {
    /// Nodes that are to be in the team. The host checks that no founder has one of their names.
    pub add: Vec<Newcomer>,
    /// Nodes of the team, and the roles that they are to have.
    pub roles: Vec<(NodeId, Role)>,
    /// The disk faults to survive, which must not be more than now.
    pub disk_faults: Option<usize>,
    /// A prefix of tasks that are to be forgotten, and never granted again.
    pub close: Option<String>,
    /// The revision that is to follow the present one.
    pub revise: Option<Revision>,
}

impl Change {
    /// Whether the two give one node different roles.
    pub(crate) fn contradicts(&self, other: &Self) -> bool {
        self.roles.iter().any(|own| other.roles.iter().any(|theirs| own.0 == theirs.0 && own.1 != theirs.1))
    }

    /// This and `other` in one, if that only gives roles to further nodes. Otherwise this alone.
    pub(crate) fn with_roles_of(&self, other: &Self) -> Self {
        let is_further = |(node, _): &(NodeId, Role)| self.roles.iter().all(|(named, _)| named != node);
        let fits = *other == Self { roles: other.roles.clone(), ..Self::default() }
            && other.roles.iter().all(is_further);
        let roles = self.roles.iter().chain(other.roles.iter().filter(|_| fits)).copied().collect();
        Self { roles, ..self.clone() }
    }
}

impl Roster {
    pub(crate) fn first(config: &Config) -> Self {
        let (size, retired) = (config.founders, NodeSet::EMPTY);
        Self {
            number: 0,
            size,
            roles: config.roles.first(size),
            demoted: NodeSet::EMPTY,
            retired,
            disk_faults: None,
            newcomers: Vec::new(),
            closed: Closed::default(),
            revision: Revision::default(),
        }
    }

    /// The places whose votes count.
    pub fn voters(&self) -> NodeSet {
        (self.everyone() & self.roles.voters()) - self.retired
    }

    /// The votes that decide.
    pub fn majority(&self) -> usize {
        self.voters().len() / 2 + 1
    }

    /// Every place in use.
    pub(crate) fn everyone(&self) -> NodeSet {
        NodeSet::all(self.size)
    }

    /// Whether `node` is a place in use. Unlike a [`NodeSet`], this is safe to ask about any number.
    pub(crate) fn declares(&self, node: NodeId) -> bool {
        node.index() < self.size
    }

    /// A grant is gone with the disks of a whole majority.
    pub(crate) fn most_faults(&self) -> usize {
        self.disk_faults.unwrap_or(usize::MAX).min(self.majority() - 1)
    }

    /// The disk faults that the team survives.
    pub(crate) fn faults(&self, config: &Config) -> usize {
        config.disk_faults.min(self.most_faults())
    }

    /// How many other voters must acknowledge a boot, if `recovering` of them have not recovered themselves.
    ///
    /// `n - W + 1` others meet every majority in some other node. Each replier that is still recovering may have lost
    /// its disk, so it takes one more, up to the `f - 1` faults that remain beside this node's own.
    pub(crate) fn replies_needed(&self, config: &Config, recovering: usize) -> usize {
        self.voters().len() - self.majority() + self.faults(config).min(recovering + 1)
    }

    /// Whether a team with these founders could have come to this roster.
    pub(crate) fn fits(&self, config: &Config) -> bool {
        self.size == config.founders + self.newcomers.len()
            && self.size <= NodeId::PLACES
            && self.number < u32::MAX
            && self.closed.prefixes().len() <= MOST_CLOSED
            && !self.voters().is_empty()
            && self.everyone().covers(self.retired)
            && self.roles == self.roles.first(self.size)
    }

    /// The next roster, in which the retired have no vote.
    pub(crate) fn without(&self, retired: NodeSet) -> Self {
        Self { number: self.number + 1, retired: self.retired | retired, ..self.clone() }
    }

    /// The next roster, with `change` made as well, or why there can be none.
    pub(crate) fn changed(&self, config: &Config, retired: NodeSet, change: &Change) -> Result<Self, String> {
        let mut next = self.without(retired);
        change.roles.iter().try_for_each(|(node, role)| next.set_role(*node, *role))?;
        change.close.iter().try_for_each(|prefix| next.closed.insert(prefix))?;
        if let Some(wanted) = &change.revise {
            next.revision = self.revision.followed_by(wanted)?.clone();
        }
        change.add.iter().try_for_each(|newcomer| next.add(newcomer))?;
        let stayers = (next.voters() & self.voters()).len();
        if stayers == 0 {
            return Err("none of the present voters would be left: make another node a voter first".into());
        } else if next.voters().len() > MAX_VOTERS {
            return Err(format!("a team has at most {MAX_VOTERS} voters: give further nodes another role"));
        // A lone voter has no other way to get a second.
        } else if stayers < next.majority() && next.voters().len() > 2 {
            return Err(format!(
                "the {stayers} present voters would be no majority of the new team: add fewer than {stayers} nodes \
                 at a time to them"
            ));
        }
        if let Some(faults) = change.disk_faults.filter(|faults| *faults >= next.majority()) {
            let (voters, most) = (next.voters().len(), next.majority() - 1);
            return Err(format!("{voters} voters cannot survive {faults} lost disks: give 0 to {most}"));
        }
        let present = self.faults(config);
        if change.disk_faults.is_some_and(|faults| faults > present) {
            return Err(format!(
                "the team survives {present} lost disks, and a change cannot raise that, because a lost disk takes \
                 the change with it: give 0 to {present}"
            ));
        }
        // Disks that go back to before a growth can still be a majority of the smaller team.
        let limit =
            if !self.voters().covers(next.voters()) { Some(self.most_faults()) } else { self.disk_faults };
        next.disk_faults = change.disk_faults.or(limit);
        Ok(next)
    }

    fn set_role(&mut self, node: NodeId, role: Role) -> Result<(), String> {
        if !self.declares(node) {
            return Err(format!("the team has no node number {}", node.0));
        } else if self.retired.contains(node) {
            return Err("that node has been retired, and a name is never used again".into());
        }
        let keepers = self.everyone() & self.roles.keepers();
        self.roles.set(node, role);
        self.demoted = (self.demoted | keepers) & self.roles.guests();
        Ok(())
    }

    fn add(&mut self, newcomer: &Newcomer) -> Result<(), String> {
        let name = &newcomer.name;
        let founders = self.size - self.newcomers.len();
        let same_address = |known: &Newcomer| known.address.is_some() && known.address == newcomer.address;
        for (place, known) in (founders as u8..).map(NodeId).zip(&self.newcomers) {
            match (known.name == *name, !self.retired.contains(place)) {
                (true, true) if known.role != newcomer.role => {
                    return Err(format!(
                        "{name:?} has been added with the role {}, and `--set` changes that",
                        known.role
                    ));
                }
                (true, true) => {
                    return match known
                        .address
                        .as_ref()
                        .filter(|_| newcomer.address.is_some() && !same_address(known))
                    {
                        Some(address) => Err(format!(
                            "{name:?} has been added at {address}: to move it, give it a [[node]] table in the team files"
                        )),
                        None => Ok(()),
                    };
                }
                (true, false) => {
                    return Err(format!("{name:?} has been retired, and a name is never used again"));
                }
                (false, _) if same_address(known) => {
                    return Err(format!("{:?} has that address", known.name));
                }
                (false, _) => {}
            }
        }
        if self.size >= MAX_NODES {
            return Err(format!("a team has at most {MAX_NODES} names, those of retired nodes included"));
        }
        self.roles.set(NodeId(self.size as u8), newcomer.role);
        self.size += 1;
        self.newcomers.push(newcomer.clone());
        Ok(())
    }

    /// Whether `next` differs by more than its number.
    pub(crate) fn differs_from(&self, next: &Self) -> bool {
        (self.size, self.roles, self.retired, self.disk_faults, &self.closed, self.revision.number)
            != (next.size, next.roles, next.retired, next.disk_faults, &next.closed, next.revision.number)
    }

    /// The teammates that `next` makes voters, if the present ones are no majority without them.
    pub(crate) fn promoted_needed_for(&self, next: &Self, config: &Config) -> NodeSet {
        let has_majority = (next.voters() & self.voters()).len() >= next.majority();
        if has_majority {
            NodeSet::EMPTY
        } else {
            (next.voters() - self.voters() - NodeSet::of(config.me)) & self.everyone()
        }
    }

    /// How many of its voters must be running for the team to go on working under `next`.
    ///
    /// Dropping the retired, closing names, revisions and lowering `disk_faults` make nothing harder. Any other change must leave a majority.
    /// An addition must also leave, with the new voters, enough to recover if all restart, as they do when the team grows.
    pub(crate) fn needed_for(&self, next: &Self, config: &Config) -> usize {
        if (self.size, self.roles) == (next.size, next.roles) {
            return 0;
        }
        let (stayers, added) = ((next.voters() & self.voters()).len(), (next.voters() - self.voters()).len());
        let to_recover = if next.size > self.size { next.replies_needed(config, next.size) + 1 } else { 0 };
        next.majority().max(to_recover.saturating_sub(added)).min(stayers)
    }
}
