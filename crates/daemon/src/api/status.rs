//! The node's status as the API's message.

use std::time::Duration;

use rille_claims::{Change, Pending, Request};
use rille_client::proto::{self, peer};
use rille_core::{Counters, Link, Node, PeerStatus, RadioLink, Status, Waiting, Wanted};
use rille_types::{FILE_NOTES, MAX_RECORD_BYTES, NodeId, Policy, Roles, Team, TypeId, Urgency};

use super::replies::{node_name, policy, type_name};
use crate::directory::Identity;

pub fn status(identity: &Identity, status: Status) -> proto::Status {
    let team = &*identity.team;
    let is_shown = |name: &str| !(team.has_files() && name == FILE_NOTES);
    proto::Status {
        team: team.name.clone(),
        node: identity.name().to_owned(),
        boot: status.boot.to_u64(),
        types: team.declared_types().map(|(kind, _)| record_type(team, kind, &status)).collect(),
        rate_bps: team.radio.rate_bps,
        peers: status.peers.iter().map(|each| peer(team, status.roles, each)).collect(),
        catching_up: status.catching_up.iter().map(|kind| type_name(team, *kind)).collect(),
        in_step: status.in_step,
        voting: status.voting,
        recovered: status.recovered,
        role: status.roles.of(identity.me).to_string(),
        pending_claims: status.pending_claims.into_iter().map(|each| pending_claim(team, each)).collect(),
        cursors: status
            .cursors
            .into_iter()
            .filter(|name| is_shown(name) && name != rille_commands::CURSOR)
            .collect(),
        wants: status.wants.into_iter().map(|each| wanted(team, each)).collect(),
        disk_used: status.disk_used,
        disk_room: status.disk_room,
        channel_share: status.channel_share,
        queue_delay_us: micros(status.queue_delay),
        problems: status.problems,
        counters: Some(counters(status.counters)),
        roster: None,
        is_anonymous: false,
        may_lack_revision: false,
        revision: identity.revision(),
    }
}

pub fn roster(team: &Team, node: &Node) -> proto::Roster {
    let roster = node.roster();
    let names = team.founders().iter().chain(roster.newcomers.iter().map(|newcomer| &newcomer.name));
    let nodes = (0..).map(NodeId).zip(names).filter(|(place, _)| !roster.retired.contains(*place));
    let voters = nodes.clone().filter(|(place, _)| roster.voters().contains(*place));
    let is_unstarted = |(place, _): &(NodeId, _)| {
        place.index() >= team.founders().len() && !node.have_met().contains(*place)
    };
    proto::Roster {
        unstarted: nodes.filter(is_unstarted).map(|(_, name)| name.clone()).collect(),
        number: roster.number,
        closed: roster.closed.prefixes().cloned().collect(),
        voters: voters.map(|(_, name)| name.clone()).collect(),
        majority: roster.majority() as u32,
        disk_faults: node.disk_faults() as u32,
    }
}

pub(super) fn micros(duration: Duration) -> u64 {
    duration.as_micros().try_into().unwrap_or(u64::MAX)
}

fn record_type(team: &Team, kind: TypeId, status: &Status) -> proto::RecordType {
    let def = &team.types[kind.index()];
    let lanes =
        || team.types.iter().zip(&status.type_bytes).filter(|(it, _)| team.declared_name(it) == def.name);
    let largest =
        status.largest_record.filter(|_| def.policy != Policy::None).unwrap_or(MAX_RECORD_BYTES as u64);
    let urgency = match def.urgency {
        Urgency::TimeSensitive => proto::Urgency::TimeSensitive,
        Urgency::MissionCritical => proto::Urgency::MissionCritical,
        Urgency::Key => proto::Urgency::Key,
    };
    proto::RecordType {
        name: def.name.clone(),
        policy: policy(team, kind),
        urgency: urgency.into(),
        priority: def.priority,
        files: def.files,
        read_only: def.read_only,
        conflicts: status.conflicts[kind.index()],
        expiry_us: def.limits.map(|limits| micros(limits.expiry)),
        max_bytes: def.limits.map_or(largest, |limits| limits.max_bytes as u64),
        max_rate: def.limits.map(|limits| limits.max_rate),
        written_bytes: lanes().map(|(_, bytes)| bytes.written).sum(),
        sent_bytes: lanes().map(|(_, bytes)| bytes.sent).sum(),
    }
}

