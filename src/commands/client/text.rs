//! Text for terminals.

use std::time::Duration;

pub use rille_program::terminal::{safe, safe_json, safe_lines};
use unicode_width::UnicodeWidthStr;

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
        // The most that the API can say.
        seconds if seconds >= u64::MAX / 1_000_000 => "never".into(),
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
