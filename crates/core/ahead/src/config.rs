//! The promises that reads make, and the memory for keeping them. Every other time is a part of one of these.

use std::time::Duration;

/// The bounds and limits of reading ahead.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// A `MERGED` read shows every write that has been in reach for this long.
    pub merged: Duration,
    /// The same for a `STRICT` read, for each link on the way.
    pub strict: Duration,
    /// A link that has brought no bytes for this long is down.
    pub silence: Duration,
    /// The memory for fetched keys. Lists, answers and what views have worked out take up to as much again.
    pub memory_bytes: usize,
    // It gains a return with 1,000 tags, which takes a tenth of the bytes. It is off because the simulator's links pack
    // nothing; the server turns it on. See journal/shared-windows.md.
    /// Whether a link between the tiers packs long messages by itself, once the upgrade to protocol 8 is finished.
    pub links_pack: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            merged: Duration::from_secs(60),
            strict: Duration::from_secs(5),
            silence: Duration::from_secs(4),
            memory_bytes: 64 << 20,
            links_pack: false,
        }
    }
}

impl Config {
    /// A write is due a little early. A path works for some seconds before a dial finds it, and a write that a cell finds in
    /// its own knowledge may have crossed some links unannounced.
    pub(crate) fn due(&self) -> Duration {
        self.merged - self.margin()
    }

    pub(crate) fn margin(&self) -> Duration {
        self.merged / 10
    }

    /// A backlog that is out of reach for less keeps its age, and so does one that is between two links.
    pub(crate) fn gap(&self) -> Duration {
        2 * self.strict + self.margin()
    }

    /// A word does for `MERGED` reads until it is this old. A write that it does not name is due no sooner, even if a gap
    /// came before the word's link.
    pub(crate) fn word_life(&self) -> Duration {
        self.due().saturating_sub(self.gap())
    }

    /// A word that expires then or later is late by no more than the margin, which covers its loss.
    pub(crate) fn expiry_within_margin(&self, now: Duration) -> Duration {
        (now + self.word_life()).saturating_sub(self.margin())
    }

    /// For how long the cell that owed a lost word may be back behind another. It counts from when the loss was noticed.
    pub(crate) fn word_gap(&self) -> Duration {
        self.patience() + self.lag()
    }

    /// A word's life allows for one gap. If it is lost, that gap is known to come after it, and so it does for this much longer.
    pub(crate) fn lost_word_grace(&self) -> Duration {
        self.patience()
    }

    /// The longest gap that is promised to keep the age of writes.
    pub(crate) fn patience(&self) -> Duration {
        2 * self.strict
    }

    /// A field cell that sends all but its word for this long is disconnected, and is then kept out for `merged`.
    pub(crate) fn withholding_max(&self) -> Duration {
        self.merged + 2 * self.patience()
    }

    /// A peer is told of what it has not confirmed after half of the strict bound. The rest is for the way there.
    pub(crate) fn lag(&self) -> Duration {
        self.strict / 2
    }

    /// A read that has neither asked again nor come nearer to its turn for this long has been refused.
    pub(crate) fn read_life(&self) -> Duration {
        self.strict * 3 / 5
    }

    /// How often goals are worked out.
    pub(crate) fn tick(&self) -> Duration {
        self.strict / 10
    }

    /// How long news is gathered between ticks. A turn costs in proportion to the links and their goals' stretches, whose sum is `size`.
    pub(crate) fn rest(&self, size: usize) -> Duration {
        (self.look() * (1 + size as u32 / 4)).min(self.tick())
    }

    /// The same for what reads wait on, such as a link that begins or ends.
    pub(crate) fn pause(&self, size: usize) -> Duration {
        (self.look() * (size as u32 / 16)).min(self.tick() / 2)
    }

    pub(crate) fn start_of_tick(&self, time: Duration) -> Duration {
        self.tick() * time.div_duration_f64(self.tick()) as u32
    }

    /// Dates are rounded down to this. Each cell that passes one on does so again, and all of that must take little of the minute.
    pub(crate) fn step(&self) -> Duration {
        self.tick() / 2
    }

    pub(crate) fn start_of_step(&self, time: Duration) -> Duration {
        self.step() * time.div_duration_f64(self.step()) as u32
    }

    /// A key that is being read and keeps changing is fetched this often.
    pub(crate) fn renewal(&self) -> Duration {
        self.due() / 2
    }

    /// For how long after a read its key is kept ahead of what falls due.
    pub(crate) fn interest(&self) -> Duration {
        10 * self.merged
    }

    /// How often lists are brought up to date.
    pub(crate) fn round(&self) -> Duration {
        self.strict
    }

    /// How often this many keys that reads wait for are looked at again, in case frames have brought them.
    pub(crate) fn review_gap(&self, keys: usize) -> Duration {
        (self.look() * (1 + keys as u32 / 16)).min(self.tick())
    }

    /// How often a queue or a confirmation is looked at, while a read waits for it.
    pub(crate) fn look(&self) -> Duration {
        self.strict / 200
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_times_are_those_of_the_manual_and_keep_their_order() {
        let it = Config::default();
        let times = [it.tick(), it.lag(), it.silence, it.strict, it.patience(), it.gap(), it.word_life(), it.due()];
        assert_eq!(times.map(|time| time.as_millis()), [500, 2500, 4000, 5000, 10_000, 16_000, 38_000, 54_000]);
        assert!(times.is_sorted() && it.due() < it.merged && it.merged < it.withholding_max());
    }
}
