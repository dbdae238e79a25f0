//! Checks `[radio]`, `[radios.NAME]` and their outages.

use std::time::Duration;

use rille_radio::{IP_UDP_HEADER_BYTES, Mischief, Settings};
use rille_types::{Mistake, NodeSet, Radio, Team};

use super::SHARE;
use super::values::{RATES, length, nodes, period, type_id, within};
use crate::file::{OutagesTable, RadioTable, ScenarioFile, Scope};
use crate::{MAX_RADIOS, Outages, RadioSpec};

/// A reordered frame is held for at most this long: a few full frames at 1 Mbps.
const REORDER_BY: Duration = Duration::from_millis(50);
/// More than any stack of tunnels takes.
const MOST_HEADER_BYTES: usize = 200;
/// The largest IP packet.
const MOST_MTU: usize = 65_535;
/// A radio with this latency makes no neighbours for the 500 ms.
const NEIGHBOUR_LATENCY: Duration = Duration::from_millis(150);

impl ScenarioFile {
    pub(super) fn radios(&self, team: &Team) -> Result<Vec<RadioSpec>, Mistake> {
        if self.radio.outages.is_some() {
            return Err(Mistake::new(
                "radio.outages",
                "the first radio's outages have a table of their own",
                "call it [outages]",
            ));
        } else if self.radios.len() >= MAX_RADIOS {
            return Err(Mistake::new(
                "radios",
                format!("a team has at most {MAX_RADIOS} radios"),
                "remove some",
            ));
        }
        let first = self.radio.check(team, None).map_err(|mistake| mistake.within("radio"))?;
        let outages = self.outages.as_ref().map(OutagesTable::check).transpose();
        let mut radios =
            vec![RadioSpec { outages: outages.map_err(|mistake| mistake.within("outages"))?, ..first }];
        for (name, table) in &self.radios {
            let radio =
                table.check(team, Some(name)).and_then(|radio| table.check_further(team).map(|()| radio));
            radios.push(radio.map_err(|mistake| mistake.within(format_args!("radios.{name}")))?);
        }
        let equipped = radios.iter().fold(NodeSet::EMPTY, |nodes, radio| nodes | radio.nodes);
        if let Some(node) = (team.everyone() - equipped).iter().next() {
            let cause = format!("{:?} has no radio", team.nodes[node.index()]);
            return Err(Mistake::new("radio.nodes", cause, "add it to the `nodes` of one"));
        }
        self.add_topology(team, &mut radios)?;
        Ok(radios)
    }
}

impl RadioTable {
    /// What the nodes are told of it. They reckon with the headers of IP and UDP, so longer ones lower their MTU.
    pub(super) fn told(&self) -> Result<Radio, Mistake> {
        let extra = within("header_bytes", self.header_bytes, 0..=MOST_HEADER_BYTES)?
            .saturating_sub(IP_UDP_HEADER_BYTES);
        Ok(Radio { rate_bps: self.rate_bps, mtu: self.mtu.saturating_sub(extra), broadcast: self.broadcast })
    }

    fn check(&self, team: &Team, name: Option<&str>) -> Result<RadioSpec, Mistake> {
        if !self.declared {
            return Err(Mistake::new(
                "declared",
                "nodes cannot yet measure a rate that they are not told",
                "remove the line",
            ));
        }
        if let Some(kinds) = &self.types {
            kinds.iter().try_for_each(|kind| type_id(team, "types", kind).map(drop))?;
            if !team.types.iter().all(|kind| kinds.contains(&kind.name)) {
                return Err(Mistake::new(
                    "types",
                    "nodes cannot yet keep a type off a radio",
                    "remove the line",
                ));
            }
        }
        let outages = self.outages.as_ref().map(OutagesTable::check).transpose();
        Ok(RadioSpec {
            name: name.map(str::to_owned),
            nodes: self.nodes.as_ref().map_or(Ok(team.everyone()), |names| nodes(team, "nodes", names))?,
            settings: self.settings()?,
            outages: outages.map_err(|mistake| mistake.within("outages"))?,
            topology: Vec::new(),
        })
    }

    /// Nodes know of one radio, and send its frames on every interface. So a further one must carry all that the first does.
    fn check_further(&self, team: &Team) -> Result<(), Mistake> {
        let (own, first) = (self.told()?, team.radio);
        within("rate_bps", own.rate_bps, RATES)?;
        within("mtu", self.mtu, 0..=MOST_MTU)?;
        let (key, cause) = if own.rate_bps < first.rate_bps {
            ("rate_bps", "be slower than the first")
        } else if own.mtu < first.mtu {
            ("mtu", "carry smaller frames than the first")
        } else if first.broadcast && !own.broadcast {
            ("broadcast", "lack the first one's broadcast")
        } else if self.latency.0 >= NEIGHBOUR_LATENCY {
            ("latency", "have a latency of 150 ms or more")
        } else if self.damage != 0.0 {
            ("damage", "damage frames")
        } else {
            return Ok(());
        };
        Err(Mistake::new(
            key,
            format!("a further radio cannot yet {cause}"),
            "make it at least as good as [radio]",
        ))
    }

    fn settings(&self) -> Result<Settings, Mistake> {
        let max_delay = length("max_delay", self.max_delay)?;
        Ok(Settings {
            rate_bps: self.rate_bps,
            mtu: self.mtu,
            header_bytes: self.header_bytes,
            frame_overhead: Duration::from_micros(self.frame_overhead_us.into()),
            queue_frames: within("queue_frames", self.queue_frames, 1..=1_000_000)?,
            loss: within("loss", self.loss, SHARE)?,
            loss_burst: within("loss_burst", self.loss_burst, 1.0..=1e6)?,
            broadcast: self.broadcast,
            unicast_retries: within("unicast_retries", self.unicast_retries, 0..=100)?,
            access: self.access,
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

impl OutagesTable {
    fn check(&self) -> Result<Outages, Mistake> {
        Ok(Outages {
            each_link: self.scope == Scope::Link,
            up: within("up", self.up, 0.001..=1.0)?,
            mean_up: period("mean_up", self.mean_up)?,
        })
    }
}
