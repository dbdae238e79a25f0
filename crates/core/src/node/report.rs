//! Works out a node's status.

mod radios;

use std::collections::BTreeSet;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Role, Time, TypeId};
use rille_wire::intervals::Class;

use super::Node;
use crate::subscription::cursors;
use crate::{Counters, Link, PeerStatus, Status, TypeBytes};

/// How long after a boot silence is worth a word.
const SILENCE: Duration = Duration::from_secs(5);

impl Node {
    /// Has [`status`](Self::status) count the rest of each record that a silent teammate has begun to send. Blocks on the disk.
    pub fn measure_missing(&mut self) {
        for node in (self.store.teammates() - self.links.heard).iter() {
            self.store.measure_last_records(node);
        }
    }

    /// A snapshot of links, debts and problems.
    pub fn status(&self, now: Time) -> Status {
        Status {
            boot: self.store.boot,
            problems: self.problems(now),
            wants: self.wanted(),
            peers: self.peers(now),
            catching_up: self.bulk.level.catching_up().to_vec(),
            in_step: self.schema.ids().all(|kind| self.bulk.is_in_step(now, &self.store, kind))
                && self.counters.frames_received > 0,
            voting: self.claims.machine.votes(),
            recovered: self.claims.machine.recovered(),
            roles: self.roles(),
            pending_claims: self.pending_claims(),
            cursors: cursors::names(&self.store).into_iter().filter(|name| name != cursors::CLAIMS).collect(),
            disk_used: self.store.disk_used(),
            disk_room: self.store.disk_room(),
            largest_record: self.schema.team.disk_budget.map(|_| self.largest_shared_record()),
            channel_share: self.radios[self.links.main].scheduler.medium.share(),
            queue_delay: self.radios[self.links.main].scheduler.medium.queue(now),
            counters: self.counters(),
            type_bytes: self.type_bytes(),
            conflicts: self.schema.team.type_ids().map(|kind| self.conflict_count(now, kind)).collect(),
        }
    }

    /// Totals since this boot.
    pub fn counters(&self) -> Counters {
        Counters {
            urgent_repeats: self.urgent.repeat_count,
            holes_given_up: self.bulk.holes_given_up(),
            values_overtaken: self.store.values.overtaken(),
            ..self.counters
        }
    }

    /// [`Status::type_bytes`] alone.
    pub fn type_bytes(&self) -> Vec<TypeBytes> {
        let bytes =
            self.writer.type_bytes.iter().zip(&self.urgent.first_bytes).take(self.schema.team.types.len());
        bytes.map(|(bytes, urgent)| TypeBytes { sent: bytes.sent + urgent, ..*bytes }).collect()
    }

    /// The link to each other node. Unlike [`status`](Self::status), this takes no longer as the log grows.
    pub fn links(&self, now: Time) -> impl Iterator<Item = (NodeId, Link)> {
        let link = move |node| match () {
            () if self.store.retired.contains(node) => Link::Retired,
            () if self.links.neighbours.contains(node) => Link::Up,
            () if self.links.heard.contains(node) || self.links.is_calling(now, node) => Link::OneWay,
            () => Link::Down,
        };
        let others = self.schema.team.everyone().iter().filter(|node| *node != self.store.me);
        others.map(move |node| (node, link(node)))
    }

    /// [`Status::problems`] alone, which is as quick.
    pub fn problems(&self, now: Time) -> Vec<String> {
        let of_peers = self
            .links(now)
            .flat_map(|(node, link)| [self.peer_problem(now, node, link), self.loss_problem(now, node)]);
        let disputes = self.schema.team.type_ids().filter_map(|kind| self.dispute_problem(kind));
        of_peers
            .flatten()
            .chain(self.radio_problems())
            .chain(self.own_problems(now))
            .chain(self.key_problem())
            .chain(disputes)
            .chain(self.schema.team.type_ids().filter_map(|kind| self.conflict_problem(now, kind)))
            .chain(self.wants_problem())
            .chain(self.urgent.problems(now))
            .collect()
    }

    /// In words, what takes the disk's room and what would free it.
    pub(super) fn why_full(&self) -> String {
        let readers = match () {
            () if cursors::has_named(&self.store) => "delete named cursors that nobody reads",
            () if self.absent_readers.is_none() && !self.subscriptions.is_empty() => {
                "they are freed as subscribers read them"
            }
            () => "they are kept for a short while, for subscribers that may come back",
        };
        let causes = self.why_unpruned().into_iter().chain([self.store.why_full(self.in_range(), readers)]);
        causes.collect::<Vec<_>>().join(" ")
    }

