//! Who is waited for, now that some teammates may be *guests*: relays and observers.
//!
//! Invariant: no claim, pruning, hole or wait for replication depends on a guest that is out of reach. But a hole waits for
//! one that has been a voter or member and has yet to hand over, or for a relay that may carry a file. And a disk that may have forgotten a promotion takes no node
//! for a guest when it prunes.

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Role, Roles};

use super::{Stage, Store, StoreEvent, table};

/// The key of the incarnation in which this node became a relay, if its faults had had their epochs by then.
const COVERED: [u8; 2] = [table::KEPT, 0];

/// What the claims' roster says of the team.
#[derive(Clone, Copy, Default)]
pub struct RosterView {
    pub number: u32,
    pub roles: Roles,
    /// The guests that have been voters or members.
    pub demoted: NodeSet,
    /// The guests that are sure to be none but that, even if this roster is an old one.
    pub present_guests: NodeSet,
    /// Whether this disk is new or behind, and has yet to learn the present roles.
    pub may_be_forgotten: bool,
}

/// What the claims and the links have last said of the team.
#[derive(Default)]
pub struct Cast {
    roster: RosterView,
    /// Whether this boot has been given any.
    is_set: bool,
    /// The teammates to which no way is known.
    out_of_reach: NodeSet,
}

impl Store {
    pub fn roles(&self) -> Roles {
        self.cast.roster.roles
    }

    pub fn role(&self) -> Role {
        self.roles().of(self.me)
    }

    pub fn set_roster(&mut self, roster: RosterView) {
        let (before, roles) = (std::mem::replace(&mut self.cast.roster, roster), roster.roles);
        let was_set = std::mem::replace(&mut self.cast.is_set, true);
        if before.number != roster.number {
            let (number, nodes) = self.saved_handovers();
            self.note_handovers(number, nodes);
        }
        if was_set && before.roles == roles {
            return;
        }
        let was_relay = before.roles.of(self.me) == Role::Relay;
        self.forget_acks_of_guests(before.roles.guests() & roles.keepers());
        if self.has_guests() || !(before.roles.guests() | self.schema.team.roles.guests()).is_empty() {
            self.take_up_role(Some(before.roles.of(self.me)).filter(|_| was_set));
        }
        // A relay starts no epoch for its disk's faults.
        let has_had_epoch = || table::load(&self.log, &COVERED).unwrap_or(0u64) == self.incarnation();
        match (was_relay, self.role() == Role::Relay) {
            (true, false) if !has_had_epoch() => self.fall_behind(),
            (false, true) if was_set && self.hold_stage() != Some(Stage::Behind) => {
                let incarnation = self.incarnation();
                table::save(&mut self.log, &COVERED, &incarnation);
            }
            _ => {}
        }
    }

    /// Brings the runs in line with this node's role. The last one is saved, because damage can take the roster back.
    fn take_up_role(&mut self, in_this_boot: Option<Role>) {
        let (role, before) = (self.role(), in_this_boot.or_else(|| table::load(&self.log, &[table::KEPT])));
        table::save(&mut self.log, &[table::KEPT], &role);
        let runs: Vec<_> = self.runs().map(|(no, _)| no).filter(|no| self.has_records(*no)).collect();
        // Up to format 6 a promotion left no note.
        let is_unnoted = self.stored_format < 7 && self.schema.team.roles.guests().contains(self.me);
        if !self.is_guest() && (is_unnoted || !matches!(before, Some(Role::Member | Role::Voter))) {
            runs.iter().for_each(|no| self.note_arrears(*no));
        }
        if before == Some(role) {
            return;
        }
        for no in runs {
            match role {
                Role::Relay if before.is_some() => self.keep_for_readers(no),
                Role::Relay => {}
                Role::Observer if !self[no].declined.is_empty() => {}
                Role::Observer | Role::Member | Role::Voter if self.is_carried(no) => {}
                Role::Observer | Role::Member | Role::Voter => {
                    self.take_back_declined(no);
                    self.forget_delivered(no);
                }
            }
        }
        self.events.extend(before.map(|_| StoreEvent::RoleChanged));
    }

