//! Which receipts a peer is sent.

use std::ops::Range;
use std::time::Duration;

use cellmesh_crdt::{Border, Frame, Position};
use cellmesh_replica::memory::Fault;
use cellmesh_replica::{Access, Source, TokenId};
use cellmesh_sync::{Pace, fetch};

use crate::net::{Net, everything, tag};

const HOME: usize = 0;
const SECOND_HOME: usize = 1;
const HOLDER: usize = 2;

fn token(taker: usize, number: usize) -> TokenId {
    TokenId::new(&format!("cell-{taker}").as_str().into(), None, &number.to_be_bytes())
}

/// Writes the keys at the home with each of these tokens, 4,000 a second.
fn write(net: &mut Net, keys: &[&[u8]], taker: usize, numbers: Range<usize>) {
    for number in numbers {
        let written = net.cells[HOME].replica.execute(keys, Access::Write, net.clock(HOME), |keys, notes| {
            keys.iter_mut().for_each(|key| key.put(b"", b"", 1, number.to_string().as_bytes().into()));
            notes.put_receipt(token(taker, number), Vec::new());
        });
        written.expect("the home takes writes");
        if number % 20 == 0 {
            net.tick();
        }
    }
    net.run(Duration::from_secs(3));
    assert!(net.is_caught_up());
}

fn count(net: &Net, cell: usize, key: &[u8], taker: usize, numbers: Range<usize>) -> usize {
    let has = |number: &usize| net.cells[cell].replica.has_receipt(token(taker, *number), &[Position::of(key)]);
    numbers.filter(|number| has(number) == Ok(true)).count()
}

#[test]
fn a_holder_is_spared_only_the_receipts_that_a_second_home_has() {
    let mut net = Net::new(3, 64 << 20);
    (net.holders, net.config.receipts_at_once) = (vec![HOLDER], 0);
    net.connect(HOME, SECOND_HOME);
    net.connect(HOME, HOLDER);
    write(&mut net, &[b"stock"], HOME, 0..4000);
    write(&mut net, &[b"stock"], HOLDER, 0..100);
    assert_eq!([SECOND_HOME, HOLDER].map(|cell| count(&net, cell, b"stock", HOME, 0..4000)), [4000, 0]);
    assert_eq!(count(&net, HOLDER, b"stock", HOLDER, 0..100), 100);

    net.cut(HOME, SECOND_HOME);
    write(&mut net, &[b"stock"], HOME, 4000..12_000);
    assert_eq!(count(&net, HOLDER, b"stock", HOME, 4000..12_000), 8000);

    net.connect(HOME, SECOND_HOME);
    net.run(Duration::from_secs(3));
    write(&mut net, &[b"stock"], HOME, 12_000..16_000);
    assert_eq!(count(&net, HOLDER, b"stock", HOME, 12_000..16_000), 0);
}

#[test]
fn a_home_that_cannot_settle_a_repeat_yet_spares_a_holder_none_of_its_receipts() {
    let mut net = Net::new(3, 64 << 20);
    (net.holders, net.config.receipts_at_once) = (vec![HOLDER], 0);
    net.cells[HOME].replica.settle_repeats_with(|_, _| {});
    net.connect(HOME, HOLDER);
    write(&mut net, &[b"stock"], HOME, 0..1);
    let first_run =
        net.cells[SECOND_HOME].replica.execute(&[b"stock"], Access::Write, net.clock(HOME), |keys, notes| {
            keys[0].put(b"", b"", 1, "first".into());
            notes.put_receipt(token(HOME, 0), Vec::new());
        });
    first_run.unwrap();
    net.cells[HOME].replica.set_served(Vec::new());
    net.connect(HOME, SECOND_HOME);
    net.run(Duration::from_secs(10));
    let runs = net.cells[HOLDER].replica.execute(&[], Access::Read, net.clock(HOLDER), |_, notes| {
        notes.receipts(token(HOME, 0), Position::of(b"stock")).len()
    });
    assert_eq!(runs.unwrap().value, 2);
}

