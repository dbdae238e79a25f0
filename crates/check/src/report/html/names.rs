//! Keeps users' names apart from figures and from each other.

/// The characters that fit beside the timeline, and how many of them are a longer name's last. Names tend to differ there.
const LABEL_LENGTH: usize = 13;
const TAIL_LENGTH: usize = 7;

/// A short label for each name. Those that would be alike get their places instead of their first letters.
pub fn labels<'a>(names: impl Iterator<Item = &'a str>) -> Vec<String> {
    let parts = |name: &str| {
        let letters: Vec<_> = name.chars().collect();
        match letters.len() > LABEL_LENGTH {
            true => {
                let (head, tail) =
                    (&letters[..LABEL_LENGTH - TAIL_LENGTH - 1], &letters[letters.len() - TAIL_LENGTH..]);
                (String::from_iter(head), format!("…{}", String::from_iter(tail)))
            }
            false => (name.to_owned(), String::new()),
        }
    };
    let all: Vec<_> = names.map(parts).collect();
    let label = |(place, own @ (head, tail)): (usize, &(String, String))| {
        let is_ambiguous = !tail.is_empty() && all.iter().filter(|other| *other == own).count() > 1;
        if is_ambiguous { format!("#{place} {tail}") } else { format!("{head}{tail}") }
    };
    all.iter().enumerate().map(label).collect()
}

/// Ends each run of right-to-left words with a left-to-right mark. The figures after it would otherwise join the run.
pub fn keep_direction(page: &str) -> String {
    let is_right_to_left = |letter: char| {
        matches!(letter, '\u{590}'..='\u{8ff}' | '\u{fb1d}'..='\u{fdff}' | '\u{fe70}'..='\u{fefc}')
            || matches!(letter, '\u{10800}'..='\u{10fff}' | '\u{1e800}'..='\u{1efff}')
    };
    let mut marked = String::with_capacity(page.len());
    for (at, letter) in page.char_indices() {
        marked.push(letter);
        let rest = &page[at + letter.len_utf8()..];
        if is_right_to_left(letter) && !rest.strip_prefix(' ').unwrap_or(rest).starts_with(is_right_to_left) {
            marked.push('\u{200e}');
        }
    }
    marked
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_two_labels_are_alike() {
        let names = [
            "base",
            "exploration-rover-alpha-1",
            "exploration-rover-alpha-2",
            "north-east-lander",
            "north-west-lander",
        ];
        assert_eq!(
            labels(names.into_iter()),
            ["base", "explo…alpha-1", "explo…alpha-2", "#3 …-lander", "#4 …-lander"]
        );
    }

    #[test]
    fn a_figure_after_a_hebrew_name_stays_with_its_unit() {
        assert_eq!(keep_direction("הר כרמל 5.0 kB"), "הר כרמל\u{200e} 5.0 kB");
    }
}