    /// The nodes that this one or a neighbour hears. No message may suggest that those are gone.
    pub(super) fn in_range(&self) -> NodeSet {
        let neighbours = self.links.neighbours;
        neighbours.iter().fold(neighbours, |near, node| near | self.links.session(node).hears)
    }

    pub(super) fn peers(&self, now: Time) -> Vec<PeerStatus> {
        let owed = self.bulk.owed(&self.store);
        self.links(now).map(|(node, link)| self.peer_status(now, node, link, owed[node])).collect()
    }

    fn peer_status(&self, now: Time, node: NodeId, link: Link, owed: [u64; 2]) -> PeerStatus {
        let last_heard = self.links.last_arrival(node).map(|at| now - at);
        let [owed_mission_critical, owed_key] = owed;
        let loss = self.links.losses.share(node);
        let backlog =
            |node| self.urgent.reports.waiting(now, node).map_or(0, |it| it.mission_critical + it.key);
        let (drain, obstacle) = match owed {
            [0, 0] => (Duration::ZERO, None),
            _ => self.bulk.drain_time(now, &self.store, &self.links, node, backlog),
        };
        PeerStatus {
            node,
            link,
            radios: self.radio_links(node),
            last_heard,
            loss,
            owed_mission_critical,
            owed_key,
            missing: self.store.missing_of(node),
            owed_time_sensitive: if self.store.retired.contains(node) {
                0
            } else {
                self.urgent.owed(now, node)
            },
            waiting: self.urgent.reports.waiting(now, node),
            drain,
            obstacle,
        }
    }

    fn loss_problem(&self, now: Time, node: NodeId) -> Option<String> {
        let (name, loss) = (&self.schema.team.nodes[node.index()], self.links.harmful_loss(now, node)?);
        Some(format!(
            "The link to {name:?} loses {:.0}% of its frames, so records are slow or late. Move closer, check the \
             antennas, or put a teammate between the two.",
            loss * 100.0
        ))
    }

    fn peer_problem(&self, now: Time, node: NodeId, link: Link) -> Option<String> {
        let (name, peer) = (&self.schema.team.nodes[node.index()], self.links.peer(node));
        if peer.other_roster {
            return Some(format!(
                "The team file of {name:?} has another list of nodes or other roles, so nothing is exchanged with it. Give \
                 every node the same list, in the same order."
            ));
        }
        let differences =
            peer.session.as_ref().map(|session| session.kinds.differences(&self.schema)).unwrap_or_default();
        if !differences.is_empty() {
            return Some(format!(
                "The team file of {name:?} differs: {}. The other types keep flowing.",
                differences.join("; ")
            ));
        }
        let at_odds = peer.session.iter().flat_map(|session| session.kinds.at_odds());
        let at_odds: BTreeSet<_> =
            at_odds.map(|kind| self.schema.team.declared_name(&self.schema[kind])).collect();
        if !at_odds.is_empty() {
            return Some(format!(
                "The team file of {name:?} differs: it gives {} another `to` or urgency. Each node follows its own file, so a \
                 recipient that only one of them names may miss records, or be waited for in vain.",
                at_odds.iter().map(|name| format!("{name:?}")).collect::<Vec<_>>().join(", ")
            ));
        }
        if peer.full.is_some() && self.roles().keepers().contains(node) && link == Link::Up {
            return Some(format!(
                "The disk of {name:?} is full, so what it is owed waits here. See `rille status` there."
            ));
        }
        // Every meeting begins one way.
        let has_lasted = || now - self.links.born > SILENCE && self.links.steady(now).1.contains(node);
        (link == Link::OneWay && has_lasted()).then(|| {
            format!("This node hears {name:?}, which does not hear it. Check for blocked broadcast or a firewall on the way there.")
        })
    }

    fn conflict_count(&self, now: Time, kind: TypeId) -> u64 {
        self.store.conflict_count(kind) + self.urgent.board.conflict_count(now, &self.store, kind)
    }

    fn conflict_problem(&self, now: Time, kind: TypeId) -> Option<String> {
        let (name, count) = (&self.schema[kind].name, self.conflict_count(now, kind));
        let keys = if count == 1 { "key" } else { "keys" };
        (count > 0).then(|| {
            format!(
                "{name:?} has a conflict in {count} {keys}: a later write loses, after a disk fault, a power cut or a wrong clock. \
                 List them with `rille scan --conflicts {name}`, and write or delete each key again."
            )
        })
    }

