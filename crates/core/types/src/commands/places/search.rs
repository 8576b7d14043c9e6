//! Finding the places within a circle, a box or a polygon.

use cellmesh_crdt::Key;
use cellmesh_resp::Reply;
use itertools::Itertools;

use super::earth::{Point, Shape};
use super::{distance_reply, locate, metres_per};
use crate::arguments::{Args, float, integer, keyword};
use crate::command::Keys;
use crate::commands::ranked;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::index::{self, Border, Scored};
use crate::kind::Kind;

/// What a command's first arguments are.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Form {
    Search,
    Radius,
    RadiusByMember,
}

#[derive(Default)]
struct Query<'a> {
    centre: Option<Point>,
    /// With the metres in its unit.
    shape: Option<(Shape, f64)>,
    has_distances: bool,
    has_scores: bool,
    has_points: bool,
    is_descending: Option<bool>,
    count: Option<usize>,
    takes_any: bool,
    destination: Option<&'a [u8]>,
    stores_distances: bool,
}

fn length(text: &[u8], name: &str) -> Outcome<f64> {
    float(text).map_err(|_| format!("ERR need numeric {name}").into())
}

fn circle(radius: &[u8], unit: &[u8]) -> Outcome<(Shape, f64)> {
    let radius =
        Some(length(radius, "radius")?).filter(|it| *it >= 0.0).ok_or(Failure::new("ERR radius cannot be negative"))?;
    metres_per(unit).map(|unit| (Shape::Circle(radius * unit), unit))
}

fn rectangle(width: &[u8], height: &[u8], unit: &[u8]) -> Outcome<(Shape, f64)> {
    let sides = [length(width, "width")?, length(height, "height")?];
    if sides.iter().any(|side| *side < 0.0) {
        return Err(Failure::new("ERR height or width cannot be negative"));
    }
    metres_per(unit).map(|unit| (Shape::Box(sides.map(|side| side * unit / 2.0)), unit))
}

/// Takes a count, and so many corners.
fn corners(words: &mut Args) -> Outcome<Vec<Point>> {
    /// Each place in reach is compared with every edge.
    const CORNERS_MAX: usize = 10_000;
    let count = integer(words[0]).map_err(|_| Failure::new("ERR invalid number of vertices"))?;
    let count = usize::try_from(count).ok().filter(|count| (3..=(words.len() - 1) / 2).contains(count));
    let count = count.ok_or(Failure::new("ERR GEOSEARCH BYPOLYGON must have at least 3 vertices"))?;
    if count > CORNERS_MAX {
        return Err(format!("ERR a polygon has at most {CORNERS_MAX} vertices").into());
    }
    let degrees;
    (degrees, *words) = words[1..].split_at(2 * count);
    degrees.chunks(2).map(|pair| Point::parse(pair[0], pair[1])).try_collect()
}

/// Any point will do in a key that does not exist.
fn centre_at(entry: &mut Entry, member: &[u8]) -> Outcome<Point> {
    let unknown = || format!("ERR member {} does not exist", member.escape_ascii()).into();
    locate(entry, member).or_else(|| (!entry.exists()).then(Point::default)).ok_or_else(unknown)
}

impl<'a> Query<'a> {
    fn parse(entry: &mut Entry, args: Args<'a>, form: Form, may_store: bool) -> Outcome<Self> {
        entry.expect(Kind::Ranked)?;
        let (centre, shape, mut words) = match form {
            Form::Search => (None, None, args),
            Form::Radius => (Some(Point::parse(args[0], args[1])?), Some(circle(args[2], args[3])?), &args[4..]),
            Form::RadiusByMember => (Some(centre_at(entry, args[0])?), Some(circle(args[1], args[2])?), &args[3..]),
        };
        let mut query = Self { centre, shape, ..Self::default() };
        while let Some(word) = words.split_off_first() {
            match (&*keyword(word), words) {
                (b"withdist", _) => query.has_distances = true,
                (b"withhash", _) => query.has_scores = true,
                (b"withcoord", _) => query.has_points = true,
                (b"any", _) => query.takes_any = true,
                (order @ (b"asc" | b"desc"), _) => query.is_descending = Some(order == b"desc"),
                (b"count", [count, rest @ ..]) => {
                    let count = usize::try_from(integer(count)?).ok().filter(|count| *count > 0);
                    (query.count, words) = (Some(count.ok_or(Failure::new("ERR COUNT must be > 0"))?), rest);
                }
                (b"storedist", _) if may_store && form == Form::Search => query.stores_distances = true,
                (option @ (b"store" | b"storedist"), [key, rest @ ..]) if may_store && form != Form::Search => {
                    (query.destination, query.stores_distances, words) = (Some(*key), option == b"storedist", rest);
                }
                (b"frommember", [member, rest @ ..]) if query.centre.is_none() => {
                    (query.centre, words) = (Some(centre_at(entry, member)?), rest);
                }
                (b"fromlonlat", [longitude, latitude, rest @ ..]) if query.centre.is_none() => {
                    (query.centre, words) = (Some(Point::parse(longitude, latitude)?), rest);
                }
                (b"byradius", [radius, unit, rest @ ..]) if query.shape.is_none() => {
                    (query.shape, words) = (Some(circle(radius, unit)?), rest);
                }
                (b"bybox", [width, height, unit, rest @ ..]) if query.shape.is_none() => {
                    (query.shape, words) = (Some(rectangle(width, height, unit)?), rest);
                }
                (b"bypolygon", [_, _, ..]) if query.shape.is_none() && query.centre.is_none() => {
                    let corners = corners(&mut words)?;
                    (query.centre, query.shape) = (Some(Point::amid(&corners)), Some((Shape::Polygon(corners), 1.0)));
                }
                _ => return Err(Failure::SYNTAX),
            }
        }
        Ok(query)
    }

