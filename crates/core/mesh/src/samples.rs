//! Holds what this crate sends against its saved samples.

use cellmesh_crdt::Tier;
use cellmesh_samples::Samples;

use crate::wire::Message;

#[test]
fn the_wire_agrees_with_its_saved_samples() {
    let heads = [
        Message::Resend,
        Message::MarksOfOthers(Vec::new()),
        Message::Fleet(crate::fleet::Message::Tags(vec!["{east}".into(); 100])),
    ];
    let read = |bytes: &[u8]| postcard::to_stdvec(&Message::decode(bytes, Tier::Field).ok()?).ok();
    Samples::default()
        .message::<Message>("message")
        .coded("head", heads.map(|it| it.encode()).into(), read)
        .check("mesh");
}
