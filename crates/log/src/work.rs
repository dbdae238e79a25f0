//! Counts what a thread does with stored data, so that tests can bound a step without timing it.
//!
//! A unit is one table entry or one record in memory that is looked at or changed, or a block that is read.
//! Each takes a few microseconds at most.

use std::cell::Cell;
use std::iter::Inspect;

thread_local! {
    static DONE: Cell<u64> = const { Cell::new(0) };
}

/// Adds to this thread's count.
#[inline]
pub fn count(units: u64) {
    DONE.set(DONE.get() + units);
}

/// Runs a step, and also returns the units that it has counted.
#[inline]
pub fn measure<T>(step: impl FnOnce() -> T) -> (T, u64) {
    let before = DONE.get();
    let outcome = step();
    (outcome, DONE.get() - before)
}

/// Counts each item that is taken.
#[inline]
pub fn counted<I: Iterator>(items: I) -> Inspect<I, impl FnMut(&I::Item)> {
    items.inspect(|_| count(1))
}
