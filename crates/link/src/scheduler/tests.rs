//! What the slots rest on, without a radio. `crates/sim/tests/sim/radios.rs` plays whole teams.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Radio, Team, Time};
use rille_wire::intervals::ms;
use rille_wire::schema::Schema;
use rille_wire::{Bid, Clock, Schedule};

use super::delay::Delay;
use super::latency::Latency;
use super::pacer::{Conditions, Pacer};
use super::slotted::choice::better_slot;
use super::slotted::clock::SlotClock;
use super::slotted::election::Election;
use super::slotted::grid::Grid;
use super::slotted::plan::{Plan, Round};
use super::slotted::slots::Slots;
use super::slotted::table::{Entry, Table};
use super::slowdown::Slowdown;
use super::spacing::Spacing;
use super::{Demand, Scheduler, Traffic, Tuning, share};
use crate::Links;

const TUNING: &Tuning = &Tuning::DEFAULT;
const ENDLESS: Bid = Bid { worth: 128, backlog: Bid::MOST_BACKLOG };

pub(super) fn team(nodes: usize, rate_bps: u64, mtu: usize) -> Team {
    Team {
        nodes: (0..nodes).map(|node| node.to_string()).collect(),
        radio: Radio { rate_bps, mtu, broadcast: true },
        name: String::new(),
        newcomers: 0,
        roles: Default::default(),
        types: Vec::new(),
        radio_plan: Default::default(),
        disk_faults: 1,
        disk_budget: None,
    }
}

pub(super) fn links(team: Team) -> Links {
    let radio = team.radios().next().unwrap();
    Links::new(Schema::new(team.clone().into()).into(), radio, NodeId(0), BootId::from_u64(1), Time::ZERO)
}

fn grid(nodes: usize, rate_bps: u64, mtu: usize) -> Grid {
    Grid::new(&links(team(nodes, rate_bps, mtu)).intervals, nodes, 0, TUNING)
}

/// Nodes in a row, each of which hears the next, with endless backlogs.
fn chain(nodes: u32, grid: &Grid) -> Election {
    let hears = |node: u32| NodeSet::from_bits(0b101 << node >> 1) & NodeSet::all(nodes as usize);
    let entries: Vec<_> = (0..nodes)
        .map(|node| Some(Entry { round: 0, bid: ENDLESS, hears: hears(node), slot: None }))
        .collect();
    Election::from_table(&entries, grid, 28.0, TUNING)
}

#[test]
fn every_node_has_one_home_slot_a_round_in_any_team_on_any_radio() {
    for nodes in 2..=32 {
        for (rate_bps, mtu) in
            [(50_000, 250), (250_000, 1500), (1_000_000, 250), (1_000_000, 1500), (20_000_000, 1500)]
        {
            let grid = grid(nodes, rate_bps, mtu);
            let homes: Vec<_> = grid.cells_of(7).flat_map(|cell| grid.homes(cell)).collect();
            let owners: NodeSet = homes.iter().map(|(owner, _)| *owner).collect();
            assert_eq!((owners, homes.len()), (NodeSet::all(nodes), nodes), "{grid:?}");
            assert!(homes.windows(2).all(|pair| pair[0].1.end <= pair[1].1.start), "{grid:?}");
            assert!(
                homes
                    .iter()
                    .all(|(owner, home)| grid.next_home(*owner, grid.round_micros() * 7) == home.start)
            );
            assert!(rate_bps < 1_000_000 || grid.round_micros() < 140_000, "{grid:?}");
        }
    }
}

#[test]
fn a_long_round_keeps_to_its_limit_and_has_one_home_slot_for_each_node() {
    let long = |nodes, rate_bps, longest| {
        Grid::long(&links(team(nodes, rate_bps, 1500)).intervals, nodes, ms(longest), TUNING)
    };
    assert!(long(8, 1_000_000, 210).is_none() && long(32, 20_000_000, 210).is_none());
    for (nodes, rate_bps, longest) in
        [(32, 1_000_000, 150), (17, 1_000_000, 150), (16, 420_000, 210), (12, 250_000, 210)]
    {
        let grid = long(nodes, rate_bps, longest).unwrap();
        assert!((ms(longest - 1)..=ms(longest)).contains(&grid.round()), "{grid:?}");
        let in_cell = |cell| grid.homes(cell).filter(move |(_, home)| home.end <= grid.cell(cell).end);
        let owners: Vec<_> = grid.cells_of(3).flat_map(in_cell).map(|(owner, _)| owner).collect();
        assert_eq!(owners, NodeSet::all(nodes).iter().collect::<Vec<_>>(), "{grid:?}");
    }
}

