//! The scheduler's constants, in one struct that the simulator can vary.
//!
//! `journal/scheduler.md` has the runs in which each was halved and doubled.

macro_rules! tuning {
    ($($(#[doc = $doc:literal])+ $name:ident = $value:expr,)+) => {
        /// The constants that decide when frames leave. Every node of a team must have the same.
        ///
        /// Times are in seconds, and shares are of the channel's airtime.
        #[derive(Clone, Copy, Debug)]
        pub struct Tuning {
            $($(#[doc = $doc])+ pub $name: f64,)+
        }

        impl Tuning {
            /// The values that nodes use.
            pub const DEFAULT: Self = Self { $($name: $value as f64,)+ };
            /// The names of the fields.
            pub const NAMES: &[&str] = &[$(stringify!($name),)+];

            /// The field that has this name.
            pub fn field(&mut self, name: &str) -> Option<&mut f64> {
                match name {
                    $(stringify!($name) => Some(&mut self.$name),)+
                    _ => None,
                }
            }
        }
    };
}

tuning! {
    /// A round lasts about this long: one pose at 10 Hz, and five tries within P6's limit.
    round = 0.1,
    /// What a home slot holds, beside a byte for each node: the headers, a pose, feedback and a few summaries.
    home_bytes = 190,
    /// In a large team the round grows, so that home slots take no more than this share.
    home_share = 0.75,
    /// In a calm it grows further, as far as the traffic allows, until they take this share.
    long_home_share = 0.3,
    /// What is left free at the end of a slot, for the errors of clocks and timers.
    guard = 0.00015,
    /// Jitter blurs the slot clock, so this share of it is left free at both ends of a body.
    jitter_guard = 0.04,
    /// Without hidden nodes a frame may outlast its cell by this much, which takes up the slack of the others.
    overrun = 0.0013,
    /// It is cut short by this share of the queue.
    trim = 0.22,
    /// Between guarded slots it is cut by at most this share of a full frame.
    guarded_trim = 0.05,
    /// A frame of bulk is not cut to less than this share of a full one.
    least_cut = 0.5,
    /// A frame's overhead is at most this multiple of the latency, which is what it takes on a free channel.
    overhead = 1.5,

    /// Slots stay guarded after hidden nodes have been seen for this long. Links that change show some briefly.
    hidden_after = 1,
    /// A radio that queues frames does not let them collide. Retransmissions leave their slots for this long after one.
    serial_for = 10,
    /// A home slot is kept free for this long after its owner was last within two hops.
    memory = 20,
    /// The rounds after which a node's entry in the table counts. It must have travelled two hops by then.
    lead_rounds = 2,
    /// The rounds after which an entry is made again, even if nothing has changed.
    refresh_rounds = 6,
    /// Each node passes an entry on this many times.
    tellings = 2,

    /// A bid is good for the air that its backlog fills in this many rounds, which is twice as long as it stands.
    bid_rounds = 6,
    /// A node's share follows this power of what its bulk is worth.
    preference = 2.4,
    /// The poorest offer gets one frame for this many of the best. Only sending shows a node what its offer is worth.
    rarest = 24,
    /// What a node's bulk is worth follows this power of its listeners. With two, faint links that come and go
    /// swing the bids.
    listener_power = 1.4,
    /// The same without broadcast, where a hub needs a frame for each.
    unicast_listener_power = 2,
    /// How much the newest frame counts in it.
    value_gain = 0.3,

    /// The mean wait for the channel that is aimed at, in full frames.
    queue_target = 1.8,
    /// It is less among more contenders than these, of which the same queue would have so many contend that their frames collide.
    contenders = 10,
    /// The same with hidden nodes, where the queue is less even.
    hidden_target = 1.5,
    /// The most without broadcast, where a record's tries wait one after another. It is less where they are many.
    unicast_target = 2,
    /// The least that it then is.
    least_unicast_target = 0.7,
    /// The mean covers about this many frames.
    mean_frames = 6,
    /// The load grows by this share a second while there is no queue.
    load_gain = 0.3,
    /// That grows with each second without a queue, up to this many times.
    boost = 5,
    /// The rate falls at once by this share for each target's worth of excess wait.
    damping = 0.25,
    /// One sender's standing queue is reported as this share of it.
    standing = 0.4,
    /// Bulk pauses when the queue exceeds this many targets.
    pause_at = 1.8,
    /// It does so for this multiple of the excess.
    pause_gain = 1.5,
    /// The share that the team's bulk keeps whatever the queue is.
    ration = 0.02,
    /// It also keeps this much air for each second that the team's frames take beside their records.
    report_ration = 0.25,
    /// Each frame moves a listener's load by this share towards its sender's.
    consensus = 0.05,
    /// A node's rate doubles in this time, and the latency, at the most.
    slow_start = 0.1,
    /// The full frames of airtime that a node may save up for its slots.
    burst = 3,
    /// With slots, it saves for no longer than this in a team of eight.
    saving_time = 0.15,

    /// The share that frames outside the slots take if every writer sends them as often as it may.
    repeat_share = 0.5,
    /// A new record or a retransmission waits this long for the home slot. New records also share a frame for this long.
    hold = 0.04,

    /// The frames of a node's pipes that are not answered take this long at the rate of broadcasts.
    pipe_window = 0.08,
    /// Those of all nodes around here fill this many such windows.
    pipe_windows = 2,
    /// Between guarded slots each has a whole one, unless this share of the broadcasts is lost.
    pipe_loss = 0.2,
    /// A pipe's cost is at least this share of its round trip.
    pipe_trip = 0.4,
    /// A dear pipe's share of the air falls with this power of its cost.
    pipe_power = 2.5,
    /// The most that broadcasts of bulk take while pipes have a backlog, unless they serve many.
    pipe_rest = 0.5,
    /// A pipe's price follows this power of what its listener gets. With one, listeners get equal air, and 4% less arrives.
    pipe_fairness = 0.5,

    /// Without broadcast, the share that the team's frames for new values may take.
    value_share = 0.4,
    /// The share in which writers of time-sensitive records probe for absent nodes.
    probe_share = 0.4,
    /// The share in which all other nodes do.
    idle_probe_share = 0.05,
    /// The gap between those probes for one node.
    idle_probe_gap = 0.38,
    /// The airtime of bulk that may be sent to a node since it was last heard.
    window = 0.018,
    /// The share for probes beyond those that the known losses call for.
    spare_share = 0.1,
}
