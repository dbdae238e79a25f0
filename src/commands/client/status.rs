//! How a node's status is printed.

use std::time::Duration;

use rille_client::proto::peer::Link;
use rille_client::proto::{Counters, Peer, RecordType, Roster, Waiting, Wanted};
use rille_client::{Policy, Status, Urgency};
use rille_types::{BootId, Role};
use serde_json::{Value, json};

use super::Printable;
use super::text::{list, percent, safe, size, span, table};

/// The headings of [`peer_row`]. The three classes are bytes owed to the peer, and the rest is what waits on it.
pub const PEER_HEADINGS: [&str; 12] = [
    "PEER",
    "LINK",
    "HEARD",
    "LOSS",
    "OWED URGENT",
    "CRITICAL",
    "KEY",
    "DRAIN",
    "WAITING",
    "AS OF",
    "FOR THIS NODE",
    "RADIOS",
];

/// A peer as a row of a table.
pub fn peer_row(peer: &Peer) -> [String; 12] {
    let waiting = |cell: fn(Waiting) -> String| peer.waiting.map_or("-".into(), cell);
    let radios: Vec<_> =
        peer.radios.iter().map(|link| format!("{} {} kbit/s", link.radio, link.rate_bps / 1000)).collect();
    [
        safe(other_role(&peer.role).map_or(peer.node.clone(), |role| format!("{} ({role})", peer.node))),
        link(peer).into(),
        peer.last_heard_us.map_or("never".into(), |age| micros(age) + " ago"),
        peer.last_heard_us.map_or("-".into(), |_| percent(peer.loss)),
        size(peer.owed_time_sensitive),
        size(peer.owed_mission_critical),
        size(peer.owed_key),
        peer.blocked.as_ref().map_or(micros(peer.drain_us), safe),
        waiting(|waiting| size(waiting.mission_critical + waiting.key)),
        waiting(|waiting| micros(waiting.age_us) + " ago"),
        waiting(|waiting| size(waiting.for_this_node)),
        if radios.is_empty() { "-".into() } else { safe(radios.join(", ")) },
    ]
}

/// A role that is worth a word, since it is not the usual one.
fn other_role(role: &str) -> Option<&str> {
    role.parse().is_ok_and(|role: Role| !role.is_default()).then_some(role)
}

/// Who the node is, and whether it is fit for work.
pub fn headline(status: &Status) -> String {
    let reads = match status {
        Status { catching_up, .. } if !catching_up.is_empty() => {
            format!("catching up on {}", list(catching_up))
        }
        Status { in_step: true, .. } => "in step".into(),
        _ => "not yet level with a peer".into(),
    };
    let votes = other_role(&status.role).unwrap_or(if status.voting { "voting" } else { "not yet voting" });
    safe(format_args!(
        "{} of team {}: {reads}, {votes}{}",
        status.node,
        status.team,
        revision(status.revision)
    ))
}

/// What follows a node's state or version, once the team has had a revision.
pub fn revision(number: u32) -> String {
    if number == 0 { String::new() } else { format!(", revision {number}") }
}

/// The state of the disk.
pub fn disk(status: &Status) -> String {
    format!("{} used, room for {}", size(status.disk_used), size(status.disk_room))
}

/// The state of the radio channel.
pub fn channel(status: &Status) -> String {
    let (share, delay) = (percent(status.channel_share), micros(status.queue_delay_us));
    format!("may use {share} of {} kbit/s, frames wait {delay}", status.rate_bps / 1000)
}

/// Who votes on claims.
pub fn voters(Roster { voters, majority, disk_faults, .. }: &Roster) -> String {
    format!("{majority} of {} decide, with disk_faults = {disk_faults}: {}", voters.len(), list(voters))
}

fn want_line(wanted: &Wanted) -> String {
    safe(format_args!("wanted   by {}, of {}: {}", wanted.node, wanted.kind, wanted_keys(wanted)))
}

/// What a node wants of a type. Of many keys it gives the first few.
pub fn wanted_keys(Wanted { keys, prefixes, .. }: &Wanted) -> String {
    const KEYS_SHOWN: usize = 8;
    let more = (keys.len() > KEYS_SHOWN).then(|| format!("{} more keys", keys.len() - KEYS_SHOWN));
    let prefixes = prefixes.iter().map(|prefix| format!("{prefix}*"));
    let parts: Vec<_> = keys.iter().take(KEYS_SHOWN).cloned().chain(more).chain(prefixes).collect();
    safe(parts.join(", "))
}

/// What needs an operator's attention, a line each.
pub fn concerns(status: &Status) -> impl Iterator<Item = String> {
    let problems = status.problems.iter().map(|problem| format!("problem: {problem}"));
    let pending = status.pending_claims.iter().map(|pending| {
        let request = format!("{} {}", pending.request, pending.subject);
        format!("pending: {}: {}", request.trim_end(), pending.cause())
    });
    problems.chain(pending).map(safe)
}

