//! Checks `[radio]`, `[radios.NAME]` and their outages.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_radio::{Access, IP_UDP_HEADER_BYTES, Mischief, Routing, Settings, Shaper};
use rille_types::{FurtherRadioTable, Mistake, Radio, RateSetting, Team, TeamRadio};

use super::SHARE;
use super::values::{RATES, each, length, node, nodes, period, within};
use crate::file::{OutagesTable, RadioTable, RoutingKind, ScenarioFile, Scope, ShaperTable};
use crate::{FaultKind, Outages, RadioSpec, Scenario, Trouble};

/// A reordered frame is held for at most this long: a few full frames at 1 Mbps.
const REORDER_BY: Duration = Duration::from_millis(50);
/// More than any stack of tunnels takes.
const MOST_HEADER_BYTES: usize = 200;
const SHAPED_BYTES: std::ops::RangeInclusive<usize> = 0..=1_000_000_000;

impl ScenarioFile {
    pub(super) fn further_radios(&self) -> Result<BTreeMap<String, FurtherRadioTable>, Mistake> {
        let told = |(name, table): (&String, &RadioTable)| {
            Ok((
                name.clone(),
                table.told().map_err(|mistake| mistake.within(format_args!("radios.{name}")))?.into(),
            ))
        };
        self.radios.iter().map(told).collect()
    }

    pub(super) fn radios(&self, team: &Team) -> Result<Vec<RadioSpec>, Mistake> {
        if self.radio.outages.is_some() {
            return Err(Mistake::new(
                "radio.outages",
                "the first radio's outages have a table of their own",
                "call it [outages]",
            ));
        }
        let mut told = team.radios();
        let first = self
            .radio
            .check(team, told.next().expect("a team has a radio"))
            .map_err(|mistake| mistake.within("radio"))?;
        let outages = self.outages.as_ref().map(OutagesTable::check).transpose();
        let mut radios =
            vec![RadioSpec { outages: outages.map_err(|mistake| mistake.within("outages"))?, ..first }];
        for (radio, table) in told.zip(self.radios.values()) {
            let spec = within("damage", table.damage, 0.0..=0.0).and_then(|_| table.check(team, radio));
            radios.push(spec.map_err(|mistake| mistake.within(format_args!("radios.{}", radio.name)))?);
        }
        self.add_topology(team, &mut radios)?;
        Ok(radios)
    }
}

/// A team settles over its first radio, which carries nothing without its hub.
pub(super) fn check_hub_stays(scenario: Scenario) -> Result<Scenario, Mistake> {
    let ends_hub = scenario.faults.iter().position(|fault| {
        scenario.radio().routing == Routing::Hub(fault.node)
            && matches!(fault.kind, FaultKind::Trouble(Trouble::Retire | Trouble::Leave))
    });
    match ends_hub.filter(|_| !scenario.settle.is_zero()) {
        Some(fault) => Err(Mistake::new(
            format!("fault.{fault}.node"),
            "the team cannot settle once its hub has gone",
            r#"name another node, or set `settle` to "0s""#,
        )),
        None => Ok(scenario),
    }
}

impl RadioTable {
    /// What the nodes are told of it. They reckon with the headers of IP and UDP, so longer ones lower their MTU.
    pub(super) fn told(&self) -> Result<rille_types::RadioTable, Mistake> {
        let extra = within("header_bytes", self.header_bytes, 0..=MOST_HEADER_BYTES)?
            .saturating_sub(IP_UDP_HEADER_BYTES);
        let figures =
            Radio { rate_bps: self.rate_bps, mtu: self.mtu.saturating_sub(extra), broadcast: self.broadcast };
        Ok(rille_types::RadioTable {
            rate_bps: Some(if self.declared { RateSetting::Bits(self.rate_bps) } else { RateSetting::Auto }),
            shared: (self.access == Access::Duplex).then_some(false),
            nodes: self.nodes.clone(),
            types: self.types.clone(),
            ..figures.into()
        })
    }

