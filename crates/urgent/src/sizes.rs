//! Measures what each record of a write will take on the air: its key, and its payload as that is coded alone.
//!
//! A write is charged its own size, since earlier records say nothing of how well this one can be coded.

use rille_types::Policy;
use rille_wire::Write;
use rille_wire::schema::Schema;

use super::coding;

/// This much of one write is coded to be measured, which bounds the time on the node's thread. The rest counts in full.
const MOST_CODED_BYTES: usize = 256 << 10;

/// The place and the size of each time-sensitive record of a write that is sent.
pub struct Sizes(Vec<(usize, usize)>);

/// A write's records with their sizes.
#[derive(Clone, Copy)]
pub struct Measured<'a>(pub &'a [Write], pub &'a Sizes);

impl Sizes {
    pub fn of(schema: &Schema, records: &[Write]) -> Self {
        let is_sent =
            |record: &Write| schema.is_urgent(record.kind) && schema[record.kind].policy != Policy::None;
        let mut seen = 0;
        let size = |(place, Write { kind, key, payload, .. }): (usize, &Write)| {
            seen += payload.len();
            let is_coded =
                schema[*kind].compress && seen <= MOST_CODED_BYTES && coding::is_coded(key, payload);
            (place, key.len() + if is_coded { coding::alone(payload).1.len() } else { payload.len() })
        };
        Self(records.iter().enumerate().filter(|(_, record)| is_sent(record)).map(size).collect())
    }
}

impl<'a> Measured<'a> {
    /// The time-sensitive records that are sent, each with its size.
    pub fn shared(self) -> impl Iterator<Item = (&'a Write, usize)> {
        self.1.0.iter().map(move |&(place, size)| (&self.0[place], size))
    }
}
