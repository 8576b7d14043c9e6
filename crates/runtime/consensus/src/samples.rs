//! Holds what this crate sends against its saved samples.

use cellmesh_samples::Samples;

use crate::message::{Answer, Envelope, Request};

#[test]
fn the_wire_agrees_with_its_saved_samples() {
    Samples::default().message::<Envelope<Request>>("request").message::<Envelope<Answer>>("answer").check("consensus");
}
