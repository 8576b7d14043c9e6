//! Holds what this crate sends against its saved samples.

use cellmesh_samples::Samples;

use crate::wire::{Message, pack, unpack};

#[test]
fn the_wire_agrees_with_its_saved_samples() {
    let rows = vec![pack(&b"a row".repeat(20)).into()];
    Samples::default().message::<Message>("message").coded("rows", rows, |bytes| unpack(bytes).ok()).check("fill");
}
