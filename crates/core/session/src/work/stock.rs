//! Finds out whether this cell lacks stock for some work.

use std::borrow::Cow;
use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Key, Now, Position};
use cellmesh_replica::Access;
use cellmesh_resp::Reply;
use cellmesh_types::Command;
use cellmesh_types::stock::{Holder, Need, Standing, standing};
use itertools::Itertools;

use super::{Executor, Work};

/// In place of `SHORT`, which says that nothing was taken, for a token that an earlier leader may have run.
pub(super) const MAY_HAVE_TAKEN: Reply = Reply::Error(Cow::Borrowed(MAY_HAVE_TAKEN_TEXT));
pub(super) const MAY_HAVE_TAKEN_TEXT: &str =
    "UNCERTAIN this cell is short, and a home that is out of reach may have run this token";

/// Whether a command was refused for want of stock.
pub(crate) fn is_short(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with("SHORT"))
}

const NOT_ASKED: &str = "BEHIND this cell is short, and has asked other cells for this stock only together with more";

/// The takes of a script that has waited for stock in vain. It has asked for their sums, so a smaller take may yet be covered.
pub(super) struct Takes {
    /// By key, the least need that the cells in reach were found not to cover, and how much the script has drawn so far.
    judged: BTreeMap<Blob, u64>,
    drawn: BTreeMap<Blob, i128>,
}

impl Takes {
    pub fn new(judged: Option<&BTreeMap<Blob, u64>>) -> Option<Self> {
        judged.map(|judged| Self { judged: judged.clone(), drawn: BTreeMap::new() })
    }

    /// The true reply to a command that was to draw this much.
    pub fn judge(&mut self, key: &[u8], amount: i64, reply: Reply) -> Reply {
        let drawn = self.drawn.entry(Blob::new(key)).or_default();
        let need = *drawn + i128::from(amount);
        if !reply.is_error() {
            *drawn = need;
        }
        let is_judged = self.judged.get(key).is_some_and(|least| need >= i128::from(*least));
        if is_short(&reply) && !is_judged { Reply::error(NOT_ASKED) } else { reply }
    }
}

impl Executor {
    /// Whether no link leads to some home of these keys.
    pub(super) fn has_dark_home(&self, keys: &[&[u8]]) -> bool {
        let (view, fleet) = (self.view.load(), self.host.fleet());
        let Some(map) = &view.map else { return false };
        let mut homes = keys.iter().flat_map(|key| map.range_at(Position::of(key)).active_homes());
        homes.any(|home| {
            *home != self.cell && !view.linked.contains(home) && fleet.cells.get(home).is_none_or(|it| !it.is_linked)
        })
    }

    /// The keys of which the work needs more than this cell has, unless no other cell is in reach.
    pub fn lacking_stock(&self, work: &Work, now: Now) -> Vec<(Blob, Need)> {
        self.lacking_stock_below(work, |_| None, now)
    }

    /// The same without the commands that need `too_much` of their key.
    pub fn lacking_stock_below(
        &self,
        work: &Work,
        too_much: impl Fn(&[u8]) -> Option<u64>,
        now: Now,
    ) -> Vec<(Blob, Need)> {
        let calls = work.commands().filter(|(command, _)| command.may_concern_stock()).collect_vec();
        let needs = Command::stock_needs(calls.iter().map(|(command, args)| (*command, &args[..])), too_much);
        let lacks = |(key, need): &(&[u8], Need)| {
            let read = self.ahead.execute(&[key], Access::Read, now, |locked, _| self.lacks(locked[0], key, *need));
            read.is_ok_and(|read| read.value)
        };
        needs.into_iter().filter(lacks).map(|(key, need)| (key.into(), need)).collect()
    }

    /// One more than this cell sees of a key in the purses of homes and linked cells, and than in all purses.
    pub fn stock_beyond(&self, name: &[u8], now: Now) -> [u64; 2] {
        let view = self.view.load();
        let read = self.ahead.execute(&[name], Access::Read, now, |locked, _| {
            let Standing { spendable, others, .. } = standing(locked[0], name, &**view, Need::Amount(0));
            let is_near = |of: &Holder| of.is_home() || view.linked.contains(of.cell());
            [false, true].map(|counts_all| {
                let counted = others.iter().filter(|(of, _)| counts_all || of.as_ref().is_none_or(is_near));
                counted.fold(spendable, |sum, (_, amount)| sum.saturating_add(*amount)).saturating_add(1)
            })
        });
        read.map_or([0; 2], |read| read.value)
    }

    /// Whether it lacks some of one key that is locked.
    pub(super) fn lacks(&self, key: &mut dyn Key, name: &[u8], need: Need) -> bool {
        let view = self.view.load();
        !view.linked.is_empty() && standing(key, name, &**view, need).lacking > 0
    }
}
