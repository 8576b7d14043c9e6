//! Connections whose other end has yet to show who it is. A stranger may open any number, and send nothing.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;

use tokio::task::AbortHandle;

/// Runs so many connections at once. A newcomer to a full one ends the oldest of the host that has most.
pub struct Lobby {
    count_max: usize,
    /// The oldest first. Some may have ended.
    guests: VecDeque<(IpAddr, AbortHandle)>,
}

impl Lobby {
    /// An empty one.
    pub fn new(count_max: usize) -> Self {
        Self { count_max, guests: VecDeque::new() }
    }

    /// Starts a task that serves a connection from this host.
    pub fn admit(&mut self, host: IpAddr, serve: impl Future<Output = ()> + Send + 'static) {
        self.guests.retain(|(_, task)| !task.is_finished());
        if self.guests.len() >= self.count_max {
            let mut counts = HashMap::<IpAddr, usize>::new();
            self.guests.iter().for_each(|(host, _)| *counts.entry(*host).or_default() += 1);
            let oldest = (0..self.guests.len()).min_by_key(|index| Reverse(counts[&self.guests[*index].0]));
            oldest.and_then(|index| self.guests.remove(index)).inspect(|(_, task)| task.abort());
        }
        self.guests.push_back((host, tokio::spawn(serve).abort_handle()));
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn a_crowd_from_one_host_pushes_out_only_its_own() {
        let mut lobby = Lobby::new(3);
        let mut ends = [1, 2, 2, 2, 3].map(|host| {
            let (held, end) = oneshot::channel::<()>();
            lobby.admit([127, 0, 0, host].into(), async move {
                std::future::pending::<()>().await;
                drop(held);
            });
            end
        });
        assert!((&mut ends[1]).await.is_err() && (&mut ends[2]).await.is_err());
        assert!([0, 3, 4].iter().all(|index| ends[*index].try_recv() == Err(oneshot::error::TryRecvError::Empty)));
    }
}