#[test]
fn nodes_within_two_hops_never_have_the_same_instant_and_far_ones_do() {
    let grid = grid(8, 1_000_000, 1500);
    let (election, mut most) = (chain(8, &grid), 0);
    for number in 0..200 {
        let plan = |me| {
            Plan::guarded(&Round { number, me, grid: &grid, election: &election }, election.rivals(me), 0)
        };
        let plans: Vec<_> = NodeSet::all(8).iter().map(plan).collect();
        for time in (number * grid.round_micros()..(number + 1) * grid.round_micros()).step_by(250) {
            let senders: Vec<_> = (0..8).filter(|node| plans[*node].left(time, |_, _| false) > 0).collect();
            assert!(senders.windows(2).all(|pair| pair[1] - pair[0] > 2), "{senders:?} at {time}");
            most = most.max(senders.len());
        }
    }
    assert_eq!(most, 3);
}

#[test]
fn a_short_backlog_wins_its_cells_though_its_node_has_none_of_its_own() {
    let grid = grid(6, 414_000, 1500);
    assert!(grid.cells < 6, "{grid:?}");
    for node in NodeSet::all(5).iter() {
        let mut bids = [Bid::default(); 6];
        (bids[node.index()], bids[5]) = (Bid { backlog: 1, ..ENDLESS }, ENDLESS);
        let election = Election::among(NodeSet::all(6), &bids, &grid, 28.0, TUNING);
        let won =
            (0..28_000).filter(|cell| election.winners(*cell, grid.owners(*cell)).contains(node)).count();
        assert!((700..1300).contains(&won), "{node:?} won {won} cells, and was due 1,000");
    }
}

#[test]
fn cells_follow_worth_but_none_are_held_for_a_backlog_that_cannot_fill_them() {
    let grid = grid(3, 1_000_000, 1500);
    let shares = |bids: [Bid; 3]| {
        let (election, mut won) = (Election::among(NodeSet::all(3), &bids, &grid, 28.0, TUNING), [0.0; 3]);
        for cell in 0..8000 {
            let owner = grid.owners(cell);
            election.winners(cell, owner).iter().for_each(|node| won[node.index()] += 1.0 / 8000.0);
        }
        won
    };
    let is_near =
        |won: [f64; 3], due: [f64; 3]| won.iter().zip(due).all(|(won, due)| (won - due).abs() < 0.03);
    let twice = Bid { worth: ENDLESS.worth + 5, ..ENDLESS };
    let won = shares([twice, ENDLESS, ENDLESS]);
    assert!(is_near(won, [0.5, 0.25, 0.25]), "{won:?}");
    let won = shares([Bid { worth: 200, backlog: share::backlog(4) }, ENDLESS, Bid::default()]);
    assert!(is_near(won, [4.0 / 28.0, 24.0 / 28.0, 0.0]), "{won:?}");
}

#[test]
fn an_entry_counts_only_once_it_has_had_time_to_travel_and_until_it_is_stale() {
    let (mut table, node) = (Table::new(2, TUNING), NodeId(1));
    for (round, worth) in [(10, 1), (11, 2), (9, 3)] {
        table.learn(node, Entry { round, bid: Bid { worth, backlog: 1 }, hears: NodeSet::EMPTY, slot: None });
    }
    let worths = [11, 12, 13, 25, 26].map(|round| table.current(node, round).map(|entry| entry.bid.worth));
    assert_eq!(worths, [None, Some(1), Some(2), Some(2), None]);
}

/// A cable brings a frame sooner than its declared airtime, and a satellite far later.
#[test]
fn clocks_meet_without_pushing_each_other_ahead_whatever_the_latency() {
    for latency in [-11_000, 0, 800, 300_000] {
        let (flight, boots) = (Duration::from_micros((12_000 + latency) as u64), [0, 77_000_000]);
        let mut clocks = boots.map(|boot| SlotClock::new(Time(boot)));
        let mut flights = [Latency::default(), Latency::default()];
        for (flight, lead) in flights.iter_mut().zip([77_000_000, -77_000_000]) {
            let Schedule::Lag { ticks, .. } = Latency::lag_report(NodeId(0), latency - lead) else {
                panic!()
            };
            flight.take_lag((NodeId(1), NodeSet::of(NodeId(1))), ticks, latency + lead, true, 0.0);
        }
        let mut now = Time(100_000_000);
        for sender in [0, 1].repeat(100) {
            let micros = clocks[sender].read(now);
            now += flight;
            let lead = clocks[1 - sender].lead(now, micros, ms(12), &flights[1 - sender]);
            clocks[1 - sender].advance(lead);
        }
        assert_eq!(clocks[0].read(now), now.0 as i64);
        assert!((0..200).contains(&(clocks[0].read(now) - clocks[1].read(now))), "{latency}");
    }
}

