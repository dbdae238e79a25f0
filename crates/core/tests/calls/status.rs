//! The problems that status names.

use rille_types::Radio;

use crate::team::*;

#[test]
fn another_radio_in_a_team_file_is_named_on_both_sides() {
    type Change = fn(&mut Radio);
    let changes: [(&str, Change); 3] = [
        ("`rate_bps` is 1000000 there and 20000000 here", |radio| radio.rate_bps = 1_000_000),
        ("`mtu` is 250 there and 1500 here", |radio| radio.mtu = 250),
        ("`broadcast` is false there and true here", |radio| radio.broadcast = false),
    ];
    for (words, change) in changes {
        let mut script = Script::new(2, None);
        let problems = |script: &Script, node: usize| script.nodes[node].status(script.now).problems;
        change(&mut script.team.radio);
        script.restart(1);
        script.write(0, ALL, "", b"flows");
        script.run(5);
        assert!(matches!(&problems(&script, 0)[..], [problem] if problem.contains(words)), "{words}");
        assert!(matches!(&problems(&script, 1)[..], [problem] if problem.contains("\"n0\" differs")));
        assert_eq!(script.history(1, ALL), records(["flows"]));

        script.restart(0);
        script.run(5);
        assert!(problems(&script, 0).is_empty() && problems(&script, 1).is_empty());
    }
}
