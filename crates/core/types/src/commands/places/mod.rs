//! Places: the members of a ranked list whose scores are positions. They merge as any scores do.

mod earth;
mod search;

use cellmesh_resp::Reply;
use itertools::Itertools;

use self::earth::Point;
use self::search::{Form, search};
use super::ranked;
use crate::arguments::{self, Args, keyword};
use crate::command::{Command, KeyLayout};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::value;

pub(super) const COMMANDS: &[Command] = &[
    Command::write("geoadd", -5, add),
    Command::read("geodist", -4, distance),
    Command::read("geopos", -2, |entry, members| each(entry, members, |at| at.map_or(Reply::NullArray, Point::reply))),
    Command::read("geohash", -2, |entry, members| {
        each(entry, members, |at| at.map(Point::geohash).map(Reply::bulk).into())
    }),
    Command::read_many("geosearch", -7, KeyLayout::First, |keys, args| search(keys, args, Form::Search, false)),
    Command::write_many("geosearchstore", -8, KeyLayout::Two, |keys, args| search(keys, args, Form::Search, true)),
    Command::write_many("georadius", -6, KeyLayout::FirstAndStored(5), |keys, args| {
        search(keys, args, Form::Radius, true)
    }),
    Command::read_many("georadius_ro", -6, KeyLayout::First, |keys, args| search(keys, args, Form::Radius, false)),
    Command::write_many("georadiusbymember", -5, KeyLayout::FirstAndStored(4), |keys, args| {
        search(keys, args, Form::RadiusByMember, true)
    }),
    Command::read_many("georadiusbymember_ro", -5, KeyLayout::First, |keys, args| {
        search(keys, args, Form::RadiusByMember, false)
    }),
];

fn add(entry: &mut Entry, args: Args) -> Outcome {
    let options =
        args.iter().map(|word| keyword(word)).take_while(|it| matches!(&**it, b"nx" | b"xx" | b"ch")).collect_vec();
    let (places, rest) = args[options.len()..].as_chunks();
    if !rest.is_empty() || [b"nx", b"xx"].iter().all(|word| options.iter().any(|option| **option == **word)) {
        return Err(Failure::SYNTAX);
    }
    let score =
        |[longitude, latitude, _]: &[&[u8]; 3]| Point::parse(longitude, latitude).map(|at| at.score().to_string());
    let scores: Vec<String> = places.iter().map(score).try_collect()?;
    let pairs = scores.iter().zip(places).flat_map(|(score, [.., member])| [score.as_bytes(), member]);
    ranked::members::add(entry, &args[..options.len()].iter().copied().chain(pairs).collect_vec())
}

fn locate(entry: &mut Entry, member: &[u8]) -> Option<Point> {
    entry.read(&Kind::Ranked.unit_name(member), value::score).map(Point::of_score)
}

fn each(entry: &mut Entry, members: Args, reply: fn(Option<Point>) -> Reply) -> Outcome {
    entry.expect(Kind::Ranked)?;
    Ok(Reply::Array(members.iter().map(|member| reply(locate(entry, member))).collect()))
}

fn metres_per(unit: &[u8]) -> Outcome<f64> {
    crate::globe::metres_per(unit).ok_or(Failure::new("ERR unsupported unit provided. please use M, KM, FT, MI"))
}

fn distance_reply(distance: f64) -> Reply {
    Reply::bulk(format!("{distance:.4}"))
}

fn distance(entry: &mut Entry, args: Args) -> Outcome {
    let unit = arguments::optional(&args[2..])?.map_or(Ok(1.0), metres_per)?;
    entry.expect(Kind::Ranked)?;
    let ends = locate(entry, args[0]).zip(locate(entry, args[1]));
    Ok(ends.map(|(from, to)| distance_reply(from.metres_to(to) / unit)).into())
}