#[test]
fn frames_that_are_handed_over_in_bunches_show_no_queue_and_frames_that_wait_do() {
    let queue = |arrival: fn(u64) -> u64| {
        let mut delay = Delay::new(*TUNING, Time::ZERO);
        for sent in (1..400).map(|frame| frame * 12_500) {
            delay.hear(Time(arrival(sent)), NodeId(1), (arrival(sent) - sent) as f64 / 1e6, 0.012, 0.0);
        }
        delay.seen()
    };
    assert_eq!(queue(|sent| sent.next_multiple_of(102_400)), 0.0);
    assert!(queue(|sent| sent + (sent / 50).min(60_000)) > 0.055);
}

#[test]
fn a_slow_channel_is_told_from_a_queue() {
    let factor = |wait: fn(u32, f64) -> f64| {
        let mut slowdown = Slowdown::new(ms(12), false);
        for frame in 0..600 {
            let bytes_time = if frame % 2 == 0 { 0.0012 } else { 0.012 };
            slowdown.hear(
                Time(u64::from(frame) * 20_000),
                NodeId(1),
                bytes_time,
                wait(frame, bytes_time),
                0.0,
            );
        }
        slowdown.factor()
    };
    assert!((factor(|_, bytes_time| bytes_time - 0.0012) - 2.0).abs() < 0.05);
    assert_eq!(factor(|_, _| 0.02), 1.0);
    assert_eq!(factor(|frame, _| f64::from(frame % 7) * 0.005), 1.0);
}

#[test]
fn a_backlog_that_never_ends_leaves_turns_for_bulk() {
    let team = team(2, 1_000_000, 1500);
    let mut scheduler = Scheduler::new(2, &links(team), *TUNING, NodeId(0), Time::ZERO);
    let is_free = |now: &Time| {
        scheduler.medium.make_way(*now);
        scheduler.medium.pacer.pauses.until() <= *now
    };
    let free: Vec<_> = (1..=900).map(|step| Time::ZERO + ms(step * 10)).filter(is_free).collect();
    assert!(free.len() > 250 && free[0] > Time::ZERO + ms(1900), "{free:?}");
}

/// The node may be out of stamps for the next poll, and then sleeps until the scheduler's time.
#[test]
fn a_grant_leaves_the_scheduler_due() {
    let (links, never) = (links(team(2, 1_000_000, 1500)), Time::NEVER);
    let mut scheduler = Scheduler::new(2, &links, *TUNING, NodeId(0), Time::ZERO);
    let demand = Demand {
        overflow: never,
        record: Time::ZERO,
        last_call: never,
        repeat: never,
        value: never,
        report: never,
        bulk: never,
        is_asked: false,
        is_surging: false,
        is_bursting: false,
        is_prompting: false,
        unacknowledged: None,
    };
    let (now, traffic) = (
        Time::ZERO + ms(5),
        Traffic {
            longest_round: Duration::ZERO,
            pace: ms(500),
            origins: 1,
            is_crowded: false,
            last_written: None,
        },
    );
    assert!(scheduler.poll(now, &links, &[demand], &traffic).is_some());
    assert!(scheduler.poll_at() <= now);
}

