//! What stock clients do while a reply is late. Every duration that rests on a client's habits is here.
//!
//! A client that gives up and sends a write again has it counted twice. So each connection's replies leave a margin before that.

use std::time::Duration;

use super::deadline::GRACE;

/// The habits of one library, with its default settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Library {
    /// How its name in `CLIENT SETINFO` begins.
    name: &'static str,
    /// After how long it sends an unanswered request again, if it ever may.
    timeout: Option<Duration>,
    /// What is left of that when the last reply is made, for the way back and for a busy machine.
    margin: Duration,
    /// How long a write may have waited and still start, if the library is known to send it again.
    pub patience: Option<Duration>,
    /// Whether it waits for a pipeline for as long as replies keep coming.
    pub times_each_reply: bool,
    /// Whether it sends what was unanswered again once it has connected again.
    pub resends_after_closing: bool,
}

const fn resending(name: &'static str, [timeout_ms, patience_ms, margin_ms]: [u64; 3]) -> Library {
    let [timeout, patience] = [Duration::from_millis(timeout_ms), Duration::from_millis(patience_ms)];
    let margin = Duration::from_millis(margin_ms);
    assert!(margin_ms + (GRACE.as_millis() as u64) < timeout_ms, "no time is left to wait");
    assert!(timeout_ms - margin_ms <= patience_ms && patience_ms < timeout_ms, "a write could start too late");
    Library {
        name,
        timeout: Some(timeout),
        margin,
        patience: Some(patience),
        times_each_reply: false,
        resends_after_closing: false,
    }
}

const fn waiting(name: &'static str) -> Library {
    Library {
        name,
        timeout: None,
        margin: Duration::ZERO,
        patience: None,
        times_each_reply: true,
        resends_after_closing: false,
    }
}

const GO_REDIS: Library = resending("go-redis", [3000, 2900, 600]);

const KNOWN: [Library; 5] = [
    Library { times_each_reply: true, ..resending("redis-py", [5000, 4000, 1000]) },
    GO_REDIS,
    // Its margin is smaller, so that a decision still has the time to turn from a dead leader to the next.
    resending("jedis", [2000, 1800, 300]),
    Library { resends_after_closing: true, ..waiting("ioredis") },
    waiting("node-redis"),
];

impl Library {
    /// One that has not named itself, or is not known.
    /// A wider margin would cost every such client writes that can be served: see `journal/timeouts-of-libraries.md`.
    pub const UNKNOWN: Self = Self { name: "", margin: Duration::from_millis(150), patience: None, ..GO_REDIS };

    /// What a client is taken for until it names itself. Old releases of go-redis never do, and write commands in small letters.
    pub fn by_first_command(name: &[u8]) -> Self {
        let may_be_go_redis = name.iter().all(u8::is_ascii_lowercase);
        if may_be_go_redis { Self { margin: GO_REDIS.margin, ..Self::UNKNOWN } } else { Self::UNKNOWN }
    }

    pub fn named(name: &[u8]) -> Self {
        let fits =
            |it: &Self| name.get(..it.name.len()).is_some_and(|start| start.eq_ignore_ascii_case(it.name.as_bytes()));
        KNOWN.into_iter().find(fits).unwrap_or(Self::UNKNOWN)
    }

    /// How long its requests may wait for other cells, where none may wait longer than `most`.
    pub fn wait_max(&self, most: Duration) -> Duration {
        self.timeout.map_or(most, |timeout| most.min(timeout - self.margin - GRACE))
    }
}
