//! A model check: breadth-first search over every order of a bounded set of moves, on the real code.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use rille_types::{NodeId, NodeSet, Role};

use super::world::{Disk, Mistake, StreamId, World};
use crate::{Change, Newcomer, Request, Revocation};

#[derive(Clone, Debug)]
enum Move {
    /// A node hears one message.
    Deliver(NodeId, StreamId),
    /// A group makes one one-way trip, cut off from the rest.
    Trip(NodeSet),
    /// A group talks until it falls silent.
    Settle(NodeSet),
    /// A node gets to the next roster by talking to each of the others alone. Only openings have this.
    Lead(NodeId),
    Timer(NodeId),
    /// The next request of the script with this index.
    Ask(usize),
    Restart(NodeId),
    Wipe(NodeId),
    /// Back to the disk that the node had when the team had first settled.
    Rollback(NodeId),
}

#[derive(Clone)]
struct Model {
    roles: Vec<Role>,
    disk_faults: usize,
    /// Moves before the search begins.
    opening: Vec<Move>,
    /// What the applications ask, each in its own order.
    scripts: Vec<(NodeId, Vec<Request>)>,
    /// How many open calls an application may have on the task.
    pile: usize,
    /// Restarts, wipes and rollbacks, of any node.
    faults: usize,
    /// Whole groups move at once. That has fewer orders, and reaches deeper.
    by_groups: bool,
    depth: usize,
}

#[derive(Clone, Hash)]
struct State {
    world: World,
    asked: Vec<usize>,
    faults: usize,
}

struct Search {
    model: Model,
    old_disks: Vec<Disk>,
}

/// A broken promise, and the moves that lead to it.
type Counterexample = (String, Vec<Move>);

impl Search {
    fn moves(&self, state: &State) -> Vec<Move> {
        let (world, team) = (&state.world, state.world.team());
        let mut moves = Vec::new();
        for (index, (node, script)) in self.model.scripts.iter().enumerate() {
            let may_ask = |request| world.oracle.may_ask(*node, request, self.model.pile);
            if script.get(state.asked[index]).is_some_and(may_ask) {
                moves.push(Move::Ask(index));
            }
        }
        if self.model.by_groups {
            let groups = (0..=team.bits()).map(NodeSet::from_bits).filter(|group| group.len() > 1);
            moves.extend(groups.flat_map(|group| [Move::Trip(group), Move::Settle(group)]));
        }
        for node in team.iter() {
            if !self.model.by_groups {
                moves.extend(
                    world.unread(node, team).into_iter().map(|(stream, _)| Move::Deliver(node, stream)),
                );
                moves.extend(world.has_timer(node).then_some(Move::Timer(node)));
            }
            if state.faults < self.model.faults {
                moves.push(Move::Restart(node));
                if world.may_lose_disk(node) {
                    moves.extend([Move::Wipe(node), Move::Rollback(node)]);
                }
            }
        }
        moves
    }

    fn apply(&self, state: &State, step: &Move) -> State {
        let mut next = state.clone();
        let world = &mut next.world;
        match *step {
            Move::Deliver(node, stream) => {
                world.deliver(node, stream, 1);
                world.run(node);
            }
            Move::Trip(group) => drop(world.trip(group)),
            Move::Settle(group) => world.settle(group),
            Move::Lead(node) => world.lead_change(node, world.team() - NodeSet::of(node)),
            Move::Timer(node) => world.fire_timer(node),
            Move::Ask(index) => {
                let (node, script) = &self.model.scripts[index];
                world.ask(*node, script[next.asked[index]].clone());
                next.asked[index] += 1;
            }
            Move::Restart(node) | Move::Wipe(node) | Move::Rollback(node) => {
                match step {
                    Move::Wipe(_) => world.swap_disk(node, Disk::default()),
                    Move::Rollback(_) => {
                        world.swap_disk(node, self.old_disks.get(node.index()).cloned().unwrap_or_default())
                    }
                    _ => {}
                }
                world.boot(node);
                // Single messages of a lost past can arrive late. A group would hear them all at once, so it gets none.
                let lost = self.model.by_groups && !matches!(step, Move::Restart(_));
                world.lose_past(node, if lost { world.team() } else { NodeSet::of(node) });
                next.faults += 1;
            }
        }
        world.boot_all(world.team());
        next
    }

