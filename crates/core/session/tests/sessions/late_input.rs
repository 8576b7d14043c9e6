//! No write starts that its client may have given up while the cell stood still, however late the cell gets to read it.

use std::task::Waker;
use std::time::Duration;

use cellmesh_session::Connection;

use crate::world::{FIELD, STEP, World};

const PART: usize = 2000;
const WRITES: [&str; 4] = [
    "INCR {own}n\n",
    "MULTI\nINCR {own}n\nEXEC\n",
    "MESH ONCE t INCR {own}n\n",
    "EVAL \"return redis.call('incr', KEYS[1])\" 1 {own}n\n",
];

struct Line {
    world: World,
    connection: Connection,
    replies: String,
}

impl Line {
    fn new(library: &str) -> Self {
        let world = World::new();
        let mut line = Self { connection: world.connection(FIELD), world, replies: String::new() };
        line.feed(&format!("CLIENT SETINFO LIB-NAME {library}\n"), 1);
        assert_eq!(std::mem::take(&mut line.replies), "+OK\r\n");
        line
    }

    /// Hands over some input, and takes the replies for so many milliseconds.
    fn feed(&mut self, mut input: &str, ms: u64) {
        for _ in 0..ms.div_ceil(STEP.as_millis() as u64) {
            self.connection.poll(std::mem::take(&mut input).as_bytes(), Waker::noop(), self.world.clock(FIELD));
            self.world.step();
            while let output @ [_, ..] = self.connection.output() {
                let count = output.len();
                self.replies += &String::from_utf8_lossy(output);
                self.connection.sent(count);
            }
        }
    }

    /// The next input has waited in the socket through a standstill of so many seconds.
    fn stand_still(&mut self, seconds: u64) {
        self.connection.note_arrival(self.world.clock(FIELD).uptime);
        self.world.sleep(Duration::from_secs(seconds));
        self.connection.note_standstill(true, self.world.clock(FIELD));
    }

    fn count(&mut self) -> String {
        self.world.run_at(FIELD, "GET {own}n")
    }
}

#[test]
fn all_of_a_pipeline_that_has_outlasted_its_clients_patience_is_refused_and_the_next_one_runs() {
    for library in ["redis-py", "go-redis", "jedis"] {
        for write in WRITES {
            let mut line = Line::new(library);
            line.stand_still(5);
            // The later parts were behind a full socket.
            (0..3).for_each(|_| line.feed(&write.repeat(PART), 100));
            assert!(line.replies.ends_with('\r'), "{library} could begin another pipeline after {write}");
            line.feed("", 1500);
            assert_eq!(line.count(), "nil", "{library}: {write}");
            assert_eq!(line.replies.matches("-BEHIND").count(), 3 * PART);
            assert!(line.replies.ends_with('\n'));
            line.feed(write, 50);
            assert_eq!(line.count(), "1", "{library}: {write}");
        }
    }
}

#[test]
fn a_late_reply_does_not_make_the_rest_of_its_pipeline_new() {
    let mut line = Line::new("redis-py");
    line.connection.poll(WRITES[0].as_bytes(), Waker::noop(), line.world.clock(FIELD));
    line.world.pass(Duration::from_secs(6));
    line.connection.note_standstill(true, line.world.clock(FIELD));
    assert_eq!(line.connection.output(), b":1\r\n");
    line.connection.sent(4);
    line.feed(&WRITES[0].repeat(PART), 600);
    assert_eq!(line.count(), "1");
}

#[test]
fn a_pipeline_that_has_met_a_standstill_runs_only_if_no_hang_up_is_behind_it() {
    for library in ["redis-py", "ioredis", "other"] {
        for hangs_up in [true, false] {
            let mut line = Line::new(library);
            line.stand_still(1);
            (0..3).for_each(|_| line.feed(&WRITES[0].repeat(PART), 20));
            if hangs_up {
                line.connection.handle_end();
            }
            line.feed("", 1500);
            assert_eq!(line.count(), if hangs_up { "nil".into() } else { (3 * PART).to_string() }, "{library}");
        }
    }
}

#[test]
fn a_short_request_or_a_client_that_never_pauses_is_not_kept_waiting_after_a_standstill() {
    let mut line = Line::new("ioredis");
    line.stand_still(5);
    line.feed("PING\n", 1);
    assert_eq!(std::mem::take(&mut line.replies), "+PONG\r\n");
    line.stand_still(5);
    line.feed(&WRITES[0].repeat(PART), 1);
    (0..50).for_each(|_| line.feed("PING\n", 10));
    assert!(line.replies.starts_with(":1\r\n"));
}
