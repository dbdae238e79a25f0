//! A suspend may have lasted a second longer than its clock says.

use super::*;

/// What a node gives of a type just before, and just after, a record that was written at `born` has a second left.
fn around_last_second(team: &mut Script, node: usize, kind: TypeId, born: rille_types::Time) -> [usize; 2] {
    [18_500, 19_020].map(|millis| {
        while team.now < born + Duration::from_millis(millis) {
            team.step();
        }
        team.history(node, kind).iter().flatten().count()
    })
}

fn suspend(team: &mut Script, node: usize) {
    team.nodes[node].follow_suspends(team.now, Duration::from_secs(3), || Some(1));
}

#[test]
fn a_record_loses_a_second_on_its_suspended_holder_and_on_those_behind_it() {
    for (policy, holder) in [Policy::All, Policy::Latest].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        for reader in [holder, 2] {
            let (mut team, kind) = team(3, true, policy, 20);
            team.group(&[0, 1]);
            let born = team.now;
            team.write(0, kind, "", b"steep");
            team.run(4);
            suspend(&mut team, holder);
            team.group(&[holder, 2]);
            assert_eq!(
                around_last_second(&mut team, reader, kind, born),
                [1, 0],
                "{policy:?} {holder} {reader}"
            );
        }
    }
}

#[test]
fn it_loses_that_once_whether_its_node_was_running_or_not() {
    for was_running in [false, true] {
        let (mut team, kind) = team(2, true, Policy::All, 20);
        team.group(&[]);
        let born = team.now;
        team.write(0, kind, "", b"steep");
        team.run(4);
        if was_running {
            suspend(&mut team, 0);
        }
        for _ in 0..3 {
            team.restart_process(0);
            suspend(&mut team, 0);
            team.run(1);
        }
        team.group(&[0, 1]);
        assert_eq!(around_last_second(&mut team, 1, kind, born), [1, 0], "{was_running}");
    }
}

#[test]
fn it_loses_a_second_for_each_suspend_that_its_node_may_have_missed() {
    // Whether the node was stopped, the kernel's count of suspends that took 3 s in all, and the seconds that are lost.
    for case @ (was_stopped, count, lost) in
        [(true, Some(2), 2), (true, None, 3), (true, Some(9), 3), (false, None, 1)]
    {
        let (mut team, kind) = team(2, true, Policy::All, 20);
        team.group(&[]);
        let born = team.now;
        team.write(0, kind, "", b"steep");
        team.run(4);
        team.nodes[0].follow_suspends(team.now, Duration::ZERO, || None);
        team.now += Duration::from_secs(3);
        for _ in 0..2 {
            if was_stopped {
                team.restart_process(0);
            }
            team.nodes[0].follow_suspends(team.now, Duration::from_secs(3), || count);
            team.run(1);
        }
        team.group(&[0, 1]);
        assert_eq!(
            around_last_second(&mut team, 1, kind, born - Duration::from_secs(lost - 1)),
            [1, 0],
            "{case:?}"
        );
    }
}

#[test]
fn a_write_on_its_way_to_the_disk_loses_it_and_a_later_one_does_not() {
    let (mut team, kind) = team(2, true, Policy::All, 20);
    let born = team.now;
    team.call_write(0, kind, &[("", b"before")]).unwrap();
    team.now += Duration::from_millis(2);
    suspend(&mut team, 0);
    team.write(0, kind, "", b"after");
    assert_eq!(around_last_second(&mut team, 1, kind, born), [2, 1]);
}

#[test]
fn a_write_on_its_way_to_the_disk_loses_a_second_for_each_suspend() {
    // The node notices them one by one, or all at once.
    for counts in [&[1, 2, 3][..], &[3]] {
        let (mut team, kind) = team(2, true, Policy::All, 20);
        let (born, mut noticed) = (team.now, 0);
        team.call_write(0, kind, &[("", b"before")]).unwrap();
        for &count in counts {
            team.now += Duration::from_secs(u64::from(count - std::mem::replace(&mut noticed, count)));
            team.nodes[0].follow_suspends(team.now, Duration::from_secs(count.into()), || Some(count));
        }
        let born = born - Duration::from_secs(2);
        assert_eq!(around_last_second(&mut team, 1, kind, born), [1, 0], "{counts:?}");
    }
}

/// Node 0 loses power, and node 2 dates its record by node 1's clock, whose process may have restarted.
#[test]
fn a_record_that_a_suspended_teammate_dates_loses_a_second() {
    for case in 0..16 {
        let [is_before, is_early, restarts, is_direct] = [1, 2, 4, 8].map(|bit| case & bit > 0);
        let (mut team, kind) = team(3, true, Policy::All, 20);
        team.group(&[0, 1]);
        team.restart(0);
        // Those from before the origin last heard it take nothing.
        for count in (1..=20).filter(|_| is_before) {
            team.nodes[1].follow_suspends(team.now, Duration::from_millis(100) * count, || None);
        }
        team.run(3);
        team.group(&[]);
        let born = team.now;
        team.write(0, kind, "", b"steep");
        team.restart(0);
        if !is_early {
            team.run(4);
        }
        suspend(&mut team, 1);
        team.run(1);
        if restarts {
            team.restart_process(1);
            suspend(&mut team, 1);
        }
        team.restart(2);
        if is_direct {
            team.group(&[0, 1])
        } else {
            team.group(&[0, 1, 2])
        }
        team.cut = if is_direct { Vec::new() } else { vec![(0, 1), (1, 0)] };
        assert_eq!(around_last_second(&mut team, 0, kind, born), [1, 0], "case {case}");
        assert_eq!(team.history(1, kind).iter().flatten().count(), 0, "case {case}, on the suspended node");
    }
}

#[test]
fn a_confirmed_copy_loses_it_once_across_its_holders_restarts() {
    let (mut team, kind) = team(2, true, Policy::All, 20);
    let born = team.now;
    let receipt = team.write(0, kind, "", b"steep");
    team.nodes[0].wait_replicated(team.now, receipt).unwrap();
    team.run(2);
    team.group(&[]);
    // A commit notes the suspend only after some seconds.
    for seconds in [1, 6, 1] {
        suspend(&mut team, 1);
        team.run(seconds);
        team.restart_process(1);
    }
    assert_eq!(around_last_second(&mut team, 1, kind, born), [1, 0]);
}

#[test]
fn a_suspend_takes_a_second_at_most_and_nothing_on_other_nodes() {
    let (mut team, kind) = team(2, true, Policy::All, 20);
    let born = team.now;
    team.write(0, kind, "", b"steep");
    team.run(4);
    suspend(&mut team, 1);
    assert_eq!(around_last_second(&mut team, 1, kind, born)[0], 1);
    assert_eq!(team.history(0, kind).len(), 1);
}