    /// Every state must be safe, and must lead to an answer for every call once the whole team is connected.
    fn judge(state: &State) -> Result<(), String> {
        let mut healed = state.world.clone();
        healed.verdict.clone()?;
        healed.settle_all(false);
        healed.verdict
    }

    /// The number of distinct states, or a shortest counterexample.
    fn run(model: Model, mistake: Option<Mistake>) -> Result<usize, Counterexample> {
        let mut world = World::with_roles(&model.roles, model.disk_faults, mistake);
        world.settle(world.team());
        let old_disks = world.team().iter().map(|node| world.machine(node).disk.clone()).collect();
        let start = State { world, asked: vec![0; model.scripts.len()], faults: 0 };
        let search = Self { model, old_disks };
        let start = search.model.opening.iter().fold(start, |state, step| search.apply(&state, step));

        // The frontier holds paths, which are far smaller than states and quick to replay.
        let mut seen = HashSet::from([fingerprint(&start)]);
        let mut frontier: Vec<Vec<Move>> = vec![Vec::new()];
        for _ in 0..search.model.depth {
            for path in std::mem::take(&mut frontier) {
                let state = path.iter().fold(start.clone(), |state, step| search.apply(&state, step));
                for step in search.moves(&state) {
                    let next = search.apply(&state, &step);
                    if seen.insert(fingerprint(&next)) {
                        let path = [&path[..], &[step]].concat();
                        // A planted mistake breaks smaller promises first, and the search is after the worst.
                        let matters =
                            |complaint: &String| mistake.is_none() || complaint.contains("double grant");
                        if let Some(complaint) = Self::judge(&next).err().filter(matters) {
                            return Err((complaint, path));
                        }
                        frontier.push(path);
                    }
                }
            }
        }
        Ok(seen.len())
    }
}

fn fingerprint(state: &State) -> u64 {
    let mut hasher = DefaultHasher::new();
    state.hash(&mut hasher);
    hasher.finish()
}

/// The first node claims, releases and asks what is its own, while the last one claims the same task.
fn contest(size: usize, disk_faults: usize) -> Model {
    let task = || String::from("task");
    let scripts = vec![
        (NodeId(0), vec![Request::Claim(task()), Request::Mine, Request::Release(task())]),
        (NodeId(size as u8 - 1), vec![Request::Claim(task())]),
    ];
    let (opening, faults) = (Vec::new(), disk_faults);
    Model {
        roles: vec![Role::Voter; size],
        disk_faults,
        opening,
        scripts,
        pile: 1,
        faults,
        by_groups: true,
        depth: 0,
    }
}

/// Three nodes. The first has two claims open and goes on asking, while the last is releasing the task. An ack from
/// before that release is still on its way.
fn piled_calls(depth: usize) -> Model {
    let [claim, release] = [Request::Claim, Request::Release].map(|request| request("task".into()));
    let scripts = vec![
        (NodeId(0), vec![claim.clone(), claim.clone(), claim.clone(), release.clone(), claim.clone()]),
        (NodeId(2), vec![claim.clone(), release, claim]),
    ];
    let (all, rest) = (NodeSet::from_bits(0b111), NodeSet::from_bits(0b110));
    let grant = [Move::Ask(1), Move::Settle(all)];
    let ack = [Move::Ask(0), Move::Ask(0), Move::Deliver(NodeId(1), (NodeId(0), 1))];
    let opening = [&grant[..], &ack, &[Move::Ask(1), Move::Trip(rest), Move::Trip(rest)]].concat();
    Model { opening, scripts, pile: 5, by_groups: false, depth, ..contest(3, 1) }
}

/// Five nodes, where the first has a majority's promises and one other node has voted for its proposal.
fn proposal_in_flight(depth: usize) -> Model {
    let (second, third) = (NodeSet::from_bits(0b011), NodeSet::from_bits(0b101));
    let opening =
        vec![Move::Ask(0), Move::Settle(second), Move::Trip(third), Move::Trip(third), Move::Settle(second)];
    Model { opening, depth, ..contest(5, 2) }
}

/// Five nodes, where the last has one promise, from a node that has since lost its disk and recovered from the rest.
fn vote_forgotten(depth: usize) -> Model {
    let (pair, rest) = (NodeSet::from_bits(0b10010), NodeSet::from_bits(0b01111));
    let opening = vec![Move::Ask(1), Move::Settle(pair), Move::Wipe(NodeId(1)), Move::Settle(rest)];
    Model { opening, depth, ..contest(5, 1) }
}

