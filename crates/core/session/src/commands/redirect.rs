//! What a connection to the cluster port does before it runs a command: it sends the client to the keys' leader.

use std::net::SocketAddr;
use std::sync::Arc;

use cellmesh_crdt::{Now, Position};
use cellmesh_map::Stretch;
use cellmesh_resp::Reply;
use cellmesh_types::Command;
use itertools::Itertools;
use smallvec::SmallVec;

use super::{error, transaction};
use crate::connection::{Ending, Next, Session, Task};
use crate::leaders::{Layout, handover};

/// The port that a client has connected to, with this cell's end of the connection.
#[derive(Clone, Copy, Debug)]
pub enum Entrance {
    /// The one that has every key.
    Client(SocketAddr),
    /// The same with TLS. Its clients are not referred to ports that have none.
    Secure(SocketAddr),
    /// The one that has only the keys which this cell leads.
    Cluster(SocketAddr),
}

/// Why a command cannot run here now.
pub(crate) enum Detour {
    Refusal(Reply),
    /// The lead with this index has to be confirmed first.
    Handover(usize),
    /// Commands that passed under an older layout have to end first.
    Later,
}

/// The layout that a session's commands have passed under.
#[derive(Default)]
pub(crate) struct Pass {
    layout: Option<Arc<Layout>>,
    /// Whether it has been compared with the latest in this turn.
    is_checked: bool,
}

impl Session {
    #[inline]
    pub fn is_on_cluster_port(&self) -> bool {
        matches!(self.entrance, Some(Entrance::Cluster(_)))
    }

    /// What keeps a command on the cluster port from running. One that is wrong anyway is left to get its error.
    pub fn detour(&mut self, args: &[&[u8]]) -> Option<Detour> {
        self.user.as_ref()?;
        let call = match args {
            [mesh, once, _, call @ ..] if mesh.eq_ignore_ascii_case(b"mesh") && once.eq_ignore_ascii_case(b"once") => {
                call
            }
            _ => args,
        };
        let name = call.first()?;
        if let Some(command) = Command::find(name) {
            command.check_arity(call.len()).ok()?;
            let positions: SmallVec<[_; 2]> = command.key_positions(call).map(|at| Position::of(call[at])).collect();
            return self.detour_for(&positions);
        }
        let positions = self.transaction.as_ref().filter(|_| name.eq_ignore_ascii_case(b"exec"))?.positions()?.to_vec();
        let detour = self.detour_for(&positions);
        self.transaction.take_if(|_| matches!(detour, Some(Detour::Refusal(_))));
        detour
    }

    pub fn detour_for(&mut self, positions: &[Position]) -> Option<Detour> {
        let leaders = &self.service.executor.leaders;
        if !self.pass.is_checked {
            if self.is_settled() && self.once_batch.is_empty() || self.pass.layout.is_none() {
                self.pass.layout = Some(leaders.layout.load_full());
            }
            self.pass.is_checked = self.pass.layout.as_ref().is_some_and(|it| Arc::ptr_eq(it, &leaders.layout.load()));
        }
        let Some(layout) = self.pass.layout.as_ref().filter(|_| self.pass.is_checked) else {
            return Some(Detour::Later);
        };
        let hash_slot = positions.first()?.hash_slot();
        let Some(leader) = layout.leads.get(layout.index_of(hash_slot)).map(|lead| &lead.leader) else {
            return Some(Detour::Refusal(error("NOTREADY this cell does not know its part in the cluster yet")));
        };
        let indexes = || positions.iter().map(|position| layout.index_of(position.hash_slot()));
        if positions.len() > 1 && indexes().any(|index| layout.leads[index].leader != *leader) {
            return Some(Detour::Refusal(error(
                "CROSSSLOT these keys have several leaders; give them a common hash tag",
            )));
        }
        let moved = || Detour::Refusal(Reply::error(format!("MOVED {hash_slot} {}:{}", leader.host, leader.port)));
        let unconfirmed = indexes().find(|index| !layout.leads[*index].is_confirmed());
        unconfirmed.map(Detour::Handover).or_else(|| (leader.cell != self.service.executor.cell).then(moved))
    }

    pub fn take_detour(&mut self, detour: Detour, args: &[&[u8]], now: Now) -> Next {
        match (detour, self.pass.layout.clone()) {
            (Detour::Refusal(reply), _) => transaction::refuse(self, reply).into(),
            (Detour::Handover(index), Some(layout)) if self.is_settled() => {
                if self.must_stop_waiting(now) {
                    self.transaction.take_if(|_| args.last().is_some_and(|word| word.eq_ignore_ascii_case(b"exec")));
                    return transaction::refuse(self, error("BEHIND this key's new leader has not caught up yet"))
                        .into();
                }
                Next::Prelude(Task::new(self.service.clone(), self.protocol, async move |port| {
                    handover::attempt(layout, index, port).await;
                    Ok(Ending::Nothing)
                }))
            }
            _ => Next::Later,
        }
    }

    /// Ends a turn. A former leader has stopped once no session holds its layout.
    #[inline]
    pub fn return_pass(&mut self, is_busy: bool) {
        self.pass.is_checked = false;
        self.pass.layout.take_if(|_| !is_busy);
    }

    /// What a listing covers: the whole ring, or what this cell leads, since cluster clients add up all cells' replies.
    pub fn listed_stretches(&self) -> Vec<Stretch> {
        let executor = &self.service.executor;
        let layout = executor.leaders.layout.load();
        if !self.is_on_cluster_port() || layout.leads.is_empty() {
            return vec![Stretch::RING];
        }
        layout.leads.iter().filter(|lead| lead.leader.cell == executor.cell).map(|lead| lead.stretch()).collect_vec()
    }
}
