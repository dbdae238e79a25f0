//! How the whole team's status is worded, for `rille status --team`, `rille top` and the page.

use std::time::Duration;

use rille_client::proto::teammate::State;
use rille_client::proto::{TeamLink, TeamStatus, Teammate, team_link};
use serde_json::{Value, json};

use super::Printable;
use super::text::{list, percent, safe, size, span, table};

/// The headings of [`row`].
pub const HEADINGS: [&str; 8] =
    ["NODE", "STATE", "AS OF", "VERSION", "KEY", "WAITING", "DRAIN", "LINKS, WITH LOSS"];
/// An alarm gives so many names in a list, and its evidence for so many nodes.
const NAMES_SHOWN: usize = 6;
const NODES_EXPLAINED: usize = 3;

impl Printable for TeamStatus {
    fn text(&self) -> String {
        let table = table(HEADINGS, self.nodes.iter().map(|node| row(self, node)));
        let alarms: Vec<_> = alarms(self).iter().map(|alarm| format!("alarm: {alarm}\n")).collect();
        if alarms.is_empty() { table } else { format!("{}\n{table}", alarms.concat()) }
    }

    fn json(&self) -> Value {
        let with_state = |mut object: Value, state: &str| {
            object["state"] = state.replace(' ', "-").into();
            object
        };
        json!({
            "nodes": Value::from_iter(self.nodes.iter().map(|node| with_state(json!(node), state(node)))),
            "links": Value::from_iter(self.links.iter().map(|link| with_state(json!(link), link_state(link)))),
            "alarms": alarms(self),
        })
    }
}

/// Whether nothing can get to a node.
pub fn is_cut_off(node: &Teammate) -> bool {
    matches!(node.state(), State::OneWay | State::OutOfReach)
}

fn state(node: &Teammate) -> &'static str {
    match node.state() {
        State::Up => "up",
        State::OneWay => "one-way",
        State::OutOfReach => "out of reach",
        State::Unknown => "unknown",
    }
}

/// A node's state, with its distance if it is more than a hop away.
pub fn reach(node: &Teammate) -> String {
    node.hops.filter(|hops| *hops > 1).map_or(state(node).into(), |hops| format!("up, {hops} hops"))
}

fn link_state(link: &TeamLink) -> &'static str {
    match link.state() {
        team_link::State::Up => "up",
        team_link::State::Lossy => "lossy",
        team_link::State::OneWay => "one-way",
        team_link::State::Gone => "gone",
        team_link::State::Unknown => "unknown",
    }
}

/// An age, in whole seconds.
fn ago(millis: u64) -> String {
    match millis / 1000 {
        seconds @ 0..60 => format!("{seconds} s ago"),
        seconds => span(Duration::from_secs(seconds)) + " ago",
    }
}

fn some(names: &[impl AsRef<str>]) -> String {
    let names: Vec<_> = names.iter().map(AsRef::as_ref).collect();
    match names.split_at_checked(NAMES_SHOWN - 1).filter(|(_, rest)| rest.len() > 1) {
        Some((first, rest)) => format!("{} and {} more", first.join(", "), rest.len()),
        None => names.join(", "),
    }
}

/// What a node's state rests on, as a sentence.
pub fn evidence(it: &Teammate) -> String {
    let (node, witnesses) = (&it.node, some(&it.witnesses));
    safe(match (it.state(), it.seen_ms.map(ago)) {
        (_, None) => format!("No node in reach can say when {node} was last heard."),
        (_, Some(ago)) if it.witnesses.is_empty() => format!("The last word of {node} was {ago}."),
        (State::Up, Some(ago)) => format!("{node} is heard by {witnesses}, as of {ago}."),
        (State::OneWay, Some(_)) => format!("{node} is heard by {witnesses}, but does not hear back."),
        (_, Some(ago)) => format!("{node} was last heard {ago}, by {witnesses}."),
    })
}