/// The first node has asked for `order`, and claims the task, as does the third.
fn change(size: usize, disk_faults: usize, order: Request, depth: usize) -> Model {
    let claim = || Request::Claim("task".into());
    let scripts = vec![(NodeId(0), vec![order, claim()]), (NodeId(2), vec![claim()])];
    Model { opening: vec![Move::Ask(0)], scripts, depth, ..contest(size, disk_faults) }
}

/// Three nodes that become five. The first has got there alone, and is claiming the task.
fn growth(depth: usize) -> Model {
    let add = ["d", "e"].map(Newcomer::named).into();
    let model = change(3, 0, Request::Change(Change { add, ..Change::default() }), depth);
    Model { opening: vec![Move::Ask(0), Move::Lead(NodeId(0)), Move::Ask(0)], ..model }
}

/// Four nodes that become three. Two have got there and granted the task, and one of those has lost its disk.
fn shrinkage(depth: usize) -> Model {
    let (first, ahead) = (NodeId(0), NodeSet::from_bits(0b011));
    let opening = vec![Move::Ask(0), Move::Lead(first), Move::Ask(0), Move::Settle(ahead), Move::Wipe(first)];
    Model { opening, ..change(4, 1, Request::Retire(NodeId(3)), depth) }
}

/// Three nodes. The first holds the task, the second takes it away, and the last claims it.
fn revocation(depth: usize) -> Model {
    let [claim, release] = [Request::Claim, Request::Release].map(|request| request("task".into()));
    let scripts = vec![
        (NodeId(0), vec![claim.clone(), Request::Mine, release]),
        (NodeId(1), vec![Request::Revoke("task".into(), Revocation::default())]),
        (NodeId(2), vec![claim]),
    ];
    let opening = vec![Move::Ask(0), Move::Settle(NodeSet::from_bits(0b111)), Move::Ask(1)];
    Model { opening, scripts, depth, ..contest(3, 1) }
}

/// Two members contest the task, around so many voters.
fn members(voters: usize, depth: usize) -> Model {
    let roles = [&[Role::Member][..], &vec![Role::Voter; voters], &[Role::Member]].concat();
    Model { roles, depth, faults: 2, ..contest(voters + 2, voters / 2) }
}

/// The same, where each of two voters has promised the first member's intent, and has not heard the other do so.
fn intent_in_flight(depth: usize) -> Model {
    let hear = |voter| Move::Deliver(NodeId(voter), (NodeId(0), 1));
    Model { opening: vec![Move::Ask(0), hear(1), hear(2)], ..members(3, depth) }
}

/// Three voters and a member. The first gives `node` another role, and claims the task, as does the third.
fn change_of_role(node: u8, role: Role, depth: usize) -> Model {
    let order = Request::Change(Change { roles: vec![(NodeId(node), role)], ..Change::default() });
    Model { roles: vec![Role::Voter, Role::Voter, Role::Voter, Role::Member], ..change(4, 1, order, depth) }
}

/// A member has become the third voter, has helped the first to the task, and has gone back to its disk of before.
fn forgotten_promotion(depth: usize) -> Model {
    let (all, pair) = (NodeSet::all(3), NodeSet::all(2));
    let opening =
        vec![Move::Ask(0), Move::Settle(all), Move::Ask(0), Move::Settle(pair), Move::Rollback(NodeId(1))];
    Model {
        roles: vec![Role::Voter, Role::Member, Role::Voter],
        opening,
        ..change_of_role(1, Role::Voter, depth)
    }
}

/// `RILLE_DEEPER=1` deepens the largest searches. Each move multiplies their states by about ten.
pub fn further_moves() -> usize {
    std::env::var("RILLE_DEEPER").map_or(0, |moves| moves.parse().expect("RILLE_DEEPER is a number"))
}

fn assert_safe(name: &str, model: Model) {
    let depth = model.depth;
    match Search::run(model, None) {
        Ok(states) => println!("{name}: {states} states within {depth} moves"),
        Err(counterexample) => panic!("{name}: {counterexample:?}"),
    }
}

fn assert_double_grant(model: Model, mistake: Mistake) {
    let (complaint, moves) = Search::run(model, Some(mistake)).expect_err("the mistake went unnoticed");
    println!("{mistake:?}: {complaint} after {moves:?}");
}

#[test]
fn three_nodes_message_by_message() {
    assert_safe("3 nodes, single messages", Model { by_groups: false, depth: 6, ..contest(3, 1) });
}

