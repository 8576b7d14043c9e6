//! Streams and their groups.

mod claims;
mod entries;
mod groups;
mod info;
pub(crate) mod reading;

use cellmesh_resp::Reply;

use crate::command::{Command, KeyLayout};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::stream::group;

pub(super) const COMMANDS: &[Command] = &[
    Command::write_many("xadd", -5, KeyLayout::First, entries::add),
    Command::write_many("xtrim", -4, KeyLayout::First, entries::trim),
    Command::write("xdel", -3, entries::delete),
    Command::write("xsetid", -3, entries::set_id),
    Command::read("xlen", 2, entries::length),
    Command::read("xrange", -4, |entry, args| entries::range(entry, args, false)),
    Command::read("xrevrange", -4, |entry, args| entries::range(entry, args, true)),
    Command::read_many("xread", -4, KeyLayout::Streams, reading::read),
    Command::write_many("xreadgroup", -7, KeyLayout::Streams, reading::read_as_group),
    Command::write_many("xgroup", -2, KeyLayout::AfterSubcommand, groups::manage),
    Command::write("xack", -4, groups::acknowledge),
    Command::read_many("xpending", -3, KeyLayout::First, groups::pending),
    Command::write_many("xclaim", -6, KeyLayout::First, claims::claim),
    Command::write_many("xautoclaim", -6, KeyLayout::First, claims::claim_idle),
    Command::read_many("xinfo", -2, KeyLayout::AfterSubcommand, info::info),
];

const NO_KEY: Failure = Failure::new("ERR no such key");

/// The start of an argument, for an error's text.
fn quoted(bytes: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(&bytes[..bytes.len().min(128)])
}

/// Refuses a key that is no stream with this group.
fn expect_group(entry: &mut Entry, key: &[u8], group: &[u8], ending: &str) -> Outcome<()> {
    entry.expect(Kind::Stream)?;
    match group::exists(entry.shown(), group) {
        true => Ok(()),
        false => {
            Err(format!("NOGROUP No such key '{}' or consumer group '{}'{ending}", quoted(key), quoted(group)).into())
        }
    }
}

fn no_group(key: &[u8], group: &[u8]) -> Failure {
    format!("NOGROUP No such consumer group '{}' for key name '{}'", quoted(group), quoted(key)).into()
}

fn unknown_subcommand(command: &str, subcommand: &[u8]) -> Failure {
    format!("ERR unknown subcommand '{}'. Try {command} HELP.", quoted(subcommand)).into()
}

fn wrong_options(command: &str, subcommand: &[u8]) -> Failure {
    format!("ERR unknown subcommand or wrong number of arguments for '{}'. Try {command} HELP.", quoted(subcommand))
        .into()
}

fn help(lines: &[&'static str]) -> Reply {
    Reply::Array(lines.iter().copied().map(Reply::status).collect())
}

fn number(number: u64) -> Reply {
    Reply::Integer(number.cast_signed())
}
