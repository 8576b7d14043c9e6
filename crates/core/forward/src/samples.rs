//! Holds what this crate sends against its saved samples.

use std::time::Duration;

use cellmesh_samples::Samples;

use crate::wire::{self, Item, Order, Part};

#[test]
fn the_wire_agrees_with_its_saved_samples() {
    crate::begin_message(1 << 20);
    let mut asks = Vec::new();
    wire::start_asks(&mut asks, 1);
    wire::set_lease(&mut asks, Duration::from_secs(2));
    let mut answers = wire::start_answers(0);
    answers.extend(b"+OK\r\n");
    wire::end_replies(&mut answers);
    let heads = [asks, answers, wire::shortened(&[]), vec![wire::STREAMS as u8]].concat();
    Samples::default()
        .message::<Order<()>>("order")
        .message::<Item>("item")
        .message::<Part>("part")
        .exact("heads", heads)
        .check("forward");
}
