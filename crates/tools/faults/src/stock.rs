//! Clients at every cell take from a few stock keys until they run out. Nothing may be issued twice, or vanish.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Reply, ReplyExt, command, render};
use futures_util::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::checker::Promise;
use crate::history::Time;
use crate::keys::Tag;
use crate::rounds::Suite;
use crate::session::RECONNECT_PAUSE;
use crate::settle::Breach;

/// For each second of a round. The small ones run out early, and the large ones late or never.
const AMOUNTS: [(Tag, f64); 4] = [(Tag::Stock, 5.0), (Tag::Stock, 20.0), (Tag::Site(1), 10.0), (Tag::Depot(0), 10.0)];
const TAKE_PAUSE: Duration = Duration::from_millis(50);

/// One round's key.
pub struct Stock {
    name: String,
    added: i64,
    /// The takes of 1 that were answered, and those that were uncertain.
    taken: Mutex<(i64, i64)>,
}

impl Suite {
    /// Gives a part of `{stock}`'s keys to each field cell, so that it issues in the dark too.
    pub async fn lay_in_stock(&self) -> Result<Vec<Stock>> {
        let (mut client, mut stocks) = (self.connect(0).await?, Vec::new());
        for (tag, rate) in AMOUNTS {
            let added = (rate * self.options.round.as_secs_f64()) as i64;
            let name = format!("{tag}:faults:stock:{:x}", rand::random::<u64>());
            client.run(command!["STOCK.ADD", name, added.max(1)]).await?;
            for holder in self.cells.iter().filter(|cell| cell.holds.contains(&tag)) {
                // A refusal only leaves the share with the core.
                client.call(command!["STOCK.GIVE", name, holder.name, added / self.cells.len() as i64]).await?;
            }
            stocks.push(Stock { name, added: added.max(1), taken: Mutex::default() });
        }
        Ok(stocks)
    }

    pub async fn take_stock(&self, stocks: &[Stock]) {
        let keep_taking = async |cell| {
            while self.is_loading.load(Relaxed) {
                _ = self.take_at(cell, stocks).await;
                sleep(RECONNECT_PAUSE).await;
            }
        };
        join_all((0..self.cells.len()).map(keep_taking)).await;
    }

    async fn take_at(&self, cell: usize, stocks: &[Stock]) -> Result<()> {
        let mut client = self.connect(cell).await?;
        for stock in stocks.iter().cycle().take_while(|_| self.is_loading.load(Relaxed)) {
            let reply = client.call(command!["STOCK.TAKE", stock.name, 1]).await;
            match reply.as_ref().map(|reply| (reply, reply.error_code())) {
                Ok((Reply::Integer(_), _)) => {
                    stock.taken.lock().0 += 1;
                    self.tally("takes of stock");
                }
                Ok((_, Some("SHORT" | "NOREPLICA" | "BEHIND" | "NOTREADY" | "OVERLOAD"))) => {}
                Ok((_, Some("UNCERTAIN"))) | Err(_) => stock.taken.lock().1 += 1,
                Ok((reply, _)) => {
                    self.note_breach((Promise::RepliesMakeSense, format!("{}: {}", stock.name, render(reply))))
                }
            }
            reply?;
            sleep(TAKE_PAUSE).await;
        }
        Ok(())
    }

    /// A lost disk takes its last takes with it.
    pub async fn check_stock(&self, stocks: &[Stock], began: Time, deadline: Time) -> Vec<Breach> {
        let is_recent = |(_, period): &(usize, Range<Time>)| period.end > began;
        let is_lost = self.conditions.lock().lost_disks.iter().any(is_recent);
        let check = async || {
            let mut breaches = Vec::new();
            for (stock, cell) in stocks.iter().cartesian_product(0..self.cells.len()) {
                let reply = self.connect(cell).await?.run(command!["STOCK.GET", stock.name]).await?;
                let (left, (taken, uncertain)) = (reply.elements()?[0].number()?, *stock.taken.lock());
                if left < 0 || !(is_lost || (taken..=taken + uncertain).contains(&(stock.added - left))) {
                    let (Stock { name, added, .. }, cell) = (stock, &self.cells[cell].name);
                    let words =
                        format!("{name}: of {added}, {taken} were taken and perhaps {uncertain}; {cell} has {left}");
                    breaches.push((Promise::StockIsIssuedOnce, words));
                }
            }
            Ok(breaches)
        };
        self.insist(deadline, check).await
    }
}
