//! Text for terminals.

use std::fmt::Display;
use std::time::Duration;

use serde_json::Value;
use unicode_width::UnicodeWidthStr;

/// Whether a terminal would obey `character` instead of showing it: a control, or a change of text direction.
fn is_command(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Users' text on one line, with whatever could drive a terminal spelled out.
pub fn safe(text: impl Display) -> String {
    spell_out(text.to_string(), |command| command.escape_default().to_string())
}

/// JSON on one line. JSON itself asks only for the ASCII controls to be escaped.
pub fn safe_json(value: &Value) -> String {
    spell_out(value.to_string(), |command| format!("\\u{:04x}", command as u32))
}

fn spell_out(text: String, spell: fn(char) -> String) -> String {
    // Megabytes of base64 come this way. Without an early exit, the compiler tests many bytes at once.
    if text.bytes().fold(true, |plain, byte| plain & matches!(byte, b' '..=b'~')) {
        return text;
    }
    let mut safe = String::with_capacity(text.len());
    for character in text.chars() {
        if is_command(character) {
            safe.push_str(&spell(character));
        } else {
            safe.push(character);
        }
    }
    safe
}

/// A list of names, or `none`.
pub fn list(names: &[String]) -> String {
    if names.is_empty() { "none".into() } else { safe(names.join(", ")) }
}

/// A size, in decimal units.
pub fn size(bytes: u64) -> String {
    let units = [(1e12, "TB"), (1e9, "GB"), (1e6, "MB"), (1e3, "kB")];
    match units.iter().find(|(unit, _)| bytes as f64 >= *unit) {
        Some((unit, name)) => format!("{:.1} {name}", bytes as f64 / unit),
        None => format!("{bytes} B"),
    }
}

/// A length of time, to about two figures.
pub fn span(duration: Duration) -> String {
    match duration.as_secs() {
        0 => format!("{} ms", duration.as_millis()),
        1..60 => format!("{:.1} s", duration.as_secs_f64()),
        seconds @ 60..3600 => format!("{} min {} s", seconds / 60, seconds % 60),
        seconds => format!("{} h {} min", seconds / 3600, seconds / 60 % 60),
    }
}

/// A share from 0 to 1.
pub fn percent(share: f64) -> String {
    format!("{:.0}%", share * 100.0)
}

/// Rows in aligned columns, under their headings.
pub fn table<const N: usize>(headings: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = std::iter::once(headings.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].width()).max().unwrap_or(0));
    let line = |row: &[String; N]| {
        let cells =
            row.iter().zip(widths).map(|(cell, width)| cell.clone() + &" ".repeat(width + 2 - cell.width()));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "a\x1b[2J\u{9b}31m\r\n\x07\x7f\u{202e}z";

    #[test]
    fn escapes_are_spelled_out_and_accents_stay() {
        assert_eq!(safe(HOSTILE), r"a\u{1b}[2J\u{9b}31m\r\n\u{7}\u{7f}\u{202e}z");
        assert_eq!(safe("rover été 月"), "rover été 月");
    }

    #[test]
    fn json_is_safe_and_keeps_its_meaning() {
        let line = safe_json(&HOSTILE.into());
        assert!(line.chars().all(|character| character.is_ascii_graphic()), "{line}");
        assert_eq!(serde_json::from_str::<String>(&line).unwrap(), HOSTILE);
    }

    #[test]
    fn columns_align_by_width_on_screen() {
        let rows = [["月月".into(), "1".into()], ["é".into(), "2".into()]];
        assert_eq!(table(["A", "B"], rows.into_iter()), "A     B\n月月  1\né     2");
    }

    #[test]
    fn sizes_and_spans() {
        assert_eq!([size(999), size(1500), size(2_000_000_000)], ["999 B", "1.5 kB", "2.0 GB"]);
        let spans = [250, 1500, 61_000, 7_260_000].map(|ms| span(Duration::from_millis(ms)));
        assert_eq!(spans, ["250 ms", "1.5 s", "1 min 1 s", "2 h 1 min"]);
    }
}
