//! The limits and waits of sessions.

use std::time::Duration;

use cellmesh_resp::RequestLimits;

/// Every limit of this crate. Waits that involve a link grow by a few of its round trips.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The size of one request.
    pub request: RequestLimits,
    /// The size of a request before `AUTH`, so that a stranger cannot make the cell buffer much.
    pub anonymous_request: RequestLimits,
    /// The size of one reply.
    pub reply_bytes_max: usize,
    /// The length of a key.
    pub key_bytes_max: usize,
    /// Connections at once.
    pub connections_max: usize,
    /// A connection runs no more commands while this much of its output is unsent.
    pub output_bytes_max: usize,
    /// What all connections may buffer together, beyond `buffered_bytes_free` each.
    pub buffered_bytes_max: usize,
    /// What any connection may buffer, however much the others do.
    pub buffered_bytes_free: usize,
    /// Commands that one connection runs before the others get a turn.
    pub commands_per_poll_max: usize,
    /// Answers that a home puts in one message. Short ones let both cells work at the same time.
    pub answers_per_message_max: usize,
    /// Commands of one connection that wait for other cells. The rest of its pipeline waits in its buffer.
    pub awaited_replies_max: usize,
    /// Channels and patterns of one connection.
    pub subscriptions_max: usize,
    /// A subscriber with this much unsent is closed.
    pub notification_bytes_max: usize,
    /// Keys that one step of a scan looks at.
    pub scan_page_keys_max: usize,
    /// Keys for which a session remembers exactly what a peer showed it. For the others it waits for a little more.
    pub recent_keys_max: usize,
    /// How finely answers are told apart in time when a session changes to another replica.
    pub checkpoint_interval: Duration,
    /// How long a reply may wait for other cells. go-redis sends a request again after 3 s, and redis-py after 5 s.
    pub wait_max: Duration,
    /// How often waiting requests are looked at.
    pub tick: Duration,
    /// How long a request waits for a replica to catch up.
    pub route_wait: Duration,
    /// How long a request waits for writes that no cell in reach has.
    pub gap_wait: Duration,
    /// How often the other replicas are asked for such writes.
    pub gap_probe_interval: Duration,
    /// How long after its start a cell waits for its own disk to be cleared for use, rather than forward.
    pub loading_wait: Duration,
    /// How long a cell that is being dialed counts as in reach.
    pub dial_wait: Duration,
    /// How long a linked cell that answers no probe counts as in reach.
    pub probe_wait: Duration,
    /// How long a link may be reported as stalled before its requests are given up.
    pub stall_wait: Duration,
    /// How long a link that owes answers may be silent before it is sent something to acknowledge.
    pub nudge_wait: Duration,
    /// How long another cell's request waits for this cell's disk.
    pub disk_wait: Duration,
    /// How long a link is kept after the last request.
    pub link_idle_max: Duration,
    /// How long a `MESH ONCE` token is kept, in the cell's running time.
    pub token_life: Duration,
    /// The length of a `MESH ONCE` token.
    pub token_bytes_max: usize,
}

impl Config {
    /// The defaults, with buffers that suit a cell with this much memory.
    pub fn for_memory(memory_bytes: u64) -> Self {
        let buffered_bytes_max = usize::try_from(memory_bytes / 2).unwrap_or(usize::MAX).max(64 << 20);
        let defaults = Self::default();
        Self { buffered_bytes_max, reply_bytes_max: defaults.reply_bytes_max.min(buffered_bytes_max), ..defaults }
    }
}

impl Default for Config {
    fn default() -> Self {
        let anonymous_request = RequestLimits {
            args_max: 16,
            arg_bytes_max: 16 << 10,
            request_bytes_max: 64 << 10,
            inline_bytes_max: 16 << 10,
        };
        Self {
            request: RequestLimits::default(),
            anonymous_request,
            reply_bytes_max: 256 << 20,
            key_bytes_max: 64 << 10,
            connections_max: 10_000,
            output_bytes_max: 256 << 10,
            buffered_bytes_max: 512 << 20,
            buffered_bytes_free: 64 << 10,
            commands_per_poll_max: 1024,
            answers_per_message_max: 128,
            awaited_replies_max: 1024,
            subscriptions_max: 10_000,
            notification_bytes_max: 32 << 20,
            scan_page_keys_max: 1000,
            recent_keys_max: 128,
            checkpoint_interval: Duration::from_millis(10),
            wait_max: Duration::from_millis(2700),
            tick: Duration::from_millis(2),
            route_wait: Duration::from_secs(3),
            gap_wait: Duration::from_millis(100),
            gap_probe_interval: Duration::from_millis(50),
            loading_wait: Duration::from_secs(5),
            dial_wait: Duration::from_secs(1),
            probe_wait: Duration::from_secs(10),
            stall_wait: Duration::from_millis(250),
            nudge_wait: Duration::from_millis(100),
            disk_wait: Duration::from_secs(10),
            link_idle_max: Duration::from_secs(60),
            token_life: Duration::from_secs(7 * 24 * 3600),
            token_bytes_max: 256,
        }
    }
}
