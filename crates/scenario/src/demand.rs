//! How much of the air a scenario's records need, by arithmetic alone. No node's behaviour enters into it.

use rille_types::{Policy, TypeId};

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

impl Scenario {
    /// The seconds that `bytes` of records hold the channel at its slowest, in one try.
    pub fn airtime(&self, bytes: f64) -> f64 {
        let rates = self.topology.iter().filter_map(|entry| entry.rate_bps);
        let rate_bps = rates.fold(self.radio.rate_bps, u64::min) as f64;
        let frames = (bytes / (self.radio.mtu as f64 - HEADER_BYTES)).ceil().max(1.0);
        frames * self.radio.frame_overhead.as_secs_f64() + (bytes + frames * HEADER_BYTES) * 8.0 / rate_bps
    }

    /// How many frames it takes to address every teammate once.
    pub fn copies(&self) -> f64 {
        if self.radio.broadcast { 1.0 } else { self.nodes.len() as f64 - 1.0 }
    }

    /// The loss of the worst link.
    pub fn worst_loss(&self) -> f64 {
        let links = self.topology.iter().flat_map(|entry| entry.loss.iter().flatten().flatten());
        links.copied().fold(self.radio.loss, f64::max)
    }

    /// The chance that a frame is of no use at this `loss`. One that is held for long or damaged is as good as lost.
    pub fn failure(&self, loss: f64) -> f64 {
        1.0 - (1.0 - loss) * (1.0 - self.radio.mischief.delay) * (1.0 - self.frame_damage)
    }

    /// The mean number of tries until the last teammate has a frame.
    pub fn usual_tries(&self) -> f64 {
        1.0 + ((self.nodes.len() as f64 - 1.0).ln() + 0.6) / -self.failure(self.worst_loss()).ln().min(-1e-9)
    }

    /// Whether a write of `kind` may be refused as over the rate: the scenario itself limits the type, a node's
    /// loads exceed its default `max_rate`, or the time-sensitive types of its priority and above need more air than
    /// thinning can save.
    pub fn may_be_over_rate(&self, kind: TypeId) -> bool {
        let is_urgent = |kind: TypeId| {
            let definition = &self.team.types[kind.index()];
            definition.limits.is_some() && definition.policy != Policy::None
        };
        let priority = |kind: TypeId| self.team.types[kind.index()].priority;
        let rivals =
            self.loads.iter().filter(|load| is_urgent(load.kind) && priority(load.kind) >= priority(kind));
        let (mut mean, mut variance, mut longest) = (0.0, 0.0, 0.0f64);
        for load in rivals {
            let cost = self.airtime(*load.bytes.end() as f64) * self.copies() * self.usual_tries();
            let records = self.thinned_rate(load) * WINDOW;
            mean += records * cost;
            variance += if load.periodic { load.nodes.len() as f64 / 4.0 } else { records } * cost * cost;
            longest = longest.max(cost);
        }
        let is_overloaded = mean + DEVIATIONS * f64::sqrt(variance) + longest > URGENT_SHARE * WINDOW;
        self.sets_limits(kind) || self.exceeds_max_rate(kind) || is_urgent(kind) && is_overloaded
    }

    /// Whether the loads that run together at some time have one node write `kind` more often than the type allows.
    fn exceeds_max_rate(&self, kind: TypeId) -> bool {
        let Some(limits) = self.team.types[kind.index()].limits else { return false };
        let loads = || self.loads.iter().filter(|load| load.kind == kind);
        let rate = |node, at| {
            let running = loads().filter(|load| load.nodes.contains(node) && load.window.contains(&at));
            running.map(written_rate).sum::<f64>()
        };
        loads().any(|load| load.nodes.iter().any(|node| rate(node, load.window.start) > limits.max_rate))
    }

    /// The records a second that all writers of `load` have to send.
    fn thinned_rate(&self, load: &Load) -> f64 {
        let is_latest = self.team.types[load.kind.index()].policy == Policy::Latest;
        let most = if is_latest { load.keys as f64 / THINNED_GAP } else { f64::INFINITY };
        written_rate(load).min(most) * load.nodes.len() as f64
    }
}

/// The records a second that one writer of `load` writes.
fn written_rate(load: &Load) -> f64 {
    load.every.map_or(0.0, |every| 1.0 / every.as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusable(name: &str) -> Vec<String> {
        let scenario = Scenario::load(name).unwrap();
        let kinds = scenario.team.type_ids().filter(|&kind| scenario.may_be_over_rate(kind));
        kinds.map(|kind| scenario.team.types[kind.index()].name.clone()).collect()
    }

    #[test]
    fn only_the_lowest_priority_of_an_overloaded_team_may_be_refused() {
        assert_eq!(refusable("kestrel-short"), [""; 0]);
        assert!(!refusable("overload").contains(&"warning".to_owned()));
        assert!(!refusable("overload").is_empty());
    }

    #[test]
    fn a_thinned_load_may_be_refused_only_beyond_the_default_max_rate() {
        let may_be_refused = |every: &str| {
            let text = format!(
                r#"
                name = "poses"
                duration = "20s"
                node = [{{ name = "a" }}, {{ name = "b" }}]
                type = [{{ name = "pose", policy = "latest", urgency = "time-sensitive", expiry = "2s" }}]
                load = [{{ type = "pose", nodes = ["a", "b"], every = "{every}", bytes = [8, 8], keys = 1 }}]
                "#
            );
            Scenario::parse(&text).unwrap().may_be_over_rate(TypeId(0))
        };
        assert!(!may_be_refused("10ms"));
        assert!(may_be_refused("9ms"));
    }
}