    fn dispute_problem(&self, kind: TypeId) -> Option<String> {
        let name = &self.schema[kind].name;
        self.store.disputed(kind).next().map(|_| {
            format!(
                "A cursor has unread records of {name:?}, whose `to` leaves this node out, and version 0.4.0 did not note \
                 whether it did so when they came. They are kept, and given to no subscriber. If this node was a recipient \
                 then, run `rille resume --was-recipient {name}`. If not, run `rille resume --was-carrier {name}`."
            )
        })
    }

    fn query_problem(&self, now: Time) -> Option<String> {
        let awaited = self.bulk.awaited_by_queries(&self.store, now);
        (!awaited.is_empty()).then(|| {
            format!(
                "A client has presented a token or a receipt from a lost disk or another team. Its call waits for \
                 word from {}.",
                self.schema.names(awaited)
            )
        })
    }

    fn hole_problem(&self, now: Time) -> Option<String> {
        let awaited = self.bulk.awaited_by_recalls(&self.store, now)
            | self.bulk.awaited_by_inquiries(&self.store, now, self.links.neighbours);
        (!awaited.is_empty()).then(|| {
            format!(
                "This node lacks records that no neighbour holds. Their streams wait for {}, which may hold \
                 them: bring those into range, and retire only those that are gone for good.",
                self.schema.names(awaited)
            )
        })
    }

    fn stopped_problem(&self) -> Option<String> {
        let names: Vec<_> =
            self.store.stopped_types().map(|kind| format!("{:?}", self.schema[kind].name)).collect();
        (!names.is_empty()).then(|| {
            // Without room for key records, another problem gives the causes.
            let causes = if self.store.has_room(Class::Key) { self.why_full() } else { String::new() };
            format!("This node has no room for more of {}, and refuses it. {causes}", names.join(", "))
                .trim_end()
                .into()
        })
    }

    fn own_problems(&self, now: Time) -> impl Iterator<Item = String> {
        let (counters, radio) = (&self.counters, self.links.figures);
        let unlisted = self.unlisted_problem(now);
        let silent = now - self.links.born > SILENCE
            && unlisted.is_none()
            && self.store.teammates().iter().all(|node| self.links.last_heard(node).is_none());
        let is_relay = self.store.role() == Role::Relay;
        let problems = [
            unlisted,
            (silent && counters.frames_rejected > 0).then(|| {
                format!("{} frames have come, but none was made with this node's key and wire format. Compare the key files, and `rille --version`.", counters.frames_rejected)
            }),
            (silent && counters.frames_rejected == 0).then(|| match radio.broadcast {
                true => "No teammate has been heard since this boot. If one is in range, broadcast and multicast may be \
                         blocked: use the unicast transport."
                    .into(),
                false => "No teammate has been heard since this boot. If one is in range, check its address.".into(),
            }),
            (self.bulk.large_frames.are_lost() && !self.links.neighbours.is_empty()).then(|| {
                format!(
                    "Small frames reach the neighbours, but large ones do not. `mtu` ({}) is probably too high \
                     for the radio.",
                    radio.mtu
                )
            }),
            // A relay goes on forwarding when it is full, until its values leave no room for that.
            (if is_relay { self.store.is_full(Class::Key) } else { !self.store.has_room(Class::Key) }).then(|| {
                let refused = if self.store.has_room(Class::MissionCritical) { "key" } else { "key and mission-critical" };
                format!("The disk or its budget is full, so {refused} records are refused. {}", self.why_full())
            }),
            self.stopped_problem(),
            self.unstated_keep_problem(),
            self.store.read_error().map(|error| {
                format!("The disk fails to read stored records ({error}), so all that needs them waits. Check the disk.")
            }),
            self.store.is_hold_stuck().then(|| {
                "This node's disk is empty or old, and so is that of every teammate that it has met. Its `latest` writes \
                 wait here until it meets another. If none can come, run `rille resume`."
                    .into()
            }),
            self.query_problem(now),
            self.hole_problem(now),
            self.claims_problem(now),
            self.duplicate_node_problem(now),
            self.store.retired.contains(self.store.me).then(|| "The team has retired this node.".into()),
        ];
        problems.into_iter().flatten()
    }
}