#[test]
fn a_line_of_128_moves_to_the_first_slots_of_its_phases_and_no_rivals_share_one() {
    let (mut grid, mut table) = (grid(128, 1_000_000, 1500), Table::new(128, TUNING));
    // Nodes beside each other start in the same slot.
    let mut line: Vec<_> = NodeSet::ANYBODY.iter().collect();
    line.sort_by_key(|node| grid.slots[node.index()]);
    let at = |place: u8| line[usize::from(place)];
    let rivals = |place: u8| (0..128).filter(move |other| (1..=2).contains(&place.abs_diff(*other))).map(at);
    assert_eq!(grid.slots[at(0).index()], grid.slots[at(1).index()]);
    for round in 0..200 {
        for node in NodeSet::ANYBODY.iter() {
            let slot = Some(grid.slots[node.index()]);
            table.learn(node, Entry { round, bid: Bid::default(), hears: NodeSet::EMPTY, slot });
        }
        let before = grid;
        for place in 0..128 {
            if let Some(slot) =
                better_slot(at(place), rivals(place).collect(), round, &before, &table, || Some(place))
            {
                grid.slots[at(place).index()] = slot;
            }
        }
    }
    for place in 0..128 {
        let slot = grid.slots[at(place).index()];
        assert_eq!(grid.phase_of(slot), i64::from(place % 3));
        assert!(slot < 9 && rivals(place).all(|rival| grid.slots[rival.index()] != slot), "{grid:?}");
    }
}

#[test]
fn nearly_every_third_node_of_a_line_wins_each_cell() {
    let grid = grid(30, 1_000_000, 1500);
    let election = chain(30, &grid);
    let won: usize = (0..900).map(|cell| election.winners(cell, grid.owners(cell)).len()).sum();
    assert!(won > 8500, "{won}");
}

#[test]
fn a_jump_of_the_clock_costs_no_home_slot() {
    let intervals = links(team(8, 1_000_000, 1500)).intervals;
    for lead in [100, 400, 60_000, 77_000_000] {
        let mut slots = Slots::new(NodeId(3), 8, &intervals, *TUNING, Time::ZERO);
        let home = slots.next_home(Time::ZERO + ms(1000));
        let now = home - Duration::from_micros(300);
        let micros = slots.clock.read(now) + lead;
        let clock = Clock { micros, slowness: 0, sees_hidden: false, sees_serial: None };
        slots.hear_home(now, NodeId(2), clock, lead, &[]);
        assert!((now..=home).contains(&slots.next_home(now)), "{lead}");
        // Later slots follow the new clock.
        let later = slots.clock.read(slots.next_home(home + ms(1)));
        assert_eq!(later, slots.grid.next_home(NodeId(3), later), "{lead}");
    }
}

#[test]
fn bulk_keeps_its_ration_though_a_long_queue_is_reported_for_good() {
    let (mut pacer, mut sent) = (Pacer::new(*TUNING, ms(12), Time::ZERO), Duration::ZERO);
    let around = Conditions {
        share: 1.0,
        known: 2,
        team_size: 2,
        has_slots: true,
        left_by_pipes: None,
        has_reuse: false,
        queue: 10.0,
        contention: 0.0,
        burst: 0.036,
        has_backlog: true,
        latency: 0.02,
        capacity: 1.0,
    };
    for now in (0..10_000).map(|step| Time::ZERO + ms(step * 10)) {
        pacer.pauses.drain(now, ms(300));
        pacer.pauses.note_poll(now);
        pacer.advance(now, &around);
        if pacer.ready_at(0.0) <= now {
            pacer.spend(ms(12), [ms(0), ms(11)], true);
            sent += ms(12);
        }
        pacer.check_invariants();
    }
    assert!(sent > ms(1500), "{sent:?} of 100 s");
}

#[test]
fn evenly_spaced_frames_that_have_queued_show_a_slow_channel_until_a_long_one_comes_soon() {
    let after = |gap: fn(u32) -> f64| {
        let mut spacing = Spacing::default();
        (0..24).for_each(|frame| spacing.hear(gap(frame), 0.001, 0.5));
        spacing
    };
    assert_eq!(after(|frame| 0.0158 * f64::from(frame % 3 + 1)).factor(), 1.0);
    let mut spacing = after(|_| 0.0158);
    assert!((spacing.factor() - 15.0).abs() < 0.1);
    spacing.hear(0.1, 0.004, 0.001);
    assert_eq!(spacing.factor(), 1.0);
}

#[test]
fn where_many_frames_are_held_up_singly_it_takes_four_in_a_row_to_show_a_queue() {
    let standing = |row: u64| {
        let mut delay = Delay::new(*TUNING, Time::ZERO);
        for frame in 0..600 + row {
            let wait = if frame % 6 == 3 || frame >= 600 { 0.4 } else { 0.0 };
            delay.hear(Time::ZERO + ms(1000 + frame * 500), NodeId(1), wait, 0.001, 0.0);
        }
        delay.report().1.0
    };
    assert_eq!([standing(3), standing(4)], [0.0, 0.4]);
}
