//! Commands on this cell's own keys do not wait for earlier `MESH ONCE` writes that go to other cells. Only their replies do.

use std::ops::Range;

use cellmesh_crdt::{Blob, Position};
use cellmesh_replica::Lsn;
use cellmesh_types::Command;

use super::Session;
use super::replies::Replies;
use super::split::Join;
use crate::commands::without_token;

/// The writes of a task that later commands may pass.
pub(super) struct Passable {
    positions: Vec<Position>,
    count: usize,
    /// The numbers of their replies, once a command has passed.
    places: Option<Range<u64>>,
}

impl Passable {
    pub fn new((positions, count): (Vec<Position>, usize)) -> Self {
        Self { positions, count, places: None }
    }

    pub fn is_passed(&self) -> bool {
        self.places.is_some()
    }

    /// Puts all its replies in the first of their places.
    pub fn fill(self, mut all: Blob, lsn: Lsn, replies: &mut Replies) {
        self.places.into_iter().flatten().for_each(|number| replies.fill(number, 0, Ok(std::mem::take(&mut all)), lsn));
    }
}

impl Session {
    /// Whether a command may be offered though a task is under way.
    pub(super) fn may_pass_task(&self) -> bool {
        self.task.as_ref().is_some_and(|task| task.passable.is_some()) && !self.is_on_cluster_port()
    }

    /// Whether this command may run beside that task, whose replies then get their places.
    pub(super) fn make_way_for(&mut self, args: &[&[u8]]) -> bool {
        let call = without_token(args);
        let command = call.first().and_then(|name| Command::find(name)).filter(|it| it.check_arity(call.len()).is_ok());
        let is_here = |it: &Command| it.key_positions(call).all(|at| self.is_local(&[Position::of(call[at])]));
        let is_here = command.is_some_and(is_here);
        let passable = self.task.as_mut().and_then(|task| task.passable.as_mut()).filter(|_| is_here);
        let Some(Passable { positions, count, places }) = passable else { return false };
        // From then on the session is not settled, so none of their keys becomes local.
        if places.is_none() && !positions.iter().any(|position| self.table.is_local(*position)) {
            let numbers = (0..*count).map(|_| self.replies.reserve((1, 0), true, Join::Single, self.protocol));
            *places =
                numbers.fold(None, |all: Option<Range<u64>>, last| Some(all.map_or(last, |it| it.start)..last + 1));
        }
        places.is_some()
    }
}
