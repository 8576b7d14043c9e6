//! The `STOCK` commands, and what other commands may do to a stock key.

use std::collections::BTreeMap;

use cellmesh_crdt::CellId;
use cellmesh_resp::Reply;

use super::ledger::{self, Till};
use super::{Need, OPENING_MAX, Site, UNIT};
use crate::arguments::{Args, integer, keyword};
use crate::command::{Command, KeyLayout, Keys};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;

pub(crate) const COMMANDS: &[Command] = &[
    Command::write_many("stock.add", -3, KeyLayout::First, add),
    Command::write_many("stock.take", 3, KeyLayout::First, take),
    Command::write_many("stock.give", 4, KeyLayout::First, give),
    Command::read_many("stock.get", 2, KeyLayout::First, get),
    Command::read_many("stock.shares", 2, KeyLayout::First, shares),
];

pub(crate) const OPERATORS_COMMANDS: &[Command] = &[Command::write_many("stock.reclaim", 3, KeyLayout::First, reclaim)];

/// What `STOCK.SHARES` calls the core. No cell can have this name.
const CORE: &str = "*";

fn with_till<T>(keys: &mut Keys, name: &[u8], work: impl FnOnce(&mut Till) -> Outcome<T>) -> Outcome<T> {
    let site = keys.site();
    keys.with(name, |entry| work(&mut Till::open(entry, name, site)?))
}

fn amount(text: &[u8]) -> Outcome<u64> {
    u64::try_from(integer(text)?).map_err(|_| Failure::new("ERR an amount of stock cannot be negative"))
}

fn cell(name: &[u8]) -> CellId {
    String::from_utf8_lossy(name).as_ref().into()
}

/// A sum passes 64 bits only by merging.
fn reply(amount: i128) -> Reply {
    i64::try_from(amount).map_or_else(|_| Reply::BigInteger(amount.to_string()), Reply::Integer)
}

fn add(keys: &mut Keys, args: Args) -> Outcome {
    let amount = match args {
        [_, text] => amount(text)?,
        [key, text, option] if *keyword(option) == *b"nx" => return begin(keys, key, text),
        _ => return Err(Failure::SYNTAX),
    };
    with_till(keys, args[0], |till| {
        if till.total() + i128::from(amount) > i64::MAX.into() {
            return Err(Failure::new("ERR increment or decrement would overflow"));
        }
        till.add(amount);
        Ok(reply(till.share()))
    })
}

fn begin(keys: &mut Keys, key: &[u8], text: &[u8]) -> Outcome {
    let large = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
    let amount = match large.filter(|large| (i128::from(i64::MAX) + 1..=OPENING_MAX).contains(large)) {
        Some(large) => large,
        None => amount(text)?.into(),
    };
    with_till(keys, key, |till| {
        if till.exists() {
            return Ok(Reply::Null);
        }
        till.begin_with(amount);
        Ok(reply(till.share()))
    })
}

fn take(keys: &mut Keys, args: Args) -> Outcome {
    let amount = amount(args[1])?;
    with_till(keys, args[0], |till| till.take(amount).map(reply))
}

fn give(keys: &mut Keys, args: Args) -> Outcome {
    let (amount, recipient) = (amount(args[2])?, keys.site().recipient(args[0], &cell(args[1]))?);
    with_till(keys, args[0], |till| till.give(&recipient, amount).map(|()| reply(till.share())))
}

fn reclaim(keys: &mut Keys, args: Args) -> Outcome {
    let gone = keys.site().check_gone(args[0], &cell(args[1]))?;
    with_till(keys, args[0], |till| Ok(reply(till.reclaim(&cell(args[1]), gone))))
}

fn get(keys: &mut Keys, args: Args) -> Outcome {
    with_till(keys, args[0], |till| Ok(Reply::Array(vec![reply(till.total()), reply(till.share())])))
}

/// It needs no site, so it also works on a backup.
fn shares(keys: &mut Keys, args: Args) -> Outcome {
    let (core, fields) = keys.with(args[0], |entry| {
        entry.expect(Kind::Stock)?;
        Outcome::Ok(entry.read(UNIT, |unit, closings| Some(ledger::shares(unit, closings))).unwrap_or_default())
    })?;
    let all = [(CORE.into(), core)].into_iter().chain(fields);
    Ok(Reply::Array(all.flat_map(|(cell, share)| [Reply::bulk(cell.as_str().as_bytes()), reply(share)]).collect()))
}

