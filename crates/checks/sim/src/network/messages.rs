//! Messages on a connection: their lanes, the time that they take, and who is handed them.

use std::time::Duration;

use bytes::Bytes;

use super::{Event, Kind};
use crate::driver::Task;
use crate::world::{self, World};

/// A part of a connection that keeps its messages in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, strum::EnumCount)]
pub enum SimLane {
    /// Between meshes.
    Control,
    /// Forwarded requests and their answers.
    Forward,
    /// What links tell each other.
    SyncControl,
    /// The goals of reading ahead.
    Goals,
    /// Its lists and keys.
    Fetch,
    /// Batches.
    SyncBulk,
    /// Stored rows for a new home.
    Fill,
    /// Notifications.
    Notify,
    /// The first stream of forwarded requests, if the limits part it from the others.
    FirstStream,
}

impl World {
    pub(crate) fn send(&mut self, from: usize, to: usize, lane: SimLane, bytes: Bytes) {
        self.note((from, to, lane, &bytes));
        self.charge_message(from, bytes.len());
        self.network.bytes_sent += bytes.len();
        self.network.messages_sent[lane as usize] += 1;
        let Some(near) = self.cells[from].ends.get_mut(&to).filter(|_| !self.network.muted.contains(&from)) else {
            return;
        };
        let (connection, rate) = (near.connection, self.limits.bytes_per_second as f64);
        let free_at = match lane {
            SimLane::SyncBulk | SimLane::Fill => Some(&mut near.bulk_free_at),
            SimLane::Goals | SimLane::Fetch => Some(&mut near.fetches_free_at),
            _ => None,
        };
        let queued = free_at.filter(|_| rate > 0.0).map_or(Duration::ZERO, |free_at| {
            let sending = Duration::from_secs_f64(bytes.len() as f64 / rate);
            *free_at = self.now.max(*free_at) + sending;
            // Goals overtake fetches.
            if lane == SimLane::Goals { sending } else { *free_at - self.now }
        });
        // The first stream goes before or after the others by turns.
        let goes_last = (lane == SimLane::FirstStream) == self.network.bytes_sent.count_ones().is_multiple_of(2);
        let is_forwarded = matches!(lane, SimLane::FirstStream | SimLane::Forward);
        let goes_last = goes_last && is_forwarded;
        let queued = self.network.forward_delays.get(&(from, to)).filter(|_| is_forwarded).map_or(queued, |it| *it);
        if let Some(end) = self.end_of(to, from, connection) {
            end.incoming[lane as usize].0.push_back(bytes);
            let (at, kind) = (self.arrival() + queued, Kind::Arrival(lane));
            self.schedule(at, world::Event::Network(Event { cell: to, peer: from, connection, kind, goes_last }));
        }
    }

    /// Lets nothing arrive on these lanes of a link until that time, in place of any earlier call.
    pub fn hold_back(&mut self, from: usize, to: usize, lanes: &[SimLane], until: Duration) {
        for &lane in lanes {
            let end = self.cells[to].ends.get_mut(&from).expect("the cells are linked");
            let before = std::mem::replace(&mut end.incoming[lane as usize].1, until);
            let is_held = |_: &_, event: &mut _| matches!(*event, world::Event::Network(it) if (it.peer, it.cell, it.kind) == (from, to, Kind::Arrival(lane)));
            let held = Vec::from_iter(self.queue.extract_if((before, 0, 0)..=(before, 0, u64::MAX), is_held));
            held.into_iter().for_each(|(_, event)| _ = self.schedule(until, event));
        }
    }

    /// Hands a cell the next message that is on its way from the peer on this lane.
    pub fn receive(&mut self, cell: usize, peer: usize, lane: SimLane) {
        let (name, now) = (self.cells[peer].spec.name.clone(), self.cells[cell].now(self.now));
        let process = &mut *self.cells[cell];
        let end = process.ends.get_mut(&peer).expect("the end is open");
        end.heard_at = self.now;
        let bytes = end.incoming[lane as usize].0.pop_front().expect("each arrival has its message");
        let byte_count = bytes.len();
        let task = match lane {
            SimLane::Control => {
                process.mesh().handle_message(&name, &bytes, now);
                Task::Mesh
            }
            SimLane::Fill => {
                Task::Fill(peer, end.fill.handle_message(&bytes).expect("core cells keep to the protocol"))
            }
            SimLane::Notify => {
                let handled = process.service.notifier().handle_message(&name, &bytes);
                handled.unwrap_or_else(|error| panic!("cell {cell} refused notifications from cell {peer}: {error}"));
                Task::Notify
            }
            SimLane::Forward | SimLane::FirstStream => {
                self.receive_forwarded(cell, peer, &bytes);
                Task::Home(peer)
            }
            SimLane::Goals => {
                self.network.fetch_bytes += bytes.len();
                process.ahead.note_word(now);
                process.words.push((end.connection, bytes));
                Task::WORDS
            }
            SimLane::Fetch => {
                self.network.fetch_bytes += bytes.len();
                process.fetch_messages.push((end.connection, bytes));
                Task::KEYS
            }
            SimLane::SyncControl | SimLane::SyncBulk => {
                *self.network.carried.entry((peer, cell)).or_default() += bytes.len();
                let half = end.link.handle_message(&bytes);
                matches!(half, Ok(cellmesh_sync::Half::Send)).then(|| process.replica.note_confirmation());
                Task::of(
                    half.unwrap_or_else(|error| panic!("cell {cell} refused a message from cell {peer}: {error}")),
                    peer,
                )
            }
        };
        self.charge_message(cell, byte_count);
        self.run_soon(cell, task);
    }
}
