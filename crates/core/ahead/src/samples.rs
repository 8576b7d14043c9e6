//! Holds what this crate sends against its saved samples.

use cellmesh_samples::Samples;

use crate::wire::{Message, Word};

#[test]
fn the_wire_agrees_with_its_saved_samples() {
    Samples::default()
        .message::<Message>("fetch")
        .message::<Word>("word")
        .message::<crate::wire::Excerpt>("excerpt")
        .check("ahead");
}
