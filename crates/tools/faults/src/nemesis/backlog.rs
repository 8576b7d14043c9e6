//! Causes a backlog that is long enough to watch reads run ahead of it.

use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Cut, Shape};
use futures_util::future::try_join_all;
use tokio::time::sleep;

use super::ballast::Ballast;
use super::{Fault, Nemesis};
use crate::checker::{MERGED_BOUND, STRICT_AFTER_RETURN};

const LINK: Shape = Shape { bytes_per_second: Some(500e3), round_trip: Duration::from_millis(60) };
/// The ballast takes this link two minutes.
const LONG_LINK: Shape = Shape { bytes_per_second: Some(125e3), ..LINK };

impl Nemesis<'_> {
    /// Cuts a field cell off for half a round, and watches for as long once the bound on reads has passed: that on
    /// strict reads, or for a long backlog that on default ones.
    pub(super) async fn cause_backlog(&self, fault: Fault) -> Result<()> {
        let (suite, relay) = (self.suite, &self.cluster.relay);
        let (field, cut) = (self.any_field(), self.pick(&[Cut::Reset, Cut::Stall, Cut::BlackHole]));
        let (name, half, began) = (self.name(field), suite.options.round / 2, suite.now());
        self.announce(fault, &format!("{name} ({cut:?})"));
        relay.isolate(name, cut);
        let keys = |cell: usize| {
            let tags = suite.cells[field].holds.iter().cycle();
            tags.enumerate().map(move |(number, tag)| format!("{tag}:faults:ballast:{cell}:{number}"))
        };
        let writes = try_join_all([0, field].map(|cell| Ballast::write(suite, cell, keys(cell))));
        let (ballast, ()) = tokio::join!(writes, sleep(half));
        let ballast = ballast?;
        let is_long = fault == Fault::LongBacklog;
        relay.shape(name, if is_long { LONG_LINK } else { LINK });
        relay.rejoin(name);
        let linked = suite.now();
        suite.log(format_args!("{name} is back"));
        let end = linked + half + if is_long { MERGED_BOUND } else { STRICT_AFTER_RETURN };
        if is_long {
            // Bulk readers at both ends, and at a cell that never left.
            sleep(MERGED_BOUND).await;
            let bystander = if field + 1 < suite.cells.len() { field + 1 } else { field - 1 };
            let readers = [(&ballast[0], field), (&ballast[1], 0), (&ballast[1], bystander)];
            try_join_all(readers.map(|(ballast, cell)| ballast.read_until(suite, cell, end))).await?;
        }
        sleep(end.saturating_sub(suite.now())).await;
        suite.conditions.lock().note_backlog(began, linked..end);
        relay.shape(name, Shape::default());
        suite.log(format_args!("end of {fault:?} {name}"));
        Ok(())
    }
}
