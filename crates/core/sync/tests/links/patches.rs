//! Values that were saved again with little changed cross as differences, and new ones cost no more for it.

use std::time::Duration;

use crate::net::Net;
use crate::oversize::noise;

const DOCUMENTS: usize = 1000;
const DOCUMENT_BYTES: usize = 5000;
/// With the first, history has the writes, and with the second they are swept.
const HISTORIES: [usize; 2] = [64 << 20, 1];

/// A document with one field as this writer leaves it, of a length of its own.
fn document(index: usize, writer: usize) -> Vec<u8> {
    let (mut text, at) = (noise(index as u64, DOCUMENT_BYTES), (index * 37 + writer * 1000) % (DOCUMENT_BYTES - 10));
    if writer > 0 {
        text.splice(at..at + 10, noise(writer as u64, 8 + writer));
    }
    text
}

fn save_all(net: &mut Net, cell: usize, indexes: impl Iterator<Item = usize>, writer: usize) {
    indexes.for_each(|index| net.set(cell, &format!("shipment:{index}"), &document(index, writer)));
}

/// A chain of cells on links of 2 Mbit/s and 600 ms, which all have the documents and are then cut off.
fn apart(cells: usize, history_bytes: usize) -> Net {
    let mut net = Net::new(cells, history_bytes);
    (net.config.pace.bytes_are_dear, net.bytes_per_second) = (true, 50_000_000);
    save_all(&mut net, 0, 0..DOCUMENTS, 0);
    merge(&mut net);
    (1..cells).for_each(|cell| net.cut(cell - 1, cell));
    (net.bytes_per_second, net.delay) = (250_000, Duration::from_millis(300));
    net
}

/// Returns the bytes in both directions, as a share of all the documents', and the time.
fn merge(net: &mut Net) -> (f64, Duration) {
    (1..net.cells.len()).for_each(|cell| net.connect(cell - 1, cell));
    let time = net.catch_up();
    (net.take_bytes() as f64 / (DOCUMENTS * DOCUMENT_BYTES) as f64, time)
}

#[test]
fn documents_saved_many_times_cross_as_differences_also_through_a_home() {
    for history_bytes in HISTORIES {
        let mut net = apart(3, history_bytes);
        (1..4).for_each(|writer| save_all(&mut net, 0, 0..DOCUMENTS, writer));
        let (share, _) = merge(&mut net);
        // The first round trip goes whole, which is nearly half of this.
        assert!(share / 2.0 < 0.1, "{share}");
    }
}

#[test]
fn documents_cross_as_differences_when_both_ends_have_replaced_the_version_that_they_shared() {
    let mut net = apart(2, 1);
    (0..2).for_each(|cell| save_all(&mut net, cell, 0..DOCUMENTS, cell + 1));
    let (share, _) = merge(&mut net);
    assert!(share / 2.0 < 0.13, "{share}");
}

#[test]
fn a_write_between_the_answer_and_the_batch_spoils_nothing() {
    let mut net = apart(2, 1);
    save_all(&mut net, 0, 0..DOCUMENTS, 1);
    net.connect(0, 1);
    for index in 0..DOCUMENTS {
        net.set(1, &format!("shipment:{index}"), b"replaced");
        net.tick();
    }
    net.catch_up();
    assert_eq!(net.counters(0, 1).frames_rejected, 0);
}

#[test]
fn new_documents_and_wholly_new_versions_lose_next_to_nothing() {
    for first in [DOCUMENTS, 0] {
        let [whole, asking] = [usize::MAX, 512].map(|patched_bytes_min| {
            let mut net = apart(2, 1);
            net.config.patched_bytes_min = patched_bytes_min;
            for index in first..first + DOCUMENTS {
                net.set(0, &format!("shipment:{index}"), &document(index + DOCUMENTS, 0));
            }
            merge(&mut net)
        });
        assert!(asking.0 < whole.0 * 1.005 && asking.1 < whole.1.mul_f64(1.005), "{asking:?} against {whole:?}");
    }
}

#[test]
fn a_window_of_small_writes_does_not_wait_for_one_document() {
    let [whole, asking] = [usize::MAX, 512].map(|patched_bytes_min| {
        let mut net = apart(2, HISTORIES[0]);
        (net.config.patched_bytes_min, net.bytes_per_second) = (patched_bytes_min, 5_000_000);
        merge(&mut net);
        let mut time = Duration::ZERO;
        for round in 0..10 {
            (0..500).for_each(|index| net.set(0, &format!("small:{index}"), &[round as u8]));
            save_all(&mut net, 0, round..round + 1, 1);
            time += net.catch_up();
        }
        time
    });
    assert!(asking < whole.mul_f64(1.02), "{asking:?} against {whole:?}");
}

#[test]
fn asking_begins_again_when_saved_documents_follow_new_ones() {
    let mut net = apart(2, 1);
    (0..300).for_each(|index| net.set(0, &format!("{{new}}:{index}"), &document(index + DOCUMENTS, 0)));
    save_all(&mut net, 0, 0..DOCUMENTS, 1);
    net.connect(0, 1);
    net.link(0, 1).set_priorities(&[(crate::net::tag("new"), 1)]);
    net.catch_up();
    let bytes = net.take_bytes();
    assert!(bytes < (300 + DOCUMENTS / 5) * DOCUMENT_BYTES, "{bytes}");
}

#[test]
fn a_block_that_matches_falsely_is_caught_and_the_value_is_sent_again() {
    let mut net = apart(2, 1);
    net.delay = crate::net::TICK;
    // Every third block differs, and one in 65,536 of those has the hash of the block that it replaces.
    for round in 1.. {
        for index in 0..DOCUMENTS {
            let mut text = document(index, 0);
            // The hash is linear, so a change that is the same everywhere would match falsely in all blocks or in none.
            let changes = noise(round << 32 | index as u64, DOCUMENT_BYTES);
            (30..DOCUMENT_BYTES - 4)
                .step_by(3 * 140)
                .for_each(|at| text[at..at + 4].copy_from_slice(&changes[at..at + 4]));
            net.set(0, &format!("shipment:{index}"), &text);
        }
        merge(&mut net);
        if net.counters(0, 1).frames_rejected > 0 {
            break;
        }
        net.cut(0, 1);
    }
}

#[test]
fn a_frame_whose_patches_come_out_wrong_every_time_crosses_without_them() {
    let mut net = Net::new(2, 1);
    let config = &mut net.config;
    (config.batch_bytes_min, config.batch_bytes_max) = (14 << 20, 14 << 20);
    (config.share_bytes_min, config.share_bytes_max, config.credit_bytes_max) = (256 << 20, 256 << 20, 256 << 20);
    (net.config.pace.bytes_are_dear, net.bytes_per_second) = (true, 50_000_000);
    // A head and three blocks.
    let old = noise(0, 24 + 3 * 16);
    (0..100).for_each(|index| net.set(0, &format!("shipment:{index}"), &old));
    merge(&mut net);
    net.cut(0, 1);
    // Two of them are followed by other bytes 250,000 times, and one in 65,536 of those passes for the third.
    for index in 0..100 {
        let text = Vec::from_iter(noise(index + 1, 2500 * 16).chunks(16).flat_map(|it| [&old[24..56], it].concat()));
        net.set(0, &format!("shipment:{index}"), &text);
    }
    net.run(Duration::from_secs(1));
    net.connect(0, 1);
    while !net.is_caught_up() {
        assert!(net.counters(0, 1).frames_rejected <= 2, "it is patched again and again");
        net.tick();
    }
    net.check();
    assert_eq!(net.cells[0].budget.repair_count(), 1);
}
