//! A want's row of the report.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use super::text::time;

/// How long one `[[want]]` waited. Of several teams, the slowest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WantFigures {
    /// The asker.
    pub node: String,
    /// The type.
    #[serde(rename = "type")]
    pub kind: String,
    /// The writer of the timed values.
    pub of: String,
    /// When it asked.
    pub at_s: f64,
    /// How many of the timed keys had a value.
    pub values: usize,
    /// The time with a path to a holder, until the last of those came. `None` if one never did.
    pub seconds: Option<f64>,
    /// Their bytes, times their hops, over a link's payload rate.
    pub bound_s: f64,
    /// The scenario's limit.
    pub within_s: Option<f64>,
}

impl WantFigures {
    pub(crate) fn merge(&mut self, other: Self) {
        if other.seconds.unwrap_or(f64::INFINITY) > self.seconds.unwrap_or(f64::INFINITY) {
            *self = other;
        }
    }
}

impl Display for WantFigures {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { node, kind, of, values, .. } = self;
        let outcome = self.seconds.map_or("not all came".into(), |seconds| format!("in {}", time(seconds)));
        write!(
            f,
            "{node} at {}, {values} of {of}'s {kind}: {outcome}, bound {}",
            time(self.at_s),
            time(self.bound_s)
        )?;
        self.within_s.map_or(Ok(()), |within| write!(f, ", limit {}", time(within)))
    }
}
