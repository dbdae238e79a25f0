//! Makes text safe to print: whatever a terminal would obey instead of showing is spelled out.
//!
//! Names, keys, paths and errors come from users and from other robots. Everything that the programs print with such
//! text in it passes through here as a whole, so that no single field can be forgotten.

use std::fmt::Display;

/// A control character, a separator of lines, or one of Unicode's `Bidi_Control` characters.
fn is_command(character: char) -> bool {
    character.is_control()
        || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// Text on one line.
pub fn safe(text: impl Display) -> String {
    spell_out(text.to_string(), |command| command.escape_default().to_string())
}

/// Text that keeps its line breaks.
pub fn safe_lines(text: impl Display) -> String {
    spell_out(text.to_string(), |command| if command == '\n' { command.into() } else { safe(command) })
}

/// JSON with the same meaning. JSON itself asks only for the ASCII controls to be escaped.
pub fn safe_json(json: impl Display) -> String {
    // A line break can only be between values.
    let spell =
        |command| if command == '\n' { String::from(command) } else { format!("\\u{:04x}", command as u32) };
    spell_out(json.to_string(), spell)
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

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE: &str = "a\x1b[2J\u{9b}31m\r\n\x07\x7f\u{202e}\u{200f}z";

    #[test]
    fn escapes_are_spelled_out_and_accents_stay() {
        assert_eq!(safe(HOSTILE), r"a\u{1b}[2J\u{9b}31m\r\n\u{7}\u{7f}\u{202e}\u{200f}z");
        assert_eq!(safe_lines(HOSTILE), safe(HOSTILE).replace(r"\n", "\n"));
        assert_eq!(safe("rover été 月"), "rover été 月");
    }

    #[test]
    fn json_is_safe_and_keeps_its_meaning() {
        let line = safe_json(serde_json::Value::from(HOSTILE));
        assert!(line.chars().all(|character| character.is_ascii_graphic()), "{line}");
        assert_eq!(serde_json::from_str::<String>(&line).unwrap(), HOSTILE);
    }
}
