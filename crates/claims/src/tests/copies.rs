//! A copy of a node is granted nothing where it can see that it runs elsewhere, and nothing else needs an operator.

use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;
use rille_types::{NodeSet, Role};

use super::scripts::{A, B, C, D, E, call, call_within, claim, group, release};
use super::world::{Disk, Machine, World};
use crate::{Claims, DiskState, Fingerprint, Obstacle, Outcome, Request};

const GRANTED: Outcome = Outcome::Granted { fence: 1 };
/// A path, an inode and a board.
const HOME: [(u8, u32); 3] = [(0, 10), (0, 20), (1, 30)];
const OTHER_BOARD: [(u8, u32); 3] = [(0, 10), (0, 20), (1, 31)];
const OTHER_DIRECTORY: [(u8, u32); 3] = [(0, 11), (0, 21), (1, 30)];

/// `D` holds the task. Its disk before it had a fingerprint, and afterwards.
fn team_with_holder() -> (World, [Disk; 2]) {
    let mut world = World::settled(4, 1, None);
    let early = world.machine(D).disk.clone();
    start(&mut world, None, &HOME);
    assert_eq!(call(&mut world, D, claim()), GRANTED);
    let late = world.machine(D).disk.clone();
    (world, [early, late])
}

/// Starts `D`, whose earlier boots' messages it then hears only through its teammates.
fn start(world: &mut World, disk: Option<Disk>, hashes: &[(u8, u32)]) {
    disk.into_iter().for_each(|disk| world.swap_disk(D, disk));
    world.move_to(D, hashes);
    world.boot(D);
    world.lose_past(D, group([D]));
}

/// The last answer to `D`, which must be a grant above the first.
fn renewed(world: &World) -> Outcome {
    let answer = world.answers[D.index()].clone();
    assert!(matches!(answer, Some(Outcome::Granted { fence: 2.. })), "{answer:?}");
    answer.unwrap()
}

fn blank() -> Disk {
    Disk::default().showing(DiskState::Behind)
}

#[test]
fn a_copy_neither_votes_nor_answers_until_the_operators_word() {
    let places = [(OTHER_BOARD, Obstacle::OtherHardware), (OTHER_DIRECTORY, Obstacle::OtherDirectory)];
    for ((place, obstacle), age) in places.iter().flat_map(|place| [(place, 0), (place, 1), (place, 2)]) {
        let (mut world, disks) = team_with_holder();
        let (world, team) = (&mut world, NodeSet::all(4));
        world.swap_disk(D, disks.get(age).cloned().unwrap_or_else(blank));
        for request in [claim(), Request::Mine, Request::Claim("other".into())] {
            start(world, None, place);
            assert_eq!(call_within(world, team, D, request), None);
            assert_eq!(
                (world.claims(D).obstacle().as_ref(), world.claims(D).recovered()),
                (Some(obstacle), false)
            );
        }
        assert!(world.tell(D, Claims::rule_out_copy));
        world.settle(team);
        assert_eq!(world.answers[D.index()], Some(GRANTED));
        call(world, D, claim());
        let granted = renewed(world);
        start(world, None, place);
        assert_eq!(call(world, D, claim()), granted);

        // The original turns up after all.
        start(world, Some(disks[1].clone()), &HOME);
        assert_eq!(call_within(world, team, D, claim()), None);
    }
}

#[test]
fn a_copy_that_has_met_the_team_does_not_stop_the_original() {
    let (mut world, [_, disk]) = team_with_holder();
    for copy in [disk.clone(), blank(), Disk::default().showing(DiskState::New)] {
        start(&mut world, Some(copy), &OTHER_BOARD);
        assert_eq!(call_within(&mut world, NodeSet::all(4), D, claim()), None);
        start(&mut world, Some(disk.clone()), &HOME);
        assert_eq!(call(&mut world, D, claim()), GRANTED);
    }
}

#[test]
fn a_rename_a_restore_a_container_and_a_new_log_need_no_operator() {
    let (mut world, _) = team_with_holder();
    let boots: [(_, &[_]); 5] = [
        (None, &[(0, 11), (0, 20), (1, 30)]),
        (None, &[(0, 11), (0, 21), (1, 30)]),
        (None, &[(0, 12), (0, 21)]),
        (Some(blank()), &[(0, 12), (0, 23)]),
        (None, &[(0, 13), (0, 23)]),
    ];
    for (disk, hashes) in boots {
        start(&mut world, disk, hashes);
        assert_eq!(call(&mut world, D, claim()), GRANTED, "{hashes:?}");
    }
    // The board has not been visible since, and is not forgotten.
    start(&mut world, None, &[(0, 13), (0, 23), (1, 31)]);
    assert_eq!(world.claims(D).obstacle(), Some(Obstacle::OtherHardware));
}