impl Printable for Status {
    fn text(&self) -> String {
        let counters = self.counters.unwrap_or_default();
        let Counters { frames_sent, frames_received, frames_rejected, frames_replayed, .. } = counters;
        let types = self.types.iter().map(|kind| {
            let expiry = kind.expiry_us.map_or("-".into(), micros);
            let (priority, written, sent) =
                (kind.priority.to_string(), size(kind.written_bytes), size(kind.sent_bytes));
            [safe(&kind.name), policy(kind).into(), urgency(kind).into(), priority, expiry, written, sent]
        });
        let mut lines = vec![
            headline(self),
            format!("disk     {}", disk(self)),
            format!("channel  {}", channel(self)),
            format!(
                "frames   {frames_sent} sent, {frames_received} received, {frames_rejected} rejected, \
                 {frames_replayed} replayed"
            ),
            format!("cursors  {}", list(&self.cursors)),
        ];
        lines.extend(self.roster.as_ref().map(|roster| format!("voters   {}", voters(roster))));
        if self.is_anonymous {
            lines.push(
                "hardware cannot be told from a copy's, so a clone gets its tasks, under higher fencing numbers"
                    .into(),
            );
        }
        if counters.values_overtaken > 0 {
            lines.push(format!(
                "values   {} overtaken by another disk of this node",
                counters.values_overtaken
            ));
        }
        lines.extend(self.wants.iter().map(want_line));
        lines.extend(concerns(self));
        let peers = table(PEER_HEADINGS, self.peers.iter().map(peer_row));
        let types = table(["TYPE", "POLICY", "URGENCY", "PRIORITY", "EXPIRY", "WRITTEN", "AS SENT"], types);
        [lines.join("\n"), peers, types].join("\n\n")
    }

    fn json(&self) -> Value {
        let peers = self.peers.iter().map(|peer| {
            json!({
                "node": peer.node,
                "role": peer.role,
                "link": link(peer),
                "last_heard_ms": peer.last_heard_us.map(millis),
                "loss": peer.loss,
                "radios": Value::from_iter(peer.radios.iter().map(|link| json!({
                    "radio": link.radio,
                    "rate_bps": link.rate_bps,
                    "delay_ms": millis(link.delay_us),
                }))),
                "owed_bytes": {
                    "time_sensitive": peer.owed_time_sensitive,
                    "mission_critical": peer.owed_mission_critical,
                    "key": peer.owed_key,
                },
                "drain_ms": millis(peer.drain_us),
                "blocked": peer.blocked,
                "waiting": peer.waiting.map(|waiting| json!({
                    "age_ms": millis(waiting.age_us),
                    "mission_critical": waiting.mission_critical,
                    "key": waiting.key,
                    "for_this_node": waiting.for_this_node,
                })),
            })
        });
        let types = self.types.iter().map(|kind| {
            json!({
                "name": kind.name,
                "read_only": kind.read_only,
                "policy": policy(kind),
                "urgency": urgency(kind),
                "priority": kind.priority,
                "expiry_ms": kind.expiry_us.map(millis),
                "max_bytes": kind.max_bytes,
                "max_rate": kind.max_rate,
                "conflicts": kind.conflicts,
                "written_bytes": kind.written_bytes,
                "sent_bytes": kind.sent_bytes,
            })
        });
        let wants = self.wants.iter().map(|Wanted { node, kind, keys, prefixes }| {
            json!({"node": node, "type": kind, "keys": keys, "prefixes": prefixes})
        });
        json!({
            "team": self.team,
            "node": self.node,
            "boot": BootId::from_u64(self.boot).to_string(),
            "in_step": self.in_step,
            "catching_up": self.catching_up,
            "role": self.role,
            "voting": self.voting,
            "revision": self.revision,
            "may_lack_revision": self.may_lack_revision,
            "recovered": self.recovered,
            "anonymous": self.is_anonymous,
            "roster": self.roster,
            "problems": self.problems,
            "pending_claims": self.pending_claims,
            "cursors": self.cursors,
            "wants": wants.collect::<Value>(),
            "disk_used": self.disk_used,
            "disk_room": self.disk_room,
            "rate_bps": self.rate_bps,
            "channel_share": self.channel_share,
            "queue_delay_ms": millis(self.queue_delay_us),
            "peers": Value::from_iter(peers),
            "types": Value::from_iter(types),
            "counters": self.counters,
        })
    }
}

fn micros(microseconds: u64) -> String {
    span(Duration::from_micros(microseconds))
}

fn millis(microseconds: u64) -> f64 {
    microseconds as f64 / 1000.0
}

fn link(peer: &Peer) -> &'static str {
    match peer.link() {
        Link::Up => "up",
        Link::OneWay => "one-way",
        Link::Down => "down",
        Link::Retired => "retired",
        Link::Unspecified => "unknown",
    }
}

fn policy(kind: &RecordType) -> &'static str {
    match kind.policy() {
        Policy::None => "none",
        Policy::Latest => "latest",
        Policy::All => "all",
        Policy::Unspecified => "unknown",
    }
}

fn urgency(kind: &RecordType) -> &'static str {
    match kind.urgency() {
        Urgency::TimeSensitive => "time-sensitive",
        Urgency::MissionCritical => "mission-critical",
        Urgency::Key => "key",
        Urgency::Unspecified => "unknown",
    }
}