/// Refuses a stock key to a write of another family. It could make stock appear, or take it from under a dark cell.
pub(crate) fn protect(entry: &mut Entry) -> Outcome<()> {
    match entry.is_stock() {
        true => Err(Failure::new("WRONGTYPE a stock key is changed only by the STOCK commands and DEL")),
        false => Ok(()),
    }
}

/// Refuses a final removal of stock, which never loses to one.
pub(crate) fn check_final(entry: &mut Entry) -> Outcome<()> {
    const IS_STOCK: Failure = Failure::new("WRONGTYPE MESH FINAL does not remove a stock key");
    if entry.is_stock() { Err(IS_STOCK) } else { Ok(()) }
}

/// That refusal, if the key is stock.
pub fn refusal_of_final(key: &mut dyn cellmesh_crdt::Key) -> Option<Reply> {
    Entry::despite_loss(key, check_final).err().map(Reply::from)
}

/// Refuses to delete a stock key from which another cell may be issuing.
pub(crate) fn check_deletion(entry: &mut Entry, name: &[u8], site: &dyn Site) -> Outcome<()> {
    if !entry.is_stock() {
        return Ok(());
    }
    let mut till = Till::open(entry, name, site)?;
    if !till.has_everything()? {
        return Err(Failure::new(
            "ERR a stock key is deleted only where all of its stock is, and other cells have some",
        ));
    }
    till.unaware_opener().map_or(Ok(()), |cell| {
        let advice = "once it has caught up, run STOCK.TAKE key 0 there";
        Err(format!("ERR a stock key is kept while {cell}, which began it too, may be issuing; {advice}").into())
    })
}

impl Command {
    /// Whether it needs to know the cell that it runs at, if one of its keys is stock.
    pub fn may_concern_stock(&self) -> bool {
        self.is_of_stock() || self.is_deletion()
    }

    /// Whether it is one of the `STOCK` commands.
    pub fn is_of_stock(&self) -> bool {
        self.name.starts_with("stock.")
    }

    pub(crate) fn is_deletion(&self) -> bool {
        matches!(self.name, "del" | "unlink") && !self.is_final()
    }

    /// What the cell must have of each stock key before it runs these commands, in this order.
    ///
    /// `too_much` gives an amount of a key that the cell cannot get, if one is known. A command that would need as much will
    /// be refused, and so needs nothing. Nor does a deletion of that key.
    pub fn stock_needs<'a>(
        calls: impl IntoIterator<Item = (&'a Self, &'a [&'a [u8]])>,
        too_much: impl Fn(&[u8]) -> Option<u64>,
    ) -> Vec<(&'a [u8], Need)> {
        // For each key: the most that has been drawn at any point, and how much is drawn now.
        let (mut drawn, mut needs) = (BTreeMap::<_, (i64, i64)>::new(), Vec::new());
        for (command, args) in calls {
            let Some((key, step)) = command.stock_drawn(args) else {
                let deleted = args.iter().skip(1).filter(|key| command.is_deletion() && too_much(key).is_none());
                needs.extend(deleted.map(|key| (*key, Need::WholeShare)));
                continue;
            };
            let (most, now) = drawn.entry(key).or_default();
            let next = now.saturating_add(step);
            if too_much(key).is_none_or(|limit| i128::from(next) < limit.into()) {
                (*most, *now) = (next.max(*most), next);
            }
        }
        let drawn = drawn.into_iter().filter(|(_, (most, _))| *most > 0);
        drawn.map(|(key, (most, _))| (key, Need::Amount(most.unsigned_abs()))).chain(needs).collect()
    }

    /// The key, and by how much the command lowers this cell's share of it.
    pub fn stock_drawn<'a>(&self, args: &[&'a [u8]]) -> Option<(&'a [u8], i64)> {
        match (self.name, args) {
            ("stock.take", [_, key, text]) | ("stock.give", [_, key, _, text]) => {
                Some((key, integer(text).unwrap_or(0)))
            }
            ("stock.add", [_, key, text]) => Some((key, -integer(text).unwrap_or(0).max(0))),
            _ => None,
        }
    }
}
