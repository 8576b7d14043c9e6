//! Measures the clocks of cells on other hosts, since those decide which of two concurrent assignments wins.

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Client, ReplyExt};
use itertools::Itertools;

use super::Drill;

/// The reading with the shortest round trip counts.
const READINGS: usize = 8;
/// The oracle can tell fewer writes apart the more the clocks differ, and a cell corrects a clock that is 4 s off.
const SPREAD_MS_MAX: i64 = 1000;

impl Drill {
    pub(super) async fn measure_clocks(&self) -> Result<()> {
        let mut offsets_ns = Vec::new();
        for cell in &self.cells.names {
            offsets_ns.push(self.clock_offset_ns(&mut self.cells.cluster.connect(cell).await?).await?);
        }
        let spread_ms = offsets_ns.iter().minmax().into_option().map_or(0, |(least, most)| (most - least) / 1_000_000);
        ensure!(spread_ms <= SPREAD_MS_MAX, "the cells' clocks are {spread_ms} ms apart, and may be {SPREAD_MS_MAX}");
        self.announce(&format!("The cells' clocks are {spread_ms} ms apart"));
        self.oracle.note_clocks(&offsets_ns);
        Ok(())
    }

    /// The cell's time less the oracle's. It errs by less than a request takes to get there or back, which every write's
    /// bounds include too.
    async fn clock_offset_ns(&self, client: &mut Client) -> Result<i64> {
        let mut best = (u64::MAX, 0);
        for _ in 0..READINGS {
            let sent_ns = self.oracle.now_ns();
            let reply = client.run("TIME").await?;
            let round_trip_ns = self.oracle.now_ns() - sent_ns;
            let [seconds, microseconds] = reply.elements()?.iter().collect_array().context("TIME gave no pair")?;
            let time_ns = (seconds.number()? * 1_000_000 + microseconds.number()?) * 1000;
            best = best.min((round_trip_ns, time_ns - (sent_ns + round_trip_ns / 2) as i64));
        }
        Ok(best.1)
    }
}