    fn has_details(&self) -> bool {
        self.has_distances || self.has_scores || self.has_points
    }

    /// Each place with its distance.
    fn run(&self, entry: &mut Entry, name: &str) -> Outcome<Vec<(Scored, f64)>> {
        const STEP: usize = 1024;
        let needs = |options: &str| Failure::from(format!("ERR exactly one of {options} can be specified for {name}"));
        let centre = self.centre.ok_or_else(|| needs("FROMMEMBER or FROMLONLAT"))?;
        let (shape, unit) = self.shape.as_ref().ok_or_else(|| needs("BYRADIUS, BYBOX and BYPOLYGON"))?;
        let enough = if self.takes_any { self.count } else { Some(usize::MAX) };
        let enough = enough.ok_or(Failure::new("ERR the ANY argument requires COUNT argument"))?;
        let mut found = Vec::new();
        for scores in shape.scores(centre) {
            let border = |score: u64| Border::Score { score: score as f64, is_after: false };
            let [start, end] =
                [scores.start, scores.end].map(|score| index::by_score(entry.shown()).rank(&border(score)));
            for first in (start..end).step_by(STEP) {
                let wanted = enough - found.len();
                let items = if wanted == 0 {
                    break;
                } else {
                    index::by_score(entry.shown()).range(first..end.min(first + STEP))
                };
                let within =
                    |item: Scored| shape.distance(centre, Point::of_score(item.score)).map(|it| (item, it / unit));
                found.extend(items.into_iter().filter_map(within).take(wanted));
                entry.take_room(wanted - (enough - found.len()), 12 * size_of::<Reply>());
            }
        }
        if let Some(is_descending) = self.is_descending.or((self.count.is_some() && !self.takes_any).then_some(false)) {
            found.sort_by(
                |(_, left), (_, right)| if is_descending { right.total_cmp(left) } else { left.total_cmp(right) },
            );
        }
        found.truncate(self.count.unwrap_or(usize::MAX));
        Ok(found)
    }

    fn describe(&self, Scored { member, score }: Scored, distance: f64) -> Reply {
        let details = [
            self.has_distances.then(|| distance_reply(distance)),
            self.has_scores.then_some(Reply::Integer(score as i64)),
            self.has_points.then(|| Point::of_score(score).reply()),
        ];
        match self.has_details() {
            true => Reply::Array([member.into()].into_iter().chain(details.into_iter().flatten()).collect()),
            false => member.into(),
        }
    }
}

pub(super) fn search(keys: &mut Keys, args: Args, form: Form, may_store: bool) -> Outcome {
    let (destination, args) = args.split_at(usize::from(form == Form::Search && may_store));
    let mut query = keys.with(args[0], |entry| Query::parse(entry, &args[1..], form, may_store))?;
    query.destination = query.destination.or(destination.first().copied());
    let name = if may_store { "GEOSEARCHSTORE" } else { "GEOSEARCH" };
    if query.destination.is_some() && query.has_details() {
        let what = if form == Form::Search { name } else { "STORE option in GEORADIUS" };
        return Err(format!("ERR {what} is not compatible with WITHDIST, WITHHASH and WITHCOORD options").into());
    }
    let found = keys.with(args[0], |entry| query.run(entry, name))?.into_iter();
    let stored = |(item, score): (Scored, f64)| if query.stores_distances { Scored { score, ..item } } else { item };
    Ok(match query.destination {
        Some(destination) => ranked::store(keys, destination, found.map(stored).collect()),
        None => Reply::Array(found.map(|(item, distance)| query.describe(item, distance)).collect()),
    })
}