    /// Whether a guest among `nodes` may be a voter or member, by a change that this disk has lost.
    pub fn may_be_promoted(&self, nodes: NodeSet) -> bool {
        self.cast.roster.may_be_forgotten && !(nodes & self.teammates() & self.roles().guests()).is_empty()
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

    /// The absent guests without which bytes may be given up.
    pub fn excusable(&self) -> NodeSet {
        self.absent_guests() & self.sure_guests()
    }

    /// The guests that cannot be the only second disk of a replicated record.
    pub fn sure_guests(&self) -> NodeSet {
        self.cast.roster.present_guests - (self.demoted() - self.handed_over())
    }

    /// The teammates that may be the only second disk of a replicated record.
    pub fn holders(&self) -> NodeSet {
        self.keeping_teammates() | (self.teammates() & (self.demoted() - self.handed_over()))
    }

    pub fn roster_number(&self) -> u32 {
        self.cast.roster.number
    }

    pub fn demoted(&self) -> NodeSet {
        self.cast.roster.demoted - self.retired
    }

    /// The demoted nodes that have said that every keeper has all for which they have vouched.
    pub fn handed_over(&self) -> NodeSet {
        let (number, nodes) = self.saved_handovers();
        if number == self.roster_number() { nodes & self.demoted() } else { NodeSet::EMPTY }
    }

    /// Takes the word that `nodes` have handed over under a roster. No node is promoted and demoted again by one change.
    pub fn note_handovers(&mut self, roster: u32, nodes: NodeSet) {
        let (number, known, nodes) = (self.roster_number(), self.handed_over(), nodes & self.demoted());
        if matches!(number.checked_sub(roster), Some(0 | 1)) && !known.covers(nodes) {
            table::save(&mut self.log, &[table::HANDOVERS], &(number, known | nodes));
        }
    }

    fn saved_handovers(&self) -> (u32, NodeSet) {
        table::load(&self.log, &[table::HANDOVERS]).unwrap_or_default()
    }

    /// The guests that have acknowledged the byte at `offset` of an `all` run that is not their own.
    pub fn guests_holding(&self, no: RunNo, offset: u64) -> NodeSet {
        let guests = (self.teammates() & self.roles().guests()) - NodeSet::of(self[no].name.origin);
        let holds = |node: &NodeId| {
            (self[no].ack(*node).from..self[no].ack(*node).to).contains(&offset)
                || self.absent_file_carriers(no).contains(*node)
        };
        guests.iter().filter(|_| self.has_records(no)).filter(holds).collect()
    }

    /// The absent relays, for a run of chunks. They count as holders, since no file is lost until each has brought what it carries.
    fn absent_file_carriers(&self, no: RunNo) -> NodeSet {
        let is_lane = self.schema[self[no].name.kind].files;
        if is_lane { self.absent_guests() - self.roles().readers() } else { NodeSet::EMPTY }
    }

    /// The guests that a hole at `offset` of an `all` run cannot wait for, since it holds up what this node writes, or the pruning that it needs.
    pub fn unawaitable(&self, no: RunNo, offset: u64) -> NodeSet {
        match () {
            () if !self.has_records(no) => NodeSet::EMPTY,
            () if self.is_on_own_chain(no, offset + 1) => self.excusable(),
            () if self.is_guest() || self.has_room_to_spare() => NodeSet::EMPTY,
            () => self.excusable() - self.absent_file_carriers(no),
        }
    }

    /// The teammates that nothing can be passed on to at present.
    pub fn out_of_reach(&self) -> NodeSet {
        self.cast.out_of_reach
    }

    /// Panics if a guest counts as a keeper, or if this node vouches for bytes that it has let go.
    pub(super) fn check_roles(&self) {
        let check = |no: RunNo| {
            let (run, ack) = (&self[no], self.own_ack(no));
            assert!((self.keepers(no) & self.roles().guests()).is_empty(), "a guest keeps {:?}", run.name);
            assert!(ack.from >= run.delivered.min(ack.to), "{:?} is vouched for, and let go", run.name);
        };
        for (_, run) in self.bulk_runs().filter(|_| !self.schema.team.roles.guests().is_empty()) {
            let is_out_of_role = |node| self.is_out_of_role(node, run.ack(node));
            assert!(!self.teammates().iter().any(is_out_of_role), "a guest's word counts for {:?}", run.name);
        }
        self.bulk_runs().map(|(no, _)| no).filter(|_| self.has_guests()).for_each(check);
    }
}
