//! How much of the air a scenario's records need, by arithmetic alone. No node's behaviour enters into it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use rille_radio::{Access, IP_UDP_HEADER_BYTES, Routing};
use rille_types::{Policy, TeamRadio, Time, TypeId};

use crate::{Load, Scenario};

/// About what headers take of each frame.
pub const HEADER_BYTES: f64 = 90.0;
/// Time-sensitive records may be refused once they need more than this share of the air.
const URGENT_SHARE: f64 = 0.5;
/// Thinning leaves one version of a key in this many seconds, which is time for two more within the deadline.
const THINNED_GAP: f64 = 0.15;
/// A burst must cross within the deadline, so a load is judged over this many seconds.
const WINDOW: f64 = 0.5;
/// A Poisson load is taken at this many standard deviations above its mean.
const DEVIATIONS: f64 = 4.0;
/// A load still counts for this long after its end. An average over [`WINDOW`] has then fallen to a fiftieth.
const AFTERMATH: Duration = Duration::from_secs(2);
/// Time-sensitive records are thinned or refused before they take more than this share of the air.
const MOST_ACCEPTED: f64 = 0.7;
/// The chance of a late record that luck alone may leave. A case has about 10⁴ deliveries, and a swarm 10⁴ cases.
const BAD_LUCK: f64 = 1e-9;

impl Scenario {
    /// The seconds that `bytes` of records hold the channel at its slowest, in one try.
    pub fn airtime(&self, bytes: f64) -> f64 {
        let speeds = || self.topology().flat_map(|entry| &entry.speeds).map(|(_, speed)| speed);
        let rates =
            self.topology().filter_map(|entry| entry.rate_bps).chain(speeds().map(|speed| speed.rate_bps));
        let rate_bps = rates.fold(self.radio().rate_bps, u64::min) as f64;
        let overhead = speeds().map(|speed| speed.frame_overhead).fold(self.radio().frame_overhead, Ord::max);
        let headers = HEADER_BYTES + self.radio().header_bytes as f64 - IP_UDP_HEADER_BYTES as f64;
        let frames = (bytes / (self.team.radio.mtu as f64 - HEADER_BYTES)).ceil().max(1.0);
        frames * overhead.as_secs_f64() + (bytes + frames * headers) * 8.0 / rate_bps
    }

    /// The bytes of records that one link or path delivers in a second, in full frames.
    pub fn payload_rate(&self) -> f64 {
        let bytes = self.team.radio.mtu as f64 - HEADER_BYTES;
        let hops = self.radio().routing.most_hops(self.nodes.len());
        bytes * (1.0 - self.radio().loss).max(0.01) / self.airtime(bytes) / f64::from(hops)
    }

    /// How many frames it takes to address every teammate once, with the hops of a radio that forwards.
    pub fn copies(&self) -> f64 {
        let (radio, nodes) = (self.radio(), self.nodes.len() as f64);
        let hops = if radio.access == Access::Duplex { 1 } else { radio.routing.most_hops(self.nodes.len()) };
        match radio.routing {
            _ if !radio.broadcast => (nodes - 1.0) * f64::from(hops),
            Routing::Mesh { flood_copies } => nodes * f64::from(flood_copies),
            _ => hops.into(),
        }
    }

    /// The loss of the worst link.
    pub fn worst_loss(&self) -> f64 {
        let links = self.topology().flat_map(|entry| entry.loss.iter().flatten().flatten());
        links.copied().chain(self.radios.iter().map(|radio| radio.settings.loss)).fold(0.0, f64::max)
    }

    /// The chance that a frame is of no use at this `loss`. One that is held for long or damaged is as good as lost.
    pub fn failure(&self, loss: f64) -> f64 {
        1.0 - (1.0 - loss) * (1.0 - self.radio().mischief.delay) * (1.0 - self.frame_damage)
    }

    /// The mean number of tries until the last teammate has a frame.
    pub fn usual_tries(&self) -> f64 {
        1.0 + ((self.nodes.len() as f64 - 1.0).ln() + 0.6) / -self.failure(self.worst_loss()).ln().min(-1e-9)
    }

    /// The chance of losing a frame on the worst link, right after another was lost.
    pub fn loss_in_burst(&self) -> f64 {
        let loss = self.worst_loss();
        if loss > 0.0 { loss.max(1.0 - 1.0 / self.radio().loss_burst) } else { 0.0 }
    }

    /// The seconds that one time-sensitive record needs at worst, if an fsync takes `sync`: for that, for the frames ahead of
    /// it, and for as many tries as the losses need, on what the other urgent records leave of the channel.
    pub fn worst_delay(&self, sync: Duration) -> f64 {
        let (radio, copies, usual_tries) = (self.radio(), self.copies(), self.usual_tries());
        let most_tries = (BAD_LUCK.ln() / self.failure(self.loss_in_burst()).ln()).ceil().max(1.0);
        let (mut busy, mut longest) = (0.0, 0.0f64);
        for load in self.loads.iter().filter(|load| self.is_urgent(load.kind)) {
            let Some(every) = load.every else { continue };
            let (least, most) = (*load.bytes.start() as f64, *load.bytes.end() as f64);
            let records = load.nodes.len() as f64 / every.as_secs_f64();
            busy += records * self.airtime((least + most) / 2.0) * copies * usual_tries;
            longest = longest.max(self.airtime(most));
        }
        // The write may have to wait for a commit that has just begun.
        let saving = 2.0 * sync.as_secs_f64();
        // When a link has just come up, a record's age is known only after a frame has gone each way, and every
        // neighbour has such frames to send.
        let greeting = self.nodes.len() as f64 * copies * self.airtime(0.0) * usual_tries;
        let sending = self.airtime(radio.mtu as f64 - HEADER_BYTES)
            + greeting
            + longest * (copies + most_tries)
            + 2.0 * self.airtime(0.0) * most_tries;
        // That exchange and the record itself cross the radio's delays.
        let delays = 3.0 * radio.longest_delay(self.nodes.len()).as_secs_f64();
        saving + delays + sending / (1.0 - busy.min(MOST_ACCEPTED))
    }

