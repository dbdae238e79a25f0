//! Finds the messages that a newer one of another publisher has overtaken.
//!
//! A pause of the bridge can cost it what waits in shared memory. Each publisher then sends that again at its own next heartbeat,
//! so an older message can come seconds after a newer one.
//!
//! Only the stamps of one host are compared. Between hosts, a late message looks just like a new one from a clock that is behind.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::positions::PublisherId;

/// The vendor id with which Fast DDS begins a GID. The next two bytes stand for the host.
const FAST_DDS: [u8; 2] = [0x01, 0x0f];

#[derive(Default)]
pub struct Stragglers {
    /// The publisher and the stamp of each host's newest message among the arrears.
    newest: BTreeMap<[u8; 2], (PublisherId, i64)>,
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
        let host = [publisher[2], publisher[3]];
        let Some(arrears) = arrears.filter(|it| it.contains(&time) && publisher.starts_with(&FAST_DDS))
        else {
            self.newest.remove(&host);
            self.last.retain(|other, _| other[2..4] != host);
            return false;
        };
        // One publisher's messages keep their order, so its host's clock has stepped back.
        if self.last.insert(publisher, time).is_some_and(|last| time < last) {
            self.newest.remove(&host);
        }
        let is_newer = |(other, newest): &(PublisherId, i64)| {
            *other != publisher && *newest > time && arrears.contains(newest)
        };
        let is_overtaken = self.newest.get(&host).is_some_and(is_newer);
        if !is_overtaken {
            self.newest.insert(host, (publisher, time));
        }
        is_overtaken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn overtaken(messages: [(u8, i64); 3]) -> [bool; 3] {
        let mut stragglers = Stragglers::default();
        messages.map(|(number, time)| {
            let mut publisher = PublisherId::default();
            publisher[..5].copy_from_slice(&[FAST_DDS[0], FAST_DDS[1], 7, 7, number]);
            stragglers.is_overtaken(publisher, time, Some(&(0..=100)))
        })
    }

    #[test]
    fn a_message_that_shows_a_step_of_its_clock_is_no_straggler() {
        assert_eq!(overtaken([(2, 25), (1, 50), (2, 30)]), [false, false, true]);
        assert_eq!(overtaken([(2, 45), (1, 50), (2, 30)]), [false; 3]);
    }
}
