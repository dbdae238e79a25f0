//! Two busy nodes on a perfect link, whose frames a test can tamper with. The fuzzer uses this too.

use std::sync::Arc;
use std::time::Duration;

use aes_gcm_siv::{AeadInOut, Aes256GcmSiv, KeyInit, Nonce};
use rille_claims::Request;
use rille_core::{Config, Event, Node, Start, Subscribe, SubscriptionId, Token, Write};
use rille_log::SimDisk;
use rille_types::{BootId, NodeId, Policy, Radio, Team, TeamKey, Time, TypeDef, Urgency, UrgentLimits};
use ring::hkdf::{HKDF_SHA256, Salt};

pub const KEY: [u8; 32] = [7; 32];
const HEADER_BYTES: usize = 12;
const TAG_BYTES: usize = 16;

pub struct Pair {
    pub now: Time,
    pub nodes: [Node; 2],
    /// What the second node's application has been given.
    pub events: Vec<Event>,
    team: Arc<Team>,
    subscription: SubscriptionId,
}

fn team(broadcast: bool) -> Team {
    let radio = Radio { rate_bps: 1_000_000, mtu: 500, broadcast };
    let kinds = [Policy::Latest, Policy::All]
        .map(|policy| [Urgency::TimeSensitive, Urgency::Key].map(|urgency| (policy, urgency)));
    let limits = UrgentLimits::new(Duration::from_secs(2), None, None, &radio);
    let def = |&(policy, urgency)| TypeDef {
        limits: (urgency == Urgency::TimeSensitive).then_some(limits),
        compress: true,
        ..TypeDef::plain(format!("{policy:?} {urgency:?}"), policy, urgency)
    };
    let (nodes, types) =
        (["a", "b", "c"].map(String::from).into(), kinds.as_flattened().iter().map(def).collect());
    Team {
        name: "test".into(),
        nodes,
        newcomers: 0,
        types,
        radio,
        roles: Default::default(),
        radio_plan: Default::default(),
        disk_faults: 1,
        disk_budget: None,
    }
}

impl Pair {
    /// `boot` tells one pair's boots from another's.
    pub fn new(boot: u64, broadcast: bool) -> Self {
        Self::with_interfaces(boot, broadcast, 1)
    }

    /// Each node uses this many interfaces as radios of their own.
    pub fn with_interfaces(boot: u64, broadcast: bool, count: usize) -> Self {
        let mut team = team(broadcast);
        team.radio_plan.more_interfaces = count - 1;
        let team = Arc::new(team);
        let mut nodes = [0, 1].map(|index| {
            let (me, boot) = (NodeId(index), BootId::from_u64(boot * 2 + u64::from(index)));
            let config = Config {
                team: team.clone(),
                revision: 0,
                keys: TeamKey(KEY).into(),
                me,
                boot,
                clock: None,
                fingerprint: Default::default(),
            };
            let disk = Arc::new(SimDisk::new(1));
            Node::format(&team, me, disk.clone()).unwrap();
            Node::open(config, disk, Time::ZERO).unwrap()
        });
        let request = Subscribe {
            kinds: team.type_ids().collect(),
            start: Start::Token(Token::default()),
            floors: Vec::new(),
        };
        let (subscription, _) = nodes[1].subscribe(Time::ZERO, request).unwrap();
        Self { now: Time::ZERO, nodes, events: Vec::new(), team, subscription }
    }

    /// Has both nodes write a record of each type, and claim a task.
    pub fn work(&mut self, size: usize) {
        for node in &mut self.nodes {
            let write = |kind| Write {
                kind,
                key: format!("{}", size % 3),
                payload: vec![size as u8; size].into(),
                after: 0,
            };
            _ = node.write(self.now, 1, self.team.type_ids().map(write).collect());
            _ = node.claim(self.now, Request::Claim(format!("{}", size % 3)));
        }
    }

    /// Lets `millis` pass. `link` gets each frame of the first node, and gives those that reach the second.
    pub fn run(&mut self, millis: u64, mut link: impl FnMut(Vec<u8>) -> Vec<Vec<u8>>) {
        for _ in 0..millis / 10 {
            self.now += Duration::from_millis(10);
            let (now, [first, second]) = (self.now, &mut self.nodes);
            while let Some(transmit) = first.poll_frame(now) {
                link(transmit.frame).iter().for_each(|frame| _ = second.handle_frame(now, frame));
            }
            while let Some(transmit) = second.poll_frame(now) {
                first.handle_frame(now, &transmit.frame);
            }
            for node in [&mut *first, &mut *second] {
                if let Some(commit) = node.poll_commit(now, 1) {
                    node.handle_commit(now, commit.run()).unwrap();
                }
                while node.poll_notice().is_some() {}
            }
            self.events.extend(std::iter::from_fn(|| second.next_event(now, self.subscription)));
        }
        self.nodes[1].status(self.now);
    }
}

/// The cipher of a sender, and the nonce of its frame, as the wire format's page gives them.
fn cipher(header: &[u8], key: [u8; 32]) -> (Aes256GcmSiv, Nonce) {
    let mut own_key = [0; 32];
    let team_key = Salt::new(HKDF_SHA256, b"rille wire 9").extract(&key);
    team_key.expand(&[&header[..1]], HKDF_SHA256).unwrap().fill(&mut own_key).unwrap();
    let micros = header[7..].iter().rfold(0, |ticks, byte| ticks << 8 | u64::from(*byte)) * 128;
    let nonce = [&header[1..7], &micros.to_le_bytes()[..6]].concat();
    (Aes256GcmSiv::new(&own_key.into()), nonce[..].try_into().unwrap())
}

/// Opens a frame, lets `change` rewrite its body, and seals it again with `key`.
pub fn rewrite(frame: &[u8], key: [u8; 32], change: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let (header, rest) = frame.split_at(HEADER_BYTES);
    let (body, tag) = rest.split_at(rest.len() - TAG_BYTES);
    let mut body = body.to_vec();
    let (opener, nonce) = cipher(header, KEY);
    opener
        .decrypt_inout_detached(&nonce, header, body.as_mut_slice().into(), tag.try_into().unwrap())
        .unwrap();
    change(&mut body);
    let tag =
        cipher(header, key).0.encrypt_inout_detached(&nonce, header, body.as_mut_slice().into()).unwrap();
    [header, &body, &tag].concat()
}