#[test]
fn of_an_original_that_is_moved_aside_and_a_copy_in_its_place_only_the_first_to_start_goes_on() {
    let places = [[(0, 11), (0, 20), (1, 30)], [(0, 10), (0, 21), (1, 30)]];
    for first in 0..2 {
        let (mut world, [_, disk]) = team_with_holder();
        start(&mut world, Some(disk.clone()), &places[first]);
        assert_eq!(call(&mut world, D, claim()), GRANTED);
        start(&mut world, Some(disk), &places[1 - first]);
        assert_eq!(call_within(&mut world, NodeSet::all(4), D, claim()), None);
    }
}

#[test]
fn no_order_of_meetings_gives_a_copy_an_answer() {
    for seed in 0..300 {
        let random = &mut Pcg64::seed_from_u64(seed);
        let mut world = World::settled(4, 1, None);
        let early = world.machine(D).disk.clone();
        // One teammate misses the original's fingerprint.
        let met = world.team() - group([*[A, B, C].choose(random).unwrap()]);
        start(&mut world, None, &HOME);
        assert_eq!(call_within(&mut world, met, D, claim()), Some(GRANTED));
        start(&mut world, Some([early, blank()].choose(random).unwrap().clone()), &OTHER_BOARD);
        world.ask(D, claim());
        for _ in 0..60 {
            let [node, origin] = [(); 2].map(|()| *[A, B, C, D].choose(random).unwrap());
            match random.random_range(0..10) {
                0 if node != D => world.boot(node),
                1 => world.lose_past(D, group([node])),
                _ => world.deliver_each(node, group([origin]), random.random_range(1..4)),
            }
        }
        world.settle(world.team());
        assert_eq!(world.answers[D.index()], None, "seed {seed}");
    }
}

#[test]
fn another_device_is_a_copy_unless_the_kernel_has_booted_again() {
    let on = |kernel, device| [(0, 10), (Fingerprint::KERNEL_BOOT, kernel), (Fingerprint::DEVICE, device)];
    let (mut world, _) = team_with_holder();
    for (place, fence) in [(on(1, 1), 1), (on(2, 2), 2)] {
        start(&mut world, None, &place);
        assert_eq!(call(&mut world, D, claim()), Outcome::Granted { fence });
    }
    start(&mut world, None, &on(2, 3));
    assert_eq!(call_within(&mut world, NodeSet::all(4), D, claim()), None);
    assert_eq!(world.claims(D).obstacle(), Some(Obstacle::OtherDirectory));
}

/// What a boot of the kernel sees: a path, the name of its board, and perhaps a serial number.
fn machine(kernel_boot: u32, serial: Option<u32>) -> Vec<(u8, u32)> {
    [(0, 10), (6, 1), (Fingerprint::KERNEL_BOOT, kernel_boot)]
        .into_iter()
        .chain(serial.map(|it| (1, it)))
        .collect()
}

#[test]
fn hardware_that_either_boot_cannot_see_does_not_make_a_copy_the_original() {
    let serials = [(Some(30), None), (None, Some(31)), (None, None)].map(|pair| (None, pair));
    // In the last, the copy runs first and has only the serial number that its disk has kept.
    for (imaged, (first, second)) in serials.into_iter().chain([(Some(30), (None, Some(30)))]) {
        let world = &mut World::settled(4, 1, None);
        start(world, None, &machine(1, imaged));
        world.settle(world.team());
        let image = world.machine(D).disk.clone();
        start(world, None, &machine(2, first));
        assert_eq!(call(world, D, claim()), GRANTED);
        for (kernel_boot, disk) in (3..).zip([Some(image), None, Some(blank()), None]) {
            start(world, disk, &machine(kernel_boot, second));
            assert_eq!(call_within(world, NodeSet::all(4), D, claim()), None);
            assert_eq!(world.claims(D).obstacle(), Some(Obstacle::UnknownHardware));
        }
        assert!(world.claims(D).votes() && world.tell(D, Claims::rule_out_copy));
        world.settle(world.team());
        renewed(world);
    }
}

