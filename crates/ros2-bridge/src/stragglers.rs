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
            return false;
        };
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
