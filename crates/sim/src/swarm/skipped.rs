//! Draws the cases of [`Focus::Contacts`](super::Focus::Contacts) that chance seldom does: a node skips a write of a key for
//! its successor, and then does not get that.
//!
//! A *keeper* gets the write, which its *writer* then replaces behind a backlog, beside a fourth node. A *skipper* meets
//! the writer too briefly for that backlog. It then stays with the keeper, or with the writer, whose disk has gone back.

use super::contacts::{BACKLOG, QUIET};
use super::draw::{Draw, list, name, time};

/// In seconds: when the write is made, when the backlog is, when the successor is, and when the quiet time begins.
const WRITE: f64 = 6.0;
const BURST: f64 = 9.0;
const SUCCESSOR: f64 = 11.0;
const END: f64 = 4.0 * BACKLOG;
/// The seconds in which the keeper and the skipper must agree.
const AGREEING: f64 = 45.0;
const BACKLOG_RECORDS: f64 = 20.0;

impl Draw {
    pub fn skipped_write(&mut self) {
        let nodes = self.some_nodes(4);
        let [writer, keeper, skipper, fourth] = [0, 1, 2, 3].map(|index| nodes[index]);
        let (contact, goes_back) = (self.any_scale(0.5..=4.0), self.chance(0.4));
        self.duration = END + QUIET;
        for (at, pair) in [
            (WRITE - 1.0, [writer, keeper]),
            (BURST - 1.0, [writer, fourth]),
            (END - contact, [writer, skipper]),
            (END, [if goes_back { writer } else { keeper }, skipper]),
        ] {
            self.table("[[topology]]");
            self.set("at", time(at));
            self.set("groups", list([list(pair.map(name))]));
        }
        self.kind("map", "latest", "key");
        self.write_one_key((0..self.size).collect(), 0.0);
        self.bulk_bytes = BACKLOG / self.airtime(1e5) * 1e5 / self.copies();
        self.window_of("map", vec![writer], (BURST, BURST + 1.0), 1.0 / BACKLOG_RECORDS);
        self.set("bytes", (self.bulk_bytes / BACKLOG_RECORDS).round());
        self.set("keys", 1000);
        if !goes_back && self.chance(0.8) {
            self.lasting_fault(WRITE, writer, "delete", 0.0);
            self.lasting_fault(SUCCESSOR, writer, "delete-again", 0.0);
        } else {
            [WRITE, SUCCESSOR].into_iter().for_each(|from| self.write_one_key(vec![writer], from));
        }
        if goes_back {
            let kind = self.one_of(["rollback", "restore", "copy-back"]);
            self.fault_table(END, writer, kind, 0.1);
            self.set("to", time(SUCCESSOR - 0.5));
        } else {
            self.lasting_fault(END + AGREEING, keeper.min(skipper), "compare", 0.0);
        }
        if self.chance(0.2) {
            self.lasting_fault(END, skipper, "kill", 0.1);
        }
        for at in [END - contact, END + 0.2, END + 1.0] {
            self.lasting_fault(at, writer, "wait-again", 0.0);
        }
    }

    /// A few writes of the key that all share, within a second.
    fn write_one_key(&mut self, writers: Vec<usize>, from: f64) {
        self.window_of("map", writers, (from, from + 1.0), 0.25);
        self.set("bytes", 300);
        self.set("shared_keys", true);
    }
}
