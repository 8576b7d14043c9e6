//! A TCP relay between cells that cuts, caps and delays their links and counts their bytes, without root.
//!
//! Each cell has one [`line`] to the outside, shared by all its connections, as a ship has one dish. A connection
//! passes the lines of both its ends. The relay cannot lose single packets.

mod connection;
mod line;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;

use self::connection::Route;
use self::line::Line;
pub use self::line::{Shape, Traffic};

/// How a link fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// Connections close at once, and so do new ones.
    Reset,
    /// Nothing passes and nobody is told. Connections that both ends keep open go on afterwards.
    Stall,
    /// As `Stall`, but the connections stay silent for good, as behind a NAT that has forgotten them.
    BlackHole,
}

/// The cuts in force.
#[derive(Default)]
struct Cuts {
    cells: BTreeMap<String, Cut>,
    pairs: BTreeMap<(String, String), Cut>,
    /// Dialers and targets.
    barred_dials: BTreeSet<(String, String)>,
}

impl Cuts {
    fn between(&self, one: &str, other: &str) -> Option<Cut> {
        let pair = |first: &str, second: &str| self.pairs.get(&(first.to_owned(), second.to_owned()));
        let of_cell = self.cells.get(one).or(self.cells.get(other));
        of_cell.or_else(|| pair(one, other)).or_else(|| pair(other, one)).copied()
    }
}

/// All the links of one cluster. Dropping it closes them.
#[derive(Default)]
pub struct Relay {
    cuts: watch::Sender<Cuts>,
    lines: Mutex<BTreeMap<String, Arc<Line>>>,
    listeners: Mutex<JoinSet<()>>,
}

impl Relay {
    /// Opens a way for `dialer` to reach the cell `target` at `target_address`, and returns the address to dial.
    pub fn route(&self, dialer: &str, target: &str, target_address: SocketAddr) -> Result<SocketAddr> {
        let route = Route {
            dialer: dialer.to_owned(),
            target: target.to_owned(),
            target_address,
            dialer_line: self.line(dialer),
            target_line: self.line(target),
            pair_line: self.pair_line(dialer, target),
            cuts: self.cuts.subscribe(),
        };
        let listener = connection::listen()?;
        let address = listener.local_addr()?;
        self.listeners.lock().spawn(route.serve(listener));
        Ok(address)
    }

    /// Caps and delays everything that `cell` sends and receives.
    pub fn shape(&self, cell: &str, shape: Shape) {
        self.line(cell).set_shape(shape);
    }

    /// Caps and delays what two cells send each other.
    pub fn shape_between(&self, one: &str, other: &str, shape: Shape) {
        self.pair_line(one, other).set_shape(shape);
    }

    /// The bytes that have crossed the line of `cell`.
    pub fn traffic(&self, cell: &str) -> Traffic {
        self.line(cell).traffic()
    }

    /// Cuts `cell` off from all others.
    pub fn isolate(&self, cell: &str, cut: Cut) {
        self.cuts.send_modify(|cuts| _ = cuts.cells.insert(cell.to_owned(), cut));
    }

    /// Ends [`Relay::isolate`] for `cell`.
    pub fn rejoin(&self, cell: &str) {
        self.cuts.send_modify(|cuts| _ = cuts.cells.remove(cell));
    }

    /// Cuts the link between two cells.
    pub fn separate(&self, one: &str, other: &str, cut: Cut) {
        self.cuts.send_modify(|cuts| _ = cuts.pairs.insert((one.to_owned(), other.to_owned()), cut));
    }

    /// Ends [`Relay::separate`] for two cells, named in the same order.
    pub fn reunite(&self, one: &str, other: &str) {
        self.cuts.send_modify(|cuts| _ = cuts.pairs.remove(&(one.to_owned(), other.to_owned())));
    }

    /// Closes new connections from `dialer` to `target`, and leaves the open ones. A link that a third cell carries
    /// needs a new one to that cell and another from it.
    pub fn bar_dials(&self, dialer: &str, target: &str) {
        self.cuts.send_modify(|cuts| _ = cuts.barred_dials.insert((dialer.to_owned(), target.to_owned())));
    }

    /// Ends every cut.
    pub fn heal(&self) {
        self.cuts.send_replace(Cuts::default());
    }

    fn pair_line(&self, one: &str, other: &str) -> Arc<Line> {
        self.line(&format!("{} {}", one.min(other), one.max(other)))
    }

    fn line(&self, cell: &str) -> Arc<Line> {
        Arc::clone(self.lines.lock().entry(cell.to_owned()).or_default())
    }
}
