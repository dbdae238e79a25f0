//! Finds the messages that a newer one of another publisher has overtaken.
//!
//! A pause of the bridge can cost it what waits in shared memory. Each publisher then sends that again at its own next heartbeat,
//! so an older message can come seconds after a newer one.
//!
//! Only stamps of the bridge's own host are compared. It cannot see whether another host's clock is behind, or has stepped.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::positions::PublisherId;
use crate::ros::Host;

#[derive(Default)]
pub struct Stragglers {
    /// The bridge's own, if it is known.
    pub host: Option<Host>,
    /// The publisher and the stamp of the newest message among the arrears.
    newest: Option<(PublisherId, i64)>,
    /// Each publisher's last stamp among them.
    last: BTreeMap<PublisherId, i64>,
}

impl Stragglers {
    /// Takes each new message's stamp, and the stamps that [may have been held up](crate::clock::Arrival::arrears).
    pub fn is_overtaken(
        &mut self,
        publisher: PublisherId,
        time: i64,
        arrears: Option<&RangeInclusive<i64>>,
    ) -> bool {
        if self.host.is_none_or(|host| !publisher.starts_with(&host)) {
            return false;
        }
        let Some(arrears) = arrears.filter(|it| it.contains(&time)) else {
            self.newest = None;
            self.last.clear();
            return false;
        };
        // One publisher's messages keep their order, so its clock has stepped back.
        if self.last.insert(publisher, time).is_some_and(|last| time < last) {
            self.newest = None;
        }
        let is_overtaken = self
            .newest
            .is_some_and(|(other, newest)| other != publisher && newest > time && arrears.contains(&newest));
        if !is_overtaken {
            self.newest = Some((publisher, time));
        }
        is_overtaken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn overtaken(messages: [(u8, i64); 3]) -> [bool; 3] {
        let mut stragglers = Stragglers { host: Some([7; 4]), ..Stragglers::default() };
        messages.map(|(number, time)| {
            let mut publisher = [7; 16];
            publisher[4] = number;
            stragglers.is_overtaken(publisher, time, Some(&(0..=100)))
        })
    }

    #[test]
    fn a_message_that_shows_a_step_of_its_clock_is_no_straggler() {
        assert_eq!(overtaken([(2, 25), (1, 50), (2, 30)]), [false, false, true]);
        assert_eq!(overtaken([(2, 45), (1, 50), (2, 30)]), [false; 3]);
    }
}
