//! The limits and waits of sessions.

use std::time::Duration;

use cellmesh_replica::MemoryLimit;
use cellmesh_resp::RequestLimits;

/// The buffers of the smallest cell.
const BUFFERED_BYTES_MIN: usize = 64 << 20;
/// What an argument takes once its request is read, beside its bytes.
const ARG_BYTES: usize = 192;
/// What a read, a script or a query holds is also built into a reply, and that is encoded.
pub(crate) const RESULT_COPIES: usize = 3;

/// Every limit of this crate.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The size of one request.
    pub request: RequestLimits,
    /// The size of a request before `AUTH`, so that a stranger cannot make the cell buffer much.
    pub anonymous_request: RequestLimits,
    /// The size of one reply.
    pub reply_bytes_max: usize,
    /// How long a transaction may hold its keys. The store takes no changes meanwhile.
    pub transaction_time_max: Duration,
    /// How long its Lua scripts may run. That leaves time to answer before a client sends it again.
    pub program_time_max: Duration,
    /// The memory of one of them.
    pub program_bytes_max: usize,
    /// The length of a key.
    pub key_bytes_max: usize,
    /// Connections at once.
    pub connections_max: usize,
    /// A connection runs no more commands while this much of its output is unsent.
    pub output_bytes_max: usize,
    /// What all connections may buffer together, beyond `buffered_bytes_free` each.
    pub buffered_bytes_max: usize,
    /// How much of that may be other than ready replies. Large ones of those have waited for their room.
    pub lasting_bytes_max: usize,
    /// How much of it may be requests that could wait in their sockets.
    pub early_bytes_max: usize,
    /// What any connection may buffer, however much the others do.
    pub buffered_bytes_free: usize,
    /// Commands that one connection runs before the others get a turn.
    pub commands_per_poll_max: usize,
    /// How long they may take. Replies leave only between turns.
    pub turn_time_max: Duration,
    /// So many connections are overload, if each has had requests waiting for `queue_time_max`.
    pub crowd_connections: usize,
    /// See `crowd_connections`.
    pub queue_time_max: Duration,
    /// Under overload, a request starts only if this much of its wait is left for another cell and the disk.
    pub answer_time: Duration,
    /// Commands of one connection that wait for other cells. The rest of its pipeline waits in its buffer.
    pub awaited_replies_max: usize,
    /// What its replies may take that have come and stand behind those, while the cell's buffers have room.
    pub passed_replies_bytes_max: usize,
    /// Channels and patterns of one connection.
    pub subscriptions_max: usize,
    /// A subscriber with this much unsent is closed.
    pub notification_bytes_max: usize,
    /// Keys that one step of a scan looks at.
    pub scan_page_keys_max: usize,
    /// `INFO` counts the keys exactly if their rows take at most this much in the store, and else from samples.
    pub counted_row_bytes_max: u64,
    /// Those of queries.
    pub query: cellmesh_query::Limits,
    /// The durations of forwarding, and the deadline of every reply.
    pub forward: cellmesh_forward::Config,
    /// How often a request is looked at that waits for the disk or for sync.
    pub tick: Duration,
    /// How long a `MESH ONCE` token is kept, in the cell's running time.
    pub token_life: Duration,
    /// The cluster's horizon, for which a trim spares a stream's late entries.
    pub horizon: Duration,
    /// The length of a `MESH ONCE` token.
    pub token_bytes_max: usize,
    /// Whether other hosts can link to this cell. A field cell that does may be stolen.
    pub has_remote_peers: bool,
}

impl Config {
    /// Requests that could wait in their sockets are read only while the buffers hold less than this.
    pub(crate) fn spare_buffer_bytes(&self) -> usize {
        self.early_bytes_max.min(self.buffered_bytes_max / 2)
    }

    /// By how much the replies of pops may pass the budget for buffers.
    pub(crate) fn reserve_bytes(&self) -> usize {
        self.buffered_bytes_max / 4
    }

    /// The defaults, as far as they suit a cell with this much memory, of which its replica lends so much.
    pub fn for_memory(memory_bytes: u64, room_bytes: usize) -> Self {
        let buffered_bytes_max = usize::try_from(memory_bytes / 2).unwrap_or(usize::MAX).max(BUFFERED_BYTES_MIN);
        let lasting_bytes_max = buffered_bytes_max.min(room_bytes).max(BUFFERED_BYTES_MIN);
        let early_bytes_max = buffered_bytes_max.min(room_bytes) / 2;
        let mut config = Self { buffered_bytes_max, lasting_bytes_max, early_bytes_max, ..Self::default() };
        let limits = [
            (&mut config.reply_bytes_max, buffered_bytes_max),
            (&mut config.request.request_bytes_max, early_bytes_max),
            // One may wrap a value, and a value that is only somewhat too large should not cost its connection.
            (&mut config.request.arg_bytes_max, 2 * MemoryLimit::value_bytes_max(memory_bytes)),
            (&mut config.request.args_max, room_bytes / ARG_BYTES),
            (&mut config.program_bytes_max, room_bytes / RESULT_COPIES),
            (&mut config.query.bytes_max, room_bytes / RESULT_COPIES),
        ];
        limits.into_iter().for_each(|(limit, most)| *limit = most.min(*limit));
        config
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
            transaction_time_max: Duration::from_secs(30),
            program_time_max: Duration::from_secs(2),
            program_bytes_max: cellmesh_script::MEMORY_BYTES_MAX,
            key_bytes_max: 64 << 10,
            connections_max: 10_000,
            output_bytes_max: 256 << 10,
            buffered_bytes_max: 512 << 20,
            lasting_bytes_max: 512 << 20,
            early_bytes_max: 256 << 20,
            buffered_bytes_free: 64 << 10,
            commands_per_poll_max: 1024,
            turn_time_max: Duration::from_millis(1),
            crowd_connections: 12,
            queue_time_max: Duration::from_secs(1),
            answer_time: Duration::from_millis(400),
            awaited_replies_max: 1024,
            passed_replies_bytes_max: 16 << 20,
            subscriptions_max: 10_000,
            notification_bytes_max: 32 << 20,
            scan_page_keys_max: 1000,
            counted_row_bytes_max: 64 << 20,
            query: cellmesh_query::Limits::default(),
            forward: cellmesh_forward::Config::default(),
            tick: Duration::from_millis(2),
            horizon: cellmesh_types::Setting::HORIZON,
            token_life: Duration::from_secs(7 * 24 * 3600),
            token_bytes_max: 256,
            has_remote_peers: false,
        }
    }
}