/// A line for the nodes that are out of reach, and one for those that are deaf, with the evidence and what waits for them.
pub fn alarms(team: &TeamStatus) -> Vec<String> {
    let up = Vec::from_iter(team.nodes.iter().filter(|node| node.state() == State::Up));
    let alarm = |(state, title)| {
        let mut nodes: Vec<_> = team.nodes.iter().filter(|node| node.state() == state).collect();
        // Those next to the break come first.
        nodes.sort_by_key(|node| (node.witnesses.is_empty(), node.seen_ms.is_none()));
        let (first, names) = (nodes.first()?, Vec::from_iter(nodes.iter().map(|node| &node.node)));
        // Without a link of its own, a node cannot tell their fault from its own.
        if let ([me], State::OneWay) = (&up[..], state) {
            return Some(safe(format!(
                "Unheard: {}. It hears {}, but nobody hears it. Check that it can send.",
                me.node,
                some(&names)
            )));
        }
        let at_break = nodes.iter().skip(1).filter(|node| !node.witnesses.is_empty());
        let evidence = [first].into_iter().chain(at_break).take(NODES_EXPLAINED).map(|node| evidence(node));
        let mut owed: Vec<_> =
            nodes.iter().filter_map(|node| Some((node.held_by.first()?, &node.node))).collect();
        owed.sort_by_key(|(held, _)| std::cmp::Reverse(held.bytes));
        let owed = owed
            .iter()
            .take(NODES_EXPLAINED)
            .map(|(held, node)| format!("{} holds {} for {node}.", held.node, size(held.bytes)));
        let sentences = [format!("{title}: {}.", some(&names))].into_iter().chain(evidence).chain(owed);
        Some(safe(Vec::from_iter(sentences).join(" ")))
    };
    [(State::OutOfReach, "Out of reach"), (State::OneWay, "Deaf")].into_iter().filter_map(alarm).collect()
}

/// How many nodes are in each state.
pub fn census(team: &TeamStatus) -> String {
    let count = |of| {
        let mut nodes = team.nodes.iter().filter(|node| node.state() == of).peekable();
        let name = state(nodes.peek()?);
        Some(format!("{} {name}", nodes.count()))
    };
    list(&Vec::from_iter(
        [State::Up, State::OneWay, State::OutOfReach, State::Unknown].into_iter().filter_map(count),
    ))
}

/// A link by itself.
pub fn link_line(link: &TeamLink) -> String {
    let (ends, age) = (link.ends.join(" and "), ago(link.age_ms));
    safe(match link.state() {
        team_link::State::OneWay => format!("only from {}, as of {age}", link.ends.join(" to ")),
        team_link::State::Gone => format!("{ends}: gone since {age}"),
        _ => format!("{ends}: {}{}, as of {age}", link_state(link), quality(link)),
    })
}

fn quality(link: &TeamLink) -> String {
    let loss = link.loss.map(|loss| format!(" {}", percent(loss)));
    let radios = (!link.radios.is_empty()).then(|| format!(" on {}", link.radios.join("+")));
    loss.into_iter().chain(radios).collect()
}

/// A node as a row of a table.
pub fn row(team: &TeamStatus, it: &Teammate) -> [String; 8] {
    let links = team.links.iter().filter_map(|link| {
        let place = link.ends.iter().position(|end| *end == it.node)?;
        let other = link.ends.get(1 - place)?;
        Some(match link.state() {
            team_link::State::Up | team_link::State::Lossy => format!("{other}{}", quality(link)),
            team_link::State::OneWay => format!("only {} {other}", ["to", "from"][place]),
            _ => format!("{other} {}", link_state(link)),
        })
    });
    let waiting = it.waiting.iter().map(|each| format!("{} {}", each.r#type, size(each.bytes)));
    let flowing =
        it.slowest.iter().map(|node| format!("{} for {node}", span(Duration::from_millis(it.drain_ms))));
    let blocked = it.blocked.iter().map(|debt| format!("{}: {}", debt.node, debt.reason));
    let or_dash = |text: String| if text.is_empty() { "-".into() } else { safe(text) };
    [
        safe(&it.node),
        reach(it),
        it.age_ms.map_or("no word".into(), ago),
        or_dash(it.version.clone() + &super::status::revision(it.revision)),
        or_dash(it.keys.join(", old ")),
        it.age_ms.map_or("-".into(), |_| list(&Vec::from_iter(waiting))),
        or_dash(Vec::from_iter(flowing.chain(blocked)).join("; ")),
        or_dash(Vec::from_iter(links).join(", ")),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn alarms_of(states: [State; 3]) -> Vec<String> {
        let node = |(name, state): (&str, State)| Teammate {
            node: name.into(),
            state: state.into(),
            witnesses: vec!["base".into()],
            seen_ms: Some(0),
            ..Default::default()
        };
        let nodes = ["base", "r-1", "r-2"].into_iter().zip(states).map(node).collect();
        alarms(&TeamStatus { nodes, ..Default::default() })
    }

    #[test]
    fn only_a_node_that_somebody_hears_calls_others_deaf() {
        assert_eq!(
            alarms_of([State::Up, State::OneWay, State::OneWay]),
            ["Unheard: base. It hears r-1, r-2, but nobody hears it. Check that it can send."]
        );
        assert_eq!(
            alarms_of([State::Up, State::Up, State::OneWay]),
            ["Deaf: r-2. r-2 is heard by base, but does not hear back."]
        );
    }
}
