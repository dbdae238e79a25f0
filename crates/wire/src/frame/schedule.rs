//! What the [scheduler](crate::scheduler) tells its neighbours, beyond the preamble.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::nodes::{HearsForm, put_nodes, take_node, take_nodes};
use super::pipes::{Cost, Direct, PipeNews};
use super::seal::{TICK_MICROS, take_subtick};
use super::tag::ItemKind;
use crate::codec::Take;

/// The resolution of the slot clock. On the wire it has 45 bits, which last for 70 years.
pub const CLOCK_TICK_MICROS: i64 = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Schedule {
    Clock(Clock),
    /// Marks a home frame that leaves the clock out.
    Home,
    /// Entries of the election's table, in the order of their nodes.
    Table(Vec<TableEntry>),
    /// The least that the sender's stamp has led those of `node`'s frames by at their arrival, less their airtime.
    /// These are the low 24 bits, in ticks of the slot clock.
    Lag {
        node: NodeId,
        ticks: u32,
    },
    Receipt(FrameReceipt),
    /// The sender has long had nothing to say, and perhaps knows the same of the addressee.
    Idle {
        is_mutual: bool,
    },
    /// The [step](crate::rate::Rate::step) of the rate at which the frames of `node` come, and how long the last waited.
    Speed {
        node: NodeId,
        step: u8,
        wait_millis: u8,
    },
    /// The step of the rate that a broadcast radio has been measured at. Among neighbours the finding with the highest `number` counts,
    /// which has 31 bits. `is_upheld`: whether the sender has found it, and still measures that.
    Rate {
        number: u32,
        step: u8,
        is_upheld: bool,
    },
    /// The sender has found that a mesh repeats each broadcast. This is what one radio's copies take beside their bytes.
    Flood(Cost),
    /// Marks a frame that goes to each listener by unicast, in place of a flood.
    Fanned,
    Direct(Direct),
    Pipes(PipeNews),
    /// So many zeros, which make a frame long enough to be timed.
    Padding(u16),
    /// Asks `node` to pause its bulk, because its frames wait in its radio.
    Pause {
        node: NodeId,
        millis: u8,
    },
}

/// Without broadcast, names the newest frame that has come from the addressee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameReceipt {
    /// The low bits of its stamp, which last for eight seconds.
    ticks: u16,
    /// The rest of a stamp between two ticks.
    micros: u8,
    held_millis: u8,
}

impl FrameReceipt {
    /// For a frame that came `held` ago, unless that is too long to name it.
    pub fn new(stamp: Time, held: Duration) -> Option<Self> {
        let held_millis = held.as_millis().try_into().unwrap_or(u8::MAX);
        let (ticks, micros) = ((stamp.0 / TICK_MICROS) as u16, (stamp.0 % TICK_MICROS) as u8);
        (held < Duration::from_secs(6)).then_some(Self { ticks, micros, held_millis })
    }

    /// The frame's stamp, given the `newest` that its sender can have made.
    pub fn stamp(self, newest: Time) -> Time {
        let newest = newest.0 / TICK_MICROS;
        let ticks = newest.saturating_sub((newest as u16).wrapping_sub(self.ticks).into());
        Time(ticks * TICK_MICROS + u64::from(self.micros))
    }

    /// The time from the frame's arrival to this receipt, unless it is too long to tell.
    pub fn held(self) -> Option<Duration> {
        (self.held_millis < u8::MAX).then(|| Duration::from_millis(self.held_millis.into()))
    }
}

/// What a frame in its sender's home slot says of the slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Clock {
    /// The sender's slot clock.
    pub micros: i64,
    /// How slow a channel its grid is for, from 0 to 7.
    pub slowness: u8,
    /// Whether it has seen hidden nodes itself, and does not just follow its neighbours.
    pub sees_hidden: bool,
    /// Whether the radio keeps hidden nodes apart, if it has seen enough to tell.
    pub sees_serial: Option<bool>,
}

/// What a node asks of the channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bid {
    /// What a byte of its bulk is worth, on a logarithmic scale, or [`Bid::PRESSED`].
    pub worth: u8,
    /// What it has waiting, in steps up to [`Bid::MOST_BACKLOG`].
    pub backlog: u8,
}

