//! Distances on the earth, as Redis reckons them.

/// The earth's.
pub const RADIUS_METRES: f64 = 6_372_797.560_856;

/// The distance between two points, each a longitude and a latitude in degrees.
pub fn metres_between(points: [[f64; 2]; 2]) -> f64 {
    let [[from_east, from_north], [to_east, to_north]] = points.map(|point| point.map(f64::to_radians));
    let [across, along] = [to_east - from_east, to_north - from_north].map(|angle| (angle / 2.0).sin());
    if across == 0.0 {
        return RADIUS_METRES * (to_north - from_north).abs();
    }
    2.0 * RADIUS_METRES * (along * along + from_north.cos() * to_north.cos() * across * across).min(1.0).sqrt().asin()
}

/// The length of `m`, `km`, `ft` or `mi`, in either case.
pub fn metres_per(unit: &[u8]) -> Option<f64> {
    let units = [("m", 1.0), ("km", 1000.0), ("ft", 0.3048), ("mi", 1609.34)];
    units.into_iter().find(|(name, _)| unit.eq_ignore_ascii_case(name.as_bytes())).map(|(_, metres)| metres)
}