    fn check(&self, team: &Team, told: TeamRadio) -> Result<RadioSpec, Mistake> {
        let outages = self.outages.as_ref().map(OutagesTable::check).transpose();
        Ok(RadioSpec {
            name: (told.index > 0).then(|| told.name.to_owned()),
            nodes: told.nodes,
            settings: self.settings(self.routing(team, told)?)?,
            outages: outages.map_err(|mistake| mistake.within("outages"))?,
            topology: Vec::new(),
            shapers: each("shapers", &self.shapers, |table| table.check(team))?,
        })
    }

    fn routing(&self, team: &Team, told: TeamRadio) -> Result<Routing, Mistake> {
        let keys = [
            ("hub", self.hub.is_some() && self.routing != RoutingKind::Hub, r#""hub""#),
            ("flood_copies", self.flood_copies.is_some() && self.routing != RoutingKind::Mesh, r#""mesh""#),
            (
                "hop_latency",
                self.hop_latency.is_some() && self.routing == RoutingKind::None,
                r#""mesh" or "hub""#,
            ),
        ];
        if let Some((key, _, kinds)) = keys.into_iter().find(|(_, is_needless, _)| *is_needless) {
            let fix = format!("leave it out, or set `routing` to {kinds}");
            return Err(Mistake::new(key, format!("this `routing` has no `{key}`"), fix));
        }
        match (self.routing, &self.hub) {
            (RoutingKind::None, _) => Ok(Routing::None),
            (RoutingKind::Mesh, _) => Ok(Routing::Mesh {
                flood_copies: within("flood_copies", self.flood_copies.unwrap_or(1), 1..=8)?,
            }),
            (RoutingKind::Hub, None) => Err(Mistake::new(
                "routing",
                "this `routing` needs `hub`",
                "name the node at which the hub stands",
            )),
            (RoutingKind::Hub, Some(name)) => match node(team, "hub", name)? {
                hub if told.nodes.contains(hub) => Ok(Routing::Hub(hub)),
                _ => Err(Mistake::new(
                    "hub",
                    format!("{name:?} does not have this radio"),
                    "add it to `nodes`",
                )),
            },
        }
    }

    fn settings(&self, routing: Routing) -> Result<Settings, Mistake> {
        let max_delay = length("max_delay", self.max_delay)?;
        Ok(Settings {
            rate_bps: within("rate_bps", self.rate_bps, RATES)?,
            mtu: self.mtu,
            header_bytes: self.header_bytes,
            frame_overhead: Duration::from_micros(self.frame_overhead_us.into()),
            queue_frames: within("queue_frames", self.queue_frames, 1..=1_000_000)?,
            loss: within("loss", self.loss, SHARE)?,
            loss_burst: within("loss_burst", self.loss_burst, 1.0..=1e6)?,
            broadcast: self.broadcast,
            unicast_retries: within("unicast_retries", self.unicast_retries, 0..=100)?,
            access: self.access,
            routing,
            hop_latency: self
                .hop_latency
                .map_or(Ok(Settings::default().hop_latency), |time| length("hop_latency", time))?,
            latency: length("latency", self.latency)?,
            jitter: length("jitter", self.jitter)?,
            send_jitter: length("send_jitter", self.send_jitter)?,
            mischief: Mischief {
                duplicate: within("duplicate", self.duplicate, SHARE)?,
                reorder: within("reorder", self.reorder, SHARE)?,
                reorder_by: if self.reorder > 0.0 { REORDER_BY } else { Duration::ZERO },
                delay: within("delay", self.delay, SHARE)?,
                delay_by: if self.duplicate + self.delay > 0.0 { max_delay } else { Duration::ZERO },
            },
        })
    }
}

impl ShaperTable {
    fn check(&self, team: &Team) -> Result<Shaper, Mistake> {
        Ok(Shaper {
            to: nodes(team, "to", &self.to)?,
            from: nodes(team, "from", &self.from)?,
            rate_bps: within("rate_bps", self.rate_bps, RATES)?,
            burst_bytes: within("burst_bytes", self.burst_bytes, SHAPED_BYTES)?,
            queue_bytes: within("queue_bytes", self.queue_bytes, SHAPED_BYTES)?,
        })
    }
}

impl OutagesTable {
    fn check(&self) -> Result<Outages, Mistake> {
        Ok(Outages {
            each_link: self.scope == Scope::Link,
            up: within("up", self.up, 0.001..=1.0)?,
            mean_up: period("mean_up", self.mean_up)?,
        })
    }
}