    fn is_urgent(&self, kind: TypeId) -> bool {
        let definition = &self.team.types[kind.index()];
        definition.limits.is_some() && definition.policy != Policy::None
    }

    /// The times at which a type may be refused for want of air.
    pub fn overloads(&self) -> Vec<(TypeId, Range<Time>)> {
        self.overloads_with(0)
    }

    /// The same while streams must cross `radio` too, because it links nodes that the first does not.
    pub fn overloads_with(&self, radio: usize) -> Vec<(TypeId, Range<Time>)> {
        let felt = |load: &Load| load.window.start..load.window.end + AFTERMATH;
        let edges: BTreeSet<_> =
            self.loads.iter().map(felt).flat_map(|times| [times.start, times.end]).collect();
        let mut overloads = Vec::new();
        for (&from, &until) in edges.iter().zip(edges.iter().skip(1)) {
            let loads: Vec<_> = self.loads.iter().filter(|load| felt(load).contains(&from)).collect();
            let kinds = self.team.type_ids().filter(|kind| self.is_overloaded(*kind, &loads, radio));
            overloads.extend(kinds.map(|kind| (kind, from..until)));
        }
        overloads
    }

    /// Whether `kind` is time-sensitive, and the `loads` of its priority and above need more air than thinning can save.
    fn is_overloaded(&self, kind: TypeId, loads: &[&Load], radio: usize) -> bool {
        let priority = |kind: TypeId| self.team.types[kind.index()].priority;
        let rivals =
            loads.iter().filter(|load| self.is_urgent(load.kind) && priority(load.kind) >= priority(kind));
        let (mut mean, mut variance, mut longest) = (0.0, 0.0, 0.0f64);
        for load in rivals {
            let bytes = *load.bytes.end() as f64;
            let air =
                self.further_air(load.kind, bytes, radio).fold(self.airtime(bytes) * self.copies(), f64::max);
            let cost = air * self.usual_tries();
            let records = self.thinned_rate(load) * WINDOW;
            mean += records * cost;
            variance += if load.periodic { load.nodes.len() as f64 / 4.0 } else { records } * cost * cost;
            longest = longest.max(cost);
        }
        self.is_urgent(kind) && mean + DEVIATIONS * f64::sqrt(variance) + longest > URGENT_SHARE * WINDOW
    }

    /// The seconds in which `bytes` are sent to everybody once, on each further radio that a type must cross. That is
    /// the `needed` one for a stream, and each of its own for a type that the first radio leaves out.
    fn further_air(&self, kind: TypeId, bytes: f64, needed: usize) -> impl Iterator<Item = f64> {
        let is_on_first = self.team.radios().next().is_some_and(|first| first.carries(kind));
        let is_stream = self.team.types[kind.index()].policy == Policy::All;
        let carriers =
            self.team.radios().skip(1).filter(move |radio| {
                radio.carries(kind) && (!is_on_first || is_stream && radio.index == needed)
            });
        carriers.map(move |TeamRadio { figures, nodes, is_dedicated, index, .. }| {
            let frames = (bytes / (figures.mtu as f64 - HEADER_BYTES)).ceil().max(1.0);
            let copies = if figures.broadcast || is_dedicated { 1 } else { nodes.len() - 1 };
            let overhead = frames * self.radios[index].settings.frame_overhead.as_secs_f64();
            (overhead + (bytes + frames * HEADER_BYTES) * 8.0 / figures.rate_bps as f64) * copies as f64
        })
    }

    /// The records a second that all writers of `load` have to send.
    fn thinned_rate(&self, load: &Load) -> f64 {
        let written = load.every.map_or(0.0, |every| 1.0 / every.as_secs_f64());
        let is_latest = self.team.types[load.kind.index()].policy == Policy::Latest;
        let most = if is_latest { load.keys as f64 / THINNED_GAP } else { f64::INFINITY };
        written.min(most) * load.nodes.len() as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusable(name: &str) -> Vec<String> {
        let scenario = Scenario::load(name).unwrap();
        let kinds = scenario.overloads().into_iter().map(|(kind, _)| kind);
        kinds.map(|kind| scenario.team.types[kind.index()].name.clone()).collect()
    }

    #[test]
    fn only_the_lowest_priority_of_an_overloaded_team_may_be_refused() {
        assert_eq!(refusable("kestrel-short"), [""; 0]);
        assert!(!refusable("overload").contains(&"warning".to_owned()));
        assert!(!refusable("overload").is_empty());
    }

    #[test]
    fn a_flood_excuses_refusals_only_while_it_lasts() {
        let text = r#"
            name = "flood"
            duration = "60s"
            node = [{ name = "a" }, { name = "b" }]
            type = [{ name = "scan", policy = "all", urgency = "time-sensitive", expiry = "2s" }]
            load = [
              { type = "scan", nodes = ["a"], every = "1s", bytes = 100 },
              { type = "scan", nodes = ["b"], every = "10ms", bytes = 1000, from = "10s", until = "20s" },
            ]"#;
        let seconds = |seconds| Time::ZERO + Duration::from_secs(seconds);
        assert_eq!(Scenario::parse(text).unwrap().overloads(), [(TypeId(0), seconds(10)..seconds(22))]);
    }
}
