//! Files, for people and for programs.

use rille_client::Transfer;
use rille_client::proto::transfer::State;
use serde_json::{Value, json};

use super::{Printable, text};

pub const HEADINGS: [&str; 8] = ["TYPE", "FILE", "ID", "SIZE", "FROM", "TO", "DONE", "STATE"];

/// Reads the id of a file, as listings print it.
pub fn parse_id(text: &str) -> Result<u64, String> {
    let id = u64::from_str_radix(text, 16).ok().filter(|id| *id != 0);
    id.ok_or_else(|| "give the hexadecimal digits that `rille transfers` shows".into())
}

fn name_of(state: State) -> String {
    state.as_str_name().trim_start_matches("STATE_").replace('_', "-").to_lowercase()
}

/// A row for each recipient of an own file, and one for a teammate's.
pub fn rows(file: &Transfer, me: &str) -> Vec<[String; 8]> {
    let row = |to: &str, state: State, bytes: u64| {
        let percent = (u128::from(bytes) * 100).checked_div(file.size.into()).unwrap_or(100);
        let [kind, name, from, to] = [&file.kind, &file.name, &file.origin, to].map(text::safe);
        [
            kind,
            name,
            format!("{:016x}", file.id),
            text::size(file.size),
            from,
            to,
            format!("{percent}%"),
            name_of(state),
        ]
    };
    if file.recipients.is_empty() {
        return vec![row(me, file.state(), file.bytes)];
    }
    let has_ended = matches!(file.state(), State::Lost | State::Delivered);
    let state = |state| {
        if has_ended && !matches!(state, State::Whole | State::Removed) { State::Lost } else { state }
    };
    file.recipients.iter().map(|to| row(&to.node, state(to.state()), to.bytes)).collect()
}

impl Printable for Transfer {
    fn text(&self) -> String {
        let (name, size, origin) = (text::safe(&self.name), text::size(self.size), text::safe(&self.origin));
        format!("{name} ({size}, from {origin}): {}", name_of(self.state()))
    }

    fn json(&self) -> Value {
        let recipients = self
            .recipients
            .iter()
            .map(|to| json!({"node": to.node, "state": name_of(to.state()), "bytes": to.bytes}));
        json!({
            "type": self.kind,
            "name": self.name,
            "id": format!("{:016x}", self.id),
            "origin": self.origin,
            "size": self.size,
            "sha256": format!("{:x}", self.sha256),
            "state": name_of(self.state()),
            "bytes": self.bytes,
            "recipients": recipients.collect::<Vec<_>>(),
        })
    }
}
