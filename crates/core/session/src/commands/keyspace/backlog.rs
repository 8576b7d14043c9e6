//! What a listing or a query does about a backlog in its ranges.
//!
//! A replica follows each answer with whether it lacked an overdue write there, and the asking cell judges that. So a request is the
//! same as in 0.7, whose replicas say nothing.

use std::time::Duration;

use crate::connection::{BEHIND_A_BACKLOG, Port, ReadMode, Session};
use crate::forward::Failure;

/// How often a step is tried while it waits for a backlog.
const RETRY: Duration = Duration::from_millis(20);

const MAY_BE_PARTIAL: &str = "BEHIND a backlog may change the answer, and its link has not brought it yet; \
    after MESH QUERIES PARTIAL this connection goes by what has merged";

impl Session {
    /// The mode of its listings and queries.
    pub fn mode_of_walks(&self) -> ReadMode {
        if self.are_queries_partial { ReadMode::Local } else { self.ahead.mode }
    }

    /// That of the walks that show no data, and so wait only under `STRICT`.
    pub fn mode_of_upkeep(&self) -> ReadMode {
        if self.mode_of_walks() == ReadMode::Strict { ReadMode::Strict } else { ReadMode::Local }
    }
}

/// What one walk asks of its replicas.
pub(in crate::commands) struct Demand {
    mode: ReadMode,
    /// Whether a step of the last round has met an overdue backlog.
    has_met_backlog: bool,
}

impl Demand {
    pub fn new(mode: ReadMode) -> Self {
        Self { mode, has_met_backlog: false }
    }

    /// Whether the round's steps are strict. Such a step does no work while a backlog lasts, so any walk that waits asks by those.
    pub fn begin_round(&mut self) -> bool {
        std::mem::take(&mut self.has_met_backlog) || self.mode == ReadMode::Strict
    }

    /// Whether an answer must be dropped, and its step be taken again.
    pub fn rejects(&mut self, is_overdue: bool) -> bool {
        let rejects = is_overdue && self.mode != ReadMode::Local;
        self.has_met_backlog |= rejects;
        rejects
    }

    /// Pauses before a step that was put off is tried again, unless the command's time is up.
    pub async fn wait(port: &Port) -> Result<(), Failure> {
        wait_for_backlog(port).await.map_err(|_| MAY_BE_PARTIAL.to_owned().into())
    }
}

/// The same for a step that no setting lets go on.
pub(in crate::commands) async fn wait_for_backlog(port: &Port) -> Result<(), Failure> {
    if port.now().uptime + RETRY >= port.deadline() {
        return Err(BEHIND_A_BACKLOG.to_owned().into());
    }
    port.sleep(RETRY).await;
    Ok(())
}
