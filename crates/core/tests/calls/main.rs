//! Calls and histories that the swarm does not draw, or draws too seldom.

mod aging;
mod batches;
mod boots;
mod budget;
mod claims;
mod damage;
mod deletion;
mod deltas;
mod disks;
mod epochs;
mod gaps;
mod links;
mod newcomers;
mod overload;
mod piles;
mod reading;
mod recipients;
mod refill;
mod retirement;
mod status;
mod team;
mod tokens;
mod unicast;
mod urgent;
mod urgent_coding;
mod waits;
