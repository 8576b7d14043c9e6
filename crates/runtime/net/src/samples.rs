//! Holds what this crate sends against its saved samples.

use std::time::Duration;

use bytes::BytesMut;
use cellmesh_crdt::{Border, Position};
use cellmesh_samples::Samples;

use crate::Lane::*;
use crate::handshake::{Answer, Hello};
use crate::phrasebook::Phrasebook;
use crate::wire::{self, Ack, Place};

#[test]
fn the_wire_agrees_with_its_saved_samples() {
    let (out, time) = (&mut BytesMut::new(), Duration::from_millis(1234));
    for lane in [Control, Raft, Goals, Forward, SyncControl, Notify, Fetch, SyncBulk, Fill, Courier] {
        wire::put_data(out, lane, if lane == Forward { Place::Last } else { Place::Early }, b"piece");
    }
    wire::put_number(out, Fetch, 7);
    [true, false].into_iter().for_each(|is_wanted| wire::put_ping_or_release(out, is_wanted));
    wire::put_ack(out, Ack { received_bytes: 300, received_at: time, delay: time / 2 });
    wire::put_lossy(out);
    wire::put_clock(out, time);
    wire::put_grace(out, 3);
    wire::put_rate(out, Some(50_000));
    let retiring = &mut BytesMut::new();
    wire::put_retiring(retiring);
    let finished = &mut BytesMut::new();
    wire::put_finished(finished, 8);
    let book = Phrasebook::of(&(0..9_u8).map(|tag| Border::around(Position::of_tag(&[tag]))).collect()).unwrap();
    let packed = &mut BytesMut::new();
    wire::put_phrasebook(packed, &book);
    wire::put_data(packed, Goals, Place::LastOfPacked, b"piece");
    Samples::default()
        .message::<Hello>("hello")
        .message::<Answer>("answer")
        .exact("pieces", out.to_vec())
        .exact("retiring", retiring.to_vec())
        .exact("finished", finished.to_vec())
        .exact("phrasebook", packed.to_vec())
        .exact("dictionary", book.dictionary().to_vec())
        .check("net");
}
