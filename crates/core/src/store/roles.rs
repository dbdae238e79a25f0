//! Who is waited for, now that some teammates may be *guests*: relays and observers.
//!
//! Invariant: no claim, pruning, hole or wait for replication depends on a guest that is out of reach.

use rille_log::RunNo;
use rille_types::{NodeSet, Role, Roles};

use super::Store;

/// What the claims and the links have last said of the team.
#[derive(Default)]
pub struct Cast {
    roles: Roles,
    /// The guests that are sure to be none but that, under every roster so far.
    sure_guests: NodeSet,
    /// The teammates to which no way is known. A team without guests has no use for this, and leaves it empty.
    out_of_reach: NodeSet,
}

impl Store {
    pub fn roles(&self) -> Roles {
        self.cast.roles
    }

    pub fn role(&self) -> Role {
        self.roles().of(self.me)
    }

    /// Takes the roles of the claims' roster. That may be an old one, except about the `sure_guests`.
    pub fn set_roles(&mut self, roles: Roles, sure_guests: NodeSet) {
        let was_relay = self.role() == Role::Relay;
        (self.cast.roles, self.cast.sure_guests) = (roles, sure_guests);
        // It has started no epoch for its disk's faults.
        if was_relay && self.role() != Role::Relay && self.incarnation() != 0 {
            self.fall_behind();
        }
    }

    pub fn set_out_of_reach(&mut self, nodes: NodeSet) {
        self.cast.out_of_reach = nodes;
    }

    pub fn has_guests(&self) -> bool {
        !self.roles().guests().is_empty()
    }

    pub fn is_guest(&self) -> bool {
        self.roles().guests().contains(self.me)
    }

    /// The other voters and members that have not been retired.
    pub fn keeping_teammates(&self) -> NodeSet {
        self.teammates() & self.roles().keepers()
    }

    /// The guests to which no way is known.
    pub fn absent_guests(&self) -> NodeSet {
        self.roles().guests() & self.cast.out_of_reach
    }

    /// The teammates whose answers are waited for.
    pub fn awaited(&self) -> NodeSet {
        self.teammates() - self.absent_guests()
    }

    /// The absent guests without which bytes may be given up. None of them can have counted as a record's second disk.
    pub fn excusable(&self) -> NodeSet {
        self.absent_guests() & self.cast.sure_guests
    }

    /// The teammates that nothing can be passed on to at present.
    pub(super) fn out_of_reach(&self) -> NodeSet {
        self.cast.out_of_reach
    }

    /// Panics if a guest counts as a keeper, or if this node vouches for bytes that it has let go.
    pub(super) fn check_roles(&self) {
        let check = |no: RunNo| {
            let (run, ack) = (&self[no], self[no].own_ack());
            assert!((self.keepers(no) & self.roles().guests()).is_empty(), "a guest keeps {:?}", run.name);
            assert!(ack.from >= run.delivered.min(ack.to), "{:?} is vouched for, and let go", run.name);
        };
        self.bulk_runs().map(|(no, _)| no).filter(|_| self.has_guests()).for_each(check);
    }
}
