//! Searches for places. `valkey.rs` compares those of circles and boxes with Valkey's.

use cellmesh_crdt::Actor;
use cellmesh_types::testing::Cell;
use itertools::Itertools;

#[test]
fn a_polygon_of_any_size_has_the_places_within_its_edges_and_not_those_in_its_notch() {
    for degrees in [0.001, 0.3, 20.0] {
        let mut cell = Cell::new(Actor(1));
        let at = |(east, north): (f64, f64)| format!("{} {}", 39.0 + east * degrees, -4.0 + north * degrees);
        for (east, north) in (-1..4).cartesian_product(-1..4) {
            cell.run(&format!("GEOADD k {} {east}/{north}", at((f64::from(east) + 0.5, f64::from(north) + 0.5))));
        }
        let corners = [(0.0, 0.0), (3.0, 0.0), (3.0, 1.0), (1.0, 1.0), (1.0, 3.0), (0.0, 3.0)].map(at).join(" ");
        let found = cell.run(&format!("GEOSEARCH k BYPOLYGON 6 {corners}"));
        assert_eq!(found.trim_matches(['[', ']']).split(", ").sorted().join(" "), "0/0 0/1 0/2 1/0 2/0");
    }
}