fn peer(team: &Team, roles: Roles, status: &PeerStatus) -> proto::Peer {
    let link = match status.link {
        Link::Up => peer::Link::Up,
        Link::OneWay => peer::Link::OneWay,
        Link::Down => peer::Link::Down,
        Link::Retired => peer::Link::Retired,
    };
    let radio = |link: &RadioLink| proto::RadioLink {
        radio: team.radios().nth(link.radio).expect("a radio of the team").name.to_owned(),
        rate_bps: link.rate_bps,
        delay_us: micros(link.delay),
    };
    proto::Peer {
        node: node_name(team, status.node),
        link: link.into(),
        role: roles.of(status.node).to_string(),
        last_heard_us: status.last_heard.map(micros),
        loss: status.loss,
        radios: status.radios.iter().map(radio).collect(),
        owed_time_sensitive: status.owed_time_sensitive,
        owed_mission_critical: status.owed_mission_critical,
        owed_key: status.owed_key,
        missing: status.missing,
        drain_us: micros(status.drain),
        blocked: status.obstacle.map(|obstacle| obstacle.describe(team)),
        waiting: status.waiting.map(|Waiting { age, mission_critical, key, for_this_node, period }| {
            proto::Waiting {
                age_us: micros(age),
                period_us: micros(period),
                mission_critical,
                key,
                for_this_node,
            }
        }),
    }
}

fn wanted(team: &Team, (node, Wanted { kind, keys, prefixes }): (NodeId, Wanted)) -> proto::Wanted {
    proto::Wanted { node: node_name(team, node), kind, keys, prefixes }
}

fn pending_claim(team: &Team, pending: Pending) -> proto::PendingClaim {
    let (request, subject) = match pending.request {
        Request::Claim(task) | Request::ClaimWithin(task, _) => ("claim", task),
        Request::ClaimAny(..) => ("claim-any", String::new()),
        Request::Release(task) => ("release", task),
        Request::Complete(task) => ("complete", task),
        Request::Revoke(task, _) => ("revoke", task),
        Request::Change(Change { close: Some(prefix), .. }) => ("close", prefix),
        Request::Change(Change { revise: Some(revision), .. }) => ("apply", revision.number.to_string()),
        Request::Change(change) => {
            ("change", change.add.into_iter().map(|node| node.name).collect::<Vec<_>>().join(", "))
        }
        Request::Mine => ("mine", String::new()),
        Request::Retire(node) => ("retire", node_name(team, node)),
    };
    let waiting_for = pending.waiting_for.iter().map(|node| node_name(team, node)).collect();
    proto::PendingClaim {
        request: request.to_owned(),
        subject,
        reason: pending.reason,
        waiting_for,
        is_saved: pending.is_saved,
    }
}

fn counters(counters: Counters) -> proto::Counters {
    proto::Counters {
        frames_sent: counters.frames_sent,
        sent_header: counters.sent.header,
        sent_control: counters.sent.control,
        sent_urgent: counters.sent.urgent,
        sent_bulk: counters.sent.bulk,
        frames_received: counters.frames_received,
        frames_rejected: counters.frames_rejected,
        frames_replayed: counters.frames_replayed,
        bulk_useful: counters.bulk_useful,
        bulk_duplicate: counters.bulk_duplicate,
        bulk_undecodable: counters.bulk_undecodable,
        urgent_repeats: counters.urgent_repeats,
        commits: counters.commits,
        damaged_reads: counters.damaged_reads,
        holes_given_up: counters.holes_given_up,
        values_overtaken: counters.values_overtaken,
    }
}
