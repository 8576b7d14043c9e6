//! The durations of forwarding.

use std::time::Duration;

/// The durations of floors and steering. They only choose among homes, any of which gives a right answer.
pub(crate) mod steering {
    use std::time::Duration;

    /// A sound home takes no longer for each of the requests that this cell has queued there.
    pub const TURN: Duration = Duration::from_micros(20);
    /// How often a route's homes are compared, and a link's late requests looked at.
    pub const TICK: Duration = Duration::from_millis(12);
    /// A request leaves its route's server only for a home that is expected to be this many times as quick, and this much sooner.
    pub const FACTOR: u32 = 3;
    pub const MARGIN: Duration = Duration::from_millis(25);
    /// A request that has had no answer for this long, beyond two round trips, goes to a better home if it has not started.
    pub const LATE: Duration = Duration::from_millis(50);
    /// A session that has been held up is not held up for steering until this many times as long has passed.
    pub const REST_PER_STALL: u32 = 4;
    /// How long a write usually takes to reach another of three homes.
    pub const COPY_TIME: Duration = Duration::from_millis(100);
    /// A home that is sent nothing is expected to be twice as quick after each of these, until one read tries it again.
    pub const HALF_LIFE: Duration = Duration::from_millis(250);
    /// The same for writes, which cannot be taken back once they have started, and while that read is under way.
    pub const CAUTIOUS_HALF_LIFE: Duration = Duration::from_secs(4);
    /// A request that may have been held for this long has its replicas asked what they have.
    pub const HELD_LONG: Duration = Duration::from_millis(200);
    /// For this long after a decision, its tag's writes go to its leader too.
    pub const LED_LIFE: Duration = Duration::from_secs(2);
    /// A range is not steered for this long after a walk, since each turn makes `MESH CHANGES` give a page again.
    pub const WALK_REST: Duration = Duration::from_secs(10);
    /// A range that keeps changing folds older floors into its base.
    pub const FLOOR_LIFE: Duration = Duration::from_secs(10);

    const RISING: [Duration; 10] =
        [TURN, TICK, MARGIN, LATE, COPY_TIME, HELD_LONG, HALF_LIFE, LED_LIFE, CAUTIOUS_HALF_LIFE, FLOOR_LIFE];
    const _: () = {
        let mut index = 1;
        while index < RISING.len() {
            assert!(RISING[index - 1].as_millis() < RISING[index].as_millis(), "each is shorter than the next");
            index += 1;
        }
    };
}

/// The durations and counts that tests and settings may change. None of them decides what an answer shows.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// How long a reply may wait for other cells. A session whose client may soon send it again has less.
    pub wait_max: Duration,
    /// How long a forwarded write may take to start before it has to be sent again, on a link that is short and idle.
    pub write_lease: Duration,
    /// The least time between two questions to a peer: what it knows of a range, or whether it is still there. It is
    /// also what writes under way between two homes get to arrive, before they count as out of reach.
    pub ask_interval: Duration,
    /// How much longer than another a silent home that has announced a lag is waited for, at most. That leaves time to
    /// send the requests behind its writes elsewhere.
    pub silence_borne_max: Duration,
    /// How long a cell that is being dialed counts as in reach, beyond the round trips of a handshake.
    pub dial_wait: Duration,
    /// How long a first dial is waited for if no other replica is in reach. The round trips that are known may not fit it.
    pub first_dial_wait: Duration,
    /// How long after its start a field cell waits for its own disk to be cleared for use. If it forwarded meanwhile, it
    /// would owe its clients all of the core's backlog.
    pub start_wait: Duration,
    /// How long an answer may wait for the log before its link is closed, so that the peer turns to another replica.
    pub disk_wait: Duration,
    /// How long a link is kept after the last request.
    pub link_idle_max: Duration,
    /// This many requests in a row take one of a link's streams, and so share messages, reports and waits for the home's log.
    pub requests_per_stream: usize,
}

impl Config {
    /// How long deciding work waits for a link to its first home, before it tries the next. That leaves the time to do so.
    pub fn leader_wait(&self) -> Duration {
        self.wait_max / 2
    }

    /// The greatest lag of one of two homes at which a decision can still wait for both their disks.
    pub fn lag_borne(&self) -> Duration {
        self.wait_max / 4
    }

    /// The last part of its wait, in which a request for a held key goes to a home that has what no fetch has brought.
    pub fn standby_time(&self) -> Duration {
        self.wait_max / 4
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            wait_max: Duration::from_millis(2600),
            write_lease: Duration::from_secs(1),
            ask_interval: Duration::from_millis(100),
            silence_borne_max: Duration::from_secs(1),
            dial_wait: Duration::from_secs(1),
            first_dial_wait: Duration::from_secs(3),
            start_wait: Duration::from_secs(5),
            disk_wait: Duration::from_secs(10),
            link_idle_max: Duration::from_secs(60),
            requests_per_stream: 256,
        }
    }
}
