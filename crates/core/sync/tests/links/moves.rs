//! What links, and reads at core cells, notice while a slot moves.

use std::time::Duration;

use cellmesh_ahead::Mode;
use cellmesh_crdt::{Border, Position, Spans};

use crate::costs::fill;
use crate::net::{Net, TICK, everything};

const HISTORY_BYTES: usize = 16 << 20;

fn core(cells: usize) -> Net {
    let mut net = Net::new(cells, HISTORY_BYTES);
    (net.config.is_in_core, net.delay) = (true, Duration::ZERO);
    net
}

fn set_spans(net: &mut Net, left: usize, right: usize, spans: &Spans) {
    net.link(left, right).set_spans(spans.clone());
    net.link(right, left).set_spans(spans.clone());
}

fn read(mode: Mode, net: &Net, cell: usize, key: &str) {
    let _ = net.poll_read(cell, key, mode, (0, net.now));
}

#[test]
fn no_default_read_waits_when_busy_homes_pair_anew() {
    let mut net = core(3);
    [(0, 1), (0, 2), (1, 2)].into_iter().for_each(|(left, right)| net.connect(left, right));
    set_spans(&mut net, 1, 2, &Spans::new());
    for turn in 0..400 {
        if turn == 210 {
            [1, 2].into_iter().for_each(|home| set_spans(&mut net, 0, home, &Spans::new()));
            set_spans(&mut net, 1, 2, &everything());
        }
        net.set(1, &format!("key:{turn}"), b"value");
        net.tick();
        (turn > 200).then(|| read(Mode::Merged, &net, 2, &format!("key:{turn}")));
    }
    assert_eq!(net.cells[2].ahead.totals().waits, 0);
}

/// A new home that is being filled, for about a second a megabyte.
fn joining(keys: usize) -> Net {
    let mut net = core(2);
    fill(&mut net, 0, "bulk", keys, 1000);
    net.connect(0, 1);
    net
}

#[test]
fn a_new_home_stops_fetching_as_soon_as_it_is_filled() {
    for keys in [400, 500, 600] {
        let mut net = joining(keys);
        net.catch_up();
        let mut fetches = |prefix: &str| {
            (0..50).for_each(|number| read(Mode::Strict, &net, 1, &format!("{prefix}:{number}")));
            net.run(TICK * 8);
            net.cells[1].ahead.totals().waits
        };
        assert_eq!(fetches("first"), fetches("later"), "after {keys} keys");
    }
}

#[test]
fn a_home_behind_a_backlog_tells_a_new_partner_at_once() {
    let mut net = joining(5000);
    let partner = net.add_cell();
    net.connect(1, partner);
    set_spans(&mut net, 1, partner, &Spans::new());
    net.run(Duration::from_millis(1100));
    set_spans(&mut net, 1, partner, &everything());
    net.run(TICK * 4);
    (0..50).for_each(|number| read(Mode::Strict, &net, partner, &format!("key:{number}")));
    assert!(net.cells[partner].ahead.totals().waits > 0);
}

/// A frame is rejected whole if a part of it is no longer wanted. That says nothing against the way in which it was made.
#[test]
fn spans_that_stop_one_after_the_other_cause_no_repair_of_the_rest() {
    let from = |sixteenth: u64| Spans::from_iter([Border::around(Position(sixteenth << 60)..=Position(u64::MAX))]);
    for gap in 1..40 {
        let mut net = Net::new(2, 1 << 20);
        net.delay = 4 * TICK;
        net.connect(0, 1);
        net.catch_up();
        for tick in 0..3 * gap + 20 {
            net.set(0, &format!("key:{tick}"), b"value");
            if [20, 20 + gap, 20 + 2 * gap].contains(&tick) {
                net.link(1, 0).set_spans(from(1 + (tick - 20) / gap));
            }
            net.tick();
        }
        net.link(1, 0).set_spans(from(0));
        net.catch_up();
        assert_eq!(net.cells[0].budget.repair_count(), 0, "with {gap} ticks between the stops");
    }
}