#[test]
fn a_cell_whose_disk_takes_no_receipts_still_asks_for_a_new_span() {
    let mut net = Net::new(2, 64 << 20);
    net.connect(HOME, SECOND_HOME);
    net.link(SECOND_HOME, HOME).set_spans([tag("first")].into_iter().collect());
    net.run(Duration::from_secs(1));
    net.cells[SECOND_HOME].set_fault(Fault::Full);
    assert!(net.cells[SECOND_HOME].replica.prepare_log().is_err());
    let written = net.cells[HOME].replica.execute(&[b"{first}"], Access::Write, net.clock(HOME), |keys, notes| {
        keys[0].put(b"", b"", 1, "1".into());
        notes.put_receipt(token(HOME, 0), Vec::new());
    });
    written.unwrap();
    net.run(Duration::from_secs(3));
    net.link(SECOND_HOME, HOME).set_spans(everything());
    net.run(Duration::from_secs(1));
    assert_eq!(net.link(HOME, SECOND_HOME).shared(), everything());

    net.cells[SECOND_HOME].set_fault(Fault::None);
    net.cells[SECOND_HOME].replica.prepare_log().unwrap();
    net.run(Duration::from_secs(3));
    assert!(net.is_caught_up());
    assert_eq!(count(&net, SECOND_HOME, b"{first}", HOME, 0..1), 1);
}

#[test]
fn a_neighbor_that_fills_a_new_disk_from_a_holder_gets_its_own_clients_receipts() {
    const NEIGHBOR: usize = 3;
    let mut net = Net::new(4, 64 << 20);
    (net.holders, net.config.receipts_at_once) = (vec![HOLDER], 0);
    net.connect(HOME, SECOND_HOME);
    net.connect(HOME, HOLDER);
    net.link(HOME, HOLDER).set_neighborhood([&format!("cell-{NEIGHBOR}").as_str().into()]);
    write(&mut net, &[b"stock"], HOME, 0..4000);
    write(&mut net, &[b"stock"], NEIGHBOR, 0..100);
    net.connect(HOLDER, NEIGHBOR);
    net.run(Duration::from_secs(3));
    assert_eq!([HOME, NEIGHBOR].map(|taker| count(&net, NEIGHBOR, b"stock", taker, 0..100)), [0, 100]);
}

#[test]
fn a_write_has_a_receipt_at_each_of_more_keys_than_one_message_holds() {
    let mut net = Net::new(2, 64 << 20);
    net.config.receipts_per_read = 7;
    net.connect(HOME, SECOND_HOME);
    let keys = Vec::from_iter((0..50).map(|index| format!("stock:{index}")));
    write(&mut net, &Vec::from_iter(keys.iter().map(String::as_bytes)), HOME, 0..3);
    assert!(keys.iter().all(|key| count(&net, SECOND_HOME, key.as_bytes(), HOME, 0..3) == 3));
}

#[test]
fn a_key_that_was_merged_on_its_own_is_passed_on_with_its_receipts() {
    const THIRD_HOME: usize = 2;
    let mut net = Net::new(3, 64 << 20);
    write(&mut net, &[b"stock"], HOME, 0..1);
    let [home, second] = [HOME, SECOND_HOME].map(|cell| net.cells[cell].replica.clone());
    // As a fetch brings it.
    home.receipts_in(&home.published().knowledge).for_each(|page| second.add_receipts(&page.unwrap()).unwrap());
    let span = Border::around_key(Position::of(b"stock"), b"stock");
    for record in home.history(home.published().history.start, usize::MAX).unwrap() {
        let (base, upto) = (record.before.clone(), record.after.clone());
        let frame = Frame {
            span: span.clone(),
            base,
            upto,
            swept: false,
            keys: record.keys.clone(),
            removals: Default::default(),
        };
        second.accept(&frame, Source(1), net.clock(SECOND_HOME)).unwrap();
    }
    net.connect(SECOND_HOME, THIRD_HOME);
    net.run(Duration::from_secs(3));
    assert!(net.cells[THIRD_HOME].replica.latest(&span).0.least(&span).has(home.last_dot()));
    assert_eq!(count(&net, THIRD_HOME, b"stock", HOME, 0..1), 1);
}

fn has_floor(net: &Net, cell: usize) -> bool {
    net.cells[cell].replica.may_lack_receipts(&[Position::of(b"stock")])
}

/// The holder has 4,000 writes of the home, and none of their receipts.
fn spare_the_holder(cells: usize) -> Net {
    let mut net = Net::new(cells, 64 << 20);
    (net.ships, net.config.receipts_at_once, net.config.is_in_core) = (vec![HOLDER], 0, true);
    net.connect(HOME, SECOND_HOME);
    net.connect(HOME, HOLDER);
    write(&mut net, &[b"stock"], HOME, 0..4000);
    assert_eq!(count(&net, HOLDER, b"stock", HOME, 0..4000), 0);
    net
}

