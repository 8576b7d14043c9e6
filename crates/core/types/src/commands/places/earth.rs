//! Points on the earth, and the grid that gives each a score. The numbers are Redis', so that scores and distances are too.

use std::ops::Range;

use cellmesh_resp::Reply;
use itertools::Itertools;

use crate::arguments::float;
use crate::failure::Outcome;
use crate::globe::{RADIUS_METRES, metres_between};

const HALF_EQUATOR_METRES: f64 = 20_037_726.37;
/// How far the grid reaches from zero, in degrees of longitude and of latitude.
const REACH: [f64; 2] = [180.0, 85.051_128_78];
/// The bits that a score has of each.
const BITS: u32 = 26;

/// `f64::hypot` alone would make the program need glibc 2.35, which RHEL 9 lacks.
fn length([x, y]: [f64; 2]) -> f64 {
    (x * x + y * y).sqrt()
}

/// A longitude and a latitude.
#[derive(Clone, Copy, Default)]
pub(super) struct Point([f64; 2]);

/// A square of the grid that has so many bits in each direction.
#[derive(Clone, Copy, PartialEq)]
struct Square {
    indexes: [u32; 2],
    bits: u32,
}

impl Square {
    fn around(Point(degrees): Point, reach: [f64; 2], bits: u32) -> Self {
        let index = |axis: usize| ((degrees[axis] + reach[axis]) / (2.0 * reach[axis]) * f64::from(1 << bits)) as u32;
        Self { indexes: [0, 1].map(index), bits }
    }

    /// The bits of its indexes in turn.
    fn number(self) -> u64 {
        let spread = |index: u32| (0..=self.bits).map(|bit| u64::from(index >> bit & 1) << (2 * bit)).sum::<u64>();
        spread(self.indexes[0]) << 1 | spread(self.indexes[1])
    }

    fn extent(self, axis: usize) -> Range<f64> {
        let at = |index: u32| f64::from(index) / f64::from(1 << self.bits) * (2.0 * REACH[axis]) - REACH[axis];
        at(self.indexes[axis])..at(self.indexes[axis].saturating_add(1))
    }

    fn moved(self, steps: [i32; 2]) -> Self {
        Self {
            indexes: [0, 1].map(|axis| self.indexes[axis].wrapping_add_signed(steps[axis]) % (1 << self.bits)),
            ..self
        }
    }
}

impl Point {
    pub fn parse(longitude: &[u8], latitude: &[u8]) -> Outcome<Self> {
        let degrees @ [longitude, latitude] = [float(longitude)?, float(latitude)?];
        match longitude.abs() <= REACH[0] && latitude.abs() <= REACH[1] {
            true => Ok(Self(degrees)),
            false => Err(format!("ERR invalid longitude,latitude pair {longitude:.6},{latitude:.6}").into()),
        }
    }

    pub fn score(self) -> u64 {
        Square::around(self, REACH, BITS).number()
    }

    /// The middle of a score's square.
    pub fn of_score(score: f64) -> Self {
        let gather = |number: u64| (0..u32::BITS).map(|bit| (number >> (2 * bit) & 1) << bit).sum::<u64>() as u32;
        let square = Square { indexes: [score as u64 >> 1, score as u64].map(gather), bits: BITS };
        Self([0, 1].map(|axis| ((square.extent(axis).start + square.extent(axis).end) / 2.0).min(REACH[axis])))
    }

    /// The standard geohash, whose grid reaches the poles. A score has no bits for its last letter.
    pub fn geohash(self) -> Vec<u8> {
        let number = Square::around(self, [180.0, 90.0], BITS).number();
        let letter = |at: u32| b"0123456789bcdefghjkmnpqrstuvwxyz"[(number >> (2 * BITS - 5 * at) & 31) as usize];
        (1..=10).map(letter).chain([b'0']).collect()
    }

    pub fn metres_to(self, other: Self) -> f64 {
        metres_between([self.0, other.0])
    }

    /// The point above their centre of mass.
    pub fn amid(points: &[Self]) -> Self {
        let [x, y, z] = points.iter().fold([0.0; 3], |[x, y, z]: [f64; 3], point| {
            let [east, north] = point.0.map(f64::to_radians);
            [x + north.cos() * east.cos(), y + north.cos() * east.sin(), z + north.sin()]
        });
        Self([y.atan2(x).to_degrees(), z.atan2(length([x, y])).to_degrees().clamp(-REACH[1], REACH[1])])
    }

    /// Whether going east from here crosses the edge between those two.
    fn is_west_of(self, Self(from): Self, Self(to): Self) -> bool {
        let [east, north] = self.0;
        (from[1] > north) != (to[1] > north)
            && east < from[0] + (to[0] - from[0]) * (north - from[1]) / (to[1] - from[1])
    }

