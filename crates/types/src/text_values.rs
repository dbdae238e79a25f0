//! Values that files spell as text: durations, and words from a fixed list.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// A duration written like `"250ms"`, `"90s"`, `"20m"` or `"1h 30m"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DurationText(pub Duration);

impl FromStr for DurationText {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        // Lower case first, or "20M" would be twenty months.
        humantime::parse_duration(&text.trim().to_lowercase()).map(Self).map_err(|_| {
            format!("{text:?} is not a duration: expected a number and a unit, such as \"250ms\", \"90s\" or \"8h\"")
        })
    }
}

impl fmt::Display for DurationText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_duration(self.0).fmt(f)
    }
}

/// A duration that may be negative, like `"-3h"`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OffsetText {
    /// Its length and sign.
    pub micros: i64,
}

impl FromStr for OffsetText {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let DurationText(length) = text.strip_prefix(['-', '+']).unwrap_or(text).parse()?;
        let micros = i64::try_from(length.as_micros()).map_err(|_| format!("{text:?} is too long"))?;
        Ok(Self { micros: if text.starts_with('-') { -micros } else { micros } })
    }
}

impl fmt::Display for OffsetText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.micros < 0 { "-" } else { "" };
        write!(f, "{sign}{}", DurationText(Duration::from_micros(self.micros.unsigned_abs())))
    }
}

macro_rules! serde_as_text {
    ($name:ident) => {
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }
        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let text = String::deserialize(deserializer).map_err(|_: D::Error| {
                    de::Error::custom("expected a duration in quotes, such as \"250ms\", \"90s\" or \"8h\"")
                })?;
                text.parse().map_err(de::Error::custom)
            }
        }
    };
}
serde_as_text!(DurationText);
serde_as_text!(OffsetText);

/// For `#[serde(deserialize_with)]` on a kebab-case enum: takes any letter case, and `_` or a space for `-`.
pub fn any_case<'de, D: Deserializer<'de>, Word: Deserialize<'de>>(
    deserializer: D,
) -> Result<Word, D::Error> {
    let word = String::deserialize(deserializer)?.trim().to_lowercase().replace(['_', ' '], "-");
    Word::deserialize(de::IntoDeserializer::into_deserializer(word))
}