#[test]
fn three_nodes_by_groups() {
    assert_safe("3 nodes, groups", Model { depth: 6, ..contest(3, 1) });
}

#[test]
fn five_nodes_with_a_forgotten_vote() {
    assert_safe("5 nodes, forgotten vote", vote_forgotten(3));
}

#[test]
fn three_nodes_with_piled_calls() {
    assert_safe("3 nodes, piled calls", piled_calls(5));
}

#[test]
#[ignore = "takes minutes"]
fn deep_three_nodes_with_piled_calls() {
    assert_safe("3 nodes, piled calls", piled_calls(8));
}

#[test]
#[ignore = "takes minutes"]
fn deep_three_nodes_message_by_message() {
    assert_safe("3 nodes, single messages", Model { by_groups: false, depth: 11, ..contest(3, 1) });
}

#[test]
#[ignore = "takes minutes"]
fn deep_three_nodes_by_groups() {
    assert_safe("3 nodes, groups, two faults", Model { depth: 6, faults: 2, ..contest(3, 1) });
}

#[test]
#[ignore = "takes minutes"]
fn deep_four_nodes_with_two_lost_disks() {
    assert_safe("4 nodes, groups", Model { depth: 4 + further_moves(), ..contest(4, 2) });
}

#[test]
#[ignore = "takes minutes"]
fn deep_five_nodes_with_a_proposal_in_flight() {
    assert_safe("5 nodes, proposal in flight", proposal_in_flight(3));
}

#[test]
fn a_team_that_changes() {
    assert_safe("3 nodes that become 5", growth(2));
    assert_safe("4 nodes that become 3", shrinkage(3));
    assert_safe("3 nodes, a task taken away", revocation(4));
}

#[test]
#[ignore = "takes minutes"]
fn deep_changes() {
    assert_safe("3 nodes that become 5", growth(3));
    assert_safe("4 nodes that become 3", shrinkage(4));
    assert_safe("3 nodes that become 2", change(3, 1, Request::Retire(NodeId(1)), 5 + further_moves()));
    assert_safe("3 nodes, a task taken away", revocation(5 + further_moves()));
}

#[test]
fn the_search_catches_each_mistake_in_a_change() {
    assert_double_grant(growth(3), Mistake::NoCollection);
    assert_double_grant(growth(3), Mistake::VoteWhenClosed);
    assert_double_grant(shrinkage(3), Mistake::StayRecovered);
}

#[test]
fn the_search_catches_a_trusted_disk() {
    assert_double_grant(Model { depth: 6, ..contest(3, 1) }, Mistake::TrustDisk);
}

#[test]
fn the_search_catches_a_bare_majority() {
    assert_double_grant(Model { depth: 6, ..contest(3, 1) }, Mistake::BareMajority);
}

#[test]
fn the_search_catches_a_missing_check_of_boots() {
    assert_double_grant(vote_forgotten(3), Mistake::NoBootCheck);
}

#[test]
fn members_claim_through_restarts_and_lost_disks() {
    assert_safe("2 members, 1 voter, single messages", Model { by_groups: false, ..members(1, 5) });
    assert_safe("2 members, 3 voters, an intent in flight", intent_in_flight(2));
    assert_safe("a member that has forgotten its promotion", forgotten_promotion(4));
}

#[test]
#[ignore = "takes minutes"]
fn deep_members() {
    assert_safe("2 members, 2 voters, groups", members(2, 4 + further_moves()));
    assert_safe("2 members, 3 voters, an intent in flight", intent_in_flight(3));
    assert_safe(
        "the same, single messages",
        Model { by_groups: false, ..intent_in_flight(4 + further_moves()) },
    );
}

#[test]
#[ignore = "takes minutes"]
fn deep_changes_of_role() {
    assert_safe("a member becomes a voter", change_of_role(3, Role::Voter, 4));
    assert_safe("a voter becomes an observer", change_of_role(2, Role::Observer, 4));
    assert_safe("a voter becomes a relay", change_of_role(1, Role::Relay, 4));
    assert_safe("a member that has forgotten its promotion", forgotten_promotion(7));
}

#[test]
fn the_search_catches_each_mistake_of_a_member() {
    assert_double_grant(Model { faults: 0, ..members(3, 4) }, Mistake::MemberVotes);
    assert_double_grant(forgotten_promotion(3), Mistake::TrustMembersDisk);
}
