//! Turns TOML text into a checked value, or into an error that says where to look and what to do.

use std::fmt;
use std::ops::Range;

use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

/// Something wrong in a file that is valid TOML of the right shape.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key}: {cause}; {fix}")]
pub struct Mistake {
    /// The dotted path to the value, with entries counted from zero: `type.2.expiry`.
    pub key: String,
    /// What is wrong.
    pub cause: String,
    /// What to do about it.
    pub fix: String,
}

impl Mistake {
    /// A `key` that the file lacks is reported at the nearest table that it has.
    pub fn new(key: impl Into<String>, cause: impl Into<String>, fix: impl Into<String>) -> Self {
        Self { key: key.into(), cause: cause.into(), fix: fix.into() }
    }

    /// The same mistake, seen from outside the table at `path`.
    pub fn within(self, path: impl fmt::Display) -> Self {
        Self { key: format!("{path}.{}", self.key), ..self }
    }
}

/// Why a team or scenario file was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct FileError {
    /// The line's number, from one, and its text. `None` if the file as a whole lacks something.
    pub line: Option<(usize, String)>,
    /// What is wrong.
    pub cause: String,
    /// What to do about it.
    pub fix: String,
}

impl fmt::Display for FileError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.line {
            Some((number, text)) => write!(f, "line {number}: {}\n    {text}", self.cause)?,
            None => write!(f, "{}", self.cause)?,
        }
        write!(f, "\n  fix: {}", self.fix)
    }
}

/// Reads `text` as a `Form`, and lets `check` make the value from it.
pub fn parse_toml<Form: DeserializeOwned, Value>(
    text: &str,
    check: impl FnOnce(Form) -> Result<Value, Mistake>,
) -> Result<Value, FileError> {
    let refusal = |error: toml::de::Error, fix: &str| FileError {
        line: error.span().filter(|span| span.end > 0).map(|span| line_at(text, span.start)),
        cause: error.message().replace(char::is_control, ""),
        fix: fix.to_owned(),
    };
    let table = DeTable::parse(text).map_err(|error| {
        let line = error.span().and_then(|span| text.lines().nth(line_at(text, span.start).0 - 1));
        // Text that was pasted from a page often has such spaces, and the line then looks right.
        let is_odd_space = |c: char| (c.is_whitespace() && !c.is_ascii()) || c == '\u{200b}';
        let fix = match line.and_then(|line| line.chars().find(|&c| is_odd_space(c))) {
            Some(space) => &format!("type a plain space in place of the line's U+{:04X}", space as u32),
            None => "write valid TOML: each key once, as `key = value`, with text in straight \"quotes\"",
        };
        refusal(error, fix)
    })?;
    let form = Form::deserialize(toml::de::Deserializer::from(table.clone())).map_err(|error| {
        let fix = fix_for(error.message());
        refusal(error, fix)
    })?;
    check(form).map_err(|Mistake { key, cause, fix }| {
        let span = locate(&DeValue::Table(table.into_inner()), &key);
        FileError { line: span.map(|span| line_at(text, span.start)), cause, fix }
    })
}

/// What to do about one of serde's complaints, which speak of Rust's types.
fn fix_for(message: &str) -> &'static str {
    if message.starts_with("unknown field") {
        return "correct the key's spelling or remove it; a key belongs to the last [table] above it";
    } else if message.starts_with("missing field") {
        return "add that key";
    } else if message.starts_with("unknown variant") {
        return "give one of those values";
    }
    match message.rsplit_once("expected ").map(|(_, expected)| expected) {
        Some("u32" | "u64" | "usize") => "give a whole number from 0 up, without quotes or a unit",
        Some("i32") => "give a whole number of up to nine digits, without quotes",
        Some("f64") => "give a number, without quotes or a unit",
        Some("a nonzero u16") => "give a whole number from 1 to 65535",
        _ => "give a value of the expected kind",
    }
}

/// The place of the deepest value along the dotted path `key`.
fn locate(root: &DeValue<'_>, key: &str) -> Option<Range<usize>> {
    let (mut value, mut span) = (root, None);
    for step in key.split('.') {
        let Some(inner) = step.parse::<usize>().map_or_else(|_| value.get(step), |index| value.get(index))
        else {
            break;
        };
        (value, span) = (inner.get_ref(), Some(inner.span()));
    }
    span
}

fn line_at(text: &str, offset: usize) -> (usize, String) {
    const SHOWN_CHARACTERS: usize = 120;
    let index = text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
    let line = text.lines().nth(index).unwrap_or_default().trim();
    (index + 1, line.chars().filter(|c| !c.is_control() && *c != '\u{feff}').take(SHOWN_CHARACTERS).collect())
}
