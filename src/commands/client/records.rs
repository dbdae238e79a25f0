//! How records are printed.

use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use rille_client::{Deletion, Event, Record, RecordId, Values, clock};
use rille_types::BootId;
use serde_json::{Value, json};

use super::Printable;
use super::text::{safe, size, span};

/// The most of a text payload that one line shows.
const TEXT_CHARACTERS: usize = 200;
/// The same for a binary payload: enough to recognise its format.
const BINARY_BYTES: usize = 12;
/// Beside a neighbour, a node shows that it is level more often than this.
const LEVEL_LATELY: Duration = Duration::from_secs(90);

/// A record's identity, as the first members of a JSON object.
pub fn identity(id: &RecordId) -> Value {
    json!({"type": id.kind, "origin": id.origin, "boot": BootId::from_u64(id.boot).to_string(), "seq": id.seq})
}

/// Adds a payload and its size to a JSON object.
pub fn add_payload(object: &mut Value, payload: &[u8]) {
    object["bytes"] = payload.len().into();
    match as_text(payload) {
        Some(text) => object["text"] = text.into(),
        None => object["base64"] = BASE64_STANDARD.encode(payload).into(),
    }
}

/// Makes a JSON object that of a deletion. It is a gap too, for scripts that know only records and gaps.
pub fn add_deletion(object: &mut Value, (key, is_prefix): (&str, bool), version: u64) {
    object[if is_prefix { "prefix" } else { "key" }] = key.into();
    object["version"] = version.into();
    object["deleted"] = true.into();
    object["gap"] = true.into();
}

/// The payload as text, if that is what it seems to be.
pub fn as_text(payload: &[u8]) -> Option<&str> {
    str::from_utf8(payload).ok().filter(|text| !text.contains('\0'))
}

pub fn preview(payload: &[u8]) -> String {
    let total = size(payload.len() as u64);
    match as_text(payload).map(|text| (text, text.char_indices().nth(TEXT_CHARACTERS))) {
        Some((text, None)) => safe(text),
        Some((text, Some((cut, _)))) => format!("{}… ({total})", safe(&text[..cut])),
        None => {
            let start: String = payload.iter().take(BINARY_BYTES).map(|byte| format!("{byte:02x}")).collect();
            format!("0x{start}{} ({total})", if payload.len() > BINARY_BYTES { "…" } else { "" })
        }
    }
}

impl Printable for Record {
    fn text(&self) -> String {
        let RecordId { kind, origin, .. } = &self.id;
        let note = match self {
            Self { is_late: true, follows_break: true, .. } => "order unknown: ",
            Self { is_late: true, .. } => "late: ",
            Self { follows_break: true, .. } => "after a break: ",
            _ => "",
        };
        format!("{note}{}  {}  {}  {}", safe(kind), safe(&self.key), safe(origin), preview(&self.payload))
    }

    fn json(&self) -> Value {
        let mut object = identity(&self.id);
        object["key"] = self.key.as_str().into();
        object["version"] = self.version.into();
        if let Some(expires) = self.expires {
            object["expires_in_ms"] = (expires.saturating_sub(clock::now()).as_millis() as u64).into();
        }
        for (name, _) in
            [("follows_break", self.follows_break), ("is_late", self.is_late)].iter().filter(|it| it.1)
        {
            object[name] = true.into();
        }
        add_payload(&mut object, &self.payload);
        object
    }
}

impl Printable for Event {
    fn text(&self) -> String {
        match self {
            Self::Record(record) => record.text(),
            Self::Deletion(Deletion { id, key, is_prefix: true, .. }) => {
                safe(format_args!("deleted: {} keys that begin with {key:?}, by {}", id.kind, id.origin))
            }
            Self::Deletion(Deletion { id, key, .. }) => {
                safe(format_args!("deleted: {} {key}, by {}", id.kind, id.origin))
            }
            Self::Gap(RecordId { kind, origin, .. }) => {
                safe(format_args!("gap: {kind} records of {origin} expired, were pruned or were lost"))
            }
        }
    }

    fn json(&self) -> Value {
        match self {
            Self::Record(record) => record.json(),
            Self::Deletion(Deletion { id, key, version, is_prefix }) => {
                let mut object = identity(id);
                add_deletion(&mut object, (key, *is_prefix), *version);
                object
            }
            Self::Gap(place) => {
                let mut object = identity(place);
                object["gap"] = true.into();
                object
            }
        }
    }
}

/// A value that was read, and the answer that it is part of.
pub struct Current<'a> {
    pub record: &'a Record,
    pub read: &'a Values,
}

impl Printable for Current<'_> {
    fn text(&self) -> String {
        self.record.text()
    }

    fn json(&self) -> Value {
        let mut object = self.record.json();
        object["in_step"] = self.read.in_step.into();
        for level in &self.read.level_with {
            object["level_with_ms_ago"][&level.node] = (level.age.as_millis() as u64).into();
        }
        let conflicts = &self.read.conflicts;
        if let Ok(at) = conflicts.binary_search_by(|conflict| conflict.key().cmp(&self.record.key)) {
            object["conflict"] = Event::from(conflicts[at].clone()).json();
        }
        object
    }
}

/// Warns a person of each write that is later than its key's winner.
pub fn note_conflicts(read: &Values) {
    for conflict in &read.conflicts {
        let write = Event::from(conflict.clone()).text();
        rille_program::note(format_args!(
            "conflict: a later write loses, after a disk fault or by a wrong clock: {write}"
        ));
    }
}

/// Warns a person that teammates may hold newer values.
pub fn note_if_out_of_step(read: &Values) {
    let doubt = match read.level_with.first() {
        None if !read.in_step => "has not been level with a peer since it started".into(),
        Some(level) if !read.in_step || level.age > LEVEL_LATELY => {
            format!("was last level with {}, {} ago", safe(&level.node), span(level.age))
        }
        _ => return,
    };
    rille_program::note(format_args!("note: this node {doubt}; newer values may exist"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn previews_are_short_and_safe() {
        assert_eq!(preview(b"two\nlines"), r"two\nlines");
        assert_eq!(preview(b"\x89PNG"), "0x89504e47 (4 B)");
        assert_eq!(preview(&[0; 2000]), "0x000000000000000000000000… (2.0 kB)");
        assert_eq!(preview("é".repeat(500).as_bytes()), format!("{}… (1.0 kB)", "é".repeat(200)));
    }
}
