//! The parts of forwarding that take turns with the clients, so that a request need not change threads on its way out.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use cellmesh_crdt::{CellId, Now};
use cellmesh_net::{Beat, Lane, Loan, Network, Want};
use mio::event::Event;

use super::Forwarding;
use crate::MeshHandle;
use crate::workers::{Duty, Group, Timer, Wait};

/// Routes this cell's requests, and hands them to the links. If the cell keeps a beat, it does so once in each. It then first hands
/// out the answers, so that a client takes its replies and gives its requests in one turn.
pub(super) struct Dispatch {
    forwarding: Arc<Forwarding>,
    network: Network,
    mesh: MeshHandle,
    wants: BTreeMap<CellId, Want>,
    rests_until: Duration,
    has_handed_out: bool,
    timer: Timer,
}

impl Dispatch {
    pub fn new(forwarding: Arc<Forwarding>, network: Network, mesh: MeshHandle) -> Self {
        Self {
            forwarding,
            network,
            mesh,
            wants: BTreeMap::new(),
            rests_until: Duration::ZERO,
            has_handed_out: false,
            timer: Timer::default(),
        }
    }
}

impl Duty for Dispatch {
    fn group(&self) -> Group {
        Group::Routing
    }

    fn runs_router(&self) -> bool {
        true
    }

    fn take_turn(&mut self, _: &mut [u8], waker: &Waker, now: Now) -> io::Result<()> {
        if now.uptime < self.rests_until {
            self.timer.at = Some(self.rests_until);
            return Ok(());
        }
        let next_beat = self.forwarding.next_beat(now);
        self.has_handed_out = next_beat.is_some() && !self.has_handed_out;
        if self.has_handed_out {
            self.forwarding.service.hand_out_answers(now);
            self.timer.at = Some(now.uptime);
            return Ok(());
        }
        self.rests_until = next_beat.unwrap_or_default();
        let transmits = self.forwarding.service.poll(waker, now);
        self.forwarding.beat.note_answer_time(transmits.answer_time, Instant::now());
        let links = self.forwarding.links.read();
        for (id, message) in transmits.messages {
            links.get(&id).map(|streams| streams.link.send(Lane::Forward, message));
        }
        for (id, error) in transmits.broken {
            links.get(&id).inspect(|streams| streams.link.close(error));
        }
        drop(links);
        if let Some(wanted) = transmits.wanted {
            self.wants.retain(|cell, _| wanted.contains(cell));
            for cell in wanted {
                self.wants.entry(cell).or_insert_with_key(|cell| self.network.want(cell));
            }
        }
        if !transmits.stopping.is_empty() {
            self.network.redial();
        }
        transmits.sought.into_iter().for_each(|cells| self.mesh.seek(cells));
        self.timer.set(transmits.wake_at, now.uptime);
        Ok(())
    }

    fn send(&mut self, _: Now) -> Option<Wait> {
        Some(Wait { turn_at: self.timer.at, synced: None })
    }
}

/// Moves the bytes of a link that has been lent.
pub(super) struct Pump {
    loan: Loan,
    beat: Arc<Beat>,
    is_readable: bool,
    /// After the peer has closed its side, no further event says that there is something to read.
    is_read_closed: bool,
    has_ended: bool,
    is_unflushed: bool,
    timer: Timer,
}

impl Pump {
    pub fn new(loan: Loan, beat: Arc<Beat>) -> Self {
        Self {
            loan,
            beat,
            is_readable: true,
            is_read_closed: false,
            has_ended: false,
            is_unflushed: false,
            timer: Timer::default(),
        }
    }
}

impl Duty for Pump {
    fn group(&self) -> Group {
        if self.beat.next(Instant::now()).is_some() { Group::Links } else { Group::Routing }
    }

    fn socket(&self) -> Option<RawFd> {
        Some(self.loan.as_fd().as_raw_fd())
    }

    fn is_patient(&self) -> bool {
        self.loan.is_light()
    }

    fn handle_event(&mut self, event: &Event) {
        self.is_readable |= event.is_readable() || event.is_error();
        self.is_read_closed |= event.is_read_closed();
    }

    fn take_turn(&mut self, _: &mut [u8], _: &Waker, _: Now) -> io::Result<()> {
        self.has_ended |= !self.loan.read(std::mem::take(&mut self.is_readable) || self.is_read_closed);
        self.is_unflushed = true;
        Ok(())
    }

    fn gathers_output(&self) -> bool {
        true
    }

    fn flush(&mut self, waker: &Waker, now: Now) {
        let due_at = self.loan.write(waker);
        self.is_unflushed = false;
        self.has_ended = due_at.is_none();
        let wait = due_at.map(|at| at.saturating_duration_since(Instant::now()) * u32::from(!self.is_read_closed));
        self.timer.set(wait.map(|wait| now.uptime + wait), now.uptime);
    }

    fn send(&mut self, now: Now) -> Option<Wait> {
        self.timer.at.take_if(|at| self.is_unflushed && *at <= now.uptime);
        (!self.has_ended).then_some(Wait { turn_at: self.timer.at, synced: None })
    }
}