impl Bid {
    /// The worth of a node whose time-sensitive records need more than its home slot.
    pub const PRESSED: u8 = u8::MAX;
    pub const MOST_BACKLOG: u8 = 15;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TableEntry {
    pub node: NodeId,
    /// The rounds since that node made it, up to [`TableEntry::OLDEST`].
    pub age: u8,
    pub bid: Bid,
    pub hears: NodeSet,
    /// Its home slot from when the entry counts, if nodes choose those. Then every entry has one.
    pub slot: Option<u8>,
}

impl TableEntry {
    pub const OLDEST: u8 = 15;
}

impl Schedule {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Clock(Clock { micros, slowness, sees_hidden, sees_serial }) => {
                out.push(ItemKind::Clock.tag(&[
                    *sees_hidden,
                    *sees_serial == Some(true),
                    *sees_serial == Some(false),
                ]));
                out.extend(&((micros / CLOCK_TICK_MICROS) << 3 | i64::from(*slowness)).to_le_bytes()[..6]);
            }
            Self::Table(entries) => {
                let form =
                    HearsForm::of(entries.iter().fold(NodeSet::EMPTY, |nodes, entry| nodes | entry.hears));
                let has_slots = entries.iter().any(|entry| entry.slot.is_some());
                match has_slots {
                    true => out.extend([ItemKind::SlotTable.tag(&[]), form.0]),
                    false => out.push(ItemKind::Table.numbered(form.0)),
                }
                put_nodes(out, entries.iter().map(|entry| entry.node).collect::<NodeSet>());
                for entry in entries {
                    out.extend([entry.age << 4 | entry.bid.backlog, entry.bid.worth]);
                    form.put(out, entry.hears);
                    out.extend(has_slots.then(|| entry.slot.unwrap_or(entry.node.0)));
                }
            }
            Self::Home => out.push(ItemKind::Home.tag(&[])),
            Self::Pause { node, millis } => out.extend([ItemKind::Pause.tag(&[]), node.0, *millis]),
            Self::Speed { node, step, wait_millis } => {
                out.extend([ItemKind::Speed.tag(&[]), node.0, *step, *wait_millis])
            }
            Self::Rate { number, step, is_upheld } => {
                out.extend([ItemKind::Rate.tag(&[]), *step]);
                out.extend((number << 1 | u32::from(*is_upheld)).to_le_bytes());
            }
            Self::Flood(cost) => out.extend([ItemKind::Flood.tag(&[]), Cost::byte(Some(*cost))]),
            Self::Fanned => out.push(ItemKind::Fanned.tag(&[])),
            Self::Direct(direct) => direct.encode(out),
            Self::Pipes(news) => news.encode(out),
            Self::Padding(bytes) => {
                out.push(ItemKind::Padding.tag(&[]));
                out.extend(bytes.to_le_bytes());
                out.resize(out.len() + usize::from(*bytes), 0);
            }
            Self::Idle { is_mutual } => out.push(ItemKind::Idle.tag(&[*is_mutual])),
            Self::Lag { node, ticks } => {
                out.extend([ItemKind::Lag.tag(&[]), node.0]);
                out.extend(&ticks.to_le_bytes()[..3]);
            }
            Self::Receipt(FrameReceipt { ticks, micros, held_millis }) => {
                out.push(ItemKind::Receipt.tag(&[*micros > 0]));
                out.extend(ticks.to_le_bytes());
                out.extend((*micros > 0).then_some(micros));
                out.push(*held_millis);
            }
        }
    }

    pub(super) fn decode(input: &mut Take, kind: ItemKind, flags: u8) -> Option<Self> {
        let number = |bytes: &[u8]| bytes.iter().rfold(0, |sum, byte| sum << 8 | i64::from(*byte));
        Some(match kind {
            ItemKind::Table | ItemKind::SlotTable => {
                let has_slots = kind == ItemKind::SlotTable;
                let form = HearsForm(if has_slots {
                    input.byte().filter(|form| *form <= HearsForm::ANY)?
                } else {
                    flags
                });
                let entries = take_nodes(input)?.iter().map(|node| {
                    let [first, worth] = input.array()?;
                    let hears = form.take(input)?;
                    let slot = if has_slots { Some(input.byte()?) } else { None };
                    Some(TableEntry {
                        node,
                        age: first >> 4,
                        bid: Bid { worth, backlog: first & 15 },
                        hears,
                        slot,
                    })
                });
                Self::Table(entries.collect::<Option<_>>()?)
            }
            ItemKind::Receipt => Self::Receipt(FrameReceipt {
                ticks: u16::from_le_bytes(input.array()?),
                micros: if flags == 1 { take_subtick(input)? } else { 0 },
                held_millis: input.byte()?,
            }),
            ItemKind::Home => Self::Home,
            ItemKind::Pause => Self::Pause { node: take_node(input)?, millis: input.byte()? },
            ItemKind::Speed => {
                Self::Speed { node: take_node(input)?, step: input.byte()?, wait_millis: input.byte()? }
            }
            ItemKind::Rate => {
                let (step, word) = (input.byte()?, u32::from_le_bytes(input.array()?));
                Self::Rate { step, number: word >> 1, is_upheld: word & 1 == 1 }
            }
            ItemKind::Flood => Self::Flood(Cost::from_byte(input.byte()?)?),
            ItemKind::Fanned => Self::Fanned,
            ItemKind::Direct => Self::Direct(Direct::decode(input, flags)?),
            ItemKind::Pipes => Self::Pipes(PipeNews::decode(input)?),
            ItemKind::Padding => {
                let bytes = u16::from_le_bytes(input.array()?);
                input.bytes(bytes.into()).map(|_| Self::Padding(bytes))?
            }
            ItemKind::Idle => Self::Idle { is_mutual: flags == 1 },
            ItemKind::Lag => Self::Lag { node: take_node(input)?, ticks: number(input.bytes(3)?) as u32 },
            ItemKind::Clock => {
                let bits = number(input.bytes(6)?);
                Self::Clock(Clock {
                    micros: (bits >> 3) * CLOCK_TICK_MICROS,
                    slowness: bits as u8 & 7,
                    sees_hidden: flags & 1 != 0,
                    sees_serial: (flags & 6 != 0).then_some(flags & 4 == 0),
                })
            }
            _ => return None,
        })
    }
}