#[test]
fn sleeps_need_no_evidence_and_lost_disks_only_one_piece() {
    let world = &mut World::settled(4, 1, None);
    // The number rises with each boot of a kernel.
    let steps = [
        (1, None, false, 1),
        (2, None, false, 2),
        (2, None, false, 2),
        (2, None, true, 2),
        (3, Some(30), false, 3),
        (4, Some(30), false, 4),
        (5, Some(30), true, 5),
        (5, Some(30), true, 5),
    ];
    for (kernel_boot, serial, is_wiped, fence) in steps {
        start(world, is_wiped.then(blank), &machine(kernel_boot, serial));
        assert_eq!(call(world, D, claim()), Outcome::Granted { fence });
    }
}

/// A virtual machine, all of whose clones have its address.
pub fn guest(kernel_boot: u32) -> Vec<(u8, u32)> {
    [machine(kernel_boot, Some(30)), vec![(Fingerprint::VIRTUAL, 0)]].concat()
}

/// A board whose disk has the same serial number as all others of its batch.
fn counterfeit(kernel_boot: u32) -> Vec<(u8, u32)> {
    machine(kernel_boot, Some(30))
}

#[test]
fn a_clone_is_not_given_what_its_original_was_granted_after_the_cloning() {
    let beside_original = [guest(1), vec![(Fingerprint::PATH_IN_USE, 0)]].concat();
    // The original is cloned while it runs or while it is off, or a copy takes its path on the same machine.
    for (reboot, clone) in [(None, guest(3)), (Some(guest(2)), guest(3)), (None, beside_original)] {
        let world = &mut World::settled(4, 1, None);
        start(world, None, &guest(1));
        world.settle(world.team());
        let image = world.machine(D).disk.clone();
        reboot.into_iter().for_each(|hashes| start(world, None, &hashes));
        assert_eq!(call(world, D, claim()), GRANTED);
        for (disk, request) in
            [(Some(image), claim()), (None, Request::Mine), (None, release()), (None, claim())]
        {
            start(world, disk, &clone);
            assert_eq!(call_within(world, NodeSet::all(4), D, request), None);
            assert_eq!(world.claims(D).obstacle(), Some(Obstacle::UnknownHardware));
        }
        assert!(world.tell(D, Claims::rule_out_copy));
        world.settle(world.team());
        renewed(world);
    }
}

#[test]
fn neither_a_lost_disk_nor_an_operators_word_gives_a_clone_its_originals_number() {
    for trips in 0..12 {
        let world = &mut World::settled(4, 1, None);
        start(world, None, &guest(1));
        assert_eq!(call(world, D, claim()), GRANTED);
        start(world, None, &guest(2));
        for _ in 0..trips {
            world.trip(world.team());
        }
        start(world, Some(blank()), &guest(2));
        world.settle(world.team());
        world.tell(D, Claims::rule_out_copy);
        start(world, None, &guest(2));
        call(world, D, claim());
        let answer = renewed(world);
        // The duty has ended with the renewal.
        start(world, Some(blank()), &guest(2));
        assert_eq!(call(world, D, claim()), answer);
    }
}

#[test]
fn a_restart_does_not_end_a_clones_watch_before_the_team_knows_of_it() {
    let world = &mut World::settled(4, 1, None);
    start(world, None, &guest(1));
    world.settle(world.team());
    let mut other = world.clone_machine(D);
    world.swap_machine(D, &mut other);
    start(world, None, &guest(2));
    while !world.claims(D).recovered() {
        assert!(world.trip(world.team()));
    }
    world.swap_machine(D, &mut other);
    world.lose_past(D, world.team());
    // The original goes on as if it had been the only one.
    start(world, None, &guest(1));
    assert_eq!(call(world, D, claim()), GRANTED);
    world.swap_machine(D, &mut other);
    start(world, None, &guest(2));
    assert_eq!(call_within(world, NodeSet::all(4), D, claim()), None);
}

#[test]
fn a_clone_and_its_original_never_share_a_later_grant() {
    play_clones(false, guest);
}

#[test]
fn a_clone_of_a_holder_never_has_its_originals_fencing_number() {
    play_clones(true, guest);
}

#[test]
fn counterfeit_serial_numbers_do_not_give_a_clone_its_originals_fencing_number() {
    play_clones(false, counterfeit);
    play_clones(true, counterfeit);
}