#[test]
fn homes_that_get_writes_through_a_spared_holder_know_it_until_another_home_has_sent_the_receipts() {
    const LATE: [usize; 2] = [3, 4];
    let mut net = spare_the_holder(5);
    net.restart(HOLDER, net.cells[HOLDER].disk.copy());
    net.connect(HOLDER, LATE[0]);
    net.connect(LATE[0], LATE[1]);
    net.run(Duration::from_secs(3));
    assert!(net.is_caught_up());
    assert_eq!(
        [HOME, SECOND_HOME, HOLDER, LATE[0], LATE[1]].map(|cell| has_floor(&net, cell)),
        [false, false, true, true, true]
    );

    net.connect(SECOND_HOME, LATE[1]);
    net.run(Duration::from_secs(5));
    assert_eq!(
        LATE.map(|cell| (has_floor(&net, cell), count(&net, cell, b"stock", HOME, 0..4000))),
        [(false, 4000); 2]
    );
}

#[test]
fn a_spared_holder_gives_no_floor_to_a_home_that_has_its_writes() {
    let mut net = spare_the_holder(3);
    net.cut(HOME, HOLDER);
    net.cut(HOME, SECOND_HOME);
    net.set(HOLDER, "stock", b"from the ship");
    net.connect(SECOND_HOME, HOLDER);
    net.run(Duration::from_secs(3));
    assert!(net.is_caught_up() && !has_floor(&net, SECOND_HOME));
}

#[test]
fn a_key_that_is_fetched_without_its_receipts_brings_a_floor() {
    const LATE: usize = 3;
    let mut net = spare_the_holder(4);
    net.connect(HOLDER, LATE);
    let span = Border::around_key(Position::of(b"stock"), b"stock");
    let [holder, late] = [HOLDER, LATE].map(|cell| net.cells[cell].replica.clone());
    let records = holder.history(holder.published().history.start, usize::MAX).unwrap();
    let frame = records.iter().rfind(|record| !record.keys.is_empty()).unwrap().frame(span);
    let receipts = fetch::receipts(&frame, net.link(HOLDER, LATE), 1 << 20, &holder).unwrap();
    let now = net.clock(LATE);
    assert!(fetch::save_receipts(receipts, net.link(LATE, HOLDER), &late, now) && has_floor(&net, LATE));
}

#[test]
fn a_counter_with_20_000_tokens_a_second_from_200_cells_fits_a_holders_thin_link() {
    const WRITERS: usize = 200;
    const SECONDS: usize = 3;
    let mut net = spare_the_holder(3 + WRITERS);
    let window = Duration::from_secs(1);
    net.link(HOME, HOLDER).set_pace(Pace::FIELD);
    let (home, mut carried) = (net.cells[HOME].replica.clone(), Vec::new());
    for second in 0..SECONDS {
        for (writer, now) in (3..3 + WRITERS).map(|writer| (writer, net.clock(writer))).collect::<Vec<_>>() {
            let replica = &net.cells[writer].replica;
            let (before, start) = (replica.published().knowledge, replica.published().history.end);
            for number in second * 100..(second + 1) * 100 {
                let written = replica.execute(&[b"stock"], Access::Write, now, |keys, notes| {
                    keys[0].put(b"", &writer.to_be_bytes(), 1, number.to_string().as_bytes().into());
                    notes.put_receipt(token(writer, number), Vec::new());
                });
                written.unwrap();
            }
            replica.settle().unwrap();
            let mut unread = replica.receipt_stretches(&before, &replica.published().knowledge, None);
            home.add_receipts(&replica.read_receipts(&mut unread, 100).unwrap()).unwrap();
            for record in replica.history(start, usize::MAX).unwrap() {
                home.accept(&record.frame(record.span.clone()), Source(1), now).unwrap();
            }
        }
        net.take_bytes();
        net.run(window);
        carried.push(net.network.carried[&(HOME, HOLDER)]);
    }
    net.run(window);
    assert!(net.is_caught_up() && has_floor(&net, HOLDER));
    assert!(carried[1..].iter().all(|bytes| bytes * 8 < 100_000), "a quarter of 400 kbit/s is passed: {carried:?}");
}

#[test]
fn a_floor_that_no_home_can_fill_costs_an_idle_link_nothing() {
    let mut net = spare_the_holder(5);
    net.connect(HOLDER, 3);
    net.connect(3, 4);
    net.run(Duration::from_secs(10));
    net.take_bytes();
    net.run(Duration::from_secs(10));
    assert!(has_floor(&net, 4) && net.take_bytes() < 500);
}
