//! Finds out whether this cell lacks stock for some work.

use cellmesh_crdt::{Blob, Now};
use cellmesh_replica::Access;
use cellmesh_resp::Reply;
use cellmesh_types::Command;
use cellmesh_types::stock::{Need, standing};
use itertools::Itertools;

use super::{Executor, Work};

/// Whether a command was refused for want of stock.
pub(crate) fn is_short(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with("SHORT"))
}

impl Executor {
    /// The first key of which the work needs more than this cell has, unless no other cell is in reach.
    pub fn lacking_stock(&self, work: &Work, now: Now) -> Option<(Blob, Need)> {
        let calls = work.commands().filter(|(command, _)| command.may_concern_stock()).collect_vec();
        let needs = Command::stock_needs(calls.iter().map(|(command, args)| (*command, &args[..])));
        let view = Some(self.view.load()).filter(|view| !view.linked.is_empty())?;
        let lacks = |(key, need): &(&[u8], Need)| {
            let read =
                self.ahead.execute(&[key], Access::Read, now, |locked, _| standing(locked[0], key, &**view, *need));
            read.is_ok_and(|read| read.value.lacking > 0)
        };
        needs.into_iter().find(lacks).map(|(key, need)| (key.into(), need))
    }
}
