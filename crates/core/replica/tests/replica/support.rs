//! A replica on a disk in memory, and short ways to write and read it.

use std::ops::{ControlFlow, Deref};

use cellmesh_crdt::{Actor, Frame, Key, Now, Position, RING, Spans, Unit};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Config, Executed, Record, Refusal, Replica, Source, Verdict};

pub const NOW: Now = Now { uptime: std::time::Duration::ZERO, unix_ms: 1_000_000 };

/// Limits so small that a few writes reach every path.
pub fn tiny() -> Config {
    Config {
        shards: 2,
        cache_bytes: 1500,
        segment_bytes_min: 1024,
        segment_bytes_max: 4096,
        units_per_row_max: 2,
        units_cached_by_scan_max: 4,
        payload_apart_bytes_min: 8,
        bundled_keys_min: 1,
        piece_units_max: 9,
        ..Config::default()
    }
}

/// The same, where every block of the log is too large for the next to repeat it.
pub fn unrepeated() -> Config {
    Config { repeated_bytes_max: 0, ..tiny() }
}

pub struct Cell {
    pub disk: MemoryDisk,
    pub replica: Replica,
    config: Config,
}

impl Deref for Cell {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.replica
    }
}

impl Cell {
    /// A cell that serves the whole ring as two ranges.
    pub fn open(disk: MemoryDisk, config: Config, actor: u64) -> Self {
        let replica = disk.open(config.clone(), Actor(actor)).expect("the disk opens");
        replica.set_served(vec![Position(0)..=Position(u64::MAX / 2), Position(u64::MAX / 2 + 1)..=Position(u64::MAX)]);
        replica.set_accepted(Spans::from_iter([RING.clone()]));
        Self { disk, replica, config }
    }

    pub fn new(actor: u64) -> Self {
        Self::open(MemoryDisk::default(), tiny(), actor)
    }

    /// One with [`unrepeated`] blocks.
    pub fn unrepeated(actor: u64) -> Self {
        Self::open(MemoryDisk::default(), unrepeated(), actor)
    }

    /// Loses power, and starts again as this actor.
    pub fn crash(&mut self, seed: u64, actor: u64) {
        self.disk.crash(seed);
        *self = Self::open(self.disk.clone(), self.config.clone(), actor);
    }

    pub fn try_write<R>(&self, key: &str, write: impl FnOnce(&mut dyn Key) -> R) -> Result<Executed<R>, Refusal> {
        self.execute(&[key.as_bytes()], Access::Write, NOW, |keys, _| write(keys[0]))
    }

    pub fn write<R>(&self, key: &str, write: impl FnOnce(&mut dyn Key) -> R) -> Executed<R> {
        self.try_write(key, write).expect("the write is taken")
    }

    pub fn put(&self, key: &str, unit: &str, value: &str) -> Executed<()> {
        self.write(key, |key| key.put(unit.as_bytes(), b"", 0, value.into()))
    }

    pub fn units(&self, key: &str) -> Vec<Unit> {
        let mut units = Vec::new();
        let read = self.execute(&[key.as_bytes()], Access::Read, NOW, |keys, _| {
            keys[0].scan(b"", &mut |unit| {
                units.push(unit.clone());
                ControlFlow::Continue(())
            });
        });
        read.expect("the read is served");
        units
    }

    /// Every version of a key, as `unit=payload`.
    pub fn show(&self, key: &str) -> Vec<String> {
        let show = |unit: Unit| {
            let versions = unit.parts.into_iter().flat_map(|part| part.versions);
            versions.map(move |version| format!("{}={}", unit.name.escape_ascii(), version.payload.escape_ascii()))
        };
        self.units(key).into_iter().flat_map(show).collect()
    }

    /// A frame for each record in history, once all that is in the log has reached it.
    pub fn frames(&self) -> Vec<Frame> {
        self.settle().expect("the log syncs");
        let records = self.history(self.published().history.start, usize::MAX).expect("history has its own start");
        records.iter().map(|record| frame_of(record)).collect()
    }

    pub fn merge(&self, frame: &Frame) -> Verdict {
        self.accept(frame, Source(1), NOW).expect("the frame is taken")
    }

    pub fn merge_all(&self, frames: &[Frame]) {
        for frame in frames {
            assert!(!matches!(self.merge(frame), Verdict::Rejected { .. }), "{frame:?} is rejected");
        }
        while self.merge_staged(NOW).expect("the stage is merged") {}
    }
}

pub fn frame_of(record: &Record) -> Frame {
    record.frame(record.span.clone())
}
