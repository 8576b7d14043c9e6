//! Places on the earth, and circles around them.

use std::ops::RangeInclusive;

use cellmesh_types::globe::{RADIUS_METRES, metres_between, metres_per};

use crate::value::parse_number;

/// More than rounding can move the edge of a circle.
const MARGIN_DEGREES: f64 = 1e-5;

/// In degrees.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Place {
    pub longitude: f64,
    pub latitude: f64,
}

impl Place {
    pub fn new(longitude: f64, latitude: f64) -> Option<Self> {
        (longitude.abs() <= 180.0 && latitude.abs() <= 90.0).then_some(Self { longitude, latitude })
    }

    /// Reads `longitude,latitude`. A space may stand for the comma.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let text = str::from_utf8(text).ok()?.trim();
        let (longitude, latitude) = text.split_once(',').or_else(|| text.split_once(' '))?;
        Self::new(parse_number(longitude.trim().as_bytes())?, parse_number(latitude.trim().as_bytes())?)
    }

    fn metres_to(self, other: Self) -> f64 {
        metres_between([self, other].map(|place| [place.longitude, place.latitude]))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Circle {
    centre: Place,
    metres: f64,
}

impl Circle {
    /// The error says what was expected.
    pub fn parse([longitude, latitude, radius, unit]: [&[u8]; 4]) -> Result<Self, &'static str> {
        let centre = parse_number(longitude).zip(parse_number(latitude)).and_then(|(lon, lat)| Place::new(lon, lat));
        let centre = centre.ok_or("a longitude within 180 degrees and a latitude within 90")?;
        let radius = parse_number(radius).filter(|radius| *radius >= 0.0).ok_or("a radius that is not negative")?;
        let unit_metres = metres_per(unit).ok_or("m, km, mi or ft as the unit")?;
        Ok(Self { centre, metres: radius * unit_metres })
    }

    pub fn contains(&self, place: Place) -> bool {
        self.centre.metres_to(place) <= self.metres
    }

    fn degrees(&self) -> f64 {
        (self.metres / RADIUS_METRES).to_degrees() + MARGIN_DEGREES
    }

    /// Those that it reaches.
    pub fn latitudes(&self) -> RangeInclusive<f64> {
        (self.centre.latitude - self.degrees()).max(-90.0)..=(self.centre.latitude + self.degrees()).min(90.0)
    }

    /// Those that it reaches: two stretches if it crosses the date line.
    pub fn longitudes(&self) -> Vec<RangeInclusive<f64>> {
        if self.centre.latitude.abs() + self.degrees() >= 89.0 {
            return vec![-180.0..=180.0];
        }
        let reach = (self.degrees().to_radians().sin() / self.centre.latitude.to_radians().cos()).asin().to_degrees();
        let around = |centre: f64| (centre - reach).max(-180.0)..=(centre + reach).min(180.0);
        [-360.0, 0.0, 360.0]
            .into_iter()
            .map(|turn| around(self.centre.longitude + turn))
            .filter(|it| !it.is_empty())
            .collect()
    }
}
