//! Notices when the whole process has stood still, as under `SIGSTOP` or in a frozen machine.
//!
//! A thread that sleeps until a socket has input cannot tell that from a quiet time.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;

use crate::Clock;
use crate::scheduling::Work;

pub(super) const BEAT: Duration = Duration::from_millis(200);
/// A longer time between two beats is a standstill.
const STANDSTILL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct Pulse(RwLock<Beats>);

#[derive(Default)]
struct Beats {
    last_at: Duration,
    standstill: Option<Range<Duration>>,
}

impl Pulse {
    /// It beats until it is dropped.
    pub fn start(clock: Clock) -> io::Result<Arc<Self>> {
        let pulse = Arc::new(Self(RwLock::new(Beats { last_at: clock.uptime(), standstill: None })));
        let own = Arc::downgrade(&pulse);
        std::thread::Builder::new().name("pulse".into()).spawn(move || {
            Work::Urgent.take_up();
            while own.upgrade().map(|pulse| pulse.beat(clock.uptime())).is_some() {
                std::thread::sleep(BEAT);
            }
        })?;
        Ok(pulse)
    }

    pub fn beat(&self, now: Duration) {
        let beats = Beats { last_at: now, standstill: self.last_standstill(now) };
        *self.0.write() = beats;
    }

    /// The uptimes between which the process last stood still. The pulse itself may have yet to wake from that.
    pub fn last_standstill(&self, now: Duration) -> Option<Range<Duration>> {
        let Beats { last_at, standstill } = &*self.0.read();
        if now < *last_at + STANDSTILL {
            return standstill.clone();
        }
        // A process that ran only for a moment may have read nothing in it.
        Some(standstill.as_ref().filter(|it| it.end == *last_at).map_or(*last_at, |it| it.start)..now)
    }
}