fn play_clones(is_holder: bool, hardware: fn(u32) -> Vec<(u8, u32)>) {
    let mut granted_to_each = 0;
    // In the last, the only voter that their majorities share is their own node.
    for seed in
        (0..std::env::var("RILLE_CLONE_SEEDS").map_or(2000, |count| count.parse().unwrap())).chain([58196])
    {
        let random = &mut Pcg64::seed_from_u64(seed);
        let roles =
            [A, B, C, D, E].map(|node| if node > C && random.random() { Role::Member } else { Role::Voter });
        let world = &mut World::with_roles(&roles, 1, None);
        start(world, None, &hardware(1));
        world.settle(world.team());
        // The first of each pair is about the machine that acts as the node.
        let (mut kernels, mut grants) = ([1, 2], [BTreeSet::new(), BTreeSet::new()]);
        if is_holder {
            assert_eq!(call(world, D, claim()), GRANTED);
            grants[0].extend(world.answers[D.index()].take().map(|_| 1));
        }
        let mut other = world.clone_machine(D);
        let heard = if random.random() { world.team() } else { world.team() - group([D]) };
        let hear = |world: &mut World, node, origins| {
            world.deliver_each(node, if node == D { origins & heard } else { origins }, 9)
        };
        for step in 3..600 {
            let node = *[A, B, C, D, D, E].choose(random).unwrap();
            let origins = NodeSet::from_bits(random.random_range(0..32));
            match random.random_range(0..60) {
                _ if !world.is_up(node) => start(world, None, &hardware(kernels[0])),
                0 if node == D => {
                    kernels[0] = *[kernels[0], step].choose(random).unwrap();
                    world.move_to(D, &hardware(kernels[0]));
                    world.boot(D);
                }
                1 => {
                    let unread = world.unread(node, origins);
                    unread.into_iter().for_each(|(stream, count)| world.prune(node, stream, count));
                    world.run(node);
                }
                2..=5 => {
                    world.swap_machine(D, &mut other);
                    kernels.reverse();
                    grants.reverse();
                }
                6..=14 if node >= C && world.claims(node).pending().is_empty() => {
                    world.ask(node, [claim(), claim(), release()].choose(random).unwrap().clone())
                }
                15..=22 if world.has_timer(node) => world.fire_timer(node),
                23..=30 => {
                    let met = origins | NodeSet::from_bits(random.random_range(0..32));
                    met.iter()
                        .cycle()
                        .take(random.random_range(0..20))
                        .for_each(|node| hear(world, node, met));
                }
                _ => hear(world, node, origins),
            }
            if let Some(Outcome::Granted { fence }) = world.answers[D.index()].take() {
                grants[0].insert(fence);
                assert!(!grants[1].contains(&fence), "seed {seed}");
            }
        }
        granted_to_each += usize::from(grants.iter().all(|it| !it.is_empty()));
    }
    assert!(granted_to_each > 0);
}

#[test]
fn a_restored_virtual_machine_that_holds_no_task_needs_no_operator() {
    let world = &mut World::settled(4, 1, None);
    start(world, None, &guest(1));
    world.settle(world.team());
    let image = world.machine(D).disk.clone();
    for (fence, disk) in (1..).zip([None, Some(image.clone()), Some(blank()), Some(image)]) {
        start(world, disk, &guest(fence as u32));
        assert_eq!(call(world, D, claim()), Outcome::Granted { fence });
        assert_eq!(call(world, D, release()), Outcome::Done);
    }
}

#[test]
fn power_cuts_of_virtual_machines_amid_contested_claims_need_no_operator() {
    for seed in 0..300 {
        let (world, random) = (&mut World::settled(4, 1, None), &mut Pcg64::seed_from_u64(seed));
        for step in 0..400 {
            let node = *[A, B, C, D].choose(random).unwrap();
            let revoke = Request::Revoke("task-17".into(), Default::default());
            let request = [claim(), claim(), release(), revoke].choose(random).unwrap().clone();
            match random.random_range(0..40) {
                0 => {
                    world.move_to(node, &guest(step));
                    world.boot(node);
                }
                1..=6 if world.claims(node).pending().is_empty() => world.ask(node, request),
                7..=12 if world.has_timer(node) => world.fire_timer(node),
                _ => world.deliver_each(node, NodeSet::from_bits(random.random_range(0..16)), 3),
            }
            world.run(node);
            assert!(!world.claims(node).may_be_copy(), "seed {seed}");
        }
        world.demand_answers(world.team(), false);
        assert_eq!(world.verdict, Ok(()), "seed {seed}");
    }
}

