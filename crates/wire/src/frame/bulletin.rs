//! The item in which a node tells the team's operators how it fares, and the two parts that it carries.
//!
//! Relays do not read a part, so a later release may add fields at its end.

use std::time::Duration;

use rille_types::{NodeId, NodeSet};
use serde::{Deserialize, Serialize};

use super::nodes::{put_nodes, take_node, take_nodes};
use super::tag::ItemKind;
use crate::codec::{Put, Take};
use crate::{Obstacle, TypeMark};

/// The percentages of lost frames that four bits stand for.
const LOSS_STEPS: [u8; 16] = [0, 1, 2, 4, 7, 10, 14, 19, 25, 32, 40, 50, 60, 70, 80, 90];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BulletinItem<'a> {
    pub node: NodeId,
    pub part: BulletinPart,
    /// Counts the node's editions of this part, and those of them that had news. Both wrap.
    pub edition: u8,
    pub news: u8,
    /// For how many more seconds somebody asks for bulletins.
    pub asked_for: u8,
    /// An upper bound at the frame's stamp.
    pub age: Duration,
    pub body: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BulletinPart {
    /// A [`LinkState`]. It is short, so that a change can cross the team quickly.
    Links,
    /// [`Figures`], which are never news.
    Figures,
}

impl<'a> BulletinItem<'a> {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let is_figures = self.part == BulletinPart::Figures;
        out.extend([ItemKind::Bulletin.tag(&[is_figures]), self.node.0, self.edition, self.asked_for]);
        out.extend((!is_figures).then_some(self.news));
        out.put_varint(self.age.as_micros().div_ceil(1000) as u64);
        out.put_sized(self.body);
    }

    pub(super) fn decode(is_figures: bool, input: &mut Take<'a>) -> Option<Self> {
        Some(Self {
            part: if is_figures { BulletinPart::Figures } else { BulletinPart::Links },
            node: take_node(input)?,
            edition: input.byte()?,
            asked_for: input.byte()?,
            news: if is_figures { 0 } else { input.byte()? },
            age: Duration::from_millis(input.varint_of(42)?),
            body: input.sized()?,
        })
    }
}

/// Whom a node hears, on any radio. Outages of a few seconds are left out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkState {
    /// Those that hear it too.
    pub neighbours: NodeSet,
    /// Those of them whose last few beacons have failed to come. Chance does that too often for one node's word to count.
    pub overdue: NodeSet,
    /// Those that do not hear it.
    pub one_way: NodeSet,
    /// Some that it has stopped hearing, the latest first.
    pub lost: Vec<LostLink>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostLink {
    pub node: NodeId,
    /// The seconds since its last frame.
    pub silence: u32,
    /// The bytes of bulk that it is owed here.
    pub owed: u64,
}

impl LinkState {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        [self.neighbours, self.overdue, self.one_way]
            .into_iter()
            .for_each(|nodes| put_nodes(&mut out, nodes));
        postcard::to_extend(&self.lost, out).expect("plain data always encodes")
    }

    pub fn decode(body: &[u8]) -> Option<Self> {
        let input = &mut Take(body);
        let (neighbours, overdue, one_way) = (take_nodes(input)?, take_nodes(input)?, take_nodes(input)?);
        let lost: Vec<LostLink> = postcard::from_bytes(input.0).ok()?;
        lost.iter().all(|it| it.node.is_valid()).then_some(Self { neighbours, overdue, one_way, lost })
    }
}

/// The rest of what a node says of itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    /// The nodes that it hears best, in their order, each with about the percentage of its frames that are lost.
    #[serde(skip)]
    pub hears: Vec<(NodeId, u8)>,
    /// Its neighbours on each of the team's radios, if there are several.
    #[serde(skip)]
    pub radios: Vec<NodeSet>,
    /// How many more it hears.
    pub unlisted: u8,
    /// Its release.
    pub version: [u8; 3],
    /// Its largest backlogs: a bulk type, and the most bytes that any one teammate lacks.
    pub waiting: Vec<(TypeMark, u64)>,
    /// Of the debts that flow, the one that takes longest, and that in milliseconds.
    pub slowest: Option<(Debt, u64)>,
    /// Of the others, the largest. One that waits for an operator to act comes first.
    pub blocked: Option<(Debt, Obstacle)>,
    /// This boot's [`FrameBytes`](crate::FrameBytes), in their order.
    pub sent: [u64; 4],
    /// Public names of its keys: the team's, and then perhaps the old one.
    pub keys: Vec<[u8; 2]>,
    /// The revision of the team's settings that it runs on.
    pub revision: u32,
}

/// The bytes of bulk that one teammate is owed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Debt {
    pub node: NodeId,
    pub bytes: u64,
}

impl Figures {
    pub fn encode(&self) -> Vec<u8> {
        let step = |loss: u8| (0..16).min_by_key(|step| LOSS_STEPS[usize::from(*step)].abs_diff(loss));
        let pack = |pair: &[(NodeId, u8)]| {
            pair.iter().flat_map(|(_, loss)| step(*loss)).rfold(0_u8, |byte, step| byte << 4 | step)
        };
        let mut out = Vec::new();
        put_nodes(&mut out, self.hears.iter().map(|(node, _)| *node).collect());
        out.extend(self.hears.chunks(2).map(pack));
        out.push(self.radios.len() as u8);
        self.radios.iter().for_each(|nodes| put_nodes(&mut out, *nodes));
        postcard::to_extend(self, out).expect("plain data always encodes")
    }

    pub fn decode(body: &[u8]) -> Option<Self> {
        let input = &mut Take(body);
        let heard = take_nodes(input)?;
        let steps = input.bytes(heard.len().div_ceil(2))?.iter().flat_map(|byte| [byte & 15, byte >> 4]);
        let hears = heard.iter().zip(steps.map(|step| LOSS_STEPS[usize::from(step)])).collect();
        let radios = (0..input.byte()?).map(|_| take_nodes(input)).collect::<Option<_>>()?;
        let rest: Self = postcard::from_bytes(input.0).ok()?;
        let debts = [rest.slowest.map(|(debt, _)| debt), rest.blocked.map(|(debt, _)| debt)];
        debts.iter().flatten().all(|debt| debt.node.is_valid()).then_some(Self { hears, radios, ..rest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_parts_come_back_whatever_is_added_at_their_end() {
        let far = NodeId(127);
        let lost = vec![LostLink { node: far, silence: 70, owed: 9000 }];
        let links = LinkState {
            neighbours: NodeSet::all(30),
            overdue: NodeSet::all(1),
            one_way: NodeSet::of(NodeId(90)),
            lost,
        };
        let figures = Figures {
            hears: vec![(NodeId(0), 0), (NodeId(5), 25), (far, 90)],
            radios: vec![NodeSet::EMPTY, NodeSet::of(far)],
            blocked: Some((Debt { node: far, bytes: 5 }, Obstacle::Full)),
            ..Default::default()
        };
        assert_eq!(LinkState::decode(&[links.encode(), vec![7]].concat()), Some(links));
        assert_eq!(Figures::decode(&[figures.encode(), vec![7]].concat()), Some(figures));
    }
}