    pub fn reply(self) -> Reply {
        let spelled = |degrees: f64| {
            let text = Reply::bulk(format!("{degrees:.17}").trim_end_matches('0').trim_end_matches('.'));
            Reply::ByProtocol(Box::new([text, Reply::Double(degrees)]))
        };
        Reply::Array(self.0.map(spelled).into())
    }
}

/// An area around a point, in metres.
pub(super) enum Shape {
    Circle(f64),
    /// Half of its width, and half of its height.
    Box([f64; 2]),
    /// Its corners. The edges are straight on a map of longitudes and latitudes.
    Polygon(Vec<Point>),
}

impl Shape {
    /// The point's distance from the centre, if it lies within.
    pub fn distance(&self, centre: Point, point: Point) -> Option<f64> {
        let corner = Point([centre.0[0], point.0[1]]);
        Some(centre.metres_to(point)).filter(|metres| match self {
            Self::Circle(radius) => metres <= radius,
            Self::Box([across, along]) => point.metres_to(corner) <= *across && corner.metres_to(centre) <= *along,
            Self::Polygon(corners) => {
                let edges = corners.iter().circular_tuple_windows();
                edges.filter(|(from, to)| point.is_west_of(**from, **to)).count() % 2 == 1
            }
        })
    }

    /// How far it reaches from the centre: in metres, and in degrees down and up each axis.
    fn reach(&self, centre: Point) -> (f64, [[f64; 2]; 2]) {
        let (radius, metres) = match self {
            Self::Circle(radius) => (*radius, [*radius; 2]),
            Self::Box(halves) => (length(*halves), *halves),
            Self::Polygon(corners) => {
                let bounds = [0, 1].map(|axis| {
                    let along = corners.iter().map(|corner| corner.0[axis]);
                    along.fold([centre.0[axis]; 2], |[low, high], it| [it.min(low), it.max(high)])
                });
                let outermost = bounds[0].into_iter().cartesian_product(bounds[1]);
                let radius = outermost.map(|corner| centre.metres_to(Point(corner.into()))).fold(0.0, f64::max);
                return (radius, [0, 1].map(|axis| bounds[axis].map(|bound| (bound - centre.0[axis]).abs())));
            }
        };
        let along = (metres[1] / RADIUS_METRES).to_degrees();
        // The widest that it can be, which is all around if it comes near a pole.
        let narrowing = (centre.0[1].abs() + along).min(90.0).to_radians().cos();
        let sine = (metres[0] / RADIUS_METRES / 2.0).min(1.5).sin() / narrowing;
        (radius, [[2.0 * sine.min(1.0).asin().to_degrees(); 2], [along; 2]])
    }

    /// The scores of up to nine squares that cover it, in the order in which Redis lists their members.
    pub fn scores(&self, centre: Point) -> Vec<Range<u64>> {
        const STEPS: [[i32; 2]; 9] = [[0, 0], [0, 1], [0, -1], [1, 0], [-1, 0], [1, 1], [-1, 1], [1, -1], [-1, -1]];
        let ((radius, reach), latitude) = (self.reach(centre), centre.0[1].abs());
        let lacks = |square: Square, axis: usize, step: i32| {
            let (Range { start, end }, [down, up]) = (square.extent(axis), reach[axis]);
            if step < 0 { down - (centre.0[axis] - start) } else { up - (end - centre.0[axis]) }
        };
        let is_enough = |square: &Square| {
            let width = |axis| square.extent(axis).end - square.extent(axis).start;
            square.bits == 1
                || [(0, -1), (0, 1), (1, -1), (1, 1)]
                    .iter()
                    .all(|&(axis, step)| lacks(*square, axis, step) <= width(axis))
        };
        let doublings =
            (0..=BITS + 3).take_while(|bits| radius * f64::from(1 << bits) < HALF_EQUATOR_METRES).count() as u32;
        let bits = doublings.saturating_sub(1 + u32::from(latitude > 66.0) + u32::from(latitude > 80.0)).clamp(1, BITS);
        let middle = (1..=bits).rev().map(|bits| Square::around(centre, REACH, bits)).find(is_enough);
        let middle = middle.expect("the coarsest grid is enough");
        let mut squares = Vec::new();
        for steps in STEPS {
            let is_needed =
                middle.bits == 1 || (0..2).all(|axis| steps[axis] == 0 || lacks(middle, axis, steps[axis]) >= 0.0);
            let square = if steps == [0, 0] { middle } else { middle.moved(steps) };
            if is_needed && !squares.contains(&square) {
                squares.push(square);
            }
        }
        let shift = 2 * (BITS - middle.bits);
        squares.into_iter().map(|square| square.number() << shift..(square.number() + 1) << shift).collect()
    }
}