#[test]
fn a_task_is_confirmed_only_once_the_team_has_the_new_fingerprint() {
    let (world, [_, disk]) = &mut team_with_holder();
    start(world, None, &[(0, 11), (0, 20), (1, 30)]);
    world.ask(D, claim());
    while world.answers[D.index()].is_none() {
        assert!(world.trip(world.team()));
    }
    start(world, Some(disk.clone()), &[(0, 10), (0, 21), (1, 30)]);
    world.lose_past(D, world.team());
    assert_eq!(call_within(world, NodeSet::all(4), D, claim()), None);
}

/// A boot of a kernel that sees these cards, none of which is a witness, and more.
fn with_cards(kernel_boot: u32, cards: &[u32], more: &[(u8, u32)]) -> Vec<(u8, u32)> {
    let cards =
        cards.iter().flat_map(|&card| [(Fingerprint::NETWORK_CARDS, card), (Fingerprint::DOUBTED, card)]);
    [machine(kernel_boot, None), cards.collect(), more.into()].concat()
}

#[test]
fn an_address_that_two_robots_share_neither_hides_a_clone_nor_shows_that_a_run_has_ended() {
    let cases = [(&[40, 42][..], Obstacle::OtherHardware), (&[40], Obstacle::UnknownHardware)];
    for (cards, obstacle) in cases {
        let world = &mut World::settled(4, 1, None);
        start(world, None, &with_cards(1, &[40, 41], &[]));
        world.settle(world.team());
        let image = world.machine(D).disk.clone();
        assert_eq!(call(world, D, claim()), GRANTED);
        start(world, Some(image), &with_cards(2, cards, &[]));
        assert_eq!(call_within(world, NodeSet::all(4), D, claim()), None);
        assert_eq!(world.claims(D).obstacle(), Some(obstacle));
    }
}

#[test]
fn a_card_that_is_found_late_or_is_swapped_between_tasks_needs_no_operator() {
    let board_and_disk = [(8, 31), (Fingerprint::DISKS, 30)];
    for (boots, more) in [([&[40][..], &[41], &[42]], &board_and_disk[..]), ([&[40, 41], &[40], &[41]], &[])]
    {
        let world = &mut World::settled(4, 1, None);
        for (kernel_boot, cards) in (1..).zip(boots) {
            start(world, None, &with_cards(kernel_boot, cards, more));
            assert!(matches!(call(world, D, claim()), Outcome::Granted { .. }), "{cards:?}");
            if !more.is_empty() {
                assert_eq!(call(world, D, release()), Outcome::Done);
                world.settle(world.team());
            }
        }
    }
}

#[test]
fn a_holder_with_a_replaced_card_waits_for_an_operator_whatever_else_it_shares() {
    let board_and_disk = [(8, 31), (Fingerprint::DISKS, 30)];
    let card = (Fingerprint::NETWORK_CARDS, 40);
    for shared in [vec![card, (Fingerprint::DOUBTED, 40)], vec![card], vec![]] {
        let more = [&board_and_disk[..], &shared].concat();
        let world = &mut World::settled(4, 1, None);
        start(world, None, &with_cards(1, &[41], &more));
        assert_eq!(call(world, D, claim()), GRANTED);
        for kernel_boot in [2, 3] {
            start(world, None, &with_cards(kernel_boot, &[42], &more));
            assert_eq!(call_within(world, NodeSet::all(4), D, claim()), None);
            assert_eq!(world.claims(D).obstacle(), Some(Obstacle::OtherHardware));
        }
        assert!(world.tell(D, Claims::rule_out_copy));
        world.settle(world.team());
        assert_eq!(world.answers[D.index()], Some(Outcome::Granted { fence: 2 }));
        start(world, None, &with_cards(4, &[42], &more));
        assert_eq!(call(world, D, claim()), Outcome::Granted { fence: 3 });
    }
}

