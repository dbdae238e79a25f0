//! The scenario of an open bug, which may fail only in the way that it says.

use std::io::Write;
use std::path::Path;

use rille_check::Promise;
use rille_scenario::Scenario;

/// About one case in a hundred with many sleeps shows the open bug of `everything-200074`, and any change of a frame picks others.
pub fn is_known_anywhere(fault: &str) -> bool {
    fault.contains("with both marks of a break, after missed boots")
}

/// Its file starts with lines of `# Shows: ` and words from a violation or a panic. The first is the bug, and any others are what
/// follows from that.
pub struct OpenCase {
    name: String,
    shows: Vec<String>,
    pub scenario: Scenario,
}

impl OpenCase {
    pub fn read(path: &Path) -> Self {
        Self::parse(&path.file_stem().unwrap().to_string_lossy(), &std::fs::read_to_string(path).unwrap())
    }

    fn parse(name: &str, text: &str) -> Self {
        let shows: Vec<_> =
            text.lines().map_while(|line| line.strip_prefix("# Shows: ")).map(String::from).collect();
        assert!(!shows.is_empty(), "{name} does not say what it shows");
        Self { name: name.into(), shows, scenario: Scenario::parse(text).unwrap() }
    }

    pub fn is_known(&self, fault: &str) -> bool {
        is_known_anywhere(fault) || self.shows.iter().any(|words| fault.contains(words))
    }

    /// Plays seeds until one shows the bug, and fails on any other fault. Late records are none, as in the regressions.
    ///
    /// A bug that does not show is only reported: any change of a frame may hide it without curing it.
    pub fn play(&self, seeds: impl IntoIterator<Item = u64>) -> Result<(), String> {
        for seed in seeds {
            let faults = match rille_sim::play_case(&Scenario { seed, ..self.scenario.clone() }) {
                Ok(outcome) => outcome
                    .report
                    .violations
                    .iter()
                    .map(|it| (it.promise == Promise::P6, it.to_string()))
                    .collect(),
                Err(error) => vec![(false, error)],
            };
            if let Some((_, fault)) = faults.iter().find(|(is_late, fault)| !is_late && !self.is_known(fault))
            {
                return Err(format!("{}, seed {seed}, fails in another way: {fault}\n", self.name));
            } else if faults.iter().any(|(_, fault)| fault.contains(&self.shows[0])) {
                return Ok(());
            }
        }
        #[expect(clippy::explicit_write, reason = "the harness hides what a passing test gives `eprintln!`")]
        writeln!(std::io::stderr(), "warning: the open bug {} did not show", self.name).unwrap();
        Ok(())
    }
}
