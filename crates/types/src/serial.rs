//! The checks of a serial transport's keys.

use std::ops::RangeInclusive;

use crate::{Mistake, NodeTable, RateSetting, Transport, TransportTable};

/// From what carries the least `rate_bps`, to the fastest USB adapters.
const BAUDS: RangeInclusive<u32> = 12_500..=12_000_000;

impl TransportTable {
    /// The transport of the node at `index`.
    pub(crate) fn serial(&self, index: usize, node: &NodeTable) -> Result<Transport, Mistake> {
        let fix = "give the modem's whole path, such as device = \"/dev/ttyUSB0\"";
        let (key, device) = match (&node.device, &self.device) {
            (Some(device), Some(_)) => (format!("node.{index}.device"), device),
            (None, Some(device)) => ("transport.device".to_owned(), device),
            // Even if every node names its own, a newcomer needs one.
            (_, None) => return Err(Mistake::new("transport.kind", "this transport needs a `device`", fix)),
        };
        if !device.is_absolute() {
            return Err(Mistake::new(key, format!("{device:?} is not an absolute path"), fix));
        }
        Ok(Transport::Serial { device: device.clone(), baud: self.baud()? })
    }

    /// The radio's rate, which is at most the line's. Each byte there has a start bit and a stop bit.
    pub(crate) fn serial_rate(&self, stated: RateSetting) -> Result<u64, Mistake> {
        let RateSetting::Bits(bits) = stated else {
            let fix = "give the modem's rate on the air, or remove the line if `baud` is the limit";
            return Err(Mistake::new("radio.rate_bps", "a serial radio's rate cannot be \"auto\"", fix));
        };
        Ok(bits.min(u64::from(self.baud()?) * 8 / 10))
    }

    fn baud(&self) -> Result<u32, Mistake> {
        let fix = format!(
            "give the speed that the modem is set to, from {} to {}, such as baud = 57_600",
            BAUDS.start(),
            BAUDS.end()
        );
        match self.baud {
            Some(baud) if BAUDS.contains(&baud) => Ok(baud),
            Some(baud) => Err(Mistake::new("transport.baud", format!("{baud} baud is not supported"), fix)),
            None => Err(Mistake::new("transport.kind", "this transport needs a `baud`", fix)),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{TeamFile, Transport};

    const FILE: &str = r#"
        node = [{ name = "a" }, { name = "b", device = "/b0" }]
        type = [{ name = "map", policy = "all", urgency = "key" }]
        transport = { kind = "serial", device = "/m0", baud = 57_600 }
        radios.uhf = { kind = "serial", device = "/m1", devices.a = "/a1", baud = 19_200, rate_bps = 12_000 }
    "#;

    #[test]
    fn each_node_gets_its_device_and_the_line_limits_the_rate() {
        let deployment = TeamFile::parse(FILE).unwrap();
        let on =
            |devices: [&str; 2], baud| devices.map(|it| Some(Transport::Serial { device: it.into(), baud }));
        assert_eq!(deployment.transports, [on(["/m0", "/b0"], 57_600), on(["/a1", "/m1"], 19_200)]);
        assert!(deployment.team.radios().map(|radio| radio.figures.rate_bps).eq([46_080, 12_000]));
    }

    #[test]
    fn mistakes_are_named() {
        for (right, wrong, cause) in [
            (", baud = 57_600", "", "needs a `baud`"),
            ("19_200", "9600", "9600 baud is not supported"),
            ("device = \"/m0\",", "", "needs a `device`"),
            ("/a1", "a1", "not an absolute path"),
            ("/a1", "/m0", "another radio"),
            ("devices.a", "devices.z", "no node is named \"z\""),
            ("12_000", "\"auto\"", "cannot be \"auto\""),
            ("57_600", "57_600, port = 1", "has no `port`"),
            ("\"serial\"", "\"unicast\"", "has no `device`"),
        ] {
            let error = TeamFile::parse(&FILE.replace(right, wrong)).unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
        }
    }
}