#[test]
fn a_restart_amid_renewals_renews_no_task_twice() {
    let other = || Request::Claim("other".into());
    let mut cut_off = 0;
    for trips in 0..12 {
        let world = &mut World::settled(4, 1, None);
        start(world, None, &counterfeit(1));
        assert_eq!([claim(), other()].map(|request| call(world, D, request)), [GRANTED, GRANTED]);
        // A teammate's round holds one renewal up.
        world.ask(A, Request::Revoke("other".into(), Default::default()));
        world.deliver_each(B, group([A]), usize::MAX);
        world.crash(A);
        start(world, None, &counterfeit(2));
        world.ask(D, claim());
        (0..trips).for_each(|_| _ = world.trip(group([B, C, D])));
        let Some(answer) = world.answers[D.index()].clone() else { continue };
        cut_off += usize::from(!world.claims(D).shared_fences.is_empty());
        start(world, None, &counterfeit(2));
        assert_eq!(call_within(world, group([B, C, D]), D, claim()), Some(answer));
        assert!(matches!(
            call_within(world, group([B, C, D]), D, other()),
            Some(Outcome::Granted { fence: 2.. })
        ));
    }
    assert!(cut_off > 0);
}

#[test]
fn a_copy_of_a_running_nodes_memory_is_not_given_its_twins_grant() {
    for first in [claim(), Request::Mine] {
        let world = &mut World::settled(4, 1, None);
        start(world, None, &guest(1));
        world.settle(world.team());
        let mut twin = world.machine(D).clone();
        call(world, D, first);
        assert_eq!(call(world, D, claim()), GRANTED);
        world.swap_machine(D, &mut twin);
        talk(world, world.team(), 20);
        assert_eq!((world.claims(D).obstacle(), world.claims(D).held()), (Some(Obstacle::Copy), None));
        start(world, None, &guest(1));
        assert_eq!(call_within(world, NodeSet::all(4), D, claim()), None);
        assert!(world.tell(D, Claims::rule_out_copy));
        world.settle(world.team());
        renewed(world);
    }
}

/// Five voters with a virtual machine `D`, and its clone, which is off.
fn team_with_clone() -> (World, Machine) {
    let mut world = World::settled(5, 1, None);
    start(&mut world, None, &guest(1));
    world.settle(world.team());
    let clone = world.clone_machine(D);
    (world, clone)
}

/// Lets `group` talk, but `D` hears nothing from its own node.
fn talk(world: &mut World, group: NodeSet, trips: usize) {
    for node in group.iter().cycle().take(trips * group.len()) {
        world.fire_timer(node);
        world.deliver_each(node, group - NodeSet::of(node), usize::MAX);
    }
}

#[test]
fn a_takeover_needs_as_many_listeners_when_a_replier_has_restarted() {
    let (world, other) = &mut team_with_clone();
    world.swap_machine(D, other);
    start(world, None, &guest(2));
    for node in [A, B, C] {
        world.deliver_each(node, group([D]), usize::MAX);
    }
    world.deliver_each(D, group([A, B, C]), usize::MAX);
    assert!(world.claims(D).recovered());
    // The new boot of `C` is heard of, and has not heard the clone's fingerprint.
    world.boot(C);
    world.deliver_each(A, group([C]), usize::MAX);
    world.ask(D, claim());
    talk(world, group([A, B, D]), 20);
    // Or the original could have a majority with `C` and `E`, which know nothing of the clone.
    assert!(world.claims(D).is_taking_over() && world.answers[D.index()].is_none());
    talk(world, world.team(), 20);
    assert_eq!(world.answers[D.index()], Some(GRANTED));
}

#[test]
fn an_original_does_not_take_its_clones_grant_from_a_message_after_a_gap() {
    let (world, other) = &mut team_with_clone();
    // The original's claim has its promises, and its proposal reaches nobody.
    world.ask(D, claim());
    for node in [A, B] {
        world.deliver_each(node, group([D]), usize::MAX);
    }
    world.deliver_each(D, group([A, B]), usize::MAX);
    world.swap_machine(D, other);
    start(world, None, &guest(2));
    world.lose_past(D, world.team());
    talk(world, group([A, B, C, D]), 20);
    world.ask(D, claim());
    // A teammate finishes the clone's round.
    talk(world, group([A, B, C, D]), 1);
    world.ask(A, claim());
    talk(world, group([A, B, C]), 20);
    talk(world, group([A, B, C, D]), 20);
    assert_eq!(world.answers[D.index()].take(), Some(GRANTED));

    world.swap_machine(D, other);
    let (stream, unread) = world.unread(D, group([A]))[0];
    for skipped in 0..unread {
        let world = &mut world.clone();
        world.prune(D, stream, skipped);
        world.deliver_each(D, group([A]), usize::MAX);
        talk(world, world.team(), 20);
        assert_eq!(world.answers[D.index()], None, "after a gap of {skipped}");
    }
}
